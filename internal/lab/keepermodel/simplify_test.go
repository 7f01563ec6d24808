package keepermodel

// A view is all that a cell which is not the home takes from a record.
type view struct {
	epoch                     uint8
	home                      ref
	copy, log, tail           uint8
	fallback                  uint8
	fenced, frozen, candidate bool
}

func (r *record) viewOf(c int) (v view) {
	for place, f := range r.followers {
		if r.uses(place, c) && isLog(place) {
			v.log, v.candidate = f.id, place == keeper && r.candidate
		} else if r.uses(place, c) {
			v.copy, v.fenced, v.frozen = f.id, r.fenced, r.frozen
		}
	}
	for _, f := range r.tails {
		if f.id != 0 && int(f.cell) == c {
			v.tail = f.id
		}
	}
	if r.fallback.id != 0 && int(r.fallback.cell) == c {
		v.fallback = r.fallback.id
	}
	if v != (view{}) {
		v.epoch, v.home = r.epoch, r.home
	}
	return v
}

// simplify merges states that no step can tell apart. A cell learns at once a record that changes nothing for it, and
// records that every disk has passed are forgotten.
func (w *world) simplify(s *state) {
	oldest := s.used.decisions
	for c := range cells {
		d := &s.disks[c]
		for d.revision < s.used.decisions {
			r, next := &s.records[d.revision], &s.records[d.revision+1]
			if int(r.home.cell) == c || int(next.home.cell) == c || r.viewOf(c) != next.viewOf(c) {
				break
			}
			d.revision++
		}
		oldest = min(oldest, d.revision)
	}
	if s.imageOf != 0 && s.used.restores == 0 {
		oldest = min(oldest, s.image.revision)
	}
	clear(s.records[:oldest])
}
