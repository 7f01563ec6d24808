package raftlog

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/model/cell"
)

func TestAttachAgreesWithTheState(t *testing.T) {
	for name, tc := range map[string]struct {
		applied, last Position
		commit, term  uint64
	}{
		"nothing applied":           {applied: first, last: Position{2, 9}, commit: 8, term: 2},
		"some applied":              {applied: Position{2, 5}, last: Position{2, 9}, commit: 8, term: 2},
		"applied before it synced":  {applied: Position{2, 12}, last: Position{2, 12}, commit: 12, term: 2},
		"a snapshot that conflicts": {applied: Position{3, 5}, last: Position{3, 5}, commit: 5, term: 3},
	} {
		r := open(t, vfs.NewMem(), smallLog)
		r.attach(1, first)
		r.grow(1, 9)
		for range 2 { // What Attach decides is itself in the log.
			log := r.restart(tc.applied)
			if state := log.HardState(); log.Last() != tc.last || state.GetCommit() != tc.commit || state.GetTerm() != tc.term {
				t.Errorf("%s: the log ends at %v, with %v", name, log.Last(), state)
			}
			r.terms(1, tc.applied.Index)
			r.sync()
		}
	}
}

func TestALaterReplicaInheritsNothing(t *testing.T) {
	r := open(t, vfs.NewMem(), smallLog)
	r.attach(1, first)
	r.grow(1, 9)
	if log := r.log.Attach(1, replica+1, first); log.Last() != first || log.HardState().GetVote() != raft.None {
		t.Errorf("the log ends at %v, with %v", log.Last(), log.HardState())
	}
}

func TestOnlyPromisesAreWorthAWrite(t *testing.T) {
	r := open(t, vfs.NewMem(), smallLog)
	r.attach(1, first)
	r.grow(1, 3)
	if r.save(1, Position{Term: 2}, 0, 3); r.log.Dirty() {
		t.Error("a new commit index alone needs a write")
	}
	r.save(1, Position{Term: 3}, 0, 3)
	r.sync()
	if state := r.restart(first).HardState(); state.GetTerm() != 3 || state.GetVote() != 103 || state.GetCommit() != 3 {
		t.Errorf("a vote came back as %v", state)
	}
}

func TestEntriesKeepsToItsLimits(t *testing.T) {
	r := open(t, vfs.NewMem(), smallLog)
	log := r.attach(1, first)
	r.grow(1, 9) // Entry 6 is the large one.
	for _, tc := range []struct {
		lo, hi, size uint64
		count        int
		err          error
	}{
		{lo: 2, hi: 10, size: 1000, count: 4},
		{lo: 6, hi: 10, size: 1, count: 1},
		{lo: 1, hi: 3, size: math.MaxUint64, err: raft.ErrCompacted},
		{lo: 9, hi: 11, size: math.MaxUint64, err: raft.ErrUnavailable},
	} {
		if entries, err := log.Entries(tc.lo, tc.hi, tc.size); len(entries) != tc.count || err != tc.err {
			t.Errorf("%+v: got %d entries, and error %v", tc, len(entries), err)
		}
	}
}

func TestWhatIsNotOnDiskIsNotReleased(t *testing.T) {
	r := open(t, vfs.NewMem(), smallLog)
	r.attach(1, first)
	r.save(1, Position{Term: 2, Index: 2}, 3, 4)
	if r.ranges[1].Release(4); len(r.terms(1, 1)) != 3 {
		t.Error("the entries are gone")
	}
}

func TestConfChangesSurviveARestart(t *testing.T) {
	r := open(t, vfs.NewMem(), smallLog)
	change := &pb.Entry{Term: new(uint64(2)), Index: new(uint64(2)), Type: pb.EntryConfChangeV2.Enum(), Data: []byte("members")}
	r.attach(1, first).Save(&pb.Message{Entries: []*pb.Entry{change}})
	r.grow(1, 5)
	log := r.restart(first)
	for after, want := range map[uint64]int{1: 1, 2: 0} {
		if changes, err := log.ConfChanges(after); len(changes) != want || err != nil {
			t.Errorf("after %d there are %d changes, and error %v", after, len(changes), err)
		}
	}
}

// Range 2 applies nothing while range 1 writes the log over many times.
func TestAStalledRangeNeitherLosesEntriesNorHoldsTheLog(t *testing.T) {
	r := open(t, vfs.NewMem(), smallLog)
	r.attach(1, first)
	r.attach(2, first)
	r.grow(2, 5)
	const last = 1000
	for index := uint64(2); index <= last; index++ {
		if r.grow(1, index); r.log.Overgrown() {
			r.must(r.log.Trim(map[cell.RangeID]uint64{1: index}))
		}
		if files := len(r.files("")); files > segmentsKept+maxSpares {
			t.Fatalf("the log has grown to %d files", files)
		}
	}
	r.sync()
	start, _ := r.restart(Position{2, last}).FirstIndex()
	r.attach(2, first)
	if kept := len(r.terms(1, start-1)); kept < segmentsKept {
		t.Errorf("only %d entries are kept for a follower that is behind", kept)
	}
	if terms := r.terms(2, 1); !slices.Equal(terms, []uint64{2, 2, 2, 2}) {
		t.Errorf("the stalled range has entries of the terms %v", terms)
	}
	if state := r.ranges[2].HardState(); state.GetTerm() != 2 || state.GetVote() != 102 {
		t.Errorf("the stalled range's vote came back as %v", state)
	}
}

// A flush outlasts the whole log, so what it has made durable ends before the segments that are to go.
func TestATrimMovesManyEntriesOnlyForARangeThatHasStalled(t *testing.T) {
	const entrySize = 256 << 10
	r := open(t, vfs.NewMem(), segmentsKept*2*entrySize)
	log := r.attach(1, first)
	overgrow := func() {
		for range 3 * segmentsKept {
			log.Save(&pb.Message{Entries: []*pb.Entry{{Term: new(uint64(2)), Index: new(log.Last().Index + 1), Data: make([]byte, entrySize)}}})
			r.sync()
		}
	}
	trim := func(durable uint64) (moved int64) {
		r.must(r.log.Trim(map[cell.RangeID]uint64{1: durable}))
		defer r.sync()
		return r.log.Untaken()
	}
	var durable uint64
	for range 4 {
		durable = log.Last().Index
		overgrow()
		if moved, segments := trim(durable), r.log.head.segment-r.log.oldest; moved > entrySize || segments > 2*segmentsKept {
			t.Fatalf("a trim moved %d bytes, and left %d segments", moved, segments)
		}
	}
	if trim(durable); r.log.head.segment-r.log.oldest > segmentsKept {
		t.Error("a range that has stalled holds the log")
	}
	if first, _ := log.FirstIndex(); first != durable+1 {
		t.Errorf("the log begins at %d, and only %d is durable", first, durable)
	}
}

// A reused file still has its old batches, whole, after the new ones. Here the
// new are of the same sizes, so the next old one starts just where they end.
func TestAReusedFileDoesNotBringBackItsPast(t *testing.T) {
	r := open(t, vfs.NewMem(), smallLog)
	r.attach(1, first)
	term, reusing := uint64(1<<20), false
	for !reusing || r.log.head.offset < 100 {
		term++
		r.save(1, Position{Term: term}, 0, 1)
		if r.sync(); r.log.Overgrown() {
			r.must(r.log.Trim(nil))
		}
		reusing = r.log.head.segment > 2*segmentsKept
	}
	if info, err := r.fs.Stat(r.log.files.path(r.log.head.segment)); err != nil || info.Size() <= int64(r.log.head.offset) {
		t.Fatalf("the last file is not a reused one: %v", err)
	}
	if got := r.restart(first).HardState().GetTerm(); got != term {
		t.Errorf("term %d came back as %d", term, got)
	}
}

func TestAPrunedRangeStopsTakingSpace(t *testing.T) {
	r := open(t, vfs.NewMem(), smallLog)
	r.attach(1, first)
	r.attach(2, first)
	r.grow(2, 5)
	r.log.Prune(func(id cell.RangeID) bool { return id != 2 })
	for !r.log.Overgrown() {
		r.grow(1, r.ranges[1].Last().Index+1)
	}
	r.must(r.log.Trim(nil))
	r.sync()
	if r.restart(first); r.log.ranges[2] != nil {
		t.Error("the log still has the range")
	}
}

func TestDamageAfterOpeningIsNeverServed(t *testing.T) {
	fs := vfs.NewMem()
	r := open(t, fs, smallLog)
	log := r.attach(1, first)
	r.grow(1, 3)
	contents(t, fs, r.files(segmentSuffix)[0])[log.slot(3).at.offset] ^= 1
	if _, err := log.Entries(2, 4, math.MaxUint64); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestASegmentThatIsAlsoASpareIsReusedOnce(t *testing.T) {
	r := open(t, vfs.NewMem(), smallLog)
	r.attach(1, first)
	r.grow(1, 9)
	for _, path := range r.files(segmentSuffix) {
		writeFile(t, r.fs, path+spareSuffix, nil)
	}
	r.restart(first)
	r.must(r.log.files.retire([]segment{1}))
	if spares := r.log.files.spares; len(spares) != len(r.files(spareSuffix)) {
		t.Errorf("the log counts on the spares %v, and has %v", spares, r.files(spareSuffix))
	}
}

// While a large range is copied, the log can grow to thousands of files. The new replica then needs them all.
func TestReadingALongLogKeepsFewFilesOpen(t *testing.T) {
	r := open(t, vfs.NewMem(), smallLog)
	r.attach(1, first)
	r.grow(1, 2000)
	if read := len(r.terms(1, 1)); read != 1999 || len(r.log.readers) > 2*segmentsKept {
		t.Errorf("after %d entries were read, %d files are open", read, len(r.log.readers))
	}
}
