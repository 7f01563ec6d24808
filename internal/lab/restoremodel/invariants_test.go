package restoremodel

import "slices"

// A violation is an invariant that a state breaks.
type violation string

const (
	noViolation violation = ""
	oldHome     violation = "an old home answers"
	lostWrite   violation = "a home answers without an acknowledged write"
	outage      violation = "the span does not serve again"
)

// noteAnswers records the latest epoch that a client could now see. A client may read at any moment.
func (sc *scenario) noteAnswers(s *state) {
	for c := range sc.start.cells {
		if sc.answers(s, c) {
			s.answered = max(s.answered, s.known(c).epoch)
		}
	}
}

func (sc *scenario) check(s *state) violation {
	for c := range sc.start.cells {
		switch r := s.known(c); {
		case !sc.answers(s, c):
		case r.epoch < s.answered && !s.wasOnlyAdopted(c, r.epoch):
			return oldHome
		case s.owed&^s.writesIn(c, r) != 0:
			return lostWrite
		}
	}
	if !sc.recovers(*s) {
		return outage
	}
	return noViolation
}

// wasOnlyAdopted reports whether a cell has been the home from some epoch to the latest that has answered. The model has no
// second cell store an adoption, as in a fleet of two, so a home that is restored again can return to the epoch before.
func (s *state) wasOnlyAdopted(c party, since rank) bool {
	return !slices.ContainsFunc(s.records[since:s.answered+1], func(r record) bool { return r.home != c })
}

// recovers reports whether the span serves once all links are up, or else waits for a command that the design calls for.
func (sc scenario) recovers(s state) bool {
	sc.decisions = maxRecords - 1
	sc.vouches, sc.vouchesAnyway = false, false
	const rounds = 6 // News needs two to reach all, and the directory decides twice at most.
	for range rounds {
		for c := range sc.start.cells {
			sc.report(&s, c)
			sc.vouch(&s, c) // Only if it is destroyed.
		}
		home := s.known(directory).home
		sc.open(&s, home)
		if sc.answers(&s, home) {
			return true
		}
		sc.callOff(&s)
		if !sc.inStep(&s, home) {
			sc.adoptUnasked(&s)
		}
	}
	r := s.known(directory)
	switch {
	case sc.gone(&s, r.home):
		return true // It needs a failover.
	case r.standby == nobody || r.standbyFailed():
		return false
	}
	behind := s.of[r.home].struck && s.writesIn(r.standby, r)&^s.writesIn(r.home, r) != 0
	return behind || sc.gone(&s, r.standby) // It needs `cell adopt`, or a failover.
}
