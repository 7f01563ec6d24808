package scheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/seedrange"
	"github.com/cellstone/cellstone/internal/model/job"
)

// newMovingStory returns a fleet in which "web", which needs 40 s to exit, has just been moved from east to west.
func newMovingStory(t *testing.T) *story {
	s := newStory(t, "found 1 east west north", "pass 10s")
	s.expect(t, "web/0 starts on e1", "run name: web, kind: service, grace: 60s, command: [linger, 40s]", "pass 1s")
	s.play("move east")
	return s
}

func TestATaskGetsItsGraceWhenItsShardMoves(t *testing.T) {
	for _, step := range []string{"pass 0s", "kill-leader west", "pause-leader west", "move west", "stop web", "restart e1"} {
		t.Run(step, func(t *testing.T) {
			s := newMovingStory(t)
			s.expectNo(t, "web/0", "pass 16s", step, "pass 20s", "write e1", "pass 3s")
			if s.fenced[job.TaskID{Job: "web"}] == 0 {
				t.Error("the task got no permit to write")
			}
			s.expect(t, "web/0 ends on e1: stopped", "pass 7s")
			if status, err := s.status("web"); err != nil || status.Counts.Running+status.Counts.Stopped != 1 {
				t.Errorf("6 s after its exit: %+v, %v", status, err)
			}
		})
	}
}

func TestATaskThatIsSlowToStopHoldsUpNoOtherOfItsShard(t *testing.T) {
	s := newMovingStory(t)
	s.expect(t, "web/1 starts on w1", "pass 2s", "scale web 2", "pass 1s")
	s.expect(t, "it is still stopping in east", "status web")
}

func TestAMovedTaskRunsAgainWithin30SecondsIfItsOldHomeFails(t *testing.T) {
	for _, fault := range []string{"cut east", "kill-leader east", "kill e1"} {
		newMovingStory(t).expect(t, "web/0 starts on w1", "pass 5s", fault, "pass 30s")
	}
}

// The machines check that the task never runs twice at once, or beside a permit.
func TestATaskThatIsSlowToStopNeverRunsTwice(t *testing.T) {
	for seed := range 4 * *seeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			tr := newTrial(seed, t.Fatalf, func(string, ...any) {})
			defer tr.close()
			s := &story{world: tr.world}
			s.play("pass 3s", "run name: web, kind: service, count: 3, spread: cells, grace: 60s, command: [linger, 50s]", "pass 3s", "move east")
			for range 20 {
				tr.disturb()
				s.play("write e1 e2 e3 w1 w2 w3 n1 n2 n3")
				tr.pass(time.Duration(tr.rand.ExpFloat64() * float64(3*time.Second)))
			}
			tr.check()
		})
	}
}

func TestSpreadingLeavesAStoppingTaskWithTheShardThatWaitsForIt(t *testing.T) {
	s := newStory(t, "found 1 east west north", "pass 10s")
	run := "run name: " + s.nameIn("east", "web") + ", kind: service, count: 4, cpu: 0.1, grace: 60s, command: [linger, 40s]"
	s.expect(t, "starts on e1", run, "pass 3s")
	s.expectNo(t, "ends on e1", "move east", "pass 3s", run+", spread: cells", "pass 30s")
	s.expect(t, "ends on e1: stopped", "pass 10s")
}

// Operators give every kind of command while shards move, and while tasks that are slow to stop use their grace.
func TestCommandsDuringMovesRunNoTaskTwice(t *testing.T) {
	for seed := range seedrange.Of(t, 0, 4**seeds) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			tr := newTrial(seed, t.Fatalf, func(string, ...any) {})
			defer tr.close()
			s := &story{world: tr.world}
			service := func() string {
				return fmt.Sprintf("run name: web, kind: service, count: %d, cpu: 0.1, spread: cells, update: {parallel: 6}, grace: 60s, command: [linger, %s]",
					1+tr.rand.IntN(16), pick(tr.world, []string{"5s", "25s", "50s"}))
			}
			s.play("pass 3s", service(), "pass 3s")
			for range 30 {
				switch at := pick(tr.world, tr.cells); tr.rand.IntN(8) {
				case 0, 1:
					if at = pick(tr.world, []*site{at, s.siteNamed(s.homeOf("web"))}); !at.cut {
						s.play("move " + at.name)
					}
				case 2, 3, 4:
					s.play(fmt.Sprint("scale web ", tr.rand.IntN(20)))
				case 5:
					s.play(pick(tr.world, []string{service(), service(), MethodRollBack + " web", "stop web"}))
				default:
					tr.disturb()
				}
				s.play("write e1 e2 e3 w1 w2 w3 n1 n2 n3")
				tr.pass(time.Duration(tr.rand.ExpFloat64() * float64(4*time.Second)))
			}
			tr.check()
		})
	}
}

// TestFleetJobSeeds found this with seed 5.
func TestAJobEndsThoughItsLastTaskStopsInTheCellThatItHasLeft(t *testing.T) {
	for _, lastWord := range []string{"pass 0s", "write e1", "kill-leader east"} {
		s := newStory(t, "found 1 east west north", "pass 10s")
		name := s.nameIn("east", "report")
		s.expect(t, "starts on e1", "run name: "+name+", grace: 1m, command: [linger, 20s]", "pass 5s")
		s.expect(t, name+": stopped", "stop "+name, "move east", "pass 19s", lastWord, "pass 1m", "status "+name)
	}
}
