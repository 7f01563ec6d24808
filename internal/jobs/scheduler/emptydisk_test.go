package scheduler

import (
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/lab/knownbug"
)

// A machine is replaced, so its node comes back at once with an empty disk. Its task's lease must run out before the
// task runs again, and no new leader of the scheduler may start that wait over: P13 allows 30 s from the fault.
func TestATaskOfAnEmptiedNodeRunsAgainInTimeThoughLeadersChange(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "promises-3", Symptom: `its task has not started again`, ByChance: true}) {
		return
	}
	s := new(story)
	s.world = newWorld(1, t.Errorf, s.event)
	defer s.close()
	play := func(steps ...string) string {
		s.out.Reset()
		s.began = s.now
		for _, step := range steps {
			words := strings.Fields(step)
			s.step(words[0], words[1:])
		}
		return s.out.String()
	}

	if got := play("found 6 east", "run name: one, cpu: 1, command: [work, 1h]", "pass 5s"); !strings.Contains(got, "one/0 starts on e1") {
		t.Fatalf("the task did not start on e1:\n%s", got)
	}
	got := play("wipe e1", "pass 10s", "kill-leader east", "pass 10s", "kill-leader east", "pass 10s")
	if !strings.Contains(got, "one/0 starts") {
		t.Errorf("30 s after e1 lost its disk, its task has not started again:\n%sCounted from then:\n%s", got, play("pass 10s"))
	}
}
