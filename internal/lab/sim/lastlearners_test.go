package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these stories a learner has the only copy of a range, or the latest. They write only what the learner will have, so
// the usual ending fails if any write is lost.

// A stranding is a range whose move has stopped with a learner cut off.
type stranding struct {
	*mishap
	h       *history
	learner *machine
	voters  []*machine
	old     map[*machine]*drive // The disks of the first voters, from before the last writes and the move.
}

// strandALearner cuts off the arriving learner once it has its snapshot, or the leaving one. The range then goes on
// without it, if dropped is set.
func (st *stage) strandALearner(h *history, arriving, dropped bool) *stranding {
	s := &stranding{mishap: &mishap{stage: st, parts: []*history{h}}, h: h, voters: st.holders(h), old: map[*machine]*drive{}}
	st.vacate(s.voters, h)
	st.wait(2 * time.Second)
	for _, m := range s.voters {
		s.old[m] = m.drive.image()
	}
	for range 5 {
		st.write()
	}
	goal := slices.Clone(s.voters)
	goal[0] = st.neighbor(goal[0])
	s.learner = goal[0]
	if !arriving {
		s.learner, s.voters = s.voters[0], goal
	}
	st.command(h, moveTo(goal...), func() bool {
		member, _ := s.learner.replicas()[h.ID].Range.ReplicaOn(s.learner.id)
		return member.Role == cell.Learner
	})
	s.learner.process.guard(func() { s.learner.process.chores.finishWrite() })
	st.network.isolate(s.learner)
	if dropped {
		st.move(h, s.voters...)
	}
	if h.ID != cell.GroupRange { // Its five voters would leave the other ranges too few nodes.
		st.vacate(s.voters, h)
	}
	st.wait(2 * time.Second)
	member, _ := s.learner.replicas()[h.ID].Range.ReplicaOn(s.learner.id)
	st.must(member.Role == cell.Learner, "%v is not a learner", s.learner)
	return s
}

// loseVoters puts back the old disks of some voters, and empties the others. Every node then runs, and reaches the rest.
func (s *stranding) loseVoters(restored int) {
	for _, m := range slices.Backward(s.voters) {
		if restored > 0 && s.old[m] != nil {
			m.restore(s.old[m])
			restored--
		} else {
			m.wipe()
		}
	}
	if s.learner.up() && s.chance(0.5) {
		s.learner.kill()
	}
	s.forgetHistory()
	s.meetBehindACut(s.machines...)
	s.wait(3 * time.Second)
	s.must(s.learner.stores(s.h.ID), "%v erased the last copy", s.learner)
}

// statusMustNameTheLearner requires the command that adopts the learner's copy, which the operator then chooses.
func (s *stranding) statusMustNameTheLearner() {
	advice := strings.Join((&saga{stage: s.stage}).followAdvice(), "\n")
	s.must(strings.Contains(advice, fmt.Sprintf("node trust %v --adopt --range %d`", s.learner, s.h.ID)), "status says %q", advice)
	s.chooseCopyOf(s.h, s.learner)
}

// statusMustListBothChoices requires the true facts of the learner's copy and of each voter's, with a command for each.
func (s *stranding) statusMustListBothChoices() {
	rivals := s.rivals(s.h)
	for _, node := range append([]*machine{s.learner}, s.voters...) {
		own := node.replicas()[s.h.ID]
		isListed := func(c adminapi.RivalCopy) bool {
			adopts := len(c.Commands) == 1 && strings.Contains(c.Commands[0], node.String()+" --adopt")
			return c.Node == node.String() && c.Learner == (node == s.learner) && adopts == c.Learner && len(c.Commands) > 0 &&
				c.Generation == uint64(own.Range.Generation) && c.Index == own.Logged && c.LastWrite.UnixMicro() == own.Clock
		}
		s.must(slices.ContainsFunc(rivals, isListed), "%v has %+v, and status lists %+v", node, own, rivals)
	}
}

// anyStranding gives each seed in turn a learner that has left, one that is arriving, and one whose move was called off.
func (st *stage) anyStranding(h *history) *stranding {
	return st.strandALearner(h, st.telling%3 != 0, st.telling%3 != 1)
}

// Nothing serves before a trust, and the operator trusts only the nodes that status names.
func TestStoryStatusLeadsToTheCopyOfALearner(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(12), plainSettings(9, 3), func(st *stage) {
		s := st.anyStranding(st.watched())
		s.loseVoters(st.telling / 3 % 4)
		st.mustNotTakeAWrite(st.machines...)
		s.statusMustNameTheLearner()
		s.doAsStatusSays()
	})
}

// The old disk could go on with the empty ones, and give up the learner's writes.
func TestStoryALearnersLaterCopyWinsWhenEveryNodeIsTrustedAtOnce(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(6), plainSettings(9, 3), func(st *stage) {
		s := st.anyStranding(st.watched())
		s.loseVoters(st.telling / 3 % 2)
		st.chooseCopyOf(s.h, s.learner)
		st.unguided = false
		s.trustUntil("the cell settled", s.isSettled, st.machines...)
	})
}

func TestStoryATrustBringsBackTheMetadataRangeFromALearner(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(3), plainSettings(10, 5), func(st *stage) {
		saved := st.latest
		s := st.anyStranding(st.ranges.byID[cell.GroupRange])
		for _, m := range st.machines {
			m.kill()
			m.drive.known = saved // Unlike a real node, a simulated one never gives up a map for an earlier version.
		}
		s.loseVoters(0)
		st.chooseCopyOf(s.h, s.learner)
		(&saga{stage: st}).recover()
	})
}

// The range moves on so far that the learner knows none of its voters.
func TestStoryATrustBringsBackARangeFromALearnerThatMissedMoves(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(2), plainSettings(12, 3), func(st *stage) {
		s := st.strandALearner(st.watched(), st.telling%2 == 0, true)
		for _, m := range s.voters[1:] {
			st.replace(s.h, m, st.neighbor(m))
		}
		s.voters = st.holders(s.h)
		st.vacate(s.voters, s.h)
		st.wait(2 * time.Second)
		s.loseVoters(0)
		s.statusMustNameTheLearner()
		(&saga{stage: st}).recover()
	})
}

// A snapshot of the learner would lack the last write, because no leader has told it that the write is committed.
func TestStoryATrustKeepsAWriteThatIsOnlyInALearnersLog(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(6), plainSettings(9, 3), func(st *stage) {
		h := st.watched()
		s := &stranding{mishap: &mishap{stage: st}, h: h, voters: st.holders(h)}
		st.vacate(s.voters, h)
		goal := slices.Clone(s.voters)
		goal[0] = st.neighbor(goal[0])
		s.learner = goal[0]
		st.command(h, moveTo(goal...), func() bool { return len(h.With(cell.Learner)) > 0 })
		st.lead(h, pick(st.dice, slices.DeleteFunc(slices.Clone(s.voters), func(m *machine) bool { return m == st.leader() })...))
		st.follows(s.learner)
		st.write()
		st.wait(time.Second)
		s.learner.kill()
		s.loseVoters(0)
		own := s.learner.replicas()[h.ID]
		st.must(own.Applied < own.Logged && !h.Joint(), "the learner has %+v", own)
		st.chooseCopyOf(s.h, s.learner)
		(&saga{stage: st}).recover()
	})
}

// The voters have later writes, and are only out of reach. One of them may have lost its disk, and be trusted too.
func TestStoryATrustedLearnerDoesNotDisplaceVotersThatAreOutOfReach(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(6), plainSettings(9, 3), func(st *stage) {
		s := st.anyStranding(st.watched())
		st.write()
		st.wait(time.Second)
		voters, trusted := s.voters, []*machine{s.learner}
		if st.telling/3%2 == 1 {
			voters[0].wipe()
			voters[0].start()
			voters = voters[1:]
			trusted = append(trusted, s.voters[0])
		}
		for _, m := range voters {
			m.kill()
		}
		st.network.reconnect(st.network.all)
		st.wait(2 * time.Second)
		for range 3 {
			s.trust(trusted...)
			st.wait(time.Second)
		}
		st.mustNotTakeAWrite(st.those((*machine).up)...)
		for _, voter := range voters {
			voter.start()
			st.wait(st.around(ms, 3*time.Second))
		}
		st.write()
		st.unguided = false
		st.must(st.until(2*time.Minute, s.isSettled), "the cell did not settle: %v; %v", s.mapTrouble(), s.replicaTrouble())
	})
}

// No disk is lost, and nobody is trusted.
func TestStoryAFormerLearnerErasesItsCopyOnceItHearsFromAVoter(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(2), plainSettings(9, 3), func(st *stage) {
		s := st.strandALearner(st.watched(), st.telling%2 == 0, true)
		st.network.reconnect(st.network.all)
		st.wait(3 * time.Second)
		st.must(!s.learner.keeps(s.h.ID) && !s.learner.stores(s.h.ID), "%v still has its copy", s.learner)
	})
}

// The learner has no snapshot yet, so the one voter that is left has the only copy.
func TestStoryALearnerWithNoCopyDoesNotHoldUpATrust(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(2), plainSettings(9, 3), func(st *stage) {
		h, m := st.watched(), &mishap{stage: st}
		voters := st.holders(h)
		st.vacate(voters, h)
		st.lead(h, voters[1])
		learner := st.neighbor(voters[0])
		st.network.part([]*machine{learner}, voters)
		st.command(h, moveTo(learner, voters[1], voters[2]), func() bool { return len(h.With(cell.Learner)) > 0 })
		st.wait(2 * time.Second)
		(&saga{stage: st}).loseDisks(voters[1:])
		st.must(!learner.stores(h.ID), "%v has a copy", learner)
		m.trust(learner)
		m.doAsStatusSays()
	})
}

// No disk is lost. The leader stops at some step of a move, and the learner is trusted while the voters elect another.
func TestStoryANeedlessTrustOfALearnerLosesNoWrite(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(4), plainSettings(6, 3), func(st *stage) {
		h, m := st.watched(), &mishap{stage: st}
		st.vacate(st.holders(h), h)
		for range 4 {
			leader, b, c := st.cast()
			arriving := st.neighbor(c)
			st.beginMove(pick(st.dice, 0, 1, 2, 3), leader, b, arriving)
			st.wait(st.around(10*us, 100*ms))
			stopped := st.leader()
			st.network.block([]*machine{stopped}, pick(st.dice, nil, []*machine{b}, []*machine{b, c}))
			st.ask(stopped, count(st.family))
			st.wait(st.around(10*us, 5*ms))
			stopped.cutPower()
			for range 50 {
				m.trust(st.those(func(node *machine) bool {
					if !node.up() {
						return false
					}
					member, _ := node.replicas()[h.ID].Range.ReplicaOn(node.id)
					return member.Role == cell.Learner
				})...)
				st.ask(pick(st.dice, arriving, b, c), count(st.family))
				st.wait(st.around(ms, 100*ms))
			}
			st.network.reconnect(st.network.all)
			stopped.start()
			st.write()
			st.move(h, leader, b, arriving)
		}
		st.unguided = false
		st.must(st.until(2*time.Minute, m.isSettled), "the cell did not settle: %v; %v", m.mapTrouble(), m.replicaTrouble())
	})
}

// A replica that missed the split could bring the part back too, without the writes that the learner has. The seed
// chooses whether the other part survives, or goes back to that replica.
func TestStoryALearnerOfAPartWinsOverAReplicaThatMissedTheSplit(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(4), plainSettings(6, 3), func(st *stage) {
		m := st.missSplits(2, nil)
		if st.telling%2 == 0 {
			m.rescue(0, m.a, m.b)
		}
		st.insist(m.families[1:], count)
		part, learner := m.parts[1], st.neighbor(m.laggard)
		st.command(part, moveTo(m.a, m.b, learner), func() bool { return learner.replicas()[part.ID].Applied > 0 })
		m.loseBothDisks()
		st.must(len(learner.replicas()[part.ID].Range.With(cell.Learner)) == 1, "%v is not a learner", learner)
		st.chooseCopyOf(part, learner)
		(&saga{stage: st}).recover()
	})
}

// Two moves have each left a learner behind, and the second has more writes. The seed chooses whether the operator adopts
// both in the same second, or only the later one.
func TestStoryTheLaterOfTwoLearnersWins(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(4), plainSettings(12, 3), func(st *stage) {
		h := st.watched()
		earlier := st.strandALearner(h, true, true).learner
		for range 5 {
			st.write()
		}
		s := &stranding{mishap: &mishap{stage: st, parts: []*history{h}}, h: h, voters: st.holders(h)}
		goal := slices.Clone(s.voters)
		i := slices.IndexFunc(goal, func(voter *machine) bool { return voter.domain != earlier.domain })
		goal[i] = st.neighbor(goal[i])
		s.learner = goal[i]
		st.command(h, moveTo(goal...), func() bool { return s.learner.replicas()[h.ID].Applied > 0 })
		s.learner.process.guard(func() { s.learner.process.chores.finishWrite() })
		st.network.isolate(s.learner)
		if st.telling/2%2 == 0 {
			st.move(h, s.voters...)
		}
		st.vacate(s.voters, h)
		st.wait(2 * time.Second)
		s.loseVoters(0)
		st.must(len(st.learnersOf(h)) == 2, "the learners are %v", st.learnersOf(h))
		if st.telling%2 == 0 {
			st.chooseCopyOf(h, earlier, s.learner)
			st.unguided = false
			s.trustUntil("the cell settled", s.isSettled, st.machines...)
		} else {
			s.statusMustNameTheLearner()
			(&saga{stage: st}).recover()
		}
	})
}

// stallLearner adopts a learner while each sync of its disk takes five seconds, and then mends the disk.
// It calls meanwhile two seconds after the adoption.
func (s *stranding) stallLearner(meanwhile func()) {
	s.learner.sickness = sickness{share: 1, delay: 5 * time.Second}
	s.learner.adopt(s.h.ID)
	s.wait(2 * time.Second)
	meanwhile()
	s.wait(6 * time.Second)
	s.learner.sickness = sickness{}
	s.wait(6 * time.Second)
}

// The voters have old or empty disks, and the old ones may have elected a leader. None of them may stop waiting.
func TestStoryVotersThatLostWritesWaitForALearnerWhoseDiskStalls(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(4), plainSettings(9, 3), func(st *stage) {
		s := st.strandALearner(st.watched(), true, false)
		s.loseVoters(st.telling % 4)
		s.stallLearner(func() {})
		s.doAsStatusSays()
	})
}

// One voter has run throughout, but missed the last leader and its write. The other two have lost their disks.
func TestStoryAnIntactMinorityWaitsForALearnerWhoseDiskStalls(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(2), plainSettings(9, 3), func(st *stage) {
		h := st.watched()
		s := &stranding{mishap: &mishap{stage: st}, h: h, voters: st.holders(h)}
		st.vacate(s.voters, h)
		a, b, laggard := st.cast()
		s.learner = st.neighbor(laggard)
		st.command(h, moveTo(a, b, s.learner), func() bool { return len(h.With(cell.Learner)) > 0 })
		st.lead(h, b)
		st.follows(s.learner)
		st.follows(laggard)
		st.wait(time.Second)
		st.network.part([]*machine{laggard}, []*machine{a, b})
		st.lead(h, a)
		st.write()
		st.wait(time.Second)
		s.learner.kill()
		s.voters = []*machine{a, b}
		s.loseVoters(0)
		s.stallLearner(func() { s.trust(a, b, laggard) })
		(&saga{stage: st}).recover()
	})
}

// Every voter goes back to just before a write that is only in the learner's log. That looks like a power cut in which
// they had not yet stored the write, so they must wait although they have all that the learner has applied.
func TestStoryVotersThatRestartedTogetherWaitForALearnerWhoseDiskStalls(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(2), plainSettings(9, 3), func(st *stage) {
		h := st.watched()
		s := &stranding{mishap: &mishap{stage: st}, h: h, voters: st.holders(h), old: map[*machine]*drive{}}
		st.vacate(s.voters, h)
		a, b, c := st.cast()
		s.learner = st.neighbor(c)
		st.command(h, moveTo(a, b, s.learner), func() bool { return len(h.With(cell.Learner)) > 0 })
		st.lead(h, b)
		st.follows(s.learner)
		st.wait(time.Second)
		for _, voter := range s.voters {
			s.old[voter] = voter.drive.image()
		}
		st.write()
		st.wait(time.Second)
		s.learner.kill()
		for _, voter := range s.voters {
			voter.restore(s.old[voter])
		}
		st.forgetHistory()
		st.network.part([]*machine{a}, []*machine{b, c})
		st.network.part([]*machine{b}, []*machine{c})
		st.each((*machine).start)
		st.wait(2 * time.Second)
		own := s.learner.replicas()[h.ID]
		st.must(own.Applied == a.replicas()[h.ID].Logged && own.Applied < own.Logged, "the learner has %+v", own)
		s.stallLearner(func() { st.network.reconnect(st.network.all) })
		st.read()
	})
}
