package stream

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

func (m *model) workers() (ids []uint64) {
	if r, running := m.receiver.set.posts[1].Agent(); running {
		for _, p := range r.members[0].partitions {
			ids = append(ids, p.Worker)
		}
	}
	return ids
}

func newModelOfFourWorkers(t *testing.T) *model {
	m := newModel(8)
	t.Cleanup(m.close)
	m.receiver.set.config.PartitionRanges = 2
	if m.run(2*divideAfter, busyRate); len(m.workers()) != 4 {
		t.Fatalf("the span has %d workers", len(m.workers()))
	}
	return m
}

func asksWorker(cmd kv.Command, what string) bool {
	return cmd.Ops[0].Kind == kv.Call && bytes.Contains(cmd.Ops[0].Value, fmt.Appendf(nil, "%q:", what))
}

func TestAWorkerThatFailsIsReplacedAlone(t *testing.T) {
	for _, request := range []string{"terms", "prepare", "commit"} {
		t.Run(request, func(t *testing.T) {
			m := newModelOfFourWorkers(t)
			receiver, _ := m.receiver.set.posts[1].Agent()
			for range 10 {
				before := m.workers()
				m.refuseOnce(func(cmd kv.Command) bool { return asksWorker(cmd, request) })
				worst := slices.Max(m.run(time.Second, 5*busyRate))
				kept := slices.DeleteFunc(m.workers(), func(id uint64) bool { return !slices.Contains(before, id) })
				if r, _ := m.receiver.set.posts[1].Agent(); r != receiver || len(m.workers()) != 4 || len(kept) != 3 {
					t.Fatalf("the receiver is new: %v. It has %d workers, and has kept %d", r != receiver, len(m.workers()), len(kept))
				}
				if worst > time.Second {
					t.Errorf("the lag reached %v", worst)
				}
			}
			m.mustCatchUp(t)
		})
	}
}

func TestAWorkerThatLosesItsRangeFinishesItsSegment(t *testing.T) {
	m := newModelOfFourWorkers(t)
	m.queueing = 100 * time.Millisecond
	before, reads := m.workers(), 0
	m.refuses = func(cmd kv.Command) bool {
		if asksWorker(cmd, "commit") && cmd.Position() == 0 && slices.Equal(m.workers(), before) {
			m.at(m.now+m.queueing/2, func() { m.moveLeader(0) })
		}
		if cmd.Ops[0].Kind == kv.Get && bytes.Contains(cmd.Ops[0].Key, []byte("part-")) {
			reads++
		}
		return false
	}
	if m.run(2*time.Second, 5*busyRate); reads > 0 || slices.Equal(m.workers(), before) {
		t.Errorf("the receiver read %d of its rows, and the workers %v have become %v", reads, before, m.workers())
	}
	m.mustCatchUp(t)
}

// A node's first pull waits for eight round trips: to connect to any node of the home, to ask who leads, and to connect again.
func TestWorkersThatMustFirstConnectKeepTheirSpan(t *testing.T) {
	m := newModel(4)
	defer m.close()
	m.run(time.Second, 10)
	m.valueSize, m.connecting = 20_000, 800*time.Millisecond
	const writesPerSecond = 2000
	for began := m.now; len(m.workers()) == 0; m.run(10*time.Millisecond, writesPerSecond) {
		if m.now-began > 3*divideAfter {
			t.Fatal("the span has no workers")
		}
	}
	first := m.workers()
	m.run(divideAfter, writesPerSecond)
	if lag := slices.Max(m.run(time.Second, writesPerSecond)); lag > time.Second || !slices.Equal(m.workers(), first) {
		t.Errorf("the lag is %v, and the workers %v have become %v", lag, first, m.workers())
	}
	m.mustCatchUp(t)
}

// Dividing a span again drops what its workers have received. Its writes would be enough for four.
func TestASpanIsDividedAgainOnlyAmongTwiceAsManyWorkers(t *testing.T) {
	for name, c := range map[string]struct{ ranges, nodes, workers int }{
		"too few ranges": {3, 4, 2},
		"too few nodes":  {4, 3, 2},
		"enough of both": {4, 4, 4},
	} {
		t.Run(name, func(t *testing.T) {
			m, nodes := newModel(c.ranges), 2
			defer m.close()
			m.receiver.set.config.PartitionRanges, m.receiver.set.config.Nodes = 1, func() int { return nodes }
			m.run(2*divideAfter, busyRate)
			first := m.workers()
			m.valueSize, nodes = 20_000, c.nodes
			m.run(2*divideAfter, 2000)
			if kept := slices.Equal(m.workers(), first); len(first) != 2 || len(m.workers()) != c.workers || kept != (c.workers == 2) {
				t.Errorf("the workers %v have become %v", first, m.workers())
			}
			m.mustCatchUp(t)
		})
	}
}

// That is how a worker fails on full disks.
func TestAReceiverTakesASpanBackFromWorkersThatCannotStore(t *testing.T) {
	m := newModelOfFourWorkers(t)
	m.refuses = func(cmd kv.Command) bool {
		return len(cmd.Ops) > 1 && cmd.Ops[1].Kind == kv.Put && bytes.HasPrefix(cmd.Ops[1].Key, []byte("{stream-1."))
	}
	for began := m.now; len(m.workers()) > 0; m.run(100*time.Millisecond, busyRate) {
		if m.now-began > stuckAfter+time.Second {
			t.Fatal("it still has workers")
		}
	}
	m.mustCatchUp(t)
}

// A failover waits for the receiver to store a head that follows its map.
func TestAReceiverFollowsTheMapWhileAWorkerCannotBeReplaced(t *testing.T) {
	m := newModelOfFourWorkers(t)
	m.refuses = func(cmd kv.Command) bool { return cmd.Ops[0].Kind == kv.Call && cmd.Position() == 0 }
	m.run(time.Second, busyRate)
	r, _ := m.receiver.set.posts[1].Agent()
	watermark, applied := r.applied.Watermark, m.applied
	m.receiver.set.Follow(2, m.receiver.set.fleet)
	m.run(time.Second, busyRate)
	if r.applied.Serial != 2 || r.applied.Watermark != watermark || m.applied != applied {
		t.Errorf("it follows map %d, and has applied %d writes without that partition", r.applied.Serial, m.applied-applied)
	}
	m.refuses = nil
	m.mustCatchUp(t)
}

// BenchmarkFailingWorkers needs -benchtime=1x. Each command in the standby waits, and a worker fails every 7 s.
func BenchmarkFailingWorkers(b *testing.B) {
	for _, queueing := range []time.Duration{30 * time.Millisecond, 100 * time.Millisecond, 200 * time.Millisecond} {
		for _, megabytes := range []int{16, 48} {
			b.Run(fmt.Sprintf("wait=%v/MB=%d", queueing, megabytes), func(b *testing.B) {
				m := newModel(15)
				defer m.close()
				m.run(time.Second, 10)
				m.valueSize, m.crowded, m.queueing = 20_000, true, queueing
				var last []time.Duration
				for range 5 {
					last = m.run(7*time.Second, megabytes*50)
					m.refuseOnce(func(cmd kv.Command) bool { return asksWorker(cmd, "commit") })
				}
				b.ReportMetric(float64(m.written-m.applied)/float64(megabytes*50), "s-behind")
				b.ReportMetric(min(last[len(last)/2], time.Hour).Seconds(), "last-median-lag-s")
			})
		}
	}
}
