package drill

import (
	"errors"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// With soonDead, a scene need not wait a minute for repair to begin.
const soonDead = "--dead-after=4s"

var rackLoss = Drill{
	Name: "rack-loss", Summary: "Lose the domain that leads the most ranges",
	Defaults: Options{NodeFlags: []string{soonDead}}, hurried: true,
	Scenes: []Scene{
		timed("killed", silenceTarget, func(s *stage) { s.kill(s.busiestDomain()...) }),
		timed("dark", silenceTarget, func(s *stage) { s.pause(s.busiestDomain()...) }),
		{Name: "no-spare-domain", needs: func(o Options) bool { return o.Domains == 3 }, play: func(s *stage) {
			rack := s.busiestDomain()
			s.kill(rack...)
			s.awaitState(adminapi.Dead, rack...)
			s.awaitCode("no_spare_domain")
			s.serveThrough()
		}},
	},
}

var repair = Drill{
	Name: "repair", Summary: "Leave nodes dead until their replicas are rebuilt, in five domains",
	Defaults: Options{Nodes: 10, Domains: 5, Data: 64 << 20, Duration: 5 * time.Second, NodeFlags: []string{soonDead, "--audit-every=1m"}},
	hurried:  true,
	Scenes: []Scene{
		{Name: "node", needs: hasSpares, play: timeARepair},
		{Name: "steward", needs: hasSpares, play: func(s *stage) {
			cellController := s.group().Leader // What it alone knew must not be waited for.
			s.kill(cellController)
			s.awaitEmpty(cellController)
		}},
		{Name: "two-racks", needs: hasSpareDomains, play: func(s *stage) {
			first := s.busiestDomain()
			s.kill(first...)
			s.awaitEmpty(first...)
			s.kill(s.domainOf(s.busiest(without(s.nodes(), first...)))...)
			s.serveThrough()
		}},
		{Name: "rack-in-mid-repair", needs: hasSpareDomains, play: func(s *stage) {
			node := s.busiest(s.nodes())
			s.kill(node)
			rack := without(s.domainOf(s.moving().Leader), node)
			s.pause(rack...)
			s.hold(s.Duration)
			s.resume(rack...)
			s.awaitEmpty(node)
		}},
		{Name: "brake", needs: func(o Options) bool { return o.Nodes >= 9 && o.Replicas == 3 && o.Domains > 3 }, play: loseMostNodes},
	},
}

func hasSpareDomains(o Options) bool { return hasSpares(o) && o.Domains >= 5 }

// moving waits for a range that is copying a replica.
func (s *stage) moving() adminapi.RangeStatus {
	return s.rangeWhere("a replica to be moving", isMoving)
}

func isMoving(r adminapi.RangeStatus) bool { return len(r.Learners) > 0 && r.Leader != "" }

func timeARepair(s *stage) {
	usualFrom := time.Now()
	s.hold(s.Duration)
	usual, _ := s.p99Between(usualFrom, time.Now())
	node := s.busiest(s.nodes())
	before := s.status()
	s.kill(node)
	s.awaitState(adminapi.Dead, node)
	began := time.Now()
	s.awaitEmpty(node)
	took := time.Since(began)
	s.hold(2 * time.Second) // For the last reports, and a whole second of the load.
	during, worst := s.p99Between(began, began.Add(took+2*time.Second))
	s.measure("MiB rebuilt", float64(s.status().RepairBytes-before.RepairBytes)/(1<<20), nil)
	s.measure("seconds from the verdict until whole", took.Seconds(), nil)
	s.measure("usual p99, in ms", usual, nil)
	s.measure("p99 during repair, in ms", during, new(2*usual))
	s.measure("p99 in the worst second of repair, in ms", worst, nil)
}

// loseMostNodes spares the controller's majority, and just enough of one range for
// it to be repaired if the brake allowed.
func loseMostNodes(s *stage) {
	group, ranges := s.group(), s.ranges()
	for range 1000 {
		spared := append(shuffled(s.dice, group.Replicas)[:len(group.Replicas)/2+1], pick(s.dice, s.nodes()))
		if slices.ContainsFunc(ranges, func(r adminapi.RangeStatus) bool { return len(among(r.Replicas, spared)) == 2 && s.spansThree(spared) }) {
			unmoved, lost := s.expectUnmoved(), without(s.nodes(), spared...)
			s.kill(lost...)
			s.awaitState(adminapi.Dead, lost...)
			s.awaitCode("repair_held")
			s.hold(s.Duration)
			unmoved()
			return
		}
	}
	s.must(errors.New("no four nodes can be spared so that a range keeps just its majority"))
}

func (s *stage) spansThree(nodes []string) bool {
	return len(slices.DeleteFunc(s.domains(), func(domain []string) bool { return len(among(domain, nodes)) == 0 })) >= 3
}
