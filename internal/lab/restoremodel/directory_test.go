package restoremodel

// unheard returns the cells that keep the directory cold.
func (sc *scenario) unheard(s *state) set {
	r, d := s.known(directory), s.of[directory].disk
	awaited := r.members
	switch sc.off {
	case directorySkipsFailed:
		awaited &^= r.failed
	case vouchOutlastsEra:
		awaited &^= d.vouched
	case retiredAwaited:
		awaited |= r.retired
	}
	return awaited &^ d.confirmed &^ d.excused
}

// trustsSpan reports whether the directory has heard the cell that would know of a forgotten promotion.
func (sc *scenario) trustsSpan(s *state) bool {
	r, confirmed := s.known(directory), s.of[directory].disk.confirmed
	if r.standby == nobody {
		return confirmed.has(r.home)
	}
	return confirmed.has(r.standby)
}

// mayDecide returns the directory's record, and reports whether the directory may replace it.
func (sc *scenario) mayDecide(s *state, in phase) (record, bool) {
	r := s.known(directory)
	return r, s.decided < sc.decisions && r.phase == in && sc.unheard(s) == 0 && sc.trustsSpan(s)
}

// mayFailOver is mayDecide for a failover of the home, which even a cold directory makes if it has heard all other cells.
func (sc *scenario) mayFailOver(s *state, in phase) (record, bool) {
	r, unheard := s.known(directory), sc.unheard(s)
	if sc.excuses {
		unheard &^= setOf(r.home)
	}
	return r, s.decided < sc.decisions && r.phase == in && r.standby != nobody && unheard == 0 && sc.trustsSpan(s)
}

// decide stores a record at the directory, and at the cells that store it before it can take effect.
func (sc *scenario) decide(s *state, r record, cells set) {
	s.decided++
	s.records[s.decided] = r
	sc.learn(s, directory, s.decided)
	for c := range sc.start.cells {
		if cells.has(c) {
			sc.learn(s, c, s.decided)
			s.of[c].disk.era = s.of[directory].disk.era
		}
	}
}

func (s *state) hasDirectorysRecord(c party) bool {
	return s.of[c].disk.rank == s.of[directory].disk.rank
}

// ready reports whether a cell can act on the directory's record.
func (sc *scenario) ready(s *state, c party) bool {
	return sc.up(s, c) && s.of[c].memory.warm && s.hasDirectorysRecord(c)
}

// join admits a new cell, or a retired one that has returned. Two earlier cells store that, or all of them if there are fewer.
func (sc *scenario) join(s *state, c party, witnesses set) {
	r, ok := sc.mayDecide(s, serving)
	if !ok || sc.gone(s, c) || r.members.has(c) || witnesses&^r.members != 0 {
		return
	}
	for w := range sc.start.cells {
		if witnesses.has(w) && !sc.up(s, w) {
			return
		}
	}
	needed := min(2, r.members.size())
	if sc.off == noAdmission || sc.off == noReadmission && r.retired.has(c) {
		needed = 0
	}
	if witnesses.size() == needed {
		r.members |= setOf(c)
		r.retired &^= setOf(c)
		s.of[c].stopped = false
		s.of[directory].disk.confirmed |= setOf(c)
		sc.decide(s, r, witnesses|setOf(c))
	}
}

// replaceStandby backfills a new standby. The old one is not told.
func (sc *scenario) replaceStandby(s *state, c party) {
	r, ok := sc.mayDecide(s, serving)
	if !ok || !r.members.has(c) || c == r.home || c == r.standby {
		return
	}
	if sc.ready(s, r.home) && s.of[r.home].memory.open && sc.ready(s, c) {
		r.standby = c
		r.standbyCopy = copyID(s.decided) + 3 // The first record has used 1 and 2.
		r.failed &^= setOf(c)
		sc.decide(s, r, setOf(r.home, c))
		s.fill(c, r, s.writesIn(r.home, r))
	}
}

func (sc *scenario) freeze(s *state) {
	if r, ok := sc.mayDecide(s, serving); ok && r.standby != nobody {
		r.phase = frozen
		sc.decide(s, r, 0)
	}
}

// finishMove swaps the home and the standby, once both have stored the freeze and hold the same writes.
func (sc *scenario) finishMove(s *state) {
	r, ok := sc.mayDecide(s, frozen)
	if !ok || !sc.ready(s, r.home) || !sc.ready(s, r.standby) || !sc.inStep(s, r.home) {
		return
	}
	s.fill(r.standby, r, s.writesIn(r.home, r))
	r.handover = s.of[directory].disk.rank
	s.of[r.standby].disk.verified = r.handover
	r.epoch, r.phase = s.decided+1, serving
	r.home, r.standby = r.standby, r.home
	r.homeCopy, r.standbyCopy = r.standbyCopy, r.homeCopy
	sc.decide(s, r, 0)
}

// callOff ends a move or a failover, and leaves the span where it was.
func (sc *scenario) callOff(s *state) {
	if r, ok := sc.mayDecide(s, s.known(directory).phase); ok && r.phase != serving {
		r.phase = serving
		sc.decide(s, r, 0)
	}
}

func (sc *scenario) fence(s *state) {
	if r, ok := sc.mayFailOver(s, serving); ok {
		r.phase = fenced
		sc.decide(s, r, 0)
	}
}

// fenceIsWitnessed reports whether two cells hold the fence at this moment, or that is not needed.
func (sc *scenario) fenceIsWitnessed(s *state, r record) bool {
	var witnesses set
	for c := range sc.start.cells {
		switch m := s.of[c].memory; {
		case !r.members.has(c):
		case c != r.standby && !m.warm && m.witnesses == 0:
			return true // The cell has stopped, so an operator may pass --others-stopped.
		case s.hasDirectorysRecord(c):
			witnesses |= setOf(c)
		}
	}
	switch sc.off {
	case oneCellFence:
		return true
	case witnessesAskedOnce:
		witnesses |= s.of[directory].memory.fenceAcked
	case vouchIsWitness:
		witnesses |= s.of[directory].disk.vouched
	case retiredIsWitness:
		witnesses |= r.retired
	}
	return witnesses.size() >= 2 || r.members.size() < 3
}

// outwaitLeases ends every lease that was granted before the standby and the witnesses stored the fence.
func (sc *scenario) outwaitLeases(s *state) {
	r, ok := sc.mayFailOver(s, fenced)
	if !ok || !sc.up(s, r.standby) || !s.hasDirectorysRecord(r.standby) || !sc.fenceIsWitnessed(s, r) {
		return
	}
	for c := range sc.start.cells {
		s.of[c].memory.lease = 0
	}
	s.of[directory].memory.waited = true
}

func (sc *scenario) promote(s *state) {
	r, ok := sc.mayFailOver(s, fenced)
	if !ok || !s.of[directory].memory.waited {
		return
	}
	if (sc.restored | sc.destroyed).has(r.standby) {
		s.owed &= s.writesIn(r.standby, r) // The operator accepts the loss of a standby that went back.
	}
	s.of[directory].disk.excused |= setOf(r.home) & sc.unheard(s)
	r.failed |= setOf(r.home)
	r.home, r.homeCopy = r.standby, r.standbyCopy
	sc.beginEpochAlone(s, r)
}

func (sc *scenario) beginEpochAlone(s *state, r record) {
	r.epoch, r.handover, r.phase = s.decided+1, 0, serving
	r.standby, r.standbyCopy = nobody, 0
	sc.decide(s, r, 0)
}

// failStandby fails over the standby's cell. The standby stays in the record until it is replaced.
func (sc *scenario) failStandby(s *state) {
	r, ok := sc.mayDecide(s, serving)
	if !ok || r.standby == nobody || r.standbyFailed() {
		return
	}
	r.failed |= setOf(r.standby)
	if sc.off == adoptionAtFailover && !s.of[r.home].memory.open {
		sc.goOnFromHome(s, r)
	} else {
		sc.decide(s, r, 0)
	}
}

// adoptUnasked lets a closed home go on without a standby that is failed, whichever of the two came first.
func (sc *scenario) adoptUnasked(s *state) {
	if s.known(directory).standbyFailed() && sc.off != noAdoption && sc.off != adoptionAtFailover {
		sc.adopt(s)
	}
}

// adopt is `cell adopt`, for a home whose span manager is warm and whose ranges stay closed.
func (sc *scenario) adopt(s *state) {
	r, ok := sc.mayDecide(s, serving)
	if ok && r.standby != nobody && sc.ready(s, r.home) && !s.of[r.home].memory.open {
		sc.goOnFromHome(s, r)
	}
}

// goOnFromHome begins an epoch from the home's copy. What only the standby has is kept for a salvage, and is no longer owed.
func (sc *scenario) goOnFromHome(s *state, r record) {
	s.owed &= s.writesIn(r.home, r)
	sc.beginEpochAlone(s, r)
}

// excuse fails over the one cell that a cold directory has not heard, if that is not the home.
func (sc *scenario) excuse(s *state, c party) {
	if r, d := s.known(directory), &s.of[directory].disk; sc.unheard(s) == setOf(c) && c != r.home && !r.failed.has(c) {
		d.excused |= setOf(c)
		if sc.off == excuseIsVouch {
			d.confirmed |= setOf(c)
		}
	}
}

// vouch is `cell vouch`.
func (sc *scenario) vouch(s *state, c party) {
	harmless := sc.gone(s, c) || sc.vouches && !s.of[directory].struck
	if d := &s.of[directory].disk; (harmless || sc.vouchesAnyway) && s.known(directory).members.has(c) {
		d.confirmed |= setOf(c)
		if sc.off == vouchOutlastsEra || sc.off == vouchIsWitness {
			d.vouched |= setOf(c)
		}
	}
}

// forget retires a failed cell. The operator has made sure that it has stopped.
func (sc *scenario) forget(s *state, c party) {
	r, ok := sc.mayDecide(s, serving)
	if ok && r.failed.has(c) && r.members.has(c) && c != r.home && c != r.standby {
		s.restart(c)
		s.of[c].stopped = true
		r.members &^= setOf(c)
		r.retired |= setOf(c)
		sc.decide(s, r, 0)
	}
}
