package multiraft

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/replication/rejoin"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// A snapshot from after a split has fewer keys than a replica that missed the split, and erases the rest. That may be the
// last copy of the part that split off. So the node declines the snapshot until it has been shown a later copy of those
// keys, or is ordered to revive the lost part from them. See journal/bugs/1417.

const (
	// evidenceLasts is how long an offer or an order counts. Both are repeated far more often.
	evidenceLasts = 10 * time.Second

	// trustLasts is how long an operator's trust lets a replica revive lost parts. One from long ago was for something else.
	trustLasts = time.Minute
)

// shedding is what a node knows about the keys that one of its replicas should no longer have.
type shedding struct {
	from         keyspace.Position // The first position that the last snapshot lacked.
	offeredUntil time.Duration

	order      cell.Shed
	orderUntil time.Duration

	// parts are the ranges that have offered this node a copy of some of the keys. With these, a follower usually needs
	// no controller.
	parts []offeredPart

	trustedUntil time.Duration
}

type offeredPart struct {
	bounds keyspace.Bounds
	until  time.Duration
}

func (h *Host) takeShedOrder(s *seat, order cell.Order) {
	if order.Generation == s.Range().Generation {
		s.shed.order, s.shed.orderUntil = *order.Shed, h.now.Mono+evidenceLasts
	}
}

// noteOfferedPart takes an offer as evidence for the replica that the offered range has split from, if that is here.
func (h *Host) noteOfferedPart(offered *store.State) {
	bounds := offered.Range.Bounds
	s := h.roster.at(bounds.Table, bounds.First)
	for _, old := range h.formerVoters() {
		if old.Range().Bounds.Contains(bounds.Table, bounds.First) {
			s = old.seat
		}
	}
	if s == nil || !s.Range().Bounds.CanSplitAt(bounds.First) || s.WouldLose(offered) {
		return
	}
	s.shed.parts = slices.DeleteFunc(s.shed.parts, func(p offeredPart) bool { return p.bounds.First == bounds.First })
	s.shed.parts = append(s.shed.parts, offeredPart{bounds, h.now.Mono + evidenceLasts})
}

// mayShrink reports whether a replica may be replaced by an offered snapshot, for all the keys that the snapshot lacks.
func (h *Host) mayShrink(s *seat, offered keyspace.Bounds) bool {
	own, now := s.Range().Bounds, h.now.Mono
	if offered.Last >= own.Last {
		return true
	}
	h.changed = h.changed || now >= s.shed.offeredUntil
	s.shed.from, s.shed.offeredUntil = offered.Last+1, now+evidenceLasts

	var safe []keyspace.Bounds
	if now < s.shed.orderUntil {
		safe = slices.Clone(s.shed.order.Safe)
	}
	for _, part := range h.partsToRevive(s, offered) {
		safe = append(safe, part.Bounds)
	}
	for _, part := range s.shed.parts {
		if now < part.until {
			safe = append(safe, part.bounds)
		}
	}
	for last := offered.Last; last < own.Last; {
		i := slices.IndexFunc(safe, func(b keyspace.Bounds) bool { return b.Contains(own.Table, last+1) })
		if i < 0 {
			return false
		}
		last = safe[i].Last
	}
	return true
}

// partsToRevive returns the lost ranges that a replica has been ordered to revive, among the keys that a snapshot lacks.
func (h *Host) partsToRevive(s *seat, offered keyspace.Bounds) []cell.Range {
	if h.now.Mono >= s.shed.orderUntil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.shed.order.Revive), func(part cell.Range) bool {
		return part.Bounds.First <= offered.Last || part.Bounds.Last > s.Range().Bounds.Last
	})
}

// carve gives lost ranges their keys from a replica that a snapshot is about to replace, if that has been ordered.
//
// The rest of the replica is erased in the same step, because its log would not fit fewer keys. After a crash the node
// therefore has the old replica, or the revived ranges with or without the snapshot, whose sender still has it.
func (h *Host) carve(s *seat, offered keyspace.Bounds) []store.State {
	parts := h.partsToRevive(s, offered)
	if len(parts) == 0 {
		return nil
	}
	update := s.Carve(parts)
	h.disk.apply(update, false, func() {})
	h.reviving++
	return update.Revived
}

// startRevived must wait until the store has been flushed. Their logs would otherwise mean nothing after a crash.
func (h *Host) startRevived(revived []store.State) {
	if len(revived) == 0 {
		return
	}
	h.reviving--
	for _, part := range revived {
		h.config.Logger.Warn("brought back a lost range as it was before it split off, on an operator's word", "range", part.Range.ID)
		h.start(part, new(rejoin.Inquiry))
	}
}

// trustLastCopies notes an operator's trust in the replicas that are waiting.
func (h *Host) trustLastCopies() {
	for _, s := range h.seatsWithData() {
		if !s.Sound() || h.isShrinking(s) {
			s.shed.trustedUntil = h.now.Mono + trustLasts
		}
	}
}

func (h *Host) isShrinking(s *seat) bool {
	return h.now.Mono < s.shed.offeredUntil && s.Range().Bounds.CanSplitAt(s.shed.from)
}

// shrinking is for cell.StatusReport.Shrinking.
func (h *Host) shrinking() (list []cell.Shrinking) {
	for _, s := range h.seatsWithData() {
		if h.isShrinking(s) {
			list = append(list, cell.Shrinking{Range: s.Range().ID, From: s.shed.from, Trusted: h.now.Mono < s.shed.trustedUntil})
		}
	}
	return list
}
