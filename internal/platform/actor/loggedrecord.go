package actor

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/golang/snappy"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// Loggable is a value that can be stored as a series of changes of type C, from its zero value on.
type Loggable[T, C any] interface {
	ChangesTo(next T) C
	With(changes C) (T, error) // It must leave the receiver as it is.
}

// A LoggedRecord is a Record for a value that is large, and changes a little at a time.
//
// The record's own row only says which rows beside it hold a log of changes. A save appends to the log, and takes effect when
// the record's row is written. So it is atomic however many rows it takes. See journal/3501-the-map-as-changes.md.
type LoggedRecord[T Loggable[T, C], C any] struct {
	*Record[logHead]
	Value T // As stored.
}

type logHead struct {
	Log logExtent `json:"log"`
}

// A logExtent says where a log is. Its rows are numbered, and their values together are a series of entries.
type logExtent struct {
	Stale uint64 `json:"stale"` // The rows from here up to First have yet to be deleted.
	First uint64 `json:"first"`
	Next  uint64 `json:"next"`

	Base     int    `json:"base"` // The bytes of the first entry, which has the whole value.
	Size     int    `json:"size"`
	Checksum uint32 `json:"checksum"`
}

const (
	maxLogRow = kv.MaxValueSize / 2

	// A log begins again once its changes outweigh both its first entry and minLogChanges, or once it has maxLogRows rows.
	// That bounds the time to read it.
	minLogChanges = 32 << 10
	maxLogRows    = 256

	deletesPerSave = kv.MaxOps / 2
)

// ClaimLogged is Claim for a LoggedRecord. The key must have a tag in braces. If its row holds a value that a Record has
// saved, that becomes the first entry of a log.
func ClaimLogged[T Loggable[T, C], C any](t *Task, cell string, table keyspace.TableID, key string, format int, nonce uint64) (*LoggedRecord[T, C], error) {
	r := &LoggedRecord[T, C]{Record: newRecord[logHead](cell, table, key, format, nonce)}
	rows, err := r.readRows(t)
	if err != nil {
		return nil, err
	}
	if err := r.read(rows[key], &r.Record.Value, &r.Value); err != nil {
		return nil, err
	}
	if r.Record.Value.Log.Next == 0 {
		return r, r.Save(t, r.Value)
	}
	if err := r.replay(rows); err != nil {
		return nil, fmt.Errorf("reading the log of %s: %w", key, err)
	}
	return r, r.Record.Save(t, r.Record.Value)
}

// Save stores a new value. Saves must not overlap.
func (r *LoggedRecord[T, C]) Save(t *Task, value T) error {
	log, entry := r.Record.Value.Log, encodeEntry(r.Value.ChangesTo(value))
	if log.Next == 0 || log.Size-log.Base > max(log.Base, minLogChanges) || log.Next-log.First >= maxLogRows {
		var zero T
		entry = encodeEntry(zero.ChangesTo(value))
		log = logExtent{Stale: log.Stale, First: log.Next, Next: log.Next, Base: len(entry)}
	}
	log.Size, log.Checksum = log.Size+len(entry), codec.Checksum(log.Checksum, entry)
	var ops []kv.Op
	for part := range slices.Chunk(entry, maxLogRow) {
		if ops != nil { // All parts but the last go first. Nobody reads them until the record's row counts them.
			if err := r.Beside(t, ops...); err != nil {
				return err
			}
		}
		ops = []kv.Op{{Kind: kv.Put, Key: r.rowKey(log.Next), Value: part}}
		log.Next++
	}
	for ; log.Stale < log.First && len(ops) <= deletesPerSave; log.Stale++ {
		ops = append(ops, kv.Op{Kind: kv.Delete, Key: r.rowKey(log.Stale)})
	}
	err := r.Record.Save(t, logHead{log}, ops...)
	if err == nil {
		r.Value = value
	}
	return err
}

func encodeEntry(changes any) []byte {
	return codec.AppendBytes(nil, snappy.Encode(nil, encode(changes)))
}

func (r *LoggedRecord[T, C]) rowKey(n uint64) []byte { return fmt.Appendf(nil, "%s/%016x", r.key, n) }

// readRows returns the record's row and those of its log.
func (r *LoggedRecord[T, C]) readRows(t *Task) (map[string]kv.Item, error) {
	rows := map[string]kv.Item{}
	for scan := (kv.Op{Kind: kv.Scan, Key: r.key, Limit: kv.MaxScanLimit}); ; {
		page := r.send(t, scan)
		if page.Code != kv.OK {
			return nil, fmt.Errorf("%w: %v %s", ErrDeposed, page.Code, page.Detail)
		}
		for _, row := range page.Items {
			rows[string(row.Key)], scan.After = row, row.Key
		}
		if !page.More {
			return rows, nil
		}
	}
}

func (r *LoggedRecord[T, C]) replay(rows map[string]kv.Item) (err error) {
	log := r.Record.Value.Log
	var entries []byte
	for n := log.First; n < log.Next; n++ {
		entries = append(entries, rows[string(r.rowKey(n))].Value...)
	}
	if len(entries) != log.Size || codec.Checksum(0, entries) != log.Checksum {
		return errors.New("its rows do not match their checksum, as happens if their last owner is still writing")
	}
	for reader := codec.NewReader(entries); err == nil && reader.More(); {
		err = r.applyEntry(reader.Bytes())
	}
	return err
}

func (r *LoggedRecord[T, C]) applyEntry(entry []byte) error {
	text, err := snappy.Decode(nil, entry)
	if err != nil {
		return err
	}
	var changes C
	if err := json.Unmarshal(text, &changes); err != nil {
		return err
	}
	r.Value, err = r.Value.With(changes)
	return err
}
