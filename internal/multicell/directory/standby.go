package directory

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// protectInTurn finds standbys for the spans that are exposed.
func (d *draft) protectInTurn() {
	exposed := d.spans(func(s fleet.Span) bool { return d.exposed(s) && d.idle(s) })
	slices.SortStableFunc(exposed, func(a, b fleet.Span) int { return cmp.Compare(d.turn(a), d.turn(b)) })
	for _, s := range exposed {
		d.backfillAmong(s, d.alternatives(s))
	}
}

// turn orders the backfills of exposed spans. Those whose writes wait for a standby come first, in classes of size that
// double. No caller waits for an inventory's archive.
func (d *draft) turn(s fleet.Span) int {
	if _, part, _ := inventory.SplitTableName(s.Table); part == inventory.Archive || !d.tableOf(s).WantsKeeper() {
		return math.MaxInt
	}
	return bits.Len(uint(d.cells[s.Home.Cell].spans[s.ID].Ranges))
}

// exposed reports whether a span has no standby, or as good as none.
func (d *draft) exposed(s fleet.Span) bool { return s.Standby == nil || d.Notes[s.ID].Condemned }

// pardon keeps a standby that was written off, once its cell has been failed back and it is
// following again. To replace it would burden the new homes, and it would only have to come back.
// One that has nowhere else to go needs no failback. Otherwise its next outage would pass for the loss that it has outlived.
func (d *draft) pardon(s fleet.Span) {
	if n := d.Notes[s.ID]; !n.Condemned || n.To != "" || s.Standby == nil || s.Phase != fleet.Serving || backfillingAgain(s) {
		return
	}
	c, _ := d.Map.Cell(s.Standby.Cell)
	stays := c.Duty == fleet.Active || s.Incoming == nil && slices.Equal(d.protectors(s), []string{c.Name}) && !d.outOfTouch(s) && d.knowsOfFailover(c.Name, c.Name)
	if st := d.standing(s, *s.Standby); stays && d.live(c.Name) && !d.failingOver(c.Name) && st.ready() {
		d.amend(s, func(n *note) { n.Condemned = false })
		d.put(d.withoutIncoming(s), "kept its standby")
	}
}

// outOfTouch reports whether a span's standby cannot reach its home.
func (d *draft) outOfTouch(s fleet.Span) bool {
	return d.awaitsStandby(s) || d.standing(s, *s.Standby).stream.RenewedAgo >= liveFor
}

// abandoned reports whether a span's standby was written off, and its cell has not been heard of since.
func (d *draft) abandoned(s fleet.Span) bool {
	return s.Standby != nil && d.Notes[s.ID].Condemned && !d.live(s.Standby.Cell) && s.Phase == fleet.Serving && !backfillingAgain(s)
}

// dismissStandby lets the jobs go on without a standby that nothing can replace. No job is accepted while they wait for it.
// Its copy is kept, in case its cell returns and the home does not.
func (d *draft) dismissStandby(s fleet.Span) {
	if s.System() && d.abandoned(s) && d.silence(s.Standby.Cell) >= d.pace.Silence && len(d.protectors(s)) == 0 {
		d.dropStandby(withFallback(keepUntilProven(s, 0)))
	}
}

func (d *draft) dropStandby(s fleet.Span) {
	s.Standby = nil
	d.amend(s, func(n *note) { n.Condemned = false })
	d.put(s, "lost its standby")
}

// protectors returns the cells that may stand by for a span.
func (d *draft) protectors(s fleet.Span) []string { return d.protectorsOf(d.tableOf(s), s.Home.Cell) }

// unwanted reports whether a table has been altered so that a span's standby may be nowhere.
func (d *draft) unwanted(s fleet.Span) bool {
	table := d.tableOf(s)
	if s.Standby == nil || table.Revision == 0 {
		return false
	}
	present, _ := d.Map.Cell(s.Standby.Cell)
	return table.NoStandby || !allowsRegion(table, present.Region) && d.destination(s) == "" && len(d.protectors(s)) == 0
}

// reviewStandby revises a span whose standby has become unwanted, or wanted again, since its last record.
func (d *draft) reviewStandby(s fleet.Span) {
	if s.StandbyLeaving != d.unwanted(s) && s.State() == fleet.Steady {
		d.put(s, "noted whether its standby is leaving")
	}
}

// removeUnwantedStandby waits until the stream is whole, because the standby of a broken one may have writes that its home lacks.
func (d *draft) removeUnwantedStandby(s fleet.Span) {
	if s.StandbyLeaving && d.standing(s, *s.Standby).ready() && !awaitsSuccessor(s) {
		d.dropStandby(s)
	}
}

// replaceStandby moves a standby out of a cell where it no longer belongs.
func (d *draft) replaceStandby(s fleet.Span) {
	if d.misplaced(s) {
		d.backfillAmong(s, d.alternatives(s))
	}
}

// misplaced reports whether a span's standby is in a draining cell or outside its table's regions, or is a
// neighbor when another region would do, and there is somewhere else for it.
func (d *draft) misplaced(s fleet.Span) bool {
	if s.Standby == nil {
		return false
	}
	present, _ := d.Map.Cell(s.Standby.Cell)
	home, _ := d.Map.Cell(s.Home.Cell)
	if present.Duty != fleet.Draining && present.Region != home.Region && allowsRegion(d.tableOf(s), present.Region) {
		return false
	}
	allowed := d.protectors(s)
	return len(allowed) > 0 && !slices.Contains(allowed, present.Name)
}

// alternatives returns the cells in which a span's next standby could be backfilled,
// if there were room.
func (d *draft) alternatives(s fleet.Span) []string {
	return d.usable(s, d.protectors(s))
}

func (d *draft) usable(s fleet.Span, names []string) []string {
	return slices.DeleteFunc(d.onlyLive(names), func(name string) bool {
		return standingByIn(name)(s) || d.failingOver(name) || d.broken(s, name) || d.unseen(name) >= liveFor
	})
}

// backfillAmong waits for room in the best cell, because the second best would
// have to be backfilled away from later.
func (d *draft) backfillAmong(s fleet.Span, candidates []string) {
	if len(candidates) == 0 {
		return
	}
	if len(candidates) > 1 {
		candidates = slices.DeleteFunc(candidates, func(name string) bool { return name == d.Notes[s.ID].Shunned })
	}
	if to := d.leastUsed(s, candidates); d.room(s, to) {
		d.backfill(s, to, d.streamBetween(s, s.Home.Cell, to))
	}
}

// nextStandby returns the cell that will stand by for a span, or "".
func (d *draft) nextStandby(s fleet.Span) string {
	switch {
	case s.Incoming != nil && d.Notes[s.ID].To == "":
		return s.Incoming.Cell
	case s.Standby != nil:
		return s.Standby.Cell
	}
	return ""
}

// leastUsed picks the cell that would inherit the least of a span's table from
// its home, and of those the one that stands by for the least in all.
func (d *draft) leastUsed(s fleet.Span, candidates []string) string {
	siblings, total := map[string]int{}, map[string]float64{}
	for _, other := range d.Map.Spans {
		standby := d.nextStandby(other)
		total[standby] += share(other) / float64(max(d.Sizes[standby], 1))
		if other.Home.Cell == s.Home.Cell && other.Table == s.Table {
			siblings[standby]++
		}
	}
	return slices.MinFunc(candidates, func(a, b string) int {
		return cmp.Or(cmp.Compare(siblings[a], siblings[b]), cmp.Compare(total[a], total[b]))
	})
}

// room reports whether a span may be backfilled in a cell now. Jobs do not wait for data, nor
// an exposed span for one that is spreading or has a later turn. One that is going back waits only for others that are.
// A new table has next to nothing to copy, so it neither waits nor takes room.
func (d *draft) room(of fleet.Span, to string) bool {
	if d.nearlyEmpty(of) {
		return true
	}
	relief, turn := d.homeward(of, to), d.turn(of)
	rival := func(s fleet.Span) bool {
		if s.Incoming == nil || d.nearlyEmpty(s) || s.Lane() != of.Lane() || d.exposed(of) && (d.spreading(s) || d.turn(s) > turn) {
			return false
		}
		return !relief || s.Incoming.Cell == d.Notes[s.ID].Origin
	}
	sending := d.spans(func(s fleet.Span) bool { return rival(s) && s.Home.Cell == of.Home.Cell })
	taking := d.spans(func(s fleet.Span) bool { return rival(s) && s.Incoming.Cell == to })
	return len(sending) < d.pace.Backfills && len(taking) < d.pace.Backfills
}

func (d *draft) backfill(s fleet.Span, to string, stream fleet.StreamID) {
	first := s.Standby == nil && s.Revision.Count() == revisionCreated
	s.Incoming = &fleet.Follower{Copy: d.newCopy(s, to), Stream: stream, Backfill: true, Added: d.nextRevision(s), Replaces: !first}
	s.Incoming.HomeRanges = d.cells[s.Home.Cell].spans[s.ID].Ranges
	if s.Standby != nil && !backfillingAgain(s) { // One that was written off may come back.
		s.Incoming.Candidacy = fleet.Candidate
	}
	d.put(s, "backfilling")
}

func (d *draft) giveUp(s fleet.Span) {
	d.amend(s, func(n *note) { n.To, n.Shunned, n.Setbacks = "", s.Incoming.Cell, n.Setbacks+1 })
	d.put(d.withoutIncoming(s), "backfill given up")
}

// narrows reports whether a span would be left in one region if its incoming copy replaced its working standby. Such a copy
// was made for a move that a restored directory has forgotten, or while the standby was written off.
func (d *draft) narrows(s fleet.Span) bool {
	return s.Incoming != nil && !d.exposed(s) && d.outlivesRegionOf(s, s.Standby.Copy, s.Home) && !d.outlivesRegionOf(s, s.Incoming.Copy, s.Home) &&
		!slices.Contains(d.protectors(s), s.Incoming.Cell)
}

// upgrade makes a backfilled copy the standby. The copies that replace a broken
// stream wait for each other, so that the cell always holds one consistent cut.
func (d *draft) upgrade(s fleet.Span) {
	if d.replacementLags(s) {
		d.withdrawNomination(s)
		return
	}
	group := []fleet.Span{s}
	if backfillingAgain(s) {
		group = d.spans(func(other fleet.Span) bool { return other.Standby != nil && other.Standby.Stream == s.Standby.Stream })
	}
	for _, member := range group {
		if backfillingAgain(member) != backfillingAgain(s) || member.Phase != fleet.Serving || d.touched[member.ID] || !d.standing(member, *member.Incoming).ready() {
			return
		}
	}
	if slices.ContainsFunc(group, d.awaitsComparison) {
		return
	}
	if backfillingAgain(s) && !d.relieve(group) || !d.nominate(s) {
		return
	}
	for _, member := range group {
		member = d.keepReplaced(member)
		standby := due(member.Incoming, false)
		standby.Candidacy = ""
		member.Standby, member.Incoming = nil, nil
		if !d.tableOf(member).NoStandby { // Otherwise it was for a move that a restored directory knows nothing of.
			member = withStandby(member, standby)
		}
		d.amend(member, func(n *note) { n.Condemned, n.Shunned, n.Setbacks = false, "", 0 })
		d.put(member, "backfilled")
	}
}

// nominate has a home depend on its incoming copy, and reports whether it does. Until then the old standby alone may be
// renewing its lease and confirming its writes, and a failover to the new one would neither stop it nor keep those.
func (d *draft) nominate(s fleet.Span) (done bool) {
	switch s.Incoming.Candidacy {
	case fleet.Candidate:
		d.put(withCandidacy(s, fleet.Nominee), "nominated its next standby")
		return false
	case fleet.Nominee: // A count in an earlier revision may be of a nomination that was withdrawn.
		return d.account(s, s.Home.Cell).Revision == s.Revision && d.standing(s, *s.Incoming).CountedIn == s.Revision
	}
	return true
}

// withdrawalSlack is how much further behind a nominee may fall than a copy may be when it is nominated. With none, a lag
// that wavers around the limit would end every nomination before it could take effect.
const withdrawalSlack = 2 * time.Second

// withdrawNomination frees a home from a nominee that has fallen behind. The copy is kept, and may be nominated again.
// A new leader first gives both copies' cells the time to report.
func (d *draft) withdrawNomination(s fleet.Span) {
	if s.Incoming.Candidacy == fleet.Nominee && d.age(s) >= withdrawalSlack && d.trailsStandby(s, withdrawalSlack) {
		d.put(withCandidacy(s, fleet.Candidate), "withdrew the nomination of its next standby")
	}
}

func withCandidacy(s fleet.Span, c fleet.Candidacy) fleet.Span {
	s.Incoming = new(*s.Incoming)
	s.Incoming.Candidacy = c
	return s
}

// replacementSlack is how much further behind than a standby its replacement may be. A stream with nothing to copy
// is up to a second behind, so a smaller difference says nothing. The slack never takes a table beyond a lag limit of a
// second or more.
const replacementSlack = time.Second

// replacementLags reports whether a span's incoming copy is too far behind to replace its standby. Acknowledgments
// have stated that standby's lag, and a lag limit has gone by it, so to delete it would make them false.
// A copy that replaces a broken stream's began after that stream had stopped.
func (d *draft) replacementLags(s fleet.Span) bool {
	if s.Standby == nil || backfillingAgain(s) {
		return false
	}
	uncounted := !s.HasCandidate() && d.standing(s, *s.Incoming).CountedIn == 0
	return uncounted || d.trailsStandby(s, 0)
}

// trailsStandby reports whether an incoming copy is further behind than a replacement may be, by more than a margin.
//
// A standby that does not report may be working all the same, and is taken to be current. Only an operator's
// failover of its cell says otherwise.
func (d *draft) trailsStandby(s fleet.Span, margin time.Duration) bool {
	present := d.standing(s, *s.Standby)
	allowed := replacementSlack
	switch {
	case present.Damaged: // It may lack a write of any age, whatever its stream's lag.
		return false
	case present.heard && present.stream.Lag != kv.LagUnknown:
		allowed += present.stream.Lag
		if limit := d.tableOf(s).LagLimit; limit > 0 {
			allowed = min(allowed, max(limit, present.stream.Lag, replacementSlack))
		}
	case present.stream.Broken || d.Notes[s.ID].Condemned:
		return false
	}
	lag := d.standing(s, *s.Incoming).stream.Lag
	return lag == kv.LagUnknown || lag+d.silence(s.Incoming.Cell) > allowed+margin
}

// catchingUp reports whether a span's next standby is complete, and waits only to be as current as the present one.
func (d *draft) catchingUp(s fleet.Span) bool {
	return s.Incoming != nil && d.Notes[s.ID].To == "" && d.standing(s, *s.Incoming).ready() && d.replacementLags(s)
}

// relieve asks a cell to stop serving reads from the spans' old copies, and reports whether it has.
func (d *draft) relieve(group []fleet.Span) (done bool) {
	done = true
	for _, s := range group {
		done = done && s.Relieved() && d.account(s, s.Standby.Cell).Enacted
		if !s.Relieved() {
			s.Incoming = due(s.Incoming, true)
			d.put(s, "standby relieved")
		}
	}
	return done
}

func due(f *fleet.Follower, is bool) *fleet.Follower {
	changed := *f
	changed.Due = is
	return &changed
}

// backfillingAgain reports whether a span's standby is being replaced in its own cell.
func backfillingAgain(s fleet.Span) bool {
	return s.Incoming != nil && standingByIn(s.Incoming.Cell)(s)
}

// broken reports whether the stream between two cells has yet to be replaced.
func (d *draft) broken(of fleet.Span, to string) bool {
	return slices.ContainsFunc(d.Map.Spans, func(s fleet.Span) bool {
		return s.Home.Cell == of.Home.Cell && s.Lane() == of.Lane() && standingByIn(to)(s) && (backfillingAgain(s) || d.standing(s, *s.Standby).stream.Broken)
	})
}

// reseed starts to replace a standby whose stream is broken. The whole stream
// needs room only once, since none of it is any use without the rest.
func (d *draft) reseed(s fleet.Span) {
	if s.Standby == nil || !d.standing(s, *s.Standby).stream.Broken {
		return
	}
	begun := d.spans(func(other fleet.Span) bool {
		return backfillingAgain(other) && other.Standby.Stream == s.Standby.Stream
	})
	switch {
	case len(begun) > 0: // They wait for this one, and may hold all the room for backfills.
		d.backfill(s, s.Standby.Cell, begun[0].Incoming.Stream)
	case d.misplaced(s) && len(d.alternatives(s)) > 0:
	case d.room(s, s.Standby.Cell):
		d.backfill(s, s.Standby.Cell, d.newStreamID())
	}
}
