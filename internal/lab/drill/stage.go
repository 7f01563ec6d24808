package drill

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/lab/check/jobhistory"
	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/lab/workload/jobload"
)

const warmUp = 2 * time.Second

// A stage is what a scene plays on: a fleet under load.
//
// Its methods return no errors, so that a scene reads as a schedule. Like a
// test's Fatal, one that fails ends the goroutine that perform started.
type stage struct {
	Options
	ctx   context.Context
	drill Drill
	fleet *localfleet.Fleet
	dice  *rand.Rand
	began time.Time

	table      string
	tableGroup string // That of the table, if it is shared.
	open       []io.Closer
	callers    []history.Caller
	aimed      []history.Caller
	recorder   *history.Recorder
	ballast    *ballast
	probes     int

	inForce []faultInForce
	round   *round // The last of rounds.
	rounds  []*round
	figures []Figure
	aborted error

	elections     int64         // The fleet's count, when it last settled.
	electionPause time.Duration // The last pause that provoked a needless election.

	surge   *surge // Nil unless the drill has a crowd.
	traffic []Traffic

	cartShop *cartShop // Nil unless the drill has carts.
	tills    *tills    // Likewise.
	feedLoad *feedLoad // Nil without Options.Feed.

	jobs      *jobload.Load // Nil unless the drill has jobs.
	standing  *jobload.Job  // This scene's.
	jobRecord *jobhistory.Record
	loan      *lending // The festival's, once it is made.

	registry     *jobload.Registry // Nil unless some jobs run in containers.
	noContainers string            // Why none do, though the drill has them.

	failedOver bool // A failover was asked for.

	mu            sync.Mutex // For what the watcher and the shop share with the scene.
	findings      history.Findings
	seenDead      map[string]bool
	deathsChecked bool // In this scene.
	seconds       []second
	crowded       bool // By other work, at the last look.
	starved       []phase
}

func newStage(ctx context.Context, d Drill, o Options, fleet *localfleet.Fleet) *stage {
	return &stage{
		Options: o, ctx: ctx, drill: d, fleet: fleet, began: time.Now(),
		dice: rand.New(rand.NewPCG(o.Seed, 1)), seenDead: map[string]bool{},
	}
}

// perform runs a script, and returns the reason if it was cut short.
func (s *stage) perform(script func()) error {
	s.aborted = nil
	var running sync.WaitGroup
	running.Go(script)
	running.Wait()
	return s.aborted
}

// must ends the script if err is not nil.
func (s *stage) must(err error) {
	if err == nil {
		return
	}
	if s.aborted = err; s.round != nil {
		s.aborted = fmt.Errorf("in the scene %s: %w", s.round.scene.Name, err)
	}
	s.say("giving up: %v", err)
	runtime.Goexit()
}

// fail notes a broken promise, and lets the script go on.
func (s *stage) fail(check history.Check, format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.findings.Add(check, format, args...)
}

func (s *stage) say(format string, args ...any) {
	s.Progress(fmt.Sprintf("%6.1fs  ", time.Since(s.began).Seconds()) + fmt.Sprintf(format, args...))
}

// hold lets time pass.
func (s *stage) hold(d time.Duration) {
	select {
	case <-time.After(d):
	case <-s.ctx.Done():
		s.must(s.ctx.Err())
	}
}

// holdUpTo lets a random time pass, so that rounds strike at different moments.
func (s *stage) holdUpTo(d time.Duration) { s.hold(time.Duration(s.dice.Int64N(int64(d)))) }

// patiently bounds a wait for the cell.
func (s *stage) patiently() (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(s.ctx, s.Patience, fmt.Errorf("waited for %v", s.Patience))
}

func (s *stage) close() {
	for _, c := range s.open {
		c.Close()
	}
}

func pick[T any](dice *rand.Rand, from []T) T { return from[dice.IntN(len(from))] }

func shuffled[T any](dice *rand.Rand, items []T) (out []T) {
	for _, i := range dice.Perm(len(items)) {
		out = append(out, items[i])
	}
	return out
}
