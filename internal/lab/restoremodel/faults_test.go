package restoremodel

func (sc *scenario) gone(s *state, c party) bool { return sc.destroyed.has(c) && s.of[c].struck }

// restart erases a party's memory. The directory then begins an era, since it cannot tell whether its disks were put back.
func (s *state) restart(p party) {
	me := &s.of[p]
	me.memory = memory{}
	if me.assignment == currentAssignment {
		me.assignment = staleAssignment
	}
	if p == directory {
		s.eras++
		me.disk.era = s.eras
		me.disk.confirmed, me.disk.excused = 0, 0
	}
}

func (sc *scenario) cutPower(s *state, victims set) {
	if s.powerCuts == sc.powerCuts {
		return
	}
	s.powerCuts++
	for p := range parties {
		if victims.has(p) {
			s.restart(p)
		}
	}
}

func (sc *scenario) backUp(s *state, p party) {
	if me := &s.of[p]; !me.backedUp && !me.struck {
		me.backup, me.backedUp = me.disk, true
	}
}

func (sc *scenario) restore(s *state, p party) {
	if s.of[p].backedUp && !s.word.stands() {
		sc.replaceDisk(s, p, s.of[p].backup)
	}
}

func (sc *scenario) destroy(s *state, c party) {
	if !s.of[c].struck {
		sc.replaceDisk(s, c, disk{})
	}
}

// replaceDisk also releases the fleet from what no rule could keep: a decision that no disk has any longer, and a write that
// neither copy has.
func (sc *scenario) replaceDisk(s *state, p party, with disk) {
	me := &s.of[p]
	me.disk, me.backup, me.backedUp, me.struck = with, disk{}, false, true
	s.restart(p)

	var latest rank
	for _, m := range s.of {
		latest = max(latest, m.disk.rank)
	}
	r := s.records[latest]
	s.answered = min(s.answered, r.epoch)
	var held set
	for c := range sc.start.cells {
		held |= s.writesIn(c, r)
	}
	s.owed &= held
}
