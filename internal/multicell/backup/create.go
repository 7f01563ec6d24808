package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

const readsAtOnce = 4 // In one cell.

// Create backs up every table into a folder that is new or empty. If it fails, it
// leaves the folder empty.
func Create(ctx context.Context, f Fleet, dir string, o Options) (*Manifest, error) {
	if err := makeFolder(dir); err != nil {
		return nil, err
	}
	m, err := create(ctx, f, dir, o)
	if err == nil {
		err = m.save(dir)
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(filepath.Join(dir, manifestFile)), os.RemoveAll(filepath.Join(dir, rowsFolder)))
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if _, err := call(ctx, f, MethodEnd, Named{m.ID}); err != nil {
		o.Notice("The backup is whole, but the event log may show only that it began.")
	}
	return m, nil
}

func create(ctx context.Context, f Fleet, dir string, o Options) (*Manifest, error) {
	c := &cut{fleet: f, backup: rand.Uint64()}
	m := &Manifest{ID: fmt.Sprintf("%016x", c.backup)}
	layout, err := call(ctx, f, MethodLayout, nil)
	if err != nil {
		return nil, err
	}
	if len(layout.Parts) == 0 {
		return nil, adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "the fleet has no table yet")
	}
	if layout.Restoring != "" {
		o.Notice(fmt.Sprintf("The restore of backup %s has not finished, so its tables may lack keys.", layout.Restoring))
	}
	if _, err := call(ctx, f, MethodBegin, Named{m.ID}); err != nil {
		return nil, err
	}
	defer c.release(ctx)
	for first := layout; ; { // Each round needs a new table or another move.
		c.parts = layout.Parts
		if err = c.take(ctx); err == nil {
			m.Cut, m.Tables = c.at, layout.Tables
			r := reader{cut: c, dir: dir, tables: len(m.Tables), pacer: o.pacer(), meter: o.meter("reading"), done: make([]atomic.Bool, len(c.parts))}
			m.Files, err = r.readAll(ctx)
		}
		if !errors.Is(err, errNewTable) && !hasCode(err, CodeCutLost) {
			return m, err
		}
		later, failure := call(ctx, f, MethodLayout, nil)
		switch {
		case failure != nil:
			return nil, failure
		case later.changedSince(first.Parts, Part.lostWritesSince):
			return nil, errWritesLost
		case errors.Is(err, errNewTable):
			o.Notice("A table has just been created, so the backup is taking a later cut.")
		case later.changedSince(layout.Parts, Part.movedSince):
			o.Notice("A span has moved before it was read, so the backup is starting again with a later cut.")
		default:
			return nil, err
		}
		if err := emptyRows(dir, len(layout.Parts)); err != nil {
			return nil, err
		}
		layout = later
	}
}

// errWritesLost ends a backup whose next cut could lack writes that were acknowledged before it began.
var errWritesLost = adminapi.Errorf(adminapi.Refused, CodeCutLost, "a span has been failed over or adopted since the backup began, which may have dropped writes").
	Advise("Run the backup again, to copy the fleet as it is now.")

// A reader copies the rows of a cut into files, one for each part.
type reader struct {
	*cut
	dir    string
	tables int
	pacer  *pacer
	meter  *meter
	done   []atomic.Bool // For each part.
}

func (r *reader) unread() (parts []Part) {
	for i, p := range r.parts {
		if !r.done[i].Load() {
			parts = append(parts, p)
		}
	}
	return parts
}

func (r *reader) readAll(ctx context.Context) ([]File, error) {
	ctx, stop := context.WithCancelCause(ctx)
	var keeper sync.WaitGroup
	keeper.Go(func() { stop(r.keep(ctx, r.unread)) })
	defer keeper.Wait()
	defer stop(nil)

	if err := r.checkTables(ctx); err != nil {
		return nil, err
	}
	files := make([]File, len(r.parts))
	err := inEachCell(ctx, r.parts, readsAtOnce, func(ctx context.Context, i int) error {
		p := r.parts[i]
		defer r.done[i].Store(true)
		files[i] = File{Name: fileName(i), Table: p.Table, Cell: p.Cell, First: p.Bounds.First, Last: p.Bounds.Last}
		return files[i].write(r.dir, func(add func([]byte, int) error) error { return r.readPart(ctx, p, add) })
	})
	if err == nil {
		r.meter.finish()
	}
	return files, err
}

func (r *reader) readPart(ctx context.Context, p Part, add func(rows []byte, n int) error) error {
	s := eval.Step{Verb: eval.Read, Backup: r.backup, At: r.at}
	for {
		s.Now = kv.TimestampOf(time.Now())
		reply, err := insist(ctx, r.fleet, p, s)
		if err == nil {
			err = refusal(p, reply.Verdict)
		}
		if err == nil {
			err = add(reply.Data, reply.Rows)
		}
		if err != nil {
			return err
		}
		next := eval.Place{Position: reply.Last + 1}
		if reply.Next != nil {
			next = *reply.Next
		}
		r.meter.add(float64(next.Position-p.Bounds.First)/math.MaxUint64/float64(r.tables), reply.Rows, len(reply.Data))
		if err := sleep(ctx, r.pacer.charge(time.Now(), p.Cell, len(reply.Data), reply.Crowded)); err != nil || reply.Next == nil && reply.Last >= p.Bounds.Last {
			return err
		}
		p.Bounds.First, s.Key = next.Position, next.Key
	}
}
