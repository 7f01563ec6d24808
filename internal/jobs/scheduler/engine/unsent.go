package engine

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/job"
)

// A task that is owed to another shard may be taken back only if it has never been sent. Otherwise it could run in
// both cells. A lost task cannot wait for a standby that is behind, so its record says that it is unsent, and the next
// scheduler may take it back too. See journal/bugs/2440-a-new-scheduler-cannot-take-a-lost-task-back.md.
//
// The mark is stored in the same row as the decision to pass the task on. The task is sent only once the removal of the
// mark has been stored in the shard's own range, and a successor reads the shard only after it has fenced off such
// writes. So a mark that a successor reads is true, except in the cases that its fields guard against.

// An UnsentMark says that a task has not been sent to the shard that it is owed to.
type UnsentMark struct {
	// SpanEpoch is the shard's. The removal does not wait for the standby, so a new home may have a mark that is false.
	SpanEpoch fleet.Epoch `json:"span_epoch"`

	// Reopenings is the count of the shard's range. Old disks, or a trusted replica, may have the mark but not its removal.
	Reopenings uint32 `json:"reopenings"`
}

func (d *Shard) unsentMark() UnsentMark {
	return UnsentMark{SpanEpoch: d.header.SpanEpoch, Reopenings: d.header.Reopenings}
}

// markUnsent must follow the change that passes a task on, before that change is stored.
func (t *task) markUnsent() {
	t.unsent = true
	if d := t.part.shard; d.sendBy == 0 {
		d.sendBy = d.board.now + ShortPassPatience
	}
	if t.lost() {
		t.Unsent = t.part.shard.unsentMark()
	}
}

// A SentMark says what went with a task when it was sent. The standby had all of that, so any scheduler may repeat it.
type SentMark struct {
	Revision int            `json:"revision"` // Of the job.
	Last     job.LeaseEpoch `json:"last"`     // Of the handoff.
}

// markSent is for a task of a handoff that is about to leave.
func (t *task) markSent(handoff Handoff) {
	i := slices.IndexFunc(handoff.Items, func(item Item) bool { return item.Job.Spec.Name == t.part.name() })
	t.set(t.Task)
	t.Sent = SentMark{Revision: handoff.Items[i].Job.Revision, Last: handoff.Last}
}

func (t *Task) clearMarks() { t.Unsent, t.Sent = UnsentMark{}, SentMark{} }

// resumeLost takes over a lost task that an earlier scheduler of this cell left waiting.
func (t *task) resumeLost() {
	d := t.part.shard
	if !t.lost() || !d.active() {
		return
	}
	t.unsent = t.Owed && t.Unsent == d.unsentMark()
	t.inherited = t.unsent || t.here()
	if t.unsent {
		t.noteRoomElsewhere(0)
	}
}
