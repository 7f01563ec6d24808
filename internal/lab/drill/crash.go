package drill

import (
	"time"

	"github.com/cellstone/cellstone/internal/lab/fault"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var crash = Drill{
	Name: "crash", Summary: "Kill leaders, the controller, and a node that then needs snapshots",
	Defaults: Options{NodeFlags: smallLog}, hurried: true,
	Scenes: []Scene{
		{Name: "leaders", play: killLeadersInTurn},
		{Name: "steward", play: func(s *stage) {
			s.kill(s.group().Leader)
			s.serveThrough()
		}},
		{Name: "crash-loop", play: func(s *stage) {
			node := s.busiest(s.nodes())
			for range 5 {
				s.kill(node)
				s.restart(node)
				s.holdUpTo(400 * time.Millisecond)
			}
		}},
		{Name: "trimmed-log", play: fallBehindTheLog},
	},
}

// With smallLog, a node that misses logOverflow bytes needs snapshots.
var smallLog = []string{"--log-size=4MiB", "--memtable-size=2MiB"}

const logOverflow = 12 << 20

// killLeadersInTurn follows one range. Each leader goes unheard for a moment
// before it dies, and so takes with it a tail that only it has.
func killLeadersInTurn(s *stage) {
	id := s.ledBy(s.nodes()...).ID
	for range s.Replicas {
		leader := s.rangeWhere("a leader", func(r adminapi.RangeStatus) bool { return r.ID == id && r.Leader != "" }).Leader
		s.cut("mute", fault.Cut{Nodes: []string{leader}, From: s.nodes(), OneWay: true})
		s.holdUpTo(100 * time.Millisecond)
		s.kill(leader)
		s.serveThrough()
		s.liftAll()
		s.settle()
	}
}

// fallBehindTheLog keeps a node away until its peers have trimmed what it
// lacks, and kills it twice more while it catches up.
func fallBehindTheLog(s *stage) {
	node, before := s.busiest(s.nodes()), s.status().RepairBytes
	s.kill(node)
	s.addBallast(logOverflow)
	for range 2 {
		s.restart(node)
		s.holdUpTo(time.Second)
		s.kill(node)
	}
	s.restart(node)
	s.await(func(status adminapi.Status) string {
		return unless(status.RepairBytes > before, "waiting for a snapshot to be sent")
	})
}

var powerCycle = Drill{
	Name: "power-cycle", Summary: "Kill every node at once, and again while they recover",
	Defaults: Options{NodeFlags: smallLog, Data: 4 << 20}, hurried: true,
	Scenes: []Scene{
		{Name: "all", play: func(s *stage) {
			s.kill(s.nodes()...)
			s.hold(s.Duration)
		}},
		{Name: "unsynced", play: func(s *stage) {
			// A kill spares the page cache, so first keep writes from reaching it.
			s.breakDisk("hang the disk of", fault.Disk{Hang: true}, s.nodes()...)
			s.hold(500 * time.Millisecond)
			s.kill(s.nodes()...)
		}},
		{Name: "again", play: func(s *stage) {
			for range 4 {
				s.kill(s.nodes()...)
				s.restart(s.nodes()...)
				s.holdUpTo(500 * time.Millisecond)
			}
		}},
		{Name: "one-by-one", play: func(s *stage) {
			s.kill(s.nodes()...)
			for _, node := range shuffled(s.dice, s.nodes()) {
				s.restart(node)
				s.holdUpTo(1 + 2*s.Duration/time.Duration(s.Nodes))
			}
		}},
		{Name: "all-but-one-domain", play: func(s *stage) {
			s.kill(without(s.nodes(), s.busiestDomain()...)...)
			s.strand(s.callerNames()...)
			s.hold(s.Duration)
		}},
	},
}
