package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/replication/message"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
)

// In these stories the faults do not end before the range must serve, or be repaired. Seeded runs check for progress
// only after every fault has ended.

// Each follower has a disk that works, and the two serve the range well if the leader is killed.
func TestStoryALeaderWhoseDiskHangsYieldsToFollowersThatAreOnlyUnfit(t *testing.T) {
	for name, impair := range map[string]func(*machine){
		"dead":      (*machine).kill,
		"hung disk": func(m *machine) { m.sickness = sickness{share: 1} },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, threeNodes(), func(st *stage) {
				a, b, c := st.cast()
				b.stepClock(time.Minute)
				c.setSpace(multiraft.Low)
				st.wait(5 * time.Second)
				st.write()
				st.must(st.leader() == a, "the only fit node does not lead")

				impair(a)
				st.ask(a, count(st.family))
				st.wait(3 * time.Second)
				st.read()
			})
		})
	}
}

// One node is dead, and another takes 350 to 700 ms for each sync. A leader that is in office serves with that.
func TestStoryAnElectionWaitsForAVoterWithASlowDisk(t *testing.T) {
	for _, victim := range []string{"follower", "leader"} {
		t.Run("dead "+victim, func(t *testing.T) {
			tell(t, threeNodes(), func(st *stage) {
				st.clients.start()
				_, slow, _ := st.cast()
				slow.sickness = sickness{share: 1, delay: 700 * ms}
				st.wait(3 * time.Second)
				dead := st.leader()
				if victim == "follower" {
					dead = st.besides(dead, slow)[0]
				}
				dead.kill()
				st.wait(time.Second)
				st.read()
			})
		})
	}
}

// As when shared storage is throttled. No disk is worse than another, and the ranges must come to rest and serve.
func TestStoryRangesServeWhileEveryDiskIsSlow(t *testing.T) {
	for _, delay := range []time.Duration{1500 * ms, 4 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			tell(t, threeNodes(), func(st *stage) {
				for _, m := range st.machines {
					m.sickness = sickness{share: 1, delay: delay}
				}
				st.leader().kill()
				st.leader().start()
				st.wait(15 * delay)
				st.read()
				for _, m := range st.machines {
					statusReport := m.process.host.StatusReport()
					st.must(!statusReport.DiskHung || statusReport.SlowTogether, "%v says that its disk alone hangs", m)
				}
			})
		})
	}
}

// Each write makes every node sick, and each pause makes them well again, but never at quite the same moment.
func TestStoryLeadersStayThroughPausesWhileEveryDiskIsSlow(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		st.write()
		leader, before := st.leader(), st.terms()
		for _, m := range st.machines {
			m.sickness = sickness{share: 1, delay: 2200 * ms} // Each sync takes at least half of that.
		}
		for range 3 {
			st.ask(leader, count(st.family))
			st.wait(15 * time.Second)
		}
		st.must(maps.Equal(before, st.terms()), "the terms went from %v to %v", before, st.terms())
	})
}

// The followers' slow syncs are over, and were too short to make them sick. P17 allows a stall of 2 s.
func TestStoryALeaderWhoseDiskHangsYieldsInTimeAfterItsFollowersHadASlowSync(t *testing.T) {
	tell(t, threeNodes(), func(st *stage) {
		st.write()
		a, b, c := st.cast()
		b.sickness = sickness{share: 1, delay: 980 * ms}
		c.sickness = b.sickness
		for range 3 {
			st.answered(st.ask(a, count(st.family)))
		}
		b.sickness, c.sickness = sickness{}, sickness{}
		st.wait(time.Second)

		a = st.leader()
		a.sickness = sickness{share: 1}
		st.ask(a, count(st.family))
		hungAt := st.now
		st.expect("another node led", func() bool { return st.leader() != a })
		write := st.ask(st.leader(), count(st.family))
		st.answered(write)
		st.must(write.ok() && st.now-hungAt <= 2*time.Second, "a write ended with %v after %v", write.Code, st.now-hungAt)
	})
}

// The leader and the full node are a majority, and the range could answer reads, as it does if the third node is dead.
func TestStoryAnExhaustedDiskStillCommitsWhenItsOtherPeerCannot(t *testing.T) {
	for name, impair := range map[string]func(st *stage, leader, other *machine){
		"dead":      func(_ *stage, _, other *machine) { other.kill() },
		"hung disk": func(_ *stage, _, other *machine) { other.sickness = sickness{share: 1} },
		"cut link":  func(st *stage, leader, other *machine) { st.network.part([]*machine{leader}, []*machine{other}) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, threeNodes(), func(st *stage) {
				a, b, c := st.cast()
				c.setSpace(multiraft.Exhausted)
				st.wait(time.Second)
				st.write()
				impair(st, a, b)
				st.ask(a, count(st.family))
				st.wait(3 * time.Second)
				st.read()
			})
		})
	}
}

// A node has died, and the one that was chosen to replace it cannot be reached by the leader. Two other nodes could.
func TestStoryARepairGoesElsewhereIfItsLeaderCannotReachTheNewReplica(t *testing.T) {
	tellOfARepairAcrossACut(t, (*stage).leader)
}

// The new replica gets its copy. But it must hear from both voters that are left before it may take part.
func TestStoryARepairGoesElsewhereIfAFollowerCannotReachTheNewReplica(t *testing.T) {
	tellOfARepairAcrossACut(t, func(st *stage) *machine {
		voters := st.watched().Voters()
		return st.machine(voters[slices.IndexFunc(voters, func(id cell.ReplicaID) bool {
			return st.machine(id.Node()).up() && st.machine(id.Node()) != st.leader()
		})].Node())
	})
}

func tellOfARepairAcrossACut(t *testing.T, cutFromLearner func(*stage) *machine) {
	tell(t, sixNodes(), func(st *stage) {
		h := st.watched()
		cellController := st.machine(st.ranges.byID[cell.GroupRange].leader)
		if leader, b, _ := st.cast(); leader == cellController {
			st.lead(h, b)
		}
		leader, b, c := st.cast()
		lost := b
		if b == cellController {
			lost = c
		}
		stopLosing := st.loseSnapshotsOf(h.ID, leader)
		st.unguided = false
		lost.cutPower()
		st.expect("a repair began", func() bool { return len(h.With(cell.Learner)) > 0 })
		learner := st.machine(h.With(cell.Learner)[0].Node())
		voter := cutFromLearner(st)
		st.network.part([]*machine{voter}, []*machine{learner})
		stopLosing()

		repaired := st.until(60*st.settings.policy.DeadAfter, func() bool { return !slices.Contains(st.holders(h), lost) })
		st.must(repaired, "after 60 times --dead-after, r%d is still on %v, where %v is dead, and only the link between %v and %v is cut",
			h.ID, h.Replicas, lost, voter, learner)
	})
}

// loseSnapshotsOf makes the network lose a node's offers of one range, until the result is called.
func (st *stage) loseSnapshotsOf(id cell.RangeID, from *machine) (stop func()) {
	losing := true
	for _, to := range st.besides(from) {
		st.network.link(from, to).loses = func(m message.Message) bool {
			return losing && m.Snapshot != nil && m.Snapshot.State != nil && m.Snapshot.State.Range.ID == id
		}
	}
	return func() { losing = false }
}
