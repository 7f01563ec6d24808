package multiraft

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// The controller stops a node whose ranges moved or split in writes that a trust gave up, and an operator then empties
// its folder. So the node first saves checkpoints of the copies that may have writes which no other node has. It is
// silent meanwhile.

// A finalSave is the last work of such a node.
type finalSave struct {
	ranges []cell.RangeID
	done   func(unsaved []cell.RangeID) // Nil once it has been called.
}

// SaveAndStop ends all of the node's part in its ranges. It calls done once some of them have checkpoints, all but those
// for which the disk has no room.
func (h *Host) SaveAndStop(ranges []cell.RangeID, done func(unsaved []cell.RangeID)) {
	h.finalSave = &finalSave{ranges: ranges, done: done}
}

// endFinalTurn takes the place of End.
func (h *Host) endFinalTurn() time.Duration {
	var unsaved []cell.RangeID
	for _, id := range h.finalSave.ranges {
		s := h.roster.byID[id]
		if old := h.roster.former[id]; old != nil {
			s = old.seat
		}
		if s != nil && !h.hasCheckpoint(s) {
			unsaved = append(unsaved, id)
		}
	}
	if f := h.finalSave; f.done != nil && !h.checkpoints.saving {
		f.done(unsaved)
		h.finalSave = new(finalSave)
	}
	h.disk.applyQuickly(h.applyLimit())
	h.disk.flush(false)
	return h.now.Mono + choresEvery
}
