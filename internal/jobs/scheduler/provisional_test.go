package scheduler

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// Unless a test says otherwise, no cell is restored, so every job's home has had each provisional request all along.
// See journal/2381-a-restored-home-beside-cells-that-are-as-stale.md.

// recordLog collects what the schedulers that are elected from now on log.
func (w *world) recordLog() *strings.Builder {
	log := new(strings.Builder)
	w.logger = slog.New(slog.NewTextHandler(log, nil))
	return log
}

func (w *world) setConfirmed(confirmed bool) {
	for _, s := range w.cells {
		s.unconfirmed = !confirmed
	}
}

// provisionalRows counts the requests that the cells keep.
func (w *world) provisionalRows() (n int) {
	for _, s := range w.cells {
		for key, item := range s.group["scheduler"] {
			if item.Found && strings.HasPrefix(key, provisionalPrefix) {
				n++
			}
		}
	}
	return n
}

func (w *world) mustReplayAll() {
	w.setConfirmed(true)
	for giveUp := w.now + 5*time.Minute; w.provisionalRows() > 0; w.pass(time.Second) {
		if w.now > giveUp {
			w.failf("%d provisional requests are never deleted", w.provisionalRows())
		}
	}
}

func (w *world) mustHaveAppliedNothing(log *strings.Builder) {
	for line := range strings.Lines(log.String()) {
		if strings.Contains(line, "verdict=applied") || strings.Contains(line, "is waiting at the job's home") {
			w.failf("a replay took effect, or is waiting to: %s", line)
		}
	}
}

func TestAReplayChangesNothingThroughFaultsAndClockSteps(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			tr := newTrial(seed, t.Fatalf, func(string, ...any) {})
			defer tr.close()
			log := tr.recordLog()
			for _, s := range tr.cells {
				cellFaults["kill-leader"](s)
			}
			tr.setConfirmed(false)
			for range 40 {
				tr.run(1)
				call[struct{}](tr.world, tr.homeOf("web"), MethodScale, adminapi.ScaleRequest{Name: "web", Count: tr.rand.IntN(6)})
				pick(tr.world, tr.cells).unconfirmed = tr.rand.IntN(3) > 0
				tr.wall = tr.wall.Add(pick(tr.world, []time.Duration{0, 0, 0, -time.Minute, time.Minute}))
			}
			tr.setConfirmed(true)
			tr.check()
			tr.mustReplayAll()
			tr.mustHaveAppliedNothing(log)
		})
	}
}

// Each election takes a receipt, and a job shard keeps only 32.
func TestAReplayRevivesNoForgottenJobAfterManyElections(t *testing.T) {
	w := newUnconfirmedWorld(t)
	log := w.recordLog()
	for range 40 {
		w.pass(5 * time.Second)
		if _, err := w.submit("{name: report, command: [work, 1s]}", adminapi.SubmitRequest{Again: true}); err != nil {
			t.Fatal(err)
		}
		w.wall = w.wall.Add(-time.Hour)
		cellFaults["kill-leader"](w.siteNamed(w.homeOf("report")))
	}
	w.pass(30 * time.Second)
	w.wall = w.wall.Add(72 * time.Hour)
	w.pass(30 * time.Second)
	if _, err := w.status("report"); err == nil || w.provisionalRows() != 40 {
		t.Fatalf("the scene is not set: the job's status ended in %v, and %d requests are kept", err, w.provisionalRows())
	}
	w.mustReplayAll()
	w.mustHaveAppliedNothing(log)
}

// newUnconfirmedWorld returns three cells that accept only provisional requests.
func newUnconfirmedWorld(t *testing.T) *world {
	w := newWorld(1, t.Fatalf, func(string, ...any) {})
	t.Cleanup(w.close)
	w.found([]string{"east", "west", "north"}, 3)
	w.setConfirmed(false)
	w.pass(5 * time.Second)
	return w
}

func (w *world) mustSubmit(text string) {
	if _, err := w.submit(text, adminapi.SubmitRequest{}); err != nil {
		w.failf("the submission ended in %v", err)
	}
}

// See journal/2801-provisional-requests-pile-up.md.
func TestAPileOfProvisionalRequestsIsReadInParts(t *testing.T) {
	w := newUnconfirmedWorld(t)
	const size = job.MaxSize - 1000
	const count = maxReplayBytes/size + 20
	spec, err := job.Parse([]byte("{name: web, kind: service, count: 0, command: [serve]}"))
	if err != nil {
		t.Fatal(err)
	}
	spec.Env = map[string]string{"PADDING": strings.Repeat("x", size)}
	home := w.siteNamed(w.homeOf("web"))
	var first []*replay
	home.leader.post(func() {
		home.root.Go(func(task *actor.Task) {
			home.post.Visit(task, func(task *actor.Task, s *Scheduler) {
				for i := range count {
					r := engine.Request{Name: "web", Session: 1, At: w.wall.Add(time.Duration(i) * time.Millisecond)}
					if i < count-1 { // The last is a stop.
						r.Submit = &adminapi.SubmitRequest{Spec: spec}
					}
					s.storeProvisional(task, r)
				}
				requests, _, _ := s.readProvisional(task)
				first = requests[engine.DocketOf("web")]
			})
		})
	})
	if !w.until(time.Minute, func() bool { return first != nil }) {
		t.Fatal("no request was read")
	}
	if len(first)*size > maxReplayBytes || !first[0].Stopped {
		t.Fatalf("%d of %d requests are in memory, and the first knows of the stop: %v", len(first), count, first[0].Stopped)
	}
	w.mustReplayAll()
	if status, err := w.status("web"); status.State != adminapi.Stopped {
		t.Errorf("the job is %v, and the error is %v", status.State, err)
	}
}

// See journal/2801-provisional-requests-pile-up.md.
func TestProvisionalRequestsForOneJobDoNotPileUp(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "review-2801", Symptom: `the metadata range keeps \d+ requests for one job`}) {
		return
	}
	w := newUnconfirmedWorld(t)
	for range 200 {
		w.mustSubmit("{name: web, kind: service, count: 0, command: [serve]}")
	}
	if n := w.provisionalRows(); n > 100 {
		t.Errorf("the metadata range keeps %d requests for one job", n)
	}
}

// The job's own shard goes to a copy that never had the job, as after a restore. The other shards stay where they are.
// See journal/2802-a-replayed-job-runs-beside-tasks-in-a-sound-cell.md.
func TestAReplayedJobWaitsForItsFirstTasksInShardsThatHaveNotMoved(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "review-2802", Symptom: `web/\d starts on \w+ with epoch \d+, beside`}) {
		return
	}
	w := newUnconfirmedWorld(t)
	w.mustSubmit("{name: web, kind: service, count: 6, cpu: 1, spread: cells, command: [serve]}")
	w.pass(10 * time.Second)
	for _, sp := range w.spans {
		if sp.Home.Cell == w.homeOf("web") {
			sp.copied = 0
			sp.promote(w, true)
			break
		}
	}
	w.mustReplayAll()
	w.pass(time.Minute)
	if status, err := w.status("web"); status.Counts.Running != 6 {
		t.Errorf("the job has %+v, and the error is %v", status.Counts, err)
	}
}
