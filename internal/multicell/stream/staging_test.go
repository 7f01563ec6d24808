package stream

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// newBackloggedModel returns a model whose stream has 80 MB to catch up on, and is never divided.
func newBackloggedModel(t testing.TB) *model {
	m := newModel(8)
	t.Cleanup(m.close)
	m.receiver.set.config.Nodes = func() int { return 1 }
	m.run(time.Second, 10)
	m.valueSize, m.queueing = 20_000, 50*time.Millisecond
	m.run(time.Second, 4000)
	return m
}

func stagesPart(cmd kv.Command) bool {
	return cmd.Ops[0].Kind == kv.Check && cmd.Ops[1].Kind == kv.Put && bytes.Contains(cmd.Ops[1].Key, []byte("part-"))
}

// isApplying reports whether the last head's segment has yet to be applied.
func (m *model) isApplying() bool {
	r, running := m.receiver.set.posts[1].Agent()
	return running && r.record.Value.Segment > r.applied.Segment
}

func TestTheNextSegmentIsStoredOnceAndWhileTheLastIsApplied(t *testing.T) {
	m := newBackloggedModel(t)
	parts, overlapping := 0, 0
	m.refuses = func(cmd kv.Command) bool {
		if stagesPart(cmd) {
			if parts++; m.isApplying() {
				overlapping++
			}
		}
		return false
	}
	m.run(3*time.Second, 0)
	if m.mustCatchUp(t); overlapping == 0 || overlapping < parts/3 {
		t.Errorf("%d of %d parts were stored while a segment was applied", overlapping, parts)
	}
	if entries := m.written * m.valueSize; m.rows.Written > entries*11/10 {
		t.Errorf("it stored %d bytes for %d of entries", m.rows.Written, entries)
	}
}

func TestASuccessorAppliesTheLastSegmentAndNotTheOneThatWasStaged(t *testing.T) {
	for _, survivors := range []int{0, 1, 5} {
		m, staged := newBackloggedModel(t), 0
		before, _ := m.receiver.set.posts[1].Agent()
		// From some part on, nothing more reaches the standby until the receiver has been replaced.
		m.refuses = func(cmd kv.Command) bool {
			if stagesPart(cmd) && m.isApplying() {
				staged++
			}
			return staged > survivors
		}
		for began := m.now; staged <= survivors; m.run(time.Millisecond, 0) {
			if m.now-began > 5*time.Second {
				t.Fatal("too few parts were staged")
			}
		}
		m.receiver.set.posts[1].Stop()
		delete(m.receiver.set.posts, 1)
		m.receiver.runBy(m.now)
		m.pass(time.Second)
		m.refuses = nil
		m.receiver.set.Review()
		m.receiver.runBy(m.now)
		m.run(5*time.Second, 0)
		if r, _ := m.receiver.set.posts[1].Agent(); r == before || len(r.losses) > 0 {
			t.Errorf("the receiver is the same, or has found the losses %v", r.losses)
		}
		m.mustCatchUp(t)
	}
}

func TestStagedRowsServeOnlyTheSameShipments(t *testing.T) {
	staged := stagedSegment{parts: 2, shipments: []shipment{{number: 2, at: 5, effects: []byte("entry")}}}
	if !staged.is(slices.Clone(staged.shipments)) {
		t.Error("they do not serve their own")
	}
	for name, change := range map[string]func(*shipment){
		"number":  func(s *shipment) { s.number++ },
		"bounds":  func(s *shipment) { s.bounds.Last++ },
		"epoch":   func(s *shipment) { s.epoch++ },
		"effects": func(s *shipment) { s.effects = []byte("other") },
		"spill":   func(s *shipment) { s.spill.rows++ },
	} {
		other := slices.Clone(staged.shipments)
		if change(&other[0]); staged.is(other) {
			t.Errorf("they serve a shipment with another %s", name)
		}
	}
	if staged.is(append(slices.Clone(staged.shipments), shipment{seals: true})) {
		t.Error("they serve a segment that also seals a backfill")
	}
}

// A successor takes rows that begin with another number for those of a segment that has been applied.
func TestStagedRowsServeOnlyTheSegmentThatTheyWereStagedFor(t *testing.T) {
	m := newModel(2)
	defer m.close()
	segment, loaded := []shipment{{number: 2, at: 5, effects: []byte("entry")}}, []shipment(nil)
	m.receiver.scheduler.Go(func(task *actor.Task) {
		own, _ := m.receiver.set.claim(task, partitionTag(1, 1))
		r := m.receiver.set.newReceiver(1, own)
		staged, _ := r.stage(task, stagedSegment{segment: 7, shipments: segment})
		if err := r.storeRows(task, &head{Segment: 8}, segment, staged); err == nil {
			loaded, _ = r.rows.load(task, 1)
		}
	})
	if m.pass(time.Second); len(loaded) != 1 {
		t.Errorf("a successor finds the shipments %v", loaded)
	}
}

// BenchmarkBacklog needs -benchtime=1x. Each command in the standby waits 50 ms.
func BenchmarkBacklog(b *testing.B) {
	m := newBackloggedModel(b)
	m.run(3*time.Second, 4000)
	const seconds = 4
	before := m.applied
	m.run(seconds*time.Second, 4000)
	b.ReportMetric(float64((m.applied-before)*m.valueSize)/seconds/1e6, "MB/s")
}
