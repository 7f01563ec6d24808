package engine

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// deliverAll takes all that one shard owes another there.
func deliverAll(from, to *Shard) {
	for handoff := from.HandoffFor(to.ID); len(handoff.Items) > 0; handoff = from.HandoffFor(to.ID) {
		from.Sending(handoff)
		to.Receive(handoff)
		from.Delivered(handoff)
	}
}

// newRemoteShard returns shard 2, in a cell with no room.
func newRemoteShard(t *testing.T) *Shard {
	d, err := New("west-1", "west", nil, 0).Open(2, 1, 1, nil)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

// mergeFrom merges all of a cell's records, as they come over the wire.
func (d *Shard) mergeFrom(t *testing.T, b *Board) (pages int, changed bool) {
	for _, q := range d.Queries() {
		for more := true; more; pages++ {
			var page Records
			text, _ := json.Marshal(b.Records(q))
			if err := json.Unmarshal(text, &page); err != nil || len(text) > kv.MaxValueSize {
				t.Fatalf("a page has %d bytes: %v", len(text), err)
			}
			changed = d.Merge(page) || changed
			q.From, more = page.Next, page.Next != RecordsCursor{}
		}
	}
	return pages, changed
}

func TestARestoredHeadGetsBackEveryJobAndTaskInPagesThatFitAMessage(t *testing.T) {
	head, remote := reopen(t, nil, 1, 0), newRemoteShard(t)
	backup := rowsOf(head.shard)
	counts := map[string]int{}
	for i := range 200 {
		name := fmt.Sprint("job-", i)
		req := specOf(name, cell.PoolBatch, []int{1, 3, 1000, 1, 2500}[i%5]/(1+i/10)+1)
		if i%4 == 0 {
			req.Spec.Env = map[string]string{"PADDING": strings.Repeat("x", job.MaxSize-2000)}
		}
		if _, err := head.shard.Submit(req); err != nil {
			t.Fatal(err)
		}
		head.shard.Deal(name, []string{"west-1"}, toShard(2))
		counts[name] = req.Spec.Count
	}
	deliverAll(head.shard, remote)

	restored, err := New("east-1", "east", nil, 0).Open(1, 1, 2, backup)
	if err != nil || !restored.Waiting() {
		t.Fatalf("the restored shard does not wait: %v", err)
	}
	if pages, _ := restored.mergeFrom(t, remote.board); pages < 10 {
		t.Errorf("the records came in %d pages", pages)
	}
	for name, count := range counts {
		p := restored.parts[name]
		if p == nil || len(p.Guests) != 1 || p.account().Passed[2].Delivered != count {
			t.Fatalf("%s, with %d tasks in the remote shard, was not recovered whole", name, count)
		}
	}
}

func TestAMergeTakesNothingIfNothingHasGoneBack(t *testing.T) {
	head, remote := reopen(t, nil, 1, 0), newRemoteShard(t)
	head.shard.Submit(specOf("shop", cell.PoolBatch, 4))
	head.shard.Deal("shop", []string{"west-1", "east-1"}, toShard(2))
	mustTakeNothing := func(when string) {
		t.Helper()
		if _, changed := head.shard.mergeFrom(t, remote.board); changed {
			t.Errorf("%s, the head took a record", when)
		}
		if _, changed := remote.mergeFrom(t, head.Board); changed {
			t.Errorf("%s, the remote shard took a record", when)
		}
	}
	mustTakeNothing("before the delivery")
	deliverAll(head.shard, remote)
	mustTakeNothing("after it")
	remote.parts["shop"].tasks[0].pass(0)
	head.shard.parts["shop"].tasks[1].pass(2)
	mustTakeNothing("while each owes the other a task")
	remote.Recall(remote.HandoffFor(1))
	head.shard.Recall(head.shard.HandoffFor(2))
	mustTakeNothing("after each has taken it back")
	head.shard.Stop("shop")
	mustTakeNothing("before a stop is delivered")
}

func TestARestoredHeadLeavesATaskToARemoteShardThatMayYetTakeItBack(t *testing.T) {
	head, remote := reopen(t, nil, 1, 0), newRemoteShard(t)
	head.shard.Submit(specOf("shop", cell.PoolBatch, 1))
	backup := rowsOf(head.shard)
	head.shard.Deal("shop", []string{"west-1"}, toShard(2))
	deliverAll(head.shard, remote)
	remote.parts["shop"].tasks[0].pass(0)

	restored, _ := New("east-1", "east", nil, 0).Open(1, 1, 2, backup)
	task := restored.parts["shop"].tasks[0]
	if restored.mergeFrom(t, remote.board); task.here() {
		t.Error("the head has the task before it is delivered")
	}
	if deliverAll(remote, restored); !task.here() {
		t.Error("the head has ignored the delivery")
	}
}

func TestARestoredHeadTakesATaskBackFromARemoteShardWhoseFailoverUndidARecall(t *testing.T) {
	head, remote := reopen(t, nil, 1, 0), newRemoteShard(t)
	head.shard.Submit(specOf("shop", cell.PoolBatch, 1))
	backup := rowsOf(head.shard)
	head.shard.Deal("shop", []string{"west-1"}, toShard(2))
	deliverAll(head.shard, remote)
	copied := rowsOf(remote)
	remote.parts["shop"].tasks[0].pass(0)
	remote.Recall(remote.HandoffFor(1))

	restored, _ := New("east-1", "east", nil, 0).Open(1, 1, 2, backup)
	restored.mergeFrom(t, remote.board)
	promoted, _ := New("north-1", "north", nil, 0).Open(2, 2, 1, copied)
	promoted.TakeOver(Release{SpanEpoch: 1})
	promoted.parts["shop"].tasks[0].pass(0)
	if deliverAll(promoted, restored); !restored.parts["shop"].tasks[0].here() {
		t.Error("the head has ignored the delivery, so no shard has the task")
	}
}
