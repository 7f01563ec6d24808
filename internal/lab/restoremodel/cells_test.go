package restoremodel

// up reports whether a cell can take part in a step.
func (sc *scenario) up(s *state, c party) bool { return !sc.gone(s, c) && !s.of[c].stopped }

// learn has a party store a record, unless it has a later one.
func (sc *scenario) learn(s *state, p party, news rank) {
	me := &s.of[p]
	if news <= me.disk.rank {
		return
	}
	old, r := s.known(p), s.records[news]
	me.disk.rank = news
	me.memory.waited, me.memory.fenceAcked = false, 0
	becomesHome := p == r.home && r.epoch != old.epoch
	if r.epoch != old.epoch {
		me.disk.word = 0
	}
	if becomesHome && r.handover != 0 && me.disk.verified != r.handover && sc.off != noHandoverCheck {
		me.memory.open = false // It has gone back since the old home saw that it had every write.
	}
}

func (sc *scenario) exchange(s *state, a, b party) {
	latest := max(s.of[a].disk.rank, s.of[b].disk.rank)
	sc.learn(s, a, latest)
	sc.learn(s, b, latest)
}

func (s *state) warmUp(c party) {
	s.of[c].memory.warm = true
	s.of[c].memory.witnesses = 0
}

func (s *state) takeLease(c party) {
	if r := s.known(c); r.home == c && r.phase != fenced && s.of[c].memory.warm {
		s.of[c].memory.lease = r.epoch + 1
	}
}

// report is a cell's call to the directory. A warm directory confirms the cell, and renews its lease.
func (sc *scenario) report(s *state, c party) {
	listed := s.known(directory).members.has(c) || s.known(c).members.has(c) && !s.known(directory).retired.has(c)
	if sc.gone(s, c) || !listed {
		return // Any other cell must join.
	}
	sc.exchange(s, c, directory)
	d := &s.of[directory].disk
	s.of[c].stopped = false
	s.of[c].disk.era = d.era
	d.confirmed |= setOf(c)
	d.excused &^= setOf(c)
	d.vouched &^= setOf(c)
	if sc.off == witnessesAskedOnce && s.known(c).phase == fenced {
		s.of[directory].memory.fenceAcked |= setOf(c)
	}
	if sc.unheard(s) == 0 || sc.off == coldDirectoryConfirms {
		s.warmUp(c)
		if sc.trustsSpan(s) || sc.off == coldDirectoryConfirms {
			s.takeLease(c)
		}
	}
}

// ask is a cell's call to another. All the others together confirm a cold cell, and a standby renews its home's lease.
func (sc *scenario) ask(s *state, c, other party) {
	if members := s.known(c).members; !sc.up(s, c) || !sc.up(s, other) || !members.has(c) || !members.has(other) {
		return
	}
	sameEra := s.of[c].disk.era == s.of[other].disk.era // News from another era must come by way of the directory.
	if sameEra {
		sc.exchange(s, c, other)
	}
	r, theirs := s.known(c), s.known(other)
	me, otherIsWarm := &s.of[c].memory, s.of[other].memory.warm
	if !me.warm && sameEra && (otherIsWarm || sc.off == coldWitnesses) {
		me.witnesses |= setOf(other)
		missing := r.members &^ me.witnesses &^ setOf(c)
		if sc.off == cellsSkipFailed {
			missing &^= r.failed
		}
		if missing == 0 && r.members.size() >= 3 || sc.off == standbyConfirms && r.home == c && r.standby == other {
			s.warmUp(c)
		}
	}
	if otherIsWarm && r.standby == other && theirs.standby == other && theirs.epoch == r.epoch && theirs.phase != fenced {
		s.takeLease(c)
	}
}

// inStep reports whether a cell is a home by its own record, and its standby agrees and has no write that it lacks.
func (sc *scenario) inStep(s *state, c party) bool {
	r := s.known(c)
	if r.home != c || r.standby == nobody || !sc.up(s, r.standby) {
		return false
	}
	theirs := s.known(r.standby)
	agrees := theirs.epoch == r.epoch && theirs.standby == r.standby && theirs.standbyCopy == r.standbyCopy
	return agrees && s.writesIn(r.standby, r)&^s.writesIn(c, r) == 0
}

// open has a warm span manager tell its ranges to serve, with no delay.
func (sc *scenario) open(s *state, c party) {
	if s.of[c].memory.warm {
		sc.openRanges(s, c)
	}
}

// openRanges lets a cell's ranges serve. Those of a home first compare themselves with its standby.
func (sc *scenario) openRanges(s *state, c party) {
	r := s.known(c)
	waived := sc.off == noComparison || sc.off == failedStandbyWaived && r.standbyFailed()
	if r.home != c || r.standby == nobody || waived || sc.isCoveredByWord(s, c) || sc.inStep(s, c) {
		s.of[c].memory.open = true
	}
}

func (sc *scenario) advanceWord(s *state) { s.word = min(s.word+1, lastWord) }

func (sc *scenario) noteWord(s *state, c party) {
	if s.word.stands() && s.of[c].memory.open && s.known(c).home == c {
		s.of[c].disk.word = s.word
	}
}

// isCoveredByWord reports whether a home may open without its standby.
func (sc *scenario) isCoveredByWord(s *state, c party) bool {
	noted := s.of[c].disk.word
	return s.word.stands() && (noted == s.word || sc.off == wordOpensAnyHome || sc.off == endedWordCounts && noted != 0)
}

// pauseWhileAssigning is open's first half. The span manager learns who leads its ranges, finds that it is warm, and pauses.
func (sc *scenario) pauseWhileAssigning(s *state, c party) {
	if s.of[c].memory.warm {
		s.of[c].assignment = currentAssignment
	}
}

// finishAssigning is the second half. The assignment names the leader, so ranges that have restarted since refuse it.
func (sc *scenario) finishAssigning(s *state, c party) {
	if a := s.of[c].assignment; a == currentAssignment || a == staleAssignment && sc.off == staleAssignmentOpen {
		sc.openRanges(s, c)
	}
	s.of[c].assignment = noAssignment
}

// answers reports whether a cell would answer a client now. A home with no standby needs no lease.
func (sc *scenario) answers(s *state, c party) bool {
	r, m := s.known(c), s.of[c].memory
	if r.home != c || r.phase == frozen || !sc.up(s, c) {
		return false
	}
	if r.standby == nobody {
		return m.open || sc.off == soleCopyUngated
	}
	return m.open && m.lease == r.epoch+1
}

// write is acknowledged once the standby has it too, like an accepted job or a write with --wait-remote. One is enough to
// tell a copy that has gone back from one that has not.
func (sc *scenario) write(s *state, c party) {
	const theWrite set = 1
	r := s.known(c)
	if s.written > 0 || !sc.answers(s, c) || r.standby != nobody && !sc.inStep(s, c) {
		return
	}
	s.written++
	s.owed = theWrite
	s.fill(c, r, theWrite)
	if r.standby != nobody {
		s.fill(r.standby, r, theWrite)
	}
}
