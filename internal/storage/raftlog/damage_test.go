package raftlog

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"
)

// overwritten returns a log of several segments, in which entries 2 to 12 were
// written in term 2 and then again, from 8 on, in term 3.
func overwritten(t rapid.TB, fs vfs.FS) *rig {
	r := open(t, fs, smallLog)
	r.attach(1, first)
	for index := uint64(2); index <= 12; index++ {
		r.save(1, Position{Term: 2, Index: index}, 1, 1)
		r.sync()
	}
	for index := uint64(8); index <= 19; index++ {
		r.save(1, Position{Term: 3, Index: index}, 1, index)
		r.sync()
	}
	return r
}

// Damage may make a log forget, but never lie: the worst would be to bring back
// the entries of term 2 under a later commit index.
func TestDamageOnlyForgets(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fs := vfs.NewMem()
		r := overwritten(t, fs)
		for range rapid.IntRange(1, 2).Draw(t, "faults") {
			damage(t, fs, rapid.SampledFrom(r.files(segmentSuffix)).Draw(t, "file"))
		}
		log := r.restart(first)
		for i, term := range r.terms(1, 1) {
			if index := uint64(i + 2); index >= 8 && index <= log.HardState().GetCommit() && term != 3 {
				t.Fatalf("entry %d of term %d has become committed", index, term)
			}
		}
		next := Position{Term: 4, Index: log.Last().Index + 1}
		r.save(1, next, 1, 1)
		r.sync()
		if last := r.restart(first).Last(); last != next {
			t.Fatalf("%v was written after the damage, and the log ends at %v", next, last)
		}
	})
}

func damage(t *rapid.T, fs *vfs.MemFS, path string) {
	data := contents(t, fs, path)
	at := rapid.IntRange(0, max(0, len(data)-1)).Draw(t, "offset")
	switch kind := rapid.SampledFrom([]string{"flip", "zero", "cut", "remove"}).Draw(t, "kind"); {
	case kind == "remove" || len(data) == 0:
		fs.Remove(path)
	case kind == "flip":
		data[at] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
	case kind == "zero":
		clear(data[at:])
	default:
		writeFile(t, fs, path, data[:at])
	}
}

func TestATornTailCostsOnlyItsWrite(t *testing.T) {
	r := open(t, vfs.NewMem(), 1<<20)
	r.attach(1, first)
	r.grow(1, 3)
	before := int(r.log.head.offset)
	r.save(1, Position{Term: 2, Index: 4}, 2, 3)
	r.sync()
	path := r.files(segmentSuffix)[0]
	whole := slices.Clone(contents(t, r.fs.(*vfs.MemFS), path))
	for size := before; size < len(whole); size++ {
		writeFile(t, r.fs, path, whole[:size])
		if last := r.restart(first).Last(); last.Index != 3 {
			t.Fatalf("with %d of %d bytes the log ends at %v", size, len(whole), last)
		}
	}
}

func TestDamageToWhatIsAppliedCostsNothingNeeded(t *testing.T) {
	fs := vfs.NewMem()
	r := overwritten(t, fs)
	contents(t, fs, r.files(segmentSuffix)[0])[20] ^= 1
	if log := r.restart(Position{Term: 3, Index: 10}); len(r.terms(1, 10)) != 9 || log.HardState().GetVote() != 103 {
		t.Errorf("the log ends at %v, with %v", log.Last(), log.HardState())
	}
}

func TestALogKnowsWhenItHasLostCommittedEntries(t *testing.T) {
	for name, c := range map[string]struct {
		removed    int // Of the oldest segments.
		applied    Position
		gap, empty bool
	}{
		"nothing is lost":          {0, first, false, false},
		"applied entries are lost": {1, Position{Term: 3, Index: 10}, false, false},
		"needed entries are lost":  {1, first, true, false},
		"every file is lost":       {segmentsKept, first, false, true},
	} {
		fs := vfs.NewMem()
		segments := overwritten(t, fs).files(segmentSuffix)
		for _, path := range segments[:min(c.removed, len(segments))] {
			fs.Remove(path)
		}
		log := open(t, fs, smallLog).log
		if gap := log.NoteGap(1, replica, c.applied); gap != c.gap || log.WasEmpty() != c.empty {
			t.Errorf("when %s, a gap is %v and an empty log is %v", name, gap, log.WasEmpty())
		}
	}
}

// logOf returns a disk whose log is a single intact batch.
func logOf(t *testing.T, records []byte) (*vfs.MemFS, string) {
	fs := vfs.NewMem()
	fs.MkdirAll(testDir, 0o700)
	header := binary.BigEndian.AppendUint32(nil, uint32(len(records)))
	header = binary.BigEndian.AppendUint32(header, batchChecksum(location{segment: 1}, records))
	path := (&files{fs: fs, dir: testDir}).path(1)
	writeFile(t, fs, path, append(header, records...))
	return fs, path
}

func TestAnUnknownFormatIsRefusedAndLeftAlone(t *testing.T) {
	for name, records := range map[string][]byte{
		"version": {recordFormat, formatVersion + 1},
		"record":  {recordFormat, formatVersion, recordReset + 1},
	} {
		fs, path := logOf(t, records)
		if _, err := Open(options(fs, smallLog)); !errors.Is(err, ErrFormat) || !bytes.HasSuffix(contents(t, fs, path), records) {
			t.Errorf("an unknown %s gave %v, and left %x", name, err, contents(t, fs, path))
		}
	}
}

// Disks hold these bytes.
const sampleSegment = "000000189fa61a610103060101040101010001050101020200000401010266010000001466313895050101030200073c312f322f333e040101026602"

func TestFormatIsStable(t *testing.T) {
	fs := vfs.NewMem()
	r := open(t, fs, 1<<20)
	r.attach(1, first)
	r.grow(1, 3)
	if got := hex.EncodeToString(contents(t, fs, r.files(segmentSuffix)[0])); got != sampleSegment {
		t.Errorf("got %s, want %s", got, sampleSegment)
	}
}

// FuzzReplay gets past the checksum, which random bytes would not.
func FuzzReplay(f *testing.F) {
	sample, _ := hex.DecodeString(sampleSegment)
	f.Add(batchAt(sample, location{segment: 1}), uint8(1))
	f.Add([]byte{recordEntry, 1, 1, 5, 2, 0, 1, 'x', recordEntry, 1, 1, 3, 2, 0, 0, recordSeal}, uint8(2))
	f.Fuzz(func(t *testing.T, records []byte, applied uint8) {
		fs, _ := logOf(t, records)
		l, err := Open(options(fs, smallLog))
		if errors.Is(err, ErrFormat) {
			return
		}
		if err != nil {
			t.Fatal(err)
		}
		state := Position{Term: 2, Index: uint64(applied) + 1}
		log := l.Attach(1, replica, state)
		if _, err := log.Entries(state.Index+1, log.Last().Index+1, 1<<20); err != nil || log.Last().Index < state.Index {
			t.Fatalf("the log ends at %v, and reading on from %v gives %v", log.Last(), state, err)
		}
	})
}

func TestDamageIsReportedUntilItIsForgotten(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fs := vfs.NewMem()
		r := open(t, fs, 1<<30)
		r.attach(1, first)
		r.grow(1, 9)
		path := r.files(segmentSuffix)[0]
		lastBatch := len(contents(t, fs, path))
		r.grow(1, 10)
		data := contents(t, fs, path)
		at := rapid.IntRange(0, len(data)-1).Draw(t, "offset")
		data[at] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
		for range 2 {
			if r.restart(first); r.log.Damaged() != (at < lastBatch) {
				t.Fatalf("Damaged is %v after a flip at %d, and the last batch is at %d", r.log.Damaged(), at, lastBatch)
			}
		}
		r.must(r.log.ForgetDamage()())
		if r.restart(first); r.log.Damaged() {
			t.Fatal("the damage was not forgotten")
		}
	})
}
