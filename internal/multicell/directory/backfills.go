package directory

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// hopeless reports whether an incoming copy should be given up.
func (d *draft) hopeless(s fleet.Span) bool {
	st := d.standing(s, *s.Incoming)
	if st.Lost || st.stream.Broken {
		return true
	}
	unlinked := min(st.stream.RenewedAgo, d.age(s)) // The home asks every follower, every second.
	paused := max(unlinked, d.unseen(s.Incoming.Cell), d.silence(s.Home.Cell))
	if !d.placed(s, s.Incoming.Cell) && d.live(s.Incoming.Cell) {
		paused = max(paused, d.age(s))
	}
	return paused >= d.pace.Silence && !d.worthWaitingFor(s, paused)
}

// leastWaitInSilences makes a paused backfill outlast the restart of a cell, however little it has done.
const leastWaitInSilences = 4

// worthWaitingFor reports whether a backfill that has paused for a long time should still be kept, to go on later.
//
// The home keeps a backlog for its incoming copy, and may need it for every write that waits, for its standby's renewals,
// and to reopen when it is cold. So the copy is kept only while the span has no working standby.
// If another cell could take its place, it is kept for as long as its work would take to repeat.
// That never costs more than twice the better choice.
func (d *draft) worthWaitingFor(s fleet.Span, paused time.Duration) bool {
	work := d.Notes[s.ID].Backfilled
	home := d.account(s, s.Home.Cell)
	keepsHomeClosed := home.WaitsFor == s.Incoming.Table && home.Waited >= d.pace.Silence
	standbyWorks := s.Standby != nil && (!d.exposed(s) || d.standing(s, *s.Standby).ready() && !d.outOfTouch(s))
	holdsNothingUp := (!standbyWorks || backfillingAgain(s)) && !keepsHomeClosed
	if work.Copy != s.Incoming.Table || s.System() || !holdsNothingUp {
		return false
	}
	hasAlternative := slices.ContainsFunc(d.alternatives(s), func(name string) bool { return name != s.Incoming.Cell })
	return backfillingAgain(s) || !hasAlternative || paused < max(leastWaitInSilences*d.pace.Silence, work.Took)
}

// backfillWork is about how long it would take to bring another copy as far as an incoming one has come.
type backfillWork struct {
	Copy keyspace.TableID `json:"copy"`
	Took time.Duration    `json:"took_ns"`
}

// noteBackfillWork keeps note.Backfilled up to date. It stores twice the estimate, so that it seldom has to.
func (d *draft) noteBackfillWork(s fleet.Span) {
	noted := d.Notes[s.ID].Backfilled
	if s.Incoming == nil || s.Incoming.Table != noted.Copy {
		noted = backfillWork{}
	}
	if s.Incoming != nil {
		if st := d.standing(s, *s.Incoming); st.Backfilled < 1 {
			if took := time.Duration(float64(st.TimeLeft) * st.Backfilled / (1 - st.Backfilled)); min(took, d.age(s)) > noted.Took {
				noted = backfillWork{Copy: s.Incoming.Table, Took: 2 * min(took, d.age(s))}
			}
		}
	}
	if noted != d.Notes[s.ID].Backfilled {
		d.amend(s, func(n *note) { n.Backfilled = noted })
	}
}

// describeBackfills lists the backfills of users' tables that are under way.
func (d *draft) describeBackfills() (backfills []adminapi.BackfillStatus) {
	for _, s := range d.spans(func(s fleet.Span) bool { return s.Incoming != nil && s.Incoming.Backfill && !s.System() }) {
		b := adminapi.BackfillStatus{Span: uint64(s.ID), Table: s.Table, Home: s.Home.Cell, Standby: s.Incoming.Cell}
		if st := d.standing(s, *s.Incoming); st.heard {
			b.Done = &st.Backfilled
			if st.TimeLeft > 0 || st.Backfilled == 1 {
				b.TimeLeft = new(adminapi.MillisOf(st.TimeLeft))
			}
		}
		backfills = append(backfills, b)
	}
	return backfills
}
