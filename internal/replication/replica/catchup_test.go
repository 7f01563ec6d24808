package replica_test

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/replication/liveness"
	"github.com/cellstone/cellstone/internal/replication/replica"
)

// A laggingRange is led by the rig's node. Nodes 2 and 4 answer at once, and the others only when the test says so.
type laggingRange struct {
	*rig
	leader  *replica.Replica
	last    uint64        // The end of the leader's log.
	stored  uint64        // The end of node 3's log.
	pending []*pb.Message // What node 3 has been sent, and has not answered.

	probeOfNode5 *pb.Message // The first entry that node 5 was sent, if the range has such a node.
}

// newLaggingRange returns a range whose node 3 has been sent nothing of 400 writes of 32 KiB.
func newLaggingRange(t *testing.T, followers ...cell.NodeID) *laggingRange {
	r := &laggingRange{rig: newRig(t), stored: 1}
	for _, node := range followers {
		r.env.Peers.Heard(node)
		r.env.Peers.Observe(node, liveness.Heartbeat{Hears: true})
	}
	r.leader = r.start(2, append([]cell.NodeID{1}, followers...)...)
	r.now += 100 * time.Millisecond
	r.exchange()
	if !r.leader.Leads() {
		t.Fatal("the replica was not elected")
	}
	for range 400 {
		r.write()
	}
	r.now += r.env.Peers.Interval() // A follower counts as behind from the leader's next tick.
	r.exchange()
	return r
}

func (r *laggingRange) write() {
	put := kv.Op{Kind: kv.Put, Key: []byte("k"), Value: make([]byte, 32<<10)}
	cmd := kv.Command{Table: 2, Ops: []kv.Op{put}}
	r.leader.Submit(&replica.Request{Command: cmd, Position: cmd.Position(), Caller: new(tally)})
	r.exchange()
}

// exchange runs the leader, and has nodes 2 and 4 grant and acknowledge everything, until nothing more is sent.
func (r *laggingRange) exchange() {
	answers := map[pb.MessageType]pb.MessageType{
		pb.MsgPreVote: pb.MsgPreVoteResp, pb.MsgVote: pb.MsgVoteResp, pb.MsgApp: pb.MsgAppResp,
	}
	r.settle()
	for len(r.sent) > 0 {
		m := r.sent[0]
		r.sent = r.sent[1:]
		answer, needsAnswer := answers[m.GetType()]
		switch node := cell.ReplicaID(m.GetTo()).Node(); {
		case (node == 2 || node == 4) && needsAnswer:
			r.last = max(r.last, r.answer(m, answer))
		case node == 3 && m.GetType() == pb.MsgApp:
			r.pending = append(r.pending, m)
		case node == 5 && m.GetType() == pb.MsgApp && r.probeOfNode5 == nil:
			r.probeOfNode5 = m
		}
	}
}

// answer accepts a message, and returns the index of its last entry.
func (r *laggingRange) answer(m *pb.Message, kind pb.MessageType) uint64 {
	index := m.GetIndex() + uint64(len(m.Entries))
	r.leader.Step(&pb.Message{Type: kind.Enum(), From: m.To, To: m.From, Term: m.Term, Index: &index})
	r.settle()
	return index
}

// roundTrip has node 3 acknowledge all that it has been sent. It returns the bytes that the leader sends in response.
func (r *laggingRange) roundTrip() (size int) {
	received := r.pending
	r.pending = nil
	for _, m := range received {
		r.stored = max(r.stored, r.answer(m, pb.MsgAppResp))
	}
	r.exchange()
	for _, m := range r.pending {
		for _, entry := range m.Entries {
			size += len(entry.Data)
		}
	}
	return size
}

func TestAFollowerIsSentOldEntriesALittleAtATime(t *testing.T) {
	r := newLaggingRange(t, 2, 3)
	for trips := 0; r.stored < r.last; trips++ {
		size := r.roundTrip()
		if size > 400<<10 {
			t.Fatalf("the leader read %d bytes of old entries at once", size)
		}
		if trips == 100 {
			t.Fatalf("the follower has only reached entry %d of %d", r.stored, r.last)
		}
	}
}

// Each round trip here takes as long as 1 MiB of writes, which is four times the window for old entries.
func TestADistantFollowerOfABusyRangeCatchesUp(t *testing.T) {
	r := newLaggingRange(t, 2, 3)
	for trips := 0; r.stored < r.last; trips++ {
		for range 32 {
			r.write()
		}
		r.roundTrip()
		if trips == 20 {
			t.Fatalf("the follower has only reached entry %d of %d", r.stored, r.last)
		}
	}
}

// Node 5 answers once and then hangs, with a full window. Node 3 must get past the entry at which node 5 stopped.
func TestAHungFollowerDoesNotHoldBackAnother(t *testing.T) {
	r := newLaggingRange(t, 2, 3, 4, 5)
	r.answer(r.probeOfNode5, pb.MsgAppResp)
	r.exchange()
	for trips := 0; r.stored < r.last; trips++ {
		r.roundTrip()
		if trips == 100 {
			t.Fatalf("the follower has only reached entry %d of %d", r.stored, r.last)
		}
	}
}

// Once node 2 has failed, the range commits nothing until node 3 has every entry. Raft's own window allows 4 MiB in a
// round trip, and the 13 MiB that node 3 lacks would take 50 round trips at the pace for old entries.
func TestAFollowerThatTheRangeIsWaitingForIsNotPaced(t *testing.T) {
	for name, fail := range map[string]func(*liveness.Monitor){
		"the other is dead": func(peers *liveness.Monitor) { peers.Lost(2) },
		"the other has a hung disk": func(peers *liveness.Monitor) {
			peers.Observe(2, liveness.Heartbeat{Hears: true, Fitness: liveness.Fitness{Unfit: true}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newLaggingRange(t, 2, 3)
			fail(r.env.Peers)
			trips := 0
			for ; r.stored < r.last && trips < 100; trips++ {
				r.roundTrip()
			}
			if trips > 6 {
				t.Errorf("the range's writes waited for %d round trips", trips)
			}
		})
	}
}

// On a slow link, heartbeats wait behind a large entry for longer than the leader would usually wait for a majority.
func TestALeaderWaitsLongerForFollowersBehindALargeEntry(t *testing.T) {
	for name, c := range map[string]struct {
		size          int
		leads, resign int // In heartbeat intervals.
	}{
		"small entries": {size: 100, resign: 25},
		"large entries": {size: 2 << 20, leads: 100, resign: 400},
	} {
		t.Run(name, func(t *testing.T) {
			r := newLaggingRange(t, 2, 3)
			for tick := 0; tick < c.resign && r.leader.Leads(); tick++ {
				r.now += r.env.Peers.Interval()
				r.env.Peers.Advance(r.now, 0)
				r.env.Peers.SentData(2, c.size)
				r.env.Peers.SentData(3, c.size)
				r.settle() // No follower answers, though their nodes are up.
				if tick < c.leads && !r.leader.Leads() {
					t.Fatalf("the leader stepped down after %d intervals", tick)
				}
			}
			if r.leader.Leads() {
				t.Errorf("it still leads after %d intervals without an answer", c.resign)
			}
		})
	}
}
