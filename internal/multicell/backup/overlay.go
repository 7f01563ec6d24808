package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// An overlay has the last change of each key since its table's rows were copied. A load never replaces a key, so a restore
// must know those first. They can be far more than fits in memory, and are kept in a temporary folder.
type overlay struct {
	dir string
	db  *pebble.DB

	// failed ends at Pebble's first failure to write. It would try again for ever, and hold up every commit and the closing.
	failed     context.Context
	committing atomic.Bool
}

// overlayPageSize is the size at which a page of an overlay's rows ends.
const overlayPageSize = 64 << 10

// quietLogger keeps Pebble's routine messages off the terminal.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func newOverlay(fs vfs.FS) (*overlay, error) {
	dir, err := os.MkdirTemp("", "cellstone-restore-")
	if err != nil {
		return nil, err
	}
	failed, fail := context.WithCancelCause(context.Background())
	listener := &pebble.EventListener{BackgroundError: func(err error) {
		fail(fmt.Errorf("cannot keep the changes in %s; set TMPDIR to a folder with more room: %w", os.TempDir(), err))
	}}
	db, err := pebble.Open(dir, &pebble.Options{DisableWAL: true, MemTableSize: 64 << 20, Logger: quietLogger{pebble.DefaultLogger}, EventListener: listener, FS: fs})
	if err != nil {
		fail(err)
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	return &overlay{dir: dir, db: db, failed: failed}, nil
}

func (o *overlay) close() error {
	if o.failed.Err() != nil || o.committing.Load() {
		return os.RemoveAll(o.dir) // The database goes with the process.
	}
	return errors.Join(o.db.Close(), os.RemoveAll(o.dir))
}

// overlayKey sorts as a range's rows do.
func overlayKey(b []byte, table string, p keyspace.Position, key []byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(append(b, table...), 0), uint64(p)), key...)
}

// apply takes changes in their order. A key that is gone has an empty value.
func (o *overlay) apply(ctx context.Context, table string, changes []changefeed.Change) error {
	batch := o.db.NewBatch()
	var key, value []byte
	for _, c := range changes {
		if key, value = overlayKey(key[:0], table, keyspace.PositionOf(c.Key), c.Key), value[:0]; c.Kind == changefeed.Written {
			value = eval.AppendBackedUp(value, eval.Keyed{Key: c.Key, Row: eval.Row{Value: c.Value, Version: c.Version, Expires: c.Expires}})
		}
		if err := batch.Set(key, value, nil); err != nil {
			return err
		}
	}
	committed := make(chan error, 1)
	o.committing.Store(true)
	go func() { committed <- errors.Join(batch.Commit(pebble.NoSync), batch.Close()) }()
	select {
	case err := <-committed:
		o.committing.Store(false)
		return err
	case <-o.failed.Done():
		return context.Cause(o.failed)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// unchanged returns those of some rows, which are in order, whose keys have no change.
func (o *overlay) unchanged(table string, rows []eval.Keyed) (kept []eval.Keyed, _ error) {
	changed, err := o.db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	var key []byte
	for _, row := range rows {
		if key = overlayKey(key[:0], table, row.Position, row.Key); !changed.SeekGE(key) || !bytes.Equal(changed.Key(), key) {
			if err := changed.Error(); err != nil {
				return nil, errors.Join(err, changed.Close())
			}
			kept = append(kept, row)
		}
	}
	return kept, changed.Close()
}

// read passes to take, a page at a time, the rows that changes have left within a file's positions.
func (o *overlay) read(f *File, take func(block) error) (err error) {
	end := overlayKey(nil, f.Table, f.Last+1, nil)
	if f.Last+1 == 0 {
		end = append([]byte(f.Table), 1)
	}
	changed, err := o.db.NewIter(&pebble.IterOptions{LowerBound: overlayKey(nil, f.Table, f.First, nil), UpperBound: end})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, changed.Close()) }()
	for more := changed.First(); more; {
		var page []byte
		for ; more && len(page) < overlayPageSize; more = changed.Next() {
			value, err := changed.ValueAndErr()
			if err != nil {
				return err
			}
			page = append(page, value...)
		}
		rows, err := eval.ParseBackedUp(page)
		if err == nil {
			err = take(block{rows: rows, size: len(page), encoded: len(page)})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
