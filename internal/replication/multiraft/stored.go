package multiraft

import (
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
