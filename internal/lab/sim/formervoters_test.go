package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// leaveAStoppedVoter moves the watched range off a node that is down. Its nodes hold nothing else.
func (st *stage) leaveAStoppedVoter() (former *machine) {
	h := st.watched()
	st.vacate(st.holders(h), h)
	st.write()
	st.wait(2 * time.Second)
	former = pick(st.dice, st.holders(h)...)
	former.kill()
	st.wait(2 * time.Second)
	st.replace(h, former, st.neighbor(former))
	st.wait(2 * time.Second)
	return former
}

// keeps reports whether a node has the data of a former voter of a range.
func (m *machine) keeps(id cell.RangeID) bool {
	return m.up() && slices.ContainsFunc(m.process.host.StatusReport().FormerVoters, func(s cell.ReplicaStatusReport) bool { return s.Range.ID == id })
}

// stores reports whether a node's store has a replica of a range.
func (m *machine) stores(id cell.RangeID) (found bool) {
	m.process.guard(func() {
		m.process.chores.finishWrite()
		states, _, err := m.process.store.Replicas()
		m.process.check(err)
		for _, state := range states {
			found = found || state.Range.ID == id
		}
	})
	return found
}

// The range loses all three of its disks. The operator trusts only the nodes that status names.
func TestStoryStatusLeadsToTheCopyOfAFormerVoter(t *testing.T) {
	tell(t, plainSettings(9, 3), func(st *stage) {
		former, h, s := st.leaveAStoppedVoter(), st.watched(), &saga{stage: st}
		st.vacate(st.holders(h), h)
		s.loseDisks(st.holders(h))
		if st.chance(0.5) {
			former.cutPower()
			former.start()
		}
		st.mustNotTakeAWrite(st.machines...)
		st.must(former.keeps(h.ID), "%v has not kept its copy", former)

		st.unguided = false
		m := &mishap{stage: st}
		var trusted []*machine
		for !st.until(3*time.Second, m.isSettled) {
			advice := strings.Join(s.followAdvice(), "\n")
			named := st.those(func(node *machine) bool { return strings.Contains(advice, "node trust "+node.String()+"`") })
			st.must(len(trusted) < 10 && (len(named) > 0 || m.isSettled()), "after trusts of %v, status says %q", trusted, advice)
			trusted = append(trusted, named...)
			m.trust(named...)
		}
		st.must(trusted[0] == former, "status named %v, and the copy was on %v", trusted, former)
	})
}

// The former voter hears of the move from the map, while it cannot reach the voters. It needs no controller's order.
func TestStoryAFormerVoterErasesItsCopyOnceItHearsFromAVoter(t *testing.T) {
	tell(t, plainSettings(9, 3), func(st *stage) {
		former, h := st.leaveAStoppedVoter(), st.watched()
		st.vacate(st.holders(h), h)
		cut := st.network.part([]*machine{former}, st.holders(h))
		former.start()
		st.expect("the node learned that the range had left", func() bool { return former.keeps(h.ID) })
		st.mustNotServe(former)
		st.must(former.stores(h.ID), "%v erased its copy unheard", former)

		if st.chance(0.5) { // The range is already on its way back.
			voters := st.holders(h)
			voters[slices.IndexFunc(voters, func(m *machine) bool { return m.domain == former.domain })] = former
			st.command(h, moveTo(voters...), func() bool { return !h.Settled() })
			st.network.reconnect(cut)
			st.move(h, voters...)
			return
		}
		st.network.reconnect(cut)
		st.wait(2 * time.Second)
		st.must(!former.keeps(h.ID) && !former.stores(h.ID), "%v still has its copy", former)
	})
}

// The first part has left the laggard, and survives. The seed chooses which of the others survive too, and the power cuts
// that fall while the laggard brings back the rest.
func TestStoryAFormerVoterThatMissedASplitKeepsTheLastCopyOfAPart(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		m := st.missSplits(pick(st.dice, 2, 3), nil)
		m.rescue(0, m.trio()...)
		if len(m.parts) > 2 && st.chance(0.5) {
			m.rescue(pick(st.dice, 1, 2), m.trio()...)
		}
		m.loseBothDisks()
		st.must(m.laggard.keeps(m.parts[0].ID), "%v erased the last copy of a part", m.laggard)
		st.unguided = false
		st.wait(pick(st.dice, 0, 3*st.settings.policy.DeadAfter))
		advice := strings.Join((&saga{stage: st}).followAdvice(), "\n")
		st.must(strings.Contains(advice, "node trust "+m.laggard.String()+"`"), "status says %q", advice)
		for range pick(st.dice, 0, 3) {
			m.trust(m.laggard)
			st.until(3*time.Second, func() bool { return !m.laggard.keeps(m.parts[0].ID) })
			st.wait(st.around(10*us, 20*ms))
			m.laggard.cutPower()
			m.laggard.start()
			st.wait(st.between(ms, time.Second))
		}
		m.trustUntil("the cell settled", m.isSettled, m.trio()...)
	})
}

// No disk is lost. The other part has left the laggard too, or has to send it a snapshot.
func TestStoryAFormerVoterThatMissedASplitErasesItsCopy(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		m := st.missSplits(2, nil)
		if m.rescue(0, m.laggard); st.telling%2 == 0 {
			m.rescue(1, m.laggard)
		}
		m.laggard.start()
		erased := func() bool { return !m.laggard.keeps(m.parts[0].ID) && m.isSettled() }
		st.must(st.until(3*time.Second, erased), "the copy is still there: %v", m.replicaTrouble())
	})
}

// The former voter refills the empty nodes with snapshots, which lack the end of its log. Another node's tombstone tells
// them that it has left.
func TestStoryCopiesOfATrustedFormerVoterDoNotOutvoteIt(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(6), plainSettings(10, 5), func(st *stage) {
		st.watchARangeOfFive()
		former, h, s := st.leaveAStoppedVoter(), st.watched(), &saga{stage: st}
		leaving := st.those(func(m *machine) bool { return slices.Contains(st.holders(h), m) && m.domain != former.domain })[0]
		st.replace(h, leaving, st.neighbor(leaving))
		st.wait(2 * time.Second)
		s.loseDisks(st.holders(h))
		s.recover()
	})
}

// No disk is lost. The seed chooses what the stopped nodes miss, and the power cuts and needless trusts as they return.
func TestStoryNoCopyIsLeftOnNodesThatMissedMovesAndSplits(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(4), plainSettings(6, 3), (*stage).returnFromMissedChanges)
}

func TestStoryNoCopyOfARangeOfFiveIsLeftOnNodesThatMissedMovesAndSplits(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(2), plainSettings(10, 5), func(st *stage) {
		st.watchARangeOfFive()
		st.returnFromMissedChanges()
	})
}

func (st *stage) returnFromMissedChanges() {
	s := st.missChanges()
	for _, node := range s.stopped {
		for i := range s.families {
			if h, next := s.part(i), s.neighbor(node.machine); slices.Contains(s.holders(h), node.machine) && next.up() && s.chance(0.6) {
				s.replace(h, node.machine, next)
			}
		}
	}
	st.insist(s.families, count)
	st.unguided = false
	trusts := st.chance(0.3)
	for _, node := range s.stopped {
		node.start()
		for range pick(st.dice, 0, 1, 3) {
			st.until(time.Second, func() bool { return len(node.process.host.StatusReport().FormerVoters) > 0 })
			if trusts {
				node.process.post(node.process.host.Trust)
			}
			if st.wait(st.around(10*us, 500*ms)); st.chance(0.7) {
				node.cutPower()
				node.start()
			}
		}
	}
	st.insist(s.families, count)
	limit := 20 * time.Second
	if trusts {
		limit += 2 * time.Minute // A trusted replica takes a minute to believe that it has left; see journal/bugs/1000.
	}
	m := &mishap{stage: st}
	st.must(st.until(limit, m.isSettled), "the cell did not settle: %v; %v", m.mapTrouble(), m.replicaTrouble())
}

// The voters have later writes, and are only out of reach. One of them may have lost its disk, and nobody trusts that one.
func TestStoryATrustedFormerVoterDoesNotDisplaceVotersThatAreOutOfReach(t *testing.T) {
	tell(t, plainSettings(9, 3), func(st *stage) {
		former, h := st.leaveAStoppedVoter(), st.watched()
		st.vacate(st.holders(h), h)
		st.write()
		voters := st.holders(h)
		if st.chance(0.5) {
			i := slices.IndexFunc(voters, func(m *machine) bool { return m.domain != former.domain })
			voters[i].wipe()
			voters = slices.Delete(voters, i, i+1)
		}
		for _, m := range voters {
			m.kill()
		}
		for _, m := range st.those(func(m *machine) bool { return !m.up() && !slices.Contains(voters, m) }) {
			m.start()
		}
		st.expect("the node learned that the range had left", func() bool { return former.keeps(h.ID) })
		m := &mishap{stage: st}
		for range 3 {
			m.trust(former)
			st.wait(time.Second)
		}
		st.mustNotTakeAWrite(st.those((*machine).up)...)
		for _, voter := range voters {
			voter.start()
			st.wait(st.around(ms, 3*time.Second))
		}
		st.write()
		st.unguided = false
		st.must(st.until(2*time.Minute, m.isSettled), "the cell did not settle: %v; %v", m.mapTrouble(), m.replicaTrouble())
	})
}

// A node stops in the last step of a move, as a learner. The range then loses all three of its disks.
func TestStoryAFormerLearnerKeepsTheLastCopyOfARange(t *testing.T) {
	tell(t, plainSettings(9, 3), func(st *stage) {
		h, s := st.watched(), &saga{stage: st}
		st.vacate(st.holders(h), h)
		st.write()
		st.wait(2 * time.Second)
		voters := st.holders(h)
		former := voters[0]
		voters[0] = st.neighbor(former)
		st.command(h, moveTo(voters...), func() bool {
			own := former.replicas()[h.ID].Range
			member, _ := own.ReplicaOn(former.id)
			return member.Role == cell.Learner
		})
		former.process.guard(func() { former.process.chores.finishWrite() })
		cut := st.network.part([]*machine{former}, st.those(func(m *machine) bool { return m != former }))
		st.move(h, voters...)
		st.vacate(voters, h)
		st.wait(2 * time.Second)
		st.must(former.stores(h.ID), "%v heard of the move too soon", former)
		for _, m := range voters {
			m.wipe()
		}
		st.network.reconnect(cut)
		s.loseDisks(nil)
		st.must(former.stores(h.ID), "%v erased the last copy", former)
		st.chooseCopyOf(h, former)
		s.recover()
	})
}

// The metadata range leaves a stopped node and a running one, and then loses all three of its disks.
func TestStoryAFormerVoterKeepsTheLastCopyOfTheMetadataRange(t *testing.T) {
	tell(t, plainSettings(9, 3), func(st *stage) {
		h, s := st.ranges.byID[cell.GroupRange], &saga{stage: st}
		st.vacate(st.holders(h), h)
		voters := st.holders(h)
		former := voters[0]
		st.wait(2 * time.Second)
		former.kill()
		st.wait(2 * time.Second)
		for _, leaving := range voters[:2] {
			st.replace(h, leaving, st.neighbor(leaving))
			st.wait(2 * time.Second)
		}
		s.loseDisks(st.holders(h))
		st.must(former.stores(h.ID), "%v erased the last copy", former)
		s.recover()
	})
}
