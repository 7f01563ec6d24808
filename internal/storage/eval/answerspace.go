package eval

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// AnswerSpace bounds the values that a node's leaders keep for retries. A request of a few bytes can have an answer of
// megabytes, and a repeat must get that answer whatever has become of its keys. So the request is refused if there is no room.
//
// Each table's answers may take as much as the disk still has free. One table thus takes at most half of the room, and the next
// half of the rest, and a table with few large answers is never refused for another's.
// See journal/9501-a-bound-on-stored-answers.md.
type AnswerSpace struct {
	Free uint64 // What the node's disk can take before it refuses writes. The host updates it.

	// stored has each table's bytes for each of the last periods, the present one first. Those outlast any record.
	stored [Slots + 1]map[answerOwner]uint64
	period int64
}

// An answerOwner is a table as its users know it.
type answerOwner struct {
	copy   keyspace.TableID
	shared string // See kv.Command.SharedTable.
}

// answerCopies allows for the answers that a node stores as a follower, and so cannot count.
const answerCopies = 3

func (a *AnswerSpace) advance(now, window time.Duration) {
	period := int64(now / max(window/(Slots-1), 1))
	for range min(period-a.period, int64(len(a.stored))) {
		copy(a.stored[1:], a.stored[:])
		a.stored[0] = nil
	}
	a.period = period
}

func (a *AnswerSpace) fits(table answerOwner, size uint64) bool {
	for _, tables := range a.stored {
		size += tables[table]
	}
	return size <= a.Free/answerCopies
}

func (a *AnswerSpace) add(table answerOwner, size uint64) {
	if a.stored[0] == nil {
		a.stored[0] = map[answerOwner]uint64{}
	}
	a.stored[0][table] += size
}

// answerSpaceFor returns the space that so many bytes of an answer count against, or nil. The fleet's own tables have no bound.
func (e *Evaluator) answerSpaceFor(size int) *AnswerSpace {
	a, table := e.limits.AnswerSpace, e.bounds.Table
	if size <= maxUnchangedValues || a == nil || table == cell.GroupTable || table == fleet.StreamTable || fleet.IsSystem(table) {
		return nil
	}
	a.advance(e.now.Mono, e.limits.RetryWindow)
	return a
}

// refusalToKeep returns why a write that has been staged must not go ahead, if its answer cannot be kept.
func (e *Evaluator) refusalToKeep(cmd *kv.Command, answer *kv.Result, full bool) (_ kv.Result, refused bool) {
	size := valueBytes(answer.Items)
	if full && size > maxUnchangedValues {
		return diskFull, true
	}
	if a := e.answerSpaceFor(size); a != nil && !a.fits(answerOwner{e.bounds.Table, cmd.SharedTable}, uint64(size)) {
		return kv.Result{Code: kv.DiskFull, Detail: kv.NoRoomForAnswer}, true
	}
	return kv.Result{}, false
}

// countAnswer accounts for the records of a write.
func (e *Evaluator) countAnswer(cmd *kv.Command, size int) {
	if a := e.answerSpaceFor(size); a != nil {
		a.add(answerOwner{e.bounds.Table, cmd.SharedTable}, uint64(size))
	}
}
