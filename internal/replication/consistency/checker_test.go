package consistency

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// A testNode is node 1, with its Checker.
type testNode struct {
	*Checker
	t     *testing.T
	store *store.Store
	now   time.Duration
	slow  time.Duration // What background work takes.
	short bool

	told     []cell.NodeID
	digest   Digest
	diverged []cell.RangeID
}

func newTestNode(t *testing.T) *testNode {
	s, err := store.Open(store.Options{FS: vfs.NewMem(), Dir: "store", Logger: slog.New(slog.DiscardHandler)})
	n := &testNode{t: t, store: s}
	n.must(err)
	n.Checker = New(1, n)
	t.Cleanup(func() {
		n.Close()
		n.must(s.Close()) // Fails if an export is still open.
	})
	return n
}

func (n *testNode) must(err error) {
	if err != nil {
		n.t.Helper()
		n.t.Fatal(err)
	}
}

func (n *testNode) Now() time.Duration       { return n.now }
func (n *testNode) ShortOfSpace() bool       { return n.short }
func (n *testNode) Diverged(id cell.RangeID) { n.diverged = append(n.diverged, id) }

func (n *testNode) Background(work func() error, then func()) {
	n.must(work())
	n.now += n.slow
	then()
}

func (n *testNode) SendDigest(to cell.NodeID, _ cell.RangeID, d Digest) {
	n.told, n.digest = append(n.told, to), d
}

// mark applies values and then a consistency check's mark, at index 9.
func (n *testNode) mark(r cell.Range, values ...string) {
	var effects eval.Effects
	for i, value := range values {
		effects.Changes = append(effects.Changes, eval.Change{Key: fmt.Append(nil, i), Row: eval.Row{Value: []byte(value)}})
	}
	n.must(n.store.Apply([]store.Update{{State: store.State{Range: r, Index: 9}, Effects: [][]byte{eval.AppendEffects(nil, &effects)}, Reshaped: true}}))
	export, err := n.store.Export(r.ID)
	n.must(err)
	n.Start(export)
}

func (n *testNode) finish() {
	for len(n.waiting) > 0 {
		n.now = n.Work(n.now + chunkPause)
	}
}

func rangeOn(voters ...cell.NodeID) cell.Range { return cell.NewRange(2, keyspace.Whole(1), voters) }

func TestTheDigestFollowsTheContents(t *testing.T) {
	digestOf := func(values ...string) Digest {
		n := newTestNode(t)
		n.mark(rangeOn(1, 2, 3), values...)
		if n.finish(); !slices.Equal(n.told, []cell.NodeID{2, 3}) {
			t.Errorf("the digest went to %v", n.told)
		}
		return n.digest
	}
	large := strings.Repeat("x", chunkSize)
	if a, same, other := digestOf(large, "a"), digestOf(large, "a"), digestOf(large, "b"); a != same || a == other {
		t.Errorf("equal replicas have %v and %v, and one that differs has %v", a, same, other)
	}
}

func TestANodeThatIsShortOfSpaceLetsGoOfItsChecks(t *testing.T) {
	n := newTestNode(t)
	large := strings.Repeat("x", chunkSize)
	n.mark(rangeOn(1, 2, 3), large, large, large)
	n.Work(0)
	n.short = true
	if n.Work(0); len(n.waiting) > 0 || len(n.told) > 0 {
		t.Errorf("%d checks still hold the store, and a digest went to %v", len(n.waiting), n.told)
	}
	n.short = false
	n.mark(rangeOn(1, 2, 3))
	if n.finish(); len(n.told) == 0 {
		t.Error("with room again, it did not check")
	}
}

func TestOnlyAMajorityThatAgreesOutvotesAReplica(t *testing.T) {
	withLearner := rangeOn(1, 2, 3)
	withLearner.Replicas = append(withLearner.Replicas, cell.Replica{ID: cell.NewReplicaID(2, 4), Role: cell.Learner})
	for name, tc := range map[string]struct {
		r        cell.Range
		heard    map[cell.NodeID]Digest
		diverged bool
	}{
		"two of three":           {rangeOn(1, 2, 3), map[cell.NodeID]Digest{2: {9, 7}, 3: {9, 7}}, true},
		"one of three":           {rangeOn(1, 2, 3), map[cell.NodeID]Digest{2: {9, 7}}, false},
		"all differ":             {rangeOn(1, 2, 3), map[cell.NodeID]Digest{2: {9, 7}, 3: {9, 8}}, false},
		"at an earlier mark":     {rangeOn(1, 2, 3), map[cell.NodeID]Digest{2: {8, 7}, 3: {8, 7}}, false},
		"at a later mark":        {rangeOn(1, 2, 3), map[cell.NodeID]Digest{2: {10, 7}, 3: {10, 7}}, false},
		"a learner and stranger": {withLearner, map[cell.NodeID]Digest{2: {9, 7}, 4: {9, 7}, 5: {9, 7}}, false},
		"two of five":            {rangeOn(1, 2, 3, 4, 5), map[cell.NodeID]Digest{2: {9, 7}, 3: {9, 7}}, false},
		"four of five":           {rangeOn(1, 2, 3, 4, 5), map[cell.NodeID]Digest{2: {9, 7}, 3: {9, 7}, 4: {9, 7}, 5: {9, 7}}, true},
	} {
		for _, ownFirst := range []bool{true, false} {
			n := newTestNode(t)
			if n.mark(tc.r, "v"); ownFirst {
				n.finish()
			}
			for from, digest := range tc.heard {
				n.Hear(from, tc.r.ID, digest)
			}
			if n.finish(); len(n.diverged) > 1 || len(n.diverged) == 1 != tc.diverged {
				t.Errorf("%s, with its own digest first: %v; diverged: %v", name, ownFirst, n.diverged)
			}
		}
	}
}

func TestAgreementIsNotDivergence(t *testing.T) {
	n := newTestNode(t)
	n.mark(rangeOn(1, 2, 3), "v")
	n.finish()
	n.Hear(2, 2, n.digest)
	if n.Hear(3, 2, n.digest); n.diverged != nil {
		t.Error("the replica was outvoted by its equals")
	}
}

func TestConsistencyChecksAreSlowAndFewWait(t *testing.T) {
	n := newTestNode(t)
	for range 2 * maxWaiting {
		n.mark(rangeOn(1, 2), "v")
	}
	if n.Work(0); n.Work(time.Hour) != chunkPause {
		t.Error("there is no pause between chunks")
	}
	if n.finish(); len(n.told) != maxWaiting {
		t.Errorf("%d consistency checks ran", len(n.told))
	}
	n.mark(rangeOn(1, 2), "left for Close")
}

func TestConsistencyChecksYieldOnABusyNode(t *testing.T) {
	for took, pause := range map[time.Duration]time.Duration{100 * time.Millisecond: 1900 * time.Millisecond, time.Minute: maxPause} {
		n := newTestNode(t)
		n.slow = took
		n.mark(rangeOn(1, 2), "first")
		n.mark(rangeOn(1, 2), "second")
		n.Work(0)
		if got := n.Work(time.Hour) - n.now; got != pause {
			t.Errorf("a chunk that took %v was followed by a pause of %v, want %v", took, got, pause)
		}
	}
}
