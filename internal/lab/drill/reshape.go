package drill

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/lab/fault"
	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const splitSize = 3 << 20

var reshape = Drill{
	Name: "reshape", Summary: "Split, join, drain, remove and maintain, with failures in mid change",
	// Slow snapshots keep each move open for long enough to strike it.
	Defaults: Options{Data: 4 << 20, NodeFlags: []string{soonDead, "--split-size=3MiB", "--snapshot-rate=4MiB", "--memtable-size=1MiB"}},
	hurried:  true,
	Scenes: []Scene{
		{Name: "split", play: sleepThroughSplits},
		{Name: "drain", needs: hasSpares, play: drainAndReplace},
		{Name: "maintenance", play: maintainADomain},
		{Name: "join", play: func(s *stage) {
			added := s.join(s.Domains, "")
			s.strikeMoves(s.moving(), s.kill)
			s.awaitNodes(added, "leading", func(n adminapi.NodeStatus) bool { return n.Leaders > 0 })
		}},
	},
}

// sleepThroughSplits grows the ranges while one of their leaders is paused,
// and then kills leaders while more of them split.
func sleepThroughSplits(s *stage) {
	sleeper, before := s.busiest(s.hosts()), s.status().Cells[0].Ranges
	for deadline := time.Now().Add(s.Patience); s.status().Cells[0].Ranges == before && time.Now().Before(deadline); {
		s.addBallast(splitSize)
		s.holdUpTo(time.Second)
		s.pause(sleeper)
		s.hold(s.Duration)
		s.resume(sleeper)
		s.holdUpTo(2 * time.Second)
	}
	s.await(func(status adminapi.Status) string {
		return unless(status.Cells[0].Ranges > before, "waiting for a range to split")
	})
	s.addBallast(2 * splitSize)
	for range 3 {
		s.holdUpTo(2 * time.Second)
		s.kill(s.busiest(s.nodes()))
		s.liftAll()
	}
}

func (s *stage) join(count int, domain string) []string {
	nodes, err := s.fleet.Add(count, cell.PoolCheckout, domain)
	s.must(err)
	s.note("add", localfleet.Names(nodes))()
	return localfleet.Names(nodes)
}

// strikeMoves hits the leader of a range that is changing its members, and then
// its successor.
func (s *stage) strikeMoves(r adminapi.RangeStatus, strike func(...string)) {
	s.holdUpTo(time.Second)
	strike(r.Leader)
	s.holdUpTo(time.Second)
	s.liftAll()
	strike(s.rangeWhere("a successor", func(now adminapi.RangeStatus) bool { return now.ID == r.ID && now.Leader != "" }).Leader)
	s.holdUpTo(time.Second)
	s.liftAll()
}

// drainUntilMoving returns a range that is changing its members. On a crowded machine the whole drain can be over before
// the drill has seen one. The node then gets its replicas back, and is drained again.
func (s *stage) drainUntilMoving(node string) adminapi.RangeStatus {
	const maxDrains = 5
	for drains := 1; ; drains++ {
		s.drain(node)
		var moving []adminapi.RangeStatus
		s.operate(func(ctx context.Context, c adminapi.Client) error {
			ranges, err := c.Ranges(ctx)
			unfinished := slices.ContainsFunc(ranges, func(r adminapi.RangeStatus) bool { return slices.Contains(r.Replicas, node) })
			moving = slices.DeleteFunc(ranges, func(r adminapi.RangeStatus) bool { return !isMoving(r) })
			if len(moving) == 0 && unfinished {
				return errors.New("waiting for a replica to be moving")
			}
			return err
		})
		if len(moving) > 0 {
			return pick(s.dice, moving)
		}
		if drains == maxDrains {
			s.must(errors.New("every drain was over before a moving replica could be seen"))
		}
		s.undrain(node)
		s.settle()
	}
}

// drainAndReplace empties a node through cuts. The node then returns with its
// old disk, where it is still a member of everything, before it is removed.
func drainAndReplace(s *stage) {
	node := s.busiest(s.nodes())
	domain := s.fleetNodes(node)[0].Domain
	s.saveDisk(node)
	s.strikeMoves(s.drainUntilMoving(node), func(leader ...string) { s.cut("cut off", fault.Cut{Nodes: s.domainOf(leader[0])}) })
	s.awaitEmpty(node)
	s.restoreDisk(node)
	s.restart(node)
	s.serveThrough()
	s.stop(node)
	s.operate(func(ctx context.Context, c adminapi.Client) error {
		return c.Remove(ctx, adminapi.RemoveRequest{Node: node})
	})
	s.lift(restarting, []string{node})
	s.must(s.fleet.Retire(node))
	s.join(1, domain)
}

// maintainADomain keeps it away for longer than it takes to be called dead.
func maintainADomain(s *stage) {
	const awayFor = 6 * time.Second
	nodes := s.busiestDomain()
	maintain := func(d time.Duration) {
		request := adminapi.MaintenanceRequest{Domain: s.fleetNodes(nodes...)[0].Domain, For: d}
		s.operate(func(ctx context.Context, c adminapi.Client) error { return c.Maintain(ctx, request) })
	}
	maintain(time.Hour)
	s.awaitNodes(nodes, "rid of its leaders", func(n adminapi.NodeStatus) bool { return n.Leaders == 0 })
	s.stop(nodes...)
	s.hold(awayFor)
	s.expectServing()
	s.restart(nodes...)
	s.awaitState(adminapi.Live, nodes...)
	s.expectNoneDead()
	maintain(0)
}
