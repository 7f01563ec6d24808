package scheduler

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	timeEvery = time.Second

	// maxPrerequisites bounds the unfinished jobs that one waits for, at any remove.
	maxPrerequisites = 256
)

// keepTime starts jobs when they are due. See engine/timing.go.
func (s *Scheduler) keepTime(t *actor.Task) {
	starting := map[string]bool{}
	for {
		t.Sleep(timeEvery)
		for _, f := range s.files() {
			s.board(t)
			for _, due := range f.KeepTime() {
				if !starting[due.Name] {
					starting[due.Name] = true
					t.Go(func(t *actor.Task) {
						defer delete(starting, due.Name)
						s.start(t, f, due)
					})
				}
			}
		}
	}
}

// start lets a job's tasks start, if nothing is in their way. It is called again until they can, or never will.
func (s *Scheduler) start(t *actor.Task, f *file, due engine.Due) {
	met, waitsFor, err := s.awaited(t, due)
	if s.board(t); f.lost {
		return
	}
	f.NoteMet(due, met)
	switch failure, _ := errors.AsType[*adminapi.Error](err); {
	case failure != nil && failure.Kind == adminapi.Invalid:
		f.Abort(due, failure.Message)
	case err != nil:
		f.Explain(due, "the home of a job that it waits for does not answer")
	case waitsFor != "":
		f.Explain(due, "it waits for job "+waitsFor)
	case !due.Scheduled.IsZero() && !s.acceptRun(t, f, due):
		f.Explain(due, "it waits until the standby of "+s.config.Name+" has the record of this run")
	default:
		cells := s.cellsToSpreadOver(t, due.Name)
		if s.board(t); !f.lost && f.Start(due) {
			f.Deal(due.Name, cells, s.shardRoutes)
		}
	}
}

// acceptRun reports whether a scheduled run would survive the loss of the cell. No failover can then accept it again.
func (s *Scheduler) acceptRun(t *actor.Task, f *file, due engine.Due) bool {
	key := fmt.Sprint("run ", due.Name, " ", due.Serial) // No job has such a name.
	return !s.shardRoutes.awaitsStandby(f.ID) && s.await(t, f, f.sealFor(key, "run", false, t.Now()))
}

// awaited returns the jobs that have succeeded, and one that has yet to. The error is Invalid if one never will.
func (s *Scheduler) awaited(t *actor.Task, due engine.Due) (met []string, waitsFor string, err error) {
	found, err := s.prerequisites(t, due.Name, due.After, due.Since)
	if err != nil {
		return nil, "", err
	}
	for _, name := range due.After {
		switch r := found[name]; {
		case r.Outcome == "", !r.NextRun.IsZero() && !r.NextRun.After(due.Scheduled): // Its run for this time comes first.
			waitsFor = cmp.Or(waitsFor, name)
		case r.Outcome == adminapi.Succeeded:
			met = append(met, name)
		case r.Outcome == adminapi.Stopped:
			return nil, "", adminapi.Errorf(adminapi.Invalid, "bad_job", "it waited for job %s, which was stopped", name)
		default:
			return nil, "", adminapi.Errorf(adminapi.Invalid, "bad_job", "it waited for job %s, which has %s", name, r.Outcome)
		}
	}
	return met, waitsFor, nil
}

// prerequisites asks about the jobs that one waits for, and those that they wait for. It refuses a cycle. Two submissions
// can close one unseen, so a job that is held looks again.
func (s *Scheduler) prerequisites(t *actor.Task, of string, after []string, since kv.Timestamp) (map[string]engine.Prerequisite, error) {
	if !release.IsActive(release.Protocol15) {
		since = 0
	}
	found := map[string]engine.Prerequisite{}
	paths := map[string]string{}
	for _, name := range after {
		paths[name] = of + " after " + name
	}
	for level := slices.Clone(after); len(level) > 0; {
		errs := make([]error, len(level))
		actor.Each(t, level, func(t *actor.Task, name string) {
			home := s.shardRoutes.home(s.shardRoutes.headOf(name))
			found[name], errs[slices.Index(level, name)] = actor.Call[engine.Prerequisite](t, actor.CellLeader(home), methodPrerequisite, prerequisiteRequest{name, since}, patience)
		})
		var next []string
		for i, name := range level {
			if err := explainPrerequisite(name, errs[i], slices.Contains(after, name)); err != nil {
				return nil, err
			}
			for _, earlier := range found[name].After {
				switch path := paths[name] + " after " + earlier; {
				case earlier == of:
					return nil, adminapi.Errorf(adminapi.Invalid, "bad_job", "after: the jobs would wait for each other: %s", path)
				case len(paths) == maxPrerequisites:
					return nil, adminapi.Errorf(adminapi.Invalid, "bad_job", "after: it would wait for over %d jobs in all", maxPrerequisites)
				case paths[earlier] == "":
					paths[earlier], next = path, append(next, earlier)
				}
			}
		}
		level = next
	}
	return found, nil
}

// explainPrerequisite leaves a fault that is further away to the job that has it.
func explainPrerequisite(name string, err error, direct bool) error {
	failure, _ := errors.AsType[*adminapi.Error](err)
	switch {
	case err == nil:
		return nil
	case failure == nil || failure.Kind != adminapi.NotFound && failure.Kind != adminapi.Invalid:
		return adminapi.Errorf(adminapi.Refused, adminapi.CodeNoScheduler, "the home of job %s, which it waits for, does not answer", name)
	case !direct:
		return nil
	}
	return adminapi.Errorf(adminapi.Invalid, "bad_job", "after: %s", strings.TrimPrefix(failure.Message, "after: "))
}

// A prerequisiteRequest is from a job that has waited for another since some time.
type prerequisiteRequest struct {
	Name  string       `json:"name"`
	Since kv.Timestamp `json:"since,omitempty"`
}

// prerequisite answers only with what a successor cannot take back.
func (s *Scheduler) prerequisite(t *actor.Task, req prerequisiteRequest) (engine.Prerequisite, error) {
	f, err := s.headOf(t, req.Name)
	if err != nil {
		return engine.Prerequisite{}, err
	}
	r, err := f.Prerequisite(req.Name, req.Since)
	if !f.stored(t, patience) || err != nil && f.Waiting() { // A shard that is waiting may yet be told of the job.
		return r, s.unavailable()
	}
	return r, err
}
