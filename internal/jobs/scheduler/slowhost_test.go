package scheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/knownbug"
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
	if knownbug.Expect(t, knownbug.Bug{ID: "review-2320", Symptom: `"web/0 starts on n1" has not happened`}) {
		return
	}
	s := newSlowHostStory(t, 4*time.Second)
	s.spans[0].lag = 0
	s.expect(t, "web/0 starts on n1", "pass 10s", "kill e1", "pass 30s")
}
