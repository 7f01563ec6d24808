package stream

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

func (m *model) member() *member {
	r, _ := m.receiver.set.posts[1].Agent()
	return r.members[0]
}

func TestEveryRangeOfTheHomeMustVouchForItsStandby(t *testing.T) {
	for name, c := range map[string]struct {
		ranges, partitionRanges, rate int
		watches, workers              bool
	}{
		"pulled":                {ranges: 8, partitionRanges: 512, rate: 20},
		"watched":               {ranges: 200, partitionRanges: 512, rate: 20, watches: true},
		"watched at rest":       {ranges: 200, partitionRanges: 512, watches: true},
		"by workers":            {ranges: 8, partitionRanges: 4, rate: busyRate, workers: true},
		"watched by the worker": {ranges: 200, partitionRanges: 200, rate: 20, workers: true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(c.ranges)
			defer m.close()
			m.receiver.set.config.PartitionRanges = c.partitionRanges
			unvouched := func() time.Duration { return m.now - m.member().lastServed().at }
			m.run(3*divideAfter, c.rate)
			if got := m.member(); len(got.watches) > 0 != c.watches || len(got.partitions) > 0 != c.workers {
				t.Fatalf("the span has %d watches and %d workers", len(got.watches), len(got.partitions))
			}
			if unvouched() > 2*restInterval {
				t.Errorf("the home serves, and has not vouched for %v", unvouched())
			}
			const outage = 4 * time.Second
			m.home[3].stopped = true
			if m.run(outage, c.rate); unvouched() < outage {
				t.Errorf("a range stopped %v ago, and the home vouched %v ago", outage, unvouched())
			}
			m.home[3].stopped = false
			if m.run(outage, c.rate); unvouched() > 2*restInterval {
				t.Errorf("the home serves again, and has not vouched for %v", unvouched())
			}
		})
	}
}

func TestAnIncomingCopyCountsOnceEveryWatchedRangeSaysSo(t *testing.T) {
	m := newModel(200)
	defer m.close()
	span := m.receiver.set.fleet.Spans[0]
	span.Standby, span.Incoming = nil, span.Standby
	m.receiver.set.Follow(2, &fleet.Map{Spans: []fleet.Span{span}})
	m.run(5*time.Second, 0)
	const revision = 7
	for i := range m.home[1:] {
		m.home[1+i].countedIn = revision
	}
	m.run(5*time.Second, 0)
	if got := m.member(); got.countedIn() != 0 || len(got.watches) == 0 {
		t.Fatalf("one range has yet to count the copy, and it is counted in %d, with %d watches", got.countedIn(), len(got.watches))
	}
	m.home[0].countedIn = revision
	if m.run(5*time.Second, 0); m.member().countedIn() != revision || len(m.member().feeds) > 0 {
		t.Errorf("every range counts the copy, and it is counted in %d, with %d ranges unwatched", m.member().countedIn(), len(m.member().feeds))
	}
}

func TestALossThatAWorkerFindsPutsIncomingCopiesInDoubt(t *testing.T) {
	m := newDividedModel(t)
	r, _ := m.receiver.set.posts[1].Agent()
	standby := m.member()
	incoming := &member{progress: progress{Epoch: 2, Bounds: keyspace.Whole(102), Through: 1}}
	r.members = append(r.members, incoming)
	found := loss{Bounds: standby.Bounds, Epoch: standby.Epoch, Kind: homeWentBack}
	r.hearWorker(r.receiverSet.task, standby, standby.partitions[0], &workerNews{Losses: []loss{found}, Broken: true})
	if len(r.ahead(incoming.progress)) == 0 {
		t.Error("the incoming copy will be given up, and is not said to be ahead of its home")
	}
}
