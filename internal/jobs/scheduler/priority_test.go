package scheduler

import (
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
)

func newStory(t *testing.T, steps ...string) *story {
	s := new(story)
	s.world = newWorld(1, t.Errorf, s.event)
	t.Cleanup(s.close)
	s.play(steps...)
	return s
}

// nameIn returns a job's name whose home is a given cell.
func (s *story) nameIn(cellName, name string) string {
	for s.homeOf(name) != cellName {
		name += "x"
	}
	return name
}

func (s *story) expectNo(t *testing.T, unwanted string, steps ...string) {
	t.Helper()
	if got := s.play(steps...); strings.Contains(got, unwanted) {
		t.Fatalf("after %q, %q should not have happened:\n%s", steps, unwanted, got)
	}
}

func TestATaskThatWaitsForATimerKeepsItsRoom(t *testing.T) {
	const shop = "run name: shop, kind: service, cpu: 1, priority: 100, command: "
	for name, steps := range map[string][]string{
		"its permits":               {"write e1", shop + "[serve, v2]"},
		"a new scheduler's permits": {"kill-leader east", "pass 1s", shop + "[serve, v2]"},
		"its backoff":               {shop + "[fail]"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, "found 1 east", shop+"[serve]", "run name: low, cpu: 1, priority: 0, command: [serve]", "pass 10s")
			s.expectNo(t, "low/0 starts", append(steps, "pass 20s")...)
			s.expect(t, "low/0 starts", "stop shop", "pass 1s")
		})
	}
}

func TestKeptRoomIsExplainedAndYieldsToAHigherPriority(t *testing.T) {
	s := newStory(t, "found 1 east", "run name: shop, kind: service, cpu: 1, priority: 10, command: [fail]", "pass 20s")
	s.expect(t, "the free room is kept", "run name: low, cpu: 1, priority: 0, command: [serve]", "pass 1s", "status low")
	s.expect(t, "high/0 starts", "run name: high, cpu: 1, priority: 11, command: [serve]", "pass 1s")
}

func TestAServiceGetsItsRoomBackAfterAMoveWhateverIsQueued(t *testing.T) {
	s := newStory(t, "found 1 east west north", "kill w1 n1", "pass 10s")
	shop := s.nameIn("east", "shop")
	s.play("run name: "+shop+", kind: service, count: 50, cpu: 0.02, memory: 16MiB, priority: 100, command: [serve]", "pass 5s")
	s.play("run name: "+s.nameIn("west", "low")+", count: 50, cpu: 0.02, memory: 16MiB, priority: 0, region: west, command: [serve]", "kill e1")
	s.expectNo(t, "low", "move east", "pass 5s", "restart w1", "pass 30s")
}

func TestALostTaskIsNotKeptFromRoomByWorkThatCannotLeave(t *testing.T) {
	for name, delay := range map[string]func(*story){
		"the standby is down":       func(s *story) { s.play("cut west") },
		"the standby is far behind": func(s *story) { s.spans[0].lag = 10 * time.Minute },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, "found 1 east west north", "kill w1 n1", "pass 10s")
			s.expect(t, "web/0 starts on e1", "run name: web, kind: service, cpu: 0.7, command: [serve]", "pass 5s")
			s.play("run name: " + s.nameIn("east", "large") + ", count: 500, cpu: 1, priority: 60, command: [serve]")
			delay(s)
			s.expect(t, "web/0 starts on n1", "pass 5s", "restart n1", "kill e1", "pass 30s")
		})
	}
}

func TestPriorityHoldsAcrossCells(t *testing.T) {
	s := newStory(t, "found 1 east west", "pass 10s")
	low, high := s.nameIn("west", "low"), s.nameIn("east", "high")
	s.play("run name: "+s.nameIn("east", "fill")+", cpu: 1, command: [serve]", "pass 1s")
	s.play("run name: "+low+", count: 100, cpu: 1, priority: 0, command: [work, 2s]", "pass 3s")
	s.expect(t, high+"/0 starts on w1", "run name: "+high+", cpu: 1, priority: 100, command: [work, 5s]", "pass 5s")
	s.expect(t, low+"/4 starts on w1", "pass 10s")
}

func TestNoRoomIsKeptForAnotherCellsTaskThatCannotCome(t *testing.T) {
	s := newStory(t, "found 1 east west north", "kill e1 w1 n1", "pass 10s")
	low := s.nameIn("north", "low")
	s.play("run name: "+s.nameIn("east", "high")+", cpu: 1, priority: 100, command: [serve]", "run name: "+low+", cpu: 1, priority: 0, command: [serve]")
	s.expect(t, low+"/0 starts on n1", "cut west", "pass 8s", "restart n1", "pass 1s")
}

func TestABackoffBindsOnlyTheVersionThatFailed(t *testing.T) {
	const web = "run name: web, kind: service, command: "
	for name, steps := range map[string][]string{
		"a corrected job":    {"stop web", "pass 1s", web + "[serve]"},
		"the same job again": {"stop web", "pass 1s", web + "[fail]"},
		"an update":          {web + "[serve]"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, "found 1 east", web+"[fail]", "pass 70s")
			s.expect(t, "web/0 starts", append(steps, "pass 1s")...)
			s.play(web+"[fail, again]", "pass 1s")
			s.expect(t, "web/0 starts", "pass 2s")
		})
	}
}

func TestLostTasksGoFirstWhateverTheirSizes(t *testing.T) {
	for _, machine := range []string{"e1", "w1"} {
		s := newStory(t, "found 1 east west", "kill w1", "pass 10s")
		older, web := s.nameIn("east", "older"), s.nameIn("east", "web")
		s.play("run name: "+older+", kind: service, count: 3, cpu: 0.25, command: [serve]",
			"run name: "+web+", kind: service, cpu: 0.25, memory: 100MiB, command: [serve]", "pass 1s", "scale "+older+" 9")
		s.expect(t, web+"/0 starts", "kill e1", "pass 20s", "restart "+machine, "pass 5s")
	}
}

func TestJobsStartByAgeWhateverTheirSizes(t *testing.T) {
	s := newStory(t, "found 1 east", "kill e1", "pass 3s", "run name: first, cpu: 0.5, command: [serve]",
		"run name: second, cpu: 0.4, command: [serve]", "run name: third, cpu: 0.5, command: [serve]")
	s.expect(t, "second/0 starts", "restart e1", "pass 2s")
}

func TestATaskThatEndsWithItsMachineGetsARemoteLease(t *testing.T) {
	s := newStory(t, "found 1 east west north", "kill w1", "pass 10s", "run name: web, kind: service, cpu: 1, command: [serve]", "cut west", "pass 5s", "fill e1")
	s.runsOfWeb()[0].end(job.Lost, 143, "its machine is shutting down")
	s.expect(t, "web/0 starts on n1", "pass 500ms", "kill e1", "pass 29s")
}

func TestRoomIsKeptWhereItLeavesTheMostForLargerTasks(t *testing.T) {
	s := newStory(t, "found 2 east", "kill e1", "pass 3s", "run name: half, cpu: 0.5, command: [serve]",
		"run name: flaky, kind: service, cpu: 0.1, command: [fail]", "pass 70s", "restart e1", "pass 1s")
	s.expect(t, "large/0 starts on e1", "run name: large, cpu: 1, command: [serve]", "pass 1s")
}

func TestALostTaskDoesNotWaitForAPreemptibleTasksWholeGrace(t *testing.T) {
	for _, steps := range [][]string{{"found 2 east"}, {"found 1 east west"}, {"found 1 east west north", "cut west"}} {
		s := newStory(t, steps[0])
		name := s.nameIn("east", "search")
		s.play("run name: "+name+", kind: service, cpu: 1, priority: 80, command: [serve]", "pass 2s",
			"run name: render, count: 2, cpu: 1, priority: 10, preemptible: true, grace: 5m, command: [linger, 5m]", "pass 10s")
		s.play(steps[1:]...)
		s.expect(t, name+"/0 starts", "kill e1", "pass 30s")
	}
}

func TestAPreemptibleJobIsAcceptedWhileEveryBatchNodeIsLent(t *testing.T) {
	s := newStory(t, "found 1 east", "lend east sale e1")
	s.expect(t, "render: created", "run name: render, preemptible: true, command: [work, 1s]")
	s.expect(t, "render/0 starts", "return east sale e1", "pass 5s")
}
