package store

import (
	"errors"
	"iter"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/retries"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// An Export reads one replica as it was at an instant, a chunk at a time.
type Export struct {
	State State

	store    *Store
	snapshot *pebble.Snapshot
	unpin    func()
	left     []tree.Extent
	piece    keyspace.Bounds
	digest   *xxhash.Digest
	contents uint64
}

// Export starts to read a replica. It returns nil if the store has none.
func (s *Store) Export(id cell.RangeID) (*Export, error) {
	if err := s.spillIf(func(h *holding) bool { return h.id == id }); err != nil {
		return nil, err
	}
	s.yield(ExportBegun)
	e := s.newExport()
	state, held, err := readState(e.snapshot, id)
	if !held || err != nil {
		return nil, errors.Join(err, e.Close())
	}
	return e.of(state), nil
}

// ExportSettled is Export for a replica that was given this state, and then settled, and has not changed since. It does
// not touch the disk, so an event loop may call it.
func (s *Store) ExportSettled(state State) *Export { return s.newExport().of(state) }

func (s *Store) newExport() *Export {
	e := &Export{store: s, digest: xxhash.New()}
	e.snapshot, e.unpin = s.retries.Snapshot()
	return e
}

func (e *Export) of(state State) *Export {
	whole := state.Range.Bounds
	e.State, e.piece, e.left = state, whole, tree.ExportedExtents(whole, whole)
	return e
}

// Narrow has a new export sum up only what the replica has within a piece. Its chunks are then not fit for an Import.
func (e *Export) Narrow(piece keyspace.Bounds) {
	whole := e.State.Range.Bounds
	if e.left = nil; !piece.Overlaps(whole) {
		return
	}
	e.piece.First, e.piece.Last = max(piece.First, whole.First), min(piece.Last, whole.Last)
	e.left = tree.ExportedExtents(whole, e.piece)
	for i := range e.left {
		if sec := e.left[i].Section(); sec.HoldsPacks() { // An earlier pack of the stripe may reach into the piece.
			e.left[i].Start = tree.DataKey(nil, sec, whole.Table, max(e.piece.First&^retries.StripeMask, whole.First), nil)
		}
	}
}

// Next returns the next keys and values: at least size bytes, or all the rest.
func (e *Export) Next(size int) (chunk []byte, err error) {
	return e.NextUntil(size, func() bool { return false })
}

// NextUntil is Next, but once it has something, it ends as soon as it is overdue. Each pair may take a read of the disk.
func (e *Export) NextUntil(size int, overdue func() bool) (chunk []byte, err error) {
	wantsMore := func() bool { return len(chunk) == 0 || len(chunk) < size && !overdue() }
	for len(e.left) > 0 && err == nil && wantsMore() {
		finished := true
		walked := e.store.retries.Walk(e.snapshot, e.left[0], func(key, value []byte) bool {
			if finished = wantsMore(); finished {
				chunk, err = e.add(chunk, key, value)
			} else {
				e.left[0].Start = append([]byte(nil), key...)
			}
			return finished && err == nil
		})
		if err = errors.Join(walked, err); finished {
			e.left = e.left[1:]
		}
	}
	e.digest.Write(chunk)
	return chunk, err
}

func (e *Export) add(chunk, key, value []byte) (_ []byte, err error) {
	start, isPack := len(chunk), tree.Section(key[0]).HoldsPacks()
	if isPack {
		key, value, err = e.store.retries.LoadPack(key, value)
	}
	chunk = codec.AppendBytes(codec.AppendBytes(chunk, key), value)
	if isPack {
		e.contents += retries.SumOfPack(key, value, e.piece)
	} else {
		e.contents += xxhash.Sum64(chunk[start:])
	}
	return chunk, err
}

// Rows yields the replica's rows in order of position and key, whatever Next has returned. Each is lent until the next.
func (e *Export) Rows() iter.Seq2[eval.Change, error] {
	return func(yield func(eval.Change, error) bool) {
		wanted := true
		err := tree.Walk(e.snapshot, tree.ExtentOf(tree.Rows, e.State.Range.Bounds), func(key, value []byte) bool {
			row, err := eval.ParseRow(value)
			p, name := tree.SplitDataKey(key)
			wanted = yield(eval.Change{Position: p, Key: name, Row: row}, tree.Corrupt(err))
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
func (e *Export) Close() error {
	e.unpin()
	return e.snapshot.Close()
}
