package jobhistory

import (
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/lab/workload/jobload/canary"
)

const s = time.Second

// A story is a good record, with its parts to hand. Task a/0 loses its machine at
// 10 s and finishes on another, and then the first machine is lent to a service.
type story struct {
	*Record
	batch, service              *Job
	old, child, newHome, server *Process
}

func newStory() *story {
	st := &story{Record: new(Record)}
	st.batch = &Job{Name: "a", Pool: "batch", Tasks: 1,
		Submissions: []Submission{{Sent: 1 * s, Returned: 2 * s, Outcome: history.OK}, {Sent: 42 * s, Returned: 43 * s, Outcome: history.OK}},
		Looks:       []Look{{1 * s, 3 * s, Missing}, {3 * s, 4 * s, "running"}, {40 * s, 41 * s, Succeeded}},
	}
	st.service = &Job{Name: "b", Pool: "checkout", Tasks: 1, Service: true, Stopped: 59 * s,
		Submissions: []Submission{{Sent: 48 * s, Returned: 49 * s, Outcome: history.OK}}, Looks: []Look{{61 * s, 62 * s, Stopped}},
	}
	st.Jobs = []*Job{st.batch, st.service, {Name: "c", Submissions: []Submission{{Outcome: history.Refused}}, Looks: []Look{{State: Missing}}}}
	st.old, st.child = st.process("a", 1, "n1", 3*s, 10*s), st.process("a", 1, "n1", 4*s, 10*s)
	st.newHome, st.server = st.process("a", 2, "n2", 25*s, 39*s), st.process("b", 1, "n1", 50*s, 60*s)
	st.child.Child = true
	st.newHome.Finished = 39 * s
	st.batch.NoteSuccess(Success{Epoch: 2, Node: "n2", Returned: 41 * s})
	st.Receipts = []canary.Receipt{{Identity: st.newHome.Identity}}
	st.write(1, 5*s, history.OK, 0)
	st.write(2, 26*s, history.OK, 1)
	st.write(1, 27*s, history.Refused, 0)
	st.write(2, 28*s, history.OK, 2)
	return st
}

func (st *story) process(job string, epoch uint64, node string, began, alive time.Duration) *Process {
	id := canary.Identity{Job: job, Epoch: epoch, Node: node, Instance: fmt.Sprint(job, epoch, node)}
	st.Processes = append(st.Processes, &Process{Identity: id, Began: began, Alive: alive, Gone: alive + s/10})
	return st.Processes[len(st.Processes)-1]
}

func (st *story) write(epoch uint64, after time.Duration, outcome history.Outcome, replaced uint64) {
	w := canary.Write{Key: "{t}/a/0", SentAfter: after, Outcome: outcome, Replaced: replaced, Version: int64(len(st.Writes))}
	st.Writes = append(st.Writes, Write{Job: "a", Epoch: epoch, Write: w})
}

func (st *story) period(kind Kind, start, end time.Duration, nodes ...string) *Period {
	st.Periods = append(st.Periods, &Period{Kind: kind, Start: start, End: end, Nodes: nodes})
	return st.Periods[len(st.Periods)-1]
}

func (p *Process) lastsUntil(t time.Duration) { p.Alive, p.Gone = t, t+s/10 }

func TestEachCheckOfJobsCanFail(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*story)
		want  history.Check
	}{
		"the old instance runs on": {func(st *story) { st.old.lastsUntil(26 * s) }, TwoInstances},
		"its child runs on":        {func(st *story) { st.child.lastsUntil(26 * s) }, TwoInstances},
		"an epoch falls":           {func(st *story) { st.process("a", 0, "n3", 30*s, 31*s) }, TwoInstances},
		"another machine froze":    {func(st *story) { st.old.lastsUntil(30 * s); st.period(Frozen, 10*s, 30*s, "n2") }, TwoInstances},
		"the freeze came later":    {func(st *story) { st.old.lastsUntil(30 * s); st.period(Frozen, 26*s, 30*s, "n1") }, TwoInstances},
		"a zombie outlives a thaw": {func(st *story) { st.old.lastsUntil(45 * s); st.period(Frozen, 10*s, 30*s, "n1") }, TwoInstances},
		"an order is repeated":     {func(st *story) { st.process("a", 1, "n1", 12*s, 13*s).Instance = "other" }, LeaseReused},

		"a late write is taken":   {func(st *story) { st.write(1, 25*s, history.OK, 1) }, UnfencedWrite},
		"a freeze excuses none":   {func(st *story) { st.write(1, 30*s, history.OK, 1); st.period(Frozen, 10*s, 30*s, "n1") }, UnfencedWrite},
		"an early one lands late": {func(st *story) { st.write(1, 9*s, history.OK, 2) }, UnfencedWrite},
		"its sender never tells":  {func(st *story) { st.write(2, 29*s, history.OK, 1) }, UnfencedWrite},

		"a task is killed in a calm": {func(st *story) { st.period(Calm, 5*s, 15*s, "n1") }, NeedlessRestart},
		"a finished task is rerun":   {func(st *story) { st.old.Finished = 10 * s; st.period(Calm, 5*s, 26*s, "n1") }, NeedlessRestart},
		"the machine starved later":  {func(st *story) { st.period(Calm, 5*s, 30*s, "n1"); st.period(Starved, 11*s, 20*s) }, NeedlessRestart},
		"it starved a lease earlier": {func(st *story) {
			st.old.lastsUntil(20 * s)
			st.period(Calm, 5*s, 30*s, "n1")
			st.period(Starved, 1*s, 7*s)
		}, NeedlessRestart},
		"it starved only briefly":     {func(st *story) { st.period(Calm, 5*s, 30*s, "n1"); st.period(Starved, 4*s, 8*s) }, NeedlessRestart},
		"starving excuses no overlap": {func(st *story) { st.old.lastsUntil(26 * s); st.period(Starved, 10*s, 30*s) }, TwoInstances},
		"a child is left":             {func(st *story) { st.child.Gone = 0 }, TaskLingered},

		"a service joins batch work": {func(st *story) { st.server.Node, st.server.Began = "n2", 38*s }, BothPools},
		"batch work on a lent node":  {func(st *story) { st.period(InPool, 8*s, 9*s, "n1").Pool = "checkout" }, BothPools},

		"a job is not found":        {func(st *story) { st.batch.Looks[1].State = Missing }, JobDropped},
		"a job never ends":          {func(st *story) { st.batch.Looks[2].State = "queued" }, JobDropped},
		"a job is never seen":       {func(st *story) { st.batch.Looks = nil }, JobDropped},
		"a lost machine is charged": {func(st *story) { st.batch.Looks[2].State = Failed }, JobDropped},
		"nobody stopped it":         {func(st *story) { st.service.Stopped = 0 }, JobDropped},
		"no proof":                  {func(st *story) { st.newHome.Finished = 0; st.Receipts = nil }, FalseSuccess},
		"a task never ran":          {func(st *story) { st.batch.Tasks = 2 }, FalseSuccess},
		"a repeat makes a job":      {func(st *story) { st.process("a", 3, "n2", 44*s, 45*s) }, JobRepeated},
		"a refused job runs":        {func(st *story) { st.process("c", 1, "n3", 44*s, 45*s) }, RefusedJobRan},
		"a refused job is shown":    {func(st *story) { st.Jobs[2].Looks[0].State = "queued" }, RefusedJobRan},

		"a failure is called a success": {func(st *story) { st.newHome.Finished = 0; st.Receipts[0].Error = "no" }, FalseSuccess},
		"a success is shown too early":  {func(st *story) { st.newHome.Finished = 42 * s }, FalseSuccess},
		"a killed lease is credited":    {func(st *story) { st.batch.NoteSuccess(Success{Epoch: 1, Returned: 41 * s}) }, FalseSuccess},
		"a report is lost":              {func(st *story) { st.newHome.Finished = 0 }, ReportLost},

		"a minority accepts": {func(st *story) { st.period(NoMajority, 47*s, 50*s) }, history.MinorityAnswered},
		"a job is rejected":  {func(st *story) { st.Jobs[2].Submissions[0].Outcome = history.Invalid }, history.RequestRejected},
		"nothing is written": {func(st *story) { st.Writes = nil }, history.NoProgress},
	} {
		st := newStory()
		c.spoil(st)
		if v := st.Check(); v.Passed || len(v.Findings) != 1 || !v.Findings.Has(c.want) {
			t.Errorf("%s: want only %s, and got:\n%v", name, c.want, v.Findings)
		}
	}
}

func TestWhatIsAllowedPasses(t *testing.T) {
	for name, change := range map[string]func(*story){
		"nothing":                          func(*story) {},
		"an exit is heard late":            func(st *story) { st.old.Gone = 30 * s },
		"a late write gets no answer":      func(st *story) { st.write(1, 30*s, history.Unknown, 0) },
		"a calm elsewhere":                 func(st *story) { st.period(Calm, 5*s, 70*s, "n2") },
		"a calm for another job":           func(st *story) { st.period(Calm, 5*s, 70*s, "n1").Job = "b" },
		"a calm after the loss":            func(st *story) { st.period(Calm, 11*s, 70*s, "n1") },
		"a task is made to fail in a calm": func(st *story) { st.old.MadeToFail = true; st.period(Calm, 5*s, 30*s, "n1") },
		"the machine starves in a calm":    func(st *story) { st.period(Calm, 5*s, 30*s, "n1"); st.period(Starved, 4*s, 9*s) },
		"a loan":                           func(st *story) { st.period(InPool, 9*s, 11*s, "n1").Pool = "checkout" },
		"a submission from before a cut":   func(st *story) { st.period(NoMajority, 48*s+1, 50*s) },
		"an unknown job is never seen":     func(st *story) { st.Jobs[2].Submissions[0].Outcome = history.Unknown },
		"a failover drops a job's end":     func(st *story) { st.process("a", 3, "n2", 55*s, 56*s); st.period(FailingOver, 42*s, 52*s) },
		"a failover drops a write":         func(st *story) { st.write(2, 38*s, history.OK, 1); st.period(FailingOver, 29*s, 37*s) },
	} {
		st := newStory()
		if change(st); !st.Check().Passed {
			t.Errorf("%s:\n%v", name, st.Check().Findings)
		}
	}
}

func TestAZombieIsMeasured(t *testing.T) {
	st := newStory()
	st.period(Frozen, 10*s, 30*s, "n1")
	st.old.lastsUntil(30 * s)
	st.child.lastsUntil(31 * s)
	want := Counts{Accepted: 2, Refused: 1, Repeats: 1, Instances: 3, Reruns: 1, Writes: 3, Fenced: 1, Zombies: 1, Overlap: s + s/10}
	if v := st.Check(); !v.Passed || v.Counts != want {
		t.Errorf("got %+v", v)
	}
}

func TestARecordSurvivesItsFile(t *testing.T) {
	st, path := newStory(), filepath.Join(t.TempDir(), "jobs.jsonl")
	st.period(Frozen, 10*s, 30*s, "n1")
	if err := st.Save(path); err != nil {
		t.Fatal(err)
	}
	if got, err := Load(path); err != nil || !reflect.DeepEqual(got, st.Record) {
		t.Errorf("got %+v, %v", got, err)
	}
	if _, err := Load("file.go"); !errors.Is(err, ErrOtherFile) {
		t.Errorf("got %v", err)
	}
}
