package snapshot

import (
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// An Installer decides which snapshots a node takes.
type Installer interface {
	// Wants reports whether a snapshot would be of use, and could be installed now.
	Wants(state *store.State) bool

	// Room returns how many more bytes of snapshots the disk can take. One that its range needs may get more.
	Room(needed bool) uint64

	// Install puts in place a finished import that the node Wants.
	Install(state *store.State, im *store.Import, done func())
}

// A Receiver serves a node's incoming snapshots.
type Receiver struct {
	node      Node
	store     *store.Store
	installer Installer
	transfers []*incoming

	// outgrown holds the ranges whose snapshots have lately run out of room. An offer's size is only an estimate, and
	// without this a sender whose estimate is too low would fill the disk again and again.
	outgrown map[cell.RangeID]overrun
}

// An overrun says how much of a snapshot had arrived when it ran out of room.
type overrun struct {
	received uint64
	until    time.Duration // After this the range may have shrunk.
}

const overrunKept = time.Minute

type incoming struct {
	id       uint64
	from     cell.NodeID
	state    *store.State
	staged   *store.Import
	size     uint64 // As it was offered.
	received uint64
	needed   bool
	seq      uint64
	busy     bool // The import is being written or installed.
	lost     bool
	deadline time.Duration
}

// NewReceiver returns a Receiver.
func NewReceiver(node Node, s *store.Store, installer Installer) *Receiver {
	return &Receiver{node: node, store: s, installer: installer, outgrown: map[cell.RangeID]overrun{}}
}

// Receive takes an Offer, Chunk or LastChunk.
func (r *Receiver) Receive(from cell.NodeID, m *Message) {
	i := slices.IndexFunc(r.transfers, func(t *incoming) bool { return t.id == m.Transfer })
	switch {
	case i < 0 && m.Step == Offer && r.accepts(m.State) && r.fits(m):
		t := &incoming{id: m.Transfer, from: from, state: m.State, size: m.Size, needed: m.Needed}
		t.staged = r.store.Import(r.node.Random(), *m.State)
		r.transfers = append(r.transfers, t)
		r.answer(t, Pull)
	case i < 0:
		r.node.SendSnapshotMessage(from, &Message{Step: Declined, Transfer: m.Transfer})
	case m.Step != Offer && m.Seq == r.transfers[i].seq && !r.transfers[i].busy:
		r.stage(r.transfers[i], m)
	}
}

func (r *Receiver) accepts(state *store.State) bool {
	sameRange := func(t *incoming) bool { return t.state.Range.ID == state.Range.ID }
	return len(r.transfers) < maxActive && !slices.ContainsFunc(r.transfers, sameRange) && r.installer.Wants(state)
}

// fits reports whether the disk has room for an offered snapshot, beside the rest of those that are under way.
func (r *Receiver) fits(offer *Message) bool {
	size := max(offer.Size, 2*r.outgrown[offer.State.Range.ID].received)
	for _, t := range r.transfers {
		size += t.size - min(t.size, t.received)
	}
	return size < r.room(offer.State, offer.Needed)
}

// room has no limit for the cell group, which is small, and is how replicas get moved off a full disk.
func (r *Receiver) room(state *store.State, needed bool) uint64 {
	if state.Range.ID == cell.GroupRange {
		return math.MaxUint64
	}
	return r.installer.Room(needed)
}

func (r *Receiver) stage(t *incoming, m *Message) {
	t.busy = true
	t.seq++
	t.received += uint64(len(m.Data))
	var damaged, noSpace bool
	r.node.Background(func() error {
		err := t.staged.Add(m.Data)
		if err == nil && m.Step == LastChunk {
			err = t.staged.Finish(m.Digest)
		}
		damaged = errors.Is(err, store.ErrBadImport)
		noSpace = store.IsNoSpace(err)
		if damaged || noSpace {
			return nil
		}
		return err
	}, func() {
		switch {
		case noSpace || r.room(t.state, t.needed) == 0:
			r.outgrown[t.state.Range.ID] = overrun{received: t.received, until: r.node.Now() + overrunKept}
			r.discard(t)
		case damaged || !r.installer.Wants(t.state):
			r.discard(t)
		case m.Step == Chunk:
			t.busy = false
			r.answer(t, Pull)
		default:
			r.installer.Install(t.state, t.staged, func() { r.end(t, Installed) })
		}
	})
}

func (r *Receiver) answer(t *incoming, step Step) {
	t.deadline = r.node.Now() + stallLimit
	r.node.SendSnapshotMessage(t.from, &Message{Step: step, Transfer: t.id, Seq: t.seq})
}

func (r *Receiver) discard(t *incoming) {
	r.node.Background(t.staged.Discard, func() {})
	r.end(t, Declined)
}

func (r *Receiver) end(t *incoming, step Step) {
	r.transfers = slices.DeleteFunc(r.transfers, func(other *incoming) bool { return other == t })
	r.answer(t, step)
}

// Lost gives up the transfers from a node whose connection has ended.
func (r *Receiver) Lost(node cell.NodeID) {
	for _, t := range r.transfers {
		if t.from == node {
			t.lost = true
		}
	}
}

// Work drops the transfers that have stalled.
func (r *Receiver) Work() {
	maps.DeleteFunc(r.outgrown, func(_ cell.RangeID, o overrun) bool { return r.node.Now() >= o.until })
	for _, t := range slices.Clone(r.transfers) {
		if !t.busy && (t.lost || r.node.Now() >= t.deadline) {
			r.discard(t)
		}
	}
}
