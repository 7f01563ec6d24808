package snapshot

import (
	"bytes"
	"log/slog"
	"math"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// A world is node 1, which sends, and node 2, which receives. Each message and
// each piece of background work takes one tick.
type world struct {
	pressed  bool
	t        rapid.TB
	now      time.Duration
	random   uint64
	events   []func()
	from, to *testNode

	sender   *Sender
	receiver *Receiver
	network  func(*Message) (delivered bool) // May also change the message.
	unwanted bool
	room     uint64 // What the receiver's disk has for a snapshot that is not needed.
	full     bool   // Writes to staged files fail.

	readTime, reading time.Duration

	sent      []Step
	finished  []Request
	installed []cell.RangeID
}

const tick = time.Millisecond

type testNode struct {
	*world
	fs    vfs.FS
	store *store.Store
}

func newWorld(t rapid.TB, rate int64) *world {
	w := &world{t: t, room: math.MaxUint64, network: func(*Message) bool { return true }}
	w.from, w.to = w.newNode(), w.newNode()
	w.sender = NewSender(w.from, w.from.store, rate, func(req Request) { w.finished = append(w.finished, req) })
	w.sender.SizeOf = w.from.store.Size
	w.receiver = NewReceiver(w.to, w.to.store, w.to)
	return w
}

func (w *world) newNode() *testNode {
	n := &testNode{world: w, fs: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(w.failStaging))}
	var err error
	n.store, err = store.Open(store.Options{FS: n.fs, Dir: "store", Logger: slog.New(slog.DiscardHandler)})
	w.must(err)
	return n
}

func (w *world) failStaging(op errorfs.Op) error {
	if w.full && op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "staging") {
		return syscall.ENOSPC
	}
	return nil
}

func (w *world) must(err error) {
	if err != nil {
		w.t.Helper()
		w.t.Fatal(err)
	}
}

// close checks that nothing is left behind. Pebble objects to an open export.
func (w *world) close() {
	w.runUntil(w.idle)
	if staged, _ := w.to.fs.List("store/staging"); len(staged) > 0 {
		w.t.Errorf("the files %v were left behind", staged)
	}
	w.must(w.from.store.Close())
	w.must(w.to.store.Close())
}

// fill gives node 1 a range of so many chunks, and returns a request to send it.
func (w *world) fill(id cell.RangeID, chunks int) Request { return w.fillWith(id, chunks, chunkSize) }

func (w *world) fillWith(id cell.RangeID, rows, size int) Request {
	var effects eval.Effects
	for p := range keyspace.Position(rows) {
		effects.Changes = append(effects.Changes, eval.Change{Position: p, Key: []byte("k"), Row: eval.Row{Value: bytes.Repeat([]byte{byte(p)}, size)}})
	}
	state := store.State{Range: cell.NewRange(id, keyspace.Whole(keyspace.TableID(id)), []cell.NodeID{1, 2}), Index: 9, Term: 2}
	w.must(w.from.store.Apply([]store.Update{{State: state, Effects: [][]byte{eval.AppendEffects(nil, &effects)}, Reshaped: true}}))
	return Request{Range: id, To: state.Range.Replicas[1].ID}
}

// runUntil gives both sides turns. While nothing is under way, it skips to
// when the sender asked to be woken, or to the receiver's next turn, which a
// host gives it at least once a second.
func (w *world) runUntil(done func() bool) {
	for limit := w.now + 10*time.Minute; !done(); {
		events := w.events
		w.events = nil
		for _, event := range events {
			event()
		}
		if wake := w.sender.Work(w.receiver.Work(w.now + time.Second)); len(w.events) > 0 {
			w.now += tick
		} else if !done() {
			w.now = max(wake, w.now+tick)
		}
		if w.now > limit {
			w.t.Fatalf("stuck, after the steps %v", w.sent)
		}
	}
}

func (w *world) idle() bool {
	return len(w.events)+len(w.sender.transfers)+len(w.receiver.transfers) == 0
}

func (w *world) count(step Step) (n int) {
	return len(w.sent) - len(slices.DeleteFunc(slices.Clone(w.sent), func(s Step) bool { return s == step }))
}

// copied reports whether node 2 has a range. It must have all of it or none.
func (w *world) copied(id cell.RangeID) bool {
	copied, want := w.to.digest(id), w.from.digest(id)
	if copied != 0 && copied != want {
		w.t.Fatalf("the copy of range %d differs from its source", id)
	}
	return copied != 0
}

func (n *testNode) digest(id cell.RangeID) uint64 {
	export, err := n.store.Export(id)
	if n.must(err); export == nil {
		return 0
	}
	defer export.Close()
	_, err = export.Next(math.MaxInt)
	n.must(err)
	return export.Digest()
}

func (w *world) Now() time.Duration { return w.now }

// Stopwatch is read once for each pair of a chunk, so it can stand for a disk that takes readTime over each.
func (w *world) Stopwatch() time.Duration {
	w.reading += w.readTime
	return w.reading
}

func (w *world) Pressed() bool { return w.pressed }

func (w *world) Hears(cell.NodeID) bool { return true }

func (w *world) Random() uint64 {
	w.random++
	return w.random
}

func (w *world) Background(work func() error, then func()) {
	w.events = append(w.events, func() {
		w.must(work())
		then()
	})
}

func (n *testNode) SendSnapshotMessage(_ cell.NodeID, m *Message) {
	if n.sent = append(n.sent, m.Step); !n.network(m) {
		return
	}
	n.events = append(n.events, func() {
		if n == n.from {
			n.receiver.Receive(1, m)
		} else {
			n.sender.Receive(2, m)
		}
	})
}

func (n *testNode) Wants(*store.State) bool { return !n.unwanted }

func (n *testNode) Room(needed bool) uint64 {
	if needed {
		return math.MaxUint64
	}
	return n.room
}

func (n *testNode) Install(state *store.State, im *store.Import, done func()) {
	n.installed = append(n.installed, state.Range.ID)
	n.Background(func() error { return im.Install(state.Range.Bounds) }, done)
}
