package sim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/replication/message"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
)

// Each of these stories is a bug that a seed once found. A seed stops telling
// the same tale as soon as the code changes, and a story does not.

func TestStoryNewsOfAnInstalledSnapshotIsLost(t *testing.T) {
	tell(t, withShortLog(threeNodes()), func(st *stage) {
		a, b, _ := st.cast()
		b.kill()
		st.outrunLog()
		b.start()
		for before := b.replicas()[st.watched().ID].Applied; b.replicas()[st.watched().ID].Applied < before+100; {
			st.next(snapshotInstalled)
		}
		st.network.reset(st.network.link(b, a))
		st.fallSilent()
	})
}

// The learner's node held the range's parent, so its new replica has no earlier life and asks its peers nothing. The
// map drops that replica while a slow disk installs its snapshot, and then changes no more.
func TestStoryAMoveIsCalledOffWhileItsSnapshotIsInstalled(t *testing.T) {
	tell(t, sixNodes(), func(st *stage) {
		a, b, c := st.cast()
		learner := st.outsiders()[0]
		st.move(st.watched(), a, b, learner)
		st.move(st.watched(), a, b, c)
		st.wait(time.Second)
		st.splitOff()
		st.wait(time.Second)

		learner.sickness = sickness{share: 1, delay: time.Second}
		st.beginMove(0, a, b, learner)
		st.wait(700*ms + time.Duration(st.telling%4)*150*ms)
		st.move(st.watched(), a, b, c)
		st.wait(3 * time.Second)
		learner.mendDisk()
		st.expect("the learner had erased its copy", func() bool {
			_, holds := learner.replicas()[st.watched().ID]
			return !holds
		})
	})
}

func TestStoryMostOfARangesNodesLackIt(t *testing.T) {
	tell(t, withShortLog(threeNodes()), func(st *stage) {
		a, b, c := st.cast()
		c.kill()
		st.splitOff()
		st.outrunLog() // So the laggard will never see the split.
		st.outrunLog()
		b.wipe()
		if a.kill(); st.telling%2 == 0 {
			a.cutPower()
		}
	})
}

func TestStoryParentMovesAwayBeforeItsSplitIsFlushed(t *testing.T) {
	tell(t, sixNodes(), func(st *stage) {
		outsiders := st.outsiders()
		st.move(st.splitOff(), outsiders...)
		st.write()
		st.wait(time.Second) // Every disk now has the map that shows the move.
		st.blackOut()
	})
}

func TestStoryLearnerHasTheLongestLogAfterABlackout(t *testing.T) {
	tell(t, sixNodes(), func(st *stage) {
		a, b, c := st.cast()
		st.beginMove(1, a, b, st.outsiders()[0])
		st.network.part([]*machine{a}, []*machine{b, c})
		st.wait(10 * ms)
		a.sickness.share = 1
		st.ask(a, count(st.family))
		st.wait(10 * ms)
		st.blackOut()
		st.network.reconnect(st.network.all)
	})
}

func TestStoryLogIsTrimmedBeforeADroppedParentsSplitIsFlushed(t *testing.T) {
	tell(t, withNoBuffer(withShortLog(sixNodes())), func(st *stage) {
		_, b, c := st.cast()
		outsiders := st.outsiders()
		st.network.unclog(st.hangStore(b, c))
		for range 50 { // Each flush before a trim lets one more update through, and the split must not be one.
			st.write()
		}
		st.move(st.splitOff(), outsiders...)
		st.outrunLog()
		b.cutPower()
		st.network.isolate(b)
		b.start()
		st.wait(100 * ms)
		_, holds := b.replicas()[st.watched().ID]
		st.must(holds, "%v has lost a replica to a mere power cut", b)
	})
}

func TestStoryOneNodeMissedATablesCreationAndAnotherIsWiped(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		followers := st.besides(st.cellControllers[0].process.machine)
		late, wiped := followers[0], followers[1]
		late.process.member.reportAt = -1 // It reports no more, and so hears of no new map.
		st.wait(10 * ms)
		st.operate(func(core *controller.Core, now time.Time) (*cell.Delta, error) {
			return core.CreateTable(now, adminapi.TableSpec{Name: "new", Replicas: 3})
		})
		st.expect("the table was made", func() bool { return len(st.latest.Tables) == 2 })
		late.setSpace(multiraft.Low) // Nor does it take a snapshot.
		st.expect("the table started", func() bool { return st.cellControllers[0].core.Serves("new") })
		st.wait(time.Second)
		st.blackOut()
		wiped.wipe()
	})
}

func TestStoryLearnerAndVoterAreWipedAsASwapIsProposed(t *testing.T) {
	tell(t, sixNodes(), func(st *stage) {
		a, b, c := st.cast()
		learner := st.outsiders()[0]
		st.beginMove(1, a, b, learner)
		st.network.part([]*machine{a}, []*machine{b, c})
		st.wait(10 * ms)
		st.blackOut()
		learner.wipe()
		b.wipe()
		st.network.reconnect(st.network.all)
	})
}

func TestStoryFounderLosesItsLogJustAfterTheCellGroupHasGrown(t *testing.T) {
	t.Parallel()
	first, count := *firstSeed, seedsToRun(tellings)
	for seed := first; seed < first+count; seed++ {
		outcome := play(newWorld(seed, openTrace(t)), threeNodes(), func(s *site) {
			founder := s.machines[0]
			founder.cutPower()
			for range 200 {
				founder.flipBit()
			}
			s.network.isolate(founder)
			founder.start()
			s.wait(2 * time.Second)
			s.heal()
		})
		if outcome.Failure != nil {
			t.Fatalf("seed %d failed %v\n%s", seed, outcome.Failure, replay(t, seed))
		}
	}
}

func TestStoryOnlyTheDemotedVoterKnowsThatASwapHasEnded(t *testing.T) {
	tell(t, sixNodes(), func(st *stage) {
		a, b, demoted := st.cast()
		newcomer := st.outsiders()[0]
		st.beginMove(2, a, b, newcomer)
		lagging := st.network.block([]*machine{a}, []*machine{b})
		unaware := st.network.link(a, newcomer) // It gets the entry, and no word of its commit.
		unaware.loses = func(m message.Message) bool { return m.Raft != nil }
		st.wait(10 * ms)
		st.ask(a, count(st.family)) // Now the demoted voter has the longest log.
		st.wait(10 * ms)
		member, _ := st.watched().ReplicaOn(demoted.id)
		st.must(member.Role == cell.Learner, "the swap has not ended")
		a.cutPower()
		unaware.loses = nil
		st.network.reconnect(lagging)
		st.write()
	})
}

// A drill found this one, on two cores that were shared by seven processes.
func TestStoryNodesThatAllWaitForAProcessorKeepTheirLeaders(t *testing.T) {
	var terms, runs int
	tell(t, threeNodes(), func(st *stage) {
		end := st.now + 25*time.Second
		var starve func(*machine)
		starve = func(m *machine) {
			m.pause()
			st.after(st.around(50*ms, 2*time.Second), func() {
				if m.resume(); st.now < end {
					st.after(st.between(ms, 200*ms), func() { starve(m) })
				}
			})
		}
		for _, m := range st.machines {
			m.sickness = sickness{share: 0.3, delay: 1500 * ms} // Its other goroutines wait too.
			starve(m)
		}
		st.clients.start()
		st.wait(5 * time.Second) // They have to find out.
		before := st.tally[termLed]
		st.wait(end - st.now)
		terms, runs = terms+st.tally[termLed]-before, runs+1
	})
	if terms > 2*runs {
		t.Errorf("%d new terms were led in %d runs", terms, runs)
	}
}
