package multiraft

import (
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/replication/message"
	"github.com/cellstone/cellstone/internal/replication/rejoin"
	"github.com/cellstone/cellstone/internal/replication/replica"
)

// A voter that was away while its range left it may have the last copy of some writes, if the range has lost its disks
// since. So at first it only stops, and the node answers for it as for any replica that has left, but its data and
// its log stay. They are erased once a voter shows a later copy, which usually takes one round trip. Until then an
// operator's trust starts it again. Nothing of this is on disk, so after a restart it learns anew that it has left. See journal/bugs/1419.
//
// A learner that was away is kept in the same way, and counts as a former voter here. See journal/bugs/1961.
// Only an adoption starts it again.

// askForLaterCopyEvery is the time between a former voter's questions.
const askForLaterCopyEvery = 250 * time.Millisecond

// A formerVoter is the last state of such a voter. The roster has its tombstone.
type formerVoter struct {
	*seat        // Its replica has stopped, and it is not among the roster's seats.
	statusReport cell.ReplicaStatusReport
	nextAsk      time.Duration
}

// drop ends a replica that its range has left. In an ordinary move the replica applies its own removal, and is erased at
// once, because the voters have just committed all that it has.
func (h *Host) drop(r *replica.Replica, by cell.Range) {
	own := r.Range()
	if r.AppliedRemoval() {
		h.erase(r, &by)
		return
	}
	h.config.Logger.Info("the range has left this replica, which stays until a voter shows a later copy", "range", own.ID)
	statusReport := r.StatusReport()
	statusReport = cell.ReplicaStatusReport{
		Range: own, Term: statusReport.Term, Applied: statusReport.Applied, AppliedEpoch: statusReport.AppliedEpoch, LoggedEpoch: statusReport.LoggedEpoch,
		Logged: statusReport.Logged, LoggedTerm: statusReport.LoggedTerm, Clock: statusReport.Clock,
	}
	h.roster.former[own.ID] = &formerVoter{seat: h.roster.byID[own.ID], statusReport: statusReport}
	h.stop(r)
	h.roster.tombstones[own.ID] = by
}

// formerVoters returns them in order of range.
func (h *Host) formerVoters() (all []*formerVoter) {
	if len(h.roster.former) == 0 {
		return nil // Every iteration of the event loop asks.
	}
	for _, id := range slices.Sorted(maps.Keys(h.roster.former)) {
		all = append(all, h.roster.former[id])
	}
	return all
}

// seatsWithData returns the running replicas, and then the former voters.
func (h *Host) seatsWithData() []*seat {
	seats := slices.Clip(h.roster.seats)
	for _, old := range h.formerVoters() {
		seats = append(seats, old.seat)
	}
	return seats
}

// askForLaterCopies returns the sooner of wake and the time of the next question.
func (h *Host) askForLaterCopies(wake time.Duration) time.Duration {
	for _, old := range h.formerVoters() {
		own := old.Range()
		if h.now.Mono >= old.nextAsk {
			old.nextAsk = h.now.Mono + askForLaterCopyEvery
			for _, node := range h.laterVoters(own) {
				h.notify(node, own.ID, message.Notice{Question: &rejoin.Question{Bounds: own.Bounds}})
			}
		}
		wake = min(wake, old.nextAsk)
	}
	return wake
}

// laterVoters returns the other nodes that vote in a range, according to its tombstone or the map.
func (h *Host) laterVoters(own cell.Range) (nodes []cell.NodeID) {
	voters := h.roster.tombstones[own.ID].Voters()
	if latest := mapped(h.known, own.ID, own.Bounds); latest != nil {
		voters = append(voters, latest.Voters()...)
	}
	for _, id := range voters {
		if node := id.Node(); node != h.config.Self && !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// noteCopy erases a former voter if a voter's copy has taken its place: that has applied the move, or has gone on
// after a trust. The copy's last entry has the given term. If it has fewer keys, the rest must be safe too; see shed.go.
func (h *Host) noteCopy(holder cell.NodeID, other *cell.Range, term uint64) {
	old := h.roster.former[other.ID]
	member, isMember := other.ReplicaOn(holder)
	if old == nil || !isMember || member.Role == cell.Learner {
		return
	}
	hasMove := other.Generation > old.Range().Generation && other.Dropped(old.ID())
	isLater := hasMove || cell.TrustEpochOf(term) > old.statusReport.LoggedEpoch
	if !isLater || !h.mayShrink(old.seat, other.Bounds) || !h.mayErase(old.seat, cell.TrustEpochOf(term)) {
		return
	}
	if parts := h.partsToRevive(old.seat, other.Bounds); len(parts) > 0 {
		h.carveFormerVoter(old, parts)
	} else {
		h.eraseFormerVoter(old)
	}
}

// carveFormerVoter erases it, all but the keys of some lost ranges that split from it. See carve.
func (h *Host) carveFormerVoter(old *formerVoter, parts []cell.Range) {
	own, update := old.Range(), old.Carve(parts)
	delete(h.roster.former, own.ID)
	h.roster.reserved[own.ID] = own.Bounds
	h.reviving++
	h.disk.erased[own.ID] = false
	h.disk.apply(update, false, func() {
		h.disk.erased[own.ID] = true
		h.config.Shell.Background(h.config.Store.Flush, func() {
			delete(h.roster.reserved, own.ID)
			h.startRevived(update.Revived)
		})
	})
}

func (h *Host) eraseFormerVoter(old *formerVoter) {
	own := old.Range()
	tombstone := h.roster.tombstones[own.ID]
	h.config.Logger.Info("dropped from the range", "range", own.ID, "generation", tombstone.Generation)
	delete(h.roster.former, own.ID)
	h.disk.erase(own, &tombstone)
	h.changed = true
}

// reinstate starts a former voter again, as a restart would, and calls then with it.
func (h *Host) reinstate(old *formerVoter, then func(*replica.Replica)) {
	own := old.Range()
	delete(h.roster.former, own.ID)
	h.roster.reserved[own.ID] = own.Bounds
	h.disk.afterApplied(func() { then(h.start(old.State(), nil)) })
}
