package keepermodel

// This file has the directory's steps. It may suspect any cell at any time, rightly or not.

func (w *world) decide(s *state, change func(*record)) {
	if s.used.decisions < w.bounds.decisions {
		next := *s.latest()
		change(&next)
		s.used.decisions++
		*s.latest() = next
	}
}

// release is for a decision that drops some logs. The latest record's copies must have their acknowledged writes.
func (s *state) release(logs ...ref) {
	var kept writeSet
	for _, f := range [...]ref{s.latest().home, s.latest().followers[standby]} {
		if st := s.held(f); st != nil {
			kept |= st.writes
		}
	}
	for _, f := range logs {
		if st := s.held(f); st != nil && st.writes&s.acknowledged&^kept != 0 {
			s.erased = true
		}
	}
}

// steady reports whether the directory may change a span's followers.
func (r *record) steady() bool { return !r.fenced && !r.frozen }

// newRef names a new copy or log in a cell. The cell `cells` stands for none.
func (s *state) newRef(c int) ref {
	if c == cells {
		return ref{}
	}
	s.lastID++
	return ref{s.lastID, uint8(c)}
}

func (r *record) uses(place, c int) bool { return r.has(place) && int(r.followers[place].cell) == c }

// changeKeeper adds, replaces or dismisses the keeper. The old one stays in the record, unless it is a candidate.
func (w *world) changeKeeper(s *state, c int) {
	r := s.latest()
	if !r.steady() || int(r.home.cell) == c || r.uses(keeper, c) || r.uses(oldKeeper, c) || r.counts() && r.has(oldKeeper) || c == cells && !r.has(keeper) {
		return
	}
	w.decide(s, func(r *record) {
		if r.counts() && !w.dropCountedKeeper {
			r.followers[oldKeeper] = r.followers[keeper]
		}
		w.nameKeeper(s, r, c)
	})
}

func (r *record) counts() bool { return r.has(keeper) && !r.candidate }

// nameKeeper begins a log, which is a candidate if there is a standby to fail over to.
func (w *world) nameKeeper(s *state, r *record, c int) {
	r.followers[keeper], r.candidate = s.newRef(c), false
	if w.candidates && r.has(keeper) {
		r.candidate = r.has(standby) && !w.noCandidates
		s.countedAtOnce = s.countedAtOnce || !r.has(standby)
	}
}

// countOnKeeper ends a candidacy.
func (w *world) countOnKeeper(s *state) {
	r := s.latest()
	if r.candidate && r.steady() && (s.isVerified(r.followers[keeper]) || w.countUnverified) {
		w.decide(s, func(r *record) { r.candidate = false })
	}
}

func (s *state) isVerified(log ref) bool {
	st := s.held(log)
	return st != nil && !st.unverified
}

// dropOldKeeper needs the home's word that it no longer counts that keeper, and that the standby has all that it counted.
func (w *world) dropOldKeeper(s *state) {
	r := s.latest()
	home := int(r.home.cell)
	heard := s.serves(home) && s.disks[home].revision == s.used.decisions
	copied := r.has(standby) && s.safe(home) >= s.disks[home].role.changed
	if w.dropUnheard {
		heard, copied = true, r.has(standby) && s.safe(home) == s.disks[home].rows.through
	}
	if r.has(oldKeeper) && r.steady() && heard && (copied || w.dropUncopied) {
		w.decide(s, func(r *record) {
			s.release(r.followers[oldKeeper])
			r.followers[oldKeeper] = ref{}
		})
	}
}

func (w *world) addIncoming(s *state, c int) {
	if r := s.latest(); r.steady() && !r.has(incoming) && r.fallback.id == 0 && int(r.home.cell) != c && !r.uses(standby, c) {
		w.decide(s, func(r *record) { r.followers[incoming] = s.newRef(c) })
	}
}

func (w *world) giveUpIncoming(s *state) {
	if r := s.latest(); r.steady() && r.has(incoming) {
		w.decide(s, func(r *record) { r.followers[incoming] = ref{} })
	}
}

func (w *world) upgrade(s *state) {
	r := s.latest()
	if st := s.held(r.followers[incoming]); r.steady() && st != nil && st.complete && !st.cold && !st.wentBack {
		w.decide(s, func(r *record) { r.followers[standby], r.followers[incoming] = r.followers[incoming], ref{} })
	}
}

func (w *world) fence(s *state) {
	if r := s.latest(); !r.fenced && r.has(standby) {
		w.decide(s, func(r *record) {
			r.fenced, r.frozen = true, false
			for i, f := range r.followers[keeper:] {
				if st := s.held(f); w.tailAsPolled && st != nil {
					s.polled[i] = st.through
				}
			}
		})
	}
}

func (w *world) callOff(s *state) {
	if !s.latest().steady() {
		w.decide(s, func(r *record) { r.fenced, r.frozen = false, false })
	}
}

// outwait lets the leases run out, once the standby has the fence. No keeper is fenced.
func (w *world) outwait(s *state) {
	if r := s.latest(); r.fenced && s.disks[r.followers[standby].cell].revision == s.used.decisions {
		s.expired = r.epoch
	}
}

// promote begins an epoch, with a new keeper in any other cell or with none.
func (w *world) promote(s *state, c int) {
	r := s.latest()
	if !r.fenced || s.expired != r.epoch || r.uses(standby, c) || s.disks[r.followers[standby].cell].revision != s.used.decisions {
		return
	}
	w.decide(s, func(r *record) {
		if r.candidate {
			r.followers[keeper] = ref{}
		}
		*r = record{epoch: r.epoch + 1, home: r.followers[standby], tails: [2]ref(r.followers[keeper:])}
		w.nameKeeper(s, r, c)
		s.ofEpoch, s.gap = 0, false
	})
}

// freeTails drops the logs that an open home has read. Any others stay, for a salvage.
func (w *world) freeTails(s *state) {
	r := s.latest()
	home := int(r.home.cell)
	open := s.serves(home) && s.known(home).epoch == r.epoch
	if r.tails != [2]ref{} && open && r.steady() && (s.disks[home].hasRead(r) || w.freeUnreadTails) {
		w.decide(s, func(r *record) {
			s.release(r.tails[:]...)
			r.tails = [2]ref{}
		})
	}
}

func (w *world) freeze(s *state) {
	if r := s.latest(); r.steady() && r.has(standby) && !r.has(incoming) {
		w.decide(s, func(r *record) { r.frozen = true })
	}
}

// move swaps a frozen home and its standby, drops the logs and begins a new one. It waits for no keeper.
func (w *world) move(s *state, c int) {
	r := s.latest()
	if !r.frozen || r.uses(standby, c) {
		return
	}
	home, heir := &s.disks[r.home.cell], &s.disks[r.followers[standby].cell]
	known := &home.role.followers
	stopped := home.role.open && home.revision == s.used.decisions && (!home.rows.cold || w.moveWhileCold && !known[standby].uncompared)
	drained := known[standby].copied >= home.rows.through || w.moveOnKeepersWord && r.has(keeper) && known[keeper].copied >= home.rows.through
	if !stopped || !drained || heir.revision != s.used.decisions || heir.rows.cold || heir.rows.wentBack {
		return
	}
	w.decide(s, func(r *record) {
		s.release(r.followers[keeper:]...)
		*r = record{epoch: r.epoch + 1, home: r.followers[standby], followers: [places]ref{standby: r.home}}
		w.nameKeeper(s, r, c)
		s.gap = false
	})
}

// adopt begins an epoch in a cold home, and sets its standby aside. It keeps the logs, unless the home has been compared with them.
func (w *world) adopt(s *state) {
	r := s.latest()
	home := &s.disks[r.home.cell]
	if !r.steady() || !home.role.open || !home.rows.cold || home.revision != s.used.decisions {
		return
	}
	compared := !home.role.followers[keeper].uncompared && !home.role.followers[oldKeeper].uncompared
	w.decide(s, func(r *record) {
		logs := [2]ref(r.followers[keeper:])
		*r = record{epoch: r.epoch + 1, home: r.home, fallback: r.followers[standby], tails: logs, retired: true}
		if compared || w.adoptionDropsLogs {
			s.release(logs[:]...)
			r.tails = [2]ref{}
		}
		s.ofEpoch, s.gap = 0, false
	})
}

// fallBack promotes the copy that an adoption has set aside, once the home has stopped for good. It takes no tail.
func (w *world) fallBack(s *state) {
	if r := s.latest(); r.fallback.id != 0 {
		w.decide(s, func(r *record) {
			s.disks[r.home.cell] = disk{revision: s.used.decisions + 1} // This decision has yet to be counted.
			s.expired, s.ofEpoch, s.gap = r.epoch, 0, false
			*r = record{epoch: r.epoch + 1, home: r.fallback, fellBack: true, tails: [2]ref(r.followers[keeper:]), retired: !w.fallbackTakesTail}
		})
	}
}
