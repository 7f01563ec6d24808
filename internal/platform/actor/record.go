package actor

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/golang/snappy"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// ErrDeposed reports that an agent can no longer be sure that what it knows is
// what is stored. It must return; if its node still leads, a new one starts.
var ErrDeposed = errors.New("the agent has lost its record")

// ErrDiskFull comes with ErrDeposed if the write was refused for lack of disk space.
var ErrDiskFull = errors.New("its disks are nearly full")

// ErrUnconfirmed reports that an agent could not read its record just now.
var ErrUnconfirmed = errors.New("the agent cannot reach its record")

// A Record is an agent's durable state: one row, which it changes only if nobody
// else has. Two agents at one address therefore do no harm.
type Record[T any] struct {
	Value T // As stored.

	cell    string
	table   keyspace.TableID
	key     []byte
	format  int
	owner   []byte // Random, and the start of the row.
	version kv.Version
	lost    bool

	needsWarmth bool // See RequireWarmth.
	cold        bool
	reopenings  uint32

	disksExhausted bool
}

// Claim reads a record, or starts from T's zero, and writes it back, which
// fails every later write of its last owner. Nonce must be random.
//
// T must be a struct. The row has its fields, and "format". Claim fails, and writes nothing, if the stored format is later than
// the one given, because T may lack some of those fields. So raise the format when T gains a field that must not be dropped.
func Claim[T any](t *Task, cell string, table keyspace.TableID, key string, format int, nonce uint64) (*Record[T], error) {
	r := &Record[T]{cell: cell, table: table, key: []byte(key), format: format, owner: codec.AppendWord(nil, nonce)}
	item, err := r.exec(t, kv.Op{Kind: kv.Get, Key: r.key})
	if err != nil {
		return nil, err
	}
	if r.version = item.Version; item.Found {
		if err := r.decode(item.Value); err != nil {
			return nil, fmt.Errorf("reading %s: %w", key, err)
		}
	}
	return r, r.Save(t, r.Value)
}

func (r *Record[T]) decode(row []byte) error {
	text, err := snappy.Decode(nil, row[min(len(r.owner), len(row)):])
	if err != nil {
		return err
	}
	var stored struct {
		Format int `json:"format"` // Zero if the row is from before its record had a number.
	}
	if err := json.Unmarshal(text, &stored); err != nil {
		return err
	}
	if stored.Format > r.format {
		return fmt.Errorf("it has format %d, and this version reads up to %d; nothing was changed", stored.Format, r.format)
	}
	return json.Unmarshal(text, &r.Value)
}

func (r *Record[T]) encode(value T) (row []byte) {
	fields, isObject := bytes.CutPrefix(encode(value), []byte("{"))
	if !isObject {
		panic(fmt.Sprintf("actor: a record of %T is no JSON object", value))
	}
	text := fmt.Appendf(nil, `{"format":%d`, r.format)
	if string(fields) != "}" {
		text = append(text, ',')
	}
	return append(bytes.Clone(r.owner), snappy.Encode(nil, append(text, fields...))...)
}

// Save stores a new value, together with any other writes on the record's tag.
// Saves must not overlap.
func (r *Record[T]) Save(t *Task, value T, with ...kv.Op) error {
	put := kv.Op{Kind: kv.Put, Key: r.key, If: r.unchanged(), Value: r.encode(value)}
	item, err := r.exec(t, append([]kv.Op{put}, with...)...)
	if err == nil {
		r.Value, r.version = value, item.Version
	}
	return err
}

// Beside makes writes on the record's tag, if the record is still ours.
func (r *Record[T]) Beside(t *Task, ops ...kv.Op) error {
	_, err := r.exec(t, append([]kv.Op{{Kind: kv.Check, Key: r.key, If: r.unchanged()}}, ops...)...)
	return err
}

// Delete removes the record, together with any other writes on its tag.
func (r *Record[T]) Delete(t *Task, with ...kv.Op) error {
	_, err := r.exec(t, append([]kv.Op{{Kind: kv.Delete, Key: r.key, If: r.unchanged()}}, with...)...)
	r.lost = true
	return err
}

// Confirm returns nil if, at some moment during the call, the record was still
// ours. Nobody else can then have stored anything that Value lacks.
//
// A read that gets no answer changes nothing, so it deposes nobody. Otherwise a cell
// that is merely slow would keep losing its leases and streams, and starting them again.
func (r *Record[T]) Confirm(t *Task) error {
	if r.lost {
		return ErrDeposed
	}
	result := r.send(t, kv.Op{Kind: kv.Get, Key: r.key})
	if result.Code != kv.OK {
		return fmt.Errorf("%w: %v %s", ErrUnconfirmed, result.Code, result.Detail)
	}
	r.disksExhausted = result.DisksExhausted
	if r.lost = r.lost || !bytes.HasPrefix(result.Items[0].Value, r.owner); r.lost {
		return ErrDeposed
	}
	return nil
}

// RequireWarmth makes any later call lose the record if it finds that the range is cold, or has been since. Old disks may
// name this owner, although it has been deposed since they were copied.
func (r *Record[T]) RequireWarmth() { r.needsWarmth = true }

// Warmth returns kv.Result.Cold and kv.Result.Reopenings of the last call that succeeded.
func (r *Record[T]) Warmth() (cold bool, reopenings uint32) { return r.cold, r.reopenings }

func (r *Record[T]) send(t *Task, ops ...kv.Op) kv.Result {
	needsWarmth := r.needsWarmth // An earlier call may yet return what it found before the range was warm.
	result := t.Exec(r.cell, kv.Command{Table: r.table, Ops: ops}, Timeout)
	switch ok := result.Code == kv.OK; {
	case needsWarmth:
		r.lost = r.lost || result.Cold || ok && result.Reopenings != r.reopenings
	case ok && !r.needsWarmth:
		r.cold, r.reopenings = result.Cold, result.Reopenings
	}
	return result
}

// Lost reports whether any call has ended in ErrDeposed.
func (r *Record[T]) Lost() bool { return r.lost }

// DisksExhausted returns kv.Result.DisksExhausted of the last call that succeeded.
func (r *Record[T]) DisksExhausted() bool { return r.disksExhausted }

func (r *Record[T]) unchanged() kv.Condition {
	if r.version == 0 {
		return kv.Condition{Test: kv.IfAbsent}
	}
	return kv.Condition{Test: kv.IfVersion, Version: r.version}
}

func (r *Record[T]) exec(t *Task, ops ...kv.Op) (kv.Item, error) {
	if r.lost {
		return kv.Item{}, ErrDeposed
	}
	result := r.send(t, ops...)
	if result.Code == kv.DiskFull {
		r.lost = true
		return kv.Item{}, fmt.Errorf("%w: %w", ErrDeposed, ErrDiskFull)
	}
	if result.Code != kv.OK {
		r.lost = true
		return kv.Item{}, fmt.Errorf("%w: %v %s", ErrDeposed, result.Code, result.Detail)
	}
	if r.lost && (result.Cold || result.Reopenings != r.reopenings) {
		return kv.Item{}, ErrDeposed
	}
	r.disksExhausted = result.DisksExhausted
	return result.Items[0], nil
}
