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

	// SizeOf estimates the size that an offer states. If it is nil, offers state zero. It runs in the background.
	SizeOf func(keyspace.Bounds) (uint64, error)

	RepairBytes, BalanceBytes uint64
}

type outgoing struct {
	Request
	id       uint64
	export   *store.Export
	started  bool
	busy     bool // The export is being read.
	pulled   bool
	failed   bool
	seq      uint64
	deadline time.Duration
}

// NewSender returns a Sender that calls finished once for each transfer.
func NewSender(node Node, s *store.Store, rate int64, finished func(Request)) *Sender {
	return &Sender{node: node, store: s, rate: rate, finished: finished}
}

// Send queues a transfer, unless the same one is under way.
func (s *Sender) Send(req Request) {
	if !slices.ContainsFunc(s.transfers, func(t *outgoing) bool { return t.Range == req.Range && t.To == req.To }) {
		s.transfers = append(s.transfers, &outgoing{Request: req, id: s.node.Random()})
	}
}

// Receive takes a Pull, Installed, Declined or Unwanted.
func (s *Sender) Receive(m *Message) {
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
	return slices.ContainsFunc(s.transfers, func(t *outgoing) bool { return t.Range == id && t.seq > 0 && !t.failed })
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
	if t.export != nil {
		s.node.Background(t.export.Close, func() {})
	}
	s.finished(t.Request)
}

// Work moves every transfer along. It returns the sooner of wake and the time
// at which it has more to do.
func (s *Sender) Work(wake time.Duration) time.Duration {
	now, active := s.node.Now(), 0
	for _, t := range slices.Clone(s.transfers) {
		switch {
		case t.busy:
		case !t.started && active < maxActive:
			s.offer(t)
		case t.pulled && now >= s.nextChunk && s.waitedLongest(t):
			s.sendChunk(t)
		case t.pulled:
			wake = min(wake, s.nextChunk)
		case t.started && now >= t.deadline:
			s.end(t)
			continue
		case t.started:
			wake = min(wake, t.deadline)
		}
		if t.started && !t.failed {
			active++
		}
	}
	return wake
}

// waitedLongest makes transfers take turns. One that always lost to another
// would look stalled to its receiver.
func (s *Sender) waitedLongest(t *outgoing) bool {
	return !slices.ContainsFunc(s.transfers, func(other *outgoing) bool { return other.pulled && other.deadline < t.deadline })
}

func (s *Sender) offer(t *outgoing) {
	t.started = true
	var size uint64
	s.read(t, func() (err error) {
		t.export, err = s.store.Export(t.Range)
		if t.export != nil && s.SizeOf != nil {
			size, err = s.SizeOf(t.export.State.Range.Bounds)
		}
		return err
	}, func() {
		// The store may not yet show the change that added the receiver.
		if t.export == nil || !slices.Contains(t.export.State.Range.Members(), t.To) {
			s.fail(t)
			return
		}
		s.send(t, &Message{Step: Offer, State: &t.export.State, Size: size, Needed: t.Needed})
	})
}

func (s *Sender) sendChunk(t *outgoing) {
	t.pulled, s.catchingUpTo = false, s.node.Now()+catchUp
	s.nextChunk = s.node.Now() + s.chunkTime()
	m := &Message{Step: Chunk, Seq: t.seq}
	s.read(t, func() (err error) {
		m.Data, err = t.export.Next(chunkSize)
		return err
	}, func() {
		if t.export.Done() {
			m.Step, m.Digest = LastChunk, t.export.Digest()
		}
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
	m.Transfer, t.deadline = t.id, s.node.Now()+stallLimit
	s.node.SendSnapshotMessage(t.To.Node(), m)
}

// Close releases the store. No background work may be running.
func (s *Sender) Close() {
	for _, t := range s.transfers {
		if t.export != nil {
			t.export.Close()
		}
	}
}
