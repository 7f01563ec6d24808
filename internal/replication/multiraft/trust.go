package multiraft

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/replication/replica"
)

// noteTrust tells every peer that an operator has told this node to trust its disk, so the cell may have lost writes.
// The news leads each frame from now on, so no peer can count a vote or an acknowledgment from here without it.
func (h *Host) noteTrust() {
	if s := h.roster.byID[cell.GroupRange]; s != nil && s.Sound() {
		return // The metadata range was waiting for nothing here.
	}
	h.announceTrust()
}

func (h *Host) announceTrust() {
	mark := h.config.Rand.Uint64() | 1
	h.trusts[h.config.Self] = mark
	h.outbox.announceTrust(mark)
}

// TrustOf returns a random number for the last time that a node was told to trust its replica of the metadata range,
// or zero if this process knows of no such time.
func (h *Host) TrustOf(node cell.NodeID) uint64 { return h.trusts[node] }

// A mapCheck has all that mapForbidsServing depends on. Maps never change in place.
type mapCheck struct {
	known, confirmed *cell.Map
	generation       cell.Generation
	epoch            cell.TrustEpoch
	term             uint64
	leads            bool
}

// mapForbidsServing is asked for every request, so it searches the maps only when something has changed.
func (h *Host) mapForbidsServing(s *seat) bool {
	own := s.Range()
	_, term := s.Leader()
	check := mapCheck{h.known, h.confirmed, own.Generation, own.TrustEpoch, term, s.Leads()}
	if check != s.allowedBy && (h.missedSplit(s) || h.awaitsMap(s) || s.Leads() && h.missedMove(s)) {
		return true
	}
	s.allowedBy = check
	return false
}

// awaitsMap reports whether a range has been trusted, and the node's map does not yet show that all its keys are still
// its own. It may have missed a split, and then another range serves some of them, or has a later copy. The controller
// records the trust only once the range has repeated such splits. See journal/bugs/1271.
//
// The whole range waits, because a scan or a stream that begins at one of its own keys would go on into the others.
func (h *Host) awaitsMap(s *seat) bool {
	_, term := s.Leader()
	epoch := cell.TrustEpochOf(term)
	if epoch == 0 || s.Range().ID == cell.GroupRange || h.known == nil {
		return false
	}
	own := s.Range()
	p, ok := h.known.RangeHolding(own.Bounds.Table, own.Bounds.First)
	splitOffSince := own.TrustEpoch == epoch && own.Generation > p.Generation
	return !ok || p.TrustEpoch < epoch || p.Bounds.Last < own.Bounds.Last || p.ID != own.ID && !splitOffSince
}

// missedSplit reports whether the controller's map has a split that a replica lacks. A leader is in that state for long
// only if most of its range's disks have gone back, and it must not serve keys that another range has. See journal/bugs/1401.
func (h *Host) missedSplit(s *seat) bool {
	own := s.Range()
	if h.confirmed == nil {
		return false
	}
	p, ok := h.confirmed.RangeAt(own.Bounds)
	return ok && p.ID == own.ID && p.Bounds.Last < own.Bounds.Last
}

// missedMove reports whether the controller's map has a later generation than a replica, in the replica's trust epoch or
// a later one. A leader is in that state for long only if its range has gone back without starting an epoch. It must not
// serve, because a disk with the move could return and overwrite its log. See journal/bugs/1980.
func (h *Host) missedMove(s *seat) bool {
	own := s.Range()
	latest := mapped(h.confirmed, own.ID, own.Bounds)
	_, term := s.Leader()
	return latest != nil && own.Generation < latest.Generation && own.ID != cell.GroupRange && cell.TrustEpochOf(term) <= latest.TrustEpoch
}

// trustSoundLaggards starts a trust epoch in the replicas that need one, although they wait for no witness. The controller
// has a range repeat a split, or takes back its moves, only in an epoch that the map lacks. See journal/bugs/1702, 1721 and 1980.
func (h *Host) trustSoundLaggards() {
	for _, s := range h.roster.snapshot() {
		if h.isStranded(s) {
			s.SkipLostTerms()
			s.wake = 0
		}
	}
}

// isStranded is for cell.ReplicaStatusReport.Stranded.
func (h *Host) isStranded(s *seat) bool {
	own := s.Range()
	leader, term := s.Leader()
	if leader != 0 && !s.Leads() || !s.Sound() || own.ID == cell.GroupRange {
		return false
	}
	latest := mapped(h.confirmed, own.ID, own.Bounds)
	if latest == nil || cell.TrustEpochOf(term) > latest.TrustEpoch {
		return false
	}
	needsEpoch := h.missedSplit(s) || h.missedMove(s) || s.LacksPeers()
	return needsEpoch && slices.Contains(own.Voters(), s.ID())
}

// forgetMovesThatWereGivenUp removes the tombstone of each replica that the controller's map names again after a trust.
// The replica's old log has to go first, or a new copy would repeat the move from it. See journal/bugs/1402.
func (h *Host) forgetMovesThatWereGivenUp() {
	for _, old := range h.formerVoters() {
		id := old.Range().ID
		if h.isNamedAgain(id) && slices.Contains(h.roster.placed[id].Members(), old.ID()) {
			h.reinstate(old, func(*replica.Replica) {})
		}
	}
	for id := range h.roster.placed {
		if !h.isNamedAgain(id) || h.roster.former[id] != nil {
			continue
		}
		if _, hasLog := h.disk.erased[id]; hasLog {
			h.disk.mustTrim = true
		} else {
			delete(h.roster.tombstones, id)
		}
	}
}

// isNamedAgain reports whether the controller's map, after a trust, names a replica here that a tombstone has dropped.
func (h *Host) isNamedAgain(id cell.RangeID) bool {
	tombstone, buried := h.roster.tombstones[id]
	placed := h.roster.placed[id]
	member, _ := placed.ReplicaOn(h.config.Self)
	return h.confirmed != nil && buried && tombstone.TrustEpoch < placed.TrustEpoch && tombstone.Dropped(member.ID)
}

// discardLostLearner erases a learner that was added in writes which an operator gave up. It leaves no tombstone, because
// the range will give out the same generations and replica IDs again. See journal/bugs/1821.
func (h *Host) discardLostLearner(s *seat, order cell.Order) {
	own := s.Range()
	isLost := own.Generation == order.Generation && s.StatusReport().LoggedEpoch < order.DiscardBefore
	if h.replaying || !isLost || slices.Contains(own.Voters(), s.ID()) || !h.mayErase(s, noSuccessor) {
		return
	}
	h.config.Logger.Warn("discarding a learner from writes that `node trust` gave up", "range", own.ID)
	h.erase(s.Replica, nil)
	h.disk.afterApplied(func() { h.disk.mustTrim = true }) // A later copy must not find this one's log.
}

// remindTrustedLearners repeats what the controller's map says of them. A trusted replica believes that it was dropped only
// after a minute of such claims. A voter draws them with its pre-votes, but a learner sends nothing. See journal/bugs/1861.
func (h *Host) remindTrustedLearners() {
	if h.confirmed == nil || h.replaying {
		return
	}
	for _, s := range h.roster.snapshot() {
		own := s.Range()
		if _, term := s.Leader(); cell.TrustEpochOf(term) == 0 || slices.Contains(own.Voters(), s.ID()) {
			continue
		}
		if latest := mapped(h.confirmed, own.ID, own.Bounds); latest != nil {
			s.Learn(*latest)
		}
	}
}

// leftRanges is for cell.StatusReport.Left.
func (h *Host) leftRanges() (left []cell.RangeID) {
	for id := range h.roster.givenUp {
		member, placed := h.roster.placed[id].ReplicaOn(h.config.Self)
		if tombstone, buried := h.roster.tombstones[id]; placed && buried && tombstone.Dropped(member.ID) {
			left = append(left, id)
		}
	}
	slices.Sort(left)
	return left
}

// IsSilent reports whether a node that shares a range with this one has stopped sending heartbeats.
func (h *Host) IsSilent(node cell.NodeID) bool { return slices.Contains(h.peers.Silent(), node) }
