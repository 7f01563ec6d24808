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

	// Self is the node, which is no source of its own pieces.
	Self cell.NodeID

	arrivals   []*arrival
	assemblies []*assembly

	// outgrown holds the ranges whose snapshots have lately run out of room. An offer's size is only an estimate, and
	// without this a sender whose estimate is too low would fill the disk again and again.
	outgrown map[cell.RangeID]overrun

	// tooLarge holds the ranges whose last snapshot did not fit. See NoRoomFor.
	tooLarge map[cell.RangeID]refusal
}

// A refusal says how much room a snapshot would have needed.
type refusal struct {
	size  uint64
	until time.Duration
}

// An overrun says how much of a snapshot had arrived when it ran out of room.
type overrun struct {
	received uint64
	until    time.Duration // After this the range may have shrunk.
}

const overrunKept = time.Minute

// An arrival is a replica that is being received, in one transfer or in pieces.
type arrival struct {
	state    *store.State
	size     uint64 // As it was offered.
	received uint64
	needed   bool
}

type incoming struct {
	*arrival
	id       uint64
	from     cell.NodeID
	staged   *store.Import
	bytes    uint64
	seq      uint64
	busy     bool // The import is being written or installed.
	lost     bool
	deadline time.Duration

	// These are set if it is a piece.
	of     *assembly
	source *source
	piece  int
}

// NewReceiver returns a Receiver.
func NewReceiver(node Node, s *store.Store, installer Installer) *Receiver {
	return &Receiver{
		node: node, store: s, installer: installer,
		outgrown: map[cell.RangeID]overrun{}, tooLarge: map[cell.RangeID]refusal{},
	}
}

// NoRoomFor lists the ranges whose snapshots have lately been declined for their size, and still would not fit. Placement
// then sends those ranges elsewhere.
func (r *Receiver) NoRoomFor() (ranges []cell.RangeID) {
	for _, id := range slices.Sorted(maps.Keys(r.tooLarge)) {
		if r.tooLarge[id].size >= r.installer.Room(false) {
			ranges = append(ranges, id)
		}
	}
	return ranges
}

// Receive takes a message whose step is ForReceiver.
func (r *Receiver) Receive(from cell.NodeID, m *Message) {
	i := slices.IndexFunc(r.transfers, func(t *incoming) bool { return t.id == m.Transfer })
	switch {
	case i < 0 && m.Step == Offer:
		r.consider(from, m)
	case i < 0:
		r.node.SendSnapshotMessage(from, &Message{Step: Declined, Transfer: m.Transfer})
	case m.Step == Busy || m.Step == Absent:
		if t := r.transfers[i]; t.of != nil {
			t.lost, t.source.absent = true, m.Step == Absent
		}
	case m.Step != Offer && m.Seq == r.transfers[i].seq && !r.transfers[i].busy:
		r.stage(r.transfers[i], m)
	}
}

func (r *Receiver) consider(from cell.NodeID, offer *Message) {
	r.dropSuperseded(offer)
	answer := Declined
	switch state := offer.State; {
	case !r.hasPlaceFor(offer):
	case !r.installer.Wants(state):
		answer = Unwanted
	case !r.fits(offer):
		if r.sizeOf(offer) >= r.room(state, offer.Needed) {
			r.tooLarge[state.Range.ID] = refusal{size: r.sizeOf(offer), until: r.node.Now() + overrunKept}
		}
	case offer.Piece.Of == 0:
		t := &incoming{arrival: r.admit(offer), id: offer.Transfer, from: from, staged: r.store.Import(r.node.Random(), *state)}
		r.transfers = append(r.transfers, t)
		r.answer(t, Pull)
		return
	case offer.Piece.Valid(state.Range.Bounds):
		r.assemble(offer)
	}
	r.node.SendSnapshotMessage(from, &Message{Step: answer, Transfer: offer.Transfer})
}

func (r *Receiver) admit(offer *Message) *arrival {
	a := &arrival{state: offer.State, size: offer.Size, needed: offer.Needed}
	r.arrivals = append(r.arrivals, a)
	delete(r.tooLarge, offer.State.Range.ID)
	return a
}

func (r *Receiver) dismiss(a *arrival) {
	r.arrivals = slices.DeleteFunc(r.arrivals, func(other *arrival) bool { return other == a })
}

func (r *Receiver) hasPlaceFor(offer *Message) bool {
	ahead := 0
	for _, a := range r.arrivals {
		if a.state.Range.ID == offer.State.Range.ID {
			return false
		}
		if a.size < largeReplica || a.size/farSmaller < offer.Size {
			ahead++
		}
	}
	return ahead < maxActive && len(r.arrivals) < 2*maxActive
}

// fits reports whether the disk has room for an offered snapshot, beside the rest of those that are under way.
func (r *Receiver) fits(offer *Message) bool {
	size := r.sizeOf(offer)
	for _, a := range r.arrivals {
		size += a.size - min(a.size, a.received)
	}
	return size < r.room(offer.State, offer.Needed)
}

// sizeOf returns the room that an offered snapshot is expected to take.
func (r *Receiver) sizeOf(offer *Message) uint64 {
	return max(offer.Size, 2*r.outgrown[offer.State.Range.ID].received)
}

// room has no limit for the metadata range, which is small, and is how replicas get moved off a full disk.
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
	t.bytes += uint64(len(m.Data))
	if t.of != nil {
		t.of.progressed, t.source.absent = r.node.Now(), false
	}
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
			r.tooLarge[t.state.Range.ID] = refusal{size: 2 * t.received, until: r.node.Now() + overrunKept}
			r.abandon(t)
		case damaged || t.of != nil && t.of.dropped:
			r.discard(t)
		case !r.installer.Wants(t.state):
			r.abandon(t)
		case m.Step == Chunk:
			t.busy = false
			r.answer(t, Pull)
		case t.of != nil:
			t.of.staged = append(t.of.staged, t.staged)
			r.end(t, Installed)
		default:
			r.installer.Install(t.state, t.staged, func() { r.end(t, Installed) })
		}
	})
}

func (r *Receiver) answer(t *incoming, step Step) {
	t.deadline = r.node.Now() + stallLimit
	r.node.SendSnapshotMessage(t.from, &Message{Step: step, Transfer: t.id, Seq: t.seq})
}

// abandon is discard, and gives up the other pieces too.
func (r *Receiver) abandon(t *incoming) {
	if r.discard(t); t.of != nil {
		r.drop(t.of)
	}
}

func (r *Receiver) discard(t *incoming) {
	if t.of != nil {
		t.of.giveBack(t, r.node.Now())
	}
	r.node.Background(t.staged.Discard, func() {})
	r.end(t, Declined)
}

func (r *Receiver) end(t *incoming, step Step) {
	r.transfers = slices.DeleteFunc(r.transfers, func(other *incoming) bool { return other == t })
	if t.of != nil {
		t.source.fetching--
	} else {
		r.dismiss(t.arrival)
	}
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

// Work drops the transfers that have stalled, and fetches pieces. It returns the sooner of wake and the time at which
// it has more to fetch.
func (r *Receiver) Work(wake time.Duration) time.Duration {
	maps.DeleteFunc(r.outgrown, func(_ cell.RangeID, o overrun) bool { return r.node.Now() >= o.until })
	maps.DeleteFunc(r.tooLarge, func(_ cell.RangeID, f refusal) bool { return r.node.Now() >= f.until })
	for _, t := range slices.Clone(r.transfers) {
		if !t.busy && (t.lost || r.node.Now() >= t.deadline || t.of != nil && t.of.dropped) {
			r.discard(t)
		}
	}
	for _, a := range slices.Clone(r.assemblies) {
		wake = r.advance(a, wake)
	}
	return wake
}
