package replica_test

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/replication/rejoin"
	"github.com/cellstone/cellstone/internal/replication/replica"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

type lastAnswer struct{ kv.Result }

func (a *lastAnswer) Answer(_ uint64, result *kv.Result) { a.Result = *result }

func submit(to *replica.Replica, cmd kv.Command) *lastAnswer {
	answer := &lastAnswer{kv.Result{Code: kv.Interrupted}}
	to.Submit(&replica.Request{Command: cmd, Position: cmd.Position(), Caller: answer})
	return answer
}

func TestAColdHomeOpensOnlyOnceItHasStoredTheCountOfItsReopenings(t *testing.T) {
	r, bounds := newRig(t), keyspace.Whole(fleet.FirstSystemCopy)
	role := eval.Role{Epoch: 1, Revision: 1, Mode: eval.Home}
	state := replica.Initial(cell.NewRange(2, bounds, []cell.NodeID{1}), eval.Meta{Span: eval.Span{Role: role, Reopenings: 3}})
	home := replica.New(r.env, state, new(rejoin.Inquiry))
	r.replicas = append(r.replicas, home)
	r.settle()
	get := kv.Command{Table: bounds.Table, Ops: []kv.Op{{Kind: kv.Get, Key: []byte("k")}}}
	assign := func(confirms time.Duration) *lastAnswer {
		return submit(home, eval.Control{Assign: &eval.Assign{Bounds: bounds, Role: role, Confirms: confirms}}.Command(bounds, nil))
	}

	unconfirmed, refused := assign(0), submit(home, get)
	r.settle()
	var assigned eval.Assigned
	_, err := eval.ParseAnswer(unconfirmed.Result, &assigned)
	if r.Halt(err); refused.Code != kv.NoLease || refused.Detail != whyClosed || r.rolesWanted != 1 {
		t.Fatalf("a read was answered %+v, after %d requests for a role", refused.Result, r.rolesWanted)
	}

	assign(assigned.Leadership)
	for range 3 { // The disk syncs nothing meanwhile.
		home.Work()
	}
	if home.Warm() {
		t.Fatal("the range is warm, and a later leader could lack the count")
	}
	r.settle()
	served := submit(home, get)
	if r.settle(); !home.Warm() || served.Code != kv.OK || served.Reopenings != 4 {
		t.Errorf("the reopened range answered %+v", served.Result)
	}
}

func TestAFollowerIsAsWarmAsItsPresentLeader(t *testing.T) {
	r := newRig(t)
	follower := r.start(2, 1, 2, 3)
	leader, _ := follower.Range().ReplicaOn(2)
	for _, step := range []struct {
		kind       pb.MessageType
		term       uint64
		sent, want bool
	}{
		{pb.MsgApp, 3, true, true},
		{pb.MsgApp, 2, false, true}, // A deposed leader's word counts for nothing, either way.
		{pb.MsgApp, 4, false, false},
		{pb.MsgApp, 3, true, false},
		{pb.MsgVoteResp, 4, true, false}, // One warm vote vouches for no majority.
		{pb.MsgApp, 4, true, true},
		{pb.MsgVoteResp, 4, false, false},
	} {
		m := &pb.Message{Type: step.kind.Enum(), From: new(uint64(leader.ID)), To: new(uint64(follower.ID())), Term: &step.term}
		if step.sent {
			m.Context = []byte{4} // The mark of warmth; see marks.go.
		}
		follower.Step(m)
		if r.settle(); follower.Warm() != step.want {
			t.Fatalf("after %+v the follower is warm: %v", step, follower.Warm())
		}
	}
}

func TestATrustedReplicaIsCold(t *testing.T) {
	r, inquiry := newRig(t), new(rejoin.Inquiry)
	inquiry.SetWarm(true)
	survivor := replica.New(r.env, replica.Initial(cell.NewRange(2, keyspace.Whole(2), []cell.NodeID{1, 2, 3}), eval.Meta{}), inquiry)
	if survivor.SkipLostTerms(); survivor.Warm() {
		t.Error("it is still warm")
	}
}
