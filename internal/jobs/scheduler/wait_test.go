package scheduler

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these, a job shard's range reopens after a cold start. The machines check that no task runs twice at once, and
// that no lease epoch is used twice. See journal/3110-a-job-shard-waits-after-a-cold-start.md.

const webService = "run name: web, kind: service, count: 1, cpu: 1, command: [serve]"

// newFleetStory returns a fleet whose cells have some machines each. The head of the job "web" is in east.
func newFleetStory(t *testing.T, seed uint64, machines int) *story {
	s := new(story)
	s.world = newWorld(seed, t.Errorf, s.event)
	t.Cleanup(s.close)
	s.play(fmt.Sprintf("found %d east west north", machines), "pass 10s")
	return s
}

// coldStart is a restart of a cell's storage nodes. Its machines run on.
func (s *site) coldStart() {
	cellFaults["kill-leader"](s)
	s.reopen()
	s.cold = true
}

// backUp returns the function that takes a cell's storage, and its standby's copy of its jobs, back to the present.
func (s *site) backUp() (restore func()) {
	sp := s.spans[slices.Index(s.cells, s)]
	rows, group, written := sp.rows.clone(), s.group.clone(), len(sp.log)
	return func() {
		s.coldStart()
		sp.rows, s.group = rows.clone(), group.clone()
		sp.log, sp.copied = slices.Clone(sp.log[:written]), written
	}
}

func (s *story) mustBeQuiet(t *testing.T, steps ...string) {
	t.Helper()
	if got := s.play(steps...); got != "" {
		t.Errorf("nothing should have happened:\n%s", got)
	}
}

func TestTasksOutliveAColdStart(t *testing.T) {
	for name, steps := range map[string][]string{
		"of their scheduler too":      {"kill-leader east", "reopen east"},
		"that their scheduler misses": {"reopen east"},
		"while another cell is down":  {"cut north", "kill-leader east", "reopen east"},
		"and another, and elections":  {"reopen east", "pass 5s", "kill-leader east", "pass 5s", "reopen east", "pass 13s", "kill-leader east"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFleetStory(t, 1, 2)
			s.expect(t, "web/0 starts on e1", webService, "pass 5s")
			s.mustBeQuiet(t, append(steps, "pass 1m")...)
		})
	}
}

func TestAColdStartDelaysNewStartsByOneLeaseWhateverBefallsTheSchedulers(t *testing.T) {
	for name, meanwhile := range map[string][]string{
		"nothing":          {"pass 12s"},
		"a cell is silent": {"cut north", "pass 12s"},
		"two elections":    {"pass 1s", "kill-leader east", "pass 6s", "kill-leader east", "pass 5s"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFleetStory(t, 1, 2)
			s.play("reopen east", "kill-leader east", "pass 1s", webService)
			s.mustBeQuiet(t, meanwhile...)
			s.expect(t, "east has restarted, and starts no task for another", "status web")
			s.expect(t, "web/0 starts on e1", "pass 5s")
		})
	}
}

func TestASchedulerThatOutlivesAColdStartOfItsJobsWaitsToo(t *testing.T) {
	s := newFleetStory(t, 1, 1)
	s.expect(t, "no_scheduler", "reopen east", webService)
	s.play("pass 1s", webService)
	s.mustBeQuiet(t, "pass 12s")
	s.expect(t, "web/0 starts on e1", "pass 3s")
}

func TestAJobThatIsSubmittedDuringTheWaitIsSpreadOverCells(t *testing.T) {
	s := newFleetStory(t, 1, 3)
	s.play("reopen east", "kill-leader east", "pass 2s")
	got := s.play("run name: web, kind: service, count: 3, spread: cells, command: [serve]", "pass 16s")
	for _, machine := range []string{"e1", "w1", "n1"} {
		if !strings.Contains(got, "starts on "+machine) {
			t.Errorf("no task starts on %s:\n%s", machine, got)
		}
	}
}

func TestTheWaitGoesWithAShardThatMoves(t *testing.T) {
	s := newFleetStory(t, 1, 1)
	s.play("reopen east", "kill-leader east", "pass 1s", webService, "move east")
	s.mustBeQuiet(t, "pass 12s")
	s.expect(t, "web/0 starts on w1", "pass 5s")
}

// passWebOn has web's task move from e1 to n1. It returns the function that takes east back to before that.
func (s *story) passWebOn(t *testing.T) (restore func()) {
	s.expect(t, "web/0 starts on e1", "kill w1", webService, "pass 5s")
	restore = s.cells[0].backUp()
	s.expect(t, "web/0 starts on n1", "kill e1", "pass 20s", "restart e1", "pass 2s")
	return restore
}

func TestARestoredHeadLeavesAPassedTaskWhereItRuns(t *testing.T) {
	for name, after := range map[string][]string{
		"at once":                           nil,
		"after an election":                 {"cut north", "pass 2s", "kill-leader east", "pass 2s", "heal north"},
		"if its cell answers at last":       {"cut north", "pass 10s", "heal north"},
		"if only the last scheduler asks":   {"cut north", "pass 13s", "kill-leader east", "heal north"},
		"if the shard moves before it asks": {"cut north", "pass 1s", "move east", "pass 3s", "restart w1", "heal north"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFleetStory(t, 1, 1)
			s.passWebOn(t)()
			s.mustBeQuiet(t, append(after, "pass 1m")...)
			s.expect(t, "0 running on n1", "status web")
			s.expect(t, "web/0 ends on n1", "stop web", "pass 2s")
		})
	}
}

// The record is of a lease on a machine that has run on through the restore, and that has finished with the lease.
func TestARestoredShardNeverOrdersAnOldLeaseToStartAgain(t *testing.T) {
	for election := range 4 {
		s := newFleetStory(t, 1, 1)
		s.expect(t, "web/0 starts on e1", "run name: web, command: [work, 3s]", "pass 1s")
		restore := s.cells[0].backUp()
		s.play("pass 5s")
		restore()
		s.pass(time.Duration(election) * 5 * time.Second)
		s.play("kill-leader east")
		s.expect(t, "web: succeeded", "pass 30s", "status web")
	}
}

func TestAHeadRecoversAJobThatOnlyARemoteShardStillHas(t *testing.T) {
	s := newFleetStory(t, 1, 1)
	restore := s.cells[0].backUp()
	s.expect(t, "web/0 starts on n1", "kill e1 w1", "pass 3s", webService, "pass 5s", "restart e1")
	restore()
	s.expect(t, "0 running on n1", "pass 400ms", "status web")
	s.mustBeQuiet(t, "pass 1m")
	s.expect(t, "web: stopped", "stop web", "pass 2s", "status web")
}

func TestARestoredHeadHearsThatAJobHasEndedInARemoteShard(t *testing.T) {
	s := newFleetStory(t, 1, 1)
	s.expect(t, "web/0 starts on n1", "kill e1 w1", "pass 3s", "run name: web, command: [work, 9s]", "pass 5s")
	restore := s.cells[0].backUp()
	s.expect(t, "web: succeeded", "pass 9s", "status web")
	restore()
	s.mustBeQuiet(t, "restart e1", "pass 20s")
	s.expect(t, "0 succeeded on n1", "status web")
}

func TestAChangeDuringTheWaitOutranksTheForgottenOnes(t *testing.T) {
	s := newFleetStory(t, 1, 1)
	restore := s.passWebOn(t)
	s.play("kill e1", "scale web 2", "scale web 3", "scale web 4", "pass 1s", "cut north")
	restore()
	s.expect(t, "web/0 ends on n1", "pass 1s", "stop web", "heal north", "pass 5s")
	s.expect(t, "web: stopped", "pass 15s", "status web")
}

func TestARestoredRemoteShardTakesUpATaskThatItWasPassed(t *testing.T) {
	s := newFleetStory(t, 1, 1)
	restore := s.cells[2].backUp()
	s.passWebOn(t)
	restore()
	s.expect(t, "web/0 starts on n1", "pass 20s")
}

// With its head restored too, only the third cell knows where the task is.
func TestARestoredRemoteShardDoesNotRunATaskThatItHasGivenBack(t *testing.T) {
	for _, headToo := range []bool{false, true} {
		s := newFleetStory(t, 1, 1)
		s.passWebOn(t)
		restoreHead, restore := s.cells[0].backUp(), s.cells[2].backUp()
		s.expect(t, "web/0 starts on w1", "kill e1 n1", "restart w1", "pass 25s", "restart e1 n1")
		if restore(); headToo {
			restoreHead()
		}
		s.mustBeQuiet(t, "pass 1m")
		s.expect(t, "0 running on w1", "status web")
	}
}

// Only the metadata range goes back, to when it had the machine as silent for longer than a lease.
func TestASchedulerBelievesNoSilenceFromAColdMetadataRange(t *testing.T) {
	s := newFleetStory(t, 1, 2)
	east := s.cells[0]
	s.play("kill e1", "pass 20s")
	old := east.group.clone()
	s.expect(t, "web/0 starts on e1", "restart e1", "pass 2s", webService, "pass 5s", "pause e1", "kill-leader east")
	east.group, east.cold = old, true
	s.mustBeQuiet(t, "pass 30s")
}

// Machines fail, so that tasks move between cells, and cells go back with their standbys' copies. No cell is silent.
func TestNoTaskRunsTwiceOrIsLostWhateverIsRestored(t *testing.T) {
	for seed := range 4 * *seeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			s := newFleetStory(t, seed, 2)
			s.play("run name: web, kind: service, count: 6, cpu: 0.5, spread: cells, command: [serve]", "pass 5s")
			s.loss = 0.03
			var restore func()
			for range 30 {
				at := pick(s.world, s.cells)
				m := pick(s.world, at.machines)
				switch fault := pick(s.world, strings.Fields("kill kill kill restart restart write kill-leader cold disks disks")); {
				case fault == "cold":
					at.coldStart()
				case fault == "disks" && restore == nil:
					restore = at.backUp()
				case fault == "disks":
					restore()
					restore = nil
				case fault == "kill-leader":
					cellFaults[fault](at)
				default:
					machineFaults[fault](m)
				}
				s.pass(time.Duration(s.rand.ExpFloat64() * float64(6*time.Second)))
			}
			s.loss = 0
			s.play("restart e1 e2 w1 w2 n1 n2", "pass 45s")
			if status, err := s.status("web"); status.Counts != (adminapi.TaskCounts{Running: 6, Healthy: 6}) {
				t.Errorf("the job is %+v, %v", status, err)
			}
			s.play("stop web", "pass 5s")
			for index := range 6 {
				if runs := s.runs[job.TaskID{Job: "web", Index: index}]; runs[len(runs)-1].State != job.Exited {
					t.Errorf("task %d outlives its job", index)
				}
			}
		})
	}
}
