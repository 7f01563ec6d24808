package directory

import (
	"cmp"
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
)

// tolerance is how far below its fair share of a table a cell may stay. Every
// step closer costs a split, and spans are never merged.
const tolerance = 0.2

// maxSpansForSplit keeps new cells from filling the map, as maxSpansForNewTable keeps new tables. Beyond it, balancing
// moves only whole spans.
const maxSpansForSplit = 6000

// A chore is one step toward balance.
type chore struct {
	span fleet.Span
	do   func()
	what string
}

// balance takes one step at a time for each table, except that every home may be
// spreading its standbys at once. A region that comes back has many to take.
func (d *draft) balance(table fleet.Table) {
	if c, needed := d.nextChore(table); needed && d.idle(c.span) && (!table.Feed.On() || d.standbyIsPastRecord(c.span)) {
		c.do()
	}
}

// standbyIsPastRecord reports whether a span's standby is current, and has all that came before the span's record. The
// feed's history from before a split stays in the left half. So the halves must keep one standby until that has passed the
// split, or a failover could cut that history at another point than the right half's rows.
func (d *draft) standbyIsPastRecord(s fleet.Span) bool {
	if s.Standby == nil {
		return true
	}
	lag := d.standing(s, *s.Standby).stream.Lag
	return lag >= 0 && lag+d.silence(s.Standby.Cell) <= min(d.age(s)/2, liveFor)
}

// nextChore returns nothing while a table is changing, or a cell that it could
// use is down: that is no time for copying that can wait.
func (d *draft) nextChore(table fleet.Table) (chore, bool) {
	if table.Shards > 0 {
		return d.separateShards(table)
	}
	spans, homes := d.spans(ofTable(table.Name)), d.homes(table)
	unsteady := func(s fleet.Span) bool {
		// With a span outside the homes, all of them could be short of their shares.
		return d.busy(s) && !d.spreading(s) || d.touched[s.ID] || d.destination(s) != "" || !slices.Contains(homes, s.Home.Cell)
	}
	if isAway(d.Map, table, homes) || len(d.onlyLive(homes)) < len(homes) || slices.ContainsFunc(spans, unsteady) {
		return chore{}, false
	}
	still := !slices.ContainsFunc(spans, d.busy)
	if c, needed := d.shareOutWithJobShards(table, homes); needed {
		return c, still
	}
	for _, home := range homes {
		own := slices.DeleteFunc(slices.Clone(spans), func(s fleet.Span) bool { return s.Home.Cell != home })
		if c, needed := d.spreadOut(own, d.standbys(table, home)); needed && !slices.ContainsFunc(own, d.busy) {
			return c, true
		}
	}
	c, needed := d.levelStandbys(table, homes)
	return c, needed && still
}

// spreading reports whether a span that has a good standby is being given another.
func (d *draft) spreading(s fleet.Span) bool {
	return s.Phase == fleet.Serving && s.Incoming != nil && d.Notes[s.ID].To == "" && !d.exposed(s) && !backfillingAgain(s)
}

// surpluses returns how much more than its fair share of a table each home will have.
func (d *draft) surpluses(table string, homes []string) map[string]float64 {
	surplus := d.fairShares(table, homes)
	for _, name := range homes {
		surplus[name] = -surplus[name]
	}
	for _, s := range d.spans(ofTable(table)) {
		surplus[cmp.Or(d.Notes[s.ID].To, s.Home.Cell)] += share(s)
	}
	return surplus
}

// short reports whether a cell is a home that should be given more of a table.
func (d *draft) short(table string, homes []string, cellName string) bool {
	return d.surpluses(table, homes)[cellName] < -tolerance*d.fairShares(table, homes)[cellName]
}

func shortOf(cellName, table string) string {
	return cellName + " has less than its share of table " + table
}

// shareOut moves a span from the richest home to the poorest. A span of about
// half the gap between them narrows it most, and one as wide only turns it round.
func (d *draft) shareOut(table fleet.Table, homes []string) (chore, bool) {
	fair, surplus := d.fairShares(table.Name, homes), d.surpluses(table.Name, homes)
	poor := slices.MinFunc(homes, func(a, b string) int { return cmp.Compare(surplus[a]/fair[a], surplus[b]/fair[b]) })
	rich := slices.MaxFunc(homes, func(a, b string) int { return cmp.Compare(surplus[a], surplus[b]) })
	offered := d.spans(func(s fleet.Span) bool { return s.Table == table.Name && s.Home.Cell == rich })
	if !d.short(table.Name, homes, poor) || len(offered) == 0 {
		return chore{}, false
	}
	slices.SortStableFunc(offered, byShare)
	narrowest, what := offered[0], shortOf(poor, table.Name)
	owned := slices.Clone(offered)
	offered = slices.DeleteFunc(offered, func(s fleet.Span) bool {
		return share(s) > 0.6*(surplus[rich]-surplus[poor]) || holdsAllJobShards(s, owned)
	})
	if len(offered) == 0 {
		return chore{narrowest, func() { d.split(narrowest) }, what}, len(d.Map.Spans) < maxSpansForSplit
	}
	s := offered[len(offered)-1]
	if i := slices.IndexFunc(offered, standingByIn(poor)); i >= 0 {
		s = offered[i] // It has the data already.
	}
	return chore{s, func() { d.move(s, poor) }, what}, true
}

func byShare(a, b fleet.Span) int { return cmp.Compare(share(a), share(b)) }

// spreadOut sees to it that one home's spans of a table use many standbys, and
// use them evenly, so that a lost cell lands in thin slices.
func (d *draft) spreadOut(own []fleet.Span, standbys []string) (chore, bool) {
	if len(own) == 0 || len(d.onlyLive(standbys)) < len(standbys) {
		return chore{}, false
	}
	what := own[0].Home.Cell + " uses too few standbys for table " + own[0].Table
	if len(own) < min(len(standbys), d.pace.Spread) && len(d.Map.Spans) < maxSpansForSplit {
		widest := slices.MaxFunc(own, byShare)
		return chore{widest, func() { d.split(widest) }, what}, true
	}
	uses := map[string]int{}
	for _, s := range own {
		uses[d.nextStandby(s)]++
	}
	for _, s := range own {
		if present := d.nextStandby(s); present != "" && slices.ContainsFunc(standbys, func(name string) bool { return uses[name] < uses[present]-1 }) {
			better := slices.DeleteFunc(d.alternatives(s), func(name string) bool { return uses[name] >= uses[present]-1 })
			return chore{s, func() { d.backfillAmong(s, better) }, what}, true
		}
	}
	return chore{}, false
}

// levelStandbys gives standbys to a home with under half its share of them, as one
// has that came after the others were content. Each comes from a cell that is left
// with more, and from a home that has no other there, so spreadOut never undoes it.
func (d *draft) levelStandbys(table fleet.Table, homes []string) (chore, bool) {
	spans, fair, held := d.spans(ofTable(table.Name)), d.fairShares(table.Name, homes), map[string]float64{}
	used := map[[2]string]bool{}
	for _, s := range spans {
		held[d.nextStandby(s)] += share(s)
		used[[2]string{s.Home.Cell, d.nextStandby(s)}] = true
	}
	for _, poor := range homes {
		for _, s := range spans {
			rich := d.nextStandby(s)
			if held[poor] >= fair[poor]/2 || used[[2]string{s.Home.Cell, poor}] || fair[rich] == 0 {
				continue
			}
			if (held[rich]-share(s))/fair[rich] >= (held[poor]+share(s))/fair[poor] && slices.Contains(d.alternatives(s), poor) {
				return chore{s, func() { d.backfillAmong(s, []string{poor}) }, poor + " stands by for too little of table " + table.Name}, true
			}
		}
	}
	return chore{}, false
}
