package backup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// An overlay has the last change of each key since its table's rows were copied. A load never replaces a key, so a restore
// must know those first. They can be far more than fits in memory, and are kept in a temporary folder.
type overlay struct {
	dir string
	db  *pebble.DB
}

// overlayPageSize is the size at which a page of an overlay's rows ends.
const overlayPageSize = 64 << 10

// quietLogger keeps Pebble's routine messages off the terminal.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func newOverlay() (*overlay, error) {
	dir, err := os.MkdirTemp("", "cellstone-restore-")
	if err != nil {
		return nil, err
	}
	db, err := pebble.Open(dir, &pebble.Options{DisableWAL: true, MemTableSize: 64 << 20, Logger: quietLogger{pebble.DefaultLogger}})
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	return &overlay{dir, db}, nil
}

func (o *overlay) close() error { return errors.Join(o.db.Close(), os.RemoveAll(o.dir)) }

// overlayKey sorts as a range's rows do.
func overlayKey(b []byte, table string, p keyspace.Position, key []byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(append(b, table...), 0), uint64(p)), key...)
}

// apply takes changes in their order. A key that is gone has an empty value.
func (o *overlay) apply(table string, changes []changefeed.Change) error {
	batch := o.db.NewBatch()
	defer batch.Close()
	var key, value []byte
	for _, c := range changes {
		if key, value = overlayKey(key[:0], table, keyspace.PositionOf(c.Key), c.Key), value[:0]; c.Kind == changefeed.Written {
			value = eval.AppendBackedUp(value, eval.Keyed{Key: c.Key, Row: eval.Row{Value: c.Value, Version: c.Version, Expires: c.Expires}})
		}
		if err := batch.Set(key, value, nil); err != nil {
			return err
		}
	}
	return batch.Commit(pebble.NoSync)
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
