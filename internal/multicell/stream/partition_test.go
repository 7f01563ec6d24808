package stream

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// busyRate gives every segment some writes.
const busyRate = 200

// newDividedModel returns a model whose span is carried by a worker.
func newDividedModel(t *testing.T) *model {
	m := newModel(8)
	t.Cleanup(m.close)
	m.receiver.set.config.PartitionRanges = len(m.home)
	m.run(2*divideAfter, busyRate)
	if r, _ := m.receiver.set.posts[1].Agent(); len(r.members[0].partitions) == 0 {
		t.Fatal("the span has no worker")
	}
	return m
}

// The head and the copy go back to a moment at which a segment was stored, and not applied. The worker's rows do not.
func TestAGapIsFoundThoughAWorkerHasStoredALaterSegment(t *testing.T) {
	for _, ahead := range []int{1, 3} {
		t.Run(fmt.Sprint(ahead), func(t *testing.T) {
			m := newDividedModel(t)
			var heads []kv.Op
			var copies [][]eval.Applied
			m.refuses = func(cmd kv.Command) bool {
				if !storesHead(cmd) {
					return false
				}
				if len(heads) < ahead {
					heads = append(heads, kv.Op{Kind: kv.Put, Key: cmd.Ops[0].Key, Value: cmd.Ops[0].Value})
					copies = append(copies, slices.Clone(m.standby))
					return false
				}
				m.rows.Exec(kv.Command{Table: cmd.Table, Ops: heads[:1]}, 0)
				m.standby, m.refuses = copies[0], nil
				return true
			}
			m.run(3*time.Second, busyRate)
			if r, _ := m.receiver.set.posts[1].Agent(); !r.damaged(r.members[0].progress) {
				t.Error("the copy lacks a segment, and is not called damaged")
			}
		})
	}
}

func TestAReceiverThatDiesBetweenTheTwoPhasesLeavesNoGap(t *testing.T) {
	m := newDividedModel(t)
	m.refuses = storesHead
	m.run(time.Second, busyRate)
	m.refuses = nil
	m.mustCatchUp(t)
}

func storesHead(cmd kv.Command) bool {
	return cmd.Ops[0].Kind == kv.Put && string(cmd.Ops[0].Key) == tag(1)+"head"
}

func TestTheLagCountsACopyThatOnlyAWorkerKnowsToBeGivenUp(t *testing.T) {
	m := newDividedModel(t)
	for _, n := range m.others {
		n.set.Follow(2, new(fleet.Map))
	}
	m.refuses = func(cmd kv.Command) bool {
		return cmd.Ops[0].Kind == kv.Control && cmd.Table == m.standby[0].Bounds.Table
	}
	const outage = 2 * time.Second
	if worst := slices.Max(m.run(outage, busyRate)); worst < outage {
		t.Errorf("the copy has taken nothing for %v, and its lag is at most %v", outage, worst)
	}
}

// Two workers shared a range of the home, and only the first had received its last entry. The receiver takes the span back,
// receives that entry again, and divides the span once more.
func TestEveryPartOfARangeHasTheLandmarksOfWhatWasReceived(t *testing.T) {
	r, m := new(receiver), &member{progress: progress{Bounds: keyspace.Whole(1)}}
	whole := &feed{bounds: m.Bounds, closed: 10}
	first, second := m.Bounds.SplitAt(m.Bounds.Middle())
	r.landmarks.set(m, &feed{bounds: first}, eval.Landmarks{Entry: 20})
	r.landmarks.set(m, &feed{bounds: second}, eval.Landmarks{Entry: 10})

	r.queue(nil, m, whole, &eval.Pulled{To: 30, Last: 20}, codec.NewReader(nil))
	if got := r.landmarks.of(m, second.First).Entry; got != 20 {
		t.Errorf("the second part's last entry up to 30 is %d, so its home would seem to have another history", got)
	}
}
