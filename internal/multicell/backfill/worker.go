package backfill

import (
	"math/rand/v2"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

const (
	// Method is what a Worker serves, at the positions of a copy.
	Method = "backfill"

	// reportEvery is how long a worker keeps its coordinator's call, unless the range is done sooner.
	reportEvery = 500 * time.Millisecond

	// A session ends if no call has renewed its terms for sessionLease, since its part of the budget may be another's by then.
	sessionLease = reportEvery + actor.Timeout
)

// A request keeps the range that holds a position at work.
type request struct {
	Copy     Copy              `json:"copy"`
	Position keyspace.Position `json:"position"`
	Terms    Terms             `json:"terms"` // This range's part.
}

// A report answers a request.
type report struct {
	Bounds keyspace.Bounds `json:"bounds"` // The range's.
	Before progress        `json:"before"` // As the call began.
	After  progress        `json:"after"`
	Bytes  int             `json:"bytes"` // That have crossed the link since the last report.
}

type progress struct {
	Reached keyspace.Position `json:"reached"`
	Done    bool              `json:"done,omitempty"`
}

func progressOf(c eval.Cursor) progress { return progress{Reached: c.Reached, Done: c.Done} }

// A Worker backfills the ranges that one node leads.
type Worker struct {
	cell     string
	memory   int
	rand     *rand.Rand
	task     *actor.Task
	throttle throttle
	sessions map[keyspace.Bounds]*session
}

// NewWorker returns a Worker whose tasks are children of t. The pages that it holds take at most memory bytes, and one
// page more for each range.
func NewWorker(t *actor.Task, cell string, memory int, random *rand.Rand) *Worker {
	return &Worker{cell: cell, memory: memory, rand: random, task: t, sessions: map[keyspace.Bounds]*session{}}
}

// Serve returns the Worker's Method.
func (w *Worker) Serve() actor.Method { return actor.Typed(w.work) }

var errNoRole = adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "the range does not follow this stream")

func (w *Worker) work(t *actor.Task, req request) (report, error) {
	target := keyspace.Bounds{Table: req.Copy.Bounds.Table, First: req.Position, Last: req.Position}
	state, err := w.send(t, target, eval.Backfill{Epoch: req.Copy.Epoch, Stream: req.Copy.Stream}, nil)
	if err != nil {
		return report{}, err
	}
	if !state.Follows {
		return report{}, errNoRole
	}
	news := report{Bounds: state.Bounds, Before: progressOf(state.Cursor), After: progressOf(state.Cursor)}
	if state.Cursor.Done {
		return news, nil
	}
	s := w.sessions[state.Bounds]
	if s == nil {
		s = &session{worker: w, copy: req.Copy, bounds: state.Bounds, written: state.Cursor}
		w.sessions[s.bounds] = s
		s.task = w.task.Go(func(t *actor.Task) {
			defer delete(w.sessions, s.bounds)
			s.run(t)
		})
	}
	s.terms, s.renewedAt = req.Terms, t.Now()
	if t.Until(reportEvery, s.task.Ended) && !s.written.Done {
		t.Sleep(retryAfter)
	}
	news.After = progressOf(s.written)
	news.Bytes, s.unreported = s.unreported, 0
	return news, nil
}

// writeTimeout is long, because a range of a standby waits while the clients of its nodes need them.
const writeTimeout = 30 * time.Second

func (w *Worker) send(t *actor.Task, to keyspace.Bounds, b eval.Backfill, page []byte) (answer eval.Backfilled, err error) {
	_, err = eval.ParseAnswer(t.Exec(w.cell, eval.Control{Backfill: &b}.Command(to, page), writeTimeout), &answer)
	return answer, err
}
