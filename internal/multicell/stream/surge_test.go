package stream

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// surgeRate writes 20 MB a second to a newSurgingModel.
const surgeRate = 5000

func newSurgingModel(t *testing.T, crowded bool) *model {
	m := newModel(2)
	t.Cleanup(m.close)
	m.run(time.Second, 10)
	m.valueSize, m.crowded = 4000, crowded
	if worst := slices.Max(m.run(2*time.Second, surgeRate)); worst > time.Second {
		t.Errorf("as the surge began, the lag reached %v", worst)
	}
	return m
}

func TestAStreamKeepsPaceWithAnOverloadedHome(t *testing.T) {
	m := newSurgingModel(t, true)
	if worst := slices.Max(m.run(time.Second, surgeRate)); worst > 500*time.Millisecond {
		t.Errorf("the lag reached %v", worst)
	}
	m.mustCatchUp(t)
}

func TestASuccessorNeedNotOpenTheWindowAgain(t *testing.T) {
	m := newSurgingModel(t, false)
	before, _ := m.receiver.set.posts[1].Agent()
	m.refuseOnce(storesHead)
	for range 1000 {
		m.run(time.Millisecond, surgeRate)
		if r, running := m.receiver.set.posts[1].Agent(); running && r != before {
			if window := r.pace.window(m.now); window < 4<<20 {
				t.Errorf("it starts with a window of %d bytes", window)
			}
			m.mustCatchUp(t)
			return
		}
	}
	t.Error("the receiver was not replaced")
}

func TestNoPartOfASegmentIsAppliedBeforeOneThatWasLost(t *testing.T) {
	m, parts := newSurgingModel(t, false), 0
	m.refuses = func(cmd kv.Command) bool {
		if cmd.Ops[0].Kind != kv.Control || len(cmd.Ops[0].Value) < maxApply/2 {
			return false
		}
		parts++
		return parts%5 == 0
	}
	if m.run(time.Second, 2*surgeRate); parts < 20 {
		t.Errorf("there were only %d large parts", parts)
	}
	m.mustCatchUp(t)
}

// newQueueingModel returns a model with large writes and a standby that is short of CPU.
func newQueueingModel(t *testing.T, queueing time.Duration) *model {
	m := newModel(8)
	t.Cleanup(m.close)
	m.run(time.Second, 10)
	m.valueSize, m.crowded, m.queueing = 20_000, true, queueing
	return m
}

func TestSlowRoundsDoNotKeepTheSegmentsSmall(t *testing.T) {
	m := newQueueingModel(t, 200*time.Millisecond)
	if worst := slices.Max(m.run(8*time.Second, 500)); worst > 4*time.Second {
		t.Errorf("the lag reached %v", worst)
	}
	m.mustCatchUp(t)
}

func TestAReceiverThatCannotKeepUpDividesItsSpan(t *testing.T) {
	m := newQueueingModel(t, 200*time.Millisecond)
	m.run(8*time.Second, 1200)
	if r, _ := m.receiver.set.posts[1].Agent(); len(r.members[0].partitions) == 0 {
		t.Error("the span has no worker")
	}
}

func TestASuccessorSoonHasAppliedWhatTheWorkersStored(t *testing.T) {
	const rate = 2000
	m := newQueueingModel(t, 80*time.Millisecond)
	m.run(9*time.Second, rate)
	before, _ := m.receiver.set.posts[1].Agent()
	if len(before.applied.Partitions) < 4 {
		t.Fatalf("the last segment has %d partitions", len(before.applied.Partitions))
	}
	// A worker fails, and then the receiver, as it reads that worker's rows.
	m.refuses = func(cmd kv.Command) bool {
		if asksWorker(cmd, "commit") {
			m.refuseOnce(func(cmd kv.Command) bool { return cmd.Ops[0].Kind == kv.Get })
		}
		return asksWorker(cmd, "commit")
	}
	var absent time.Duration
	for _, lag := range m.run(5*time.Second, 0) {
		if lag == actor.Forever {
			absent += time.Millisecond
		}
	}
	if absent == 0 || absent > 1500*time.Millisecond {
		t.Errorf("the stream had no receiver for %v", absent)
	}
	m.mustCatchUp(t)
}

func (m *model) refuseOnce(matches func(kv.Command) bool) {
	m.refuses = func(cmd kv.Command) bool {
		if matches(cmd) {
			m.refuses = nil
		}
		return matches(cmd)
	}
}
