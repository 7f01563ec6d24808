package sickness

import (
	"slices"
	"time"
)

// Machines that are all short of CPU work in bursts, each at moments of its own. At any one moment most peers look fast, but a
// leadership that moved to one would soon have to move again. So a node also remembers its peers' slow spells.
// See journal/6831-leaders-that-kept-moving.md.

// spellMemory is the least time for which a spell is remembered.
const spellMemory = 20 * time.Second

// spells has a peer's slow spells for one resource. A spell is a delay that it has reported throughout a whole history,
// which takes more than a hiccup.
type spells struct {
	reported history
	worst    recentMax
}

func (s *spells) note(now, delay time.Duration) {
	s.reported.add(now, delay)
	s.worst.advance(now, spellMemory)
	s.worst.add(slices.Min(s.reported.delays[:]))
}

// commonSpell returns a delay that more than half of the peers have lately had in a spell. It is zero unless the resource
// is the CPU.
func (d *Detector) commonSpell(resource Resource) time.Duration {
	if resource >= cpuResources || len(d.peers) < 2 {
		return 0
	}
	worst := make([]time.Duration, len(d.peers))
	for i, p := range d.peers {
		worst[i] = p.spells[resource].worst.value()
	}
	slices.Sort(worst)
	return worst[(len(worst)-1)/2]
}
