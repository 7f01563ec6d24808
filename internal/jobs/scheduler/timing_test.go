package scheduler

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const everyMinute = `schedule: {cron: "* * * * *"`

func TestAJobFailsIfTheScheduleThatItWaitsForIsStoppedBetweenRuns(t *testing.T) {
	s := newStory(t, "found 1 east west", "run name: extract, "+everyMinute+"}, command: [work, 1s]",
		"run name: load, "+everyMinute+"}, after: extract, command: [work, 1s]")
	s.expect(t, "load/0 starts", "pass 75s")
	s.expectNo(t, "load/0 starts", "stop extract", "pass 1m")
	s.expect(t, "it waited for job extract, which was stopped", "status load")
}

func TestAJobFailsWithTheRunOfItsTimeThoughTheNextHasBegun(t *testing.T) {
	for _, load := range []string{"run name: load, " + everyMinute + "},", "run name: load,"} {
		s := newStory(t, "found 1 east west", "run name: extract, "+everyMinute+", overlap: wait}, time_limit: 70s, command: [work, 1h]", "pass 10s",
			load+" after: extract, command: [work, 1s]")
		s.expect(t, "extract/0 ends", "pass 125s")
		if status, err := s.status("load"); err != nil || status.State != "failed" && (len(status.Runs) == 0 || status.Runs[0].State != "failed") {
			t.Errorf("the first run of extract has failed, and load is %s, with the runs %v: %v", status.State, status.Runs, err)
		}
	}
}

func TestAJobFailsWithTheLateRunThatWasUnderWayAtItsSubmission(t *testing.T) {
	s := newStory(t, "found 1 east west", "run name: extract, "+everyMinute+", overlap: wait}, time_limit: 80s, command: [work, 1h]", "pass 125s",
		"run name: load, after: extract, command: [work, 1s]", "cut west", "pass 25s", "heal west", "pass 15s")
	s.expect(t, "it waited for job extract, which has failed", "status load")
}

func TestAChangedScheduleAnswersByItsLastRun(t *testing.T) {
	const extract = `run name: extract, schedule: {cron: "1 * * * *"}, command: `
	s := newStory(t, "found 1 east west", extract+"[work, 1s]", `run name: load, schedule: {cron: "2 * * * *"}, after: extract, command: [work, 1s]`, "pass 80s")
	s.expect(t, "extract: created", extract+"[work, 2s]")
	s.expect(t, "report/0 starts", "run name: report, after: extract, command: [work, 1s]", "pass 5s")
	s.expect(t, "load/0 starts", "pass 40s")
}

func TestOnlyTheLatestTimeRunsAfterAnOutageBeforeTheFirst(t *testing.T) {
	s := newStory(t, "found 1 east", "run name: tick, "+everyMinute+"}, command: [work, 1s]", "turn-clocks 3m", "pass 10s")
	s.expect(t, "00:01:00 missed\n00:02:00 missed\n00:03:00 succeeded", "history tick")
}

func TestOnlyTheLatestTimeRunsWhenADeadStandbyReturns(t *testing.T) {
	s := newStory(t, "found 1 east west")
	name := s.nameIn("east", "tick")
	s.play("run name: "+name+", "+everyMinute+"}, command: [work, 1s]", "pass 70s", "cut west", "pass 3m", "heal west", "pass 20s")
	s.expect(t, "00:01:00 succeeded\n00:02:00 missed\n00:03:00 missed\n00:04:00 succeeded", "history "+name)
}

func TestAScheduleKeepsItsHistoryAndItsOutputThroughRunsAndChanges(t *testing.T) {
	s := newStory(t, "found 2 east", "run name: tick, "+everyMinute+"}, command: [work, 1s]", "pass 70s")
	first, _ := s.status("tick")
	s.play("kill "+first.Nodes[0], "pass 1m", "run name: tick, "+everyMinute+"}, command: [work, 2s]", "kill-leader east", "pass 1m")
	status, err := s.status("tick")
	if err != nil || len(status.Versions) != 2 || status.Versions[0] != first.Versions[0] {
		t.Errorf("its versions are %v, and began as %v: %v", status.Versions, first.Versions, err)
	}
	if status.OutputEpoch() > first.Tasks[0].LeaseEpoch || !slices.Contains(status.Nodes, first.Nodes[0]) {
		t.Errorf("its output is on %v from epoch %d, which leaves out %+v", status.Nodes, status.OutputEpoch(), first.Tasks[0])
	}
	s.play("stop tick", "run name: tick, "+everyMinute+"}, command: [work, 1s]")
	if again, _ := s.status("tick"); again.OutputEpoch() <= status.Tasks[0].LeaseEpoch {
		t.Error("a new job has the output of the one that was stopped")
	}
}

func TestTwoSubmissionsThatCloseACycleFail(t *testing.T) {
	s := newStory(t, "found 1 east west")
	a, b := s.nameIn("east", "a"), s.nameIn("west", "b")
	s.play("run name: "+a+", command: [work, 1s]", "run name: "+b+", command: [work, 1s]", "pass 5s")
	for name, other := range map[string]string{a: b, b: a} {
		spec, _ := job.Parse(fmt.Appendf(nil, "{name: %s, after: %s, command: [work, 1s]}", name, other))
		s.operator.post(func() {})
		s.operator.tasks.Go(func(t *actor.Task) {
			actor.Call[adminapi.Acceptance](t, actor.CellLeader(s.homeOf(name)), MethodSubmit, adminapi.SubmitRequest{Spec: spec}, time.Second)
		})
	}
	s.expect(t, "the jobs would wait for each other", "pass 10s", "status "+a, "status "+b)
	s.expectNo(t, "queued", "status "+a, "status "+b)
}

func TestJobsThatWaitCostOneQuestionForEachThatTheyName(t *testing.T) {
	s := newStory(t, "found 1 east", "run name: first, command: [work, 100s]")
	var merges []string
	for m := range 4 {
		var extracts []string
		for e := range 16 {
			extracts = append(extracts, fmt.Sprintf("extract-%d-%d", m, e))
			s.play("run name: " + extracts[e] + ", after: first, command: [work, 1s]")
		}
		merges = append(merges, fmt.Sprint("merge-", m))
		s.play("run name: " + merges[m] + ", after: [" + strings.Join(extracts, ", ") + "], command: [work, 1s]")
	}
	for r := range 50 {
		s.play(fmt.Sprintf("run name: report-%d, after: [%s], command: [work, 1s]", r, strings.Join(merges, ", ")))
	}
	s.play("pass 10s")
	before := s.calls[methodPrerequisite]
	s.play("pass 10s")
	if asked := s.calls[methodPrerequisite] - before; asked > 11*(1+64+4) {
		t.Errorf("in 10 s, there were %d questions about 69 jobs", asked)
	}
	s.expect(t, "report-49: succeeded", "pass 2m", "status report-49")
}

func TestAJobFailsWithARunThatOutlastedMoreTimesThanTheHistoryHas(t *testing.T) {
	s := newStory(t, "found 1 east west", "run name: extract, "+everyMinute+", overlap: wait}, time_limit: 1h, command: [work, 9h]", "pass 70s",
		"run name: load, after: extract, command: [work, 1s]", "turn-clocks 55m", "pass 5s", "cut west", "cut east", "turn-clocks 5m", "pass 10s", "heal west", "heal east", "pass 15s")
	s.expect(t, "00:01:00 failed", "history extract")
	s.expect(t, "it waited for job extract, which has failed", "status load")
}
