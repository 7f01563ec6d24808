package restoremodel

import (
	"fmt"

	"github.com/cellstone/cellstone/internal/lab/statesearch"
)

// steps lists all that can happen in a scenario.
func (sc *scenario) steps() (steps []statesearch.Step[state]) {
	add := func(possible bool, take func(*state), format string, args ...any) {
		if possible {
			steps = append(steps, statesearch.Step[state]{Name: fmt.Sprintf(format, args...), Take: take})
		}
	}
	addFor := func(p party, possible bool, take func(*state, party), format string) {
		add(possible, func(s *state) { take(s, p) }, format, p)
	}
	allCells := set(1)<<sc.start.cells - 1
	for c := range sc.start.cells {
		addFor(c, true, sc.report, "%v reports")
		addFor(c, true, sc.open, "%v opens")
		addFor(c, true, sc.write, "%v takes a write")
		addFor(c, true, sc.replaceStandby, "%v becomes the standby")
		addFor(c, sc.pauses && c == cellA, sc.pauseWhileAssigning, "%v's span manager pauses")
		addFor(c, sc.pauses && c == cellA, sc.finishAssigning, "%v's span manager wakes")
		addFor(c, sc.givesWords, sc.noteWord, "%v notes the word")
		addFor(c, sc.excuses, sc.excuse, "%v is failed over unheard")
		addFor(c, sc.vouches || sc.destroyed.has(c), sc.vouch, "%v is vouched for")
		addFor(c, sc.forgets, sc.forget, "%v is forgotten")
		addFor(c, sc.destroyed.has(c), sc.destroy, "%v is destroyed")
		for other := range sc.start.cells {
			add(other != c, func(s *state) { sc.ask(s, c, other) }, "%v asks %v", c, other)
		}
		for witnesses := range allCells + 1 {
			possible := (sc.forgets || !sc.start.first.members.has(c)) && !witnesses.has(c) && witnesses.size() <= 2
			add(possible, func(s *state) { sc.join(s, c, witnesses) }, "%v joins", c)
		}
	}
	for p := range parties {
		addFor(p, sc.restored.has(p), sc.backUp, "%v is backed up")
		addFor(p, sc.restored.has(p), sc.restore, "%v is restored")
		add(sc.powerCuts > 0 && (p == directory || allCells.has(p)), func(s *state) { sc.cutPower(s, setOf(p)) }, "%v loses power", p)
	}
	add(sc.powerCuts > 0, func(s *state) { sc.cutPower(s, allCells|setOf(directory)) }, "all lose power")
	add(sc.givesWords, sc.advanceWord, "a standing word begins or ends")
	add(true, sc.freeze, "the span is frozen")
	add(true, sc.finishMove, "the span moves")
	add(true, sc.fence, "the span is fenced")
	add(true, sc.outwaitLeases, "the leases run out")
	add(true, sc.promote, "the standby is promoted")
	add(true, sc.callOff, "that is called off")
	add(sc.failsStandbys, sc.failStandby, "the standby's cell is failed over")
	add(sc.failsStandbys, sc.adopt, "the home is adopted")
	return steps
}

// firstState has every member warm, and the span serving.
func (sc *scenario) firstState() (s state) {
	r := sc.start.first
	s.records[0] = r
	s.of[r.home].disk.copy = r.homeCopy
	if r.standby != nobody {
		s.of[r.standby].disk.copy = r.standbyCopy
	}
	s.of[directory].disk.confirmed = r.members
	for c := range sc.start.cells {
		s.of[c].stopped = r.retired.has(c)
		sc.report(&s, c)
		sc.open(&s, c)
	}
	return s
}

// search visits every state of a scenario, until one breaks an invariant.
func (sc *scenario) search() statesearch.Finding[violation] {
	return statesearch.Model[state, violation]{
		First:     sc.firstState(),
		Steps:     sc.steps(),
		AfterStep: func(_, after *state) { sc.noteAnswers(after) },
		Check:     sc.check,
	}.Search()
}
