package store

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A lastingModel is the records that one range's entries leave, for each slot of the second ring. Its IDs are few, so
// most are written again within a slot, as a standby's can be.
type lastingModel struct {
	dice  *rand.Rand
	state State
	slot  int
	slots [eval.Slots]map[int]string
}

const modelIDs = 60

// Some IDs share a position and a session, and differ only in a number whose encoding is out of order.
func modelID(n int) (keyspace.Position, kv.RequestID) {
	return keyspace.Position(n%7) << 61, kv.RequestID{Session: uint64(n%3) << 31, Seq: uint64(n+1) * 37}
}

func newLastingModel(seed uint64) *lastingModel {
	return &lastingModel{dice: rand.New(rand.NewPCG(seed, 1)), state: stateOf(1, keyspace.Whole(1)), slots: [...]map[int]string{{}, {}, {}}}
}

func (m *lastingModel) entry() Update {
	var e eval.Effects
	if e.ClearOwnIDSlot = m.dice.IntN(12) == 0; e.ClearOwnIDSlot {
		m.slot = (m.slot + 1) % eval.Slots
		m.slots[m.slot] = map[int]string{}
	}
	for range m.dice.IntN(12) {
		n := m.dice.IntN(modelIDs)
		if p, id := modelID(n); m.state.Range.Bounds.Contains(1, p) {
			m.slots[m.slot][n] = fmt.Sprintf("%08x", m.dice.Uint32())
			e.Retries = append(e.Retries, eval.Retry{Position: p, ID: id, Record: []byte(m.slots[m.slot][n])})
		}
	}
	return quick(&m.state, turnTo(eval.Slots+m.slot, e))
}

// shorten has an entry drop the range's last position that has IDs.
func (m *lastingModel) shorten() Update {
	whole := m.state.Range
	left, right := whole.SplitBy(cell.Split{At: min(whole.Bounds.Last>>61, 6) << 61, Right: 2})
	u := m.entry()
	m.state.Range = left
	u.State, u.Reshaped, u.Discarded = m.state, true, &right.Bounds
	for _, records := range m.slots {
		maps.DeleteFunc(records, func(n int, _ string) bool { p, _ := modelID(n); return p > left.Bounds.Last })
	}
	return u
}

// records returns what a lookup of each ID must give, and then all the records, sorted. With no expiries, the first slot wins.
func (m *lastingModel) records() (lookups, all []string) {
	lookups = make([]string, modelIDs)
	for _, records := range slices.Backward(m.slots[:]) {
		for n, record := range records {
			lookups[n], all = record, append(all, record)
		}
	}
	slices.Sort(all)
	return lookups, all
}

func (r rig) expectLasting(lookups, all []string) {
	r.t.Helper()
	for n, want := range lookups {
		p, id := modelID(n)
		r.must(r.Fetch(r.Misses(slices.Values([]Key{{Table: 1, Position: p, ID: id}}))))
		if got, _, err := r.Retry(1, p, id); string(got) != want || err != nil {
			r.t.Fatalf("ID %d has the record %q, and not %q: %v", n, got, want, err)
		}
	}
	if all == nil {
		return
	}
	var got []string
	for place, first := []byte(nil), true; first || place != nil; first = false {
		page, next, err := r.LastingRetries(keyspace.Whole(1), place, 300)
		for _, retry := range page {
			got = append(got, string(retry.Record))
		}
		r.must(err)
		place = next
	}
	if slices.Sort(got); !slices.Equal(got, all) {
		r.t.Fatalf("the pages have %q, and not %q", got, all)
	}
}

// refuseRetryFiles fails one in so many writes of a retry file for lack of space.
func refuseRetryFiles(fs vfs.FS, oneIn int64) vfs.FS {
	var writes atomic.Int64
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && strings.HasPrefix(op.Path, "store/retries/") && writes.Add(1)%oneIn == 0 {
			return syscall.ENOSPC
		}
		return nil
	}))
}

// One replica writes a run for each spill, one only for the larger, and one never, as the last release did.
func TestReplicasAgreeOnOwnIDsHoweverTheyKeepThem(t *testing.T) {
	for seed := range uint64(8) {
		m := newLastingModel(seed)
		var replicas []rig
		var opened []Options
		for i, bulk := range []int{1, 8000, math.MaxInt} {
			o := options(refuseRetryFiles(vfs.NewMem(), 7))
			o.BulkSize = bulk
			replicas, opened = append(replicas, openWith(t, o)), append(opened, o)
			replicas[i].must(replicas[i].Apply([]Update{{State: m.state, Reshaped: true}}))
		}
		for step := range 120 {
			u := m.entry
			if step%50 == 49 {
				u = m.shorten
			}
			updates := []Update{u()}
			lookups, all := m.records()
			for _, r := range replicas {
				r.must(r.Apply(updates))
			}
			for i, r := range replicas {
				switch roll := m.dice.IntN(30); {
				case roll < 12:
					r.must(r.Spill())
				case roll < 16:
					r.SetShortOfSpace(roll == 12)
					r.must(r.Tend(t.Context()))
				case roll < 18:
					r.expectLasting(lookups, all)
				case roll < 19:
					r.must(errors.Join(r.Flush(), r.Close()))
					replicas[i] = openWith(t, opened[i])
				case roll < 20:
					r.must(r.stage(replicas[(i+1)%len(replicas)], 1, 200).Install(m.state.Range.Bounds))
				case roll < 21 && r.contents(1) != replicas[(i+1)%len(replicas)].contents(1):
					t.Fatalf("seed %d: two replicas differ after step %d", seed, step)
				}
				replicas[i].expectLasting(lookups, nil)
			}
		}
		for _, r := range replicas {
			r.must(r.Apply([]Update{{State: m.state, Erase: true}}))
			r.expectLasting(make([]string, modelIDs), []string{})
			r.expectRetryFiles(0)
			r.close()
		}
	}
}

// lockedLinks keeps Link apart from CrashClone. Pebble's MemFS.Link takes a read lock twice, and deadlocks with a clone between.
type lockedLinks struct {
	vfs.FS
	cloning *sync.Mutex
}

func (fs lockedLinks) Link(from, to string) error {
	fs.cloning.Lock()
	defer fs.cloning.Unlock()
	return fs.FS.Link(from, to)
}

// The power goes before every write, sync and deletion in turn, and in half of the cuts some of what was not synced survives.
func TestPowerLossAtAnyStepOfSpillsMergesAndInstallsLeavesTheOwnIDsOfWholeEntries(t *testing.T) {
	disk, dice, m := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2)), newLastingModel(1)
	var (
		mu      sync.Mutex
		crashes []*vfs.MemFS
		armed   atomic.Bool
	)
	r := openInBulk(t, errorfs.Wrap(lockedLinks{disk, &mu}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if armed.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mu.Lock()
			defer mu.Unlock()
			crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(crashes) % 2), RNG: dice}))
		}
		return nil
	})))
	source := open(t, vfs.NewMem())
	defer source.close()
	want := map[uint64][2][]string{}
	apply := func(u Update, to ...rig) {
		for _, r := range to {
			r.must(r.Apply([]Update{u}))
		}
		lookups, all := m.records()
		want[m.state.Index] = [...][]string{lookups, append([]string{}, all...)}
	}
	apply(Update{State: m.state, Reshaped: true}, r, source)
	r.must(r.Flush())
	armed.Store(true)
	merged := false
	for step := range 14 {
		apply(m.entry(), r, source)
		r.must(r.Spill())
		before := len(r.retries.Files.Sizes())
		r.must(r.MergeOwnIDs(t.Context()))
		merged = merged || len(r.retries.Files.Sizes()) > before
		if r.must(r.Tend(t.Context())); step%4 == 3 {
			r.must(r.Flush())
		}
	}
	apply(m.entry(), source)
	r.must(r.stage(source, 1, 200).Install(m.state.Range.Bounds))
	r.expectRetryFiles(0)
	if r.close(); !merged {
		t.Fatal("no runs were merged")
	}
	for _, crashed := range crashes {
		r := open(t, crashed)
		r.must(r.CollectRetryFiles(t.Context()))
		states, _, err := r.Replicas()
		r.must(err)
		r.expectLasting(want[states[0].Index][0], want[states[0].Index][1])
		r.close()
	}
}

func TestDamageToARunIsCorruptionHoweverItIsRead(t *testing.T) {
	record := undatedRecord(1)
	reads := map[string]func(rig) error{
		"a lookup": func(r rig) error { _, _, err := r.Retry(1, record.Position, record.ID); return err },
		"a backup": func(r rig) error { _, _, err := r.LastingRetries(keyspace.Whole(1), nil, math.MaxInt); return err },
		"a merge":  func(r rig) error { return r.MergeOwnIDs(t.Context()) },
		"a snapshot": func(r rig) error {
			export, err := r.Export(1)
			r.must(err)
			defer export.Close()
			_, err = export.Next(math.MaxInt)
			return err
		},
	}
	const path = "store/retries/000000002"
	for damage, do := range map[string]func(vfs.FS) error{
		"deleted": func(fs vfs.FS) error { return fs.Remove(path) },
		"emptied": func(fs vfs.FS) error { _, err := fs.Create(path, ""); return err },
		"changed": func(fs vfs.FS) error {
			file, _ := fs.OpenReadWrite(path, "")
			_, err := file.WriteAt([]byte("?"), 20)
			return err
		},
	} {
		fs := vfs.NewMem()
		r := openInBulk(t, fs)
		state := r.created(1)
		r.spillEntry(state, turnTo(eval.Slots, undatedRecords(1, 1)))
		r.spillEntry(state, turnTo(eval.Slots, undatedRecords(2, 20)))
		r.must(errors.Join(r.Flush(), r.Close(), do(fs)))
		for name, read := range reads {
			r := openInBulk(t, fs)
			if err := read(r); !errors.Is(err, ErrCorrupt) {
				t.Errorf("the file was %s, and %s gave %v", damage, name, err)
			}
			r.close()
		}
	}
}

func TestARangesSizeCountsItsRunsOnce(t *testing.T) {
	r := openInBulk(t, vfs.NewMem())
	defer r.close()
	e := turnTo(eval.Slots, undatedRecords(0, 5000))
	e.Retries = append(e.Retries, filling("dated", 0).Retries...)
	r.spillEntry(r.created(1), e)
	r.must(r.Flush())
	onDisk := uint64(slices.Max(slices.Collect(maps.Values(r.retries.Files.Sizes()))))
	if size, err := r.Size(keyspace.Whole(1)); size < onDisk || size > onDisk*11/10 {
		t.Errorf("a run of %d bytes counts for %d: %v", onDisk, size, err)
	}
}
