//go:build !race

package rejoin

import (
	"math/bits"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/replication/celltime"
)

// This file adds an operator's standing word to the model. The decisions are the real WordHolder's. Disks are restored
// before the word is given and after it has ended, and are emptied or damaged at any time.

type wordPhase int8

const (
	noWord wordPhase = iota
	wordStands
	wordWithdrawn // It has yet to end.
	wordEnded
)

var modelWord = &cell.StandingWord{Given: time.Unix(100, 0), Until: time.Unix(200, 0)}

func (m *model) advanceWord(s state, try attempt) {
	next := s
	switch {
	case !m.does(standingWord) || s.word == wordEnded:
	case s.word == noWord:
		next.word = wordStands
		try(next, "the word is given%.0d%.0d", 0, 0)
	default:
		next.word = wordWithdrawn
		try(next, "the word is withdrawn%.0d%.0d", 0, 0)
		next.word = wordEnded
		try(next, "the word ends%.0d%.0d", 0, 0)
	}
}

// useWord has the steps of one node. No node need hear of a withdrawal, so none does.
func (m *model) useWord(s state, n int, try attempt) {
	v := s.nodes[n]
	if s.word == noWord || v.holds != replica {
		return
	}
	with := func(flags nodeFlags, at int8) state {
		next := s
		next.nodes[n].flags, next.nodes[n].at, next.nodes[n].floor = flags, at, 0
		return next
	}
	if next := s; new(WordHolder).Review(nil, modelWord, v.sound() && v.is(whole) || m.does(savesWordEarly)) != nil {
		next.nodes[n].flags |= hasWord
		try(next, "n%d saves the word%.0d", n, 0)
	}
	if !v.is(hasWord) {
		return
	}
	restarted := v.flags&^(confirmed|vouched) | mute
	try(with(restarted, v.at), "n%d loses power, and starts again%.0d", n, 0)
	if damaged := restarted | bad; v.at > 0 && s.id(n, v.at-1) != 0 && int(s.faults) < m.faults {
		if !m.does(damageKeepsWord) {
			damaged &^= hasWord
		}
		next := with(damaged, v.at-1)
		next.faults++
		try(next, "n%d finds that it has lost an entry, and then starts again%.0d", n, 0)
	}
	for wrong := range set(1) << m.nodes {
		if count := bits.OnesCount8(wrong); v.is(mute) && (count <= 1 || m.does(clocksGoBack)) && m.mayVouch(s.word, n, wrong) {
			try(with(v.flags|vouched, v.at), "n%d vouches, while the clocks of %05b are wrong", n, int(wrong))
		}
	}
}

// mayVouch takes the worst case, in which each wrong clock shows a time inside the word, and so does one other cell.
// The right clocks are then silent.
func (m *model) mayVouch(phase wordPhase, n int, wrong set) bool {
	now, inside := modelWord.Given, m.nodes
	if phase == wordEnded {
		now, inside = modelWord.Until, bits.OnesCount8(wrong)
	}
	if m.does(ownClockWillDo) && has(wrong, n) {
		inside = m.nodes
	}
	holder := NewWordHolder(modelWord, m.does(asksOtherCells))
	if m.does(asksOtherCells) {
		holder.HearOtherCells([]time.Time{modelWord.Given, now})
	}
	return holder.MayVouch(celltime.Count{Within: inside, Heard: inside, All: m.nodes})
}
