package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

const (
	loadsAtOnce = 16 // Files. Each fills one range at a time.

	// A step that fails has the layout fetched again, unless it is this fresh.
	layoutLasts = time.Second

	// A healthy standby has a write within a second, so only a longer wait is worth a notice.
	mentionStandbysAfter = 3 * time.Second

	// A standby whose cell has been failed over may never return, and a small fleet has no cell to replace it. It is
	// waited for only while it advances.
	failedStandbyPatience = 3 * time.Second

	// samplesAtOnce bounds the reads of one step, and so how long it holds up its node.
	samplesAtOnce = 32
)

// A loading is one file, and where its rows have been stored.
type loading struct {
	source
	homes  []Part           // Each begins at the first row that went there.
	fences map[string]fence // Of the range that it is filling in each stored table.

	// samples has one row, without its value, from each log entry that has stored some. A range has lost either all the
	// rows of an entry or none.
	samples map[string][]eval.Keyed // By the table that stores them.
	lost    bool                    // A sample is gone.

	kept int64 // See Restore.Kept.
}

// loadAll returns once every row is in its present home, and in that home's standby if it can have one.
//
// A failover drops rows that the old home had acknowledged. So after each pass, the files that went to a copy which is no
// longer a home are loaded again. That is safe, because a load never replaces a key. The standbys are waited for first:
// a failover that the last check of the homes comes too early to see then keeps every row.
//
// A home also loses rows if an operator trusts a disk that was behind, or puts disks back. That does not show in the
// layout, so a sample of each file's rows is read back as well.
func (r *Restore) loadAll(ctx context.Context) error {
	layout, err := call(ctx, r.fleet, MethodLayout, nil)
	if err != nil {
		return err
	}
	r.layout = layout
	if r.destinations, err = r.destinationsIn(layout); err != nil {
		return err
	}
	if err := r.beginFills(ctx); err != nil {
		return err
	}
	if err := r.disownIDsOnce(ctx); err != nil {
		return err
	}
	var files []*loading
	for _, s := range r.moment.sources {
		files = append(files, &loading{source: s})
	}
	for due := files; ; {
		told, err := r.forgetDatedIDs(ctx)
		if err != nil {
			return err
		}
		if err := r.loadFiles(ctx, due); err != nil {
			return err
		}
		if err := r.awaitStandbys(ctx, told); err != nil {
			return err
		}
		err = each(ctx, len(files), loadsAtOnce, func(ctx context.Context, i int) error {
			for table := range files[i].samples {
				if err := r.findSamples(ctx, files[i], table); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		layout, err := call(ctx, r.fleet, MethodLayout, nil)
		if err != nil {
			return err
		}
		r.layout = layout
		due = slices.DeleteFunc(slices.Clone(files), func(f *loading) bool { return !f.lost && layout.hasHomes(f.homes) })
		if len(due) == 0 && layout.hasHomes(told) {
			for _, f := range files {
				r.Kept += f.kept
			}
			return nil
		}
		r.options.Notice("A span has changed its home or gone back, which may have dropped keys, so those are being loaded again.")
	}
}

// forgetDatedIDs tells every range of the tables that it has no record of the backup's dated request IDs, so that it applies
// no retry of one. It returns the homes that it has told, which cover the tables.
func (r *Restore) forgetDatedIDs(ctx context.Context) ([]Part, error) {
	parts := r.destinations.partsIn(r.layout)
	homes := make([]loading, len(parts))
	forget := eval.Step{Verb: eval.Forget, At: cmp.Or(r.Manifest.NewestID, r.Manifest.Cut)}
	if r.options.nameOf(r.options.only()) != r.options.only() {
		forget.At = 0 // No retry goes to the new name, and its group may be in use.
	}
	err := inEachCell(ctx, parts, visitsAtOnce, func(ctx context.Context, i int) error {
		return r.pageThrough(ctx, parts[i], forget, func(home Part, _ eval.Report) error {
			homes[i].noteHome(home)
			return nil
		})
	})
	var told []Part
	for _, h := range homes {
		told = append(told, h.homes...)
	}
	return told, err
}

// hasHomes reports whether all the positions of some parts are still served by the same copies.
func (l *Layout) hasHomes(parts []Part) bool {
	return !l.changedSince(parts, func(now, was Part) bool { return !now.sameCopy(was) })
}

func (r *Restore) loadFiles(ctx context.Context, files []*loading) error {
	pacer, meter := r.options.pacer(), r.options.meter("restoring")
	var size int64
	for _, f := range files {
		size += f.Size
	}
	err := each(ctx, len(files), loadsAtOnce, func(ctx context.Context, i int) error {
		f := files[i]
		*f = loading{source: f.source, fences: map[string]fence{}, samples: map[string][]eval.Keyed{}}
		return f.read(ctx, func(b block) error {
			for table, rows := range r.destinations.sort(f.Table, b.rows) {
				if err := r.load(ctx, f, table, rows, pacer); err != nil {
					return err
				}
			}
			meter.add(float64(b.size)/float64(max(1, size)), b.keys(), b.encoded)
			return nil
		})
	})
	if err == nil {
		meter.finish()
	}
	return err
}

// load offers rows to the range of the first, which takes as many as are its own.
func (r *Restore) load(ctx context.Context, f *loading, table string, rows []eval.Keyed, pacer *pacer) error {
	for len(rows) > 0 {
		var encoded []byte
		held := f.fences[table]
		p, reply, err := r.fencedStep(ctx, table, rows[0].Position, eval.Step{Verb: eval.Load, AtLeast: r.Manifest.Cut, NeedsFill: r.claim.Run != 0}, &held, func() []byte {
			encoded = nil
			for _, row := range rows {
				if encoded = eval.AppendBackedUp(encoded, row); row.Position > held.Last {
					break // It only asks for a fence.
				}
			}
			return encoded
		})
		if err != nil {
			return err
		}
		f.fences[table] = held
		if err := sleep(ctx, pacer.charge(time.Now(), p.Cell, len(encoded), reply.Crowded)); err != nil {
			return err
		}
		f.noteHome(p)
		f.kept += int64(reply.Differing)
		first := 0
		for _, end := range append(reply.Breaks, reply.Rows) {
			f.noteSample(table, rows[first:end])
			first = end
		}
		rows = rows[reply.Rows:]
	}
	return nil
}

func (f *loading) noteHome(p Part) {
	covers := func(known Part) bool {
		return known.sameCopy(p) && known.Bounds.First <= p.Bounds.First && p.Bounds.Last <= known.Bounds.Last
	}
	if !slices.ContainsFunc(f.homes, covers) {
		f.homes = append(f.homes, p)
	}
}

// noteSample takes the rows of one log entry. It keeps the one that expires last, since an expired row shows nothing.
func (f *loading) noteSample(table string, rows []eval.Keyed) {
	if len(rows) == 0 {
		return
	}
	row := slices.MaxFunc(rows, func(a, b eval.Keyed) int {
		return cmp.Compare(cmp.Or(a.Expires, math.MaxInt64), cmp.Or(b.Expires, math.MaxInt64))
	})
	sample := eval.Keyed{Position: row.Position, Key: bytes.Clone(row.Key), Row: eval.Row{Expires: row.Expires}}
	if row.IsOwnID() {
		sample.Value = bytes.Clone(row.Value)
	}
	f.samples[table] = append(f.samples[table], sample)
}

// findSamples sets f.lost if the fleet lacks one of a file's samples.
func (r *Restore) findSamples(ctx context.Context, f *loading, table string) error {
	for rest := f.samples[table]; len(rest) > 0 && !f.lost; {
		var encoded []byte
		for _, row := range rest[:min(len(rest), samplesAtOnce)] {
			encoded = eval.AppendBackedUp(encoded, row)
		}
		_, reply, err := r.stepAt(ctx, table, rest[0].Position, eval.Step{Verb: eval.Find}, encoded)
		if err != nil {
			return err
		}
		f.lost = reply.Lacks
		rest = rest[reply.Rows:]
	}
	return nil
}

// awaitStandbys returns once the standby of every range of some parts has what its home has.
func (r *Restore) awaitStandbys(ctx context.Context, parts []Part) error {
	if r.layout.Alone {
		return nil
	}
	parts = slices.DeleteFunc(slices.Clone(parts), func(p Part) bool {
		i := indexOf(r.layout.Tables, p.Table)
		return i >= 0 && r.layout.Tables[i].NoStandby
	})
	slow := time.AfterFunc(mentionStandbysAfter, func() {
		r.options.Notice("The restore is waiting for the standbys to have what it has written.")
	})
	defer slow.Stop()
	return inEachCell(ctx, parts, visitsAtOnce, func(ctx context.Context, i int) error {
		for first := parts[i].Bounds.First; ; {
			last, err := r.awaitStandby(ctx, parts[i].Table, first)
			if err != nil || last >= parts[i].Bounds.Last {
				return err
			}
			first = last + 1
		}
	})
}

// awaitStandby waits for the standby of the range at a position, for as long as that standby makes progress.
// It returns the last position that this covers.
func (r *Restore) awaitStandby(ctx context.Context, table string, at keyspace.Position) (keyspace.Position, error) {
	_, before, err := r.stepAt(ctx, table, at, eval.Step{Verb: eval.Look}, nil)
	if err != nil {
		return 0, err
	}
	copied := before.Copied
	advanced := time.Now()
	for {
		_, reply, err := r.stepAt(ctx, table, at, eval.Step{Verb: eval.Confirm, At: before.Clock}, nil)
		last := min(before.Last, reply.Last)
		if err != nil || reply.Verdict == eval.Done {
			return last, err
		}
		if reply.Copied > copied {
			copied = reply.Copied
			advanced = time.Now()
		}
		p, err := r.locate(ctx, table, at, true) // A failover may have changed the home, or written the standby off.
		switch stalled := time.Since(advanced); {
		case err != nil:
			return 0, err
		case p.StandbyFailed && stalled > failedStandbyPatience:
			r.noteLoneKeys("its standby's cell has been failed over")
			return last, nil
		case p.NoStandbyCell:
			r.noteLoneKeys("no other cell may hold a standby for them")
			return last, nil
		case stalled > patience:
			return 0, adminapi.Errorf(adminapi.Refused, CodeUnavailable,
				"%v, has no standby with the restored keys, and none has advanced for %v", p, patience)
		}
		if err := sleep(ctx, retryAfter); err != nil {
			return 0, err
		}
	}
}

func (r *Restore) noteLoneKeys(why string) {
	r.mentionLoneKeys.Do(func() { r.options.Notice("Some restored keys are only in their home, because " + why + ".") })
}

// stepAt takes a step wherever a position's home is by now.
func (r *Restore) stepAt(ctx context.Context, table string, at keyspace.Position, s eval.Step, rows []byte) (Part, StepReply, error) {
	return r.attemptAt(ctx, table, at, func(ctx context.Context, p Part) (StepReply, error) { return step(ctx, r.fleet, p, s, rows) })
}

func (r *Restore) attemptAt(ctx context.Context, table string, at keyspace.Position, attempt func(context.Context, Part) (StepReply, error)) (p Part, reply StepReply, err error) {
	err = persist(ctx, r.fleet, "table "+table, func(ctx context.Context) error {
		if p, err = r.locate(ctx, table, at, err != nil); err == nil {
			reply, err = attempt(ctx, p)
		}
		return err
	})
	return p, reply, err
}

func (r *Restore) locate(ctx context.Context, table string, at keyspace.Position, doubted bool) (Part, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if doubted && time.Since(r.learned) > layoutLasts {
		var layout Layout
		if r.fleet.Call(ctx, MethodLayout.Name, nil, &layout) == nil { // If not, the old one may still do.
			r.layout = layout
		}
		r.learned = time.Now()
	}
	p, ok := r.layout.partAt(table, at)
	if r.layout.LastRestored > r.claim.LastRestored && r.destinations.tables != nil {
		return p, ErrEnded // The table may have been dropped since.
	} else if !ok {
		return p, fmt.Errorf("table %s has no home yet", table)
	}
	return p, nil
}
