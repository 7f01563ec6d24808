package keepermodel

// This file has the steps of cells.

// learn gives a cell a later record. It makes the copies that the record names, and erases the others.
func (w *world) learn(s *state, c int, revision uint8) {
	d := &s.disks[c]
	if revision <= d.revision || revision > s.used.decisions {
		return
	}
	d.revision = revision
	r := &s.records[revision]
	var rows store
	var logs [2]store
	keep := func(into *store, f ref) {
		if f.id == 0 || int(f.cell) != c {
			return
		}
		if *into = (store{id: f.id, unverified: w.candidates && into != &rows}); s.held(f) != nil {
			*into = *s.held(f)
		} else if s.used.restores > 0 && int(s.imageOf) == c+1 {
			into.cold = true // The lost disks may have had it.
		}
	}
	keep(&rows, r.home)
	keep(&rows, r.fallback)
	for place, f := range r.followers {
		if isLog(place) {
			keep(&logs[r.epoch%2], f)
		} else {
			keep(&rows, f)
		}
	}
	for _, f := range r.tails {
		keep(&logs[(r.epoch+1)%2], f)
	}
	d.rows, d.logs = rows, logs
	if int(r.home.cell) != c || d.role.open && s.records[d.role.revision].epoch != r.epoch {
		d.role = role{}
	} else if d.role.open {
		w.assign(s, c, s.records[d.role.revision].followers)
	}
}

// assign gives a home the role of its cell's record.
func (w *world) assign(s *state, c int, last [places]ref) {
	d, r := &s.disks[c], s.known(c)
	before, was := record{followers: last}, d.role.followers
	for place, f := range r.followers {
		var next follower
		switch old := before.placeOf(f); {
		case old >= 0:
			next = was[old]
		case f.id == 0:
		case isLog(place) && !w.keeperStartsNow:
			next = follower{start: d.role.floor, copied: d.role.floor, uncompared: d.rows.cold}
		default:
			next = follower{copied: d.rows.through, uncompared: d.rows.cold}
		}
		d.role.followers[place] = next
	}
	if !r.has(oldKeeper) {
		d.role.changed = 0
	} else if last[oldKeeper] != r.followers[oldKeeper] {
		d.role.changed = d.rows.through
	}
	d.role.revision = d.revision
}

// safe returns the clock up to which every copy that could be promoted has the home's entries.
func (s *state) safe(c int) clock {
	r, known := s.known(c), &s.disks[c].role.followers
	switch {
	case !r.has(standby):
		return 0
	case r.has(incoming):
		return min(known[standby].copied, known[incoming].copied)
	}
	return known[standby].copied
}

func (s *state) serves(c int) bool { return s.disks[c].role.open && !s.disks[c].rows.cold }

func (w *world) write(s *state, c int) {
	if !s.serves(c) || s.known(c).frozen || s.used.writes >= w.bounds.writes {
		return
	}
	rows := &s.disks[c].rows
	s.before[s.used.writes] = rows.writes
	s.used.writes++
	bit := writeSet(1) << (s.used.writes - 1)
	rows.writes, rows.through = rows.writes|bit, s.used.writes
	if s.known(c).epoch == s.latest().epoch {
		s.ofEpoch |= bit
	}
}

// link finds the home that a cell's follower pulls from, and the follower's place there. Each goes by its own record.
func (s *state) link(c int, log bool) (f ref, home, place int) {
	r := s.known(c)
	for p, candidate := range r.followers {
		if candidate.id != 0 && int(candidate.cell) == c && isLog(p) == log {
			f = candidate
		}
	}
	home = int(r.home.cell)
	if !s.disks[home].role.open {
		return f, home, -1
	}
	return f, home, s.known(home).placeOf(f)
}

// pull compares a follower with its home, and fetches entries.
func (w *world) pull(s *state, c int, log, delay bool) {
	f, home, place := s.link(c, log)
	if place < 0 {
		return
	}
	h, st := &s.disks[home], s.held(f)
	known := &h.role.followers[place]
	switch {
	case st.through > h.rows.through: // The home has gone back, and stays closed.
		return
	case h.rows.cold:
		known.uncompared = false
		return
	case st.through < known.copied && st.cold:
		st.wentBack = true
		return
	case st.wentBack || known.lost || place == oldKeeper:
		return
	}
	m := message{follower: f, home: uint8(home), to: h.rows.through}
	m.writes = h.rows.writes &^ upTo(max(known.copied, h.role.floor))
	if log {
		m.floor = max(known.start, s.safe(home))
		if w.trimPastIncoming {
			m.floor = max(m.floor, h.role.followers[standby].copied)
		} else if w.trimWithBacklog {
			m.floor = max(m.floor, h.role.floor)
		} else if w.keeperStartsNow && st.through == 0 {
			m.floor = max(m.floor, known.copied)
		}
	}
	if delay {
		w.holdUp(s, m)
	} else {
		w.receive(s, m)
		st.cold, st.unverified = false, false
	}
}

// confirm tells a home how far a follower has stored.
func (w *world) confirm(s *state, c int, log, delay bool) {
	f, home, place := s.link(c, log)
	if place < 0 || s.held(f).through <= s.disks[home].role.followers[place].copied {
		return
	}
	if r := s.known(c); r.candidate && f == r.followers[keeper] && !w.candidateConfirms { // The home knows nothing of candidates.
		return
	}
	if m := (message{follower: f, home: uint8(home), confirmation: true, to: s.held(f).through}); delay {
		w.holdUp(s, m)
	} else {
		w.receive(s, m)
	}
}

func (w *world) holdUp(s *state, m message) {
	if s.used.delays < w.bounds.delays && s.delayed == (message{}) && (m.confirmation || m.to > s.held(m.follower).through) {
		s.used.delays++
		s.delayed = m
	}
}

func (w *world) deliver(s *state) {
	if m := s.delayed; m != (message{}) {
		s.delayed = message{}
		w.receive(s, m)
	}
}

func (w *world) receive(s *state, m message) {
	if m.confirmation {
		if place := s.known(int(m.home)).placeOf(m.follower); place >= 0 && s.serves(int(m.home)) {
			known := &s.disks[m.home].role.followers[place]
			known.copied = max(known.copied, m.to)
		}
		return
	}
	if r := s.known(int(m.follower.cell)); r.placeOf(m.follower) >= 0 && r.home.cell == m.home {
		st := s.held(m.follower)
		st.floor, st.through = max(st.floor, m.floor), max(st.through, m.to)
		st.writes = (st.writes | m.writes) &^ upTo(st.floor)
	}
}

func (w *world) backfill(s *state, c int) {
	f, home, place := s.link(c, false)
	if place != incoming || !s.serves(home) || s.disks[home].role.followers[place].lost {
		return
	}
	if st, rows := s.held(f), s.disks[home].rows; !st.wentBack && !st.cold {
		st.writes, st.through, st.complete = rows.writes, rows.through, true
	}
}

// slowest returns the place of the follower that holds a home's backlog, or -1. What the standby has, the keeper can skip.
func (s *state) slowest(c int) (place int, floor clock) {
	place, floor = -1, s.disks[c].rows.through
	for p, f := range s.disks[c].role.followers[:oldKeeper] {
		if p == keeper {
			f.copied = max(f.copied, s.safe(c))
		}
		if s.known(c).has(p) && !f.lost && f.copied < floor {
			place, floor = p, f.copied
		}
	}
	return place, floor
}

func (w *world) overflow(s *state, c int) {
	if place, _ := s.slowest(c); place >= 0 && s.serves(c) && s.used.overflows < w.bounds.overflows {
		s.used.overflows++
		s.disks[c].role.followers[place].lost = true
	}
}

// readTail applies one of the last epoch's logs to a promoted copy, to whatever end it has by now.
func (w *world) readTail(s *state, c, i int) {
	d, r := &s.disks[c], s.known(c)
	if int(r.home.cell) != c || d.role.open || r.tails[i].id == 0 || r.retired {
		return
	}
	log := store{unverified: w.candidates}
	if held := s.held(r.tails[i]); held != nil {
		log = *held
	} else if s.disks[r.tails[i].cell].revision >= d.revision {
		return // It has been freed.
	} else if s.used.restores > 0 && s.imageOf == r.tails[i].cell+1 {
		return
	}
	if w.tailAsPolled {
		log.through = min(log.through, s.polled[i])
		log.writes &= upTo(log.through)
	}
	if log.unverified || (log.cold || log.wentBack) && !w.trustColdKeeper || log.floor > d.rows.through && !w.noGapCheck {
		return
	}
	d.rows.writes |= log.writes
	d.rows.through = max(d.rows.through, log.through)
	d.role.read |= 1 << i
}

func (d *disk) hasRead(r *record) bool {
	for i, tail := range r.tails {
		if tail.id != 0 && d.role.read&(1<<i) == 0 {
			return false
		}
	}
	return true
}

// open lets a promoted copy serve, with proof that it has every acknowledged write, or else on an operator's word.
func (w *world) open(s *state, c int, operator bool) {
	d, r := &s.disks[c], s.known(c)
	if int(r.home.cell) != c || d.role.open {
		return
	}
	proven := !d.rows.cold && !d.rows.wentBack || w.trustColdStandby
	proven = proven && (r.retired || d.hasRead(r) || w.noTail) && (!r.fellBack || w.fallbackIsWhole)
	if proven == operator {
		return
	}
	if operator {
		s.excused |= s.acknowledged
	}
	// A copy that was restored may have served in this epoch already. It is then compared with its followers too.
	d.rows.wentBack, d.role = false, role{open: true, floor: d.rows.through, read: d.role.read}
	w.assign(s, c, [places]ref{})
}

// copyDisks takes the image that restore puts back. To do both at once is a power cut.
func (w *world) copyDisks(s *state, c int) {
	if s.imageOf == 0 && w.bounds.restores > 0 {
		s.image, s.imageOf = s.disks[c], uint8(c+1)
	}
}

// restore also has the cell's map confirmed, since a cold cell does nothing before that.
func (w *world) restore(s *state) {
	if s.imageOf == 0 || s.used.restores > 0 {
		return
	}
	c := int(s.imageOf - 1)
	d := &s.disks[c]
	*d, s.image, s.delayed = s.image, disk{}, message{}
	s.used.restores++
	for _, st := range [...]*store{&d.rows, &d.logs[0], &d.logs[1]} {
		st.cold = st.id != 0
	}
	for place := range d.role.followers {
		d.role.followers[place].uncompared = d.role.open && s.known(c).has(place)
	}
	w.learn(s, c, s.used.decisions)
}

// settle does what needs no choice: homes get warm, trim, take any lease that is offered, and acknowledge all that they may.
func (w *world) settle(s *state) {
	for c := range cells {
		d, r := &s.disks[c], s.known(c)
		if !d.role.open || d.rows.cold && !w.warm(d) {
			continue
		}
		known := &d.role.followers
		if _, floor := s.slowest(c); floor > d.role.floor {
			d.role.floor = floor
			for _, f := range known[:keeper] {
				s.gap = s.gap || f.lost && floor > max(f.copied, known[keeper].copied, known[oldKeeper].copied)
			}
		}
		stored := upTo(s.safe(c))
		if r.has(keeper) && !w.keeperNeverCounts {
			stored |= upTo(known[keeper].copied) &^ upTo(known[keeper].start)
		}
		if w.incomingCounts && !r.has(standby) && r.has(incoming) {
			stored |= upTo(known[incoming].copied)
		}
		if s.grantable(c) {
			s.expired = min(s.expired, r.epoch-1)
		}
		if s.expired < r.epoch || w.noLeaseCheck {
			s.acknowledged |= d.rows.writes & stored
		}
	}
}

func (w *world) warm(d *disk) bool {
	for place, f := range d.role.followers {
		if f.uncompared && !(w.compareStandbyOnly && isLog(place)) && !(w.skipOldKeeper && place == oldKeeper) {
			return false
		}
	}
	d.rows.cold = false
	return true
}

// grantable reports whether the directory, or all the copies that a home's role names, would renew its lease. Keepers have no say.
func (s *state) grantable(c int) bool {
	r := s.known(c)
	renews := func(grantor *record) bool { return grantor.epoch == r.epoch && !grantor.fenced }
	all := r.has(standby) || r.has(incoming)
	for _, f := range r.followers[:keeper] {
		if grantor := s.known(int(f.cell)); f.id != 0 {
			all = all && renews(grantor) && grantor.placeOf(f) >= 0
		}
	}
	return all || renews(s.latest())
}
