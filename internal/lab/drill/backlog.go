package drill

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/lab/fault"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	// A narrow link carries a fifth of its share of the flood, so the backlog grows
	// by at least 0.8 s a second.
	narrowRate  = fault.Rate(1e6)
	floodPerCap = 5

	// shortHold bounds the scenes of the backlog drill that build no long backlog.
	shortHold = 15 * time.Second
)

var backlog = Drill{
	Name: "backlog", Summary: "Cap the links until standbys are minutes behind; then lift the cap, or destroy the home",
	Defaults: manyCells(Options{Duration: 2 * time.Minute}), hurried: true,
	Scenes: []Scene{
		{Name: "calm", play: func(s *stage) {
			defer s.note("no fault", nil)()
			began := time.Now()
			s.hold(min(s.Duration, 2*shortHold))
			s.measureHome(began)
		}},
		{Name: "dead-link", play: deadLink},
		{Name: "stalled-range", play: stallRanges},
		{Name: "hot-range", play: func(s *stage) {
			home := s.anyHome()
			s.fallBehind(home, s.floodKeys(home)[:1], min(s.Duration, shortHold))
		}},
		{Name: "lift", play: func(s *stage) {
			home := s.anyHome()
			s.fallBehind(home, s.floodKeys(home), s.Duration)
			s.heal()
			lifted := time.Now()
			s.await(s.fleetSettled())
			s.measureIn("seconds for the backlog to drain", time.Since(lifted).Seconds(), nil)
		}},
		{Name: "destroy", play: func(s *stage) {
			home := s.anyHome()
			region := s.regionOf(home)
			s.fallBehind(home, s.floodKeys(home), s.Duration)
			s.destroy(home)
			s.expectRefusal(home, s.Duration/2)
			s.failOver(home)
			s.heal()
			s.addCell(region)
		}},
		{Name: "deep-queue", play: saturateDeepQueues},
	},
}

// The links of the scene deep-queue hold as much as netem's default of 1,000 packets does at their rate.
const (
	deepQueueRate = fault.Rate(2e6)
	deepQueue     = 6 * time.Second
)

// saturateDeepQueues floods every cell while one region's links are narrow, and have queues that the renewals of leases
// share with the streams. No home may lose its lease.
func saturateDeepQueues(s *stage) {
	var keys []string
	for _, name := range s.cells() {
		keys = append(keys, s.floodKeys(name)...)
	}
	// Each cell's writes leave by as many links as there are other regions.
	links := len(s.cells()) * (len(regions) - 1)
	s.narrowWithQueue(s.anyHome(), deepQueueRate, deepQueue)
	began := time.Now()
	flood := s.flood(keys, 2*links*int(deepQueueRate/8))
	defer flood.stop()
	s.hold(max(min(s.Duration, 2*shortHold), pastEveryLease+deepQueue))
	s.measureHome(began)
	s.expectKeysOf(s.cells()...)
	flood.stop()
	if refused := s.recorder.CountCode(kv.NoLease.String(), began); refused > 0 {
		s.fail(LeaseLapsed, "behind saturated links, %d calls were refused for lack of a lease", refused)
	}
}

// deadLink leaves a home only the directory, and restarts a standby meanwhile,
// whose lag must then count from before it started.
func deadLink(s *stage) {
	home := s.anyHome()
	standby := s.standbyOf(home)
	s.sever(home, s.cellsBut(home)...)
	began := time.Now()
	s.hold(max(min(s.Duration, shortHold), pastEveryLease))
	s.measureHome(began)
	s.expectKeysOf(s.cells()...)
	reopen := s.restartWithout(standby, home, s.cells()...)
	s.hold(callsTimeOut)
	reopen(s.liftAll)
}

// stallRanges hides one node of each home from the standbys, in turn. The ranges that
// it leads go on taking writes and are not copied, while their neighbors could be.
func stallRanges(s *stage) {
	stalled := 0
	for _, home := range s.cells() {
		if nodes := s.partLeaders(home); nodes != nil {
			stalled++
			s.sever(pick(s.dice, nodes), s.cellsBut(home)...)
			s.hold(min(s.Duration, shortHold))
			s.heal()
			s.await(s.fleetSettled())
		}
	}
	if stalled == 0 {
		s.fail(history.Unverified, "no span had ranges with different leaders")
	}
}

// partLeaders returns the nodes that lead some of a span's ranges at its home, but not all.
func (s *stage) partLeaders(home string) (nodes []string) {
	var ranges []adminapi.RangeStatus
	s.insist("list the ranges of "+home, []string{home}, func(ctx context.Context, node adminapi.Client) (err error) {
		ranges, err = node.Ranges(ctx)
		return err
	})
	for _, span := range s.round.ranges {
		leaders := map[string]bool{}
		for _, r := range ranges {
			if span.Cell == home && r.Table == s.storedTable() && span.First <= r.First && r.Last <= span.Last && r.Leader != "" {
				leaders[r.Leader] = true
			}
		}
		if len(leaders) > 1 {
			nodes = append(nodes, slices.Sorted(maps.Keys(leaders))...)
		}
	}
	return nodes
}

// fallBehind floods a home through narrow links until status shows a backlog.
func (s *stage) fallBehind(home string, keys []string, lag time.Duration) {
	s.narrow(home, narrowRate)
	defer s.flood(keys, floodPerCap*int(narrowRate/8)*min(len(keys), len(regions)-1)).stop()
	began := time.Now()
	s.hold(lag)
	// What is reported may be a little over the truth, which must be past the mark.
	lag += lag / 10
	s.await(func(status adminapi.Status) string {
		return unless(slices.ContainsFunc(status.Streams, func(stream adminapi.StreamStatus) bool {
			return stream.Home == home && stream.Lag != nil && stream.Lag.Duration() > lag
		}), fmt.Sprintf("waiting for status to show a standby %v behind %s", lag, home))
	})
	s.measureHome(began)
	s.expectKeysOf(s.cells()...)
}

var reseed = Drill{
	Name: "reseed", Summary: "Overflow a small backlog, so that standbys must be backfilled again",
	Defaults: manyCells(Options{
		Duration: 15 * time.Second, Data: 8 << 20,
		NodeFlags: append([]string{"--backlog-size=2MiB", "--cache-size=16MiB"}, smallLog...),
	}),
	hurried: true,
	Scenes: []Scene{
		{Name: "bounded", play: stayBounded},
		{Name: "failover-in-mid-seed", play: func(s *stage) {
			home := s.anyHome()
			s.overflow(home, 0)
			s.heal()
			s.narrow(home, narrowRate)
			s.awaitSpan("a seed", s.cells(), func(span adminapi.SpanStatus) bool { return span.Home == home && span.Incoming != "" })
			s.holdUpTo(time.Second)
			s.isolate(home)
			s.failOver(home)
			s.bringBack(home)
		}},
	},
}

const (
	overflowRate = 4 << 20

	// leastOverflow is several times what the ranges of the flooded keys may keep.
	leastOverflow = 48 << 20
)

// overflow floods a home whose links are dead, and returns how much it took.
func (s *stage) overflow(home string, atLeast time.Duration) uint64 {
	s.sever(home, s.cellsBut(home)...)
	f := s.flood(s.floodKeys(home)[:2], overflowRate)
	defer f.stop()
	s.hold(atLeast)
	s.insist("flood "+home, []string{home}, func(context.Context, adminapi.Client) error {
		if taken := f.bytes.Load(); taken < leastOverflow {
			return fmt.Errorf("it has taken only %s", humanize.IBytes(taken))
		}
		return nil
	})
	return f.bytes.Load()
}

// stayBounded demands that a backlog which cannot be sent is not kept.
func stayBounded(s *stage) {
	home := s.anyHome()
	disk, memory := s.footprint(home)
	flooded := mebibytes(s.overflow(home, s.Duration))
	s.measureIn("MiB written to the home while its links were dead", flooded, nil)
	s.insist("see the home's disks shed the backlog", []string{home}, func(context.Context, adminapi.Client) error {
		if now, _ := s.footprint(home); now-disk > flooded/2 {
			return fmt.Errorf("one has grown by %.0f MiB, with %.0f MiB written", now-disk, flooded)
		}
		return nil
	})
	diskNow, memoryNow := s.footprint(home)
	s.measureIn("MiB by which its fullest disk grew", diskNow-disk, new(flooded/2))
	s.measureIn("MiB by which its largest process grew", memoryNow-memory, new(flooded))
	s.expectKeysOf(s.cells()...)
}

// footprint returns the most disk and memory of any of a cell's nodes, in MiB.
func (s *stage) footprint(name string) (disk, memory float64) {
	nodes := s.fleetNodes(name)
	for i, listener := range s.listenersOf(nodes) {
		ctx, cancel := s.patiently()
		usage, err := listener.Usage(ctx)
		cancel()
		s.must(err)
		disk, memory = max(disk, mebibytes(nodes[i].DiskUsed())), max(memory, mebibytes(usage.RSSBytes))
	}
	return disk, memory
}

func mebibytes(n uint64) float64 { return float64(n) / (1 << 20) }

var lagLimit = Drill{
	Name: "lag-limit", Summary: "Hold up the streams of a table that allows 4 s of lag",
	// The table must take writes while its links are capped at 1 Mbit/s, of which a stream gets about 35 kB a second.
	// One round of large requests and one backup need several minutes of that, and the lag limit would rightly refuse
	// every write until then. The drills backlog and reseed run both through the same cap.
	Defaults: manyCells(Options{Duration: 10 * time.Second, LightRecord: true}),
	hurried:  true, lagLimit: 4 * time.Second,
	Scenes: []Scene{
		{Name: "narrow-link", play: func(s *stage) {
			home := s.anyHome()
			s.narrow(home, narrowRate)
			defer s.flood(s.floodKeys(home), floodPerCap*int(narrowRate/8)).stop()
			s.hold(s.Duration)
			s.expectKeysOf(home)
		}},
		{Name: "dead-link", play: func(s *stage) {
			home := s.anyHome()
			s.sever(home, s.cellsBut(home)...)
			s.hold(s.Duration)
		}},
	},
}
