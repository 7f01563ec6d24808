package store

import (
	"errors"
	"iter"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// An Export reads one replica as it was at an instant, a chunk at a time.
type Export struct {
	State State

	snapshot *pebble.Snapshot
	left     []extent
	digest   *xxhash.Digest
	contents uint64
}

// Export starts to read a replica. It returns nil if the store has none.
func (s *Store) Export(id cell.RangeID) (*Export, error) {
	if err := s.spillIf(func(h *holding) bool { return h.id == id }); err != nil {
		return nil, err
	}
	s.yield(ExportBegun)
	snapshot := s.db.NewSnapshot()
	state, held, err := readState(snapshot, id)
	if !held || err != nil {
		return nil, errors.Join(err, snapshot.Close())
	}
	return newExport(state, snapshot), nil
}

// ExportSettled is Export for a replica that was given this state, and then settled, and has not changed since. It does
// not touch the disk, so an event loop may call it.
func (s *Store) ExportSettled(state State) *Export { return newExport(state, s.db.NewSnapshot()) }

func newExport(state State, snapshot *pebble.Snapshot) *Export {
	return &Export{State: state, snapshot: snapshot, left: exportedExtents(state.Range.Bounds), digest: xxhash.New()}
}

// Next returns the next keys and values: at least size bytes, or all the rest.
func (e *Export) Next(size int) (chunk []byte, err error) {
	for len(e.left) > 0 && len(chunk) < size && err == nil {
		finished := true
		err = walk(e.snapshot, e.left[0], func(key, value []byte) bool {
			if finished = len(chunk) < size; finished {
				chunk = e.add(chunk, key, value)
			} else {
				e.left[0].start = append([]byte(nil), key...)
			}
			return finished
		})
		if finished {
			e.left = e.left[1:]
		}
	}
	e.digest.Write(chunk)
	return chunk, err
}

func (e *Export) add(chunk, key, value []byte) []byte {
	start := len(chunk)
	chunk = codec.AppendBytes(codec.AppendBytes(chunk, key), value)
	if section(key[0]).holdsPacks() {
		e.contents += sumOfPack(key, value)
	} else {
		e.contents += xxhash.Sum64(chunk[start:])
	}
	return chunk
}

// Rows yields the replica's rows in order of position and key, whatever Next has returned. Each is lent until the next.
func (e *Export) Rows() iter.Seq2[eval.Change, error] {
	return func(yield func(eval.Change, error) bool) {
		wanted := true
		err := walk(e.snapshot, extentOf(sectionRows, e.State.Range.Bounds), func(key, value []byte) bool {
			row, err := eval.ParseRow(value)
			p, name := splitDataKey(key)
			wanted = yield(eval.Change{Position: p, Key: name, Row: row}, corrupt(err))
			return wanted
		})
		if err != nil && wanted {
			yield(eval.Change{}, err)
		}
	}
}

// Done reports whether Next has returned everything.
func (e *Export) Done() bool { return len(e.left) == 0 }

// Contents sums up the rows and records so far, however they are laid out. Two
// replicas that have applied the same entries end with the same sum.
func (e *Export) Contents() uint64 { return e.contents }

// Digest sums up the bytes that Next has returned.
func (e *Export) Digest() uint64 { return e.digest.Sum64() }

// Close lets the store reclaim what the export has held on to.
func (e *Export) Close() error { return e.snapshot.Close() }
