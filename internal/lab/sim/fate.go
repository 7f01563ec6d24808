package sim

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A fate is to a fleet what a nemesis is to a cell.
type fate struct {
	*globe
	blows    []blow
	longest  time.Duration
	troubled map[*site]bool // Each cell suffers one fault of its own at a time.
	backups  []backup
	trap     float64 // The chance that a change of a span costs one of its cells a fault.
	epochs   map[fleet.SpanID]fleet.Epoch
	over     bool
}

// A blow strikes at or around a cell.
type blow func(*fate, *site)

var (
	cellBlows = []blow{(*fate).storm, (*fate).storm, (*fate).killAll, (*fate).pauseAll, (*fate).blackOut, (*fate).killCellLeader, (*fate).killLeader}
	blows     = append([]blow{
		(*fate).isolate, (*fate).cutPair, (*fate).cutOneWay, (*fate).cutFromDirectory, (*fate).narrow, (*fate).slow,
		(*fate).stepClocks, (*fate).jumpClock, (*fate).splitRange, (*fate).splitRange, (*fate).destroy,
		(*fate).hitDirectory, (*fate).hitDirectory, (*fate).restoreDirectory, (*fate).loseRegion,
		(*fate).loseMetadataMajority, (*fate).loseMetadataMajority, (*fate).cutOneLink,
		(*fate).failOver, (*fate).splitBrain, (*fate).splitBrain, (*fate).drain, (*fate).drain, (*fate).failBack, (*fate).failBack,
	}, cellBlows...)
)

func tempt(g *globe) *fate {
	g.slowSteps = true
	f := &fate{globe: g, troubled: map[*site]bool{}, epochs: map[fleet.SpanID]fleet.Epoch{}}
	f.longest, f.trap = pick(g.dice, 2*time.Second, 8*time.Second, 20*time.Second), pick(g.dice, 0, 0.05, 0.3)
	share := pick(g.dice, 0.2, 0.5, 1)
	for len(f.blows) < 3 {
		f.blows = slices.DeleteFunc(slices.Clone(blows), func(blow) bool { return !g.chance(share) })
	}
	if g.settings.cell.nodes >= largeCellNodes { // Few fleets have cells so large, so each is put to use.
		f.blows = append(f.blows, (*fate).loseMetadataMajority, (*fate).loseMetadataMajority)
	}
	g.routes.unruliness, g.learned = g.settings.unruliness, f.spring
	for range g.settings.newcomers {
		f.within(time.Second, turmoil/2, func() {
			g.note(cellAdded, nil)
			g.addCell()
		})
	}
	f.often(pick(g.dice, time.Second, 2*time.Second, 4*time.Second), func() { pick(g.dice, f.blows...)(f, pick(g.dice, g.survivors()...)) })
	f.often(4*time.Second, func() {
		if !f.troubled[g.directory] && g.directory.established() && g.directory.sound() {
			f.backups = append(f.backups, g.directory.backUp())
		}
	})
	f.often(2*time.Second, func() { g.operator.command(directory.MethodOverview, nil) })
	return f
}

func (f *fate) often(mean time.Duration, event func()) {
	f.every(mean, func() bool {
		if !f.over {
			event()
		}
		return !f.over
	})
}

func (f *fate) within(least, most time.Duration, event func()) {
	f.after(f.between(least, most), func() {
		if !f.over {
			event()
		}
	})
}

func (f *fate) eventually(undo func()) { f.within(100*ms, f.longest, undo) }

// spring strikes a span's home, a follower or the directory, just as the span changes.
func (f *fate) spring(s fleet.Span) {
	moved := s.Epoch > f.epochs[s.ID] && s.Epoch > 1 && s.Standby != nil && !s.Standby.Backfill
	if moved && !f.over && f.routes.detained == nil && f.chance(2*f.trap) {
		f.strand(s)
	}
	if f.epochs[s.ID] = s.Epoch; !f.chance(f.trap) {
		return
	}
	victim := pick(f.dice, f.directory, f.site(s.Home.Cell), f.site(pick(f.dice, s.Copies()...).Cell))
	f.within(0, 4*f.settings.farDelay, func() {
		f.note(struckInMidChange, nil)
		pick(f.dice, (*fate).killAll, (*fate).killCellLeader, (*fate).blackOut, (*fate).pauseAll, (*fate).isolate, (*fate).forgetChange)(f, victim)
	})
}

// strand fails over a span's new home, while the standby is slow to take the span in.
func (f *fate) strand(s fleet.Span) {
	f.routes.detained = func(p *rangeCall) bool { return p.cmd.Table == s.Standby.Table }
	f.within(300*ms, 1200*ms, func() {
		f.routes.detained = nil
		f.isolate(f.site(s.Home.Cell))
		f.splitBrain(f.site(s.Home.Cell))
	})
}

// trouble does something to a cell that has been left in peace, and later heals it.
func (f *fate) trouble(s *site, what Happening, how func()) {
	f.troubleUntil(f.eventually, s, what, how)
}

// troubleUntil is trouble for a fault that chooses its own length: schedule is given the healing.
func (f *fate) troubleUntil(schedule func(heal func()), s *site, what Happening, how func()) {
	if f.troubled[s] || s.destroyed || !s.established() {
		return
	}
	f.tracef(nil, "trouble in %s", s.name)
	f.note(what, nil)
	f.troubled[s] = true
	how()
	schedule(func() {
		f.troubled[s] = false
		s.calm()
	})
}

// established reports whether a cell has outgrown its founder.
func (s *site) established() bool {
	group := s.ranges.byID[cell.GroupRange]
	return group != nil && len(s.latest.Group().With(cell.Voter)) >= 3
}

// calm ends a cell's own faults.
func (s *site) calm() {
	if s.nemesis != nil {
		s.nemesis.over, s.nemesis = true, nil
	}
	s.heal()
	s.metadataLostAt = 0
	s.every(200*ms, func() bool {
		draining := slices.IndexFunc(s.latest.Nodes, func(n cell.Node) bool { return n.Draining })
		if draining >= 0 {
			s.drain(s.machines[draining], true)
		}
		return draining >= 0 && s.nemesis == nil && !s.destroyed
	})
}

// storm lets loose all that can happen to a cell that stands alone.
func (f *fate) storm(s *site) {
	f.trouble(s, cellStormed, func() {
		s.buryRanges()
		s.nemesis = unleash(s)
		f.ambush = func(what Happening, m *machine) {
			if n := m.site.nemesis; n != nil {
				n.spring(what, m)
			}
		}
	})
}

func (s *site) each(do func(*machine)) {
	for _, m := range s.machines {
		do(m)
	}
}

func (f *fate) killAll(s *site)  { f.trouble(s, cellKilled, func() { s.each((*machine).kill) }) }
func (f *fate) pauseAll(s *site) { f.trouble(s, cellPaused, func() { s.each((*machine).pause) }) }
func (f *fate) blackOut(s *site) { f.trouble(s, cellDarkened, func() { s.each((*machine).cutPower) }) }

// cellLeader returns the machine of the cell's span manager, or of the directory.
func (s *site) cellLeader() *machine { return s.leaderOf(s.ranges.byID[cell.GroupRange]) }

func (s *site) leaderOf(h *history) *machine {
	if h == nil || h.leader == 0 {
		return s.anyMachine()
	}
	return s.machine(h.leader)
}

func (f *fate) killCellLeader(s *site) { f.depose(s, s.cellLeader()) }

func (f *fate) killLeader(s *site) {
	if len(s.ranges.all) > 0 {
		f.depose(s, s.leaderOf(pick(f.dice, s.ranges.all...)))
	}
}

func (f *fate) depose(s *site, m *machine) {
	f.trouble(s, leaderDeposed, pick(f.dice, m.kill, m.cutPower, m.pause, func() { s.network.isolate(m) }))
}

func (f *fate) hitDirectory(*site) {
	f.note(directoryHit, nil)
	pick(f.dice, cellBlows...)(f, f.directory)
}

// loseRegion cuts the power of a cell and of the directory's machines in its region. It then
// kills or restarts one more of the directory's machines, and fails the cell over.
func (f *fate) loseRegion(s *site) {
	f.blackOut(s)
	f.trouble(f.directory, regionLost, func() {
		lost := f.directoryIn(s.region)
		for _, m := range lost {
			m.cutPower()
		}
		other := pick(f.dice, f.directory.besides(lost...)...)
		f.within(0, 100*ms, func() {
			if !f.troubled[f.directory] {
				return // It has been healed already.
			}
			other.kill()
			if f.chance(0.5) {
				other.start()
			}
		})
	})
	f.within(0, 2*time.Second, func() { f.failOver(s) })
}

func (f *fate) restoreDirectory(*site) {
	if len(f.backups) > 0 {
		f.trouble(f.directory, directoryRestored, func() { f.directory.restore(pick(f.dice, f.backups...)) })
	}
}

// forgetChange restores the directory while a cell that may alone know better is cut off.
func (f *fate) forgetChange(*site) {
	s := pick(f.dice, f.survivors()...)
	f.isolate(s)
	f.restoreDirectory(s)
}

func (f *fate) cut(routes []*route) {
	f.note(routesCut, nil)
	f.routes.cut(routes)
	f.eventually(func() { f.routes.mend(routes) })
}

func (f *fate) isolate(s *site)          { f.cut(f.routes.bothWays(s, f.sites()...)) }
func (f *fate) cutPair(s *site)          { f.cut(f.routes.bothWays(s, pick(f.dice, f.cells...))) }
func (f *fate) cutFromDirectory(s *site) { f.cut(f.routes.bothWays(s, f.directory)) }

func (f *fate) cutOneWay(s *site) {
	senders, receivers := []*site{s}, pick(f.dice, f.sites(), []*site{pick(f.dice, f.sites()...)})
	if f.chance(0.5) {
		senders, receivers = receivers, senders
	}
	f.cut(f.routes.linking(senders, receivers))
}

func (f *fate) narrow(s *site) {
	f.note(routeNarrowed, nil)
	for _, r := range f.routes.linking([]*site{s}, pick(f.dice, f.cells, []*site{pick(f.dice, f.cells...)})) {
		r.rate = pick(f.dice, 4<<10, 16<<10)
		r.queue = pick(f.dice, 0, 6*time.Second)
		f.eventually(func() { r.rate, r.queue = 0, 0 })
	}
}

func (f *fate) slow(s *site) {
	f.note(routeSlowed, nil)
	for _, r := range f.routes.bothWays(s, pick(f.dice, f.sites()...)) {
		r.delay = f.around(50*ms, 2*time.Second)
		f.eventually(func() { r.delay = 0 })
	}
}

func (f *fate) stepClocks(s *site) {
	f.note(clocksStepped, nil)
	s = pick(f.dice, s, s, s, f.directory)
	skew := pick[time.Duration](f.dice, -1, 1) * f.around(50*ms, time.Minute)
	stepped := pick(f.dice, s.machines, []*machine{s.anyMachine()})
	for _, m := range stepped {
		m.stepClock(skew)
		f.eventually(func() { m.stepClock(0); s.unwitnessed = false })
	}

	// The other cells would refute every step, so something makes a cell's time follow half of them.
	switch {
	case len(stepped) == 1 || skew%2 != 0:
	case skew < 0:
		s.unwitnessed = true
	default:
		f.after(time.Second, func() {
			if up := s.those((*machine).up); len(up) > 0 {
				p := up[0].process
				p.post(func() { p.host.AcceptTime() })
			}
		})
	}
}

func (f *fate) splitRange(s *site) {
	if s.buryRanges(); len(s.ranges.all) > 1 {
		h := pick(f.dice, s.ranges.all[1:]...)
		f.note(copySplit, nil)
		newMeddler(s).split(h, h.Bounds.Middle())
	}
}

func (f *fate) failOver(s *site) {
	req := adminapi.FailoverRequest{
		Cell: s.name, MaxLoss: pick(f.dice, 5*time.Second, 10*time.Second, 12*time.Second, 20*time.Second, anyLoss),
		Partial: f.chance(0.5) || slices.ContainsFunc(f.settings.tables, isBare), DryRun: f.chance(0.1), AcceptUnknown: f.chance(0.1),
	}
	for range pick(f.dice, 1, 1, 2, 3) {
		f.within(0, pick(f.dice, 0, 100*ms, 12*time.Second), func() { f.operator.failOver(req, func(adminapi.Failover, error) {}) })
	}
	// An operator whose reply was lost asks again, after the failover has had the time to end.
	f.within(11*time.Second, 16*time.Second, func() {
		if c, _ := f.chronicle.Map.Cell(s.name); c.Duty == fleet.Failed {
			f.operator.failOver(req, func(adminapi.Failover, error) {})
		}
	})
}

func isBare(table adminapi.TableSpec) bool { return table.NoStandby }

// splitBrain fails over a home that is alive, and has its own shoppers.
func (f *fate) splitBrain(s *site) {
	routes := f.routes.cut(f.routes.bothWays(s, f.cells...))
	f.within(0, pick(f.dice, 0, 6*time.Second), func() {
		routes = append(routes, f.routes.cut(f.routes.bothWays(s, f.directory))...)
		f.within(0, 2*time.Second, func() { f.failOver(s) })
		f.within(10*time.Second, 18*time.Second, func() { f.routes.mend(routes) })
	})
}

// destroy ends a cell for good, if it is the first and all it has is elsewhere too.
func (f *fate) destroy(s *site) {
	exposed := func(span fleet.Span) bool {
		return span.Standby == nil || span.Phase == fleet.Fenced || len(span.RetiredCopies) > 0
	}
	if len(f.survivors()) < max(3, len(f.cells)) || f.operator.failing > 0 || slices.ContainsFunc(f.chronicle.Map.Spans, exposed) {
		return
	}
	if _, registered := f.chronicle.Map.Cell(s.name); registered {
		s.destroy()
		f.within(0, 10*time.Second, func() { f.failOver(s) })
	}
}

func (f *fate) drain(s *site) {
	f.operator.command(directory.MethodDrain, adminapi.CellRequest{Cell: s.name})
	f.within(3*time.Second, 20*time.Second, func() { f.failBack(s) })
}

func (f *fate) failBack(*site) {
	for _, c := range f.chronicle.Map.Cells {
		if c.Duty != fleet.Active {
			f.note(failedBack, nil)
			f.operator.command(directory.MethodFailback, adminapi.CellRequest{Cell: c.Name})
		}
	}
}
