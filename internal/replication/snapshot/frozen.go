package snapshot

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// This file is the senders' side of a copy in pieces.

const (
	// DefaultPieceSize is the least that is worth a piece of its own.
	DefaultPieceSize = 8 << 20

	// maxRowPieces makes the pieces of the largest range 256 MiB, which is what a lost connection can waste.
	maxRowPieces = 256

	maxPiecesOut = 8 // Of one node, at once.

	// keptFor is how long both sides keep a copy that has begun, without a word from the other.
	keptFor = time.Minute

	// firstFetch is how long the log waits for a copy to begin. It is short, because a node with a full disk declines
	// every offer, and must not make its peers' logs grow.
	firstFetch = stallLimit / 4
)

// MaxPieces bounds store.Piece.Of.
var MaxPieces = store.MinPieces + maxRowPieces

// A frozen replica is kept as it was at one entry, for other nodes to fetch.
type frozen struct {
	export       *store.Export
	size         uint64
	since, until time.Duration
	fetchedUntil time.Duration // A receiver counts as being at work until then, though it may be asking only other nodes.
	offered      bool
	users        int // Transfers and background work.
}

// Freeze takes an export that the range's other replicas have made at the same entry.
func (s *Sender) Freeze(export *store.Export) {
	now := s.node.Now()
	f := &frozen{export: export, since: now, until: now + stallLimit, users: 1}
	s.catchingUpTo = max(s.catchingUpTo, now+firstFetch)
	s.frozen = append(s.frozen, f)
	var size uint64
	s.node.Background(func() (err error) {
		size, err = s.sizeOf(export)
		return err
	}, func() {
		f.size = max(1, size)
		f.users--
	})
}

// Forget gives up what is frozen of a replica that has turned out to be wrong.
func (s *Sender) Forget(id cell.RangeID) {
	s.forgetIf(func(f *frozen) bool { return f.export.State.Range.ID == id })
}

// makeRoom leaves a copy to its other sources while the disk is short of space, because an export keeps the store from
// freeing any. The node that has offered the copy goes on, since the others may be full too.
func (s *Sender) makeRoom() {
	if s.store.ShortOfSpace() {
		s.forgetIf(func(f *frozen) bool { return !f.offered })
	}
}

func (s *Sender) forgetIf(chosen func(*frozen) bool) {
	for _, f := range s.frozen {
		if chosen(f) {
			f.until = 0
		}
	}
	for _, t := range s.transfers {
		if t.of != nil && !t.failed && chosen(t.of) {
			s.fail(t)
		}
	}
}

// offerFrozen makes a transfer the offer of a frozen replica, if there is a suitable one. The receiver always declines
// such an offer, and then fetches the pieces if it wants them.
func (s *Sender) offerFrozen(t *outgoing) bool {
	i := slices.IndexFunc(s.frozen, func(f *frozen) bool {
		state := &f.export.State
		return state.Range.ID == t.Range && state.Term == t.Term && state.Index >= t.OldestOffer && s.node.Now() < f.until
	})
	if i < 0 || t.OldestOffer == 0 {
		return false
	}
	f := s.frozen[i]
	if f.size == 0 || !slices.Contains(f.export.State.Range.Members(), t.To) {
		s.fail(t)
		return true
	}
	f.offered = true
	s.send(t, &Message{
		Step: Offer, State: &f.export.State, Size: f.size, Needed: t.Needed,
		Piece: s.divide(f.size), Repair: t.Repair, LogStart: t.LogStart,
	})
	return true
}

// divide returns the first of the pieces of a replica.
func (s *Sender) divide(size uint64) store.Piece {
	return store.Piece{Of: store.MinPieces + int(min(size/s.PieceSize, maxRowPieces))}
}

// isWorthDividing reports whether a transfer should give way to a copy in pieces.
func (s *Sender) isWorthDividing(t *outgoing, size uint64) bool {
	return t.OldestOffer != 0 && !t.Needed && size >= 2*s.PieceSize && !s.store.ShortOfSpace() &&
		store.Piece{Of: MaxPieces}.Valid(t.export.State.Range.Bounds)
}

// sameEntry reports whether two states are of one range at one entry. Restored disks may go through the same terms
// and indexes again, but not with the same clock.
func sameEntry(a, b *store.State) bool {
	return a.Range.ID == b.Range.ID && a.Range.Bounds == b.Range.Bounds && a.Index == b.Index && a.Term == b.Term && a.Meta.Clock == b.Meta.Clock
}

// fetch begins the transfer of a piece. With no piece, it only keeps the frozen replica and the log.
func (s *Sender) fetch(from cell.NodeID, m *Message) {
	i := slices.IndexFunc(s.frozen, func(f *frozen) bool { return sameEntry(&f.export.State, m.State) && s.node.Now() < f.until })
	if m.Piece.Of == 0 {
		if i >= 0 {
			s.keep(s.frozen[i])
		}
		return
	}
	if i < 0 || !m.Piece.Valid(m.State.Range.Bounds) {
		s.node.SendSnapshotMessage(from, &Message{Step: Absent, Transfer: m.Transfer})
		return
	}
	f, out := s.frozen[i], 0
	s.keep(f)
	for _, t := range s.transfers {
		if t.of != nil && !t.failed {
			out++
		}
	}
	if out >= maxPiecesOut {
		s.node.SendSnapshotMessage(from, &Message{Step: Busy, Transfer: m.Transfer})
		return
	}
	f.users++
	s.transfers = append(s.transfers, &outgoing{
		Request: Request{Range: m.State.Range.ID, To: cell.NewReplicaID(0, from), Repair: m.Repair},
		id:      m.Transfer, of: f, export: f.export.Piece(m.Piece), started: true, pulled: true,
		servedAt: s.node.Now(), deadline: s.node.Now() + stallLimit,
	})
}

// keep notes that a frozen replica is in use. Its receiver will need the log for about half as long as the copy has taken.
func (s *Sender) keep(f *frozen) {
	now := s.node.Now()
	if now >= s.catchingUpTo {
		s.extraLog = 0
	}
	f.until, f.fetchedUntil = now+keptFor, now+stallLimit
	s.catchingUpTo, s.extraLog = max(s.catchingUpTo, f.until+now-f.since), max(s.extraLog, f.size)
}

// ExtraLog returns how many more bytes of log than usual are worth keeping for receivers. That is the size of the largest
// replica that is being copied in pieces, so a copy outlasts the log only if the node's writes are faster than the copy.
func (s *Sender) ExtraLog() uint64 {
	if !s.NeedsLog() {
		return 0
	}
	return s.extraLog
}

// closeUnused returns the sooner of wake and the time at which a frozen replica may next be closed.
func (s *Sender) closeUnused(wake time.Duration) time.Duration {
	s.frozen = slices.DeleteFunc(s.frozen, func(f *frozen) bool {
		if s.node.Now() < f.until {
			wake = min(wake, f.until)
			return false
		}
		if f.users == 0 {
			s.node.Background(f.export.Close, func() {})
		}
		return f.users == 0
	})
	return wake
}
