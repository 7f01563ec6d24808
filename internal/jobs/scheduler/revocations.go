package scheduler

import (
	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/job"
)

// A task's token states how many revocations of its job's tokens came before it. A node or a cell that was cut off is given
// tasks before it hears what it missed, so that count travels with each task, and with each command that starts some.

func (s *Scheduler) revocations(name string) int {
	if s.config.Revocations == nil {
		return 0
	}
	return max(s.config.Revocations(name), s.revoked[name])
}

func (s *Scheduler) withRevocations(answer job.Orders) job.Orders {
	for i, order := range answer.Orders {
		if order.Spec != nil {
			answer.Orders[i].Revocations = max(order.Revocations, s.revocations(order.Task.Job))
		}
	}
	return answer
}

func (s *Scheduler) revocationsIn(handoff engine.Handoff) map[string]int {
	counts := map[string]int{}
	for _, item := range handoff.Items {
		if count := s.revocations(item.Job.Spec.Name); count > 0 {
			counts[item.Job.Spec.Name] = count
		}
	}
	return counts
}

func (s *Scheduler) learnRevocations(handoff engine.Handoff) {
	for name, count := range handoff.Revocations {
		s.noteRevocations(name, count)
	}
}

func (s *Scheduler) noteRevocations(name string, count int) {
	if count > s.revoked[name] {
		s.revoked[name] = count
	}
}
