package raftlog

import (
	"errors"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/model/cell"
)

var testRanges = []cell.RangeID{1, 2, 3}

// A model is each range's promises: its term, and the term of each entry from index 1.
type model map[cell.RangeID]promises

type promises struct {
	term    uint64
	entries []uint64
}

// A trial runs a log against a model. Before any call that changes the disk,
// it may cut the power to a copy, which must then hold the last Write that was
// synced, or else the one that is under way.
type trial struct {
	*rig
	t      *rapid.T
	disk   *vfs.MemFS
	random *rand.Rand
	cuts   int

	now, writing, synced model
	applied              map[cell.RangeID]uint64 // By a store that is always flushed.
}

func newTrial(t *rapid.T) *trial {
	tr := &trial{t: t, now: model{}, applied: map[cell.RangeID]uint64{}, random: rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))}
	for _, id := range testRanges {
		tr.now[id], tr.applied[id] = promises{term: 1, entries: []uint64{1}}, 1
	}
	tr.writing, tr.synced = maps.Clone(tr.now), maps.Clone(tr.now)
	tr.boot(vfs.NewCrashableMem())
	return tr
}

func (tr *trial) boot(disk *vfs.MemFS) {
	tr.disk = disk
	tr.rig = open(tr.t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && tr.random.IntN(40) == 0 {
			tr.recover(open(tr.t, tr.cutPower(), smallLog))
		}
		return nil
	})), smallLog)
	tr.now = tr.recover(tr.rig)
	tr.writing, tr.synced = maps.Clone(tr.now), maps.Clone(tr.now)
}

func (tr *trial) cutPower() *vfs.MemFS {
	tr.cuts++
	return tr.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: tr.cuts % 3 * 50, RNG: tr.random})
}

// recover attaches every range to a log that has just been opened, and checks it.
func (tr *trial) recover(r *rig) model {
	for id, applied := range tr.applied {
		r.attach(id, Position{Term: tr.synced[id].entries[applied-1], Index: applied})
	}
	found := tr.read(r)
	if !reflect.DeepEqual(found, tr.synced) && !reflect.DeepEqual(found, tr.writing) {
		tr.t.Fatalf("after a power cut the log holds\n%v, and not\n%v", found, tr.synced)
	}
	return found
}

func (tr *trial) read(r *rig) model {
	found := model{}
	for id, log := range r.ranges {
		if log.base.Index > tr.applied[id] {
			tr.t.Fatalf("range %d has lost entries that it has not applied", id)
		}
		trimmed := slices.Clip(tr.synced[id].entries[:log.base.Index])
		found[id] = promises{term: log.HardState().GetTerm(), entries: append(trimmed, r.terms(id, log.base.Index)...)}
	}
	return found
}

// append adds entries. A new leader's may replace any that are not applied.
func (tr *trial) append(t *rapid.T) {
	id := rapid.SampledFrom(testRanges).Draw(t, "range")
	p, count := tr.now[id], rapid.IntRange(1, 4).Draw(t, "entries")
	kept := len(p.entries)
	if p.term == 1 || rapid.Bool().Draw(t, "new leader") {
		p.term, kept = p.term+1, rapid.IntRange(int(tr.applied[id]), kept).Draw(t, "kept")
	}
	tr.save(id, Position{Term: p.term, Index: uint64(kept) + 1}, count, tr.applied[id])
	p.entries = append(slices.Clip(p.entries[:kept]), slices.Repeat([]uint64{p.term}, count)...)
	tr.now[id] = p
}

func (tr *trial) write(t *rapid.T) {
	for range rapid.IntRange(1, 12).Draw(t, "writes") {
		tr.append(t)
		w := tr.log.Take()
		if rapid.Bool().Draw(t, "extends") {
			w.ExtendAhead()
		}
		tr.writing = maps.Clone(tr.now)
		tr.append(t) // The owner goes on meanwhile.
		if tr.log.Overgrown() {
			tr.must(tr.log.Trim(tr.applied))
		}
		tr.must(w.Perform())
		tr.log.Synced(w)
		tr.synced = tr.writing
	}
}

func (tr *trial) apply(t *rapid.T) {
	id := rapid.SampledFrom(testRanges[:2]).Draw(t, "range") // The third is stalled.
	now, synced := tr.now[id].entries, tr.synced[id].entries
	for i := int(tr.applied[id]); i < min(len(now), len(synced)) && now[i] == synced[i]; i++ {
		tr.applied[id]++
	}
	tr.ranges[id].Release(tr.applied[id])
}

func TestPowerLossKeepsEverySyncedWrite(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tr := newTrial(t)
		t.Repeat(map[string]func(*rapid.T){
			"write":   tr.write,
			"apply":   tr.apply,
			"restart": func(*rapid.T) { tr.boot(tr.cutPower()) },
			"": func(t *rapid.T) {
				if found := tr.read(tr.rig); !reflect.DeepEqual(found, tr.now) {
					t.Fatalf("the log shows\n%v, and not\n%v", found, tr.now)
				}
			},
		})
	})
}

// Each call to the disk fails in its turn. The error must reach the owner. The
// next process may read what was never synced, so it has to sync that itself.
func TestAFailedWriteIsReportedAndCostsNothingSynced(t *testing.T) {
	for failing, failed := 0, true; failed; failing++ {
		disk, calls := vfs.NewCrashableMem(), 0
		synced, err := writeUntilFailure(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if calls++; calls-1 == failing && op.Kind != errorfs.OpFileClose {
				return syscall.EIO
			}
			return nil
		})))
		if failed = calls > failing; err != nil && !errors.Is(err, syscall.EIO) {
			t.Fatalf("call %d failed, and the error is %v", failing, err)
		}
		seen := open(t, disk, smallLog).attach(1, first).Last()
		r := open(t, disk.CrashClone(vfs.CrashCloneCfg{}), smallLog)
		if last := r.attach(1, first).Last(); last != seen || last.Index < synced {
			t.Fatalf("call %d failed after %d was synced; the log then ended at %v, and after a power cut at %v", failing, synced, seen, last)
		}
		r.terms(1, 1)
	}
}

func writeUntilFailure(t *testing.T, fs vfs.FS) (synced uint64, err error) {
	r := &rig{t: t, ranges: map[cell.RangeID]*RangeLog{}}
	if r.log, err = Open(options(fs, smallLog)); err != nil {
		return 1, err
	}
	r.attach(1, first)
	for synced = 1; synced < 12; synced++ {
		r.save(1, Position{Term: 2, Index: synced + 1}, 1, synced)
		w := r.log.Take()
		if err := w.Perform(); err != nil {
			return synced, err
		}
		r.log.Synced(w)
	}
	return synced, nil
}
