package restoremodel

import (
	"fmt"
	"hash/maphash"
	"slices"
)

// A step changes a state if it can happen there, and otherwise leaves it as it is.
type step struct {
	name string
	take func(*state)
}

// steps lists all that can happen in a scenario.
func (sc *scenario) steps() (steps []step) {
	add := func(possible bool, take func(*state), format string, args ...any) {
		if possible {
			steps = append(steps, step{fmt.Sprintf(format, args...), take})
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

// A finding is the result of a search. Its path is a shortest one to the violation.
type finding struct {
	states    int
	violation violation
	path      []string
}

// search visits every state of a scenario, breadth first, until one breaks an invariant.
//
// It tells states apart by a hash of 64 bits. Among 100 million states, the chance that any two collide is 1 in 4,000.
func (sc *scenario) search() finding {
	type origin struct {
		parent uint64
		step   int
	}
	seed, steps, first := maphash.MakeSeed(), sc.steps(), sc.firstState()
	root := maphash.Comparable(seed, first)
	seen := map[uint64]origin{root: {}}
	pathTo := func(hash uint64) (path []string) {
		for ; hash != root; hash = seen[hash].parent {
			path = append(path, steps[seen[hash].step].name)
		}
		slices.Reverse(path)
		return path
	}
	next := new(state)
	for level := []state{first}; len(level) > 0; {
		var following []state
		for i := range level {
			parent := maphash.Comparable(seed, level[i])
			for n, step := range steps {
				*next = level[i]
				if step.take(next); *next == level[i] {
					continue
				}
				sc.noteAnswers(next)
				hash := maphash.Comparable(seed, *next)
				if _, visited := seen[hash]; visited {
					continue
				}
				seen[hash] = origin{parent, n}
				if broken := sc.check(next); broken != noViolation {
					return finding{len(seen), broken, pathTo(hash)}
				}
				following = append(following, *next)
			}
		}
		level = following
	}
	return finding{states: len(seen)}
}
