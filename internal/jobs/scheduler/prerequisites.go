package scheduler

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// No quota counts the jobs that only wait, so what they cost is bounded here. Jobs that wait for the same run share one
// question about it, and each cell is asked at a limited pace. See journal/9301-jobs-that-wait.md.
const (
	watchAtOnce = 32
	watchPause  = 20 * time.Millisecond
)

// A prerequisiteRequest is from a job that has waited for another since some time.
type prerequisiteRequest struct {
	Name  string       `json:"name"`
	Since kv.Timestamp `json:"since,omitempty"`
}

// prerequisite answers only with what a successor cannot take back. That a job with no schedule has yet to end decides nothing,
// and is by far the most common answer, so it costs no read.
func (s *Scheduler) prerequisite(t *actor.Task, req prerequisiteRequest) (engine.Prerequisite, error) {
	if f, err := s.fileOf(t, s.shardRoutes.headOf(req.Name)); err == nil {
		s.board(t)
		if r, err := f.Prerequisite(req.Name, req.Since); err == nil && r.Outcome == "" && r.Run == 0 {
			return r, nil
		}
	}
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

func (s *Scheduler) homeOf(name string) string { return s.shardRoutes.home(s.shardRoutes.headOf(name)) }

// askAbout fails as Invalid if the job can never succeed, because it is unknown or is a service.
func (s *Scheduler) askAbout(t *actor.Task, req prerequisiteRequest) (engine.Prerequisite, error) {
	r, err := actor.Call[engine.Prerequisite](t, actor.CellLeader(s.homeOf(req.Name)), methodPrerequisite, req, patience)
	failure, _ := errors.AsType[*adminapi.Error](err)
	switch {
	case err == nil:
		return r, nil
	case failure == nil || failure.Kind != adminapi.NotFound && failure.Kind != adminapi.Invalid:
		return r, adminapi.Errorf(adminapi.Refused, adminapi.CodeNoScheduler, "the home of job %s, which it waits for, does not answer", req.Name)
	}
	return r, adminapi.Errorf(adminapi.Invalid, "bad_job", "after: %s", strings.TrimPrefix(failure.Message, "after: "))
}

// whyNever returns the message of an error that no wait will end, or nothing.
func whyNever(err error) string {
	if failure, ok := errors.AsType[*adminapi.Error](err); ok && failure.Kind == adminapi.Invalid {
		return failure.Message
	}
	return ""
}

// prerequisites asks about the jobs that a submission waits for. It refuses a cycle.
func (s *Scheduler) prerequisites(t *actor.Task, spec job.Spec) (map[string]engine.Prerequisite, error) {
	found, errs := map[string]engine.Prerequisite{}, make([]error, len(spec.After))
	actor.Each(t, spec.After, func(t *actor.Task, name string) {
		found[name], errs[slices.Index(spec.After, name)] = s.askAbout(t, prerequisiteRequest{Name: name})
	})
	if err := cmp.Or(errs...); err != nil || len(found) == 0 {
		return nil, err
	}
	for name, r := range found {
		s.graph.note(name, r.After, t.Now())
	}
	if err := s.checkGraph(t, spec.Name, spec.After); !errors.Is(err, errGraphBusy) { // Otherwise breakCycles will look.
		return found, err
	}
	return found, nil
}

// A watch is one question, and the jobs that wait for its answer.
type watch struct {
	prerequisiteRequest
	jobs []heldJob
}

func (s *Scheduler) watchesByHome(waiting []heldJob) map[string][]*watch {
	byHome, byQuestion := map[string][]*watch{}, map[prerequisiteRequest]*watch{}
	for _, j := range waiting {
		for _, name := range j.After {
			req := prerequisiteRequest{Name: name}
			if release.IsActive(release.Protocol15) {
				req.Since = j.Since(name)
			}
			if byQuestion[req] == nil {
				home := s.homeOf(name)
				byQuestion[req] = &watch{prerequisiteRequest: req}
				byHome[home] = append(byHome[home], byQuestion[req])
			}
			byQuestion[req].jobs = append(byQuestion[req].jobs, j)
		}
	}
	return byHome
}

// watch asks one cell each of its questions once.
func (s *Scheduler) watch(t *actor.Task, watches []*watch) {
	for some := range slices.Chunk(watches, watchAtOnce) {
		actor.Each(t, some, func(t *actor.Task, w *watch) {
			r, err := s.askAbout(t, w.prerequisiteRequest)
			s.board(t)
			for _, j := range w.jobs {
				if !j.file.lost {
					s.hear(j, w.Name, r, err)
				}
			}
		})
		t.Sleep(watchPause)
	}
}

// hear tells a job of one that it waits for.
func (s *Scheduler) hear(j heldJob, other string, r engine.Prerequisite, err error) {
	switch f := j.file; {
	case whyNever(err) != "":
		f.Abort(j.Due, whyNever(err))
	case err != nil:
		f.Explain(j.Due, "the home of a job that it waits for does not answer")
	case r.Outcome == "", !r.NextRun.IsZero() && !r.NextRun.After(j.Scheduled): // Its run for this time comes first.
		if other == j.After[0] {
			f.Explain(j.Due, "it waits for job "+other)
		}
	case r.Outcome == adminapi.Stopped:
		f.Abort(j.Due, "it waited for job "+other+", which was stopped")
	case r.Outcome != adminapi.Succeeded:
		f.Abort(j.Due, "it waited for job "+other+", which has "+string(r.Outcome))
	case f.NoteMet(j.Due, other):
		j.After = nil
		s.startHeld(j)
	}
}
