package drill

import (
	"fmt"
	"time"

	"github.com/cellstone/cellstone/internal/lab/fault"
)

// The targets for the longest stall of a range that keeps its majority. They are meant for default settings, two
// thirds of full load and the worst of 30 rounds. internal/lab/drill/README.md#measuring lists them.
const (
	stopTarget             = 50 * time.Millisecond
	killTarget             = 50 * time.Millisecond
	silenceTarget          = 120 * time.Millisecond
	returnTarget           = 50 * time.Millisecond
	needlessElectionTarget = 50 * time.Millisecond
	churnTarget            = 300 * time.Millisecond // Its faults overlap, so one stall may hold two elections.
	diskTarget             = 2 * time.Second
)

// normalTarget is how soon after a node's loss p99 should be normal again.
const normalTarget = 500 * time.Millisecond

// timePerElection is how long a cell with no fault should run for each election that it holds.
const timePerElection = 10 * time.Minute

// crawl is added to each sync of a disk that is slow but not hung.
const crawl = 250 * time.Millisecond

var failover = Drill{
	Name: "failover", Summary: "Time each kind of failure, with default settings",
	Defaults: Options{Duration: 3 * time.Second},
	Scenes: []Scene{
		timed("kill", killTarget, func(s *stage) { s.kill(s.busiest(s.nodes())) }),
		timed("pause", silenceTarget, func(s *stage) { s.pause(s.busiest(s.nodes())) }),
		timed("cut", silenceTarget, func(s *stage) { s.cutOff(s.busiest(s.nodes())) }),
		timed("dark-domain", silenceTarget, func(s *stage) { s.pause(s.busiestDomain()...) }),
		timedDisk("hung-disk", "hang the disk of", fault.Disk{Hang: true}),
		timedDisk("slow-disk", "slow the disk of", fault.Disk{SyncDelay: crawl}),
		timed("stop", stopTarget, func(s *stage) { s.stop(s.busiest(s.nodes())) }),
		{
			Name: "needless-election", play: provokeElection,
			target: needlessElectionTarget, returnTarget: returnTarget, calmTarget: normalTarget, errorFree: true,
		},
	},
}

// timed is a scenario in which nodes are lost at one moment, and every range must go on serving.
func timed(name string, target time.Duration, strike func(*stage)) Scene {
	return Scene{
		Name: name, play: strikeOnce(strike),
		target: target, returnTarget: returnTarget, calmTarget: normalTarget, errorFree: true,
	}
}

// timedDisk is a scenario in which the busiest node's disk fails. Its target is longer than a caller's deadline.
func timedDisk(name, what string, disk fault.Disk) Scene {
	strike := func(s *stage) { s.breakDisk(what, disk, s.busiest(s.nodes())) }
	return Scene{Name: name, play: strikeOnce(strike), target: diskTarget, calmTarget: calmTarget}
}

func strikeOnce(strike func(*stage)) func(*stage) {
	return func(s *stage) {
		s.holdUpTo(time.Second) // Out of step with the nodes' timers.
		strike(s)
		s.serveThrough()
	}
}

// provokeElection pauses a healthy leader for longer and longer, until its followers hold an election. The election is
// needless, since the leader is back at about the moment that it starts. Without the election the stall would have
// ended with the pause, so the election's cost is the part of the stall that comes after the pause.
func provokeElection(s *stage) {
	const (
		shortestPause = 30 * time.Millisecond // No failure detector should react to this.
		growth        = 1.15                  // Small steps end the pause soon after the election starts.
	)
	// Later rounds start at a random point just below the pause that last worked.
	pause := max(shortestPause, scaled(s.electionPause, 0.7+0.25*s.dice.Float64()))
	for before := s.status().Elections; ; pause = scaled(pause, growth) {
		leader := s.busiest(s.nodes())
		s.round.struck = time.Time{} // Only the last pause is measured.
		s.pause(leader)
		s.hold(pause)
		s.round.stallsFrom = time.Now()
		s.resume(leader)
		s.hold(steadyFor) // By then the status counts the election, if there was one.
		if s.status().Elections > before {
			break
		}
		if pause > s.Patience/10 {
			s.must(fmt.Errorf("%s was paused for %v, and no other leader was elected", leader, pause))
		}
	}
	s.say("  a pause of %v caused an election", pause.Round(time.Millisecond))
	s.electionPause = pause
}

func scaled(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }

var calm = Drill{
	Name: "calm", Summary: "Make no fault, and count the needless elections",
	Defaults: Options{Duration: 20 * time.Second},
	Scenes: []Scene{{Name: "calm", errorFree: true, play: func(s *stage) {
		before := s.status()
		s.round.struck = time.Now()
		s.hold(s.Duration)
		s.settle() // By when the last election has been reported.
		s.expectNoneDead()
		after := s.status()
		allowed := float64(s.Duration / timePerElection)
		s.measure("needless elections", float64(after.Elections-before.Elections), &allowed)
		s.measure("ranges split", float64(after.Cells[0].Ranges-before.Cells[0].Ranges), nil)
	}}},
}

var churn = Drill{
	Name: "churn", Summary: "Kill nodes steadily, while one that is cut off keeps coming back",
	Defaults: Options{Duration: 30 * time.Second}, hurried: true,
	Scenes: []Scene{{Name: "churn", target: churnTarget, needs: hasSpares, play: func(s *stage) {
		flapper := s.busiest(s.hosts())
		for end := time.Now().Add(s.Duration); time.Now().Before(end); s.settle() {
			s.kill(pick(s.dice, s.strangersTo(flapper)))
			for range 3 {
				s.cutOff(flapper)
				s.expectServing()
				s.holdUpTo(500 * time.Millisecond)
				s.heal()
				s.holdUpTo(300 * time.Millisecond)
			}
			s.liftAll()
		}
	}}},
}

// strangersTo returns nodes that can fail with one other, and cost no range its majority.
func (s *stage) strangersTo(node string) []string {
	strangers := s.nodes()
	for _, r := range s.allRanges() {
		if len(r.Replicas) < 5 && len(among(r.Replicas, []string{node})) > 0 {
			strangers = without(strangers, r.Replicas...)
		}
	}
	return without(strangers, node)
}
