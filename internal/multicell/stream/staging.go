package stream

import (
	"bytes"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// While one segment is applied, a receiver with a backlog stages the next: it stores the entries that it expects to cut, in the
// rows that its head does not name. That decides nothing, and the entries stay in their feeds. If the next cut takes the same
// ones, only the head is left to store. If not, they are stored again. See journal/6520.

// A stagedSegment is in the spare rows. The zero value is none.
type stagedSegment struct {
	shipments []shipment
	through   kv.Timestamp
	limit     int // The segmentLimit that it was cut to.
	parts     int
	took      time.Duration // After the last segment had been applied.
}

// A stager stages at most one segment.
type stager struct {
	task    *actor.Task
	tooLate bool
	staged  stagedSegment
	err     error
}

// startStaging is called once a head has been stored. No other may be until finish has returned.
func (r *receiver) startStaging(t *actor.Task) *stager {
	s := new(stager)
	s.task = t.Go(func(t *actor.Task) {
		for !s.tooLate {
			if s.staged = r.expectSegment(); len(s.staged.shipments) > 0 {
				s.staged.parts, s.err = r.rows.stage(t, r.record.Value.Segment+1, encodeSegment(s.staged.shipments), r.pace.burden.partsAtOnce())
				return
			}
			t.Until(r.receiverSet.config.Interval/2, func() bool { return s.tooLate })
		}
	})
	return s
}

func (s *stager) finish(t *actor.Task) (stagedSegment, error) {
	s.tooLate = true
	began := t.Now()
	t.Until(actor.Forever, s.task.Ended)
	s.staged.took = t.Now() - began
	return s.staged, s.err
}

// expectSegment returns what a cut would take now, unless that is so little that it could go with its head. Workers store
// their entries side by side already, and a stream that has any would only be held to an older watermark.
func (r *receiver) expectSegment() stagedSegment {
	least := r.receiverSet.config.StageFrom
	if r.buffered() <= least || slices.ContainsFunc(r.members, func(m *member) bool { return len(m.partitions) > 0 }) {
		return stagedSegment{}
	}
	c := r.planCut(stagedSegment{})
	s := stagedSegment{through: c.through, limit: r.segmentLimit()}
	for _, m := range c.members {
		taken, _ := m.preview(c.through)
		s.shipments = append(s.shipments, taken...)
	}
	if entryBytes(s.shipments) <= least {
		return stagedSegment{}
	}
	number(s.shipments, r.record.Value.Number)
	return s
}

// is reports whether the staged rows are those of a segment.
func (s *stagedSegment) is(segment []shipment) bool {
	return s.parts > 0 && slices.EqualFunc(s.shipments, segment, func(a, b shipment) bool {
		return a.number == b.number && a.at == b.at && a.bounds == b.bounds && a.epoch == b.epoch &&
			a.page == b.page && a.seals == b.seals && a.spill == b.spill && bytes.Equal(a.effects, b.effects)
	})
}
