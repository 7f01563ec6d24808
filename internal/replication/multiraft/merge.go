package multiraft

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/replication/replica"
)

// reviewSealsEvery is the longest between two looks at a sealed range, whose clients are waiting.
const reviewSealsEvery = 20 * time.Millisecond

// leftOf returns the replica that holds the position before a range, or nil.
func (r *roster) leftOf(right cell.Range) *seat {
	if right.Bounds.First == 0 {
		return nil
	}
	return r.at(right.Bounds.Table, right.Bounds.First-1)
}

func (h *Host) takeMergeOrder(s *seat, order cell.Order) {
	left := h.roster.leftOf(s.Range())
	if left != nil && left.Range().Generation == order.MergeInto && s.Range().Generation == order.Generation {
		s.Seal(left.Replica)
		s.wake, left.wake = 0, 0
	}
}

// reviewSeals moves every merge along. It returns the sooner of wake and the time of the next look.
func (h *Host) reviewSeals(wake time.Duration) time.Duration {
	if !h.changed && !h.hasSeals {
		return wake
	}
	h.hasSeals = false
	for _, s := range h.roster.snapshot() {
		if !s.IsSealed() {
			continue
		}
		h.hasSeals, wake = true, min(wake, h.now.Mono+reviewSealsEvery)
		if left := h.roster.leftOf(s.Range()); left != nil && (left.DecideMerge(s.Replica) || s.Unseal(left.Range())) {
			left.wake, s.wake, wake = 0, 0, h.now.Mono
		}
		if h.confirmed == nil {
			continue
		}
		if left, ok := h.confirmed.RangeBefore(s.Range()); ok && s.Unseal(left) { // That may have left this node.
			s.wake, wake = 0, h.now.Mono
		}
	}
	return wake
}

// absorbed ends a replica whose keys its neighbor has taken. Its log stays until the store has the merge on disk.
func (h *Host) absorbed(r *replica.Replica, tombstone cell.Range) {
	h.stop(r)
	h.roster.tombstones[tombstone.ID] = tombstone
	h.disk.erased[tombstone.ID] = false
}

// noteObstacles marks the replicas that keep the node from taking an offered range.
func (h *Host) noteObstacles(offered cell.Range) {
	for _, s := range h.roster.seats {
		if s.Range().ID != offered.ID && s.Range().Bounds.Overlaps(offered.Bounds) {
			s.obstructs = true
		}
	}
}

// discardAbsorbed erases a replica that has missed its range's end. The controller orders that once all its keys are being
// served elsewhere. The replica stays while its neighbor here may yet apply the merge, which saves a snapshot.
func (h *Host) discardAbsorbed(order cell.Order) {
	if old := h.roster.former[order.Range]; old != nil && !h.replaying {
		h.eraseFormerVoter(old)
	}
	s := h.roster.byID[order.Range]
	if s == nil || h.replaying || s.Range().Generation != order.Generation {
		return
	}
	if left := h.roster.leftOf(s.Range()); left == nil || left.Range().Merged > order.Generation || s.obstructs {
		h.erase(s.Replica, new(s.Range().Tombstone(order.AbsorbedBy)))
	}
}

// isAbsorbed reports whether the controller's map shows that a range has ended in a merge.
func (h *Host) isAbsorbed(r cell.Range) bool {
	return h.confirmed != nil && h.confirmed.AbsorbedBy(r) != 0
}

// noteAbsorbed silences the replicas of such ranges.
func (h *Host) noteAbsorbed() {
	for _, s := range h.roster.seats {
		if h.isAbsorbed(s.Range()) {
			s.NoteAbsorbed()
		}
	}
}

func (s services) Absorbed(r *replica.Replica, tombstone cell.Range) { s.h.absorbed(r, tombstone) }

func (s services) Neighbor(id cell.RangeID) *replica.Replica {
	if seat := s.h.roster.byID[id]; seat != nil {
		return seat.Replica
	}
	return nil
}
