package scheduler

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these, a scheduler takes over a lost task that its predecessor had decided to pass on.
// See journal/bugs/2440-a-new-scheduler-cannot-take-a-lost-task-back.md.

func (s *story) runsOfWeb() []*run { return s.runs[job.TaskID{Job: "web"}] }

// The scheduler of the task's own cell dies after it has chosen another cell for the task, and before it gives up
// waiting for the standby. Both cells then have room.
func TestALostTaskRunsAgainThoughItsSchedulerChangesWhileItsStandbyIsBehind(t *testing.T) {
	s := newSlowHostStory(t, 0)
	s.play("pass 5s", "kill e1", "pass 18s", "kill-leader east", "restart e1", "pass 12s")
	if len(s.runs[job.TaskID{Job: "web"}]) < 2 {
		t.Errorf("after 30 s the task has not run again. A minute later:\n%s", s.play("pass 60s", "status web"))
	}
}

// Only the other cell has room, so the task needs a remote lease.
func TestALostTaskRunsInAnotherCellWithin30SecondsWheneverItsSchedulerChanges(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 600 * time.Millisecond} {
		for _, standby := range []string{"behind", "out of reach"} {
			t.Run(fmt.Sprint(roundTrip, " ", standby), func(t *testing.T) {
				t.Parallel()
				for at := 14250 * time.Millisecond; at < 23*time.Second; at += time.Second {
					s := newSlowHostStory(t, roundTrip)
					s.setStandby(standby)
					s.play("pass 5s", "kill e1")
					s.expect(t, "web/0 starts on n1", fmt.Sprint("pass ", at), "kill-leader east", fmt.Sprint("pass ", 30*time.Second-at))
				}
			})
		}
	}
}

func TestALostTaskRunsAgainWithin30SecondsThoughTwoSchedulersDieWhileItWaits(t *testing.T) {
	s := newSlowHostStory(t, 0)
	s.expect(t, "web/0 starts on n1", "pass 5s", "kill e1", "pass 17s", "kill-leader east", "pass 3s", "kill-leader east", "pass 10s")
}

func TestALostTaskRunsAgainThoughItsSchedulersNodeRestartsAndLeadsAgain(t *testing.T) {
	s := new(story)
	s.world = newWorld(1, t.Errorf, s.event)
	defer s.close()
	s.play("found 2 east west north", "fill e2", "kill w1 w2 n2", "pass 10s")
	s.expect(t, "web/0 starts on e1", "run name: web, kind: service, count: 1, cpu: 1, command: [serve]", "pass 5s")
	s.spans[0].lag = 10 * time.Minute
	s.play("kill e1", "pass 18s")
	s.expect(t, "web/0 starts on n1", "kill-leader east", "pass 12s")
}

// The standby has the record, and the task is sent, but the message is lost. Then the standby falls behind.
func TestALostTaskWhoseDeliveryFailedIsSentAgainByTheNextScheduler(t *testing.T) {
	s := newSlowHostStory(t, 0)
	s.spans[0].lag = 2 * time.Second
	s.play("pass 5s", "kill e1", "pass 15s", "cut north", "pass 3s")
	s.spans[0].lag = 10 * time.Minute
	s.expect(t, "web/0 starts on n1", "kill-leader east", "heal north", "pass 12s")
}

func (r rows) clone() rows {
	clone := rows{}
	for tag, items := range r {
		clone[tag] = maps.Clone(items)
	}
	return clone
}

// Each case brings back a record that says that the task is unsent, after it has started in north. The cell that reads the record has
// room, and a standby that is far behind. The machines check that the task never runs twice at once.
func TestASchedulerDoesNotTakeBackATaskThatWasSentAfterItsRecordWasCopied(t *testing.T) {
	for name, bringBack := range map[string]func(s *story, copied rows){
		"to the standby": func(s *story, copied rows) {
			s.spans[0].promote(s.world, false)
			s.spans[0].rows = copied
			s.play("kill-leader west", "restart w1", "pass 20s", "kill-leader west")
		},
		"to disks that are restored": func(s *story, copied rows) {
			s.play("kill-leader east", "reopen east", "restart e1")
			s.spans[0].rows = copied
		},
		"to a replica that is later trusted": func(s *story, copied rows) {
			s.play("pass 1m", "kill-leader east", "reopen east", "restart e1")
			s.spans[0].rows = copied
		},
		"to disks that are restored, and then a second scheduler": func(s *story, copied rows) {
			s.play("kill-leader east", "reopen east", "restart e1")
			s.spans[0].rows = copied
			s.play("pass 20s", "kill-leader east")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSlowHostStory(t, 0)
			s.spans[0].lag = 2 * time.Second
			s.play("pass 5s", "kill e1", "pass 15s")
			copied := s.spans[0].rows.clone()
			s.expect(t, "web/0 starts on n1", "pass 3s")
			s.spans[0].lag = 10 * time.Minute
			bringBack(s, copied)
			if s.pass(40 * time.Second); len(s.runsOfWeb()) != 2 {
				t.Errorf("the task should have run on undisturbed:\n%s", &s.out)
			}
		})
	}
}

// Only the metadata range's voters are restored. The node e4 has no disk of the store, so it runs on, and checks in.
// See journal/bugs/2860-a-home-that-went-back-believed-an-unsent-mark.md.
func TestANodeThatOutlivesARestoreDoesNotVouchForAnUnsentMark(t *testing.T) {
	s := new(story)
	s.world = newWorld(1, t.Errorf, s.event)
	defer s.close()
	s.play("found 4 east west north", "fill e2 e3 e4", "kill w1 w2 w3 w4 n2 n3 n4", "pass 10s")
	s.expect(t, "web/0 starts on e1", "run name: web, kind: service, count: 1, cpu: 1, command: [serve]", "pass 5s")
	s.spans[0].lag = 2 * time.Second
	s.play("kill e1", "pass 15s")
	copied := s.spans[0].rows.clone()
	s.expect(t, "web/0 starts on n1", "pass 3s")
	s.spans[0].lag = 10 * time.Minute
	s.play("kill-leader east", "reopen east", "restart e1 e2 e3")
	s.spans[0].rows = copied
	if s.pass(40 * time.Second); len(s.runsOfWeb()) != 2 {
		t.Errorf("the task should have run on undisturbed:\n%s", &s.out)
	}
}

// The scheduler dies or pauses at each step around the moment at which it sends the task. Its successor has room at home,
// and a standby that is far behind. The machines check that the task never runs twice at once.
func TestASchedulerDoesNotTakeBackATaskThatItsPredecessorWasSending(t *testing.T) {
	for name, fault := range map[string][]string{
		"it dies":                         {"kill-leader east"},
		"it pauses":                       {"pause-leader east"},
		"it can store nothing, then dies": {"freeze east", "pass 1s", "kill-leader east", "thaw east"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			begin := func() *story {
				s := newSlowHostStory(t, 0)
				s.spans[0].lag = 2 * time.Second
				s.play("pass 5s", "kill e1")
				return s
			}
			s := begin()
			s.until(30*time.Second, func() bool { return len(s.runsOfWeb()) == 2 })
			for early := step; early <= 12*step; early += step {
				startsAt := s.now
				s := begin()
				s.pass(startsAt - early - s.now)
				s.spans[0].lag = 10 * time.Minute
				s.play(fault...)
				s.play("restart e1", "pass 15s")
			}
		})
	}
}

// Schedulers, links and lags change at random while some lost tasks wait to be passed on, and room returns at home.
func TestALostTaskNeverRunsTwiceWhateverBefallsTheSchedulersThatPassItOn(t *testing.T) {
	lags := []time.Duration{0, time.Second, 3 * time.Second, 6 * time.Second, 35 * time.Second, 35 * time.Second}
	for seed := range 4 * *seeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			s := new(story)
			s.world = newWorld(seed, t.Fatalf, s.event)
			defer s.close()
			s.play("found 1 east west north", "pass 10s", "run name: web, kind: service, count: 3, cpu: 0.3, command: [serve]", "pass 5s")
			tr := &trial{world: s.world}
			tr.loss = 0.03
			tr.setLags(lags...)
			tr.setDelays(pick(s.world, []time.Duration{0, 0, 500 * time.Millisecond, 2 * time.Second, 4 * time.Second}))
			s.play("pass 8s", "kill e1", "pass 14s")
			for range 10 {
				s.pass(time.Duration(s.rand.ExpFloat64() * float64(1500*time.Millisecond)))
				s.spans[0].lag = pick(s.world, lags)
				s.play(pick(s.world, []string{
					"kill-leader east", "kill-leader east", "pause-leader east", "pause-leader east", "kill-leader north", "pause-leader west",
					"restart e1", "restart e1", "write n1 w1", "cut north", "heal north", pick(s.world, []string{"failover east", "move east"}),
				}))
			}
			s.play("restart e1", "pass 30s", "heal north")
			tr.loss = 0
			tr.setLags(0)
			tr.setDelays(0)
			s.pass(90 * time.Second)
			for index := range 3 {
				if runs := s.runs[job.TaskID{Job: "web", Index: index}]; runs[len(runs)-1].State != job.Running {
					t.Errorf("task %d should be running again:\n%s", index, s.play("status web"))
				}
			}
			tr.await("web", func(status adminapi.JobStatus) bool { return status.Counts.Healthy == 3 })
		})
	}
}
