package rejoin

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/replication/celltime"
)

// WordPatience is how long a node waits for a peer, and a home for its standby, before it acts on a standing word. Their
// answers are still the safer way back, since they also cover a false word, and damage that looks like a torn write.
const WordPatience = 10 * time.Second

// A WordHolder decides when a node may vouch for its own disk on an operator's standing word. See journal/6341.
//
// The word says nothing of the past, so a node saves it only while its disk has every promise that it has made. A process
// that finds the word on its disk then knows that the disk is intact, unless the word has ended. A restore may bring back
// the machine's clock as well, so other clocks must show that it has not.
type WordHolder struct {
	inFleet bool
	found   *cell.StandingWord // It was on the disk when the process began, and may yet be needed.

	confirmed bool // Another cell has put the time inside it.
}

// NewWordHolder takes the word that the process has found, or nil. A node that knows its disk to be emptied or damaged must
// erase the word instead, before it writes anything else: its next process may not know.
func NewWordHolder(found *cell.StandingWord, inFleet bool) WordHolder {
	return WordHolder{found: found, inFleet: inFleet}
}

// Found returns the word on which the process may yet vouch, or nil.
func (h *WordHolder) Found() *cell.StandingWord { return h.found }

// Review takes the word on the disk and the one in a confirmed map, and returns the one that the disk should have.
// CaughtUp says that the disk has every promise of the node's.
func (h *WordHolder) Review(saved, mapped *cell.StandingWord, caughtUp bool) *cell.StandingWord {
	switch {
	case mapped == nil || mapped.Withdrawn:
		h.found = nil
		return nil
	case caughtUp:
		h.found = nil
		return mapped
	}
	return saved
}

// HearOtherCells takes the times that other cells have given since the process began. One that is past the word's end
// outweighs the rest, since they may have been restored together with this one.
func (h *WordHolder) HearOtherCells(times []time.Time) {
	for _, t := range times {
		if h.found != nil && !t.Before(h.found.Until) {
			h.found = nil
		}
		h.confirmed = h.confirmed || h.found.Covers(t)
	}
}

// MayVouch takes a count of the wall clocks of the node's peers, or of its cell, that put the time inside the word.
// Once the word has ended, most of those clocks show that. So half of them are enough, unless the rest are heard.
func (h *WordHolder) MayVouch(clocks celltime.Count) bool {
	enough := clocks.Within > max(1, clocks.Heard/2) && 2*clocks.Within >= clocks.All
	return h.found != nil && enough && (h.confirmed || !h.inFleet)
}
