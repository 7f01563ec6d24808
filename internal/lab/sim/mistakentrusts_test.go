package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/cellcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these stories an operator trusts a learner whose copy is not needed, or something fails during such a trust.
// The usual ending fails if any write is lost.

// learnersOf returns the running nodes that take themselves for learners of a range, whether or not it has left them.
func (st *stage) learnersOf(h *history) []*machine {
	return st.those(func(node *machine) bool {
		if !node.up() {
			return false
		}
		statusReport := node.process.host.StatusReport()
		return slices.ContainsFunc(slices.Concat(statusReport.Replicas, statusReport.FormerVoters), func(own cell.ReplicaStatusReport) bool {
			member, _ := own.Range.ReplicaOn(node.id)
			return own.Range.ID == h.ID && member.Role == cell.Learner
		})
	})
}

// No disk is lost. The range keeps moving while nodes stop and links break, and every learner is trusted again and again.
func TestStoryLearnersAreTrustedThroughoutMovesAndFaults(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(2), plainSettings(9, 3), func(st *stage) {
		h, m := st.watched(), &mishap{stage: st}
		var nodes []*machine
		for _, voter := range st.holders(h) {
			nodes = append(nodes, voter, st.neighbor(voter))
		}
		for _, other := range st.ranges.all {
			if other != h {
				st.move(other, st.besides(nodes...)...)
			}
		}
		var goal []*machine
		for round := range 300 {
			if round%20 == 0 {
				goal = []*machine{pick(st.dice, nodes[:2]...), pick(st.dice, nodes[2:4]...), pick(st.dice, nodes[4:]...)}
			}
			st.meddler.order(h, moveTo(goal...))
			st.ask(pick(st.dice, nodes...), scan(st.family))
			if h.leader != 0 && round%4 == 0 { // Each write with no answer doubles the search of the history.
				st.ask(st.leader(), count(st.family))
			}
			learners := st.learnersOf(h)
			victim := pick(st.dice, nodes...)
			switch {
			case len(learners) > 0 && st.chance(0.1):
				st.network.isolate(pick(st.dice, learners...), victim)
			case len(learners) > 0 && h.leader != 0 && st.chance(0.2):
				st.leader().cutPower()
			case st.chance(0.03):
				victim.cutPower()
			case st.chance(0.05):
				st.network.block([]*machine{victim}, []*machine{pick(st.dice, nodes...)})
			case st.chance(0.1):
				st.network.reconnect(st.network.all)
			case st.chance(0.25):
				for _, node := range nodes {
					node.start()
				}
			}
			for _, node := range st.learnersOf(h) {
				node.process.guard(node.process.host.Trust)
			}
			st.wait(st.around(ms, 300*ms))
		}
		st.meetBehindACut(st.machines...)
		st.write()
		st.unguided = false
		st.must(st.until(3*time.Minute, m.isSettled), "the cell did not settle: %v; %v", m.mapTrouble(), m.replicaTrouble())
	})
}

// The range goes on without the learner, and may split or move. It then loses two disks, and every node is trusted.
func TestStoryAnEarlierLearnerDoesNotOutvoteTheVoterThatIsLeft(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(6), plainSettings(9, 3), func(st *stage) {
		s := st.anyStranding(st.watched())
		families := []cellcheck.Family{st.family}
		if s.h.Settled() && st.telling/3%2 == 0 {
			st.splitOff()
			families = append(families, st.clients.workload.within(s.h.Bounds))
		}
		st.insist(families, count)
		st.wait(2 * time.Second)
		left := pick(st.dice, s.voters...)
		if st.chance(0.5) {
			left.kill()
		}
		if st.chance(0.5) {
			s.learner.kill()
		}
		for _, m := range s.voters {
			if m != left {
				m.wipe()
			}
		}
		st.forgetHistory()
		st.meetBehindACut(st.machines...)
		st.wait(pick(st.dice, 300*ms, 3*time.Second))
		(&saga{stage: st}).recover()
	})
}

// The leader stops with an entry that only the learner has. The learner cannot win, because its disk hangs, or because one
// of the two other voters does not hear it.
func TestStoryVotersDoNotWaitForALearnerThatCannotWin(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(2), plainSettings(9, 3), func(st *stage) {
		h, m := st.watched(), &mishap{stage: st}
		st.vacate(st.holders(h), h)
		leader, b, c := st.cast()
		learner := st.neighbor(c)
		st.command(h, moveTo(leader, b, learner), func() bool { return len(h.With(cell.Learner)) > 0 })
		st.lead(h, b)
		leader, b = b, leader
		st.follows(learner)
		st.wait(time.Second)
		st.must(!h.Joint() && len(h.With(cell.Learner)) == 1, "the move went on")
		st.network.block([]*machine{leader}, []*machine{b, c})
		st.network.part([]*machine{b}, []*machine{c})
		st.ask(leader, count(st.family))
		st.wait(5 * ms)
		leader.kill()
		st.wait(time.Second)
		if st.telling%2 == 0 {
			learner.sickness = sickness{share: 1}
		} else {
			st.network.block([]*machine{learner}, []*machine{c})
		}
		m.trust(learner)
		st.wait(50 * ms)
		st.network.reconnect([]*link{st.network.link(b, c), st.network.link(c, b)})
		st.write()
	})
}

// The learner's disk hangs again, but one of the two voters was cut off throughout the last leader's term.
func TestStoryAVoterThatMissedTheLastLeaderDoesNotWaitForAHungLearner(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(1), plainSettings(9, 3), func(st *stage) {
		h, m := st.watched(), &mishap{stage: st}
		st.vacate(st.holders(h), h)
		b, leader, c := st.cast()
		learner := st.neighbor(c)
		st.command(h, moveTo(leader, b, learner), func() bool { return len(h.With(cell.Learner)) > 0 })
		st.network.part([]*machine{c}, []*machine{leader, b})
		st.lead(h, leader)
		st.follows(learner)
		st.wait(time.Second)
		st.must(!h.Joint() && len(h.With(cell.Learner)) == 1, "the move went on")
		st.network.block([]*machine{leader}, []*machine{b})
		st.ask(leader, count(st.family))
		st.wait(5 * ms)
		leader.kill()
		st.wait(time.Second)
		learner.sickness = sickness{share: 1}
		m.trust(learner)
		st.wait(50 * ms)
		st.network.reconnect(st.network.all)
		st.write()
	})
}

// The leader loses power before it has stored the entry that the learner has. It restarts and rejoins while the other two
// voters cannot reach each other, and one of those then stops.
func TestStoryAVoterThatRestartedDoesNotWaitForAHungLearner(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(2), plainSettings(9, 3), func(st *stage) {
		h := st.watched()
		leader, b, c := st.hangTheOnlyHolderOfAnEntry()
		st.network.reconnect([]*link{st.network.link(leader, b), st.network.link(leader, c)})
		leader.start()
		st.expectRejoined(leader, h)
		b.kill()
		st.write()
	})
}

// All three voters restart and rejoin. One, which the learner cannot reach, stops again before they have elected a leader.
func TestStoryVotersThatRestartedTogetherDoNotWaitForAHungLearner(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(1), plainSettings(9, 3), func(st *stage) {
		h := st.watched()
		a, b, c := st.hangTheOnlyHolderOfAnEntry()
		b.cutPower()
		c.cutPower()
		st.meetBehindACut(st.machines...)
		st.network.part([]*machine{a}, st.learnersOf(h))
		for _, voter := range []*machine{a, b, c} {
			st.expectRejoined(voter, h)
		}
		a.kill()
		st.write()
	})
}

func (st *stage) expectRejoined(m *machine, h *history) {
	st.expect(m.String()+" rejoined", func() bool {
		own, held := m.replicas()[h.ID]
		return held && !own.Recovering
	})
}

// hangTheOnlyHolderOfAnEntry cuts the leader's power when only a learner has stored its last entry, and trusts that learner
// once its disk hangs. It returns the voters, which cannot reach each other.
func (st *stage) hangTheOnlyHolderOfAnEntry() (leader, b, c *machine) {
	h, m := st.watched(), &mishap{stage: st}
	st.vacate(st.holders(h), h)
	b, leader, c = st.cast()
	learner := st.neighbor(c)
	st.command(h, moveTo(leader, b, learner), func() bool { return len(h.With(cell.Learner)) > 0 })
	st.lead(h, leader)
	st.follows(learner)
	st.wait(time.Second)
	st.must(!h.Joint() && len(h.With(cell.Learner)) == 1, "the move went on")
	st.network.block([]*machine{leader}, []*machine{b, c})
	st.network.part([]*machine{b}, []*machine{c})
	leader.sickness = sickness{share: 1}
	st.ask(leader, count(st.family))
	st.wait(5 * ms)
	leader.cutPower()
	leader.sickness = sickness{}
	st.wait(time.Second)
	learner.sickness = sickness{share: 1}
	m.trust(learner)
	st.wait(50 * ms)
	return leader, b, c
}

// A voter loses its disk again, just as the range has elected the learner or a voter with its copy.
func TestStoryAVoterIsWipedAsALearnerPassesOnItsCopy(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(3), plainSettings(9, 3), func(st *stage) {
		s := st.anyStranding(st.watched())
		s.loseVoters(0)
		st.chooseCopyOf(s.h, s.learner)
		follows := func(m *machine) bool { return m.replicas()[s.h.ID].Leader != 0 }
		s.trustUntil("a voter had a leader", func() bool { return slices.ContainsFunc(s.voters, follows) }, st.machines...)
		st.wait(st.around(10*us, 100*ms))
		pick(st.dice, s.voters...).wipe()
		if st.chance(0.5) {
			s.learner.cutPower()
		}
		st.meetBehindACut(st.machines...)
		st.wait(2 * time.Second)
		(&saga{stage: st}).recover()
	})
}

// Every disk but the learner's goes back, so nothing shows the loss, and the range takes writes before the learner returns.
// The seed chooses whether the learner's log has the later term, and whether its node is trusted although status does not ask.
func TestStoryALearnerFromBeforeARestoreErasesNoLaterWrite(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(4), plainSettings(9, 3), func(st *stage) {
		st.restoreAllButALearner(0)
	})
}

// The clocks go back with the disks. The sweep of an expired key has moved the learner's clock past the later writes.
func TestStoryALearnerFromBeforeARestoreErasesNoLaterWriteThoughTheClocksWentBack(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(2), plainSettings(9, 3), func(st *stage) {
		st.telling = 3 // The learner's log has the later term, and its node is trusted.
		st.insist([]cellcheck.Family{st.family}, func(f cellcheck.Family) kv.Op {
			return kv.Op{Kind: kv.Put, Key: f.Key(cellcheck.Fleeting), Value: []byte("cart"), TTL: 40 * time.Second}
		})
		st.restoreAllButALearner(time.Minute)
	})
}

// The clocks go back, and several leaders write in each history. The voters may all restart before the learner returns.
func TestStoryVotersKnowThatALearnerLacksTheirWritesWithoutClocks(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(4), plainSettings(9, 3), func(st *stage) {
		fork := fork{clocksBack: time.Minute, lostWriters: pick(st.dice, 1, 2, 12), laterWriters: pick(st.dice, 0, 3)}
		fork.restartsVoters = st.chance(0.5)
		st.forkAtALearner(fork)
	})
}

// So many leaders have written in the learner's history that no bounded record of them could reach back to the old disks.
func TestStoryALearnerErasesNoLaterWriteThoughTheClocksWentBackPastHundredsOfLeaders(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(1), plainSettings(9, 3), func(st *stage) {
		st.telling = 3 // The learner's log has the later term, and its node is trusted.
		st.forkAtALearner(fork{clocksBack: time.Minute, lostWriters: 258})
	})
}

// A fork describes the two histories of a range whose learner was left out of a restore.
type fork struct {
	clocksBack     time.Duration // The disks are at least that much older, and the clocks go back as far.
	lostWriters    int           // So many leaders write just before the learner is added.
	lostWrites     int           // So many add to the counter then.
	laterWriters   int           // And so many more after the first writes that follow the restore.
	restartsVoters bool          // They restart after those writes.
}

func (st *stage) restoreAllButALearner(clocksBack time.Duration) {
	st.forkAtALearner(fork{clocksBack: clocksBack})
}

// forkAtALearner tells those stories. Status must offer both copies, and the operator chooses the voters'.
func (st *stage) forkAtALearner(f fork) {
	s := st.makeRivals(f)
	s.statusMustListBothChoices()
	if st.telling/2%2 == 1 {
		s.trust(s.learner)
		st.wait(2 * time.Second)
	}
	s.trustUntil("the range went on", func() bool { return s.voters[0].replicas()[s.h.ID].AppliedEpoch > 0 }, s.voters...)
	st.wait(5 * time.Second)
	st.forgetHistory() // The learner's generation has been given up.
	s.doAsStatusSays()
	st.read()
}

// makeRivals has every disk but a learner's go back and take writes. It ends once the learner has come back.
func (st *stage) makeRivals(f fork) *rivalry {
	h := st.watched()
	voters := st.holders(h)
	learner := st.neighbor(voters[0])
	var elsewhere []*machine
	for _, voter := range voters {
		elsewhere = append(elsewhere, st.those(func(n *machine) bool { return n.domain == voter.domain && n != voter && n != learner })[0])
	}
	for _, other := range st.ranges.all {
		if other != h {
			st.move(other, elsewhere...)
		}
	}
	st.wait(2 * time.Second)
	old, oldMap := map[*machine]*drive{}, st.latest
	for _, node := range st.machines {
		old[node] = node.drive.image()
	}
	parted := st.clients.ledger.Len()
	if f.clocksBack > 0 {
		st.wait(f.clocksBack)
	}
	for i := range f.lostWriters {
		st.lead(h, voters[i%3])
		// Whether or not the restore undoes this write, the keys are the same.
		st.insist([]cellcheck.Family{st.family}, func(f cellcheck.Family) kv.Op {
			return kv.Op{Kind: kv.Delete, Key: f.Key(cellcheck.Fleeting)}
		})
	}
	for range f.lostWrites {
		st.write()
	}
	for i := range st.telling % 2 * 30 {
		st.lead(h, voters[i%3])
	}
	st.command(h, moveTo(learner, voters[1], voters[2]), func() bool { return learner.replicas()[h.ID].Applied > 0 })
	learner.process.guard(func() { learner.process.chores.finishWrite() })
	st.network.isolate(learner)
	st.wait(2 * time.Second)

	for _, node := range st.besides(learner) {
		node.restore(old[node])
	}
	restored := st.clients.ledger.Len()
	if f.lostWrites > 0 {
		st.forked = h.ID
	}
	st.killAllWithMap(oldMap)
	st.latest = oldMap
	if f.clocksBack > 0 {
		st.each(func(node *machine) { node.stepClock(-f.clocksBack) })
	}
	st.forgetHistory()
	st.meetBehindACut(st.besides(learner)...)
	for range 5 {
		st.write()
	}
	for range f.laterWriters {
		leads := func(voter *machine) bool { return voter.replicas()[h.ID].Leader == voter.id }
		leader := voters[slices.IndexFunc(voters, leads)]
		leader.kill()
		st.write()
		leader.start()
		st.wait(2 * time.Second)
	}
	st.wait(time.Second)
	if f.restartsVoters {
		for _, voter := range voters {
			voter.cutPower()
		}
		st.meetBehindACut(st.besides(learner)...)
		st.read()
	}
	st.forgetHistory() // The learner has other entries at the same indexes.
	st.meetBehindACut(st.machines...)
	st.wait(5 * time.Second)
	return &rivalry{
		stranding:     &stranding{mishap: &mishap{stage: st}, h: h, learner: learner, voters: voters},
		learnersCount: st.storedCount(learner), votersCount: st.storedCount(voters[0]),
		parted: parted, restored: restored, reunited: st.clients.ledger.Len(),
	}
}

// The old disks have a key that has expired. If their leader swept it, status would show them with a later write than the learner.
func TestStoryALeaderFromOldDisksDoesNotSweepAheadOfALearner(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(2), plainSettings(9, 3), func(st *stage) {
		h := st.watched()
		st.vacate(st.holders(h), h)
		st.insist([]cellcheck.Family{st.family}, func(f cellcheck.Family) kv.Op {
			return kv.Op{Kind: kv.Put, Key: f.Key(cellcheck.Fleeting), Value: []byte("cart"), TTL: 4 * time.Second}
		})
		s := st.strandALearner(h, true, st.telling%2 == 0)
		s.loseVoters(3)
		st.wait(15 * time.Second)
		rivals := st.rivals(h)
		byLastWrite := func(a, b adminapi.RivalCopy) int { return a.LastWrite.Compare(b.LastWrite) }
		st.must(len(rivals) == 4 && slices.MaxFunc(rivals, byLastWrite).Learner, "status lists %+v", rivals)
		s.statusMustNameTheLearner()
		s.doAsStatusSays()
	})
}

// No disk is lost. The leader stops at some step of a move, often with another voter, and the learner is trusted meanwhile.
func TestStoryANeedlessTrustOfALearnerLosesNoWriteAmongFiveVoters(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(2), plainSettings(10, 5), func(st *stage) {
		st.watchARangeOfFive()
		h, m := st.watched(), &mishap{stage: st}
		for range 4 {
			voters := st.holders(h)
			st.must(len(voters) == 5, "the voters are %v", voters)
			goal := slices.Clone(voters)
			i := pick(st.dice, 0, 1, 2, 3, 4)
			goal[i] = st.neighbor(goal[i])
			st.beginMove(pick(st.dice, 0, 1, 2, 3), goal...)
			st.wait(st.around(10*us, 100*ms))
			st.expect("the range had a leader", func() bool { return h.leader != 0 })
			stopped := st.leader()
			st.network.block([]*machine{stopped}, voters[:pick(st.dice, 0, 1, 2, 3, 5)])
			st.ask(stopped, count(st.family))
			st.wait(st.around(10*us, 5*ms))
			stopped.cutPower()
			other := pick(st.dice, voters...)
			if other.up() && st.chance(0.7) {
				other.cutPower()
			}
			for round := range 30 {
				m.trust(st.learnersOf(h)...)
				if round%6 == 0 {
					st.ask(pick(st.dice, goal...), count(st.family))
				}
				st.wait(st.around(ms, 100*ms))
			}
			st.network.reconnect(st.network.all)
			stopped.start()
			other.start()
			st.write()
			st.move(h, goal...)
		}
		st.unguided = false
		st.must(st.until(2*time.Minute, m.isSettled), "the cell did not settle: %v; %v", m.mapTrouble(), m.replicaTrouble())
	})
}
