package drill

import (
	"os"

	"github.com/cellstone/cellstone/internal/jobs/runner/container"
	"github.com/cellstone/cellstone/internal/jobs/runner/sandbox"
	"github.com/cellstone/cellstone/internal/lab/workload/jobload"
)

// publishImage returns the probes' image, or nothing if only plain tasks are played.
func (s *stage) publishImage() string {
	if !s.drill.containers || s.PlainTasks {
		return ""
	}
	_, err := container.FindRuntime(os.Geteuid() == 0 && sandbox.CanMakePIDNamespace())
	if err != nil {
		s.noContainers = err.Error()
		s.say("playing only plain tasks, and no containers: %v", err)
		return ""
	}
	s.registry, err = jobload.StartRegistry(s.Binary)
	s.must(err)
	s.open = append(s.open, s.registry)
	return s.registry.Image
}

// takeRegistryDown lasts until the next heal. It first waits until every cell has run the image.
func (s *stage) takeRegistryDown() {
	const what = "take the registry down"
	s.spreadWork()
	s.say("  %s", what)
	s.registry.Down.Store(true)
	noteEnd := s.recorder.Fault(what)
	s.inForce = append(s.inForce, faultInForce{remedy: healing, end: func() {
		s.registry.Down.Store(false)
		noteEnd()
	}})
}
