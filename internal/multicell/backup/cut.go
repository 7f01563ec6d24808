package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

const (
	visitsAtOnce = 32 // In one cell.

	// The cut is set at least this far ahead, and twice as far whenever a range gets it too late.
	leastLead = 500 * time.Millisecond

	renewEvery      = eval.CutLife / 6
	releasePatience = 10 * time.Second

	// markPatience is how long a backup that has failed still waits for the marks on their way. One that came after the release
	// would keep every other backup from its range until it lapsed.
	markPatience = 5 * time.Second
)

// A cut is one backup's hold on the ranges of some parts.
type cut struct {
	fleet  Fleet
	tables []adminapi.TableSpec
	parts  []Part
	backup uint64
	at     kv.Timestamp
	ahead  time.Duration // How far that is ahead of the date at which the ranges pass it.

	skewed bool // See Manifest.Skewed.

	newestID kv.Timestamp // See Manifest.NewestID. It is known once every range has passed the cut.
}

// take gives every range the cut, before any of their clocks has reached it.
func (c *cut) take(ctx context.Context) (err error) {
	for lead := leastLead; lead <= patience; lead *= 2 {
		began, latest := time.Now(), make([]eval.Report, len(c.parts))
		err = c.visit(ctx, c.parts, eval.Step{Verb: eval.Look, Now: kv.TimestampOf(began)}, func(i int, r eval.Report) error {
			if r.Clock > latest[i].Clock {
				latest[i] = r
			}
			return nil
		})
		if err != nil {
			return err
		}
		// A range whose clock is far behind is raised, or the backup would wait for it as long.
		byClock := func(a, b eval.Report) int { return cmp.Compare(a.Clock, b.Clock) }
		highest, lowest := slices.MaxFunc(latest, byClock), slices.MinFunc(latest, byClock)
		c.ahead = highest.Lead
		c.skewed = c.skewed || highest.Clock.Sub(lowest.Clock) > time.Since(began)+2*kv.TimeTolerance
		c.at = changefeed.EndOfGrain(max(c.at+1, highest.Clock.Add(lead+min(2*time.Since(began), 4*lead))))
		if err = c.mark(ctx, c.parts, highest.Clock); !hasCode(err, CodeCutLost) {
			return err
		}
	}
	return err
}

func (c *cut) mark(ctx context.Context, parts []Part, atLeast kv.Timestamp) error {
	return c.visit(ctx, parts, eval.Step{Verb: eval.Mark, Backup: c.backup, At: c.at, AtLeast: atLeast}, func(i int, r eval.Report) error {
		return refusal(parts[i], r.Verdict)
	})
}

// errOtherTables says that a cut must be taken again, because it does not cover exactly the fleet's tables.
var errOtherTables = errors.New("a table was created or dropped while the cut was being taken")

// checkTables waits until every range has passed the cut, and then fails if the fleet has a table that the cut lacks.
// Such a table may hold writes from before the cut. One that is created later cannot. A new table in a
// group that the cut has is simply added to c.tables.
func (c *cut) checkTables(ctx context.Context) error {
	await := eval.Step{Verb: eval.Await, Backup: c.backup, At: c.at}
	newest := make([]kv.Timestamp, len(c.parts))
	err := c.visit(ctx, c.parts, await, func(i int, r eval.Report) error {
		newest[i] = max(newest[i], r.NewestID)
		return refusal(c.parts[i], r.Verdict)
	})
	if err != nil {
		return err
	}
	c.newestID = slices.Max(newest)
	layout, err := call(ctx, c.fleet, MethodLayout, nil)
	if err != nil {
		return err
	}
	for _, table := range layout.Tables {
		if !slices.ContainsFunc(c.parts, func(p Part) bool { return p.Table == table.StoredIn() }) {
			return errOtherTables
		}
	}
	if !layout.hasTablesOf(c.parts) {
		return errOtherTables
	}
	c.tables = layout.withShardCells()
	return nil
}

func refusal(p Part, verdict eval.Verdict) error {
	switch verdict {
	case eval.Taken:
		return adminapi.Errorf(adminapi.Refused, CodeRunning, "another backup is reading %v", p).
			Advise("Wait for it. If it was killed, the fleet lets go of it within %v.", eval.CutLife)
	case eval.Missed:
		return errCutLost(p)
	}
	return nil
}

func errCutLost(p Part) error {
	return adminapi.Errorf(adminapi.Refused, CodeCutLost, "the cut is gone from %v: the span has moved, or was out of reach for %v", p, eval.CutLife).
		Advise("Run the backup again.")
}

// keep renews the cut where it is still needed, until ctx ends or that fails.
func (c *cut) keep(ctx context.Context, needed func() []Part) (err error) {
	for err == nil {
		if err = sleep(ctx, renewEvery); err == nil {
			err = c.mark(ctx, needed(), 0)
		}
	}
	return err
}

// release frees the ranges that can be reached soon. At the rest, the cut lapses.
func (c *cut) release(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releasePatience)
	defer cancel()
	_ = stepInEveryRange(ctx, c.fleet, c.parts, eval.Step{Verb: eval.Release, Backup: c.backup})
}

// LookAtEveryRange has each range that can be reached report its clock.
func LookAtEveryRange(ctx context.Context, f Fleet, l Layout) {
	_ = stepInEveryRange(ctx, f, l.Parts, eval.Step{Verb: eval.Look})
}

// stepInEveryRange does not let one part's trouble keep the step from the others.
func stepInEveryRange(ctx context.Context, f Fleet, parts []Part, s eval.Step) error {
	failures := make([]error, len(parts))
	err := inEachCell(ctx, parts, visitsAtOnce, func(ctx context.Context, i int) error {
		failures[i] = walk(ctx, f, parts[i], s, func(eval.Report) error { return nil })
		return nil
	})
	return cmp.Or(append(failures, err)...)
}

func (c *cut) visit(ctx context.Context, parts []Part, s eval.Step, heard func(part int, r eval.Report) error) error {
	return inEachCell(ctx, parts, visitsAtOnce, func(ctx context.Context, i int) error {
		return walk(ctx, c.fleet, parts[i], s, func(r eval.Report) error { return heard(i, r) })
	})
}

// walk takes a step in every range of a part.
func walk(ctx context.Context, f Fleet, p Part, s eval.Step, heard func(eval.Report) error) error {
	for {
		reply, err := insist(ctx, f, p, s)
		if err == nil {
			err = heard(reply.Report)
		}
		if err != nil || reply.Last >= p.Bounds.Last {
			return err
		}
		p.Bounds.First = reply.Last + 1
	}
}

// insist repeats a step until it has a verdict, or the part turns out to have a new home.
func insist(ctx context.Context, f Fleet, p Part, s eval.Step) (reply StepReply, err error) {
	err = insistAt(ctx, f, p, func(ctx context.Context) error {
		if s.Verb == eval.Mark && ctx.Err() == nil {
			var cancel context.CancelFunc
			ctx, cancel = outlasting(ctx, markPatience)
			defer cancel()
		}
		reply, err = step(ctx, f, p, s, nil)
		return err
	})
	return reply, err
}

// outlasting returns a context that ends some time after another.
func outlasting(ctx context.Context, by time.Duration) (context.Context, context.CancelFunc) {
	later, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		_ = sleep(later, by) // It only ends early.
		cancel()
	})
	return later, func() { stop(); cancel() }
}

func insistAt(ctx context.Context, f Fleet, p Part, attempt func(context.Context) error) error {
	checked := time.Now()
	return persist(ctx, f, p, func(ctx context.Context) error {
		if time.Since(checked) > suspectMoveAfter {
			if checked = time.Now(); hasMoved(ctx, f, p) {
				return errCutLost(p)
			}
		}
		return attempt(ctx)
	})
}

// suspectMoveAfter is longer than an election, or than most cuts take to arrive.
const suspectMoveAfter = 3 * time.Second

// hasMoved also reports true if the part's table has been dropped.
func hasMoved(ctx context.Context, f Fleet, p Part) bool {
	var layout Layout
	if f.Call(ctx, MethodLayout.Name, nil, &layout) != nil {
		return false
	}
	now, ok := layout.partAt(p.Table, p.Bounds.First)
	return !layout.hasTablesOf([]Part{p}) || ok && !now.sameCopy(p)
}

func hasCode(err error, code string) bool {
	failure, ok := errors.AsType[*adminapi.Error](err)
	return ok && failure.Code == code
}
