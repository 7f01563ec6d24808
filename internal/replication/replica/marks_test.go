package replica_test

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/replication/replica"
)

// A cold leader that needs an exhausted disk must not make it warm, and a warm one must not use up its reserve.
func TestTheMarksOfAnAppendAreIndependent(t *testing.T) {
	r := newRig(t)
	follower := r.start(2, 1, 2, 3)
	for marks := range byte(8) {
		one := new(uint64(1))
		m := &pb.Message{
			Type: pb.MsgApp.Enum(), From: new(uint64(cell.NewReplicaID(1, 2))), To: new(uint64(follower.ID())),
			Term: new(uint64(2)), LogTerm: one, Index: one, Commit: one, Context: []byte{marks},
		}
		got := [3]bool{replica.Needed(m), replica.FarBehind(m)}
		follower.Step(m)
		r.settle()
		got[2] = follower.Warm()
		if want := [3]bool{marks&1 != 0, marks&2 != 0, marks&4 != 0}; got != want {
			t.Errorf("with the marks %03b, needed, far behind and warm are %v", marks, got)
		}
	}
}
