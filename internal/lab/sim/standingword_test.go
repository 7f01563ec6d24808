package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/replication/rejoin"
)

const (
	// vouchTime is long enough for any node that would vouch on a standing word to do so.
	vouchTime = rejoin.WordPatience + 5*time.Second

	shortWord = 20 * time.Second
)

// giveWordToAll returns once every node has saved it.
func (s *site) giveWordToAll(term time.Duration) *cell.StandingWord {
	word := s.giveWord(term)
	lacksIt := func(m *machine) bool { return !word.SameAs(m.drive.word) }
	s.must(s.until(patience, func() bool { return !slices.ContainsFunc(s.machines, lacksIt) }), "%v did not save the word", s.those(lacksIt))
	return word
}

func (s *site) outlast(word *cell.StandingWord) { s.wait(max(0, word.Until.Sub(epoch)-s.now)) }

// goBackInto sets the machine's clock to just after the word was given, as a snapshot of the machine would.
func (m *machine) goBackInto(word *cell.StandingWord) {
	m.stepClock(word.Given.Sub(epoch) - m.site.now + time.Second)
}

func (m *machine) hasVouched() bool {
	return m.up() && !m.process.host.StatusReport().Word.VouchedAt.IsZero()
}

// cutPowerForGoodOf restarts a cell without one of its machines.
func (s *site) cutPowerForGoodOf(dead *machine) {
	s.each((*machine).cutPower)
	for _, m := range s.besides(dead) {
		m.start()
	}
}

// Only one of the survivors has the last write. The dead node returns with its disk when the story ends.
func TestStoryAStandingWordOpensACellThatLostAVoterInAPowerCut(t *testing.T) {
	tell(t, sixNodes(), func(st *stage) {
		st.move(st.watched(), st.holders(st.ranges.byID[cell.GroupRange])[:3]...)
		st.giveWordToAll(time.Hour)
		dead, _, laggard := st.cast()
		cut := st.network.isolate(laggard)
		st.write()
		st.cutPowerForGoodOf(dead)
		st.network.reconnect(cut)
		if st.telling%2 == 1 {
			laggard.stepClock(-year)
		}
		began := st.now
		st.mustNotServe(st.besides(dead)...)
		st.read()
		st.serveEverywhere()
		st.must(st.now-began < 30*time.Second, "the cell took %v to serve", st.now-began)
		st.must(st.latest.LatestTrustEpoch() == 0, "something was given up")
	})
}

func TestStoryAStandingWordCoversCrashesBesideADeadNodeUntilItIsWithdrawn(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		st.giveWordToAll(time.Hour)
		dead := st.machines[st.telling%3]
		dead.cutPower()
		for _, m := range st.besides(dead) {
			st.write()
			m.kill()
			m.start()
			st.read()
		}
		st.tellWord(nil)
		st.wait(5 * time.Second)
		st.cutPowerForGoodOf(dead)
		st.wait(vouchTime)
		st.mustNotServe(st.besides(dead)...)
	})
}

func TestStoryAStandingWordCoversACrashBesideAHungDisk(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		st.giveWordToAll(time.Hour)
		hung, crashed := st.machines[st.telling%3], st.machines[(st.telling+1)%3]
		hung.sickness = sickness{share: 1}
		st.write()
		crashed.kill()
		crashed.start()
		began := st.now
		st.write()
		st.must(st.now-began < 30*time.Second, "the cell took %v to serve", st.now-began)
	})
}

// The survivor shares each of its ranges with one other live node, and with a dark node of its own.
func TestStoryAStandingWordOpensACellWhoseDarkNodesOutnumberASurvivorsOtherPeers(t *testing.T) {
	tell(t, plainSettings(7, 7), func(st *stage) {
		dark, live := st.machines[:3], st.machines[3:]
		for len(st.ranges.byID) < 4 {
			st.splitAt(st.watched(), st.watched().Bounds.Middle())
		}
		for i, id := range slices.Sorted(maps.Keys(st.ranges.byID)) {
			st.move(st.ranges.byID[id], live[0], live[1], dark[i%3])
		}
		st.giveWordToAll(time.Hour)
		st.write()
		st.each((*machine).cutPower)
		for _, m := range live {
			m.start()
		}
		began := st.now
		st.read()
		st.serveEverywhere()
		st.must(st.now-began < 30*time.Second, "the cell took %v to serve", st.now-began)
	})
}

// In each, the leader and B acknowledge a write that C lacks. The leader then dies, and B loses the write.
func TestStoryAStandingWordDoesNotCoverADiskThatLacksWrites(t *testing.T) {
	for name, prepare := range map[string]func(st *stage, b *machine) (loseWrite func()){
		"it is restored once the word has ended, and its clock with it": func(st *stage, b *machine) func() {
			word := st.giveWordToAll(2 * shortWord)
			old := b.drive.image()
			return func() {
				st.outlast(word)
				b.restore(old)
				b.goBackInto(word)
			}
		},
		"it is emptied": func(st *stage, b *machine) func() {
			st.giveWordToAll(time.Hour)
			return b.wipe
		},
		"it loses its store, and restarts once more": func(st *stage, b *machine) func() {
			st.giveWordToAll(time.Hour)
			return func() {
				b.loseStore()
				b.start()
				st.must(b.drive.word == nil, "a damaged disk has kept the word")
				st.wait(3 * time.Second)
				b.kill()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, threeNodes(), func(st *stage) {
				a, b, c := st.cast()
				loseWrite := prepare(st, b)
				cut := st.network.isolate(c)
				st.write()
				a.cutPower()
				loseWrite()
				b.start()
				st.network.reconnect(cut)
				st.wait(vouchTime)
				st.must(!b.hasVouched(), "%v has vouched", b)
				st.mustNotServe(b, c)
			})
		})
	}
}

// The word is true, since it says nothing of the past. The metadata range has five voters, and so can take it.
func TestStoryADiskThatWasRestoredBeforeAStandingWordDoesNotSaveIt(t *testing.T) {
	tell(t, sixNodes(), func(st *stage) {
		a, b, c := st.cast()
		old := b.drive.image()
		cut := st.network.isolate(c)
		st.write()
		a.cutPower()
		b.restore(old)
		b.start()
		st.network.reconnect(cut)
		word := st.giveWord(time.Hour)
		st.expect("the laggard had saved the word", func() bool { return word.SameAs(c.drive.word) })
		st.wait(5 * time.Second)
		b.kill()
		b.start()
		st.wait(vouchTime)
		st.mustNotServe(b, c)
	})
}

// Faults fall at random while the word is given and while it stands. Once it has ended, a disk that has it is put back.
func TestStandingWordSeeds(t *testing.T) {
	withoutRestores := []fault{
		(*nemesis).kill, (*nemesis).stop, (*nemesis).cutPower, (*nemesis).blackOut, (*nemesis).pause, (*nemesis).failDisk,
		(*nemesis).wipe, (*nemesis).flipBit, (*nemesis).loseStore, (*nemesis).isolate, (*nemesis).split, (*nemesis).drain,
	}
	for name, settings := range map[string]settings{"three nodes": threeNodes(), "six nodes": sixNodes()} {
		t.Run(name, func(t *testing.T) {
			leaveToFullRun(t)
			tellSeeds(t, *firstSeed, seedsToRun(2), settings, func(st *stage) {
				st.unguided = false
				st.clients.start()
				word := st.giveWord(2 * shortWord)
				st.wait(st.between(0, 4*time.Second))
				n := unleash(st.site)
				n.faults = withoutRestores
				st.wait(3 * time.Second)
				n.over = true
				withOneDead := func(meanwhile func()) {
					dead := st.anyMachine()
					dead.cutPower()
					dead.detained = true
					meanwhile()
					st.wait(vouchTime)
					dead.detained = false
				}
				withOneDead(st.heal)
				st.heal()
				st.outlast(word)
				restored, laggard := st.anyMachine(), st.anyMachine()
				cut := st.network.isolate(laggard)
				st.wait(time.Second)
				withOneDead(func() {
					if backups := n.backups[restored]; len(backups) > 0 && st.mayForget(restored) {
						restored.restore(pick(st.dice, backups...))
						restored.goBackInto(word)
						restored.start()
					}
					st.network.reconnect(cut)
				})
			})
		})
	}
}

// No cell has a leader, so none could tell another the time through one.
func TestStoryAStandingWordOpensAFleetThatLostAVoterOfEveryCell(t *testing.T) {
	tellOfFleetGoingBack(t, 3, 3, func(l *orderLog, home, standby *site) {
		l.victim = standby // So no order of the home's is excused.
		for _, s := range l.sites() {
			s.giveWordToAll(time.Hour)
		}
		l.placeAndWait("early")
		for _, s := range l.sites() {
			s.cutPowerForGoodOf(s.anyMachine())
		}
		l.must(l.answersWithin(30*time.Second, l.watched().Home, kv.Op{Kind: kv.Get, Key: []byte(watchedOrder + "early")}), "%s stayed closed", home.name)
		for _, s := range l.sites() {
			s.calm()
		}
	})
}

func TestStoryACellWhoseClocksGoBackIntoAStandingWordDoesNotActOnIt(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = standby
		word := home.giveWordToAll(2 * shortWord)
		l.placeAndWait("early")
		home.outlast(word)
		home.each(func(m *machine) { m.goBackInto(word) })
		standby.each((*machine).pause)
		l.directory.each((*machine).pause)
		home.cutPowerForGoodOf(home.anyMachine())
		for _, others := range []string{"silent", "heard"} {
			l.wait(vouchTime)
			l.must(!slices.ContainsFunc(home.machines, (*machine).hasVouched), "a node has vouched while the other cells were %s", others)
			standby.calm()
			l.directory.calm()
		}
		home.calm()
	})
}

// giveWordToHome returns once the home's ranges have had time to note the word.
func (l *orderLog) giveWordToHome(home *site, term time.Duration) *cell.StandingWord {
	word := home.giveWordToAll(term)
	l.wait(5 * time.Second)
	return word
}

func (l *orderLog) mustReadWithin(limit time.Duration, name string) {
	l.must(l.answersWithin(limit, l.watched().Home, kv.Op{Kind: kv.Get, Key: []byte(watchedOrder + name)}), "the home stayed closed")
}

func TestStoryAStandingWordOpensAHomeThatRestartedWhileItsStandbyIsDown(t *testing.T) {
	for name, restart := range map[string]func(l *orderLog, home *site){
		"every node returns": func(_ *orderLog, home *site) { powerCycle(home) },
		"one node does not":  func(_ *orderLog, home *site) { home.cutPowerForGoodOf(home.anyMachine()) },
		"the word is given again meanwhile": func(l *orderLog, home *site) {
			powerCycle(home)
			home.giveWord(2 * time.Hour)
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
				l.victim = l.directory // So no order is excused.
				l.giveWordToHome(home, time.Hour)
				l.placeAndWait("early")
				before := l.watched()
				standby.each((*machine).cutPower)
				restart(l, home)
				l.mustReadWithin(30*time.Second, "early")
				l.mustRun(l.watched().Home, "during", kv.Op{Kind: kv.Put})
				home.calm()
				standby.calm()
				l.placeAndWait("late")
				after := l.watched()
				l.must(after.Epoch == before.Epoch && *after.Standby == *before.Standby, "the span has not kept its standby: %+v", after)
			})
		})
	}
}

// In each the word is true, and only the standby, which is down, could show that the home lacks an order.
func TestStoryAStandingWordDoesNotOpenAHomeThatWentBackOutsideIt(t *testing.T) {
	for name, each := range map[string]struct{ wordBefore, wordAfter, clocksGoBack bool }{
		"the word comes after the restore":        {wordAfter: true},
		"the word has ended":                      {wordBefore: true},
		"the word has ended, and another follows": {wordBefore: true, wordAfter: true},
		"the clocks go back into the word":        {wordBefore: true, clocksGoBack: true},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
				l.victim = home
				l.holdMarksBack()
				word := &cell.StandingWord{Until: epoch}
				if each.wordBefore {
					word = l.giveWordToHome(home, 3*shortWord)
				}
				l.placeAndWait("early")
				disks, known := home.backUp(), home.latest
				l.placeAndWait("late")
				home.outlast(word)
				standby.each((*machine).cutPower)
				if each.clocksGoBack {
					home.each(func(m *machine) { m.goBackInto(word) })
				}
				home.restore(disks)
				home.latest = known
				home.each((*machine).start)
				if each.wordAfter {
					l.giveWordToHome(home, time.Hour)
					powerCycle(home)
				}
				l.wait(vouchTime + 5*time.Second)
				l.mustStayClosed(l.watched().Home)
				home.calm()
				standby.calm()
				l.failOverAtAnyLoss(home)
				l.mustBeAtHome(lateOrder)
			})
		})
	}
}

func TestStoryAFalseStandingWordDoesNotOverruleAStandby(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, _ *site) {
		l.victim = home
		home.giveWordToAll(time.Hour)
		l.placeAndWait("early")
		disks := home.backUp()
		l.placeAndWait("late")
		home.restore(disks)
		home.cutPowerForGoodOf(home.anyMachine())
		l.wait(vouchTime + 5*time.Second)
		l.must(slices.ContainsFunc(home.machines, (*machine).hasVouched), "no node has vouched")
		l.mustWaitFor(l.watched().Home, fleet.CodeWentBack, "`cellstone cell failover "+home.name+"`")
		l.mustStayClosed(l.watched().Home)
		home.calm()
		l.failOverAtAnyLoss(home)
		l.mustBeAtHome(lateOrder)
	})
}

// The home opens on old disks, as the word allows. It must not go on once the standby can show that.
func TestStoryAFalseStandingWordIsFoundOutWhenTheStandbyReturns(t *testing.T) {
	tellOfGoingBack(t, 3, func(l *orderLog, home, standby *site) {
		l.victim = home
		l.holdMarksBack()
		l.giveWordToHome(home, time.Hour)
		l.placeAndWait("early")
		disks := home.backUp()
		l.placeAndWait("late")
		standby.each((*machine).cutPower)
		home.restore(disks)
		home.calm()
		l.mustReadWithin(30*time.Second, "early")
		standby.calm()
		l.wait(5 * time.Second)
		l.mustWaitFor(l.watched().Home, fleet.CodeWentBack, "`cellstone cell failover "+home.name+"`")
		l.failOverAtAnyLoss(home)
		l.mustBeAtHome(lateOrder)
	})
}
