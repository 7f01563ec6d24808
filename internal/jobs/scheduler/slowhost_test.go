package scheduler

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/model/job"
)

// setDelays has each message between cells take a random time up to longest.
func (tr *trial) setDelays(longest time.Duration) {
	for _, s := range tr.cells {
		s.delay = nil
		if longest > 0 {
			s.delay = func(*site) time.Duration { return time.Duration(tr.rand.Int64N(int64(longest))) }
		}
	}
}

// newSlowHostStory returns a fleet in which the service "web" runs on e1, and the only other machine is n1, a round trip away.
func newSlowHostStory(t *testing.T, roundTrip time.Duration) *story {
	s := new(story)
	s.world = newWorld(1, t.Errorf, s.event)
	t.Cleanup(s.close)
	s.play("found 1 east west north", "kill w1", "pass 10s")
	s.expect(t, "web/0 starts on e1", "run name: web, kind: service, count: 1, cpu: 1, command: [serve]", "pass 5s")
	for _, from := range s.cells {
		from.delay = func(to *site) time.Duration {
			if from.name == "north" && to.name == "east" || from.name == "east" && to.name == "north" {
				return roundTrip / 2
			}
			return 0
		}
	}
	s.spans[0].lag = 10 * time.Minute
	return s
}

func TestALostTaskRunsInASlowCellWithin30SecondsWhateverItsStandbyDoes(t *testing.T) {
	for _, ms := range []time.Duration{800, 1400, 2900} {
		for standby, steps := range map[string][]string{"behind": nil, "out of reach": {"cut west"}} {
			roundTrip := ms * time.Millisecond
			t.Run(fmt.Sprint(roundTrip, " ", standby), func(t *testing.T) {
				t.Parallel()
				for phase := range time.Duration(3) { // The fault falls at different points of the questions about room.
					s := newSlowHostStory(t, roundTrip)
					s.play(steps...)
					s.pass(5*time.Second + phase*roundTrip/3)
					s.expect(t, "web/0 starts on n1", "kill e1", "pass 30s")
					if got := s.play("pass 15s"); got != "" {
						t.Errorf("the task should have run on undisturbed:\n%s", got)
					}
				}
			})
		}
	}
}

func TestALostTaskRunsInACellThatTakesFourSecondsToAnswer(t *testing.T) {
	s := newSlowHostStory(t, 4*time.Second)
	s.spans[0].lag = 0
	s.expect(t, "web/0 starts on n1", "pass 10s", "kill e1", "pass 30s")
}

func TestALostTaskRunsInACellThatTakesUpToFiveSecondsToAnswerWhateverItsStandbyDoes(t *testing.T) {
	for _, roundTrip := range []time.Duration{3400 * time.Millisecond, 5 * time.Second} {
		for _, standby := range []string{"prompt", "behind", "out of reach"} {
			t.Run(fmt.Sprint(roundTrip, " ", standby), func(t *testing.T) {
				t.Parallel()
				for phase := range time.Duration(4) {
					s := newSlowHostStory(t, roundTrip)
					s.setStandby(standby)
					s.pass(10*time.Second + phase*roundTrip/4)
					s.expect(t, "web/0 starts on n1", "kill e1", "pass 30s")
					if got := s.play("pass 15s"); got != "" {
						t.Errorf("the task should have run on undisturbed:\n%s", got)
					}
					// On a remote lease, n1 would refuse the task's requests, because its home is too far to give permits.
					if runs := s.runs[job.TaskID{Job: "web"}]; standby == "prompt" && runs[1].holder.Cell != "north" {
						t.Error("the task got a remote lease although it could be passed on")
					}
				}
			})
		}
	}
}

// setStandby changes a slow host's story, whose standby is behind, to one whose standby is "prompt" or "out of reach".
func (s *story) setStandby(condition string) {
	switch condition {
	case "prompt":
		s.spans[0].lag = 0
	case "out of reach":
		s.play("cut west")
	}
}

// In each case one message to the cell with room would arrive in time, so some design could start the task.
func TestALostTaskRunsInAnyCellThatAMessageReachesInTime(t *testing.T) {
	for name, c := range map[string]struct {
		roundTrip time.Duration
		standby   string
		steps     []string
	}{
		"the standby is prompt": {9 * time.Second, "prompt", []string{"pass 30s"}},
		"the standby is behind": {6 * time.Second, "behind", []string{"pass 30s"}},
		"the scheduler changes": {5 * time.Second, "behind", []string{"pass 20s", "kill-leader east", "pass 10s"}},
	} {
		t.Run(name, func(t *testing.T) {
			if knownbug.Expect(t, knownbug.Bug{ID: "review-2320", Symptom: `"web/0 starts on n1" has not happened`}) {
				return
			}
			s := newSlowHostStory(t, c.roundTrip)
			s.setStandby(c.standby)
			s.play("pass 20s", "kill e1")
			s.expect(t, "web/0 starts on n1", c.steps...)
		})
	}
}

// The host's clocks are as slow as is allowed. Room returns at home, so the task runs there as soon as its home has given
// the remote lease up. The machines check that it never runs twice at once.
func TestATaskOnASlowHostNeverRunsTwiceWhateverBefallsTheHost(t *testing.T) {
	playOnASlowHost(t, 2*time.Second, 3900*time.Millisecond)
}

func TestATaskOnTheSlowestHostNeverRunsTwiceWhateverBefallsTheHost(t *testing.T) {
	playOnASlowHost(t, 5*time.Second, relayPatience-100*time.Millisecond)
}

func playOnASlowHost(t *testing.T, roundTrip, longestDelay time.Duration) {
	for seed := range 4 * *seeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			s := newSlowHostStory(t, roundTrip)
			s.rand = rand.New(rand.NewPCG(seed, 1))
			between := func(least, most time.Duration) time.Duration {
				return least + time.Duration(s.rand.Int64N(int64(most-least)))
			}
			guest := s.machineNamed("n1")
			guest.rate = 1 / 1.1
			guest.boot()
			s.play("pass 5s", "kill e1")
			s.pass(between(20*time.Second, 32*time.Second)) // The order to start may still be on its way.
			s.play("restart e1")
			for range s.rand.IntN(5) {
				s.play(pick(s.world, []string{
					"kill-leader north", "pause-leader north", "kill-leader east", "pause-leader east", "pause n1", "restart n1", "write n1",
				}))
				s.pass(between(step, 3*time.Second))
			}
			// The last answers are as late as can be, and no more follow.
			guest.site.delay = func(*site) time.Duration { return between(0, longestDelay) }
			s.pass(between(step, 6*time.Second))
			guest.process.stopped = s.now + between(step, 11*time.Second)
			s.pass(between(step, 4*time.Second))
			s.play("cut north", "pass 45s")
			s.spans[0].lag = 0
			guest.site.delay = nil
			s.play("heal north", "pass 30s")
			if runs := s.runs[job.TaskID{Job: "web"}]; len(runs) < 2 || runs[len(runs)-1].State != job.Running {
				t.Errorf("the task should be running again:\n%s", s.play("status web"))
			}
		})
	}
}
