package engine

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/fence"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
)

// A token is judged by the date of its lease, so that date must be true, and its signer must not be able to choose it.
func TestALeaseHasItsTrueDateAfterItsCellsClocksWereAhead(t *testing.T) {
	const trueTime, year = time.Hour, 365 * 24 * time.Hour
	ahead := reopen(t, nil, 1, trueTime+year)
	ahead.shard.Submit(specOf("report", cell.PoolBatch, 1))

	r := reopen(t, rowsOf(ahead.shard), 1, trueTime)
	r.Place()
	orders := r.answer(r.CheckIn(r.calls[0])).Orders
	if len(orders) != 1 {
		t.Fatalf("the node was told %+v", orders)
	}
	holder := fence.Holder{Task: orders[0].Task, Epoch: orders[0].Epoch, Granted: orders[0].Granted}
	if want := time.UnixMicro(int64(r.wall)); !holder.GrantDate().Equal(want) {
		t.Errorf("a lease that was granted at %v is dated %v", want, holder.GrantDate())
	}

	backdated := holder
	backdated.Granted -= job.GrantTime(time.Minute.Microseconds())
	successor := reopen(t, rowsOf(r.shard), 1, trueTime+time.Hour)
	successor.answer(successor.CheckIn(successor.calls[0]))
	for _, scheduler := range []*rig{r, successor} {
		if answer := scheduler.Permit(holder); answer.Left <= 0 {
			t.Errorf("the true date got %+v", answer)
		}
		if answer := scheduler.Permit(backdated); answer.Left > 0 {
			t.Errorf("an earlier date got %+v", answer)
		}
	}
}
