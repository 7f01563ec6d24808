package directory

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
)

// evacuate moves a span out of a cell that is not active, or back to the cell
// that it had to leave.
func (d *draft) evacuate(s fleet.Span) {
	if to := d.destination(s); to != "" && d.live(to) {
		d.move(s, to)
	}
}

// sendBack goes ahead of new standbys. A cell that has come back is idle while its new homes may
// be refusing its clients, and the move leaves the span with a standby anyway.
func (d *draft) sendBack(s fleet.Span) {
	if origin := d.Notes[s.ID].Origin; d.homeward(s, origin) && !needsSuccessor(s) {
		d.move(s, origin)
	}
}

// homeward reports whether a cell is the one that a span had to leave, and wants it back.
// One in which its last backfill failed must wait like any other.
func (d *draft) homeward(s fleet.Span, to string) bool {
	n := d.Notes[s.ID]
	return to != "" && to == n.Origin && to != n.Shunned && d.live(to) && d.destination(s) == to
}

// detoured reports whether a span's first standby is being backfilled elsewhere, when it could
// start for home now. Spans turn back one at a time, so that no two count on the same room.
func (d *draft) detoured(s fleet.Span) bool {
	origin := d.Notes[s.ID].Origin
	if s.Standby != nil || s.Incoming == nil || s.Incoming.Cell == origin || needsSuccessor(s) || !d.homeward(s, origin) {
		return false
	}
	return d.room(s, origin) && !d.broken(s, origin) && !d.standing(s, *s.Incoming).ready() && !slices.ContainsFunc(d.Map.Spans, func(other fleet.Span) bool {
		return other.Standby == nil && other.Incoming == nil && other.Lane() == s.Lane() && d.homeward(other, d.Notes[other.ID].Origin) &&
			(other.Home.Cell == s.Home.Cell || d.Notes[other.ID].Origin == origin)
	})
}

// destination returns the cell that a span must move to, or "".
func (d *draft) destination(s fleet.Span) string {
	home, _ := d.Map.Cell(s.Home.Cell)
	origin := d.Notes[s.ID].Origin
	belongs := home.Duty == fleet.Active && suitsHome(d.tableOf(s), home)
	if belongs && origin == "" {
		return ""
	}
	homes := d.homes(d.tableOf(s))
	switch {
	case slices.Contains(homes, origin):
		return origin
	case belongs || len(homes) == 0 || slices.Contains(homes, home.Name):
		return ""
	case s.Standby != nil && slices.Contains(homes, s.Standby.Cell):
		return s.Standby.Cell // It has the data already.
	}
	if live := d.onlyLive(homes); len(live) > 0 {
		homes = live
	}
	if i := slices.Index(homes, d.Notes[s.ID].Shunned); i >= 0 {
		return homes[(i+1)%len(homes)] // A cell may be up and yet unable to take a copy, so each is tried in turn.
	}
	surplus := d.surpluses(s.Table, homes)
	return slices.MinFunc(homes, func(a, b string) int { return cmp.Compare(surplus[a], surplus[b]) })
}

func suitsHome(table fleet.Table, c fleet.Cell) bool {
	return allowsRegion(table, c.Region) && table.Prefers(c)
}

// move starts a span on its way, if it can start now.
func (d *draft) move(s fleet.Span, to string) {
	backfilled := standingByIn(to)(s)
	if !d.sound(s) || !backfilled && (!d.room(s, to) || d.broken(s, to)) || !s.System() && d.holdsItsHomes(to) {
		return
	}
	// Only the present home can free a standby that an adoption set aside, and only once it has another. So the copy
	// becomes that standby first, and the span moves to it afterwards.
	if s.Standby != nil || !needsSuccessor(s) {
		d.amend(s, func(n *note) { n.To, n.Sent = to, d.wall })
	}
	if backfilled {
		d.touched[s.ID] = true
		d.approach(s)
	} else {
		d.backfill(s, to, d.streamBetween(s, s.Home.Cell, to))
	}
}

// sound reports whether a span's standby, if it has one, can keep up with a move.
func (d *draft) sound(s fleet.Span) bool {
	return s.Standby == nil || d.silence(s.Standby.Cell) < d.pace.Silence && !d.standing(s, *s.Standby).stream.Broken &&
		(!d.Notes[s.ID].Condemned || d.live(s.Standby.Cell))
}

// newHome returns the copy that a span is moving to, if the move should go on.
func (d *draft) newHome(s fleet.Span) (fleet.Copy, bool) {
	to := d.Notes[s.ID].To
	for _, f := range s.Followers() {
		if f.Cell == to {
			return f.Copy, d.sound(s) && slices.Contains(d.homes(d.tableOf(s)), to) && (s.System() || !d.holdsItsHomes(to))
		}
	}
	return fleet.Copy{}, false
}

// approach freezes a moving span once the stall will be short.
func (d *draft) approach(s fleet.Span) {
	newHome, wanted := d.newHome(s)
	switch {
	case !wanted && s.Incoming != nil:
		d.giveUp(s)
	case !wanted:
		d.amend(s, func(n *note) { n.To = "" })
	case d.laggard(s) == "" && d.straggler(s, d.allowance(s)) == nil && d.rested(s) && !d.stalled(s, newHome) && !awaitsSuccessor(s) && !d.awaitsLog(s):
		if d.straggler(s, d.pace.Freeze) != nil { // The freeze will need the time that the wait has earned.
			d.amend(s, func(n *note) { n.Setbacks = d.tries(s) })
		}
		s.Phase = fleet.Frozen
		d.put(s, "frozen")
	}
}

// straggler returns a follower that is too far behind for a freeze of some length, or nil. A link
// may never do better than it does, so after a while a longer stall will do.
func (d *draft) straggler(s fleet.Span, allowed time.Duration) *fleet.Follower {
	limit := d.pace.MoveLag
	if d.age(s) >= d.pace.Silence || allowed > d.pace.Freeze {
		limit = max(limit, allowed/2)
	}
	for _, f := range s.Followers() {
		st := d.standing(s, f)
		if !st.ready() || st.stream.Lag < 0 || st.stream.Lag+d.silence(f.Cell) > limit {
			return &f
		}
	}
	return nil
}

// usualTries is how many freezes a span is given before they get any longer.
const usualTries = 3

// tries counts a span's setbacks. A long wait for a chance to freeze is as good as several.
func (d *draft) tries(s fleet.Span) int {
	n := d.Notes[s.ID]
	if waits := int(min(d.age(s), d.wall.Sub(n.Sent)) / (2 * d.pace.Silence)); waits > 0 {
		return max(n.Setbacks, usualTries-1+min(waits, 2))
	}
	return n.Setbacks
}

// allowance returns how long a span may stay frozen. That doubles twice as its tries fail:
// cells that are short of time may never be quicker, and one long stall beats endless short ones.
func (d *draft) allowance(s fleet.Span) time.Duration {
	if tries := d.tries(s); tries >= usualTries {
		return d.pace.Freeze << min(tries+1-usualTries, 2)
	}
	return d.pace.Freeze
}

// stalled reports whether the stream that a span would join has stopped. One of its
// ranges may have no majority, and the span cannot open in its new home without them all.
func (d *draft) stalled(s fleet.Span, newHome fleet.Copy) bool {
	kept := d.bestLeftover(s, newHome).Cell
	return !d.tableOf(s).NoStandby && slices.ContainsFunc(d.Map.Spans, func(other fleet.Span) bool {
		if other.Home.Cell != newHome.Cell || other.Lane() != s.Lane() || !standingByIn(kept)(other) {
			return false
		}
		stream := d.standing(other, *other.Standby).stream
		return !stream.Broken && stream.Lag > liveFor
	})
}

// finishMove opens a new epoch once all of a frozen span's copies are equal.
func (d *draft) finishMove(s fleet.Span) {
	newHome, wanted := d.newHome(s)
	switch {
	case wanted && d.account(s, s.Home.Cell).Drained && d.followersVerified(s):
		d.handOver(s, newHome)
	case !wanted || d.age(s) >= d.allowance(s):
		d.amend(s, func(n *note) { n.Setbacks++ })
		d.resume(s, "move put off")
	}
}

func (d *draft) handOver(s fleet.Span, newHome fleet.Copy) {
	next := d.beginEpoch(s, byMove, newHome)
	next.Inherited = d.account(s, s.Home.Cell).Written
	if !d.tableOf(s).NoStandby {
		kept := d.bestLeftover(s, newHome)
		next = withStandby(next, &fleet.Follower{Copy: kept, Stream: d.streamBetween(s, newHome.Cell, kept.Cell)})
	}
	d.put(next, "moved")
}

// bestLeftover picks the next standby from the copies that a move leaves over. The other is erased, so the only one in another
// region is kept, whatever its cell's duty. If none is where a standby belongs, one serves until it is replaced.
func (d *draft) bestLeftover(s fleet.Span, newHome fleet.Copy) fleet.Copy {
	if s.Standby == nil || s.Standby.Copy == newHome {
		return s.Home
	}
	better := d.outlivesRegionOf(s, s.Standby.Copy, newHome)
	if better == d.outlivesRegionOf(s, s.Home, newHome) {
		better = slices.Contains(d.standbys(d.tableOf(s), newHome.Cell), s.Standby.Cell)
	}
	if better {
		return s.Standby.Copy
	}
	return s.Home
}

// originAfter returns the cell that a span should go back to, once it has left
// its home for another.
func (d *draft) originAfter(s fleet.Span, to string) string {
	origin := d.Notes[s.ID].Origin
	if home, _ := d.Map.Cell(s.Home.Cell); origin == "" && home.Duty != fleet.Active {
		origin = home.Name
	}
	if origin == to {
		return ""
	}
	return origin
}
