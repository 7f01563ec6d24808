package scheduler

import (
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const rollEvery = 250 * time.Millisecond

// keepRolling moves rolling updates on.
func (s *Scheduler) keepRolling(t *actor.Task) {
	t.Sleep(engine.SilentAfter) // Till then, a healthy task may only be unreported.
	for {
		t.Sleep(rollEvery)
		for _, f := range s.files() {
			for _, name := range f.Updating() {
				s.once(t, chore{"roll", name}, func(t *actor.Task) {
					s.survey(t, f, name, func(tasks []adminapi.TaskStatus) bool { return f.Roll(name, tasks) })
				})
			}
		}
	}
}

// survey shows a job's tasks from the first, with one more page each time, until it has shown enough or all.
func (s *Scheduler) survey(t *actor.Task, f *file, name string, enough func([]adminapi.TaskStatus) bool) {
	var tasks []adminapi.TaskStatus
	for req := (adminapi.JobRequest{Name: name}); ; {
		page, err := s.gather(t, f, req)
		if tasks, req.From = append(tasks, page.Tasks...), page.Next; err != nil || enough(tasks) || page.Next == 0 {
			return
		}
	}
}

// allTasks has only the first few, if an answer is missing.
func (s *Scheduler) allTasks(t *actor.Task, f *file, name string) (all []adminapi.TaskStatus) {
	s.survey(t, f, name, func(tasks []adminapi.TaskStatus) bool { all = tasks; return false })
	return all
}

// A Steering is a request to promote an update or to roll it back, as the node that checked the caller's token passes it on.
type Steering struct {
	adminapi.JobRequest
	If     *engine.Precondition `json:"if,omitempty"`
	By     string               `json:"by,omitempty"`    // The name of that token.
	Caller job.TableAccess      `json:"caller,omitzero"` // Its table rights.
	Scope  job.Scope            `json:"scope,omitzero"`

	Revocations int `json:"revocations,omitempty"` // As in a Submission.
}

func (s *Scheduler) promote(t *actor.Task, req Steering) (struct{}, error) {
	return s.steer(t, req, MethodPromote, func(f *file) error { return f.Promote(req.Name) })
}

func (s *Scheduler) rollBack(t *actor.Task, req Steering) (struct{}, error) {
	cells := s.cellsToSpreadOver(t, req.Name)
	return s.steer(t, req, MethodRollBack, func(f *file) error {
		err := f.RollBack(req.Name, req.By, req.Caller, s.isValid)
		if err == nil {
			f.Deal(req.Name, cells, s.shardRoutes) // It may have brought tasks back.
		}
		return err
	})
}

func (s *Scheduler) steer(t *actor.Task, req Steering, method string, change func(*file) error) (none struct{}, err error) {
	s.noteRevocations(req.Name, req.Revocations)
	f, err := s.headOf(t, req.Name)
	if err == nil {
		err = f.authorize(req.Name, req.Caller, req.Scope)
	}
	if err == nil {
		err = f.CheckPrecondition(req.Name, req.If, true)
	}
	if err != nil {
		return none, err
	}
	before := f.lastChange()
	if err := change(f); err != nil {
		return none, err
	}
	return none, s.commit(t, f, req.Name, method, f.lastChange() != before)
}
