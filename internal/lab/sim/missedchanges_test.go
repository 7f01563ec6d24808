package sim

import (
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/cellcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// In these stories the seed chooses which nodes stop, which splits and moves they miss, which disks are then emptied, and
// the faults that follow. The operator trusts every node, and drains one if status says so. No surviving write may be lost.

func TestStoryATrustKeepsEverySurvivingWriteOfARangeOfThree(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) { st.missAnything() })
}

func TestStoryATrustKeepsEverySurvivingWriteOfARangeOfFive(t *testing.T) {
	tell(t, plainSettings(10, 5), (*stage).missAnythingWithFive)
}

// With this seed the latest copy is on a running voter that joined the range after the trusted replica had stopped.
func TestStoryATrustKeepsTheWritesOfAVoterThatJoinedLater(t *testing.T) {
	tellSeeds(t, 914313, 1, plainSettings(10, 5), (*stage).missAnythingWithFive)
}

// The trusted replica defers to the later voter, which is then lost too. Another trust has to end the wait.
func TestStoryASecondTrustEndsTheWaitForALaterVoterThatHasStopped(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(2), plainSettings(10, 5), func(st *stage) {
		st.watchARangeOfFive()
		h := st.watched()
		st.vacate(st.holders(h), h)
		st.wait(2 * time.Second)
		voters := st.holders(h)
		laggard, leaving, later := voters[0], voters[1], st.neighbor(voters[1])
		laggard.kill()
		st.wait(2 * time.Second)
		st.replace(h, leaving, later)
		st.wait(2 * time.Second)
		for _, m := range voters[2:] {
			m.wipe()
		}
		st.forgetHistory()
		st.meetBehindACut(st.machines...)
		st.wait(3 * time.Second)

		m := &mishap{stage: st, parts: []*history{h}}
		m.trust(laggard)
		st.wait(3 * time.Second)
		later.kill()
		m.trustUntil("the range went on", m.wentOn(0), voters...)
		later.wipe()
		st.forgetHistory()
	})
}

// With this seed the map takes back some moves, and a follower then passes through generations that lack the splits.
func TestStoryATrustBringsBackEveryPartOfARangeOfFive(t *testing.T) {
	tellSeeds(t, 914528, 1, plainSettings(10, 5), (*stage).missAnythingWithFive)
}

// With this seed a former voter starts with the latest generation that is left, and learns that it has left before any trust.
func TestStoryATrustedRangeGoesOnFromTheLaterCopyOfAFormerVoter(t *testing.T) {
	tellSeeds(t, 915082, 1, plainSettings(10, 5), (*stage).missAnythingWithFive)
}

// With this seed two trusted replicas missed different splits, and the first needs a node on which the second waits.
func TestStoryStatusAdvisesADrainThatCanEnd(t *testing.T) {
	tellSeeds(t, 1701090, 1, plainSettings(10, 5), (*stage).missAnythingWithFive)
}

// With this seed a power cut follows the first trust, and a part that missed a split elects a leader with no trust epoch.
func TestStoryATrustReachesALeaderThatMissedASplit(t *testing.T) {
	tellSeeds(t, 1703060, 1, plainSettings(6, 3), (*stage).missAnything)
}

// With this seed a node stops just after it has left the range, and replays its last generations as it starts.
func TestStoryATrustedRangeGoesOnWithoutAReplicaThatWasErasedBeforeTheLoss(t *testing.T) {
	tellSeeds(t, 1720023, 1, plainSettings(10, 5), (*stage).missAnythingWithFive)
}

// The range leaves a stopped node, which has a write that an earlier one lacks. Then all its other disks are lost.
func TestStoryAFormerVoterKeepsTheLastCopyOfAWrite(t *testing.T) {
	tell(t, plainSettings(10, 5), func(st *stage) {
		st.watchARangeOfFive()
		h := st.watched()
		st.vacate(st.holders(h), h)
		st.wait(2 * time.Second)
		s, voters := &saga{stage: st}, st.holders(h)
		stop := func(m *machine) {
			s.stopped = append(s.stopped, stoppedNode{m, m.replicas()})
			m.kill()
			st.wait(2 * time.Second)
		}
		moveOff := func(m *machine) {
			st.replace(h, m, st.neighbor(m))
			st.wait(2 * time.Second)
		}

		stop(voters[0])
		moveOff(voters[2])
		st.write()
		st.wait(2 * time.Second)
		stop(voters[1])
		moveOff(voters[1])
		s.loseDisks(s.running(h))
		s.recover()
	})
}

// The laggard has the only copy of the part that split off. The other part still has a majority, and brings it up to date.
func TestStoryASnapshotSparesTheLastCopyOfAPartThatSplitOff(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		m := st.missSplits(2, nil)
		m.rescue(0, m.a, m.b)
		m.watch(0)
		m.loseBothDisks()
		lost := m.parts[1].Bounds
		hasKeys := func(node *machine) bool {
			return slices.ContainsFunc(slices.Collect(maps.Values(node.replicas())), func(s cell.ReplicaStatusReport) bool {
				return s.Range.Bounds.Overlaps(lost)
			})
		}
		m.must(slices.ContainsFunc(m.machines, hasKeys), "the snapshot erased the last copy of %v", lost)
		m.trustUntil("the cell settled", m.isSettled, m.trio()...)
	})
}

// The laggard has missed several splits. The seed chooses which of the parts survive, which were moved away from the
// laggard before they were lost, and the power cuts that fall while it brings those back.
func TestStoryATrustRevivesEveryLostPartFromAReplicaThatMustTakeASnapshot(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		m := st.missSplits(pick(st.dice, 2, 3, 5), func(m *mishap) {
			// It is needed for these writes, and is stopped before its disk shows that the last of them is committed.
			cut := st.network.part([]*machine{m.b}, []*machine{m.a, m.laggard})
			st.insist(m.families, count)
			st.network.reconnect(cut)
		})
		m.rescue(0, m.a, m.b)
		for i := 1; i < len(m.parts); i++ {
			if st.chance(0.4) {
				m.rescue(i, m.trio()[:pick(st.dice, 2, 3)]...)
			}
		}
		m.loseBothDisks()
		st.unguided = false
		st.wait(pick(st.dice, 0, 3*st.settings.policy.DeadAfter))
		for range pick(st.dice, 0, 4, 8) {
			m.trust(m.trio()...)
			st.until(st.between(ms, 3*time.Second), func() bool { return m.laggard.replicas()[m.parts[0].ID].Applied == 0 })
			st.wait(st.around(10*us, 20*ms))
			victim := pick(st.dice, m.laggard, m.laggard, st.anyMachine())
			victim.cutPower()
			victim.start()
			st.wait(st.between(ms, time.Second))
		}
		m.trustUntil("the cell settled", m.isSettled, m.trio()...)
	})
}

// No disk is lost. A follower needs the controller's word only if the other part has moved away from it.
func TestStoryAFollowerThatMissedASplitCatchesUpFromASnapshot(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		m, movedAway := st.missSplits(2, nil), st.telling%2 == 0
		m.rescue(0, m.a, m.b)
		if m.rescue(1, m.a, m.b); movedAway {
			m.rescue(1, m.laggard)
		}
		st.unadvised = !movedAway
		m.laggard.start()
		st.must(st.until(3*time.Second, m.isSettled), "the follower did not catch up: %v", m.replicaTrouble())
		st.unadvised = false
	})
}

// The other part's disks are whole, but their nodes are down. No trust may give up their writes.
func TestStoryATrustRevivesNoPartWhileItsNodesAreDown(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		m := st.missSplits(2, nil)
		m.rescue(0, m.a, m.b)
		st.insist(m.families[1:], count)
		m.a.kill()
		m.b.kill()
		m.laggard.start()
		for range 10 {
			st.wait(st.settings.policy.DeadAfter / 2)
			m.trust(m.laggard)
		}
		st.must(m.laggard.replicas()[m.parts[0].ID].Range.Bounds.Overlaps(m.parts[1].Bounds), "the laggard gave up its copy")
	})
}

// With this seed one stopped node has the range from before a split, and another has its first part from after it.
func TestStoryATrustSparesTheLastCopyOfAPartOfARangeOfFive(t *testing.T) {
	tellSeeds(t, 914128, 1, plainSettings(10, 5), (*stage).missAnythingWithFive)
}

// With this seed two former members take the survivor's snapshot, stop as former voters, and are then trusted.
func TestStoryTwoTrustedCopiesOfASurvivorKeepTheWriteThatIsOnlyInItsLog(t *testing.T) {
	tellSeeds(t, 1721145, 1, plainSettings(6, 3), (*stage).missAnything)
}

// With this seed a node misses two splits, and learns only of the first from a log.
func TestStoryAPartGoesOnFromAReplicaThatLearnedOfItLateAndMissedItsSplit(t *testing.T) {
	tellSeeds(t, 1721011, 1, plainSettings(6, 3), (*stage).missAnything)
}

// With this seed a part comes back from a log, on the nodes that it had before a move, and elects a leader in no new epoch.
func TestStoryATrustReachesALeaderThatMissedAMove(t *testing.T) {
	tellSeeds(t, 1980024, 1, plainSettings(6, 3), (*stage).missAnything)
}

// The survivor was only cut off, so it waits for no witness. The operator does only what status says.
func TestStoryARangeGoesOnFromASurvivorThatMissedChangesWithoutARestart(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		whole := st.watched()
		m := &mishap{stage: st, parts: []*history{whole}}
		m.a, m.b, m.laggard = st.cast()
		st.vacate(m.trio(), whole)
		st.write()
		st.wait(2 * time.Second)
		cut := st.network.part([]*machine{m.laggard}, st.those(func(other *machine) bool { return other != m.laggard }))
		var lost []*machine
		if st.telling%2 == 0 {
			// The part that splits off survives on b, and a takes it again.
			st.splitAt(whole, whole.Bounds.Middle())
			lost = []*machine{m.a, st.neighbor(m.b)}
		} else {
			st.replace(whole, m.a, st.neighbor(m.a))
			lost = []*machine{st.neighbor(m.a), st.neighbor(m.b)}
		}
		st.replace(whole, m.b, st.neighbor(m.b))
		st.vacate([]*machine{st.neighbor(m.b)}, whole) // No other range is to lose its majority.
		st.wait(2 * time.Second)
		for _, node := range lost {
			node.wipe()
		}
		st.forgetHistory()
		st.network.reconnect(cut)
		st.meetBehindACut(st.machines...)
		m.doAsStatusSays()
	})
}

// The empty node forgets the trust in a power cut, and so starts no epoch when it takes the survivor's copy. A disk with
// the move could then return, win an election, and overwrite whatever had been acknowledged meanwhile.
func TestStoryALeaderThatMissedAMoveServesOnlyInANewEpoch(t *testing.T) {
	tell(t, plainSettings(6, 3), func(st *stage) {
		whole := st.watched()
		m := &mishap{stage: st, parts: []*history{whole}}
		m.a, m.b, m.laggard = st.cast()
		st.vacate(m.trio(), whole)
		st.write()
		st.wait(2 * time.Second)
		cut := st.network.part([]*machine{m.laggard}, st.those(func(other *machine) bool { return other != m.laggard }))
		st.replace(whole, m.b, st.neighbor(m.b))
		st.wait(2 * time.Second)
		m.a.wipe()
		st.neighbor(m.b).wipe()
		st.forgetHistory()
		m.a.start()
		st.neighbor(m.b).start()
		st.wait(2 * time.Second)
		m.trust(m.a)
		st.wait(2 * time.Second)
		m.a.cutPower()
		m.a.start()
		st.network.reconnect(cut)
		st.expect("the range had a leader", func() bool { return m.laggard.replicas()[whole.ID].Leader != 0 })
		st.wait(2 * time.Second)
		st.mustNotTakeAWrite(m.trio()...)
		m.doAsStatusSays()
	})
}

// All the range's disks go back to before a move that has only added a learner, or that was then called off. The map does
// not. No voter has an empty disk, and the old disks agree with each other, so they elect a leader that may not serve.
func TestStoryStatusNamesTheLeaderOfARangeThatIsRestoredToBeforeAMove(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(4), plainSettings(6, 3), func(st *stage) {
		whole := st.watched()
		m := &mishap{stage: st, parts: []*history{whole}}
		m.a, m.b, m.laggard = st.cast()
		st.vacate(m.trio(), whole)
		st.write()
		st.wait(2 * time.Second)
		old := map[*machine]*drive{}
		for _, node := range m.trio() {
			old[node] = node.drive.image()
		}

		learner := st.neighbor(m.b)
		st.command(whole, moveTo(m.a, learner, m.laggard), func() bool { return len(whole.With(cell.Learner)) > 0 })
		learner.kill()
		st.wait(2 * time.Second)
		if st.telling%2 == 0 {
			st.move(whole, m.trio()...)
			st.wait(2 * time.Second)
		}
		for _, node := range m.trio() {
			node.restore(old[node])
		}
		st.forgetHistory()
		st.meetBehindACut(st.machines...)
		st.wait(3 * time.Second)
		st.mustNotTakeAWrite(m.trio()...)
		m.doAsStatusSays()
		st.write()
	})
}

// doAsStatusSays trusts and drains the nodes that status names, and no others, until the cell has settled.
func (m *mishap) doAsStatusSays() {
	m.unguided = false
	var advice []string
	for range 20 {
		if m.wait(3 * time.Second); m.isSettled() {
			return
		}
		problems := m.problems()
		advice = (&saga{stage: m.stage}).drainAsAdvised(problems)
		for _, p := range problems {
			m.trust(m.namedBy(p)...)
		}
	}
	m.failf("the cell did not settle: %v; %v; status says %q", m.mapTrouble(), m.replicaTrouble(), advice)
}

func (st *stage) missAnythingWithFive() {
	st.watchARangeOfFive()
	st.missAnything()
}

func (st *stage) watchARangeOfFive() {
	st.createWideTable()
	st.expect("there was a table of five replicas", func() bool { return len(st.latest.Tables) == 2 })
	st.family = st.clients.workload.use(cellcheck.Family{Table: st.latest.Tables[1].ID, Prefix: "{wide}/"})
	st.write()
	st.converge()
}

// A saga is a range whose parts go on changing while some of their nodes are stopped.
type saga struct {
	*stage
	starts   []keyspace.Position // Where it may split.
	families []cellcheck.Family  // One after each start.
	stopped  []stoppedNode
}

type stoppedNode struct {
	*machine
	had map[cell.RangeID]cell.ReplicaStatusReport
}

// missChanges stops some voters while the watched range splits and moves.
func (st *stage) missChanges() *saga {
	const slots = 5
	s, whole := &saga{stage: st}, st.watched().Bounds
	st.vacate(st.holders(st.watched()), st.watched())
	width := (whole.Last - whole.First) / slots
	for i := range keyspace.Position(slots) {
		first := whole.First + i*width
		s.starts = append(s.starts, first)
		s.families = append(s.families, st.clients.workload.within(keyspace.Bounds{Table: whole.Table, First: first, Last: first + width - 1}))
	}
	st.insist(s.families, count)
	s.stopAVoter(s.part(0))
	for range pick(st.dice, 3, 6, 9) {
		s.changeSomething()
	}
	return s
}

func (st *stage) missAnything() {
	s := st.missChanges()
	lost := s.chooseLostDisks()
	for i := range s.families {
		if s.hasSurvivor(s.part(i), lost) {
			st.insist(s.families[i:i+1], count)
		}
	}
	st.wait(2 * time.Second)
	s.loseDisks(lost)
	s.recover()
}

// loseDisks empties some nodes, and then starts every node.
func (s *saga) loseDisks(lost []*machine) {
	for _, m := range lost {
		m.wipe()
	}
	before := s.ranges
	s.forgetHistory()
	s.meetBehindACut(s.machines...)
	s.wait(3 * time.Second)
	s.giveUpFormerLearners(before)
	s.forgetErasedLearners(before)
}

// giveUpFormerLearners tells the observer that a plain trust does not go on from a learner's copy. A node that was stopped
// just after it had left a range starts with one, and keeps it for a while. Copies of one trust epoch must still agree.
func (s *saga) giveUpFormerLearners(before *ranges) {
	for _, h := range s.ranges.all {
		for _, learner := range h.With(cell.Learner) {
			if before.byID[h.ID].Dropped(learner) {
				s.ranges.outlived[holding{s.machine(learner.Node()), h.ID}] = math.MaxUint64
				s.ranges.renumbered[h.ID] = true
			}
		}
	}
}

// forgetErasedLearners stops expecting a generation that only a former learner showed as it started. A node that is killed
// just after it has erased its replica finds that again, and erases it again. Whatever a node had as it stopped is expected.
func (s *saga) forgetErasedLearners(before *ranges) {
	for _, h := range s.ranges.all {
		var kept cell.Generation
		for _, m := range s.those((*machine).up) {
			kept = max(kept, m.replicas()[h.ID].Range.Generation)
		}
		for _, node := range s.stopped {
			kept = max(kept, node.had[h.ID].Range.Generation)
		}
		hasFormerLearner := slices.ContainsFunc(h.With(cell.Learner), before.byID[h.ID].Dropped)
		if i := slices.IndexFunc(h.generations, func(r cell.Range) bool { return r.Generation == kept }); hasFormerLearner && i >= 0 {
			h.Range = h.generations[i]
			h.generations = slices.DeleteFunc(h.generations, func(r cell.Range) bool { return r.Generation > kept })
		}
	}
}

func (s *saga) part(slot int) *history { return s.ranges.at(s.family.Table, s.starts[slot]) }

func (s *saga) anySlot() int { return slices.Index(s.starts, pick(s.dice, s.starts...)) }

func (s *saga) running(h *history) []*machine {
	return slices.DeleteFunc(s.holders(h), func(m *machine) bool { return !m.up() })
}

// stopAVoter does nothing if some range needs that node for its majority.
func (s *saga) stopAVoter(h *history) {
	s.wait(2 * time.Second)
	m := pick(s.dice, s.running(h)...)
	stays := func(id cell.NodeID) bool { return id != m.id && s.machine(id).up() }
	if !slices.ContainsFunc(s.ranges.all, func(other *history) bool { return !other.HasQuorum(stays) }) {
		s.tracef(m, "is left behind")
		s.stopped = append(s.stopped, stoppedNode{m, m.replicas()})
		m.kill()
		s.wait(2 * time.Second)
	}
}

func (s *saga) changeSomething() {
	slot := s.anySlot()
	h := s.part(slot)
	switch leaving := pick(s.dice, s.holders(h)...); {
	case s.chance(0.2):
		s.stopAVoter(h)
	case h.Bounds.CanSplitAt(s.starts[slot]) && s.chance(0.7):
		s.splitAt(h, s.starts[slot])
	case s.neighbor(leaving).up():
		s.replace(h, leaving, s.neighbor(leaving))
	}
	s.wait(time.Second)
}

func (s *saga) hasSurvivor(h *history, lost []*machine) bool {
	return slices.ContainsFunc(s.running(h), func(m *machine) bool { return !slices.Contains(lost, m) })
}

// chooseLostDisks returns the running voters of some part, or as many of them as leave a copy of every key.
func (s *saga) chooseLostDisks() []*machine {
	lost := s.running(s.part(pick(s.dice, 0, s.anySlot())))
	for slices.ContainsFunc(s.ranges.all, func(h *history) bool { return !s.hasSurvivor(h, lost) && !s.isLeftBehind(h, lost) }) {
		lost = lost[1:]
	}
	return lost
}

// isLeftBehind reports whether a stopped node has a range's keys, in a replica that is still a voter.
func (s *saga) isLeftBehind(h *history, lost []*machine) bool {
	for _, node := range s.stopped {
		for id, old := range node.had {
			now := s.ranges.byID[id]
			member, _ := old.Range.ReplicaOn(node.id)
			if old.Range.Bounds.Overlaps(h.Bounds) && slices.Contains(now.Voters(), member.ID) {
				return true
			}
		}
	}
	return false
}

func (s *saga) recover() {
	s.unguided = false
	settled := func() bool { return s.mapTrouble() == nil && s.replicaTrouble() == nil }
	faults := pick(s.dice, 0, 3, 8)
	var advice []string
	for range 20 {
		s.trustAsChosen(s.machines...)
		for ; faults > 0 && s.chance(0.8); faults-- {
			s.wait(s.between(ms, 500*ms))
			victim := s.anyMachine()
			victim.cutPower()
			victim.start()
		}
		if s.wait(3 * time.Second); settled() {
			return
		}
		advice = s.followAdvice()
	}
	s.failf("the cell did not settle: %v; %v; status says %q", s.mapTrouble(), s.replicaTrouble(), advice)
}

// followAdvice drains the nodes that status names, and no others. It returns what status said.
func (s *saga) followAdvice() (advice []string) { return s.drainAsAdvised(s.problems()) }

func (s *saga) drainAsAdvised(problems []adminapi.Problem) (advice []string) {
	for _, p := range problems {
		advice = append(advice, p.Message)
	}
	for _, n := range s.latest.Nodes {
		if named := strings.Contains(strings.Join(advice, "\n"), "node drain "+n.Name+"`"); named != n.Draining {
			s.drain(s.machine(n.ID), !named)
			s.wait(500 * ms)
		}
	}
	return advice
}
