package store

import (
	"errors"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

func TestACopyEqualsItsSource(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		from, to := open(t, vfs.NewMem()), open(t, vfs.NewMem())
		defer from.close()
		defer to.close()
		for _, r := range []rig{from, to} {
			state := stateOf(1, keyspace.Whole(1))
			for range rapid.IntRange(1, 3).Draw(t, "entries") {
				effects := filling(rapid.StringN(1, 9, 9).Draw(t, "value"), rapid.SliceOf(rapid.SampledFrom(edges)).Draw(t, "positions")...)
				effects.Meta.Window.Slot = rapid.IntRange(0, eval.Slots-1).Draw(t, "slot")
				r.apply(&state, effects)
			}
		}
		to.must(to.stage(from, 1, rapid.IntRange(1, 100).Draw(t, "chunk size")).Install(keyspace.Whole(1)))
		if to.dump() != from.dump() {
			t.Fatalf("the copy holds\n%s\nand its source\n%s", to.dump(), from.dump())
		}
	})
}

func TestAnExportIsOfOneInstant(t *testing.T) {
	r := open(t, vfs.NewMem())
	defer r.close()
	state := stateOf(1, keyspace.Whole(1))
	r.apply(&state, filling("old", edges...))
	_, want := r.export(1)
	export, err := r.Export(1)
	r.must(err)
	defer export.Close()
	for !export.Done() {
		r.apply(&state, filling("new", edges...))
		r.must(r.Flush())
		_, err := export.Next(100)
		r.must(err)
	}
	if _, now := r.export(1); export.Digest() != want || now == want {
		t.Errorf("the export's digest is %x, the range's was %x, and is now %x", export.Digest(), want, now)
	}
}

// The replica slept through a split, and what it held beyond its new bounds must go.
func TestInstallIsOneStepWheneverThePowerGoes(t *testing.T) {
	from := open(t, vfs.NewMem())
	defer from.close()
	from.apply(new(stateOf(1, keyspace.Bounds{Table: 1, Last: edges[2]})), filling("new", edges[1:3]...))

	fs, cuts := cutPowerAtEachStep(1)
	to := open(t, fs)
	defer to.close()
	to.apply(new(stateOf(1, keyspace.Whole(1))), filling("old", edges...))
	to.must(to.Flush())
	flushed := to.dump()
	to.apply(new(stateOf(2, keyspace.Whole(2))), filling("other", edges...))
	before := to.dump()
	cuts()

	to.must(to.stage(from, 1, 100).Install(keyspace.Whole(1)))
	to.expect(1, "", "newxnew", "newxnew", "", "", "")
	to.expect(2, slices.Repeat([]string{"otherxother"}, len(edges))...)
	var last string
	for _, disk := range cuts() {
		if last = dumpOf(t, disk); last != flushed && last != before && last != to.dump() {
			t.Fatalf("a power cut leaves\n%s", last)
		}
	}
	if last != to.dump() {
		t.Error("the replica was not durable when Install returned")
	}
}

func pairOf(key []byte) []byte { return codec.AppendBytes(codec.AppendBytes(nil, key), "v") }

func rowAt(table keyspace.TableID, p keyspace.Position) []byte {
	return pairOf(tree.DataKey(nil, tree.Rows, table, p, []byte("k")))
}

var importBounds = keyspace.Bounds{Table: 1, First: 10, Last: 20}

// tryImport imports one chunk. If that fails, it checks that no trace is left.
func (r rig) tryImport(chunk []byte, digest uint64) error {
	im := r.Import(1, stateOf(1, importBounds))
	err := im.Add(chunk)
	if err == nil {
		err = im.Finish(digest)
	}
	if err == nil {
		return im.Install(importBounds)
	}
	r.must(im.Discard())
	if staged, _ := r.options.FS.List(r.staging); len(staged) > 0 || r.dump() != "" {
		r.t.Errorf("a failed import left the files %v, and\n%s", staged, r.dump())
	}
	return err
}

func TestABadImportChangesNothing(t *testing.T) {
	r := open(t, vfs.NewMem())
	defer r.close()
	for name, chunk := range map[string][]byte{
		"before the bounds":  rowAt(1, 9),
		"after the bounds":   slices.Concat(rowAt(1, 20), rowAt(1, 21)),
		"another table":      rowAt(2, 15),
		"a replica's state":  pairOf(append(tree.RangeKey(tree.Applied, 7), "padding"...)),
		"an unknown section": pairOf(tree.DataKey(nil, tree.RetrySection(eval.AllSlots), 1, 15, []byte("k"))),
		"out of order":       slices.Concat(rowAt(1, 12), rowAt(1, 11)),
		"repeated":           slices.Concat(rowAt(1, 12), rowAt(1, 12)),
		"cut short":          rowAt(1, 12)[:10],
	} {
		if err := r.tryImport(chunk, xxhash.Sum64(chunk)); !errors.Is(err, ErrBadImport) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	if err := r.tryImport(rowAt(1, 12), xxhash.Sum64(rowAt(1, 13))); !errors.Is(err, ErrBadImport) {
		t.Errorf("the wrong digest: got %v", err)
	}
}

func FuzzImport(f *testing.F) {
	f.Add(slices.Concat(rowAt(1, 10), rowAt(1, 20), pairOf(tree.RetryKey(nil, 1, 1, 15, requestID))))
	f.Add(rowAt(1, 21))
	f.Fuzz(func(t *testing.T, chunk []byte) {
		r := open(t, vfs.NewMem())
		defer r.close()
		switch err := r.tryImport(chunk, xxhash.Sum64(chunk)); {
		case errors.Is(err, ErrBadImport):
		case err != nil:
			t.Fatalf("this would stop the node: %v", err)
		default:
			r.must(r.Apply([]Update{{State: stateOf(1, importBounds), Erase: true}}))
			if left := r.dump(); left != "" {
				t.Fatalf("the import wrote outside its range:\n%s", left)
			}
		}
	})
}

func TestDamageIsNeverReadOrExported(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fs := vfs.NewMem()
		r := open(t, fs)
		r.apply(new(stateOf(1, keyspace.Whole(1))), filling(strings.Repeat("several blocks", 300), edges...))
		_, want := r.export(1)
		r.must(r.Flush())
		r.close()
		file, err := fs.UnsafeGetFileDataBuffer(r.files(fs, ".sst")[0])
		r.must(err)
		file[rapid.IntRange(0, len(file)-1).Draw(t, "offset")] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
		if got, err := digestOf(fs); err == nil && got != want || err != nil && !errors.Is(err, ErrCorrupt) {
			t.Fatalf("the digest was %x and is now %x, with error %v", want, got, err)
		}
	})
}

func digestOf(fs vfs.FS) (uint64, error) {
	s, err := Open(options(fs))
	if err != nil {
		return 0, err
	}
	defer s.Close()
	export, err := s.Export(1)
	if err != nil {
		return 0, err
	}
	defer export.Close()
	_, err = export.Next(math.MaxInt)
	return export.Digest(), err
}

func TestALargeRangeIsCopiedInLittleMemory(t *testing.T) {
	const rows, valueSize = 10_000, 8 << 10 // Enough for three staged files.
	t.Chdir(t.TempDir())
	r := open(t, vfs.Default)
	defer r.close()
	random, digest := rand.NewChaCha8([32]byte{}), xxhash.New()
	im, before := r.Import(1, stateOf(1, keyspace.Whole(1))), liveHeap()
	checkHeap := func(doing string) {
		if grown := liveHeap() - before; grown > rows*valueSize/4 {
			t.Fatalf("%s holds %d MiB", doing, grown>>20)
		}
	}
	for p := range keyspace.Position(rows) {
		value := make([]byte, valueSize)
		random.Read(value)
		chunk := codec.AppendBytes(codec.AppendBytes(nil, tree.DataKey(nil, tree.Rows, 1, p, []byte("k"))), value)
		digest.Write(chunk)
		r.must(im.Add(chunk))
	}
	checkHeap("the import")
	r.must(im.Finish(digest.Sum64()))
	r.must(im.Install(keyspace.Whole(1)))

	export, err := r.Export(1)
	r.must(err)
	defer export.Close()
	for !export.Done() {
		if chunk, err := export.Next(1 << 20); err != nil || len(chunk) > 1<<20+2*valueSize {
			t.Fatalf("a chunk has %d bytes, and the error %v", len(chunk), err)
		}
	}
	checkHeap("the export")
	if size, err := r.Size(keyspace.Whole(1)); export.Digest() != digest.Sum64() || size < rows*valueSize || err != nil {
		t.Errorf("the range came back changed, with %d bytes and the error %v", size, err)
	}
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// From any higher level it would be compacted down, and its neighbors rewritten with it.
func TestACopyGoesStraightToTheBottomLevel(t *testing.T) {
	from, to := open(t, vfs.NewMem()), open(t, vfs.NewMem())
	defer from.close()
	defer to.close()
	gap := keyspace.Bounds{Table: 1, First: edges[2], Last: edges[3]}
	from.apply(new(stateOf(2, gap)), filling("new", edges[2:4]...))
	to.apply(new(stateOf(1, keyspace.Bounds{Table: 1, Last: edges[1]})), filling("old", edges[:2]...))
	to.apply(new(stateOf(3, keyspace.Bounds{Table: 1, First: edges[4], Last: edges[5]})), filling("old", edges[4:]...))
	to.must(to.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))

	to.must(to.stage(from, 2, 100).Install(gap))
	to.expect(1, "oldxold", "oldxold", "newxnew", "newxnew", "oldxold", "oldxold")
	if top := to.db.Metrics().Levels[0]; top.TablesIngested > 1 { // The one that holds its state has others' keys within it.
		t.Errorf("%d of its files went to the top", top.TablesIngested)
	}
}
