package multiraft

import (
	"cmp"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/raftlog"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// startStored starts the replicas that are in the store.
//
// One that can tell that its log is gone is marked like a snapshot on a new disk. An old disk may be the best copy that
// its range has, but this one is known to lack writes, and a majority of such copies must wait for an operator.
func (h *Host) startStored(states []store.State) {
	wasWhole := h.roster.whole
	for _, state := range states {
		lost := h.hasLostLog(state, wasWhole)
		r := h.start(state, nil)
		if lost {
			h.config.Logger.Warn("this replica's log is missing, so it counts as empty until it has caught up", "range", state.Range.ID)
			r.MarkRefilled()
		}
		if r.Refilled() {
			h.roster.whole = false // A lost log may have had splits, so the node cannot say which ranges it has never held.
		}
	}
	// A new replica is stored before its log, so a crash would leave it beside an empty one. This is synced together with the marks
	// above, and before a new disk counts as whole. A store that is set aside has yet to learn whether its log is gone.
	if !h.config.HasStoreAside {
		h.config.Log.MarkInUse()
	}
}

func (h *Host) hasLostLog(state store.State, wasWhole bool) bool {
	log, id := h.config.Log, state.Range.ID
	switch {
	case log.Has(id):
		own, _ := state.Range.ReplicaOn(h.config.Self)
		return log.NoteGap(id, own.ID, raftlog.Position{Term: state.Term, Index: state.Index})
	case wasWhole:
		return log.WasEmpty() // Otherwise a crash came before the first sync of a new replica.
	}
	return state.Index > 1 // A crash between the installing of a snapshot and the next sync has lost the mark.
}

// leaderMemory is how long a leader's message to a missing replica shows that its range is led.
const leaderMemory = 10 * time.Second

// AllRangesAreLed reports whether every range that belongs on this node has a leader, even those that it has no replica
// of. A leader has every committed write, so a store that the node has set aside is then no range's last copy.
func (h *Host) AllRangesAreLed() bool {
	for id := range h.roster.placed {
		if !h.isLed(id) {
			return false
		}
	}
	return h.confirmed != nil && !h.replaying
}

func (h *Host) isLed(id cell.RangeID) bool {
	if s := h.roster.byID[id]; s != nil {
		leader, _ := s.Leader()
		return leader != 0 && s.Sound()
	}
	at, heard := h.ledAt[id]
	return heard && h.now.Mono-at < leaderMemory
}

// MissingAndUnled returns the bounds of the ranges that belong on this node, and that have neither a replica here nor a
// leader to send one. It makes do with an unconfirmed map, because the metadata range may be among them.
func (h *Host) MissingAndUnled() (missing []keyspace.Bounds) {
	for _, p := range cmp.Or(h.confirmed, h.known, new(cell.Map)).Ranges {
		if _, placed := p.ReplicaOn(h.config.Self); placed && h.roster.byID[p.ID] == nil && !h.isLed(p.ID) {
			missing = append(missing, p.Bounds)
		}
	}
	return missing
}

// needsOldLog reports whether the log should grow rather than be trimmed.
func (h *Host) needsOldLog() bool {
	return (h.sender.NeedsLog() || h.config.HasStoreAside && !h.roster.whole) && h.fitness.space == Roomy
}
