package sim

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these runs one cell loses data: all its disks are put back, or an operator trusts a disk that was behind. That is
// beyond what is assumed of the cell, so the usual shoppers and their checks cannot be used. An orderLog takes their place,
// and checks that the loss stays within that cell.

const quickGoingBackSeeds = 16

func TestGoingBackSeeds(t *testing.T) {
	leaveToFullRun(t)
	sweep(t, runGoingBack, seedsToRun(quickGoingBackSeeds), 0, nil)
}

// A learner has applied entries that an operator then gives up. It must be rebuilt, and the observer must not hold its
// old contents against the trusted replicas.
func TestReplicasAgreeAfterATrustThatALearnerOutlives(t *testing.T) {
	tellOfGoingBack(t, 6, func(l *orderLog, home, _ *site) {
		l.victim = home
		home.unguided = true
		h := l.rangeOf(l.spanOf([]byte(watchedOrder)).Home)
		st := &stage{site: home, meddler: newMeddler(home)}
		voters := st.holders(h)
		learner := home.besides(voters...)[0]
		st.lead(h, voters[0])
		st.command(h, moveTo(voters[0], voters[1], learner), func() bool { return len(h.With(cell.Learner)) > 0 })
		// This stops the leader, and so the move. The learner is left out of the trust.
		goBack := home.prepareTrust(h, learner)
		l.placeAndWait("1")
		goBack()
		home.ranges.compareReplicas()
		lost := learner.replicas()[h.ID].Applied
		h = home.ranges.byID[h.ID]
		l.must(h.contents[lost].holder == learner, "the scene is not set: %v has no replica", learner)

		l.must(l.until(fleetPatience, func() bool { return cell.TrustEpochOf(h.term) > 0 }), "nobody leads r%d", h.ID)
		passed := func() bool { return h.measured.Index > lost && cell.TrustEpochOf(h.measured.Term) > 0 }
		l.every(500*ms, func() bool { // The home is behind its standby, and writes nothing until it is adopted.
			l.operator.command(directory.MethodAdopt, adminapi.AdoptRequest{Cell: home.name})
			return !passed()
		})
		for deadline := l.now + fleetPatience; !passed(); {
			l.must(l.now < deadline, "the trusted replicas have not passed entry %d", lost)
			l.wait(20 * ms)
			home.ranges.compareReplicas()
		}
		kept, holds := learner.replicas()[h.ID]
		l.must(!holds || kept.AppliedEpoch > 0, "%v still has the entries that were given up", learner)
	})
}

func TestAdoptionInFleetSeeds(t *testing.T) {
	leaveToFullRun(t)
	run := func(seed uint64, trace io.Writer) Outcome { return playGoingBack(seed, trace, true) }
	sweep(t, run, seedsToRun(quickGoingBackSeeds/2), 0, nil)
}

func runGoingBack(seed uint64, trace io.Writer) Outcome { return playGoingBack(seed, trace, false) }

func playGoingBack(seed uint64, trace io.Writer, adopts bool) Outcome {
	w := newWorld(seed, trace)
	settings := plainFleet()
	settings.cells = pick(w.dice, 2, 3)
	settings.cell.nodes = pick(w.dice, 3, 6)
	if adopts {
		settings.cell.nodes = 6 // A learner needs a spare node.
	}
	settings.farDelay = pick(w.dice, 2*ms, 40*ms, 100*ms)
	settings.unruliness = pick(w.dice, 0, 0, 0.02)
	return playFleet(w, settings, func(g *globe) {
		victim := pick(g.dice, g.cells...)
		orders := newOrderLog(g, victim)
		orders.keepBusy(pick(g.dice, 20*ms, 200*ms, time.Second))
		g.routes.unruliness = settings.unruliness
		others := &fate{globe: g, longest: 4 * time.Second}
		meddle := func() {
			if g.chance(0.5) {
				pick(g.dice, (*fate).splitRange, (*fate).cutPair, (*fate).slow, (*fate).drain)(others, pick(g.dice, g.cells...))
			}
			g.wait(g.between(0, 4*time.Second))
		}

		meddle()
		orders.watchPresentHomes()
		var goBack func()
		if victim.buryRanges(); adopts {
			goBack = victim.prepareAdoption()
		} else if g.chance(0.5) {
			goBack = victim.prepareRestore()
		} else {
			goBack = victim.prepareTrust(pick(g.dice, victim.ranges.all[1:]...))
		}
		meddle()
		orders.quiet = g.chance(0.3) // Later writes must not be needed to notice the loss.
		g.wait(g.between(0, 2*time.Second))
		goBack()
		meddle()
		if g.chance(0.7) {
			others.drain(pick(g.dice, g.cells...))
		}
		g.wait(20 * time.Second)
		others.over = true
		victim.checkNoneKeepsALostHistory()
		orders.mustServeOutsideVictim()
		orders.check()
	})
}

// prepareRestore copies all the cell's disks, and returns the function that puts them back.
func (s *site) prepareRestore() (goBack func()) {
	disks := s.backUp()
	return func() {
		s.restore(disks)
		s.calm()
	}
}

// prepareTrust stops one of a range's three machines, so that it falls behind. It returns the function that takes the
// disks of the other two, and has an operator trust every node but the untrusted. In a larger cell, only some ranges go back.
func (s *site) prepareTrust(h *history, untrusted ...*machine) (goBack func()) {
	var holders []*machine
	for _, id := range h.Members() {
		holders = append(holders, s.machine(id.Node()))
	}
	holders[0].kill()
	s.unguided = true // A repair would leave replicas of the lost future behind, and the observer compares those.
	return func() {
		for _, m := range holders[1:3] {
			m.wipe()
			m.boots += 2 // No frame of the lost future gets through.
		}
		s.globe.cellWentBack = true
		s.forgetHistory()
		s.calm()
		for _, delay := range []time.Duration{3 * time.Second, 6 * time.Second} {
			s.after(delay, func() {
				for _, m := range s.those((*machine).up) {
					if !slices.Contains(untrusted, m) {
						m.process.post(m.process.host.Trust)
					}
				}
				s.unguided = false
			})
		}
	}
}

// prepareAdoption stops a learner of some range once it has its snapshot. It returns the function that takes two of the
// voters' disks, and has an operator adopt the learner's copy, although the third voter's is later.
func (s *site) prepareAdoption() (goBack func()) {
	s.unguided = true
	st := &stage{site: s, meddler: newMeddler(s)}
	h := pick(s.dice, s.ranges.all[1:]...)
	voters := st.holders(h)[:3]
	learner := pick(s.dice, s.besides(st.holders(h)...)...)
	isFreed := func() bool { return s.latest.Abandons(h.Bounds) } // By a drain. The adoption then finds no learner.
	st.command(h, moveTo(voters[0], voters[1], learner), func() bool { return isFreed() || learner.replicas()[h.ID].Applied > 0 })
	learner.process.guard(func() { learner.process.chores.finishWrite() })
	learner.kill()
	return func() {
		s.globe.cellWentBack = true
		for _, m := range voters[1:] {
			m.wipe()
			m.boots += 2 // No frame of the lost future gets through.
		}
		s.forgetHistory()
		s.calm()
		s.after(3*time.Second, func() {
			// The voters may have been refilled, and have had new terms, since the observer started afresh. The adoption gives
			// up those terms too. Replicas of the same trust epoch must still agree.
			for _, m := range s.machines {
				s.ranges.outlived[holding{m, h.ID}] = math.MaxUint64
			}
			learner.adopt(h.ID)
		})
		for _, delay := range []time.Duration{5 * time.Second, 8 * time.Second} {
			s.after(delay, func() {
				st.trustAsChosen(s.machines...)
				s.unguided = false
			})
		}
	}
}

// forgetHistory makes the observer forget what it has seen of the cell, some of which no longer holds.
func (s *site) forgetHistory() {
	latest := *s.latest
	latest.Version = 0
	s.lostHistory = true
	s.latest, s.ranges, s.wiretap = &latest, newRanges(s), newWiretap(s)
	for _, m := range s.those((*machine).up) {
		m.process.guard(func() {
			statusReport := m.process.host.StatusReport()
			s.ranges.observe(m, statusReport)
			for _, r := range statusReport.Replicas {
				s.ranges.outlived[holding{m, r.Range.ID}] = r.Term
			}
		})
	}
}

// checkNoneKeepsALostHistory fails if a member of a range that was trusted has applied nothing from after the trust.
func (s *site) checkNoneKeepsALostHistory() {
	for _, m := range s.those((*machine).up) {
		m.process.guard(func() {
			for _, r := range m.process.host.StatusReport().Replicas {
				h := s.ranges.byID[r.Range.ID]
				if _, member := h.ReplicaOn(m.id); member && r.AppliedEpoch == 0 && cell.TrustEpochOf(h.term) > 0 {
					s.failf("%v still has r%d as it was before the trust", m, h.ID)
				}
			}
		})
	}
}

// An orderLog writes each key once, and remembers the acknowledgments.
type orderLog struct {
	*globe
	victim  *site
	placed  []*placedOrder
	quiet   bool // It places no more orders.
	checked bool

	formerHomes []fleet.Span // Their homes are asked for orders too.
}

type placedOrder struct {
	key    []byte
	home   string
	waited bool // For the standby.
	copied bool // A standby is known to have had it.
	epoch  uint64
	acked  time.Duration
}

func newOrderLog(g *globe, victim *site) *orderLog { return &orderLog{globe: g, victim: victim} }

func (l *orderLog) spanOf(key []byte) fleet.Span {
	p := keyspace.PositionOf(key)
	return l.chronicle.Map.Spans[slices.IndexFunc(l.chronicle.Map.Spans, func(s fleet.Span) bool {
		return s.Table == plainTable.Name && s.First <= p && p <= s.Last
	})]
}

func (l *orderLog) send(to fleet.Copy, cmd kv.Command, then func(kv.Result)) {
	cmd.Table = to.Table
	s := l.site(to.Cell)
	m := s.anyMachine()
	if h := s.rangeAt(to.Table, cmd.Position()); h != nil && !cmd.Remote {
		m = s.leaderOf(h)
	}
	if m.up() {
		m.process.actorLoop.submit(cmd, func() func(kv.Result) { return then })
	}
}

// place sends an order once.
func (l *orderLog) place(key string, waited bool) { l.placeAt(l.spanOf([]byte(key)).Home, key, waited) }

func (l *orderLog) placeAt(home fleet.Copy, key string, waited bool) {
	o := &placedOrder{key: []byte(key), home: home.Cell, waited: waited}
	l.send(home, kv.Command{Ops: []kv.Op{{Kind: kv.Put, Key: o.key, Value: o.key}}, WaitRemote: waited}, func(result kv.Result) {
		if result.Code == kv.OK {
			o.acked, o.epoch, o.copied = l.now, result.Epoch, waited
			l.placed = append(l.placed, o)
		}
	})
}

func (l *orderLog) keepBusy(mean time.Duration) {
	count := 0
	l.every(mean, func() bool {
		if count++; !l.quiet {
			l.place(fmt.Sprint("order-", count), l.chance(0.5))
		}
		return !l.quiet
	})
	l.every(100*ms, func() bool {
		if len(l.placed) > 0 {
			o := pick(l.dice, l.placed...)
			l.readRemotely(o)
			l.readAtHomes(o)
		}
		return !l.checked
	})
}

// readRemotely fails if a standby lacks an order, and yet states a lag that is shorter than the order's age.
func (l *orderLog) readRemotely(o *placedOrder) {
	s, sent := l.spanOf(o.key), l.now
	if s.Standby == nil {
		return
	}
	homeMayLackIt := s.Home.Cell == l.victim.name || o.home == l.victim.name || s.Epoch > 1
	l.send(s.Standby.Copy, kv.Command{Ops: []kv.Op{{Kind: kv.Get, Key: o.key}}, Remote: true}, func(result kv.Result) {
		switch {
		case result.Code != kv.OK:
		case result.Items[0].Found:
			o.copied = true
		case !homeMayLackIt && result.Lag != kv.LagUnknown && o.acked < sent-result.Lag:
			l.failf("%s lacks %s, which is %v old, and states a lag of %v", s.Standby.Cell, o.key, sent-o.acked, result.Lag)
		}
	})
}

// watchPresentHomes has each span's home asked for orders even after the span has left it, as a client with an old map would.
func (l *orderLog) watchPresentHomes() {
	l.formerHomes = append(l.formerHomes, l.chronicle.Map.Spans...)
}

// readAtHomes fails if a cell answers in an epoch before that of an order. It also fails if a home answers in the order's own
// epoch, and lacks it although a standby had it.
func (l *orderLog) readAtHomes(o *placedOrder) {
	homes, copied := []fleet.Copy{l.spanOf(o.key).Home}, o.copied
	for _, s := range l.formerHomes {
		if s.Table == plainTable.Name && s.Bounds(s.Home).Contains(s.Home.Table, keyspace.PositionOf(o.key)) && !slices.Contains(homes, s.Home) {
			homes = append(homes, s.Home)
		}
	}
	for _, home := range homes {
		l.send(home, kv.Command{Ops: []kv.Op{{Kind: kv.Get, Key: o.key}}}, func(result kv.Result) {
			switch {
			case result.Code != kv.OK:
			case result.Epoch < o.epoch:
				l.failf("an old home answers: %s is in epoch %d, and %s took %s in epoch %d", home.Cell, result.Epoch, o.home, o.key, o.epoch)
			case result.Epoch == o.epoch && copied && !result.Items[0].Found:
				l.failf("a home is behind its standby: %s answers without %s, which it acknowledged at %v", home.Cell, o.key, o.acked)
			}
		})
	}
}

// mustServeOutsideVictim heals the fleet, and requires every other cell's spans to serve with no operator. Otherwise the
// adoptions at the end of a run could hide a home that was closed for no reason.
func (l *orderLog) mustServeOutsideVictim() {
	l.heal()
	for _, s := range fleet.OfUsers(l.chronicle.Map.Spans) {
		var key []byte
		for i := 0; key == nil || !s.Bounds(s.Home).Contains(s.Home.Table, keyspace.PositionOf(key)); i++ {
			key = fmt.Append(nil, "probe-", i)
		}
		l.await("a read of "+describeSpan(s), func() error {
			home := l.spanOf(key).Home
			if home.Cell == l.victim.name || l.answersWithin(time.Second, home, kv.Op{Kind: kv.Get, Key: key}) {
				return nil
			}
			return errors.New("its home does not answer")
		})
	}
}

// check heals the fleet. Every order must then be at its home, or be listed by a salvage. Only those that the victim
// acknowledged, and that no standby was seen to have, are excused. The end of the run compares each standby with its home.
func (l *orderLog) check() {
	l.quiet = true
	defer func() { l.checked = true }()
	l.heal()
	for _, s := range l.cells {
		l.insist(directory.MethodFailback, adminapi.CellRequest{Cell: s.name})
	}
	l.wait(5 * time.Second)
	l.settle()
	salvaged := l.salvageable()
	homes := map[fleet.SpanID]map[string]string{}
	for _, o := range l.placed {
		s := l.spanOf(o.key)
		if homes[s.ID] == nil {
			homes[s.ID] = l.rows(s, s.Home)
		}
		_, kept := homes[s.ID][string(o.key)]
		excused := o.home == l.victim.name && !o.copied
		wasInVictim := o.home == l.victim.name || s.Epoch > 1
		l.must(kept || excused || wasInVictim && salvaged[string(o.key)],
			"%s, which %s acknowledged at %v, is lost since %s went back", o.key, o.home, o.acked, l.victim.name)
	}
}

// salvageable returns the keys that the cells list as dropped.
func (l *orderLog) salvageable() map[string]bool {
	keys := map[string]bool{}
	for _, s := range l.cells {
		for _, page := range l.salvagePages(s) {
			for _, w := range page.Writes {
				keys[string(w.Key)] = true
			}
		}
	}
	return keys
}

// tellOfGoingBack tells a story of a fleet with no shoppers.
func tellOfGoingBack(t *testing.T, nodes int, story func(l *orderLog, home, standby *site)) {
	tellOfFleetGoingBack(t, 2, nodes, story)
}

func tellOfFleetGoingBack(t *testing.T, cells, nodes int, story func(l *orderLog, home, standby *site)) {
	settings := plainFleet()
	settings.cells = cells
	settings.cell.nodes = nodes
	tellOfOrders(t, settings, story)
}

func tellOfOrders(t *testing.T, settings fleetSettings, story func(l *orderLog, home, standby *site)) {
	leaveToFullRun(t)
	t.Parallel()
	first, count := *firstSeed, seedsToRun(fleetTellings(t))
	for seed := first; seed < first+count; seed++ {
		outcome := playFleet(newWorld(seed, openTrace(t)), settings, func(g *globe) {
			l := newOrderLog(g, nil)
			s := l.spanOf([]byte(watchedOrder))
			story(l, g.site(s.Home.Cell), g.site(s.Standby.Cell))
			l.check()
		})
		if outcome.Failure != nil {
			t.Fatalf("seed %d failed %v\n%s", seed, outcome.Failure, replay(t, seed))
		}
	}
}

const watchedOrder = "{watched}order"

// placeAndWait places an order beside the watched one, and returns a while after the standby has it.
func (l *orderLog) placeAndWait(name string) {
	before := len(l.placed)
	l.await("placing an order", func() error {
		l.place(watchedOrder+name, true)
		if !l.until(4*time.Second, func() bool { return len(l.placed) > before }) {
			return errors.New("it was not acknowledged")
		}
		return nil
	})
	l.wait(2 * time.Second)
}

// rangeOf returns the range of a copy that holds the watched order.
func (l *orderLog) rangeOf(c fleet.Copy) *history {
	return l.site(c.Cell).rangeAt(c.Table, keyspace.PositionOf([]byte(watchedOrder)))
}

func (l *orderLog) drain(s *site) {
	l.insist(directory.MethodDrain, adminapi.CellRequest{Cell: s.name})
	moved := l.until(fleetPatience, func() bool { return l.spanOf([]byte(watchedOrder)).Home.Cell != s.name })
	l.must(moved, "the span did not leave %s", s.name)
}

// The drain begins at once, so it must not count on the loss having been noticed.
func TestStoryADrainLosesNothingToAStandbyThatWasRestored(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = standby
		goBack := standby.prepareRestore()
		l.placeAndWait("1")
		goBack()
		l.drain(home)
		l.mustBeAtHome(watchedOrder + "1")
	})
}

func (l *orderLog) mustBeAtHome(key string) {
	l.wait(time.Second)
	s := l.spanOf([]byte(key))
	_, found := l.rows(s, s.Home)[key]
	l.must(found, "%s lacks %s", s.Home.Cell, key)
}

// In a cell of six, a range of the copy can go back while the receiver's head does not. No later write reaches that range.
func TestStoryADrainLosesNothingToAStandbyWithAGap(t *testing.T) {
	tellOfGoingBack(t, 6, func(l *orderLog, home, standby *site) {
		l.victim = standby
		goBack := standby.prepareTrust(l.rangeOf(l.spanOf([]byte(watchedOrder)).Standby.Copy))
		l.placeAndWait("1")
		goBack()
		l.drain(home)
		l.mustBeAtHome(watchedOrder + "1")
	})
}

// The home is out of reach, so only the standby's own cell can tell that the copy has a gap.
func TestStoryAStandbyWithAGapIsNotReadAndStatesNoLoss(t *testing.T) {
	tellOfGoingBack(t, 6, func(l *orderLog, home, standby *site) {
		l.victim = standby
		damaged := l.spanOf([]byte(watchedOrder)).Standby.Copy
		goBack := standby.prepareTrust(l.rangeOf(damaged))
		l.placeAndWait("1")
		l.routes.cut(l.routes.bothWays(home, l.sites()...))
		goBack()
		l.wait(10 * time.Second)

		read := kv.Command{Ops: []kv.Op{{Kind: kv.Get, Key: l.placed[0].key}}, Remote: true}
		l.send(damaged, read, func(result kv.Result) {
			if result.Code == kv.OK {
				l.failf("a copy with a gap answered a read")
			}
		})
		_, err := l.operator.failOverNow(home, anyLoss)
		refusal, _ := errors.AsType[*adminapi.Error](err)
		l.must(refusal != nil && refusal.Code == adminapi.CodeUnknownLoss, "a failover to a copy with a gap ended in %v", err)
	})
}

// No cut-off says which writes a copy with a gap has, so the old home lists them all.
func TestStoryASalvageAfterAFailoverToAGapIsUncertain(t *testing.T) {
	tellOfGoingBack(t, 6, func(l *orderLog, home, standby *site) {
		l.victim = standby
		goBack := standby.prepareTrust(l.rangeOf(l.spanOf([]byte(watchedOrder)).Standby.Copy))
		l.placeAndWait("1")
		cut := l.routes.cut(l.routes.bothWays(home, l.sites()...))
		goBack()
		l.wait(10 * time.Second)
		_, err := l.operator.awaitFailover(adminapi.FailoverRequest{Cell: home.name, MaxLoss: anyLoss, AcceptUnknown: true})
		l.must(err == nil, "the failover failed: %v", err)
		l.routes.mend(cut)
		l.wait(10 * time.Second)

		var all fleet.SalvagePage
		l.await("the salvage", func() (err error) {
			all, err = listDropped(home, false)
			return err
		})
		l.must(len(all.Writes) > 0 && all.Uncertain, "the salvage gave %+v", all)
	})
}

// The home takes a new write before the salvage, so its clock is past all that the standby has.
func TestStoryWhatARestoredHomeHasLostIsKeptForASalvage(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.placeAndWait("1")
		goBack := home.prepareRestore()
		l.placeAndWait("2")
		cut := l.routes.cut(l.routes.bothWays(home, standby))
		goBack()
		l.mustStayClosed(l.watched().Home)
		l.routes.mend(cut)
		l.mustNeedAdoption(home)
		l.placeAlone(l.watched().Home, "3")
		l.wait(5 * time.Second)
		l.settle()

		listed := l.salvageable()
		l.must(len(listed) == 1 && listed[watchedOrder+"2"], "the salvage lists %v", listed)
		page, err := listDropped(standby, false)
		l.must(err == nil && page.Uncertain, "a list that can have kept writes is not called uncertain: %v", err)
		l.mustBeAtHome(watchedOrder + "3")
		o, err := ask[directory.Overview](l.directory, directory.MethodOverview, nil)
		unsalvaged := func(p adminapi.Problem) bool { return p.Code == "unsalvaged" }
		l.must(err == nil && slices.ContainsFunc(o.Problems, unsalvaged), "status has the problems %v: %v", o.Problems, err)
	})
}

// A cell goes back to before a move, and no pull of the new epoch has been answered. So neither end has a mark of that epoch.
func TestStoryACellThatGoesBackToBeforeAMoveIsNoticed(t *testing.T) {
	for _, part := range []string{"new home", "old home"} {
		t.Run(part, func(t *testing.T) {
			tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
				l.victim = map[string]*site{"new home": standby, "old home": home}[part]
				newHome := l.spanOf([]byte(watchedOrder)).Standby.Table
				goBack := l.victim.prepareRestore()
				l.placeAndWait("1")
				l.routes.detained = func(p *rangeCall) bool {
					return p.cmd.Table == newHome && pullIn(&p.cmd) != nil
				}
				l.drain(home)
				l.wait(time.Second)
				goBack()
				l.wait(2 * time.Second)
				l.routes.detained = nil
			})
		})
	}
}
