package sim

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these runs an operator takes random steps of recovery, and seldom waits for one to end before the next. Any cell may
// go back, any number of times. The operator never lies: a copy is forgotten only once listed, unless its cell is given up.

const (
	quickHastySeeds  = 16
	enoughHastySeeds = 500
	shortBacklog     = 8 << 10
)

const (
	lostWriteListed  Happening = "lost write listed"
	lostDeleteListed Happening = "lost delete listed"
	homeAdopted      Happening = "home adopted"
	copyForgotten    Happening = "retired copy forgotten"
	restartAdopted   Happening = "home adopted as not restored"
	cellGivenUp      Happening = "cell forgotten"
)

func TestHastyOperatorSeeds(t *testing.T) {
	leaveToFullRun(t)
	wanted := Happenings{
		lostWriteListed, lostDeleteListed, homeAdopted, copyForgotten, spanMoved, spanPromoted, copySplit, lostDeleteUndone, ownIDRecalled,
		lostExpiredListed, restartAdopted, cellGivenUp,
	}
	count := seedsToRun(quickHastySeeds)
	if count == 1 || count >= enoughHastySeeds { // These are rarer. One seed only reports them.
		wanted = append(wanted, lostJobListed, lostChangeListed, tableAltered, tableDropped, tableCreatedAgain, droppedWithRetired,
			lostOrderAccepted, booksBalanced, booksRepaired)
	}
	sweep(t, runHastyOperator, count, quickHastySeeds, wanted)
}

// A hastyPart is what one feature adds to a run. Any field may be nil.
type hastyPart struct {
	steps   []func(*site) // They join the operator's.
	first   func(*site)   // A step that needs a healthy fleet, and so comes before the others.
	recover func()        // Each time that the fleet has settled after the faults, before its copies are salvaged.
	check   func()        // Once, after the first such salvage.
}

// hastyParts begin, in order, before the first step. Each has a file of its own, and may decide to sit a run out.
var hastyParts = []func(*hastyOperator) hastyPart{
	(*hastyOperator).sellCarts,
	(*hastyOperator).changeTables,
	(*hastyOperator).submitJobs,
}

type hastyOperator struct {
	*receipts
	snapshots map[*site][]cellSnapshot
	gaveUp    bool // A cell may have been forgotten.
	tookRisk  bool // The operator has adopted a cell, or accepted an unknown loss.
	seed      uint64
	parts     []hastyPart
	scheduler *actor.Scheduler // For clients that are written as tasks.
}

type cellSnapshot struct {
	backup
	taken time.Duration
	held  holdings
}

func runHastyOperator(seed uint64, trace io.Writer) Outcome {
	w := newWorld(seed, trace).withJobs()
	settings := plainFleet()
	settings.cells = pick(w.dice, 2, 3)
	settings.farDelay = pick(w.dice, 2*ms, 40*ms)
	settings.backlog = pick[uint64](w.dice, shortBacklog, 64<<20)
	return playHasty(w, seed, settings, hastyParts...)
}

func playHasty(w *world, seed uint64, settings fleetSettings, parts ...func(*hastyOperator) hastyPart) Outcome {
	settings.padding = 1000
	return playFleet(w, settings, func(g *globe) {
		o := &hastyOperator{receipts: newReceipts(g), snapshots: map[*site][]cellSnapshot{}, seed: seed, scheduler: actor.NewScheduler(nil)}
		defer o.scheduler.Close()
		o.limitTurnsByRate()
		for _, begin := range parts {
			o.parts = append(o.parts, begin(o))
		}
		o.keepShopping(pick(g.dice, 100*ms, 500*ms))
		for _, s := range g.cells {
			g.wait(g.between(0, 2*time.Second))
			o.snapshot(s)
		}
		steps := []func(*site){
			o.followStatus, o.followStatus, o.adopt, o.failOver, o.failBack, o.drain, o.trySalvage, o.cutLink, o.cutPower, o.mend, o.mend,
			o.split, o.restartAlone, o.giveUp, o.stopDirectory, o.drainCutStandby, o.loseCutHome, o.loseCutHome, o.surge,
		}
		if o.mayGoBack() {
			steps = append(steps, o.snapshot, o.snapshot, o.restore, o.restore, o.restore, o.trust, o.restoreUnseen, o.restoreUnseen)
		}
		if seed%3 == 0 {
			steps = append(steps, o.changesOfMachines()...)
		}
		for _, part := range o.parts {
			if steps = append(steps, part.steps...); part.first != nil {
				part.first(pick(g.dice, g.cells...))
			}
		}
		switch first := pick(g.dice, g.cells...); { // A few seeds would otherwise miss these by chance.
		case !o.mayGoBack():
			o.loseCutHome(first)
		case seed%8 == 3:
			o.giveUp(first)
		}
		for range 4 + g.IntN(12) {
			pick(g.dice, steps...)(pick(g.dice, g.cells...))
			g.wait(g.around(500*ms, 12*time.Second))
		}
		o.recoverFully()
		o.mustBeServedOrListed()
		for _, part := range o.parts {
			if part.check != nil {
				part.check()
			}
		}
		if !o.mayGoBack() {
			o.restartEachAlone()
		}
	})
}

// restartEachAlone is a second round for a fleet that has recovered. Amid other faults, --not-restored is nearly always refused.
func (o *hastyOperator) restartEachAlone() {
	o.quiet = false
	o.keepShopping(500 * ms)
	o.submitJobs()
	o.wait(5 * time.Second)
	for _, s := range o.cells {
		o.restartAlone(s)
		o.mend(nil)
		o.wait(10 * time.Second)
	}
	o.recoverFully()
	o.mustBeServedOrListed()
}

// limitTurnsByRate applies mostTurns to each two minutes. These runs can last several, under a steady load.
func (o *hastyOperator) limitTurnsByRate() {
	o.after(2*time.Minute, func() {
		for _, s := range o.sites() {
			for _, m := range s.those((*machine).up) {
				m.process.turns = 0
			}
		}
		o.limitTurnsByRate()
	})
}

// mayGoBack reports whether any disks may be put back in this run. Only while none are is a salvage exact.
func (o *hastyOperator) mayGoBack() bool { return o.seed%5 != 0 }

func (o *hastyOperator) step(format string, args ...any) { o.tracef(nil, "step: "+format, args...) }

func (o *hastyOperator) snapshot(s *site) {
	if s.sound() {
		o.step("snapshot %s", s.name)
		o.snapshots[s] = append(o.snapshots[s], cellSnapshot{s.backUp(), o.now, o.census(s)})
	}
}

// restore puts back any of a cell's snapshots. The operator often keeps the disks that come out.
func (o *hastyOperator) restore(s *site) {
	if len(o.snapshots[s]) == 0 {
		return
	}
	chosen := pick(o.dice, o.snapshots[s]...)
	if o.chance(0.5) {
		o.snapshot(s)
	}
	o.restoreTo(s, chosen)
}

func (o *hastyOperator) restoreTo(s *site, chosen cellSnapshot) {
	o.step("restore %s to %v", s.name, chosen.taken)
	o.changeDisks(s, chosen.held)
	s.restore(chosen.backup)
	s.calm()
}

// trust has one node fall behind, and then be all that its cell has left.
func (o *hastyOperator) trust(s *site) {
	if len(s.those((*machine).up)) < len(s.machines) || !s.sound() || len(s.ranges.all) == 0 || len(s.ranges.all[0].Members()) < len(s.machines) {
		return
	}
	metadata := s.ranges.all[0]
	laggard := s.machine(metadata.Members()[0].Node())
	o.step("stop %v", laggard)
	left, goBack := o.holdingsOf(laggard), s.prepareTrust(metadata)
	o.wait(o.between(0, 5*time.Second))
	o.step("trust %v", laggard)
	o.changeDisks(s, left)
	goBack()
	o.wait(7 * time.Second)
	o.snapshots[s] = nil // A cell refuses disks from before a trust.
}

func (o *hastyOperator) adopt(s *site) { o.adoptAs(adminapi.AdoptRequest{Cell: s.name}) }

func (o *hastyOperator) adoptAs(req adminapi.AdoptRequest) {
	o.tookRisk = true
	reply, err := ask[adminapi.Adopted](o.directory, directory.MethodAdopt, req)
	o.step("adopt %+v: %d spans, %v", req, len(reply.Spans), err)
	switch {
	case err != nil || reply.Repeat:
	case req.NotRestored:
		o.note(restartAdopted, nil)
	default:
		o.note(homeAdopted, nil)
	}
}

// failOver also fails if a new home then answers without a write that the stated loss excludes.
func (o *hastyOperator) failOver(s *site) {
	o.failOverAs(adminapi.FailoverRequest{Cell: s.name, MaxLoss: anyLoss, Partial: true, AcceptUnknown: o.chance(0.5)})
}

func (o *hastyOperator) failOverAs(req adminapi.FailoverRequest) {
	s := o.site(req.Cell)
	o.step("fail over %+v", req)
	o.tookRisk = o.tookRisk || req.AcceptUnknown
	held := o.census(s)
	atHome := slices.DeleteFunc(slices.Clone(o.all), func(r *receipt) bool {
		return r.excused || o.isDropped(r) || !slices.Contains(held[r], o.spanFor(r).Home)
	})
	f, err := o.operator.awaitFailover(req)
	o.step("failed over %s: %d spans, %v", s.name, f.Spans, err)
	if err != nil || f.Repeat || f.Loss == nil || len(f.Streams) == 0 {
		return
	}
	cutOff := slices.MinFunc(f.Streams, func(a, b adminapi.StreamStatus) int { return a.CutOff.Compare(b.CutOff) }).CutOff.Sub(epoch)
	o.wait(o.between(0, 2*time.Second))
	for _, r := range atHome {
		if r.acked < cutOff && o.spanFor(r).Home.Cell != s.name {
			o.lookAtHome(r, func(uint64) { o.failf("a false cut-off: a failover stated %v, and the new home lacks %v", cutOff, r) })
		}
	}
}

func (o *hastyOperator) failBack(s *site) {
	o.step("fail back %s", s.name)
	o.operator.command(directory.MethodFailback, adminapi.CellRequest{Cell: s.name})
}

func (o *hastyOperator) drain(s *site) {
	o.step("drain %s", s.name)
	o.operator.command(directory.MethodDrain, adminapi.CellRequest{Cell: s.name})
}

// followStatus acts on each problem that status gives a command for.
func (o *hastyOperator) followStatus(*site) {
	overview, _ := ask[directory.Overview](o.directory, directory.MethodOverview, nil)
	for _, p := range overview.Problems {
		for _, s := range o.cells {
			switch {
			case strings.Contains(p.Message, "cell adopt "+s.name) && o.chance(0.5):
				o.adopt(s)
			case strings.Contains(p.Message, "cell failover "+s.name):
				o.failOver(s)
			case strings.Contains(p.Message, "cell salvage "+s.name):
				o.trySalvage(s)
			}
		}
	}
}

// cutLink lasts until a mend, so a short backlog often overflows.
func (o *hastyOperator) cutLink(s *site) {
	others := pick(o.dice, o.sites(), o.cells, []*site{pick(o.dice, o.sites()...)})
	for _, other := range others {
		o.step("cut %s from %s", s.name, other.name)
	}
	o.routes.cut(o.routes.bothWays(s, others...))
}

func (o *hastyOperator) cutPower(s *site) {
	if s.sound() {
		o.step("cut the power of %s", s.name)
		o.census(s)
		s.each((*machine).cutPower)
	}
}

func (o *hastyOperator) mend(*site) {
	o.step("mend")
	o.heal()
}

func (o *hastyOperator) split(s *site) {
	o.step("split a range of %s", s.name)
	(&fate{globe: o.globe}).splitRange(s)
}

func (o *hastyOperator) trySalvage(s *site) { o.step("salvage %s: %v", s.name, o.salvage(s)) }

// salvage makes the calls of `cell salvage --forget`.
func (o *hastyOperator) salvage(s *site) error {
	overview, err := ask[directory.Overview](o.directory, directory.MethodOverview, nil)
	if err != nil {
		return err
	}
	report, err := ask[fleet.Report](s, fleet.MethodTell, overview.Map)
	if err != nil {
		return err
	}
	forget, followed := adminapi.ForgetRequest{Cell: s.name}, []fleet.Span{}
	for _, span := range overview.Map.Spans {
		if span.HasOutgoingIn(s.name) || span.Home.Cell == s.name && span.Phase == fleet.Fenced {
			return fmt.Errorf("this is changing: %s", describeSpan(span))
		}
		if slices.ContainsFunc(span.Followers(), func(f fleet.Follower) bool { return f.Cell == s.name }) {
			followed = append(followed, span)
		}
		forget.RetiredCopies = append(forget.RetiredCopies, retiredLogsIn(span, s)...)
		for _, r := range span.RetiredCopies {
			if r.Cell != s.name {
				continue
			}
			if !slices.ContainsFunc(report.Spans, func(sr fleet.SpanReport) bool { return sr.Span == span.ID && sr.Enacted }) {
				return errors.New("a copy has yet to be retired")
			}
			forget.RetiredCopies = append(forget.RetiredCopies, adminapi.NameRetiredCopy(span, r))
		}
	}
	if _, err := ask[struct{}](s, fleet.MethodCompare, followed); err != nil || len(forget.RetiredCopies) == 0 {
		return err
	}
	for cursor := new(fleet.SalvageCursor); cursor != nil; {
		page, err := ask[fleet.SalvagePage](s, fleet.MethodSalvage, cursor)
		if err != nil {
			return err
		}
		o.noteSalvage(page)
		cursor = page.Next
	}
	o.step("forget %+v", forget)
	if _, err = ask[adminapi.Forgotten](o.directory, directory.MethodForget, forget); err == nil {
		o.note(copyForgotten, nil)
	}
	return err
}

// recoverFully ends all faults, adopts every home that is still closed, and salvages every cell.
func (o *hastyOperator) recoverFully() {
	o.quiet = true
	o.mend(nil)
	for _, s := range o.cells {
		o.insist(directory.MethodFailback, adminapi.CellRequest{Cell: s.name})
	}
	o.wait(5 * time.Second)
	o.await("the adoptions", func() error {
		overview, err := ask[directory.Overview](o.directory, directory.MethodOverview, nil)
		if overview.Unsettled == "" {
			return err
		}
		for _, s := range o.cells {
			o.adopt(s)
		}
		return errors.New(overview.Unsettled)
	})
	o.settle()
	for _, part := range o.parts {
		if part.recover != nil {
			part.recover()
		}
	}
	for _, s := range o.cells {
		o.await("the salvage of "+s.name, func() error { return o.salvage(s) })
	}
}
