package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/cellcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
)

// In these stories a range has moved, and its former members meet again behind a cut. They must not serve what they have.

// replace moves one of a range's replicas.
func (st *stage) replace(h *history, leaving, arriving *machine) {
	holders := st.holders(h)
	holders[slices.Index(holders, leaving)] = arriving
	st.move(h, holders...)
}

// neighbor returns another machine of the same domain.
func (st *stage) neighbor(m *machine) *machine {
	return st.those(func(other *machine) bool { return other != m && other.domain == m.domain })[0]
}

// vacate moves every replica off some machines, as a drain would. It takes them in order, and passes over the ranges
// that are named.
func (st *stage) vacate(machines []*machine, except ...*history) {
	for _, h := range st.ranges.all {
		for _, leaving := range machines {
			if holders := st.holders(h); slices.Contains(holders, leaving) && !slices.Contains(except, h) {
				st.replace(h, leaving, st.neighbor(leaving))
			}
		}
	}
}

// meetBehindACut starts some machines where they can reach only each other.
func (st *stage) meetBehindACut(side ...*machine) {
	st.network.reconnect(st.network.all)
	st.network.isolate(side...)
	for _, m := range side {
		m.start()
		m.resume()
	}
}

// mustNotTakeAWrite is mustNotServe for a side that lacks acknowledged writes. It says what the side answered.
func (st *stage) mustNotTakeAWrite(side ...*machine) {
	for range 40 {
		var answers []*answer
		for _, m := range side {
			answers = append(answers, st.ask(m, count(st.family)))
		}
		st.wait(100 * ms)
		st.must(!slices.ContainsFunc(answers, (*answer).ok), "the former members %v acknowledged a write, which the range will never have", side)
	}
}

// The range moves off its leader, which is paused, and off b. Later b gets an empty disk, and catches up: its map shows
// the move. Only then does a go back in time, so there is never more than one bad disk in the whole cell. The old leader
// wakes, and offers b a snapshot for the replica that b once had. The node b must refuse it, as its tombstone would have.
func TestStoryAPausedLeaderDoesNotRefillAFormerMemberThatKnowsBetter(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		c, a, b := st.cast()
		st.vacate([]*machine{a, b, c}, st.watched())
		st.wait(2 * time.Second)
		old := a.drive.image()
		st.ask(c, count(st.family))
		st.wait(10 * us)
		c.pause()
		st.network.isolate(c)
		st.expect("another led", func() bool { return st.leader() != c })
		st.vacate([]*machine{c, b})
		st.write()
		st.wait(2 * time.Second)

		b.wipe()
		b.drive.known = a.drive.known
		b.start()
		st.expect("b had caught up", b.caughtUp)
		st.wait(5 * time.Second)

		a.restore(old)
		st.network.reconnect(st.network.all)
		st.network.isolate(a, b, c)
		a.start()
		st.wait(time.Second)
		c.resume()
		st.mustNotTakeAWrite(a, b, c)
	})
}

// leaveALaggard cuts off one of the watched range's nodes, moves every range off it and off another, and writes. The
// third stays a member. The result has the disks that the nodes had before.
func (st *stage) leaveALaggard() (stays, left, laggard *machine, before map[*machine]*drive) {
	stays, left, laggard = st.cast()
	st.vacate([]*machine{stays, left, laggard}, st.watched()) // The metadata range is elsewhere.
	st.wait(2 * time.Second)
	before = map[*machine]*drive{stays: stays.drive.image(), left: left.drive.image()}
	st.network.isolate(laggard)
	st.vacate([]*machine{laggard, left})
	st.write()
	st.wait(2 * time.Second)
	return stays, left, laggard, before
}

// The empty disk is that of a node which is no member, and it gets its first map from the laggard.
func TestStoryAnEmptyFormerMemberWithAnOldMapIsNoWitness(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		a, b, c, before := st.leaveALaggard()
		b.wipe()
		b.drive.known = c.drive.known
		a.restore(before[a])
		st.meetBehindACut(a, b, c)
		st.mustNotTakeAWrite(a, b, c)
	})
}

// The same for a range that has split off, where the old disk has only the parent.
func TestStoryAnEmptyFormerMemberIsNoWitnessForARangeThatSplitOff(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		a, b, c := st.cast()
		st.vacate([]*machine{a, b, c}, st.watched())
		st.wait(2 * time.Second)
		old := a.drive.image()
		st.splitOff()
		st.wait(2 * time.Second)
		st.network.isolate(c)
		st.vacate([]*machine{c, b})
		st.write()
		b.wipe()
		b.drive.known = old.known
		a.restore(old)
		st.meetBehindACut(a, b, c)
		st.mustNotTakeAWrite(a, b, c)
	})
}

// Of five voters, two lag and two have left and been wiped. The range's present voters have one bad disk, where two
// are allowed.
func TestStoryEmptyFormerMembersAreNoWitnessesForARangeOfFive(t *testing.T) {
	tell(t, plainSettings(10, 5), func(st *stage) {
		st.createWideTable()
		st.expect("there was a table of five replicas", func() bool { return len(st.latest.Tables) == 2 })
		st.family = st.clients.workload.use(cellcheck.Family{Table: st.latest.Tables[1].ID, Prefix: "{wide}/"})
		st.write()
		st.converge()
		a := st.leader()
		others := slices.DeleteFunc(st.holders(st.watched()), func(m *machine) bool { return m == a })
		laggards, wiped := others[:2], others[2:]
		st.vacate(st.holders(st.watched()), st.watched())
		st.wait(2 * time.Second)
		old := a.drive.image()
		st.network.isolate(laggards...)
		st.vacate(others)
		st.write()
		for _, m := range wiped {
			m.wipe()
			m.drive.known = old.known
		}
		a.restore(old)
		st.meetBehindACut(append(others, a)...)
		st.mustNotTakeAWrite(append(others, a)...)
	})
}

// Two disks of three are wiped, which is more than is promised, but can be told. Both get a map in which the table has
// yet to start. They must not create its range afresh, and elect the laggard.
func TestStoryTwoEmptyDisksDoNotCreateARangeAfreshFromAnOldMap(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		a, b, c := st.cast()
		st.vacate([]*machine{a, b, c}, st.watched())
		st.wait(2 * time.Second)
		oldMap := *a.drive.known
		oldMap.Version, oldMap.Ranges = 0, slices.Clone(oldMap.Ranges)
		i := slices.IndexFunc(oldMap.Ranges, func(p cell.Placement) bool { return p.ID == st.watched().ID })
		st.must(oldMap.Ranges[i].Generation == 1, "the range has moved")
		oldMap.Ranges[i].Started = false

		cut := st.network.isolate(c)
		st.write()
		kept := []*drive{a.drive.image(), b.drive.image()}
		for _, m := range []*machine{a, b} {
			m.wipe()
			m.drive.known = &oldMap
		}
		st.network.reconnect(cut)
		st.heal()
		st.wait(2 * time.Second)
		st.mustNotServe(a, b, c)
		a.restore(kept[0])
		b.restore(kept[1])
	})
}

// Two disks of three are wiped while the third node is paused. It led, and does not know that it was deposed. When it
// wakes, it sends each of them a snapshot. They must not take those for their own, and vouch for each other.
func TestStoryADeposedLeaderDoesNotRefillTwoEmptyDisks(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		st.refillFromADeposedLeader(func(a *machine) {
			if st.telling%2 == 1 { // Nor may they forget where the snapshots came from.
				st.expect("a had a snapshot", func() bool { return a.replicas()[st.watched().ID].Applied > 0 })
				st.wait(100 * ms)
				a.cutPower()
				a.start()
			}
		})
	})
}

// The node holds every range again, but only as snapshots that may lack writes.
func TestStoryANodeWithARefilledReplicaTakesNoVouch(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		st.vacate(st.holders(st.watched()), st.watched()) // The metadata range goes on confirming maps.
		st.wait(2 * time.Second)
		st.refillFromADeposedLeader(func(a *machine) {
			st.expect("a had a snapshot", func() bool { return a.replicas()[st.watched().ID].Applied > 0 })
			st.wait(2 * time.Second)
			a.process.post(func() { st.must(!a.process.host.VouchForDisk(), "the emptied node took a vouch") })
		})
	})
}

// The power goes once the store has the snapshot, and before the log says where that came from.
func TestStoryARefilledReplicaIsStillABlankAfterAPowerCut(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		st.vacate(st.holders(st.watched()), st.watched()) // The metadata range goes on confirming maps.
		st.wait(2 * time.Second)
		st.refillFromADeposedLeader(func(a *machine) {
			st.expect("a had a snapshot", func() bool { return a.replicas()[st.watched().ID].Applied > 0 })
			a.cutPower()
			a.start()
		})
	})
}

// An operator replaces two disks of a range, one after the other, and waits in between for the first to catch up. That
// one hangs as soon as it has its snapshot, and loses power as the second is replaced.
func TestStoryARefilledReplicaThatHasCaughtUpStaysSoAfterAPowerCut(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		st.vacate(st.holders(st.watched()), st.watched()) // The metadata range goes on confirming maps.
		st.write()
		st.wait(2 * time.Second)
		_, a, b := st.cast()
		hasCaughtUp := func() bool {
			replica := a.replicas()[st.watched().ID]
			return replica.Leader != 0 && !replica.Recovering
		}
		a.wipe()
		a.start()
		st.expect("a had a snapshot", func() bool { return a.replicas()[st.watched().ID].Applied > 0 })
		a.sickness = sickness{share: 1}
		if !st.until(2*time.Second, hasCaughtUp) {
			a.mendDisk()
			st.expect("a had caught up", hasCaughtUp)
		}

		a.cutPower()
		a.mendDisk()
		b.wipe()
		a.start()
		b.start()
		st.write()
	})
}

func (st *stage) refillFromADeposedLeader(meanwhile func(wiped *machine)) {
	c, a, b := st.cast()
	c.pause()
	cut := st.network.isolate(c)
	st.write()
	st.wait(time.Second)
	kept := []*drive{a.drive.image(), b.drive.image()}
	a.wipe()
	b.wipe()
	st.network.reconnect(cut)
	a.start()
	b.start()
	c.resume()
	meanwhile(a)
	st.mustNotServe(a, b, c)
	a.restore(kept[0])
	b.restore(kept[1])
}

// trustBehindASplit has a node miss a split, after which the watched part moves to other nodes and stays healthy. The rest
// of the range then loses two disks, and an operator trusts the node. Its replica has the bounds from before the split.
func (st *stage) trustBehindASplit() (trusted []*machine) {
	a, b, laggard := st.cast()
	trusted = []*machine{a, b, laggard}
	st.vacate(trusted, st.watched())
	st.wait(2 * time.Second)
	laggard.kill()
	parent := st.splitOff()
	st.wait(2 * time.Second)
	st.vacate([]*machine{laggard, a, b}, parent)
	st.write()
	st.wait(2 * time.Second)

	a.wipe()
	b.wipe()
	st.forgetHistory()
	st.meetBehindACut(st.machines...)
	for range 2 {
		st.wait(3 * time.Second)
		for _, m := range trusted {
			m.process.post(m.process.host.Trust)
		}
	}
	st.expect("the trusted range had a leader", func() bool { return laggard.replicas()[parent.ID].AppliedEpoch > 0 })
	return trusted
}

func TestStoryATrustedReplicaDoesNotServeKeysThatSplitOffAndMovedAway(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		st.mustNotTakeAWrite(st.trustBehindASplit()...)
		st.write()
		st.read()
		if err := st.clients.ledger.Check(); err != nil {
			st.failf("%v", err)
		}
	})
}

func TestStoryACellSettlesAfterATrustOfAReplicaThatMissedASplit(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) { st.trustBehindASplit() })
}

// trustBothSidesOfASplit has a node miss a split, after which its replica of the watched part moves to another node. Both
// parts then lose the same two disks, and an operator trusts what is left. A cut decides which part each empty node gets.
// It returns the nodes of the trusted replica that has the bounds from before the split. They are still cut off.
func (st *stage) trustBothSidesOfASplit() (behind []*machine) {
	a, b, laggard := st.cast()
	trusted := []*machine{a, b, laggard}
	st.vacate(trusted, st.watched())
	st.wait(2 * time.Second)
	laggard.kill()
	parent := st.splitOff()
	st.wait(2 * time.Second)
	st.vacate([]*machine{laggard}, parent)
	st.write()
	st.wait(2 * time.Second)

	a.wipe()
	b.wipe()
	st.forgetHistory()
	st.meetBehindACut(st.machines...)
	st.wait(3 * time.Second)
	st.network.isolate(b, laggard)
	for range 2 {
		st.wait(3 * time.Second)
		for _, m := range trusted {
			m.process.post(m.process.host.Trust)
		}
	}
	st.expect("the trusted range had a leader", func() bool { return laggard.replicas()[parent.ID].AppliedEpoch > 0 })
	st.expect("the part that split off had a leader", func() bool {
		return slices.ContainsFunc(st.machines, func(m *machine) bool { return m.replicas()[st.meddler.lastRange].AppliedEpoch > 0 })
	})
	return []*machine{b, laggard}
}

func TestStoryATrustedReplicaDoesNotServeKeysThatSplitOffAndWereTrustedToo(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		behind := st.trustBothSidesOfASplit()
		st.network.reconnect(st.network.all)
		st.wait(5 * time.Second)
		st.mustNotTakeAWrite(behind...)
		st.write()
		st.read()
		if err := st.clients.ledger.Check(); err != nil {
			st.failf("%v", err)
		}
	})
}

func TestStoryBothSidesOfASplitDoNotServeBeforeTheMapHasTheirTrust(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		st.mustNotTakeAWrite(st.trustBothSidesOfASplit()...)
	})
}

// The disk of a refilled replica hangs before it has stored that the replica has rejoined.
func TestStoryARefilledReplicaRejoinsWhateverComesBeforeItsSync(t *testing.T) {
	events := map[string]func(st *stage, a, b *machine){
		"a snapshot":  func(st *stage, _, _ *machine) { st.outrunLog() },
		"a split":     func(st *stage, _, _ *machine) { st.splitOff() },
		"a question":  func(st *stage, _, b *machine) { restart(b) },
		"an election": func(st *stage, _, _ *machine) { restart(st.leader()) },
		"a trust":     func(st *stage, a, _ *machine) { a.process.post(a.process.host.Trust) },
	}
	for name, event := range events {
		t.Run(name, func(t *testing.T) {
			tell(t, withShortLog(plainSettings(6, 3)), func(st *stage) {
				st.vacate(st.holders(st.watched()), st.watched())
				st.write()
				st.wait(2 * time.Second)
				_, a, b := st.cast()
				a.wipe()
				a.start()
				st.expect("a had a snapshot", func() bool { return a.replicas()[st.watched().ID].Applied > 0 })
				a.sickness = sickness{share: 1}
				st.wait(time.Second)
				r := a.replicas()[st.watched().ID]
				st.must(r.Recovering && len(r.WaitsFor) == 0, "the scene is not set: %+v", r)
				event(st, a, b)
				st.wait(2 * time.Second)
				a.mendDisk()
				st.expect("a had caught up", func() bool {
					replica := a.replicas()[st.watched().ID]
					return replica.Leader != 0 && !replica.Recovering
				})
				st.write()
				st.wait(3 * time.Second)
				a.cutPower()
				b.wipe()
				a.start()
				b.start()
				st.write()
			})
		})
	}
}
