package sim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/cellcheck"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// In these stories voters that have lost writes look much like voters that have not, and a learner has those writes.

// keepALearner begins a move, and changes the leader so that it goes no further.
func (st *stage) keepALearner() *stranding {
	h := st.watched()
	s := &stranding{mishap: &mishap{stage: st}, h: h, voters: st.holders(h), old: map[*machine]*drive{}}
	st.vacate(s.voters, h)
	a, b, c := st.cast()
	s.learner = st.neighbor(c)
	st.command(h, moveTo(a, b, s.learner), func() bool { return len(h.With(cell.Learner)) > 0 })
	st.lead(h, b)
	st.follows(s.learner)
	st.wait(time.Second)
	st.must(!h.Joint() && len(h.With(cell.Learner)) == 1, "the move went on")
	return s
}

func (s *stranding) copyVotersDisks() {
	for _, voter := range s.voters {
		s.old[voter] = voter.drive.image()
	}
}

// The range takes writes, and then elects a leader two terms later. The learner restarts, and no longer knows that this
// leader's entry is committed. Old disks elect a leader in the term between, so their log seems to have all that it has applied.
func TestStoryOldDisksThatHaveALeaderWaitForALearnerWhoseDiskStalls(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(2), plainSettings(9, 3), func(st *stage) {
		s := st.keepALearner()
		s.copyVotersDisks()
		for range 5 {
			st.write()
		}
		st.wait(time.Second)
		leader, b, c := st.cast()
		term := s.h.term
		unheard := st.network.block([]*machine{c}, []*machine{leader, b})
		st.command(s.h, cell.Order{Lead: c.id}, func() bool { return c.replicas()[s.h.ID].Term > term })
		st.network.part([]*machine{leader}, []*machine{b}) // So nobody wins the term in which c has voted for itself.
		st.wait(3 * time.Second)
		c.kill()
		st.network.reconnect(unheard)
		c.start()
		st.expect("the range had another leader", func() bool { return s.h.term > term })
		st.network.reconnect(st.network.all)
		st.wait(2 * time.Second)
		s.learner.kill()
		for _, voter := range s.voters {
			voter.restore(s.old[voter])
		}
		st.forgetHistory()
		st.meetBehindACut(st.besides(s.learner)...)
		st.network.reconnect(st.network.all)
		st.network.part([]*machine{s.learner}, s.voters)
		s.learner.start()
		st.wait(3 * time.Second)
		own, voter := s.learner.replicas()[s.h.ID], c.replicas()[s.h.ID]
		st.must(own.Applied < own.Logged && term < voter.LoggedTerm && voter.LoggedTerm < own.LoggedTerm,
			"the learner has %+v, and a voter %+v", own, voter)
		s.stallLearner(func() { st.network.reconnect(st.network.all) })
		st.read()
	})
}

func deleteFleeting(f cellcheck.Family) kv.Op {
	return kv.Op{Kind: kv.Delete, Key: f.Key(cellcheck.Fleeting)}
}

// strandALearnerAfterWrites has the range take writes and gain a learner, which is then cut off.
func (s *stranding) strandALearnerAfterWrites() {
	for range 5 {
		s.write()
	}
	s.learner = s.neighbor(s.voters[0])
	s.command(s.h, moveTo(s.learner, s.voters[1], s.voters[2]), func() bool { return s.learner.replicas()[s.h.ID].Applied > 0 })
	s.learner.process.guard(func() { s.learner.process.chores.finishWrite() })
	s.network.isolate(s.learner)
	s.wait(2 * time.Second)
}

// trustAsAdvised adopts the learner with the command that status gives, and then does as status says.
func (s *stranding) trustAsAdvised() {
	s.statusMustNameTheLearner()
	s.trust(s.learner)
	s.wait(8 * time.Second)
	s.forgetHistory()
	s.doAsStatusSays()
	s.read()
}

// The voters go back to old disks, take writes, and gain a learner. They then get back the disks from before that restore,
// whose last write is older than the learner's and is not in its history.
func TestStoryALearnerKeepsItsWritesThoughARestoreOfTheVotersIsUndone(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(1), plainSettings(9, 3), func(st *stage) {
		h := st.watched()
		s := &stranding{mishap: &mishap{stage: st, parts: []*history{h}}, h: h, voters: st.holders(h), old: map[*machine]*drive{}}
		st.vacate(s.voters, h)
		st.wait(2 * time.Second)
		s.copyVotersDisks()
		first := s.old
		_, b, _ := st.cast()
		st.lead(h, b)
		st.insist([]cellcheck.Family{st.family}, deleteFleeting)
		st.wait(time.Second)
		s.old = map[*machine]*drive{}
		s.copyVotersDisks()
		for _, voter := range s.voters {
			voter.restore(first[voter])
		}
		st.forgetHistory()
		st.meetBehindACut(st.machines...)
		s.strandALearnerAfterWrites()
		s.loseVoters(3)
		s.trustAsAdvised()
	})
}

// The disks are copied while a leader's first write is only in its own log. The range drops that write, and the old disks commit it.
func TestStoryAWriteThatWasNeverAcknowledgedDoesNotOutweighALearner(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(1), plainSettings(9, 3), func(st *stage) {
		h := st.watched()
		s := &stranding{mishap: &mishap{stage: st, parts: []*history{h}}, h: h, voters: st.holders(h), old: map[*machine]*drive{}}
		st.vacate(s.voters, h)
		b, leader, c := st.cast()
		st.lead(h, leader)
		st.wait(2 * time.Second)
		st.network.block([]*machine{leader}, []*machine{b, c})
		st.ask(leader, deleteFleeting(st.family))
		st.wait(20 * ms)
		s.copyVotersDisks()
		leader.kill()
		st.network.reconnect(st.network.all)
		st.write()
		leader.start()
		st.wait(2 * time.Second)
		s.strandALearnerAfterWrites()
		s.loseVoters(3)
		s.trustAsAdvised()
	})
}

// The learner's disk hangs with the first entry of a leader that has stopped. One of the two other voters was cut off meanwhile.
func TestStoryVotersDoNotWaitForAHungLearnerThatAppliedNothingOfItsLastTerm(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(1), plainSettings(9, 3), func(st *stage) {
		s := st.keepALearner()
		b, leader, c := st.cast()
		st.network.part([]*machine{c}, []*machine{leader, b})
		st.lead(s.h, leader)
		st.network.block([]*machine{leader}, []*machine{b})
		st.wait(20 * ms)
		leader.kill()
		st.wait(time.Second)
		own := s.learner.replicas()[s.h.ID]
		st.must(own.LoggedTerm == s.h.term && own.Applied < own.Logged, "the learner has %+v", own)
		s.learner.sickness = sickness{share: 1}
		s.trust(s.learner)
		st.wait(50 * ms)
		st.network.reconnect(st.network.all)
		st.write()
	})
}

// A part splits off while the voters have only the names that its parent gave it. They go back to that time, and have not served since.
func TestStoryALearnerOfAPartWinsOverOldDisksFromJustAfterTheSplit(t *testing.T) {
	tellSeeds(t, *firstSeed, seedsToRun(2), plainSettings(9, 3), func(st *stage) {
		parent := st.watched()
		_, b, _ := st.cast()
		st.lead(parent, b)
		st.write()
		st.meddler.lastRange++
		split := &cell.Split{At: st.position(), Right: st.meddler.lastRange}
		st.command(parent, cell.Order{Split: split}, func() bool { return st.watched() != parent })
		st.wait(2 * time.Second)
		s := st.anyStranding(st.watched())
		s.loseVoters(3)
		s.statusMustNameTheLearner()
		s.doAsStatusSays()
	})
}
