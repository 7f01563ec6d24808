package scheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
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
