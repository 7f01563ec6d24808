package sim

import (
	"time"

	"github.com/cellstone/cellstone/internal/control/placement"
)

// settings are what differs between runs before anything has happened.
type settings struct {
	nodes, domains int
	batch          int     // The last so many nodes are in that pool.
	processes      int     // If above 1, so many nodes of a domain share a host, with its clock and its power.
	drift          float64 // As in fleetSettings, for a cell that stands alone.

	bufferSize            int           // Zero for a different one on each node.
	retryWindow           time.Duration // Zero for the usual one.
	logSize               int64
	consistencyCheckEvery time.Duration
	policy                placement.Policy
	limits                nodeLimits

	networkDelay time.Duration // The most that is usual.
	diskDelay    time.Duration
	unruliness   float64 // The share of frames and requests that are lost, and late, and repeated.

	background backgroundSettings
	probesCPU  bool // Nodes measure their wait for a processor. It costs a hundred turns a second, so most runs do not.

	clients int
	ownIDs  bool // Their request IDs have no date, and the files for those have faults.
	bulky   bool // Some values are large, so that snapshots have chunks and ranges split by size.

	copiesInPieces bool // Every range counts as large when it is copied.
}

// Elections keep their real timers. The slow ones are cut to seconds.
const (
	silence             = 150 * ms
	retryWindow         = 3 * time.Second
	noConsistencyChecks = time.Hour
)

// plainSettings are those of a cell that nothing troubles but its script.
func plainSettings(nodes, domains int) settings {
	return settings{
		nodes: nodes, domains: domains,
		logSize: 1 << 20, consistencyCheckEvery: noConsistencyChecks,
		policy: placement.Policy{
			ReportInterval: 200 * ms, DeadAfter: 2 * time.Second, SteadyAfter: 600 * ms,
			RangesPerNode: 1, SplitSize: 512 << 10,
		},
		networkDelay: 500 * us, diskDelay: 2 * ms,
		clients: 6,
	}
}

func randomSettings(d dice) settings {
	nodes := pick(d, 3, 4, 5, 5, 6, 7)
	s := plainSettings(nodes, min(nodes, pick(d, 3, 3, 4, 5)))
	s.logSize = pick[int64](d, 64<<10, 128<<10, 256<<10, 4<<20)
	s.consistencyCheckEvery = pick(d, 2*time.Second, noConsistencyChecks)
	s.policy.DeadAfter = pick(d, time.Second, 2*time.Second, 6*time.Second)
	s.networkDelay = pick(d, 200*us, ms, 5*ms)
	s.diskDelay = pick(d, 200*us, 2*ms, 20*ms)
	s.unruliness = pick(d, 0, 0, 0.002, 0.02)
	s.clients = pick(d, 2, 4, 8)
	if s.bulky = d.chance(0.1); s.bulky {
		s.logSize *= 4
	}
	s.background = randomBackground(d)
	s.limits = randomNodeLimits(d)
	return s
}

// makeRangesOutgrowTheirLimit has the controller split a range by its size. If that were left to chance, one series of
// 36 seeds in four would have no such split.
func (s *settings) makeRangesOutgrowTheirLimit() {
	s.bulky = true
	s.logSize *= 4
	s.policy.SplitSize = 128 << 10
}
