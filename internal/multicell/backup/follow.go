package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// MethodChanges reads one page of a feed, with the changes that consumers are not shown.
var MethodChanges = adminapi.Declare[ChangesRequest, ChangesReply]("backup-changes", adminapi.NeedBackup).Internal()

// A ChangesRequest has a cursor of one part, and the home of the position that it asks for.
type ChangesRequest struct {
	Home   Part   `json:"home"`
	Cursor string `json:"cursor"`
}

// A ChangesReply has the range's answer.
type ChangesReply struct {
	Answer []byte `json:"answer"`
}

// Command returns the read that a request stands for.
func (r ChangesRequest) Command() (kv.Command, error) {
	cursor, err := changefeed.ParseCursor(r.Cursor)
	if err != nil || len(cursor) != 1 {
		return kv.Command{}, adminapi.Errorf(adminapi.Invalid, "bad_request", "the request needs a cursor of one part")
	}
	return kv.Command{Table: r.Home.Bounds.Table, Ops: []kv.Op{cursor[0].RequestAll()}, Batch: true}, nil
}

const feedPartsAtOnce = 16

// errGap says that a backup must start again, because it cannot use a table's feed as it meant to.
var errGap = errors.New("a feed has a gap")

// errRowsUndone is a kind of gap.
var errRowsUndone = errors.New("a failover has dropped writes that its last full copy holds")

// errRevived is another. A failover to a copy from before an adoption brings back writes that the cursor has passed.
var errRevived = fmt.Errorf("%w, because a failover has gone back to before an earlier loss", changefeed.ErrTooOld)

// A follower reads the feeds for one backup. It outlasts the cuts that the backup gives up.
type follower struct {
	fleet    Fleet
	store    Store
	pacer    *pacer
	previous *Manifest // Nil if the backup adds to none.

	layout Layout
	feeds  []Feed
	files  atomic.Int64 // That have been written.

	// suffix ends the names of one cut's files. A bucket may carry out a request long after its sender has given up, so no name is used twice.
	suffix string

	mu       sync.Mutex
	gaps     map[string]error // Why a table cannot go on from the previous backup.
	unusable map[string]bool  // Not even a new cursor has worked.
}

// begin finds where to read each feed from. It must come after the layout was fetched, and before the cut is taken.
func (f *follower) begin(ctx context.Context, layout Layout) error {
	for ; f.files.Load() > 0; f.files.Add(-1) {
		if err := f.store.remove(ctx, f.fileName(f.files.Load())); err != nil {
			return err
		}
	}
	f.layout, f.feeds, f.suffix = layout, nil, fmt.Sprintf("-%016x", rand.Uint64())
	for _, spec := range layout.Tables {
		table := spec.StoredIn()
		if spec.Feed == 0 || f.unusable[table] || feedOf(f.feeds, table) != nil {
			continue
		}
		feed := Feed{Table: table}
		if f.previous != nil && f.gaps[table] == nil && feedOf(f.previous.Feeds, table) != nil {
			last := feedOf(f.previous.Feeds, table)
			feed.Cursor, feed.InRows, feed.Continues = last.Cursor, last.InRows, true
		}
		f.feeds = append(f.feeds, feed)
	}
	return f.eachFeed(ctx, func(ctx context.Context, feed *Feed) error {
		if feed.Continues {
			return nil
		}
		return f.open(ctx, feed)
	})
}

func (f *follower) fileName(i int64) string {
	return fmt.Sprintf("%s/changes-%06d%s", rowsFolder, i, f.suffix)
}

func feedOf(feeds []Feed, table string) *Feed {
	if i := slices.IndexFunc(feeds, func(f Feed) bool { return f.Table == table }); i >= 0 {
		return &feeds[i]
	}
	return nil
}

// eachFeed goes on after a gap, so that one more cut is enough for any number of them.
func (f *follower) eachFeed(ctx context.Context, work func(context.Context, *Feed) error) error {
	var foundGap atomic.Bool
	err := each(ctx, len(f.feeds), readsAtOnce, func(ctx context.Context, i int) error {
		feed := &f.feeds[i]
		err := work(ctx, feed)
		if !errors.Is(err, changefeed.ErrTooOld) && !errors.Is(err, changefeed.ErrNoFeed) && !errors.Is(err, errRowsUndone) {
			return err
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		if foundGap.Store(true); feed.Continues {
			f.gaps[feed.Table] = err
		} else {
			f.unusable[feed.Table] = true
		}
		return nil
	})
	if err == nil && foundGap.Load() {
		return errGap
	}
	return err
}

// open gives a feed a cursor at its present end.
func (f *follower) open(ctx context.Context, feed *Feed) error {
	ranges := slices.DeleteFunc(slices.Clone(f.layout.Parts), func(p Part) bool { return p.Table != feed.Table })
	begun := make([]changefeed.Cursor, len(ranges))
	err := each(ctx, len(ranges), visitsAtOnce, func(ctx context.Context, i int) error {
		for rest := changefeed.Start(kv.Segment{First: ranges[i].Bounds.First, Last: ranges[i].Bounds.Last}, false); len(rest) > 0; {
			page, err := f.advance(ctx, feed.Table, rest[0])
			if err != nil {
				return err
			}
			last := len(page.Parts) - 1
			begun[i], rest = append(begun[i], page.Parts[last]), page.Parts[:last]
		}
		return nil
	})
	feed.Cursor = slices.Concat(begun...).String()
	return err
}

func (f *follower) advance(ctx context.Context, table string, p changefeed.Part) (changefeed.Page, error) {
	home, ok := f.layout.partAt(table, p.Position())
	if !ok {
		return changefeed.Page{}, fmt.Errorf("table %s has no home for the position %016x", table, p.Position())
	}
	var reply ChangesReply
	err := insistAt(ctx, f.fleet, home, func(ctx context.Context) error {
		return f.fleet.Call(ctx, MethodChanges.Name, ChangesRequest{Home: home, Cursor: changefeed.Cursor{p}.String()}, &reply)
	})
	if err == nil {
		err = sleep(ctx, f.pacer.charge(time.Now(), home.Cell, len(reply.Answer), false))
	}
	if err != nil {
		return changefeed.Page{}, err
	}
	return p.Advance(&kv.Result{Items: []kv.Item{{Value: reply.Answer}}})
}

// readUpTo stores the changes up to a cut, which every range must have passed. It must come before the rows are read: the
// cursors then know every write that those hold, so the next backup is told if a failover has dropped one.
func (f *follower) readUpTo(ctx context.Context, cut kv.Timestamp) error {
	return f.eachFeed(ctx, func(ctx context.Context, feed *Feed) error {
		cursor, err := changefeed.ParseCursor(feed.Cursor)
		if err != nil {
			return err
		}
		parts := make([]partReader, len(cursor))
		err = each(ctx, len(parts), feedPartsAtOnce, func(ctx context.Context, i int) error {
			parts[i] = partReader{follower: f, feed: feed, cut: cut}
			return parts[i].read(ctx, cursor[i])
		})
		if err != nil {
			return err
		}
		cursor = nil
		for _, p := range parts {
			cursor, feed.Files = append(cursor, p.reached...), append(feed.Files, p.written...)
			if !feed.Continues {
				feed.InRows = append(feed.InRows, p.inRows)
			}
		}
		feed.Cursor = cursor.String()
		return nil
	})
}

// A partReader reads one part of a cursor, and those that it divides into.
type partReader struct {
	*follower
	feed *Feed
	cut  kv.Timestamp

	reached changefeed.Cursor
	inRows  NewestWrite
	written []ChangeFile
	pending []byte
	changes int64 // In pending.
}

func (r *partReader) read(ctx context.Context, from changefeed.Part) error {
	r.inRows = NewestWrite{First: from.Segment().First, Last: from.Segment().Last, Version: from.After().Clock}
	for rest := (changefeed.Cursor{from}); len(rest) > 0; {
		page, err := r.advance(ctx, r.feed.Table, rest[len(rest)-1])
		if err == nil && page.Dropped != nil {
			err = r.noteDropped(ctx, droppedOf(page.Dropped))
		}
		if err != nil {
			return err
		}
		rest = append(rest[:len(rest)-1], page.Parts...)
		if passed := r.add(page.Changes); passed || page.CaughtUp {
			rest, r.reached = rest[:len(rest)-1], append(r.reached, rest[len(rest)-1])
		}
		if len(r.pending) >= changeFileSize {
			if err := r.flush(ctx); err != nil {
				return err
			}
		}
	}
	return r.flush(ctx)
}

// add reports whether the changes go beyond the cut.
func (r *partReader) add(changes []changefeed.Change) (passed bool) {
	for i := range changes {
		c := &changes[i]
		if passed = passed || c.Version > r.cut; c.Version > r.cut || r.feed.Continues {
			r.pending, r.changes = appendChange(r.pending, c), r.changes+1
		} else {
			r.inRows.Version = max(r.inRows.Version, c.Version)
		}
	}
	return passed
}

func (r *partReader) noteDropped(ctx context.Context, d *Dropped) error {
	if !r.feed.Continues || d.reaches(r.feed.InRows) {
		return errRowsUndone
	}
	if r.previous.hadLossAfter(r.feed.Table, d) {
		return errRevived
	}
	err := r.flush(ctx)
	r.written = append(r.written, ChangeFile{Dropped: d})
	return err
}

func (r *partReader) flush(ctx context.Context) error {
	if r.changes == 0 {
		return nil
	}
	file := ChangeFile{Name: r.fileName(r.files.Add(1)), Changes: r.changes}
	err := file.write(ctx, r.store, r.pending)
	r.written, r.pending, r.changes = append(r.written, file), r.pending[:0], 0
	return err
}

// knewACursor reports whether any feed has recognized the cursor of the previous backup.
func (f *follower) knewACursor() bool {
	for _, gap := range f.gaps {
		if !errors.Is(gap, changefeed.ErrOtherFeed) && !errors.Is(gap, changefeed.ErrNoFeed) {
			return true
		}
	}
	return slices.ContainsFunc(f.feeds, func(feed Feed) bool { return feed.Continues })
}

// undone returns the tables whose last full copy holds writes that have since been dropped.
func (f *follower) undone() (tables []string) {
	for table, gap := range f.gaps {
		if errors.Is(gap, errRowsUndone) {
			tables = append(tables, table)
		}
	}
	slices.Sort(tables)
	return tables
}

// explain says why an increment has copied some tables in full.
func (f *follower) explain(m *Manifest, notice func(string)) {
	var feedless []string
	for _, spec := range m.Tables {
		switch table := spec.StoredIn(); {
		case m.continues(table):
		case f.gaps[table] != nil:
			notice(fmt.Sprintf("Table %s got a full backup, since its feed has a gap: %v.", spec.Name, f.gaps[table]))
		case spec.Feed == 0:
			feedless = append(feedless, spec.Name)
		case f.previous != nil:
			notice(fmt.Sprintf("Table %s got a full backup, since it or its feed is newer than the last backup.", spec.Name))
		}
	}
	if m.Previous == nil {
		notice("There was no backup to add to, so this is a full backup.")
	}
	if len(feedless) > 0 {
		notice(fmt.Sprintf("A table with no feed gets a full backup each time, and can be restored only as it was then: %s. See --feed in `cellstone table alter` and `inventory alter`.", someOf(feedless)))
	}
}
