package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const readsAtOnce = 4 // In one cell.

// Create backs up every table into a store that is new or empty. With o.Incremental, it adds to any backups that the store has.
// If it fails, it deletes what it has written, unless the error is ErrUnconfirmed.
func Create(ctx context.Context, f Fleet, root Store, o Options) (*Manifest, error) {
	layout, err := call(ctx, f, MethodLayout, nil)
	if err != nil {
		return nil, err
	}
	next, err := claimNextLink(ctx, root, layout.Fleet, o.Incremental)
	if err != nil {
		return nil, err
	}
	m := &Manifest{Fleet: layout.Fleet, store: next.store(), number: next.number}
	feeds := &follower{fleet: f, store: m.store, pacer: o.pacer(), gaps: map[string]error{}, unusable: map[string]bool{}}
	if err := fill(ctx, next, m, feeds, o); err != nil {
		return nil, errors.Join(err, next.giveUp(ctx))
	}
	if err := next.finish(ctx, m); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if o.Incremental {
		feeds.explain(m, o.Notice)
	}
	if m.number > 0 {
		if err := noteFinished(ctx, root, m.number); err != nil {
			o.Notice(fmt.Sprintf("The backup is whole, but if it were lost that would not show: %v.", err))
		}
	}
	if _, err := call(ctx, f, MethodEnd, Named{m.ID}); err != nil {
		o.Notice("The backup is whole, but the event log may show only that it began.")
	}
	return m, nil
}

// fill writes all of a backup but its manifest, and checks that it could be restored.
func fill(ctx context.Context, next *nextLink, m *Manifest, feeds *follower, o Options) error {
	previous := next.previous()
	if next.damage != nil && previous == nil {
		o.Notice(fmt.Sprintf("This is a full backup, because the last one cannot be restored: %v.", next.damage))
	}
	if previous != nil {
		m.Previous = &Link{Number: previous.number, ID: previous.ID}
		err := next.earlier.checkRestorable(ctx, previous.Tables)
		if err == nil {
			err = next.earlier.scrub(ctx, next.number, o)
		}
		switch {
		case err == nil:
			feeds.previous = previous
		case hasCode(err, CodeIncomplete) || hasCode(err, CodeDamaged):
			o.Notice(fmt.Sprintf("This is a full backup, because the last one cannot be restored: %v.", err))
		default:
			return err
		}
	}
	if err := create(ctx, feeds.fleet, m, feeds, o); err != nil {
		return err
	}
	if err := next.checkOwner(ctx, m, feeds); err != nil {
		return err
	}
	if previous != nil && (m.Cut <= previous.Cut || !m.Time().After(previous.Time())) {
		return adminapi.Errorf(adminapi.Refused, CodeCutLost, "the fleet's clocks are behind the last backup, of %s", timeText(previous.Time())).
			Advise("Wait, or back up into a new folder.")
	}
	return append(next.earlier, m).checkRestorable(ctx, m.Tables)
}

func create(ctx context.Context, f Fleet, m *Manifest, feeds *follower, o Options) error {
	c := &cut{fleet: f, backup: rand.Uint64()}
	m.ID = fmt.Sprintf("%016x", c.backup)
	layout, err := call(ctx, f, MethodLayout, nil)
	if err != nil {
		return err
	}
	if layout.dropUnlistedParts(); len(layout.Parts) == 0 {
		return adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "the fleet has no table yet")
	}
	if layout.Restoring != "" {
		o.Notice(fmt.Sprintf("The restore of backup %s has not finished, so its tables may lack keys.", layout.Restoring))
	}
	if _, err := call(ctx, f, MethodBegin, Named{m.ID}); err != nil {
		return err
	}
	defer c.release(ctx)
	for first := layout; ; { // Each round needs a change of tables, a gap or another move.
		c.parts, m.Files = layout.Parts, nil
		if err = feeds.begin(ctx, layout); err == nil {
			err = c.take(ctx)
		}
		if err == nil {
			r := reader{
				cut: c, feeds: feeds, notice: o.Notice, storedTables: len(storedTables(layout.Tables)),
				pacer: o.pacer(), meter: o.meter("reading"), done: make([]atomic.Bool, len(c.parts)),
			}
			m.Files, err = r.readAll(ctx, m.store)
			m.hasOwnIDs = r.hasOwnIDs.Load()
		}
		if !errors.Is(err, errOtherTables) && !errors.Is(err, errGap) && !hasCode(err, CodeCutLost) {
			m.Feeds, m.Undone = feeds.feeds, feeds.undone()
			m.Cut, m.Tables, m.NewestID, m.Skewed = c.at, c.tables, c.newestID, c.skewed
			if c.ahead > kv.TimeTolerance {
				m.Date = c.at.Add(-c.ahead)
			}
			return err
		}
		later, failure := call(ctx, f, MethodLayout, nil)
		switch {
		case failure != nil:
			return failure
		case later.changedSince(first.Parts, Part.lostWritesSince):
			return errWritesLost
		case !later.hasTablesOf(layout.Parts):
			o.Notice("A table has been dropped, so the backup is starting again without it.")
		case errors.Is(err, errGap):
		case errors.Is(err, errOtherTables):
			o.Notice("A table has just been created, so the backup is taking a later cut.")
		case later.changedSince(layout.Parts, Part.movedSince):
			o.Notice("A span has moved before it was read, so the backup is starting again with a later cut.")
		case !later.hasHomes(layout.Parts):
			o.Notice("A table has been dropped and created again, so the backup is starting again with the new one.")
		default:
			return err
		}
		for _, file := range m.Files {
			if err := m.store.remove(ctx, file.Name); err != nil {
				return err
			}
		}
		layout = later
		layout.dropUnlistedParts()
	}
}

// errWritesLost ends a backup whose next cut could lack writes that were acknowledged before it began.
var errWritesLost = adminapi.Errorf(adminapi.Refused, CodeCutLost, "a span has been failed over or adopted since the backup began, which may have dropped writes").
	Advise("Run the backup again, to copy the fleet as it is now.")

// A reader copies the rows of a cut into files, one for each part.
type reader struct {
	*cut
	feeds        *follower
	storedTables int
	pacer        *pacer
	meter        *meter
	notice       func(string)
	done         []atomic.Bool            // For each part.
	left         map[string]*atomic.Int32 // The parts of each cell that are not done.
	hasOwnIDs    atomic.Bool
}

func (r *reader) unread() (parts []Part) {
	for i, p := range r.parts {
		if !r.done[i].Load() {
			parts = append(parts, p)
		}
	}
	return parts
}

// readAll also returns the files that it has begun, if it fails.
func (r *reader) readAll(ctx context.Context, store Store) ([]File, error) {
	ctx, stop := context.WithCancelCause(ctx)
	var keeper sync.WaitGroup
	keeper.Go(func() { stop(r.keep(ctx, r.unread)) })
	defer keeper.Wait()
	defer stop(nil)

	if err := r.checkTables(ctx); err != nil {
		return nil, err
	}
	if err := r.feeds.readUpTo(ctx, r.at); err != nil {
		return nil, err
	}
	files := make([]File, len(r.parts))
	r.left = map[string]*atomic.Int32{}
	for i, p := range r.parts {
		r.left[p.Cell] = cmp.Or(r.left[p.Cell], new(atomic.Int32))
		r.left[p.Cell].Add(1)
		files[i] = File{Name: fileName(i), Table: p.Table, Cell: p.Cell, First: p.Bounds.First, Last: p.Bounds.Last, LossEpoch: p.LossEpoch}
	}
	if err := store.fill(ctx, r, files); err != nil {
		return files, err
	}
	r.meter.finish()
	return files, r.noteUnconfirmed(ctx, files)
}

// eachPart passes read a cursor at the start of each part, for so many of one cell's parts at a time.
func (r *reader) eachPart(ctx context.Context, atOnce int, read func(ctx context.Context, i int, c *Cursor) error) error {
	return inEachCell(ctx, r.parts, atOnce, func(ctx context.Context, i int) error {
		defer r.done[i].Store(true)
		defer r.left[r.parts[i].Cell].Add(-1)
		feed := feedOf(r.feeds.feeds, r.parts[i].Table)
		onlyIDs := feed != nil && feed.Continues
		return read(ctx, i, &Cursor{Backup: r.backup, At: r.at, Part: r.parts[i], First: r.parts[i].Bounds.First, InOwnIDs: onlyIDs})
	})
}

// count adds to the progress what was read since a cursor's part was as given.
func (r *reader) count(was Part, now *Cursor, rows, bytes int) {
	share := float64(now.Part.Bounds.First-was.Bounds.First) / math.MaxUint64 / float64(r.storedTables)
	if now.InOwnIDs {
		share = 0
		r.hasOwnIDs.Store(true)
	}
	r.meter.add(share, rows, bytes)
}
