package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/retries"
)

// openInBulk opens a store whose every spill writes files of its own.
func openInBulk(t rapid.TB, fs vfs.FS) rig {
	o := options(fs)
	o.BulkSize = 1
	return openWith(t, o)
}

// created returns the state of a new replica of a whole table.
func (r rig) created(table keyspace.TableID) *State {
	state := stateOf(cell.RangeID(table), keyspace.Whole(table))
	r.apply(&state, eval.Effects{})
	return &state
}

func (r rig) spillEntry(state *State, e eval.Effects) {
	e.Meta.Window.Newest[0] = math.MaxInt64
	r.must(r.Apply([]Update{quick(state, e)}))
	r.must(r.Spill())
}

func (r rig) expectRetryFiles(want int) {
	r.t.Helper()
	r.must(r.CollectRetryFiles(context.Background()))
	if names, err := r.options.FS.List("store/retries"); len(names) != want {
		r.t.Fatalf("the retry files are %q, and there should be %d: %v", names, want, err)
	}
}

func TestARetryFileGoesOnceItsRecordsHaveExpiredAndNoExportNeedsIt(t *testing.T) {
	r := openInBulk(t, vfs.NewMem())
	defer r.close()
	state := r.created(1)
	r.spillEntry(state, filling("a", edges...))
	want := r.contents(1)
	export, err := r.Export(1)
	r.must(err)
	r.spillEntry(state, eval.Effects{ClearSlot: true})
	r.expectRetryFiles(1)
	if _, err := export.Next(math.MaxInt); err != nil || export.Contents() != want {
		t.Errorf("the export lost the records that expired after it began: %v", err)
	}
	r.must(export.Close())
	r.expectRetryFiles(0)
	r.expect(1, "ax", "ax", "ax", "ax", "ax", "ax")
}

func TestARangeThatGoesIdleDoesNotKeepTheRetryFilesOfOthers(t *testing.T) {
	r := openInBulk(t, vfs.NewMem())
	defer r.close()
	r.retries.MaxSparse = retries.DefaultMaxSparse
	idle, busy := r.created(1), r.created(2)
	r.must(r.Apply([]Update{quick(idle, filling("a", edges...))}))
	r.spillEntry(busy, filling(noise(1, 1000), edges...))
	want := r.contents(1)
	r.spillEntry(busy, eval.Effects{ClearSlot: true})
	for range (retries.DefaultMaxSparse + 2) * retries.CollectEvery {
		r.must(r.Tend(t.Context()))
	}
	if left := r.retries.Files.Sizes(); len(left) > 0 || r.contents(1) != want {
		t.Errorf("the files %v are left, or the idle range has changed", left)
	}
	r.expect(1, "axa", "axa", "axa", "axa", "axa", "axa")
}

func TestANodeThatIsShortOfSpaceFreesItsRetryFilesWithinSeconds(t *testing.T) {
	r := openInBulk(t, vfs.NewMem())
	defer r.close()
	r.retries.MaxSparse = retries.DefaultMaxSparse
	idle, busy := r.created(1), r.created(2)
	r.must(r.Apply([]Update{quick(idle, filling("a", edges...))}))
	r.spillEntry(busy, filling(noise(1, 1000), edges...)) // This file will be sparse,
	r.spillEntry(busy, filling(noise(2, 1000), edges...)) // and this one unused.
	r.must(r.Tend(t.Context()))
	want := r.contents(1)
	r.must(r.Apply([]Update{quick(busy, eval.Effects{ClearSlot: true})}))
	r.SetShortOfSpace(true)
	r.must(r.Reclaim(t.Context(), math.MaxInt64))
	for range 10 {
		r.must(r.Tend(t.Context()))
	}
	if left, _ := r.options.FS.List("store/retries"); len(left) > 0 || r.contents(1) != want {
		t.Errorf("the files %v are left, or the idle range has changed", left)
	}
}

// To make a folder, a node would wait for space. A store from an earlier release has none for retry files.
func TestAFullDiskGetsNoFolderForRetryFiles(t *testing.T) {
	disk := &smallDisk{FS: vfs.NewMem()}
	disk.capacity.Store(1 << 30)
	o := options(disk)
	o.BulkSize, o.CompactionFloor, o.Sleep = 1, 1<<30, time.Sleep
	r := openWith(t, o)
	defer r.close()
	r.spillEntry(r.created(1), filling("a", edges...))
	r.expect(1, "axa", "axa", "axa", "axa", "axa", "axa")
	if _, err := disk.Stat("store/retries"); err == nil {
		t.Error("the folder was made")
	}
}

func TestAnExportOfASettledReplicaKeepsItsRetryFiles(t *testing.T) {
	r := openInBulk(t, vfs.NewMem())
	defer r.close()
	state := r.created(1)
	r.spillEntry(state, filling("a", edges...))
	want, export := r.contents(1), r.ExportSettled(*state)
	defer export.Close()
	r.spillEntry(state, eval.Effects{ClearSlot: true})
	r.expectRetryFiles(1)
	if _, err := export.Next(math.MaxInt); err != nil || export.Contents() != want {
		t.Errorf("the export lost the records that expired after it began: %v", err)
	}
}

func TestARangesSizeCountsItsShareOfTheRetryFiles(t *testing.T) {
	r := openInBulk(t, vfs.NewMem())
	defer r.close()
	r.spillEntry(r.created(1), eval.Effects{Retries: filling(noise(1, 100_000), edges...).Retries})
	r.must(r.Flush())
	if size, err := r.Size(keyspace.Whole(1)); size < 200_000 || size > 700_000 {
		t.Errorf("600 KB of records count for %d bytes: %v", size, err)
	}
}

func TestDamageToARetryFileIsCorruptionHoweverItIsRead(t *testing.T) {
	const path = "store/retries/000000001"
	for damage, do := range map[string]func(vfs.FS) error{
		"deleted": func(fs vfs.FS) error { return fs.Remove(path) },
		"emptied": func(fs vfs.FS) error {
			_, err := fs.Create(path, "")
			return err
		},
		"changed": func(fs vfs.FS) error {
			file, _ := fs.OpenReadWrite(path, "")
			_, err := file.WriteAt([]byte("?"), 50)
			return err
		},
	} {
		fs := vfs.NewMem()
		r := openInBulk(t, fs)
		r.spillEntry(r.created(1), filling(strings.Repeat("a", 100), 0xff))
		r.must(r.Flush())
		r.close()
		r.must(do(fs))
		for _, reader := range []string{"retry", "seed", "snapshot"} {
			if got, err := readFrom(fs, readers[reader]); !errors.Is(err, ErrCorrupt) {
				t.Errorf("the file was %s, and the %s gave %s, %v", damage, reader, got, err)
			}
		}
	}
}

func TestASpillThatFindsNoSpaceForItsFilesStaysInMemory(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSyncData} {
		for _, folder := range []string{"store/retries/", "store/staging/"} {
			r := openInBulk(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == kind && strings.HasPrefix(op.Path, folder) {
					return syscall.ENOSPC
				}
				return nil
			})))
			r.spillEntry(r.created(1), filling("a", edges...))
			r.expect(1, "axa", "axa", "axa", "axa", "axa", "axa")
			if left, _ := r.options.FS.List(folder); len(left) > 0 {
				t.Errorf("%q are left in %s", left, folder)
			}
			r.close()
		}
	}
}

// The power goes before every write, sync and deletion in turn, and a random half of what was not synced survives.
func TestPowerLossAtAnyStepOfLargeSpillsLeavesWholeEntries(t *testing.T) {
	disk, dice := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	var (
		mu      sync.Mutex
		crashes []*vfs.MemFS
		armed   atomic.Bool
	)
	r := openInBulk(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if armed.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mu.Lock()
			defer mu.Unlock()
			crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(crashes) % 2), RNG: dice}))
		}
		return nil
	})))
	state := r.created(1)
	r.must(r.Flush())
	want := map[uint64]uint64{state.Index: r.contents(1)}
	armed.Store(true)
	for i, value := range []string{"a", "b", "c", "d", "e", "f"} {
		e := filling(value, edges...)
		e.Retries = append(e.Retries, undatedRecord(i))
		e.ClearSlot = value == "c"
		r.spillEntry(state, e)
		want[state.Index] = r.contents(1)
		if value == "a" {
			r.must(r.Flush())
			r.apply(state, eval.Effects{ClearSlot: true})
			want[state.Index] = r.contents(1)
		}
		r.must(r.CollectRetryFiles(t.Context()))
	}
	r.close()
	for i, crashed := range crashes {
		r := open(t, crashed)
		r.must(r.CollectRetryFiles(t.Context()))
		states, _, err := r.Replicas()
		if r.must(err); r.contents(1) != want[states[0].Index] {
			t.Errorf("crash %d left other contents than those of entry %d", i, states[0].Index)
		}
		var dumped eval.Effects
		_, err = r.Dump(keyspace.Whole(1), nil, math.MaxInt, &dumped)
		undated := slices.DeleteFunc(dumped.Retries, func(r eval.Retry) bool { return r.ID.Dated() })
		if r.must(err); r.countUndated(0, 6) != len(undated) {
			t.Errorf("crash %d left records that a lookup does not find", i)
		}
		r.close()
	}
}

// openCountingRetryReads opens a store that counts its reads of retry files.
func openCountingRetryReads(t *testing.T) (rig, *atomic.Int64) {
	reads := new(atomic.Int64)
	return openInBulk(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, "store/retries/") {
			reads.Add(1)
		}
		return nil
	}))), reads
}

// After a stall most requests are repeats. If each cost the event loop a search, it would never catch up.
func TestARepeatOnAHotTagIsSoughtOnceAndInFewPacks(t *testing.T) {
	const writes, clients = 8000, 48
	for name, idOf := range map[string]func(n int) kv.RequestID{
		"dated": func(n int) kv.RequestID { // The clients' frames arrive out of step, over 60 ms.
			return kv.RequestID{Born: kv.Timestamp(1<<30 + n*7919%60_000), Session: uint64(n % clients), Seq: uint64(n)}
		},
		"own": orderID,
	} {
		t.Run(name, func(t *testing.T) {
			r, reads := openCountingRetryReads(t)
			defer r.close()
			var spilled eval.Effects
			for n := range writes {
				spilled.Retries = append(spilled.Retries, eval.Retry{ID: idOf(n), Record: fmt.Appendf(nil, "the answer to write %d", n)})
			}
			r.spillEntry(r.created(1), turnTo(eval.Slots, spilled))
			for n := 0; n < writes; n += 97 {
				reads.Store(0)
				r.must(r.Fetch(r.Misses(slices.Values([]Key{{Table: 1, ID: idOf(n)}}))))
				ahead := reads.Swap(0)
				record, _, err := r.Retry(1, 0, idOf(n))
				if r.must(err); !bytes.Equal(record, spilled.Retries[n].Record) || ahead == 0 || idOf(n).Dated() && ahead > 3 || reads.Load() > 0 {
					t.Fatalf("write %d has the record %q, after %d reads ahead and %d more", n, record, ahead, reads.Load())
				}
			}
		})
	}
}

func TestANewIDCostsNoReadThoughItsClientsClockIsFarBehind(t *testing.T) {
	r, reads := openCountingRetryReads(t)
	defer r.close()
	const behind, spills = 1000, 2 * retries.RecentSpills
	punctual, late := kv.RequestID{Born: 2 * behind}, kv.RequestID{Born: behind}
	for r.sessions.Of(late) == r.sessions.Of(punctual) {
		late.Session++
	}
	state := r.created(1)
	for range spills {
		r.spillEntry(state, eval.Effects{Retries: []eval.Retry{{ID: punctual, Record: []byte("r")}, {ID: late, Record: []byte("r")}}})
		punctual.Born, late.Born = punctual.Born+1, late.Born+1
	}
	for _, id := range []kv.RequestID{punctual, late} {
		if _, found, err := r.Retry(1, 0, id); found || err != nil || reads.Load() > 0 {
			t.Errorf("the new ID %+v took %d reads: %v, %v", id, reads.Load(), found, err)
		}
	}
	for late.Born--; late.Born >= behind; late.Born-- {
		if _, found, err := r.Retry(1, 0, late); !found {
			t.Errorf("%+v has no record: %v", late, err)
		}
	}
}
