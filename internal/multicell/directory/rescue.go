package directory

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// When a home has lost changes to jobs, they move to a copy that has those. A standby takes them with
// no command. A retired copy takes them only at an adoption, because it lacks the jobs that were accepted after it was retired,
// and an operator must be told. See journal/bugs/5720-an-adoption-dropped-jobs-that-a-retired-copy-had.md.

// A rescue records that an adoption of one cell has moved a span of jobs to a retired copy in another, or is moving it.
type rescue struct {
	From string `json:"from"`
	To   string `json:"to"`
}

// A leftHome is the copy that jobs have left for their standby.
type leftHome struct {
	Copy fleet.Copy `json:"copy"`
	Run  uint64     `json:"run"` // The standby's fleet.SpanReport.WarmRun from before the freeze, and so from before its audit.
}

// needsRescue reports whether a span of jobs must move to its standby, because its home has lost changes. A job is
// accepted only once the standby has it, and a standby that is ahead confirms nothing more. So that standby has every
// accepted job, which is not true of the keys of other tables. See journal/bugs/885-jobs-that-a-restored-home-lost.md.
func (d *draft) needsRescue(s fleet.Span) bool {
	return s.System() && s.Standby != nil && d.standbyIsIntact(s) && (d.wentBack(s) || len(d.aheadOfHome(s, *s.Standby)) > 0)
}

// standbyIsIntact reports whether a span's standby is reporting, and knows of no loss of its own.
func (d *draft) standbyIsIntact(s fleet.Span) bool {
	standby := d.standing(s, *s.Standby)
	unchecked := d.Notes[s.ID].HomeChange != 0 && !d.account(s, s.Standby.Cell).Enacted
	return standby.Span == s.ID && !d.standbyWentBack(s) && !unchecked
}

// laterCopy returns the retired copy with the latest confirmed change to a span's jobs, if that is later than any in the home.
// The home has then gone back to before the two parted, so the copy has every accepted job that the home has, unless it has gone back too.
func (d *draft) laterCopy(s fleet.Span) (later fleet.Copy, found bool) {
	latest, reported := d.account(s, s.Home.Cell).LastWrites[s.Home.Table]
	latest = max(latest, 1) // A range that has never been written has that much.
	for _, c := range s.KeptJobCopies(d.lostPromotion(s)) {
		if last := d.account(s, c.Cell).LastWrites[c.Table]; reported && last > latest {
			later, latest, found = c, last, true
		}
	}
	return later, found
}

// lastChange dates the last change to jobs in a copy, as its cell has reported it for the span's present record.
func (d *draft) lastChange(s fleet.Span, c fleet.Copy) kv.Version {
	return max(d.account(s, c.Cell).LastWrites[c.Table], 1) // A range that has never been written has that much.
}

// standbyIsOlder reports whether a span's standby still lacks the change for which a rescue was called off.
// See journal/bugs/5746-jobs-moved-to-an-older-standby.md.
func (d *draft) standbyIsOlder(s fleet.Span) bool {
	return d.account(s, s.Standby.Cell).Enacted && d.lastChange(s, s.Standby.Copy) < min(d.Notes[s.ID].HomeChange, d.lastChange(s, s.Home))
}

// awaitedHolder returns a cell that may keep jobs which a span's home has lost, and has yet to say so, or "". A silent one may
// be about to return, so it counts until an operator has retired it.
func (d *draft) awaitedHolder(s fleet.Span) string {
	if !d.lostPromotion(s) && !d.belowMark(s) {
		return ""
	}
	for _, kept := range s.KeptJobCopies(d.lostPromotion(s)) {
		if c, _ := d.Map.Cell(kept.Cell); !c.Retired && !d.account(s, c.Name).Enacted {
			return c.Name
		}
	}
	return ""
}

func (d *draft) errAwaitsHolder(holder, home string) error {
	c, _ := d.Map.Cell(holder)
	return adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "%s may have accepted jobs that %s has lost, and has yet to report them", holder, home).
		Advise("Wait for %s. To give those jobs up, stop its nodes, run `%s`, and then this again.", holder, fleet.RetireCommand(c))
}

// rescuer returns the copy that can take over a span that is frozen for a rescue. Both cells have then enacted the freeze.
func (d *draft) rescuer(s fleet.Span) (_ fleet.Copy, ready bool) {
	stopped := d.account(s, s.Home.Cell).Enacted
	if s.Standby != nil {
		audited := d.standing(s, *s.Standby).Audited == s.Revision
		return s.Standby.Copy, stopped && audited && d.standbyIsIntact(s) && d.followersVerified(s)
	}
	later, found := d.laterCopy(s)
	return later, stopped && found && d.account(s, later.Cell).Enacted
}

func (d *draft) beginRescue(s fleet.Span) {
	var left leftHome
	if s.Standby != nil { // Nothing checks a retired copy, which may have gone back to the middle of its backfill.
		left = leftHome{Copy: s.Home, Run: d.cells[s.Standby.Cell].spans[s.ID].WarmRun}
	}
	d.amend(s, func(n *note) { n.To, n.Left = "", left })
	s.Phase = fleet.Frozen
	s.HomeBehind = true
	s.Incoming = nil
	d.put(s, "frozen, because its home has lost changes to jobs")
}

// finishRescue makes the rescuer the home. The span is then backfilled like any other that has no standby. The old home is
// kept, because the rescuer may have gone back since its report.
func (d *draft) finishRescue(s fleet.Span) {
	switch home, ready := d.rescuer(s); {
	case ready && s.Standby != nil && d.lastChange(s, home) < d.lastChange(s, s.Home):
		d.amend(s, func(n *note) { n.HomeChange = d.lastChange(s, s.Home) })
		d.resume(s, "move called off, because its standby has gone further back")
	case ready:
		ordered, left := d.Notes[s.ID].Rescue, d.Notes[s.ID].Left
		s.RetiredCopies = append(slices.Clone(s.RetiredCopies), s.NeverCompared(s.Home, s.Epoch))
		s = d.beginEpoch(s, byRescue, home)
		d.amend(s, func(n *note) { n.Rescue, n.Left = ordered, left })
		s.RetiredCopies = slices.DeleteFunc(withoutFallback(s).RetiredCopies, func(r fleet.RetiredCopy) bool { return r.Copy == home })
		d.put(s, "moved to the copy that has its jobs")
	case d.age(s) >= d.pace.Silence:
		d.amend(s, func(n *note) { n.Setbacks, n.Rescue = n.Setbacks+1, rescue{} })
		d.resume(s, "move put off")
	}
}

// freeLeftHome frees a leftHome once the jobs have two copies again, if their new home is open and none of its ranges has
// been cold since before the freeze. Otherwise that copy stays for a salvage. The span must be idle.
// See journal/6203-jobs-keep-their-old-home-until-they-have-two-copies.md.
func (d *draft) freeLeftHome(s fleet.Span) {
	left := d.Notes[s.ID].Left
	if left == (leftHome{}) || s.Standby == nil {
		return
	}
	d.amend(s, func(n *note) { n.Left = leftHome{} })
	i := slices.IndexFunc(s.RetiredCopies, func(r fleet.RetiredCopy) bool { return r.Copy == left.Copy })
	if i >= 0 && d.account(s, s.Home.Cell).WarmRun == left.Run {
		s.RetiredCopies = slices.Delete(slices.Clone(s.RetiredCopies), i, i+1)
		d.put(s, "freed its old home in "+left.Copy.Cell)
	}
}
