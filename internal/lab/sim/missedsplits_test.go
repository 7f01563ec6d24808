package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/cellcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// In these stories an operator trusts a replica that has missed splits. They write only what some surviving disk will
// have, so the usual ending fails if the cell does not settle, or loses any write at all.

// A mishap is a range of which one replica has been left behind, and whose other two disks are about to be lost.
type mishap struct {
	*stage
	a, b, laggard *machine
	parts         []*history         // In order. The first has the ID that the laggard knows.
	families      []cellcheck.Family // One in each part.
}

// missSplits writes throughout the watched range, stops one of its nodes, and splits it into equal parts.
func (st *stage) missSplits(parts int, beforehand func(*mishap)) *mishap {
	m := &mishap{stage: st, parts: []*history{st.watched()}}
	m.a, m.b, m.laggard = st.cast()
	st.vacate([]*machine{m.a, m.b, m.laggard}, st.watched())
	var starts []keyspace.Position
	whole := st.watched().Bounds
	width := (whole.Last - whole.First) / keyspace.Position(parts)
	for i := range keyspace.Position(parts) {
		starts = append(starts, whole.First+i*width)
		m.families = append(m.families, st.clients.workload.within(keyspace.Bounds{Table: whole.Table, First: starts[i], Last: starts[i] + width - 1}))
	}
	st.insist(m.families, count)
	st.wait(2 * time.Second)
	if beforehand != nil {
		beforehand(m)
	}
	m.laggard.kill()
	for _, at := range starts[1:] {
		m.parts = append(m.parts, st.splitAt(m.parts[len(m.parts)-1], at))
	}
	st.wait(2 * time.Second)
	return m
}

func (st *stage) splitAt(parent *history, at keyspace.Position) (right *history) {
	st.meddler.lastRange++
	id := st.meddler.lastRange
	st.command(parent, cell.Order{Split: &cell.Split{At: at, Right: id}}, func() bool { return st.ranges.byID[id] != nil })
	st.expect("the new range had a leader", func() bool { return st.ranges.byID[id].leader != 0 })
	return st.ranges.byID[id]
}

// rescue moves some of a part's replicas to nodes that will survive, and writes to it.
func (m *mishap) rescue(part int, leaving ...*machine) {
	for _, node := range leaving {
		m.replace(m.parts[part], node, m.neighbor(node))
	}
	m.insist(m.families[part:part+1], count)
	m.wait(time.Second)
}

func (m *mishap) trio() []*machine { return []*machine{m.laggard, m.a, m.b} }

func (m *mishap) loseBothDisks() {
	m.a.wipe()
	m.b.wipe()
	m.forgetHistory()
	m.meetBehindACut(m.machines...)
	m.wait(3 * time.Second)
}

func (m *mishap) trust(machines ...*machine) { m.trustAsChosen(machines...) }

// trustUntil trusts some nodes every few seconds, as an operator would while status shows that they wait.
func (m *mishap) trustUntil(what string, done func() bool, machines ...*machine) {
	for range 10 {
		if m.trust(machines...); m.until(3*time.Second, done) {
			return
		}
	}
	m.failf("no trust brought it about that %s: %v", what, errors.Join(m.mapTrouble(), m.replicaTrouble()))
}

// setDraining repeats its request, since a simulated controller that is writing drops one.
func (m *mishap) setDraining(node *machine, draining bool) {
	isSet := func() bool {
		n, _ := m.latest.Node(node.id)
		return n.Draining == draining
	}
	for deadline := m.now + patience; !isSet(); m.until(100*ms, isSet) {
		m.must(m.now < deadline, "the controller did not take the drain of %v", node)
		m.drain(node, !draining)
	}
}

// wentOn returns a test of whether a range has applied an entry since a trust.
func (m *mishap) wentOn(part int) func() bool {
	return func() bool { return m.hasGoneOn(m.parts[part].ID) }
}

func (m *mishap) isSettled() bool { return m.mapTrouble() == nil && m.replicaTrouble() == nil }

func (m *mishap) watch(part int) { m.family = m.families[part] }

func TestStoryAPartThatSplitOffKeepsItsWritesThoughBothEmptyNodesJoinTheReplicaThatMissedTheSplit(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		m := st.missSplits(2, nil)
		m.rescue(1, m.laggard)
		m.loseBothDisks()
		cut := st.network.part(m.trio(), []*machine{st.neighbor(m.laggard)})
		m.trustUntil("both empty nodes joined the laggard", func() bool {
			return !slices.ContainsFunc(m.trio(), func(node *machine) bool { return node.replicas()[m.parts[0].ID].AppliedEpoch == 0 })
		}, m.trio()...)
		st.network.reconnect(cut)
		m.watch(1)
		st.mustNotTakeAWrite(m.trio()...)
		st.unguided = false
		m.trustUntil("the cell settled", m.isSettled, m.trio()...)
		saved := func(node *machine) bool { return len(st.savedCounts(node)) > 0 }
		st.must(slices.ContainsFunc(m.trio(), saved), "the laggard's copy of the part was discarded with no checkpoint")
	})
}

// The trusted replica then has no majority, because no node can hold both. The runbook says to drain one of them.
func TestStoryADrainLetsATrustedReplicaGoOnIfBothEmptyNodesJoinThePartThatSplitOff(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		m := st.missSplits(2, nil)
		m.rescue(1, m.laggard)
		m.loseBothDisks()
		cut := st.network.part([]*machine{m.laggard}, []*machine{m.a, m.b})
		m.trustUntil("both empty nodes joined the part that split off", func() bool {
			return m.a.replicas()[m.parts[1].ID].AppliedEpoch > 0 && m.b.replicas()[m.parts[1].ID].AppliedEpoch > 0
		}, m.trio()...)
		st.network.reconnect(cut)
		m.setDraining(m.a, true)
		st.unguided = false
		m.trustUntil("the laggard had a majority", m.wentOn(0), m.trio()...)
	})
}

func TestStoryATrustedReplicaBringsBackThePartsThatNoOtherDiskHas(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		m := st.missSplits(4, nil)
		m.rescue(2, m.trio()...)
		m.loseBothDisks()
		m.trustUntil("the laggard had a majority", m.wentOn(0), m.trio()...)
	})
}

func TestStoryATrustedReplicaWaitsForTheNodesOfAPartThatSplitOff(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		m := st.missSplits(2, nil)
		m.rescue(1, m.laggard)
		survivor := st.neighbor(m.laggard)
		m.loseBothDisks()
		survivor.kill()
		m.trustUntil("the laggard had a majority", m.wentOn(0), m.trio()...)
		st.unguided = false
		st.wait(5 * st.settings.policy.DeadAfter)
		m.watch(1)
		st.mustNotTakeAWrite(m.trio()...)
		survivor.start()
		st.wait(3 * time.Second) // It drops the replicas that were moved away meanwhile.
		m.trustUntil("the cell settled", m.isSettled, append(m.trio(), survivor)...)
	})
}

// The laggard has missed two splits, and another node only the second. That one has the latest copy of the last part.
func TestStoryALostPartComesBackFromTheReplicaThatMissedTheFewestSplits(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		m := st.missSplits(2, nil)
		middle, survivor := m.parts[1], st.neighbor(m.laggard)
		m.rescue(1, m.laggard)
		_, end := middle.Bounds.SplitAt(middle.Bounds.First + (middle.Bounds.Last-middle.Bounds.First)/2)
		st.insist([]cellcheck.Family{st.clients.workload.within(end)}, count)
		st.wait(2 * time.Second)
		survivor.kill()
		st.splitAt(middle, end.First)
		st.wait(2 * time.Second)
		m.loseBothDisks()
		cut := st.network.part(m.trio(), []*machine{survivor})
		m.trustUntil("the laggard had a majority", m.wentOn(0), m.trio()...)
		st.network.reconnect(cut)
		st.unguided = false
		m.trustUntil("the cell settled", m.isSettled, append(m.trio(), survivor)...)
	})
}

// No trust is needed for three old disks to elect a leader, since they agree with each other.
func TestStoryARangeThatIsRestoredToBeforeASplitDoesNotServeThePartThatMovedAway(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		old := map[*machine]*drive{}
		m := st.missSplits(2, func(m *mishap) {
			for _, node := range m.trio() {
				old[node] = node.drive.image()
			}
		})
		m.rescue(1, m.trio()...)
		for _, node := range m.trio() {
			node.restore(old[node])
		}
		st.forgetHistory()
		st.meetBehindACut(st.machines...)
		st.wait(3 * time.Second)
		m.watch(1)
		st.mustNotTakeAWrite(m.trio()...)

		for _, node := range m.trio() {
			node.kill()
		}
		m.a.start()
		m.b.start()
		st.wait(time.Second)
		m.trustUntil("the range had a leader", m.wentOn(0), m.a, m.b)
	})
}

// missMoves stops one of the watched range's nodes, and moves some of the other replicas. Then it empties the disks of
// the range's other voters, and trusts every node until the range goes on.
func (st *stage) missMoves(moves int) {
	m := st.missSplits(1+st.telling%2, nil) // It may have missed a split too.
	for _, leaving := range []*machine{m.a, m.b}[:moves] {
		st.replace(m.parts[0], leaving, st.neighbor(leaving))
	}
	st.wait(2 * time.Second)
	if len(m.parts) > 1 {
		m.rescue(1, append([]*machine{m.a, m.b}[:moves], m.laggard)...)
	}
	for _, node := range st.holders(m.parts[0]) {
		if node != m.laggard {
			node.wipe()
		}
	}
	st.forgetHistory()
	st.meetBehindACut(st.machines...)
	st.wait(3 * time.Second)
	m.trustUntil("the laggard had a majority", m.wentOn(0), st.machines...)
	st.unguided = false
	m.trustUntil("the cell settled", m.isSettled, st.machines...)
}

func TestStoryACellSettlesAfterATrustOfAReplicaThatMissedAMove(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) { st.missMoves(1) })
}

func TestStoryACellSettlesAfterATrustOfAReplicaThatMissedTheMovesOfBothItsPeers(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) { st.missMoves(2) })
}

// The seed chooses the splits, which parts survive, whether the laggard was in a move, and the power cuts that follow.
func TestStoryNoSurvivingWriteIsLostWhateverATrustedReplicaMissed(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		m := st.missSplits(pick(st.dice, 2, 3, 4), func(m *mishap) {
			if st.chance(0.5) {
				m.leaveInMidMove()
			}
		})
		for i := 1; i < len(m.parts); i++ {
			if rescued := pick(st.dice, 0, 1, 3); rescued > 0 {
				m.rescue(i, m.trio()[:rescued]...)
			}
		}
		m.loseBothDisks()
		m.trust(m.trio()...)
		if !st.until(3*time.Second, m.wentOn(0)) {
			m.setDraining(m.a, true) // Both empty nodes may have joined parts that split off.
			st.unguided = false
			m.trustUntil("the laggard had a majority", m.wentOn(0), m.trio()...)
			m.setDraining(m.a, false)
		}
		st.unguided = false
		for range pick(st.dice, 0, 2, 6) {
			st.wait(st.between(ms, 300*ms))
			victim := st.anyMachine()
			victim.cutPower()
			victim.start()
		}
		st.wait(3 * time.Second)
		m.trustUntil("the cell settled", m.isSettled, m.trio()...)
	})
}

// leaveInMidMove stops the laggard while the range has a learner, and then calls the move off.
func (m *mishap) leaveInMidMove() {
	h, learner := m.parts[0], m.neighbor(m.b)
	cut := m.network.part([]*machine{learner}, m.trio())
	m.command(h, moveTo(m.a, m.laggard, learner), func() bool { return !h.Settled() })
	m.wait(time.Second)
	m.laggard.kill()
	m.move(h, m.trio()...)
	m.network.reconnect(cut)
}

// The former member's tombstone is from writes that were given up, and says that the part's present leader has left.
func TestStoryAPartThatWasBroughtBackCanMoveToANodeThatHadLeftIt(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		m := st.missSplits(2, nil)
		part, former := m.parts[1], st.neighbor(m.a)
		st.replace(part, m.laggard, st.neighbor(m.laggard))
		st.replace(part, m.a, former)
		st.replace(part, former, m.a)
		st.wait(2 * time.Second)
		st.neighbor(m.laggard).wipe()
		m.loseBothDisks()
		st.unguided = false
		m.trustUntil("the part was back", m.wentOn(1), m.trio()...)
		st.unguided = true
		st.wait(time.Second)
		part = st.ranges.byID[part.ID]
		st.move(part, m.laggard, former, m.b)
	})
}

// missMovesWithTheMap has the metadata range go back too, so its map has neither the moves nor the split that the laggard
// missed. The disks that the range moved to are lost.
func (st *stage) missMovesWithTheMap(parts int, beforeRestart func(oldMap *cell.Map)) {
	var old *drive
	m := st.missSplits(parts, func(m *mishap) { old = st.neighbor(m.laggard).drive.image() })
	lost := []*machine{st.neighbor(m.a), st.neighbor(m.b)}
	st.replace(m.parts[0], m.a, lost[0])
	st.replace(m.parts[0], m.b, lost[1])
	if len(m.parts) > 1 {
		m.rescue(1, m.b)
	}
	st.wait(2 * time.Second)
	st.neighbor(m.laggard).restore(old)
	for _, node := range lost {
		node.wipe()
	}
	beforeRestart(old.known)
	st.forgetHistory()
	st.meetBehindACut(st.machines...)
	st.wait(3 * time.Second)
	st.unguided = false
	m.trustUntil("the cell settled", m.isSettled, st.machines...)
}

// Only the tombstones of the former members show the moves.
func TestStoryACellSettlesIfItsMapMissedTheSameMovesAsATrustedReplica(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) { st.missMovesWithTheMap(1+st.telling%2, func(*cell.Map) {}) })
}

// A former member's node still has copies that were frozen in the history which the trust gives up.
func TestStoryACopyInPiecesIsNeverOfAHistoryThatATrustGaveUp(t *testing.T) {
	settings := plainSettings(6, 3)
	settings.copiesInPieces = true
	tell(t, settings, func(st *stage) { st.missMovesWithTheMap(1+st.telling%2, func(*cell.Map) {}) })
}

// A former member is killed before its store has the tombstone, and returns as a learner with a longer log than the laggard's.
func TestStoryACellSettlesIfAFormerMemberReturnsWithMovesThatItsMapMissed(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) { st.missMovesWithTheMap(1, st.killAllWithMap) })
}

func TestStoryACellSettlesIfAFormerMemberReturnsWithASplitThatItsMapMissed(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) { st.missMovesWithTheMap(2, st.killAllWithMap) })
}

// Neither the map nor any disk has the part that split off, so it has to be named again.
func TestStoryACellSettlesIfAFormerMemberReturnsWithASplitWhoseOtherPartIsLost(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		var old *drive
		m := st.missSplits(2, func(m *mishap) { old = st.neighbor(m.laggard).drive.image() })
		for _, part := range []*history{m.parts[1], m.parts[0]} {
			st.replace(part, m.a, st.neighbor(m.a))
			st.replace(part, m.b, st.neighbor(m.b))
			st.wait(2 * time.Second)
			if part == m.parts[1] { // A trust flushes the store, so only this part leaves tombstones on the disks.
				m.trust(m.a, m.b)
				st.wait(time.Second)
			}
		}
		st.neighbor(m.laggard).restore(old)
		st.neighbor(m.a).wipe()
		st.neighbor(m.b).wipe()
		st.killAllWithMap(old.known)
		st.forgetHistory()
		st.meetBehindACut(st.machines...)
		st.wait(3 * time.Second)
		st.unguided = false
		m.trustUntil("the cell settled", m.isSettled, st.machines...)
	})
}

func (st *stage) killAllWithMap(oldMap *cell.Map) {
	for _, m := range st.machines {
		m.kill()
		m.drive.known = oldMap // A real node replaces a map from a lost history by itself.
	}
}
