package sim

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/replication/message"
)

// In these stories a range is in a joint configuration, and two of its three new voters have empty disks. One of the
// two is the incoming voter. See journal/bugs/582.

// wipeTwoNewVoters moves the watched range from {leader, voter, outgoing} to {leader, voter, incoming}, and wipes the
// voter and the incoming voter while the joint configuration is proposed but not committed. The incoming voter is
// still a learner then, so only one of the range's voters has lost data. The function returns when the leader and the
// outgoing voter have committed the joint configuration.
func (st *stage) wipeTwoNewVoters() (leader, voter, incoming *machine) {
	leader, voter, outgoing := st.cast()
	incoming = st.outsiders()[0]
	st.beginMove(1, leader, voter, incoming)
	delayed := st.network.block([]*machine{outgoing, voter}, []*machine{leader})
	st.wait(10 * ms) // The learner acknowledges the entry, so the leader takes it to be caught up.
	st.must(!st.watched().Joint(), "the joint configuration was committed too soon")
	incoming.wipe()
	voter.wipe()
	st.network.unclog(delayed)
	st.expect("the joint configuration was committed", func() bool { return st.watched().Joint() })
	return leader, voter, incoming
}

// loseSnapshots makes the network lose every snapshot that is sent to some machines, until the result is called.
func (st *stage) loseSnapshots(receivers ...*machine) (stop func()) {
	losing := true
	for _, to := range receivers {
		for _, from := range st.besides(to) {
			st.network.link(from, to).loses = func(m message.Message) bool { return losing && m.Snapshot != nil }
		}
	}
	return func() { losing = false }
}

// The leader is gone before it can send a snapshot, and no election can succeed until somebody has sent one.
func TestStoryAJointRangeWithNoLeaderRefillsItsEmptyNewVoters(t *testing.T) {
	tell(t, sixNodes(), func(st *stage) {
		leader, _, _ := st.wipeTwoNewVoters()
		st.wait(20 * ms) // Both old voters record the commit, so neither can be elected by the old voters alone.
		if st.telling%2 == 0 {
			leader.kill()
		} else {
			st.blackOut()
		}
		st.wait(time.Second) // None of the leader's messages is still on its way.
		st.heal()
		st.write()
	})
}

// The two empty nodes are up, but the leader steps down before a snapshot reaches them. Had it proposed to leave the
// joint configuration, nobody could show afterwards that the two had not gone on to commit writes by themselves.
func TestStoryALeaderStaysInAJointConfigurationWhileItsNewVotersAreEmpty(t *testing.T) {
	tell(t, sixNodes(), func(st *stage) {
		leader, voter, incoming := st.wipeTwoNewVoters()
		stopLosing := st.loseSnapshots(voter, incoming)
		if st.telling%2 == 0 { // Otherwise they stay down, and the leader has not noticed yet.
			voter.start()
			incoming.start()
		}
		st.expect("the leader stepped down", func() bool { return leader.replicas()[st.watched().ID].Leader == 0 })
		stopLosing()
		st.heal()
		st.write()
	})
}

// Here the move has ended, and the two disks held a write that no other disk has. That is more than is promised, but
// it can be detected: the range must wait, and not serve what the two remaining replicas have.
func TestStoryALaggardInAJointConfigurationDoesNotRefillTwoEmptyDisks(t *testing.T) {
	tell(t, sixNodes(), func(st *stage) {
		leader, laggard, outgoing := st.cast()
		incoming := st.outsiders()[0]
		id := st.watched().ID
		st.beginMove(1, leader, laggard, incoming)
		st.expect("the laggard was in the joint configuration", func() bool {
			return laggard.replicas()[id].Range.Joint()
		})
		cut := st.network.isolate(laggard)
		if st.telling%2 == 0 { // The outgoing voter will have the end of the move in its log, but not apply it.
			st.next(changeProposed)
			st.network.link(leader, outgoing).loses = func(m message.Message) bool { return m.Range == id }
			st.expect("the joint configuration had ended", func() bool { return !st.watched().Joint() })
		} else {
			st.expect("the move had ended", func() bool { return st.watched().Settled() })
		}
		st.write()
		kept := []*drive{leader.drive.image(), incoming.drive.image()}
		leader.wipe()
		incoming.wipe()
		st.network.link(leader, outgoing).loses = nil
		st.network.reconnect(cut)
		st.heal()
		st.wait(2 * time.Second)
		st.mustNotServe(leader, laggard, outgoing, incoming)
		leader.restore(kept[0])
		incoming.restore(kept[1])
	})
}

// The leader still has both majorities when the voter says that it is empty. The outgoing voter is then the only margin.
func TestStoryALeaderLetsNoVoterGoWhileAnotherIsKnownToBeEmpty(t *testing.T) {
	tell(t, sixNodes(), func(st *stage) {
		leader, voter, _ := st.cast()
		incoming := st.outsiders()[0]
		stopLosing := st.loseSnapshots(voter)
		st.beginMove(1, leader, voter, incoming)
		voter.wipe()
		voter.start()
		st.wait(3 * time.Second)
		st.write()
		incoming.wipe()
		st.wait(3 * time.Second)
		stopLosing()
		st.heal()
		st.write()
	})
}
