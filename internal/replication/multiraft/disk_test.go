package multiraft_test

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/replication/celltime"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
	"github.com/cellstone/cellstone/internal/storage/checkpoint"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/raftlog"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// A scriptedNode runs a host whose writes never finish. Unlike in the simulation, its clock can advance during an
// iteration of the event loop.
type scriptedNode struct {
	t      *testing.T
	host   *multiraft.Host
	now    time.Duration
	writes int // How many the host has started.

	hasStoreAside bool
	checkEvery    time.Duration

	store      *store.Store
	finishLast func() // It finishes the last write after all.
}

func newScriptedNode(t *testing.T) *scriptedNode {
	n := &scriptedNode{t: t}
	fs := vfs.NewMem()
	logger := slog.New(slog.DiscardHandler)
	log, err := raftlog.Open(raftlog.Options{FS: fs, Dir: "log", Size: 1 << 30, Logger: logger})
	n.Halt(err)
	rows, err := store.Open(store.Options{FS: fs, Dir: "store", Logger: logger})
	n.Halt(err)
	n.store = rows
	t.Cleanup(func() { n.Halt(rows.Close()) })
	n.startHost(n, fs, log, rows)
	return n
}

func (n *scriptedNode) startHost(shell multiraft.Shell, fs vfs.FS, log *raftlog.Log, rows *store.Store) {
	var err error
	n.host, err = multiraft.New(multiraft.Config{
		Self: 1, Log: log, Store: rows, Shell: shell, Logger: slog.New(slog.DiscardHandler), Rand: rand.New(rand.NewPCG(1, 2)),
		Checkpoints: checkpoint.Folder{FS: fs, Dir: "checkpoints"},
		Stopwatch:   func() time.Duration { return n.now },
		Silence:     150 * time.Millisecond, HasStoreAside: n.hasStoreAside, ConsistencyCheckEvery: n.checkEvery,
	}, celltime.Reading{Mono: n.now})
	n.Halt(err)
}

func (n *scriptedNode) Send(cell.NodeID, []byte) {}
func (n *scriptedNode) Changed()                 {}

func (n *scriptedNode) Background(work func() error, then func()) {
	n.writes++
	n.finishLast = func() {
		n.Halt(work())
		then()
	}
}

func (n *scriptedNode) Halt(err error) {
	if err != nil {
		n.t.Fatal(err)
	}
}

// iterate runs one iteration of the event loop, which takes the given time.
func (n *scriptedNode) iterate(length time.Duration) {
	n.host.Begin(celltime.Reading{Mono: n.now})
	n.now += length
	n.host.End()
}

func (n *scriptedNode) runFor(length time.Duration) {
	for end := n.now + length; n.now < end; {
		n.iterate(time.Millisecond)
	}
}

// expectHungAfter checks that the sync which is under way counts as hung after about this long, and not before.
func (n *scriptedNode) expectHungAfter(wait time.Duration) {
	n.t.Helper()
	const margin = 100 * time.Millisecond
	if n.writes != 1 {
		n.t.Fatalf("the host has started %d writes, want one sync of the log", n.writes)
	}
	n.runFor(wait - margin)
	if status := n.host.StatusReport(); status.Sick != "" || status.DiskHung {
		n.t.Errorf("after %v, the sickness is already %q and DiskHung is %v", wait-margin, status.Sick, status.DiskHung)
	}
	n.runFor(2 * margin)
	if status := n.host.StatusReport(); status.Sick != cell.SlowDisk || !status.DiskHung {
		n.t.Errorf("after %v, the sickness is still %q and DiskHung is %v", wait+margin, status.Sick, status.DiskHung)
	}
}

// A restarted node replays its log in its first iteration, and starts its first sync at the end of that.
// The shorter iteration here is under longPause, so only the time at which the sync began can excuse it.
func TestALongIterationIsNotBlamedOnTheDisk(t *testing.T) {
	for _, length := range []time.Duration{140 * time.Millisecond, 1500 * time.Millisecond} {
		n := newScriptedNode(t)
		n.iterate(length)
		n.expectHungAfter(time.Second)
	}
}

func TestAPauseIsNotBlamedOnTheDisk(t *testing.T) {
	n := newScriptedNode(t)
	n.iterate(time.Millisecond)
	n.now += 2 * time.Second
	n.expectHungAfter(time.Second)
}

func TestALongSpillIsAHungDiskOnlyOnceTheBuffersFillBehindIt(t *testing.T) {
	n := newScriptedNode(t)
	n.iterate(time.Millisecond)
	n.finishLast()
	entry := eval.AppendEffects(nil, &eval.Effects{Changes: []eval.Change{{Row: eval.Row{Value: make([]byte, 10_000)}}}})
	for _, fullness := range []float64{1, store.Pressed} {
		for n.store.Fullness() < fullness {
			n.Halt(n.store.Apply([]store.Update{{Effects: [][]byte{entry}}}))
		}
		n.runFor(2 * time.Second)
		if hung := n.host.StatusReport().DiskHung; n.writes != 2 || hung != (fullness == store.Pressed) {
			t.Errorf("at a fullness of %v, after %d writes, DiskHung is %v", fullness, n.writes, hung)
		}
	}
}
