package scheduler

import (
	"fmt"
	"testing"
	"time"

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

// TestFleetJobSeeds found this with seed 5.
func TestAJobEndsThoughItsLastTaskStopsInTheCellThatItHasLeft(t *testing.T) {
	for _, lastWord := range []string{"pass 0s", "write e1", "kill-leader east"} {
		s := newStory(t, "found 1 east west north", "pass 10s")
		name := s.nameIn("east", "report")
		s.expect(t, "starts on e1", "run name: "+name+", grace: 1m, command: [linger, 20s]", "pass 5s")
		s.expect(t, name+": stopped", "stop "+name, "move east", "pass 19s", lastWord, "pass 1m", "status "+name)
	}
}
