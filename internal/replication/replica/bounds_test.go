package replica_test

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/replication/liveness"
	"github.com/cellstone/cellstone/internal/replication/replica"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A node sits out the consistency checks that it has no room for. If all fell due together,
// it would sit out the same ones every time.
func TestConsistencyChecksAreSpreadOverTheirPeriod(t *testing.T) {
	const ranges = 60
	r := newRig(t)
	for id := range cell.RangeID(ranges) {
		r.start(id+2, 1)
	}
	for r.now < r.env.ConsistencyCheckEvery {
		before := r.consistencyChecks
		r.now += time.Minute
		for _, rep := range r.replicas {
			rep.Chores()
		}
		if r.settle(); r.consistencyChecks-before > 8 {
			t.Fatalf("%d consistency checks began after %v", r.consistencyChecks-before, r.now)
		}
	}
	if r.consistencyChecks != ranges {
		t.Errorf("%d ranges had %d consistency checks", ranges, r.consistencyChecks)
	}
}

// A tally counts the bytes of keys that have been answered.
type tally struct{ keyBytes int }

func (c *tally) Answer(_ uint64, result *kv.Result) {
	for _, item := range result.Items {
		c.keyBytes += len(item.Key)
	}
}

// A batch is held in memory whole, and nothing else runs while it is read.
func TestScansOfSmallValuesEndABatch(t *testing.T) {
	r, answers := newRig(t), new(tally)
	leader := r.start(2, 1)
	submit := func(op kv.Op) {
		cmd := kv.Command{Table: 2, Ops: []kv.Op{op}}
		leader.Submit(&replica.Request{Command: cmd, Position: cmd.Position(), Caller: answers})
	}
	for i := range 200 {
		submit(kv.Op{Kind: kv.Put, Key: fmt.Appendf(nil, "{t}%01000d", i), Value: []byte("v")})
	}
	r.settle()
	for range 50 {
		submit(kv.Op{Kind: kv.Scan, Key: []byte("{t}"), Limit: kv.MaxScanLimit})
	}
	if leader.Work(); answers.keyBytes == 0 || answers.keyBytes > kv.MaxCommandSize {
		t.Errorf("one turn read %d KiB", answers.keyBytes>>10)
	}
}

// Peers, leases and streams all wait for the turn to end.
func TestCostlyRequestsEndABatch(t *testing.T) {
	const requests = 60
	r, ran := newRig(t), 0
	leader := r.start(2, 1)
	for range requests {
		cmd := kv.Command{Table: 2, Ops: []kv.Op{{Kind: kv.Put, Key: []byte("k"), Value: []byte("v")}}}
		leader.Submit(&replica.Request{Command: cmd, Position: cmd.Position(), Caller: new(tally), Fence: func() kv.Code {
			ran, r.spent = ran+1, r.spent+5*time.Millisecond
			return kv.OK
		}})
	}
	leader.Work() // A write with a fence first waits for a round trip.
	if ran == 0 {
		leader.Work()
	}
	if ran == 0 || r.spent > 50*time.Millisecond {
		t.Errorf("one turn took %v", r.spent)
	}
	if r.settle(); ran != requests {
		t.Errorf("%d of %d requests ran", ran, requests)
	}
}

// A follower keeps entries in memory until its store has them, and the leader
// waits only for its log.
func TestAFollowerWhoseStoreStallsStopsTakingEntries(t *testing.T) {
	const entries, size = 64, 1 << 20
	r := newRig(t)
	follower := r.start(2, 1, 2, 3)
	effects := eval.AppendEffects([]byte{1}, &eval.Effects{Changes: []eval.Change{{Key: []byte("k"), Row: eval.Row{Value: make([]byte, size)}}}})
	offer := func() {
		last := max(1, r.acknowledged)
		follower.Step(&pb.Message{
			Type: pb.MsgApp.Enum(), From: new(uint64(cell.NewReplicaID(1, 2))), To: new(uint64(follower.ID())),
			Term: new(uint64(2)), LogTerm: new(min(last, 2)), Index: &last, Commit: &last,
			Entries: []*pb.Entry{{Term: new(uint64(2)), Index: new(last + 1), Data: effects}},
		})
		r.settle()
	}
	r.storeStalled = true
	for range entries {
		offer()
	}
	taken := r.acknowledged
	r.storeStalled = false
	r.settle()
	if offer(); taken >= entries || r.acknowledged != taken+1 {
		t.Errorf("it took entries up to %d, and after the stall up to %d", taken, r.acknowledged)
	}
}

// A follower that was paused or deaf answers all of its old heartbeats at once.
// Reading the log again for each would hold up every range on the node.
func TestOldHeartbeatsCostOneProbe(t *testing.T) {
	r := newRig(t)
	r.env.Peers.Heard(2)
	r.env.Peers.Observe(2, liveness.Heartbeat{Hears: true})
	leader := r.start(2, 1, 2, 3)
	hear := func(kind pb.MessageType) {
		from, _ := leader.Range().ReplicaOn(2)
		leader.Step(&pb.Message{Type: &kind, From: new(uint64(from.ID)), To: new(uint64(leader.ID())), Term: new(uint64(2))})
		r.settle()
	}
	hear(pb.MsgPreVoteResp)
	hear(pb.MsgVoteResp)
	for range 2 {
		r.entriesSent = 0
		for range 100 {
			hear(pb.MsgHeartbeatResp)
		}
		if r.entriesSent != 1 {
			t.Fatalf("in one tick, the term's one entry was sent %d times", r.entriesSent)
		}
		r.now += r.env.Peers.Interval()
		r.settle()
	}
}

// A codeTally counts answers by their codes.
type codeTally map[kv.Code]int

func (c codeTally) Answer(_ uint64, result *kv.Result) { c[result.Code]++ }

// Status, the metrics and the limits on lower classes all go by the Gate's count.
func TestARequestThatWaitedTooLongForTheDiskIsRefusedAndCounted(t *testing.T) {
	r, answers := newRig(t), codeTally{}
	leader := r.start(2, 1)
	for _, timeout := range []time.Duration{0, time.Second, time.Millisecond} { // The last is merely short.
		cmd := kv.Command{Table: 2, Ops: []kv.Op{{Kind: kv.Get, Key: []byte("k")}}, Timeout: timeout}
		leader.Submit(&replica.Request{Command: cmd, Position: cmd.Position(), Caller: answers, Shed: true})
	}
	r.settle()
	if counted := r.env.Gate.Refused(); answers[kv.Overloaded] != 3 || counted != 2 {
		t.Errorf("the answers were %v, and %d refusals were counted; want 3 refusals, and 2 counted", answers, counted)
	}
}
