package stream

import (
	"errors"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// On nearly full disks a receiver can store its head, but no entries. It ends when a segment is refused, because it has
// taken those entries from its feeds. Its successor does not pull until there is space. It therefore stays up, and can
// report its lag and release its copies for a failover. See journal/bugs/1105.

const probeSpaceEvery = time.Second

// Run serves the stream until the receiver has to be replaced.
func (r *receiver) Run(t *actor.Task) error {
	err := r.storeAndApply(t)
	if errors.Is(err, actor.ErrDiskFull) {
		r.log.Warn("the stream stops until this cell has disk space")
		r.receiverSet.lacksSpace[r.id] = true
	}
	return err
}

// awaitSpace returns once the stream's range takes entries again, if it has refused any.
func (r *receiver) awaitSpace(t *actor.Task) {
	key := []byte(tag(r.id) + "probe")
	probe := kv.Command{Table: fleet.StreamTable, Ops: []kv.Op{{Kind: kv.Put, Key: key}, {Kind: kv.Delete, Key: key}}}
	for r.receiverSet.lacksSpace[r.id] && t.Exec(r.receiverSet.config.Cell, probe, actor.Timeout).Code != kv.OK {
		t.Sleep(probeSpaceEvery)
	}
	delete(r.receiverSet.lacksSpace, r.id)
}

// sparesReserve reports whether a stream at rest must leave its head as it is, because its disks are exhausted. A log
// cannot be trimmed there, so any steady trickle of entries would stop the cell in the end. The head's marks then grow
// old, and a successor that cannot reach the home overstates the lag. See journal/bugs/1311.
func (r *receiver) sparesReserve(t *actor.Task) bool {
	return r.record.DisksExhausted() && (r.record.Confirm(t) != nil || r.record.DisksExhausted())
}

// homeIs reports whether the stream comes from a cell that has some duty.
func (r *receiver) homeIs(duty fleet.Duty) bool {
	home, _ := r.receiverSet.fleet.Cell(r.home)
	return home.Duty == duty
}

// mustFinishSegment reports whether a stored segment has to be applied even by ranges whose reserve is nearly gone. A
// standby is promoted only after that, and a new receiver cannot even report its lag before. See journal/bugs/1462.
func (r *receiver) mustFinishSegment() bool {
	if !r.opened || r.homeIs(fleet.Failed) {
		return true
	}
	return slices.ContainsFunc(r.members, func(m *member) bool {
		s, _ := r.receiverSet.fleet.Span(m.Span)
		return s.Phase == fleet.Fenced
	})
}
