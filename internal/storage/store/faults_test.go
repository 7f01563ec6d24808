package store

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/retries"
)

// patience is far longer than anything here takes, on any machine.
const patience = 2 * time.Minute

func noise(seed byte, size int) string {
	b := make([]byte, size)
	rand.NewChaCha8([32]byte{seed}).Read(b)
	return string(b)
}

// closedWithBlobs returns a disk on which rows, packs and the range itself are in a blob file.
func closedWithBlobs(t rapid.TB) (fs *vfs.MemFS, blob string) {
	fs = vfs.NewMem()
	r := open(t, fs)
	defer r.close()
	r.apply(new(stateOf(1, keyspace.Whole(1))), filling(noise(1, 3000), edges...))
	r.must(r.Flush())
	return fs, r.files(fs, ".blob")[0]
}

// readers are the ways in which a value leaves the store.
var readers = map[string]func(*Store) (any, error){
	"row": func(s *Store) (any, error) {
		row, _, err := s.Row(1, 0xff, []byte("\xff"))
		return row, err
	},
	"scan": func(s *Store) (any, error) {
		for row, err := range s.Rows(1, 0xff, nil) {
			return row, err
		}
		return nil, nil
	},
	"retry": func(s *Store) (any, error) {
		record, _, err := s.Retry(1, 0xff, requestID)
		return record, err
	},
	"seed": func(s *Store) (any, error) {
		var all eval.Effects
		_, err := s.Dump(keyspace.Whole(1), nil, math.MaxInt, &all)
		return all, err
	},
	"replicas": func(s *Store) (any, error) {
		states, _, err := s.Replicas()
		return states, err
	},
	"snapshot": func(s *Store) (any, error) {
		export, err := s.Export(1)
		if export == nil {
			return nil, err
		}
		defer export.Close()
		return export.Next(math.MaxInt)
	},
}

func readFrom(fs vfs.FS, read func(*Store) (any, error)) (string, error) {
	s, err := Open(options(fs))
	if err != nil {
		return "", err
	}
	defer s.Close()
	got, err := read(s)
	return fmt.Sprint(got), err
}

func TestDamageToABlobFileIsCorruptionHoweverItIsRead(t *testing.T) {
	sound, _ := closedWithBlobs(t)
	want := map[string]string{}
	for name, read := range readers {
		want[name], _ = readFrom(sound, read)
	}
	rapid.Check(t, func(t *rapid.T) {
		fs, blob := closedWithBlobs(t)
		file, _ := fs.UnsafeGetFileDataBuffer(blob)
		at := rapid.OneOf(rapid.IntRange(0, len(file)-1), rapid.IntRange(len(file)-200, len(file)-1)).Draw(t, "offset")
		switch rapid.SampledFrom([]string{"flip", "flip", "flip", "cut", "remove"}).Draw(t, "damage") {
		case "flip":
			file[at] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
		case "cut":
			shorter, _ := fs.Create(blob, vfs.WriteCategoryUnspecified)
			shorter.Write(file[:at])
			shorter.Close()
		case "remove":
			fs.Remove(blob)
		}
		for name, read := range readers {
			if got, err := readFrom(fs, read); err == nil && got != want[name] || err != nil && !errors.Is(err, ErrCorrupt) {
				t.Fatalf("%s: the right answer is %v, and the error %v", name, got == want[name], err)
			}
		}
	})
}

// Nobody reads the damaged value here, until Pebble copies it out of a file that is mostly garbage.
func TestDamageThatARewriteMeetsIsCorruption(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		fs, failed := vfs.NewMem(), make(chan error, 1)
		o := options(fs)
		o.Failed = func(err error) {
			select {
			case failed <- err:
			default:
			}
		}
		r, state := openWith(t, o), stateOf(1, keyspace.Whole(1))
		defer r.close()
		const rows = 100
		for p := range keyspace.Position(rows) {
			r.must(r.Apply([]Update{quick(&state, filling(noise(byte(p), 4000), p))}))
		}
		r.must(r.Flush())
		for _, blob := range r.files(fs, ".blob") { // One has the rows, and one the packs.
			file, _ := fs.UnsafeGetFileDataBuffer(blob)
			file[bytes.Index(file, []byte(noise(0, 4000)))] ^= 1
		}
		time.Sleep(time.Minute) // A young file is not rewritten.
		for p := range keyspace.Position(rows - 1) {
			r.must(r.Apply([]Update{quick(&state, filling("small", p+1))}))
		}
		r.must(r.Flush())
		r.must(r.db.Compact(t.Context(), nil, []byte("\xff\xff"), false))
		for range 300 {
			select {
			case err := <-failed:
				if !errors.Is(err, ErrCorrupt) {
					t.Errorf("got %v", err)
				}
				return
			case <-time.After(time.Second):
				r.must(r.Tend(t.Context()))
			}
		}
		t.Error("the damage was never met")
	})
}

// failing returns a disk on which some operations fail with EIO, while the switch is on.
func failing(fs vfs.FS, suffix string, kinds ...errorfs.OpKind) (vfs.FS, *atomic.Bool) {
	on := new(atomic.Bool)
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		for _, kind := range kinds {
			if on.Load() && op.Kind == kind && strings.HasSuffix(op.Path, suffix) {
				return syscall.EIO
			}
		}
		return nil
	})), on
}

func TestAFailedReadOfABlobFileIsNotCorruption(t *testing.T) {
	sound, _ := closedWithBlobs(t)
	fs, on := failing(sound, ".blob", errorfs.OpFileReadAt)
	on.Store(true)
	for name, read := range readers {
		if _, err := readFrom(fs, read); !errors.Is(err, syscall.EIO) || errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAFailedWriteOrSyncIsReportedAndLosesNothing(t *testing.T) {
	for _, suffix := range []string{".sst", ".blob"} {
		for _, kinds := range [][]errorfs.OpKind{{errorfs.OpFileWrite}, {errorfs.OpFileSync, errorfs.OpFileSyncData}} {
			disk, failed := vfs.NewCrashableMem(), make(chan error)
			fs, on := failing(disk, suffix, kinds...)
			o := options(fs)
			o.Failed = func(err error) {
				failed <- err
				select {} // The process ends, with the store open.
			}
			r, state := openWith(t, o), stateOf(1, keyspace.Whole(1))
			r.apply(&state, filling(noise(1, 3000), edges...))
			r.must(r.Flush())
			flushed := r.dump()
			on.Store(true)
			r.apply(&state, filling(noise(2, 3000), edges...))
			go func() { failed <- fmt.Errorf("the flush returned %v", r.Flush()) }()
			if err := <-failed; !errors.Is(err, syscall.EIO) || errors.Is(err, ErrCorrupt) {
				t.Errorf("%v of a %s file: %v", kinds, suffix, err)
			}
			if dumpOf(t, disk.CrashClone(vfs.CrashCloneCfg{})) != flushed {
				t.Errorf("%v of a %s file spoiled the flush before it", kinds, suffix)
			}
		}
	}
}

// The log is trimmed on the word of a Flush, which may be under way as the node stops.
func TestNoFlushSucceedsAfterASpillHasFailed(t *testing.T) {
	sound, _ := closedWithBlobs(t)
	fs, on := failing(sound, ".blob", errorfs.OpFileReadAt)
	r := open(t, fs)
	defer r.close()
	left := stateOf(1, keyspace.Whole(1))
	r.must(r.Apply([]Update{quick(&left, filling("new", 0))}))
	right := left
	left.Range, right.Range = left.Range.SplitBy(cell.Split{At: edges[3], Right: 2})
	on.Store(true)
	if err := r.Apply([]Update{{State: left, Right: &right, Reshaped: true}}); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the split could not read its packs, and gave %v", err)
	}
	on.Store(false)
	if r.Flush() == nil {
		t.Error("the flush claims to hold an entry that never reached the tree")
	}
}

func TestAnErasedReplicaLeavesAQuietDisk(t *testing.T) {
	for _, flushes := range []int{1, 4, 5, 12} {
		t.Run(fmt.Sprint(flushes, " flushes"), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) { checkReclaimed(t, flushes) })
		})
	}
}

func checkReclaimed(t *testing.T, flushes int) {
	fs := vfs.NewMem()
	r := open(t, fs)
	defer r.close()
	states := []State{stateOf(1, keyspace.Whole(1)), stateOf(2, keyspace.Whole(2)), stateOf(3, keyspace.Whole(3))}
	for i := range keyspace.Position(flushes) {
		for p := range keyspace.Position(100) {
			r.must(r.Apply([]Update{quick(&states[1], filling(noise(byte(p), 4000), p<<50+i))}))
		}
		r.apply(&states[0], filling(noise(0, 4000), i)) // Every file is shared with replicas that stay.
		r.apply(&states[2], filling(noise(0, 4000), i))
		r.must(r.Flush())
	}
	before := r.used(fs)
	r.must(r.Apply([]Update{{State: states[1], Erase: true}}))
	for range 300 {
		time.Sleep(time.Second)
		r.must(r.Tend(t.Context()))
	}
	if left := r.used(fs); left > before/4 {
		t.Errorf("after five minutes, %d bytes of %d are still there", left, before)
	}
}

func (r rig) used(fs vfs.FS) (total int64) {
	for _, path := range r.files(fs, "") {
		if info, err := fs.Stat(path); err == nil {
			total += info.Size()
		}
	}
	return total
}

// heldFS stops the creation of files of one category, until it is released.
type heldFS struct {
	vfs.FS
	category vfs.DiskWriteCategory
	released chan struct{}
}

func (fs heldFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == fs.category {
		<-fs.released
	}
	return fs.FS.Create(name, category)
}

func TestDebtComesToOneBeforeCompactionsStallWrites(t *testing.T) {
	fs := heldFS{vfs.NewMem(), "pebble-compaction", make(chan struct{})}
	r := open(t, fs)
	defer r.close()
	release := sync.OnceFunc(func() { close(fs.released) })
	defer release()
	stalled := time.AfterFunc(patience, release)
	state, steps := stateOf(1, keyspace.Whole(1)), 0
	for debt := r.Debt(); debt < 1 && state.Index < 200; debt = r.Debt() {
		if debt > 0 {
			steps++
		}
		r.apply(&state, filling("v", edges...))
		r.must(r.Flush())
	}
	layers := int(r.metrics().Levels[0].Sublevels)
	if !stalled.Stop() || steps < 12 || layers >= r.options.L0StopWritesThreshold {
		t.Fatalf("the debt rose to %v in %d steps, and there are %d layers", r.Debt(), steps, layers)
	}
	release()
	for began := time.Now(); r.Debt() > 0; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatalf("the debt stays at %v", r.Debt())
		}
	}
}

// The host's goroutine runs all of these, and with it every range of the node.
func TestNoCommandWaitsForASpillThatIsStuck(t *testing.T) {
	r := open(t, vfs.NewMem())
	defer r.close()
	state := stateOf(1, keyspace.Whole(1))
	r.apply(&state, filling("old", edges...))
	r.writing.Lock()
	stuck := time.AfterFunc(patience, r.writing.Unlock)
	r.must(r.Apply([]Update{quick(&state, filling("new", edges...))}))
	r.expect(1, "newxnew", "newxnew", "newxnew", "newxnew", "newxnew", "newxnew")
	for row, err := range r.Rows(1, 0xff, nil) {
		if err != nil || string(row.Value) != "new" {
			t.Errorf("the scan gave %q, %v", row.Value, err)
		}
	}
	for r.Debt() < 1 && r.Fullness() < Brimful {
		r.must(r.Apply([]Update{quick(&state, filling(noise(1, 10_000), edges...))}))
	}
	if r.Debt() < 1 {
		t.Errorf("the buffers are full, and the debt is %v", r.Debt())
	}
	if !stuck.Stop() {
		t.Fatal("a command waited")
	}
	r.writing.Unlock()
}

// A backfilled standby gets some records twice.
func TestRecordsThatCameTwiceSumUpAlikeWhereverTheSpillsFell(t *testing.T) {
	for name, c := range map[string]struct {
		record  string
		entries [2][]keyspace.Position
	}{
		"each fills a pack":     {noise(1, retries.PackSize), [2][]keyspace.Position{{0x100}, {0x100}}},
		"a split moves them on": {"v", [2][]keyspace.Position{{0, 0x100}, {1, 0x100}}},
	} {
		var sums [2]uint64
		for spills := range sums {
			r, left := open(t, vfs.NewMem()), stateOf(1, keyspace.Whole(1))
			for _, positions := range c.entries {
				if r.must(r.Apply([]Update{quick(&left, filling(c.record, positions...))})); spills > 0 {
					r.must(r.Spill())
				}
			}
			right := left
			left.Range, right.Range = left.Range.SplitBy(cell.Split{At: 0x100, Right: 2})
			r.must(r.Apply([]Update{{State: left, Right: &right, Reshaped: true}}))
			sums[spills] = r.contents(2)
			r.close()
		}
		if sums[0] != sums[1] {
			t.Errorf("%s: the replicas differ", name)
		}
	}
}
