package scheduler

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func releaseOf(count, parallel int, command string) string {
	return fmt.Sprintf("run name: web, kind: service, count: %d, update: {parallel: %d}, command: [%s]", count, parallel, command)
}

// leastHealthy lets time pass, and returns the fewest tasks that were healthy at any moment.
func (s *story) leastHealthy(d time.Duration) int {
	least := job.MaxCount
	s.until(d, func() bool {
		healthy := 0
		for _, runs := range s.runs {
			if runs[len(runs)-1].Healthy {
				healthy++
			}
		}
		least = min(least, healthy)
		return false
	})
	return least
}

func (s *story) expectUpdated(t *testing.T) {
	t.Helper()
	if status, err := s.status("web"); err != nil || status.Updating || status.Counts.Healthy != status.Count {
		t.Fatalf("the update has not finished: %+v, %v", status, err)
	}
}

func TestAnUpdateReplacesWhatIsDownFirst(t *testing.T) {
	for _, next := range []string{"serve, v1", "serve, v3"} {
		for broken := range 4 {
			for parallel := 1; parallel <= 2; parallel++ {
				s := newStory(t, "found 2 east", releaseOf(4, parallel, "serve, v1"), "pass 5s", releaseOf(4, parallel, fmt.Sprint("break, t", broken)), "pass 40s")
				s.play(releaseOf(4, parallel, next), "kill-leader east")
				if least := s.leastHealthy(30 * time.Second); least < 4-parallel {
					t.Errorf("with task %d broken, an update to %q, %d at a time, left %d tasks healthy", broken, next, parallel, least)
				}
				s.expectUpdated(t)
			}
		}
	}
}

func TestBadUpdatesInARowTakeDownOneTask(t *testing.T) {
	s := newStory(t, "found 2 east", releaseOf(4, 1, "break, t2"), "pass 5s")
	for i := range 12 {
		s.expect(t, "web: updated", releaseOf(4, 1, fmt.Sprint("ail, v", i)))
		if least := s.leastHealthy(5 * time.Second); least != 3 {
			t.Fatalf("update %d left %d tasks healthy", i, least)
		}
		s.expect(t, "the update waits for task 2", "kill-leader east", "pass 3s", "status web")
	}
	s.play(releaseOf(4, 1, "serve"), "pass 20s")
	s.expectUpdated(t)
}

func TestAnUpdateMakesRoomForTasksThatHaveNeverRun(t *testing.T) {
	const web = "run name: web, kind: service, command: [serve], "
	s := newStory(t, "found 1 east", web+"count: 2, cpu: 0.5", "pass 5s", web+"count: 4, cpu: 0.25", "pass 30s")
	s.expectUpdated(t)
}

const fullService = "run name: web, kind: service, count: 4, "

// loseTasks fills four machines with a service, and kills those of some tasks.
func loseTasks(t *testing.T, indices ...int) *story {
	s := newStory(t, "found 4 east", fullService+"cpu: 0.8, command: [serve]", "pass 5s")
	for _, index := range indices {
		s.runs[job.TaskID{Job: "web", Index: index}][0].machine.kill()
	}
	s.play("pass 20s")
	return s
}

func TestAnUpdateToSmallerTasksMakesRoomForLostOnes(t *testing.T) {
	for _, lost := range [][]int{{0}, {1}, {3}, {0, 1}, {1, 3}} {
		s := loseTasks(t, lost...)
		s.play(fullService+"cpu: 0.25, command: [serve]", "pass 300ms", "kill-leader east")
		if least := s.leastHealthy(40 * time.Second); least < 3-len(lost) {
			t.Errorf("with the tasks %v lost, the update left %d healthy", lost, least)
		}
		s.expectUpdated(t)
	}
}

func TestABadUpdateGoesNoFurtherBesideALostTask(t *testing.T) {
	for change, want := range map[string]int{
		"cpu: 0.9, command: [serve]":                3, // It makes no room.
		"cpu: 0.8, command: [serve, v2]":            3,
		"cpu: 0.25, memory: 1GiB, command: [serve]": 3,
		"cpu: 0.1, command: [ail]":                  3, // The lost task fits, and tries the version out.
		"cpu: 0.1, command: [fail]":                 3,
		"cpu: 0.25, command: [ail]":                 2,
		"cpu: 0.7, command: [fail]":                 2,
	} {
		for lost := range 4 {
			s := loseTasks(t, lost)
			s.play(fullService + change)
			if least := s.leastHealthy(30 * time.Second); least != want {
				t.Errorf("with task %d lost, an update to %q left %d healthy, and not %d", lost, change, least, want)
			}
		}
	}
}

// web returns the step that runs a service.
func web(fields string) string { return "run name: web, kind: service, " + fields }

func (s *story) expectSpec(t *testing.T, fields string) {
	t.Helper()
	want, _ := job.Parse([]byte("{name: web, kind: service, " + fields + "}"))
	if status, err := s.status("web"); err != nil || !reflect.DeepEqual(status.Spec, want) {
		t.Errorf("the spec is %+v (%v), and not %+v", status.Spec, err, want)
	}
}

func TestARollbackRestoresTheWholeReleaseBefore(t *testing.T) {
	const before = "count: 3, priority: 60, grace: 3s, update: {parallel: 2}, cpu: 0.1, command: [serve, v2]"
	for _, last := range []string{
		"count: 4, priority: 20, cpu: 0.1, command: [serve, v2]",
		"count: 1, spread: domains, update: {surge: 1}, cpu: 0.2, command: [serve, v3]",
		"scale: {min: 1, max: 2, cpu: 50}, cpu: 0.1, command: [serve, v2]",
		"count: 2, command: [fail]",
	} {
		s := newStory(t, "found 2 east", web("command: [serve, v1]"), "pass 5s", web(before), "pass 20s", web(last), "pass 20s", "kill-leader east", "pass 3s")
		s.play("rollback web", "pass 20s")
		s.expectSpec(t, before)
		s.expectUpdated(t)
	}
}

func TestARollbackKeepsACountThatNoFileHasChanged(t *testing.T) {
	s := newStory(t, "found 2 east", web("command: [serve, v1]"), web("command: [serve, v2]"), "pass 9s", "scale web 4", "rollback web", "pass 20s")
	s.expectSpec(t, "count: 4, command: [serve, v1]")
	s.expect(t, "web: updated", web("count: 2, command: [serve, v3]"), "pass 20s", "rollback web", "pass 20s")
	s.expectSpec(t, "count: 4, command: [serve, v1]")
}

func TestARollbackPassesOverOnlyAReleaseThatWasNeverProven(t *testing.T) {
	const first = "count: 4, command: [serve, v1]"
	for second, proven := range map[string]bool{
		"count: 4, command: [serve, v2]":                      true, // It has replaced only some of the tasks.
		"count: 4, update: {canary: 1}, command: [serve, v2]": false,
		"count: 4, command: [ail]":                            false,
	} {
		s := newStory(t, "found 2 east", web(first), "pass 5s", web(second), "pass 4s", web("count: 4, command: [fail]"), "pass 40s")
		s.expectSpec(t, map[bool]string{true: second, false: first}[proven])
		s.expectUpdated(t)
	}
}

func TestATaskThatNeverHadRoomDoesNotKeepAnUpdateFromEnding(t *testing.T) {
	const shape = "count: 3, cpu: 0.5, command: "
	s := newStory(t, "found 1 east", web(shape+"[serve, v1]"), "pass 5s", web(shape+"[serve, v2]"), "pass 20s")
	if status, _ := s.status("web"); status.Updating {
		t.Errorf("the update has not ended: %s", status.Reason)
	}
	s.play(web(shape+"[fail]"), "pass 30s")
	s.expectSpec(t, shape+"[serve, v2]")
}

func TestALowerCountWaitsForTheEndOfItsUpdate(t *testing.T) {
	for update, want := range map[string]int{"{canary: 1, surge: 1}": 6, "{surge: 1}": 6, "{parallel: 1}": 5} {
		s := newStory(t, "found 3 east", web("count: 6, cpu: 0.1, command: [serve]"), "pass 5s", web("count: 2, cpu: 0.3, command: [fail], update: "+update))
		if least := s.leastHealthy(30 * time.Second); least != want {
			t.Errorf("with %s, a bad update left %d tasks healthy, and not %d", update, least, want)
		}
		s.expect(t, "6 of 6 healthy", "count web")
	}
}

func TestALowerCountMakesRoomForLargerTasks(t *testing.T) {
	s := newStory(t, "found 1 east", web("count: 8, cpu: 0.125, command: [serve]"), "pass 5s", web("count: 2, cpu: 0.5, command: [serve]"))
	if least := s.leastHealthy(8 * time.Second); least != 7 {
		t.Errorf("at first, %d tasks were healthy", least)
	}
	s.expect(t, "2 of 2 healthy", "pass 1m", "count web")
	s.expectUpdated(t)
}

func TestAChangeDuringASurgeKeepsTheTasksThatStandIn(t *testing.T) {
	const surging = "count: 2, cpu: 0.1, update: {surge: 2}, command: "
	for change, want := range map[string]int{
		"scale web 4": 2, "scale web 3": 2, "scale web 1": 1, "rollback web": 2,
		web(surging + "[serve, v3]"): 2, web(surging + "[fail]"): 2, web("count: 3, cpu: 0.1, command: [serve, v3]"): 2,
	} {
		for delay := time.Duration(0); delay < 6*time.Second; delay += 500 * time.Millisecond {
			s := newStory(t, "found 2 east", web(surging+"[warm, v1]"), "pass 9s", web(surging+"[warm, v2]"), "pass 4s", fmt.Sprint("pass ", delay))
			s.play(change)
			if least := s.leastHealthy(40 * time.Second); least < want {
				t.Fatalf("%q, %v into the surge, left %d tasks healthy", change, delay, least)
			}
			s.expectUpdated(t)
		}
	}
}

func TestScalingDownKeepsAStandInForATaskThatIsBeingReplaced(t *testing.T) {
	s := newStory(t, "found 2 east", releaseOf(4, 1, "serve"), "pass 5s", releaseOf(4, 1, "ail"), "pass 2s", "scale web 1")
	if least := s.leastHealthy(20 * time.Second); least != 1 {
		t.Errorf("%d tasks were healthy", least)
	}
}

func TestBadSurgesInARowAreAllAccepted(t *testing.T) {
	s := newStory(t, "found 2 east", releaseOf(2, 1, "serve"), "pass 5s")
	for i := range 12 {
		s.expect(t, "web: updated", web(fmt.Sprintf("count: 2, update: {surge: 1}, command: [ail, v%d]", i)))
		if least := s.leastHealthy(2 * time.Second); least != 2 {
			t.Fatalf("update %d left %d tasks healthy", i, least)
		}
	}
}

func TestASilentCellSlowsNoOtherServicesUpdate(t *testing.T) {
	s := newStory(t, "found 2 east west north")
	for i := range 10 {
		spread := "run name: " + s.nameIn("east", fmt.Sprint("spread-", i)) + ", kind: service, count: 3, cpu: 0.01, spread: cells, update: {canary: 1}, command: "
		s.play(spread+"[serve, v1]", "pass 1s", spread+"[serve, v2]")
	}
	name := s.nameIn("east", "local")
	local := "run name: " + name + ", kind: service, count: 4, cpu: 0.01, command: "
	s.play(local+"[serve, v1]", "pass 5s", "cut north", local+"[serve, v2]", "pass 15s")
	if status, err := s.status(name); err != nil || status.Updating {
		t.Errorf("the update has not ended: %s, %v", status.Reason, err)
	}
}

func TestANewCellEvensOutTheServicesThatComeToItWithoutAWait(t *testing.T) {
	s := newStory(t, "found 1 east west north")
	name := s.nameIn("east", "web")
	s.play("run name: "+name+", kind: service, count: 6, cpu: 0.1, spread: cells, command: [serve]", "pass 5s")
	s.siteNamed("west").cold = true // As it is when it has just been founded.
	s.play("kill-leader west", "pass 3s", "move east", "move north", "pass 25s")
	status, err := s.status(name)
	if inWest := slices.DeleteFunc(status.Tasks, func(task adminapi.TaskStatus) bool { return task.Cell != "west" }); err != nil || len(inWest) != 3 {
		t.Errorf("of two cells, west has %d tasks of 6: %v", len(inWest), err)
	}
}

func TestTheTasksThatARollbackBringsBackAreSpread(t *testing.T) {
	const spread = "cpu: 0.1, spread: cells, command: [serve], count: "
	s := newStory(t, "found 1 east west north", web(spread+"9"), "pass 5s", web(spread+"3"), "pass 5s")
	if got := s.play("rollback web", "pass 3s"); strings.Count(got, "starts on w1") != 2 || strings.Count(got, "starts on n1") != 2 {
		t.Errorf("each cell should start two:\n%s", got)
	}
}

func TestARollbackThatFindsNoRoomStopsOnlyAsManyAsAnUpdateWould(t *testing.T) {
	s := newStory(t, "found 2 east", web("count: 4, cpu: 0.5, command: [serve]"), "pass 5s", web("count: 3, cpu: 0.125, command: [serve]"), "pass 20s",
		"run name: other, kind: service, count: 13, cpu: 0.125, command: [ail]", "pass 5s", "rollback web")
	if least := s.leastHealthy(30 * time.Second); least != 2 {
		t.Errorf("of 3 tasks, %d were healthy", least)
	}
	s.expect(t, "4 of 4 healthy", "stop other", "pass 30s", "count web")
}

func TestARollbackToMoreTasksUsesTheRoomThatItFrees(t *testing.T) {
	s := newStory(t, "found 1 east", web("count: 8, cpu: 0.125, command: [serve]"), "pass 5s", web("count: 2, cpu: 0.5, command: [serve]"), "pass 1m")
	s.expect(t, "8 of 8 healthy", "rollback web", "pass 30s", "count web")
	s.expectUpdated(t)
}

func TestAnotherCountAtACanaryLeavesTheOldTasksRunning(t *testing.T) {
	const next = "cpu: 0.3, update: {canary: 1, surge: 1}, command: [serve], count: "
	for change, want := range map[string]string{web(next + "3"): "9 of 9", web(next + "1"): "9 of 9", "scale web 3": "9 of 9", "scale web 2": "3 of 9"} {
		s := newStory(t, "found 3 east", web("count: 8, cpu: 0.1, command: [serve]"), "pass 5s", web(next+"2"), "pass 5s")
		s.expect(t, want+" healthy", change, "pass 5s", "count web")
		s.play("promote web", "pass 30s")
		s.expectUpdated(t)
	}
}

func TestAnUpdateThatIsScaledDownToFitEnds(t *testing.T) {
	const shape = "count: 4, update: {parallel: 2}, command: [serve], cpu: "
	s := newStory(t, "found 1 east", web(shape+"0.25"), "pass 5s", web(shape+"0.5"), "pass 5s", "scale web 2")
	if least := s.leastHealthy(30 * time.Second); least != 1 {
		t.Errorf("%d tasks were healthy", least)
	}
	s.expectUpdated(t)
}
