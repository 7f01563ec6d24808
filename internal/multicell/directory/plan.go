package directory

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/release"
)

// plan makes every change that the directory makes unasked. What is under way
// comes first, and then new work, the most urgent first, since backfills are few.
func (d *draft) plan() {
	if !d.informed() {
		return
	}
	if d.hasBegun() {
		d.recordProtocol(release.Own().Active)
	}
	d.allCellsInOrder = d.cellsAreInOrder()
	defer func() { d.allCellsInOrder = false }()
	d.beginShards()
	d.setAside()
	d.each(d.keepers().setAside)
	d.each(d.giveUpFreedCopies)
	d.each(d.pardon)
	d.each(d.settleReplaced)
	d.each(d.noteBackfillWork)
	d.each(d.advance)
	d.each(d.keepers().tend)
	d.outrankPredecessor()
	d.pinShards()
	d.finishDrops()
	d.openSharedTables()
	d.each(d.restoreLagLimit)
	d.each(d.reviewStandby)
	d.eachIdle(d.freeLeftHome)
	d.eachIdle(d.removeUnwantedStandby)
	d.eachIdle(d.sendBack)
	d.protectInTurn()
	d.eachIdle(d.dismissStandby)
	d.eachIdle(d.releaseLastCell)
	d.eachIdle(d.reseed)
	d.eachIdle(d.evacuate)
	d.eachIdle(d.replaceStandby)
	d.each(d.noteHomeAlone) // Any other revision does as well, so it delays no backfill.
	if d.lacksJobs() {
		_ = d.ensureTable(jobsTable) // Status says what it waits for.
	}
	if d.now-d.grown < d.pace.Settle {
		return
	}
	if d.hasBegun() {
		_ = d.createTable(defaultTable) // Status says what it waits for.
	}
	addMissingParts(d)
	for _, table := range d.Map.Tables {
		d.balance(table)
	}
}

// each offers a rule every span that may be changed, and has not been yet.
func (d *draft) each(rule func(fleet.Span)) {
	for i := range d.Map.Spans {
		if s := d.Map.Spans[i]; d.mayChange(s) {
			rule(s)
		}
	}
}

func (d *draft) mayChange(s fleet.Span) bool {
	if d.allCellsInOrder {
		return !d.touched[s.ID]
	}
	return !d.touched[s.ID] && d.mayRevise(s) && d.Confirmed[s.Home.Cell] && !d.failingOver(s.Home.Cell) && !d.joining(s)
}

// cellsAreInOrder reports whether no cell gives mayChange a reason to refuse, as is usual.
func (d *draft) cellsAreInOrder() bool {
	return len(d.Failovers) == 0 && !slices.ContainsFunc(d.Map.Cells, func(c fleet.Cell) bool { return !d.Confirmed[c.Name] || c.Joining })
}

func (d *draft) eachIdle(rule func(fleet.Span)) {
	d.each(func(s fleet.Span) {
		if d.idle(s) {
			rule(s)
		}
	})
}

// idle reports whether something new may begin.
func (d *draft) idle(s fleet.Span) bool {
	return d.mayChange(s) && !d.busy(s) && d.laggard(s) == "" && d.rested(s) && !d.closed(s)
}

func (d *draft) busy(s fleet.Span) bool {
	return s.State() != fleet.Steady || s.Incoming != nil || d.Notes[s.ID].To != ""
}

// laggard returns a cell that has yet to enact a span's record, or "". A standby
// that has been written off is not waited for.
func (d *draft) laggard(s fleet.Span) string {
	if !d.account(s, s.Home.Cell).Enacted {
		return s.Home.Cell
	}
	if s.Standby != nil && !d.Notes[s.ID].Condemned && !d.account(s, s.Standby.Cell).Enacted {
		return s.Standby.Cell
	}
	return ""
}

func (d *draft) rested(s fleet.Span) bool {
	setbacks := d.Notes[s.ID].Setbacks
	return setbacks == 0 || d.age(s) >= d.pace.Rest<<min(setbacks-1, 4)
}

// advance takes what a span has begun one step further.
func (d *draft) advance(s fleet.Span) {
	switch s.State() {
	case fleet.FailingOver: // For a failover that a restored directory knows nothing of.
		d.resume(s, "failover called off")
	case fleet.Adopting:
		if !d.needsWitness(d.Notes[s.ID].OthersStopped) {
			d.openAdopted(s)
		}
	case fleet.Rescuing:
		d.finishRescue(s)
	case fleet.Reinstating:
		d.finishReinstatement(s)
	case fleet.Moving:
		d.finishMove(s)
	case fleet.Promoted:
		d.recordCuts(s)
	case fleet.Steady:
		d.advanceSteady(s)
	}
}

// advanceSteady first reopens a closed home, and otherwise goes on with a backfill or a move.
func (d *draft) advanceSteady(s fleet.Span) {
	switch {
	case d.hasFalseCut(s):
		d.put(withoutCut(s), "has lost writes that its old home had copied to it")
	case d.laterHome(s) >= 0:
		d.beginReinstatement(s)
	case d.needsRescue(s):
		if d.rested(s) {
			d.beginRescue(s)
		}
	case d.opensUnasked(s):
		lost := "standby"
		if d.keepers().outlived(s) {
			lost = "keeper"
		}
		d.adoptHome(s, d.Notes[s.ID].OthersStopped, "adopted as it is, because its "+lost+" was failed over")
	case s.Incoming != nil && d.hopeless(s):
		d.giveUp(s)
	case d.Notes[s.ID].To != "":
		d.approach(s)
	case d.detoured(s), d.narrows(s):
		d.put(d.withoutIncoming(s), "backfill called off")
	case s.Incoming != nil:
		d.upgrade(s)
	}
}

func (d *draft) resume(s fleet.Span, what string) {
	s.Phase, s.HomeBehind = fleet.Serving, false
	d.put(s, what)
}

// withDoubtedCuts returns a span whose home may lack writes from before the cuts that have been recorded so far. A home that was
// set aside is doubted too, because it may have the only copy of earlier epochs' writes. And no figure that the home has given frees a copy.
// See journal/bugs/5401-a-cut-off-outlived-the-disks-that-it-described.md.
func withDoubtedCuts(s fleet.Span) fleet.Span {
	s.WentBackIn = s.Epoch
	s.RetiredCopies = slices.Clone(s.RetiredCopies)
	for i, r := range s.RetiredCopies {
		s.RetiredCopies[i].Doubted = r.Failover != 0 && r.CutKnown || r.Stray && (r.Uncertain || !r.Ahead) || r.Overtook
		s.RetiredCopies[i].Certain = r.Unchecked != 0 && !r.Provisional
	}
	return s
}

// recordCuts writes down where a new home's history parts from each old home's.
func (d *draft) recordCuts(s fleet.Span) {
	home, news := d.account(s, s.Home.Cell), false
	if len(s.Tails()) > 0 && !home.Enacted { // Only a home that is open proves that it has what the logs have.
		return
	}
	s.RetiredCopies = slices.Clone(s.RetiredCopies)
	for i, r := range s.RetiredCopies {
		if cut, reported := home.Cuts[r.Epoch]; reported && !r.CutKnown {
			if r.Uncertain { // The new home was promoted without an audit.
				cut = fleet.Cut{Uncertain: true}
			}
			if r.WithCut(cut).Left() == fleet.LeftGap {
				s = withDoubtedCuts(s)
			}
			s.RetiredCopies[i], news = s.RetiredCopies[i].WithCut(cut), true
			if s.RetiredCopies[i].Keepers = nil; cut.Uncertain || d.closed(s) {
				s = withRetiredLogs(s, r.Keepers, r.Epoch)
			}
			if !d.lostPromotion(s) {
				s.NoteCut(s.RetiredCopies[i])
			}
		}
	}
	if news {
		d.put(s, "cut recorded")
	}
}
