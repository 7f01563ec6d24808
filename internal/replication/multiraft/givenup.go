package multiraft

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// A node that is from a history which its cell has lost must stop, and an operator then empties its folder. It cannot tell
// which of its copies have writes that no other node has, so it first saves a checkpoint of each. It is silent meanwhile.

// A finalSave is the last work of such a node.
type finalSave struct {
	done func(unsaved []cell.RangeID) // Nil until SaveAndStop, and again once it has been called.
}

// Withdraw ends all of the node's part in its ranges, for good.
func (h *Host) Withdraw() {
	if h.finalSave == nil {
		h.finalSave = new(finalSave)
		h.outbox.closed = true
		clear(h.checkpoints.noRoom)
	}
}

// SaveAndStop withdraws the node. It calls done once every copy has a checkpoint, all but those for which the disk has no room.
func (h *Host) SaveAndStop(done func(unsaved []cell.RangeID)) {
	h.Withdraw()
	h.finalSave.done = done
}

// endFinalTurn takes the place of End.
func (h *Host) endFinalTurn() time.Duration {
	wake := h.now.Mono + choresEvery
	if h.replaying { // A range may yet be hidden in its parent's log.
		h.roster.work(h.now.Mono)
		h.finishReplay()
	}
	if h.finalSave.done != nil && !h.replaying {
		h.saveEverything()
	}
	if h.disk.applyQuickly(h.applyLimit()) {
		wake = h.now.Mono
	} else if h.replaying {
		wake = h.roster.nextWake(wake)
	}
	h.disk.flush(false)
	return wake
}

func (h *Host) saveEverything() {
	if h.checkpoints.saving {
		return
	}
	var unsaved []cell.RangeID
	for _, s := range slices.Concat(h.seatsWithData(), h.roster.orphans) {
		if !h.mayErase(s, noSuccessor) {
			unsaved = append(unsaved, s.Range().ID)
		}
	}
	isStarting := len(h.roster.reserved) > len(h.roster.orphans) // Some replica is being installed, revived or reinstated.
	if f := h.finalSave; !h.checkpoints.saving && !isStarting {
		f.done(unsaved)
		f.done = nil
	}
}
