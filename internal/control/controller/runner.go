package controller

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// Config is what a Runner needs from its node.
type Config struct {
	Exec    Exec
	Policy  placement.Policy
	Logger  *slog.Logger
	Seed    *cell.Map             // Written if the metadata range has no map. Only a founder has one.
	Publish func(*cell.Map) error // Called with each version, starting in Open.

	// CellTime returns the node's cell time, and whether that is agreed. See package celltime.
	CellTime func() (now time.Time, agreed bool)
}

// A Runner runs a Core against the metadata range and the clock.
type Runner struct {
	cfg     Config
	news    chan struct{}
	deposed chan error
	turn    chan struct{} // Held from deciding on a delta until its Commit.
	inbox   *inbox

	locked    chan struct{} // Guards the rest. It is never held across I/O.
	core      *Core
	committed chan struct{} // Closed and replaced at each Commit.

	callers    atomic.Uint64 // How many have asked for a description.
	describing chan struct{} // Held by the one whose turn it is. It guards the fields below.
	restUntil  time.Time
	status     description[adminapi.Status]
	ranges     description[[]adminapi.RangeStatus]
}

const writeTimeout = 5 * time.Second

// idleFactor is how many times as long as a step took the Runner waits before it makes another.
const idleFactor = 4

// Open reads the map. The caller must then call Run.
func Open(ctx context.Context, cfg Config) (*Runner, error) {
	cfg.Policy = cfg.Policy.WithDefaults()
	m, err := Load(ctx, cfg.Exec)
	if err == nil && m == nil {
		if m = cfg.Seed; m == nil {
			return nil, errors.New("the metadata range holds no map")
		}
		err = Save(ctx, cfg.Exec, new(cell.Map), m.Since(0))
	}
	if err == nil {
		err = cfg.Publish(m)
	}
	if err != nil {
		return nil, err
	}
	return &Runner{
		cfg:       cfg,
		news:      make(chan struct{}, 1),
		deposed:   make(chan error, 1),
		turn:      make(chan struct{}, 1),
		inbox:     newInbox(time.Now),
		locked:    make(chan struct{}, 1),
		core:      NewCore(time.Now(), m, cfg.Policy, cfg.Logger),
		committed: make(chan struct{}),

		describing: make(chan struct{}, 1),
	}, nil
}

// Run steps the Core until ctx ends or the controller is deposed.
func (s *Runner) Run(ctx context.Context) error {
	tick := time.NewTimer(0)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case err := <-s.deposed:
			return err
		case <-tick.C:
		case <-s.news:
		}
		tick.Reset(s.step(ctx))
	}
}

// step returns how long the next may wait for news.
func (s *Runner) step(ctx context.Context) time.Duration {
	var cost, wait time.Duration
	err := s.change(ctx, func(c *Core, now time.Time) (*cell.Delta, error) {
		defer func() { cost, wait = time.Since(now), c.pace(now) }()
		p := c.beginStep(now)
		s.unlock()
		p.run()
		return c.finishStep(s.lock(), p), nil
	})
	if err != nil && ctx.Err() == nil {
		s.cfg.Logger.Warn("the controller could not change the map", "error", err)
	}
	// However much news there is, leave most of the time for reports.
	select {
	case <-ctx.Done():
	case <-time.After(min(max(idleFactor*cost, 10*time.Millisecond), s.cfg.Policy.ReportInterval/4)):
	}
	return wait
}

var errBusy = adminapi.Errorf(adminapi.Refused, adminapi.CodeOverloaded, "the controller is busy; nothing was changed")

// change writes the delta that decide returns, if any.
func (s *Runner) change(ctx context.Context, decide func(*Core, time.Time) (*cell.Delta, error)) error {
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return errBusy
	}
	now, err := s.lockFor(ctx)
	if err != nil {
		return errBusy
	}
	m := s.core.Map()
	d, err := decide(s.core, now)
	s.unlock()
	if d == nil {
		return err
	}
	// A caller that gives up must not leave the controller unsure of its own map.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), writeTimeout)
	defer cancel()
	if err = Save(ctx, s.cfg.Exec, m, d); err == nil {
		err = s.cfg.Publish(s.commit(d))
	}
	if errors.Is(err, ErrDeposed) {
		offer(s.deposed, err)
	}
	return err
}

func (s *Runner) commit(d *cell.Delta) *cell.Map {
	now := s.lock()
	defer s.unlock()
	s.core.Commit(now, d)
	close(s.committed)
	s.committed = make(chan struct{})
	offer(s.news, struct{}{})
	return s.core.Map()
}

// lock waits for the Core, and returns the time for a call to it.
func (s *Runner) lock() time.Time {
	s.locked <- struct{}{}
	return s.catchUp()
}

// lockFor is lock, but fails if the caller has left by the time that the Core is free.
func (s *Runner) lockFor(ctx context.Context) (time.Time, error) {
	now, err := s.lock(), ctx.Err()
	if err != nil {
		s.unlock()
	}
	return now, err
}

func (s *Runner) unlock() { <-s.locked }

// catchUp gives the Core the reports that have arrived, and the cell time. The caller holds the lock.
func (s *Runner) catchUp() time.Time {
	arrivals, now := s.inbox.take()
	cellTime, _ := s.cfg.CellTime()
	s.core.SetCellTime(now, cellTime)
	for _, a := range arrivals {
		reply, news := s.core.Report(a.at, a.report)
		s.inbox.answer(a, reply)
		if news {
			offer(s.news, struct{}{})
		}
	}
	return now
}

func offer[T any](ch chan<- T, v T) {
	select {
	case ch <- v:
	default:
	}
}

// Report answers a node's report. If the Core is busy, the report is kept for it, and the node does not wait.
func (s *Runner) Report(r Report) (reply Reply) {
	interval := s.cfg.Policy.ReportInterval
	a := s.inbox.add(r)
	select {
	case s.locked <- struct{}{}:
		s.catchUp()
		s.unlock()
		reply = a.reply
	case <-a.answered:
		reply = a.reply
	case <-time.After(interval / 4):
		reply = s.inbox.stopWaiting(a, interval)
	}
	if cellTime, agreed := s.cfg.CellTime(); agreed {
		reply.CellTime = kv.TimestampOf(cellTime)
	}
	return reply
}

// CheckMajority fails unless a majority of the metadata range follows this node. It answers however busy the Core is.
func (s *Runner) CheckMajority(ctx context.Context) error {
	_, err := version(ctx, s.cfg.Exec)
	return err
}

// Inspect calls look with the Core, once a majority has confirmed that its map
// holds everything committed before the call. Look must not keep the Core.
func (s *Runner) Inspect(ctx context.Context, look func(*Core, time.Time)) error {
	newest, err := version(ctx, s.cfg.Exec)
	if err != nil {
		return err
	}
	return s.await(ctx, func(c *Core, now time.Time) bool {
		if c.Map().Version < newest {
			return false // Our own write, on its way to Commit.
		}
		look(c, now)
		return true
	})
}

// await tries done now, and again after each Commit.
func (s *Runner) await(ctx context.Context, done func(*Core, time.Time) bool) error {
	for {
		now, err := s.lockFor(ctx)
		if err != nil {
			return err
		}
		ok, committed := done(s.core, now), s.committed
		s.unlock()
		if ok {
			return nil
		}
		select {
		case <-committed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Request carries out one of the Core's requests. It confirms the map first, so
// that neither a refusal nor "done already" comes from a stale one.
func (s *Runner) Request(ctx context.Context, decide func(*Core, time.Time) (*cell.Delta, error)) error {
	if err := s.Inspect(ctx, func(*Core, time.Time) {}); err != nil {
		return adminapi.Errorf(adminapi.Refused, adminapi.CodeNoController, "the metadata range does not answer; nothing was changed")
	}
	return s.change(ctx, decide)
}

// AwaitTable returns once every range of a table has started.
func (s *Runner) AwaitTable(ctx context.Context, name string) error {
	return s.await(ctx, func(c *Core, _ time.Time) bool { return c.Serves(name) })
}
