package scheduler

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A request that changes nothing takes over an earlier request's seal, whose write is answered from its dedup record.
// That must not let a deposed scheduler confirm the request, because its successor may have changed the job since.
func TestADeposedSchedulerConfirmsNothingWithAnEarlierSeal(t *testing.T) {
	s := new(story)
	s.world = newWorld(1, t.Errorf, s.event)
	defer s.close()
	s.found([]string{"east", "west"}, 3)
	s.pass(2 * time.Second)

	// The old scheduler's file is taken out of its process, which would otherwise soon notice its successor.
	id := engine.ShardOf("web")
	var home *site
	var f *file
	for _, c := range s.cells {
		c.leader.post(func() {
			c.root.Go(func(t *actor.Task) {
				c.post.Visit(t, func(_ *actor.Task, old *Scheduler) {
					if shardWriter := old.shardWriters[id]; shardWriter != nil {
						home, f = c, new(*shardWriter.file)
					}
				})
			})
		})
	}
	s.pass(step)
	confirms := func() (sealed bool) {
		s.operator.post(func() {
			s.operator.tasks.Go(func(t *actor.Task) {
				sealed = f.await(t, f.sealFor("web", MethodScale, false, t.Now()), func() bool { return true })
			})
		})
		s.pass(sealPatience + time.Second)
		return sealed
	}
	for _, attempt := range []string{"a request", "its retry"} {
		if !confirms() {
			t.Fatalf("the owner of a job shard could not confirm %s", attempt)
		}
	}
	home.leader.kill()
	home.elect()
	s.pass(2 * time.Second)
	if confirms() {
		t.Error("a scheduler confirmed a request after its successor had claimed the job shard")
	}
}

func TestALateStopOrScalingUndoesNoLaterRequest(t *testing.T) {
	s := new(story)
	s.world = newWorld(1, t.Errorf, s.event)
	defer s.close()
	s.found([]string{"east", "west"}, 3)
	s.pass(2 * time.Second)
	home, web := s.homeOf("web"), adminapi.JobRequest{Name: "web"}
	expect := func(method string, request any, code string) {
		t.Helper()
		if _, err := call[struct{}](s.world, home, method, request); (err == nil) != (code == "") || !strings.Contains(fmt.Sprint(err), code) {
			t.Fatalf("%s ended with %v, want %q", method, err, code)
		}
	}
	spec := job.Defaults()
	spec.Name, spec.Kind, spec.Count = "web", job.Service, 0
	expect(MethodSubmit, adminapi.SubmitRequest{Spec: spec}, "")
	began, err := call[*engine.Precondition](s.world, home, MethodPrecondition, web)
	if err != nil {
		t.Fatal(err)
	}
	scaling, stop := Scaling{ScaleRequest: adminapi.ScaleRequest{Name: "web"}, If: began}, Stop{JobRequest: web, If: began}
	expect(MethodScale, scaling, "")
	expect(MethodScale, scaling, engine.CodeJobChanged)
	expect(MethodStop, stop, "")
	s.pass(time.Second)
	expect(MethodSubmit, adminapi.SubmitRequest{Spec: spec}, "")
	expect(MethodStop, stop, engine.CodeJobChanged)
}
