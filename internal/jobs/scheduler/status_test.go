package scheduler

import (
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// listed returns what `job list` says of "web" while a cell is silent.
func (s *story) listed(silent string) adminapi.JobSummary {
	var whole engine.Account
	for _, c := range s.cells {
		if c.name != silent {
			accounts, _ := call[[]engine.Account](s.world, c.name, MethodAccounts, adminapi.JobsRequest{})
			for _, a := range accounts {
				whole.Merge(a)
			}
		}
	}
	return whole.Total(ReachOf(s.cells[0].known, []string{silent}))
}

func TestTheListSaysWhatIsKnownOfAJobWhoseHomeIsDown(t *testing.T) {
	for name, c := range map[string]struct {
		command       string
		before, after []string // The home goes down between these.
		state         adminapi.JobState
		counts        adminapi.TaskCounts
	}{
		"it was stopped": {"serve", []string{"stop web", "pass 3s"}, nil, adminapi.Stopped, adminapi.TaskCounts{Stopped: 6}},
		"it succeeded":   {"work, 1s", nil, nil, adminapi.Succeeded, adminapi.TaskCounts{Succeeded: 6}},
		"it runs":        {"serve", nil, nil, adminapi.Running, adminapi.TaskCounts{Running: 4, Healthy: 4, Unknown: 2}},
		"its other tasks succeed meanwhile": {
			"work, 9s", nil, []string{"pass 9s"}, adminapi.StateUnknown, adminapi.TaskCounts{Succeeded: 4, Unknown: 2},
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFleetStory(t, 1, 2)
			s.play("run name: web, count: 6, spread: cells, command: ["+c.command+"]", "pass 5s")
			s.play(c.before...)
			s.play("cut east")
			s.play(c.after...)
			if got := s.listed("east"); got.State != c.state || got.Counts != c.counts {
				t.Errorf("the job is listed as %s, with %+v", got.State, got.Counts)
			}
		})
	}
}

func TestATaskInACellThatIsDownIsUnknown(t *testing.T) {
	for fault, why := range map[string]string{
		"cut north":    "north has it, and does not answer; if that cell is down, the task waits for it to return or be failed over",
		"freeze north": "north has it, and cannot read its record just now",
	} {
		s := newFleetStory(t, 1, 1)
		s.passWebOn(t)
		s.play(fault, "kill-leader north", "pass 2s")
		status, err := s.status("web")
		if err != nil || status.State != adminapi.StateUnknown || status.Counts != (adminapi.TaskCounts{Unknown: 1}) {
			t.Fatalf("after %s, the job is %+v, %v", fault, status.JobSummary, err)
		}
		task := status.Tasks[0]
		if task.State != adminapi.StateUnknown || task.Cell != "north" || task.Reason != why || !strings.Contains(status.Reason, why) {
			t.Errorf("after %s, the task is %+v, and the job says %q", fault, task, status.Reason)
		}
		if got := s.listed("north"); got.State != status.State || got.Counts != status.Counts {
			t.Errorf("after %s, the job is listed as %s, with %+v", fault, got.State, got.Counts)
		}
	}
}

// The task's cell cannot give it back to the head, because that cell's standby is far behind.
func TestATaskThatHasEndedInAnotherCellIsNotShownAsQueued(t *testing.T) {
	s := newFleetStory(t, 1, 1)
	s.expect(t, "web/0 starts on n1", "kill e1 w1", "pass 3s", "run name: web, command: [work, 9s]", "pass 5s")
	s.spans[2].lag = duration("10m")
	s.expect(t, "web/0 ends on n1", "pass 9s")
	status, err := s.status("web")
	if err != nil || status.Counts != (adminapi.TaskCounts{Succeeded: 1}) || status.Tasks[0].State != adminapi.Succeeded {
		t.Errorf("the job is %+v, %v", status, err)
	}
}
