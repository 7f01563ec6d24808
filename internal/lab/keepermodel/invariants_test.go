package keepermodel

// The ways to break an invariant.
const (
	lacksWrite          = "the home serves without an acknowledged write, and no operator was told"
	noPrefix            = "the home serves what is no prefix"
	freedEarly          = "a log is freed without proof"
	inOneCell           = "an acknowledged write is in one cell only"
	stalls              = "writes stall while one cell is silent"
	needsOperator       = "if the home were lost now, its failover would need an operator"
	dropsWrite          = "if the home were lost now, its failover would drop an acknowledged write"
	stallsAfterFailover = "if the home were lost now, writes would stall after its failover"
)

// check returns what is wrong with a state, or "".
func (w *world) check(s *state) string {
	if s.erased {
		return freedEarly
	}
	r := s.latest()
	home, owed := int(r.home.cell), s.acknowledged&^s.excused
	if !s.serves(home) || s.known(home).epoch != r.epoch {
		return ""
	}
	// These two hold whatever is lost or restored.
	rows := s.disks[home].rows.writes
	if owed&^rows != 0 {
		return lacksWrite
	}
	for i, before := range s.before {
		if rows&(1<<i) != 0 && before != rows&upTo(clock(i)) {
			return noPrefix
		}
	}
	if s.used.restores > 0 {
		return "" // A restore has used up the one fault that the rest allows for.
	}

	var elsewhere writeSet
	for _, f := range r.followers {
		if st := s.held(f); st != nil {
			elsewhere |= st.writes
		}
	}
	if owed&s.ofEpoch&^elsewhere != 0 {
		return inOneCell
	}
	probe := *w
	probe.bounds.decisions, probe.bounds.writes = maxRecords-1, uint8(len(s.before))
	unverified := func(place int) bool { return r.has(place) && !s.isVerified(r.followers[place]) }
	if r.has(standby) && !s.gap && !(s.countedAtOnce && (unverified(keeper) || unverified(oldKeeper))) {
		if wrong := probe.outlivesHome(*s); wrong != "" {
			return wrong
		}
	}
	for silent := range cells {
		if s.mayOutlive(silent) && !probe.acknowledges(*s, silent) {
			return stalls
		}
	}
	return ""
}

// mayOutlive reports whether a span has two working ways to confirm a write, of which one does not need a cell.
func (s *state) mayOutlive(silent int) bool {
	r := s.latest()
	home := int(r.home.cell)
	for _, f := range s.disks[home].role.followers {
		if f.lost {
			return false
		}
	}
	return r.steady() && silent != home && r.counts() && (!r.uses(keeper, silent) || r.has(standby) && !r.uses(standby, silent) && !r.uses(incoming, silent))
}

// acknowledges reports whether a new write is acknowledged with a cell silent, with no decision and no backfill.
func (w *world) acknowledges(s state, silent int) bool {
	w.tell(&s, silent)
	w.write(&s, int(s.latest().home.cell))
	for c := range cells {
		for _, log := range [...]bool{false, true} {
			if c != silent {
				w.pull(&s, c, log, false)
				w.confirm(&s, c, log, false)
			}
		}
	}
	w.settle(&s)
	return s.acknowledged&(1<<(s.used.writes-1)) != 0
}

func (w *world) tell(s *state, silent int) {
	for c := range cells {
		if c != silent {
			w.learn(s, c, s.used.decisions)
		}
	}
}

// outlivesHome loses the home now, and fails it over with nobody's word.
func (w *world) outlivesHome(s state) string {
	lost, heir := int(s.latest().home.cell), int(s.latest().followers[standby].cell)
	third := 0
	for third == lost || third == heir {
		third++
	}
	s.disks[lost].role = role{}
	w.fence(&s)
	w.tell(&s, lost)
	w.outwait(&s)
	w.promote(&s, third)
	w.tell(&s, lost)
	for _, i := range [...]int{1, 0, 1} {
		w.readTail(&s, heir, i)
	}
	w.open(&s, heir, false)
	switch {
	case !s.serves(heir):
		return needsOperator
	case s.acknowledged&^s.excused&^s.disks[heir].rows.writes != 0:
		return dropsWrite
	case !w.acknowledges(s, lost):
		return stallsAfterFailover
	}
	return ""
}
