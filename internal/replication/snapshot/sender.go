package snapshot

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// A Request asks for a replica to be sent a copy of its range.
type Request struct {
	Range  cell.RangeID
	To     cell.ReplicaID
	Repair bool // Count it as repair, not as balancing.
	Needed bool // The range has no majority without that replica.

	// Only a leader sets these, and only it offers copies in pieces.
	LogStart    uint64 // Its log has every entry after this.
	OldestOffer uint64 // The lowest index of a frozen replica that it may offer.
	Term        uint64 // Its own, which that replica must have. The node may still keep one from a history that a trust gave up.

	Unwanted bool // In a request that has finished: the transfer ended with that step.
}

// A Sender serves a node's outgoing snapshots, in order, at a bounded rate.
type Sender struct {
	node     Node
	store    *store.Store
	rate     int64 // Bytes a second, over all transfers.
	finished func(Request)

	transfers    []*outgoing
	nextChunk    time.Duration
	catchingUpTo time.Duration
	frozen       []*frozen
	extraLog     uint64

	// PieceSize is about the least that a piece holds. A replica of twice that size is copied in pieces, if
	// ProposeFreeze reports that Freeze is about to be called for it.
	PieceSize     uint64
	ProposeFreeze func(cell.RangeID) bool

	// SizeOf estimates the size that an offer states. If it is nil, offers state zero. It runs in the background.
	SizeOf func(keyspace.Bounds) (uint64, error)

	RepairBytes, BalanceBytes uint64
}

type outgoing struct {
	Request
	id       uint64
	export   *store.Export
	of       *frozen // Nil unless it is a piece.
	size     uint64  // As it was offered, if it goes whole.
	started  bool
	busy     bool // The export is being read.
	pulled   bool
	failed   bool
	seq      uint64
	deadline time.Duration
	servedAt time.Duration // When it was last sent an offer or data, or else began.
}

func (t *outgoing) keepAliveAt() time.Duration { return t.deadline - stallLimit + longestTurn }

// NewSender returns a Sender that calls finished once for each transfer.
func NewSender(node Node, s *store.Store, rate int64, finished func(Request)) *Sender {
	return &Sender{node: node, store: s, rate: rate, finished: finished, PieceSize: DefaultPieceSize}
}

// Send queues a transfer, unless the same one is under way.
func (s *Sender) Send(req Request) {
	if !slices.ContainsFunc(s.transfers, func(t *outgoing) bool { return t.Range == req.Range && t.To == req.To && t.of == nil }) {
		s.transfers = append(s.transfers, &outgoing{Request: req, id: s.node.Random()})
	}
}

// Receive takes a Fetch, Pull, Installed, Declined or Unwanted.
func (s *Sender) Receive(from cell.NodeID, m *Message) {
	if m.Step == Fetch {
		s.fetch(from, m)
		return
	}
	i := slices.IndexFunc(s.transfers, func(t *outgoing) bool { return t.id == m.Transfer && !t.failed })
	if i < 0 {
		return
	}
	switch t := s.transfers[i]; {
	case m.Step == Declined || m.Step == Unwanted:
		t.Unwanted = m.Step == Unwanted
		s.fail(t)
	case t.busy || t.export == nil:
	case m.Step == Installed:
		s.end(t)
	case m.Seq == t.seq:
		t.pulled = true
	}
}

// NeedsLog reports whether a receiver has yet to read the entries that follow
// its snapshot. Under load, trimming those would start it over for ever.
func (s *Sender) NeedsLog() bool { return s.node.Now() < s.catchingUpTo }

// IsSending reports whether a receiver has accepted a snapshot of a range, and has yet to install it.
func (s *Sender) IsSending(id cell.RangeID) bool {
	whole := func(t *outgoing) bool { return t.Range == id && t.seq > 0 && !t.failed }
	inPieces := func(f *frozen) bool {
		return f.export.State.Range.ID == id && s.node.Now() < min(f.fetchedUntil, f.until)
	}
	return slices.ContainsFunc(s.transfers, whole) || slices.ContainsFunc(s.frozen, inPieces)
}

// Lost gives up the transfers to a node whose connection has ended.
func (s *Sender) Lost(node cell.NodeID) {
	for _, t := range s.transfers {
		if t.To.Node() == node {
			s.fail(t)
		}
	}
}

func (s *Sender) fail(t *outgoing) {
	t.started, t.failed, t.pulled, t.deadline = true, true, false, s.node.Now()+coolDown
}

func (s *Sender) end(t *outgoing) {
	s.transfers = slices.DeleteFunc(s.transfers, func(other *outgoing) bool { return other == t })
	if t.of != nil {
		t.of.users--
		return
	}
	if t.export != nil {
		s.node.Background(t.export.Close, func() {})
	}
	s.finished(t.Request)
}

// Work moves every transfer along. It returns the sooner of wake and the time
// at which it has more to do.
func (s *Sender) Work(wake time.Duration) time.Duration {
	s.makeRoom()
	now, active, large := s.node.Now(), 0, 0
	for _, t := range slices.Clone(s.transfers) {
		switch {
		case t.busy:
		case !t.started && (active < maxActive || active == large && active < 2*maxActive):
			if s.offer(t); !t.busy {
				wake = min(wake, t.deadline)
			}
		case t.pulled && now >= s.nextChunk && s.waitedLongest(t):
			s.sendChunk(t)
		case t.pulled && now >= t.keepAliveAt():
			s.keepAlive(t)
			wake = min(wake, t.deadline)
		case t.pulled:
			wake = min(wake, s.nextChunk, t.keepAliveAt())
		case t.started && now >= t.deadline:
			s.end(t)
			continue
		case t.started:
			wake = min(wake, t.deadline)
		}
		if t.started && !t.failed && t.of == nil {
			if active++; t.size >= largeReplica {
				large++
			}
		}
	}
	return s.closeUnused(wake)
}

// waitedLongest makes transfers take turns. One that always lost to another
// would look stalled to its receiver.
func (s *Sender) waitedLongest(t *outgoing) bool {
	return !slices.ContainsFunc(s.transfers, func(other *outgoing) bool { return other.pulled && other.servedAt < t.servedAt })
}

func (s *Sender) offer(t *outgoing) {
	if t.started = true; s.offerFrozen(t) {
		return
	}
	var size uint64
	s.read(t, func() (err error) {
		t.export, err = s.store.Export(t.Range)
		if t.export != nil {
			size, err = s.sizeOf(t.export)
		}
		return err
	}, func() {
		// The store may not yet show the change that added the receiver.
		if t.export == nil || !slices.Contains(t.export.State.Range.Members(), t.To) {
			s.fail(t)
			return
		}
		if s.isWorthDividing(t, size) && s.ProposeFreeze(t.Range) {
			s.fail(t) // Raft asks again.
			return
		}
		t.size = size
		s.send(t, &Message{Step: Offer, State: &t.export.State, Size: size, Needed: t.Needed})
	})
}

func (s *Sender) sizeOf(export *store.Export) (uint64, error) {
	if s.SizeOf == nil {
		return 0, nil
	}
	return s.SizeOf(export.State.Range.Bounds)
}

// answerPull keeps what the transfer will go on to need, and returns its next chunk, without data.
func (s *Sender) answerPull(t *outgoing) *Message {
	if t.of != nil {
		s.keep(t.of)
	}
	t.pulled, s.catchingUpTo = false, max(s.catchingUpTo, s.node.Now()+catchUp)
	return &Message{Step: Chunk, Seq: t.seq}
}

// keepAlive leaves the transfer its place in the queue.
func (s *Sender) keepAlive(t *outgoing) {
	m, servedAt := s.answerPull(t), t.servedAt
	t.seq++
	s.send(t, m)
	t.servedAt = servedAt
}

func (s *Sender) sendChunk(t *outgoing) {
	m := s.answerPull(t)
	charged := s.chunkTime()
	s.nextChunk = s.node.Now() + charged
	s.read(t, func() (err error) {
		end := s.node.Stopwatch() + longestRead
		m.Data, err = t.export.NextUntil(chunkSize, func() bool { return s.node.Stopwatch() > end })
		return err
	}, func() {
		if t.export.Done() {
			m.Step, m.Digest = LastChunk, t.export.Digest()
		}
		// A chunk ends with a whole value, and many pieces are nearly empty.
		s.nextChunk += time.Duration(float64(charged) * float64(len(m.Data)-chunkSize) / chunkSize)
		if t.Repair {
			s.RepairBytes += uint64(len(m.Data))
		} else {
			s.BalanceBytes += uint64(len(m.Data))
		}
		t.seq++
		s.send(t, m)
	})
}

func (s *Sender) chunkTime() time.Duration {
	usual := time.Duration(chunkSize * int64(time.Second) / s.rate)
	if s.node.Pressed() {
		return max(usual, min(yielding*usual, stallLimit/10))
	}
	return usual
}

func (s *Sender) read(t *outgoing, work func() error, then func()) {
	t.busy = true
	s.node.Background(work, func() {
		if t.busy = false; !t.failed {
			then()
		}
	})
}

func (s *Sender) send(t *outgoing, m *Message) {
	m.Transfer, t.servedAt, t.deadline = t.id, s.node.Now(), s.node.Now()+stallLimit
	s.node.SendSnapshotMessage(t.To.Node(), m)
}

// Close releases the store. No background work may be running.
func (s *Sender) Close() {
	for _, t := range s.transfers {
		if t.export != nil && t.of == nil {
			t.export.Close()
		}
	}
	for _, f := range s.frozen {
		f.export.Close()
	}
}
