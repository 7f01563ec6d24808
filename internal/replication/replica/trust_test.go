package replica_test

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/replication/replica"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// appendFrom has node 2 send empty entries of a term, which follow the entry at an index and a term.
func appendFrom(follower *replica.Replica, term, index, logTerm, entries, commit uint64) {
	leader, _ := follower.Range().ReplicaOn(2)
	m := &pb.Message{
		Type: pb.MsgApp.Enum(), From: new(uint64(leader.ID)), To: new(uint64(follower.ID())),
		Term: &term, Index: &index, LogTerm: &logTerm, Commit: &commit,
	}
	for i := range entries {
		m.Entries = append(m.Entries, &pb.Entry{Term: &term, Index: new(index + 1 + i)})
	}
	follower.Step(m)
}

// The replica has committed entries 2 to 6 in term 2. An operator gave those up while it was away.
func TestAReplicaThatALeaderContradictsIsRebuiltAndAcknowledgesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		term, index, logTerm, entries uint64
		rebuilt                       bool
	}{
		"an entry replaces a committed one":    {term: 9, index: 3, logTerm: 2, entries: 1, rebuilt: true},
		"entries follow one that it never had": {term: 9, index: 4, logTerm: 9, entries: 1, rebuilt: true},
		"entries follow its own":               {term: 9, index: 6, logTerm: 2, entries: 1},
		"its leader repeats some entries":      {term: 2, index: 3, logTerm: 2, entries: 2},
		"a deposed leader has other entries":   {term: 1, index: 1, logTerm: 1, entries: 2},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			follower := r.start(2, 1, 2, 3)
			appendFrom(follower, 2, 1, 1, 5, 6)
			r.settle()
			r.acknowledged = 0
			appendFrom(follower, c.term, c.index, c.logTerm, c.entries, 1)
			r.settle()
			if r.diverged != c.rebuilt || c.rebuilt && r.acknowledged != 0 {
				t.Errorf("rebuilt is %v, and it acknowledged entry %d", r.diverged, r.acknowledged)
			}
		})
	}
}

// Otherwise the node that was given up could return, win an election, and overwrite what was acknowledged since.
func TestATrustedReplicaSkipsTheTermsThatItMayHaveLost(t *testing.T) {
	r := newRig(t)
	state := replica.Initial(cell.NewRange(2, keyspace.Whole(2), []cell.NodeID{1, 2, 3}), eval.Meta{})
	restarted := replica.New(r.env, state, nil)
	r.replicas = append(r.replicas, restarted)
	restarted.Trust()
	r.settle()
	if _, term := restarted.Leader(); term < 1_000_000 {
		t.Errorf("the trusted replica is in term %d", term)
	}
}
