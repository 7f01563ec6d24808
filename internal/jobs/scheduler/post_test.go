package scheduler

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/job"
)

// newSpillingStory returns a fleet whose service "web" has its home in east, and has filled the one machine there. Its other
// task runs in west, so a task that follows it is all the news that west is owed.
func newSpillingStory(t *testing.T) *story {
	s := new(story)
	s.world = newWorld(1, t.Errorf, s.event)
	t.Cleanup(s.close)
	s.play("found 2 east west north", "kill e2 n1 n2", "pass 10s")
	got := s.play("run name: web, kind: service, count: 2, cpu: 1, command: [serve]", "pass 10s")
	if !strings.Contains(got, "web/0 starts on e1") || !strings.Contains(got, "web/1 starts on w") {
		t.Fatalf("the tasks did not start in east and west:\n%s", got)
	}
	return s
}

// play takes some steps, and returns what happened.
func (s *story) play(steps ...string) string {
	s.out.Reset()
	s.began = s.now
	for _, step := range steps {
		words := strings.Fields(step)
		s.step(words[0], words[1:])
	}
	return s.out.String()
}

// P13 allows 30 s from the fault, if any cell has room.
func TestALostTaskRunsInAnotherCellWithin30SecondsWhateverTheLag(t *testing.T) {
	for _, lag := range []time.Duration{5 * time.Second, 10 * time.Second, 25 * time.Second} {
		t.Run(lag.String(), func(t *testing.T) {
			s := newSpillingStory(t)
			s.spans[0].lag = lag
			if got := s.play("kill e1", "pass 30s"); !strings.Contains(got, "web/0 starts on w") {
				t.Errorf("30 s after e1 failed, its task has not started again:\n%sCounted from then:\n%s", got, s.play("pass 1m"))
			}
		})
	}
}

// A sender takes its tasks back after firstPostPatience. Its next wait must be longer, or it would never outlast the lag.
func TestALostTaskLeavesInTheEndThoughTheLagOutlastsTheFirstWait(t *testing.T) {
	for _, lag := range []time.Duration{firstPostPatience * 4 / 3, firstPostPatience * 3} {
		s := newSpillingStory(t)
		s.spans[0].lag = lag
		s.play("kill e1")
		if !s.until(4*lag, func() bool { return strings.Contains(s.out.String(), "web/0 starts on w") }) {
			t.Errorf("with a lag of %v, the task has not started again after %v", lag, 4*lag)
		}
	}
}

// A call ends long before a slow standby has the handoff, so only a repeat can be acknowledged.
func TestARepeatedHandoffIsAcknowledgedOnceTheStandbyHasItsFirstArrival(t *testing.T) {
	const lag = 10 * time.Second
	for name, c := range map[string]struct {
		last  job.LeaseEpoch
		seals time.Duration
	}{
		"of the same reign": {last: 0, seals: 1},
		"of a later reign":  {last: 1 << 56, seals: 2},
	} {
		t.Run(name, func(t *testing.T) {
			s := new(story)
			s.world = newWorld(1, t.Errorf, s.event)
			defer s.close()
			s.play("found 1 east west north")
			receiver := s.spans[1]
			receiver.lag = lag
			spec, err := job.Parse([]byte("{name: web, kind: service, count: 2, cpu: 0.1, command: [serve]}"))
			if err != nil {
				t.Fatal(err)
			}
			handoff := engine.Handoff{To: 1, Last: c.last, Items: []engine.Item{{Job: engine.Job{Spec: spec, Head: engine.ShardOf("web"), Serial: 1, Revision: 1}}}}
			for handoff.To.Position() < receiver.First || handoff.To.Position() > receiver.Last {
				handoff.To++
			}

			// The second handoff has news, so the seal of the first says nothing of it.
			for index, seals := range []time.Duration{c.seals, 1} {
				passed := engine.Passed{Task: engine.Task{In: handoff.To, Hops: 1}, Index: index}
				handoff.Items[0].Tasks = append(handoff.Items[0].Tasks, passed)
				began := s.now
				for {
					if _, err := call[struct{}](s.world, "west", methodDeliver, handoff); err == nil {
						break
					}
					if s.now-began > seals*lag+2*sealPatience {
						t.Fatalf("handoff %d has not been acknowledged after %v", index, s.now-began)
					}
				}
				if took := s.now - began; took < seals*lag {
					t.Fatalf("handoff %d was acknowledged after %v, before the standby had it", index, took)
				}
			}
		})
	}
}

// Here handoffs wait for their seals while tasks are recalled, leaders change and cells are failed over.
func TestFaultsAndCommandsWhileStandbysFallBehind(t *testing.T) {
	lags := []time.Duration{0, time.Second, 3900 * time.Millisecond, 4100 * time.Millisecond, 6 * time.Second, 12 * time.Second, 35 * time.Second}
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			tr := newTrial(seed, t.Fatalf, func(string, ...any) {})
			defer tr.close()
			for range 12 {
				tr.setLags(0)
				tr.command() // A job is seldom accepted while its standby is far behind.
				tr.command()
				tr.setLags(lags...)
				tr.run(4)
			}
			tr.setLags(0)
			tr.pass(slices.Max(lags))
			tr.check()
		})
	}
}

// setLags gives each span one of some lags.
func (tr *trial) setLags(lags ...time.Duration) {
	for _, sp := range tr.spans {
		sp.lag = pick(tr.world, lags)
	}
}
