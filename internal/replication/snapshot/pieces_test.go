package snapshot

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// A trio is a world with a follower, node 3. Range 1 is large, and node 2 is to get it.
type trio struct {
	*world
	state   store.State
	stores  map[cell.NodeID]*testNode
	senders map[cell.NodeID]*Sender
	down    map[cell.NodeID]bool
	leader  cell.NodeID
	request Request
}

const (
	largeChunks = 128
	largeSize   = largeChunks * chunkSize
	slow        = 8 * chunkSize
)

// A trioNode sends each message to the node that it is for.
type trioNode struct {
	*trio
	id cell.NodeID
}

func (n trioNode) Hears(id cell.NodeID) bool { return !n.down[id] }

func (n trioNode) SendSnapshotMessage(to cell.NodeID, m *Message) {
	if n.sent = append(n.sent, m.Step); n.down[n.id] || n.down[to] || !n.network(m) {
		return
	}
	n.events = append(n.events, func() {
		if m.Step.ForReceiver() {
			n.receiver.Receive(n.id, m)
		} else {
			n.senders[to].Receive(n.id, m)
		}
	})
}

func newTrio(t rapid.TB, rowSize int) *trio {
	w := &trio{world: newWorld(t, slow), senders: map[cell.NodeID]*Sender{}, down: map[cell.NodeID]bool{}, leader: 1}
	w.stores = map[cell.NodeID]*testNode{1: w.from, 3: w.newNode()}
	w.receiver = NewReceiver(trioNode{w, 2}, w.to.store, w.to)
	w.receiver.Self = 2
	w.state = store.State{Range: cell.NewRange(1, keyspace.Whole(1), []cell.NodeID{1, 2, 3}), Index: 8, Term: 2}
	w.request = Request{Range: 1, To: w.state.Range.Replicas[1].ID, Repair: true, LogStart: 1, OldestOffer: 1, Term: w.state.Term}
	var rows []eval.Change
	for i := range largeChunks {
		value := bytes.Repeat([]byte{byte(i)}, rowSize)
		rows = append(rows, eval.Change{Position: math.MaxUint64 / largeChunks * keyspace.Position(i), Key: []byte("k"), Row: eval.Row{Value: value}})
	}
	w.write(rows...)
	for id, n := range w.stores {
		s := NewSender(trioNode{w, id}, n.store, slow, func(Request) {})
		s.SizeOf = func(keyspace.Bounds) (uint64, error) { return largeSize, nil }
		s.PieceSize, s.ProposeFreeze, w.senders[id] = largeSize/32, w.freeze, s
	}
	return w
}

func (w *trio) write(changes ...eval.Change) {
	w.state.Index++
	for _, n := range w.stores {
		effects := eval.AppendEffects(nil, &eval.Effects{Changes: changes})
		w.must(n.store.Apply([]store.Update{{State: w.state, Effects: [][]byte{effects}, Reshaped: true}}))
	}
}

func (w *trio) freeze(id cell.RangeID) bool {
	for _, node := range []cell.NodeID{1, 3} {
		export, err := w.stores[node].store.Export(id)
		w.must(err)
		w.senders[node].Freeze(export)
	}
	return true
}

// run has the leader offer the range again and again until it is installed, as Raft would.
func (w *trio) run(done func() bool) {
	for limit := w.now + time.Hour; !done(); {
		events := w.events
		w.events = nil
		for _, event := range events {
			event()
		}
		if len(w.installed) == 0 && w.leader != 0 {
			w.senders[w.leader].Send(w.request)
		}
		wake := w.senders[3].Work(w.senders[1].Work(w.receiver.Work(w.now + time.Second)))
		if w.now += tick; len(w.events) == 0 {
			w.now = max(w.now, wake)
		}
		if w.now > limit {
			w.t.Fatalf("stuck, after the steps %v", w.sent[len(w.sent)-50:])
		}
	}
}

func (w *trio) sentBytes() uint64 { return w.senders[1].RepairBytes + w.senders[3].RepairBytes }

func (w *trio) runHalfway() { w.run(func() bool { return w.sentBytes() >= largeSize/2 }) }

func (w *trio) finish() {
	w.run(func() bool { return len(w.installed) > 0 && len(w.receiver.arrivals) == 0 })
}

func (w *trio) close() {
	w.leader = 0
	w.run(func() bool {
		return len(w.events)+len(w.senders[1].frozen)+len(w.senders[3].frozen)+len(w.receiver.arrivals) == 0
	})
	w.must(w.stores[3].store.Close())
	w.world.close()
}

func TestALargeRangeComesFromAllItsReplicasAsItWasAtOneEntry(t *testing.T) {
	w := newTrio(t, chunkSize)
	defer w.close()
	want := w.from.digest(1)
	w.runHalfway()
	w.write(eval.Change{Position: math.MaxUint64, Key: []byte("later")})
	w.finish()
	if w.to.digest(1) != want {
		t.Error("the copy is not the range as it was when it was frozen")
	}
	if alone := largeSize / slow * time.Second; w.senders[3].RepairBytes < largeSize*2/5 || w.now > alone*6/10 {
		t.Errorf("the follower sent %d bytes of %d, and the copy took %v, against %v from one node", w.senders[3].RepairBytes, largeSize, w.now, alone)
	}
	for id, s := range w.senders {
		if !s.NeedsLog() || s.ExtraLog() != largeSize {
			t.Errorf("node %d keeps %d more bytes of its log", id, s.ExtraLog())
		}
	}
}

func TestACopyInPiecesResumes(t *testing.T) {
	fail := func(w *trio, nodes ...cell.NodeID) {
		for _, id := range nodes {
			w.down[id] = true
			w.receiver.Lost(id)
			w.senders[id].Lost(2)
		}
	}
	for name, fault := range map[string]func(*trio){
		"the leader dies":       func(w *trio) { fail(w, 1); w.leader = 3 },
		"the follower hangs":    func(w *trio) { w.down[3] = true },
		"the follower restarts": func(w *trio) { w.senders[3].Forget(1); w.receiver.Lost(3) },
		"a new leader offers a later state": func(w *trio) {
			w.write()
			w.leader, w.request.OldestOffer = 3, w.state.Index
		},
		"the receiver is cut off for 40 s": func(w *trio) {
			fail(w, 1, 3)
			until := w.now + 40*time.Second
			w.run(func() bool { return w.now >= until })
			clear(w.down)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTrio(t, chunkSize)
			defer w.close()
			w.runHalfway()
			fault(w)
			if w.finish(); !w.copied(1) || w.sentBytes() > largeSize*115/100 {
				t.Errorf("%d bytes were sent for a range of %d", w.sentBytes(), largeSize)
			}
		})
	}
}

func TestACopyInPiecesStartsAgainIfItIsOfNoUse(t *testing.T) {
	for name, fault := range map[string]func(*trio){
		"the log has been trimmed": func(w *trio) { w.request.LogStart = w.state.Index },
		"a trust has given up its history": func(w *trio) {
			w.state.Term = cell.TermsPerTrust + 1
			w.write(eval.Change{Key: []byte("trusted")})
			w.request.OldestOffer, w.request.Term = 1, w.state.Term // The new history's indexes may be lower.
		},
		"every source restarts": func(w *trio) {
			for id, s := range w.senders {
				s.Forget(1)
				w.receiver.Lost(id)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newTrio(t, chunkSize)
			defer w.close()
			w.runHalfway()
			w.write(eval.Change{Key: []byte("later")})
			w.request.OldestOffer = w.state.Index
			fault(w)
			if w.finish(); !w.copied(1) || w.now > largeSize/slow*time.Second {
				t.Errorf("the copy took %v", w.now)
			}
		})
	}
}

func TestAPressedReceiverFetchesOnePieceAtATime(t *testing.T) {
	w := newTrio(t, chunkSize/4)
	defer w.close()
	w.pressed = true
	w.run(func() bool {
		if len(w.receiver.transfers) > 1 {
			t.Fatalf("%d pieces are on their way", len(w.receiver.transfers))
		}
		return len(w.installed) > 0
	})
	if idle := w.senders[3]; w.now < stallLimit || !idle.NeedsLog() || len(idle.frozen) == 0 {
		t.Errorf("after %v, the source that was not asked has not kept its log and its replica", w.now)
	}
}

func TestDeclinedOffersDoNotKeepTheLog(t *testing.T) {
	w := newTrio(t, 10)
	defer w.close()
	w.room = 0
	w.run(func() bool { return w.now > 2*keptFor && !w.senders[1].NeedsLog() && !w.senders[3].NeedsLog() })
	if w.now > 2*keptFor+stallLimit/2 {
		t.Errorf("the log could not be trimmed until %v", w.now)
	}
}

// A copy is whole or absent whatever happens, and leaves no file behind.
func TestACopyInPiecesSurvivesAnyFaults(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newTrio(t, 10)
		defer w.close()
		faults := rapid.MapOf(rapid.IntRange(0, 200), rapid.SampledFrom([]string{"lose", "damage", "full", "unwanted", "reset"})).Draw(t, "faults")
		w.network = func(m *Message) bool {
			fault := faults[len(w.sent)]
			w.full, w.unwanted = fault == "full", fault == "unwanted"
			if fault == "damage" && len(m.Data) > 0 {
				m.Data[len(w.sent)%len(m.Data)] ^= 1
			}
			if fault == "reset" {
				w.receiver.Lost(3)
			}
			return fault != "lose"
		}
		if w.finish(); !w.copied(1) || !slices.Contains(w.sent, Fetch) {
			t.Fatal("the range was not copied in pieces")
		}
	})
}

// Large copies can take an hour. A small range, such as the metadata range, may have no majority until it has arrived.
func TestASmallRangeDoesNotWaitForLargeCopies(t *testing.T) {
	for name, whole := range map[string]bool{"in pieces": false, "whole": true} {
		t.Run(name, func(t *testing.T) {
			w := newTrio(t, chunkSize/4)
			defer w.close()
			leader := w.senders[1]
			large, small := w.fill(2, largeChunks/4), w.fill(3, 1)
			w.request.Needed, large.Needed, small.Needed = whole, whole, true
			leader.SizeOf = func(b keyspace.Bounds) (uint64, error) {
				if b.Table == 3 {
					return chunkSize, nil
				}
				return largeSize, nil
			}
			if !whole {
				export, err := w.from.store.Export(large.Range)
				w.must(err)
				leader.Freeze(export)
				large.OldestOffer, large.Term = 1, export.State.Term
			}
			w.run(func() bool {
				leader.Send(large)
				return len(w.receiver.arrivals) == maxActive
			})

			began := w.now
			w.run(func() bool {
				leader.Send(small)
				return len(w.installed) > 0
			})
			if w.installed[0] != small.Range {
				t.Errorf("the small range has waited %v, for all of range %d", w.now-began, w.installed[0])
			}
			w.leader = 0
			w.run(func() bool { return len(leader.transfers) == 0 })
		})
	}
}

// No later offer comes if the range has given up its learner, and the copy takes a place that other ranges need.
func TestACopyInPiecesEndsIfNoSourceHasIt(t *testing.T) {
	w := newTrio(t, chunkSize)
	defer w.close()
	w.runHalfway()
	w.leader = 0
	for _, id := range []cell.NodeID{1, 3} {
		w.senders[id].Forget(1)
		w.receiver.Lost(id)
	}
	since := w.now
	w.run(func() bool { return len(w.receiver.arrivals) == 0 })
	if took := w.now - since; took > stallLimit+2*time.Second {
		t.Errorf("the receiver kept the copy for %v", took)
	}
}

// A leader gives up a learner that is getting no copy.
func TestACopyInPiecesCountsAsBeingSentWhoeverSendsThem(t *testing.T) {
	w := newTrio(t, chunkSize)
	defer w.close()
	w.run(func() bool { return w.count(Chunk) > 0 })
	w.run(func() bool {
		if !w.senders[1].IsSending(1) {
			t.Fatalf("the leader has lost track of the copy after %d chunks", w.count(Chunk))
		}
		return len(w.installed) > 0
	})
	installedAt := w.now
	if w.run(func() bool { return !w.senders[1].IsSending(1) }); w.now-installedAt > 2*stallLimit {
		t.Errorf("it counted as being sent for another %v", w.now-installedAt)
	}
}
