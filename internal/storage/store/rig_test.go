package store

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// A rig is a store, and the ways in which its owner uses it.
type rig struct {
	*Store
	t rapid.TB
}

func options(fs vfs.FS) Options {
	return Options{FS: fs, Dir: "store", CacheSize: 8 << 20, Logger: slog.New(slog.DiscardHandler), Failed: func(error) {}}
}

func open(t rapid.TB, fs vfs.FS) rig { return openWith(t, options(fs)) }

func openWith(t rapid.TB, o Options) rig {
	s, err := Open(o)
	if err != nil {
		t.Fatal(err)
	}
	return rig{s, t}
}

func (r rig) must(err error) {
	if err != nil {
		r.t.Helper()
		r.t.Fatal(err)
	}
}

func (r rig) close() { r.must(r.Close()) }

func stateOf(id cell.RangeID, bounds keyspace.Bounds) State {
	return State{Range: cell.NewRange(id, bounds, []cell.NodeID{1, 2, 3}), Index: 1, Term: 1}
}

// edges are the positions at which a mistake about bounds would show.
var edges = []keyspace.Position{0, 1, 0xff, 0x100, math.MaxUint64 - 1, math.MaxUint64}

var requestID = kv.RequestID{Born: 1, Session: 2, Seq: 3}

// filling returns effects that leave a row, an expiry and a retry record at each position.
func filling(value string, positions ...keyspace.Position) (e eval.Effects) {
	for _, p := range positions {
		e.Changes = append(e.Changes, eval.Change{Position: p, Key: []byte("\xff"), Row: eval.Row{Value: []byte(value), Version: 4, Expires: 5}})
		e.Retries = append(e.Retries, eval.Retry{Position: p, ID: requestID, Record: []byte(value)})
	}
	return e
}

// next returns the update that applies one more entry to state.
func next(state *State, e eval.Effects) Update {
	state.Index, state.Meta = state.Index+1, e.Meta
	return Update{State: *state, Effects: [][]byte{eval.AppendEffects(nil, &e)}, Reshaped: true}
}

// quick is next for an entry that stays in the buffer.
func quick(state *State, e eval.Effects) Update {
	u := next(state, e)
	u.Reshaped = false
	return u
}

func (r rig) apply(state *State, e eval.Effects) { r.must(r.Apply([]Update{next(state, e)})) }

// at describes what filling has left at a position: the row's value, an x for
// its expiry, and the retry record.
func (r rig) at(table keyspace.TableID, p keyspace.Position) (found string) {
	row, _, err := r.Row(table, p, []byte("\xff"))
	r.must(err)
	found = string(row.Value)
	for _, err := range r.Expiring(keyspace.Bounds{Table: table, First: p, Last: p}, nil) {
		r.must(err)
		found += "x"
	}
	record, _, err := r.Retry(table, p, requestID)
	r.must(err)
	return found + string(record)
}

func (r rig) expect(table keyspace.TableID, want ...string) {
	r.t.Helper()
	var got []string
	for _, p := range edges {
		got = append(got, r.at(table, p))
	}
	if !slices.Equal(got, want) {
		r.t.Errorf("table %d holds %q, not %q", table, got, want)
	}
}

// dump returns every key and value.
func (r rig) dump() string {
	var b bytes.Buffer
	r.must(r.Spill())
	for pair, err := range r.pairs(tree.Extent{Start: []byte{0}, End: []byte{0xff}}) {
		r.must(err)
		fmt.Fprintf(&b, "%x=%q\n", pair.key, pair.value)
	}
	return b.String()
}

// stage copies a replica from another store, up to the point of installing it.
func (r rig) stage(from rig, id cell.RangeID, chunkSize int) *Import {
	export, err := from.Export(id)
	r.must(err)
	defer export.Close()
	im := r.Import(1, export.State)
	for !export.Done() {
		chunk, err := export.Next(chunkSize)
		r.must(err)
		r.must(im.Add(chunk))
	}
	r.must(im.Finish(export.Digest()))
	return im
}

// export returns all of a replica as one chunk, and its digest.
func (r rig) export(id cell.RangeID) ([]byte, uint64) {
	export, err := r.Export(id)
	r.must(err)
	defer export.Close()
	chunk, err := export.Next(math.MaxInt)
	r.must(err)
	return chunk, export.Digest()
}

// contents returns what a consistency check would compare.
func (r rig) contents(id cell.RangeID) uint64 {
	export, err := r.Export(id)
	r.must(err)
	defer export.Close()
	_, err = export.Next(math.MaxInt)
	r.must(err)
	return export.Contents()
}
