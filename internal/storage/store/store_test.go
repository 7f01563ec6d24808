package store

import (
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// Disks and snapshots hold these bytes.
func TestFormatIsStable(t *testing.T) {
	r := open(t, vfs.NewMem())
	defer r.close()
	state := State{Range: cell.NewRange(2, keyspace.Whole(3), []cell.NodeID{1}), Term: 1}
	e := filling("v", 0xff)
	e.Retries = append(e.Retries, eval.Retry{Position: 0xff, ID: kv.RequestID{Session: 2, Seq: 3}, Record: []byte("v")})
	r.apply(&state, e)
	const want = `010000000000000002="\x01\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00"
020000000000000002="{\"id\":2,\"bounds\":{\"table\":3,\"first\":0,\"last\":18446744073709551615},\"generation\":1,\"replicas\":[{\"id\":4294967297,\"role\":\"voter\"}]}"
100000000300000000000000ffff="\b\nv"
110000000300000000000000ffff="\n"
200000000300000000000000ff00000000000000000203="v"
280000000300000000000000ff8000000000000001800000000000000100000000000000ff2fb8a116a67dfb89="\x00\x00\x00\x00\x00\x00\x00\xff\x02\x00\x00\x00\x00\x00\x00\x00\x02\x03\x01v"
`
	if got := r.dump(); got != want {
		t.Errorf("got\n%s\nwant\n%s", got, want)
	}
}

func TestAnAppliedStateThatNamesPastLeadersIsRead(t *testing.T) {
	r := open(t, vfs.NewMem())
	defer r.close()
	state := State{Range: cell.NewRange(2, keyspace.Whole(3), []cell.NodeID{1}), Term: 1}
	r.apply(&state, filling("v", 0xff))
	const stored = "\x01\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x02\x01\babcdefgh"
	if err := errors.Join(r.Flush(), r.db.Set(tree.RangeKey(tree.Applied, 2), []byte(stored), pebble.NoSync)); err != nil {
		t.Fatal(err)
	}
	if got, held, err := readState(r.db, 2); err != nil || !held || got.Index != 1 || got.Term != 1 {
		t.Errorf("read %+v, %v", got, err)
	}
}

func TestEraseKeepsToItsBounds(t *testing.T) {
	for _, table := range []keyspace.TableID{1, 0xff, math.MaxUint32} {
		for first := range edges {
			for last := first; last < len(edges); last++ {
				checkErase(t, table, first, last)
			}
		}
	}
}

func checkErase(t *testing.T, table keyspace.TableID, first, last int) {
	r := open(t, vfs.NewMem())
	defer r.close()
	for i := range keyspace.TableID(3) {
		r.apply(new(stateOf(cell.RangeID(i), keyspace.Whole(table-1+i))), filling("v", edges...))
	}
	for i, state := 1, stateOf(1, keyspace.Whole(table)); i < len(edges); i++ {
		left := state
		left.Range, state.Range = state.Range.SplitBy(cell.Split{At: edges[i], Right: cell.RangeID(10 + i)})
		r.must(r.Apply([]Update{{State: left, Right: &state, Reshaped: true}}))
	}
	r.must(r.Apply([]Update{{State: stateOf(1, keyspace.Bounds{Table: table, First: edges[first], Last: edges[last]}), Erase: true}}))
	want := slices.Repeat([]string{"vxv"}, len(edges))
	r.expect(table-1, want...)
	r.expect(table+1, want...)
	clear(want[first : last+1])
	r.expect(table, want...)
}

func TestReplicasAndTombstones(t *testing.T) {
	r := open(t, vfs.NewMem())
	defer r.close()
	kept, dropped, diverged := stateOf(1, keyspace.Whole(1)), stateOf(2, keyspace.Whole(2)), stateOf(3, keyspace.Whole(3))
	for _, state := range []*State{&kept, &dropped, &diverged} {
		r.apply(state, eval.Effects{Meta: eval.Meta{Clock: 7, Window: eval.Window{Slot: 2}}})
	}
	tombstone := cell.NewRange(2, keyspace.Whole(2), []cell.NodeID{4, 5, 6})
	r.must(r.Apply([]Update{{State: dropped, Erase: true, Tombstone: &tombstone}, {State: diverged, Erase: true}}))
	states, tombstones, err := r.Replicas()
	if err != nil || !reflect.DeepEqual(states, []State{kept}) || !reflect.DeepEqual(tombstones, []cell.Range{tombstone}) {
		t.Errorf("got %+v and %+v, with error %v", states, tombstones, err)
	}
	if export, err := r.Export(2); export != nil || err != nil {
		t.Errorf("a tombstone was exported, with error %v", err)
	}
}

func TestEachSideOfASplitDropsItsOwnRecords(t *testing.T) {
	r := open(t, vfs.NewMem())
	defer r.close()
	left := stateOf(1, keyspace.Whole(1))
	r.apply(&left, filling("a", edges...))

	// An entry that comes before the split, in the same update, is about both sides.
	right, clearing := left, eval.Effects{ClearSlot: true}
	left.Range, right.Range = left.Range.SplitBy(cell.Split{At: edges[3], Right: 2})
	update := next(&left, clearing)
	update.Right = &right
	r.must(r.Apply([]Update{update}))
	r.expect(1, "ax", "ax", "ax", "ax", "ax", "ax")

	r.apply(&left, filling("b", edges[:3]...))
	r.apply(&right, filling("b", edges[3:]...))
	r.apply(&left, clearing)
	r.expect(1, "bx", "bx", "bx", "bxb", "bxb", "bxb")
}

func TestASplitThatDiscardsItsRightSideKeepsOnlyTheLeft(t *testing.T) {
	for _, buffered := range []bool{false, true} {
		r := open(t, vfs.NewMem())
		state := stateOf(1, keyspace.Whole(1))
		update := next(&state, filling("a", edges...))
		if !buffered {
			r.must(r.Apply([]Update{update}))
			update = next(&state, eval.Effects{})
		}
		left, right := state.Range.SplitBy(cell.Split{At: edges[3]})
		update.State.Range, update.Discarded = left, &right.Bounds
		r.must(r.Apply([]Update{update}))
		r.expect(1, "axa", "axa", "axa", "", "", "")
		if states, _, err := r.Replicas(); err != nil || !reflect.DeepEqual(states, []State{update.State}) {
			t.Errorf("got %+v, with error %v", states, err)
		}

		r.apply(new(stateOf(2, right.Bounds)), filling("b", edges[4]))
		r.expect(1, "axa", "axa", "axa", "", "bxb", "")
		r.close()
	}
}

func TestAnErasedReplicaLeavesOnlyTheKeysOfTheRangesThatItRevives(t *testing.T) {
	for kept := 1; kept < 1<<(len(edges)-1); kept++ { // Each bit gives one of the later edges a range of its own.
		r := open(t, vfs.NewMem())
		state := stateOf(1, keyspace.Whole(1))
		r.apply(&state, filling("a", edges...))
		late := filling("b", edges...)
		late.Retries = nil
		update := next(&state, late)
		update.Erase = true
		want := make([]string, len(edges))
		for i, p := range edges[1:] {
			if kept&(1<<i) != 0 {
				update.Revived = append(update.Revived, stateOf(cell.RangeID(i+2), keyspace.Bounds{Table: 1, First: p, Last: p}))
				want[i+1] = "bxa"
			}
		}
		r.must(r.Apply([]Update{update}))
		r.expect(1, want...)
		if states, tombstones, err := r.Replicas(); err != nil || len(tombstones) > 0 || !reflect.DeepEqual(states, update.Revived) {
			t.Errorf("got %+v and %+v, with error %v", states, tombstones, err)
		}
		r.close()
	}
}

func TestAnUnreadableEntryChangesNothing(t *testing.T) {
	r := open(t, vfs.NewMem())
	defer r.close()
	update := next(new(stateOf(1, keyspace.Whole(1))), filling("v", 0))
	update.Effects = append(update.Effects, []byte("nonsense"))
	if err := r.Apply([]Update{update}); !errors.Is(err, ErrCorrupt) || r.dump() != "" {
		t.Errorf("got %v, and the store holds\n%s", err, r.dump())
	}
}

// cutPowerAtEachStep returns a disk, and a function that returns a copy of it
// from before each write that it has had since the last call.
func cutPowerAtEachStep(seed uint64) (vfs.FS, func() []vfs.FS) {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(seed, 0))
	copies := make(chan []vfs.FS, 1) // Pebble writes from several goroutines.
	copies <- nil
	take := func() vfs.FS {
		return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(3) * 50, RNG: random})
	}
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				copies <- append(<-copies, take())
			}
			return nil
		})), func() []vfs.FS {
			taken := append(<-copies, take())
			copies <- nil
			return taken
		}
}

func dumpOf(t rapid.TB, fs vfs.FS) string {
	r := open(t, fs)
	defer r.close()
	return r.dump()
}

func TestPowerLossLeavesAPrefixThatHasTheLastFlush(t *testing.T) {
	fs, cuts := cutPowerAtEachStep(1)
	r := open(t, fs)
	defer r.close()
	states := []State{stateOf(1, keyspace.Whole(1)), stateOf(2, keyspace.Whole(2))}
	sinceFlush := []string{""}
	for i := range 12 {
		r.apply(&states[i%2], filling(strings.Repeat("v", i+1), edges[i%5:]...))
		if sinceFlush = append(sinceFlush, r.dump()); i%3 == 2 {
			r.must(r.Flush())
		}
		var last string
		for _, disk := range cuts() {
			if last = dumpOf(t, disk); !slices.Contains(sinceFlush, last) {
				t.Fatalf("after %d updates, a power cut leaves\n%s", i+1, last)
			}
		}
		if i%3 == 2 {
			if sinceFlush = sinceFlush[len(sinceFlush)-1:]; last != sinceFlush[0] {
				t.Fatalf("a flush after %d updates did not keep them", i+1)
			}
		}
	}
}

func TestAFlushWithinBoundsKeepsThoseAndSpillsNoOthers(t *testing.T) {
	fs, cuts := cutPowerAtEachStep(1)
	r := open(t, fs)
	defer r.close()
	kept, other := stateOf(1, keyspace.Whole(1)), stateOf(2, keyspace.Whole(2))
	r.apply(&kept, filling("kept", 0))
	r.apply(&other, filling("old", 0))
	r.must(r.Apply([]Update{quick(&kept, filling("newest", 0)), quick(&other, filling("buffered", 0))}))
	r.must(r.FlushWithin(kept.Range.Bounds))
	disks := cuts()
	if got := dumpOf(t, disks[len(disks)-1]); !strings.Contains(got, "newest") || strings.Contains(got, "buffered") {
		t.Errorf("a power cut leaves\n%s", got)
	}
}

// A store that is called corrupt is set aside, so a mere failure must not be.
func TestOpenTellsDamageFromFailure(t *testing.T) {
	fs := vfs.NewMem()
	r := open(t, fs)
	r.apply(new(stateOf(1, keyspace.Whole(1))), filling("v", 0))
	r.must(r.Flush())
	r.close()
	for _, errno := range []error{syscall.EIO, syscall.EMFILE, syscall.ENOSPC} {
		failing := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if strings.Contains(op.Path, "MANIFEST") && op.Kind == errorfs.OpOpen {
				return errno
			}
			return nil
		}))
		if _, err := Open(options(failing)); !errors.Is(err, errno) || errors.Is(err, ErrCorrupt) {
			t.Errorf("%v came back as: %v", errno, err)
		}
	}
	r.must(fs.Remove(r.files(fs, ".sst")[0]))
	if _, err := Open(options(fs)); !errors.Is(err, ErrCorrupt) {
		t.Errorf("a missing file came back as: %v", err)
	}
}

// files returns the paths of Pebble's files of one kind.
func (r rig) files(fs vfs.FS, suffix string) (paths []string) {
	names, err := fs.List("store")
	r.must(err)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, fs.PathJoin("store", name))
		}
	}
	return paths
}

func TestTheMiddleOfARangesBytesPartsItsLargeTags(t *testing.T) {
	t.Run("many rows", func(t *testing.T) { checkSizeMiddle(t, 5000, 300) })
	t.Run("large rows", func(t *testing.T) { checkSizeMiddle(t, 100, 8000) })
}

func checkSizeMiddle(t *testing.T, rows keyspace.Position, size int) {
	r := open(t, vfs.NewMem())
	defer r.close()
	state, noise := stateOf(1, keyspace.Whole(1)), make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(noise)
	for _, step := range []struct{ at, want keyspace.Position }{{5, 0}, {1<<60 + 5, 1 << 60}, {1<<63 + 5, 1 << 63}} {
		for i := range rows {
			r.apply(&state, filling(string(noise), step.at+i))
		}
		r.must(r.Flush())
		if got, err := r.SizeMiddle(keyspace.Whole(1)); got != step.want || err != nil {
			t.Errorf("after filling %x, got %x, %v", step.at, got, err)
		}
	}
}

func TestACarriedRowStaysSoInTheTreeAndTheCache(t *testing.T) {
	fs := vfs.NewMem()
	r, state := open(t, fs), stateOf(1, keyspace.Whole(1))
	card := eval.Change{Key: []byte("card"), Row: eval.Row{Value: []byte("70"), Version: 4, Carried: true}}
	r.apply(&state, eval.Effects{Changes: []eval.Change{card}})
	r.must(r.Flush())
	r.close()
	r = open(t, fs)
	defer r.close()
	r.apply(&state, eval.Effects{})
	for _, source := range []string{"tree", "cache"} {
		if row, _, err := r.Row(1, 0, card.Key); err != nil || !row.Carried || row.Version != 4 {
			t.Errorf("the %s has %+v: %v", source, row, err)
		}
	}
}
