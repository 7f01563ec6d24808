package replica_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/replication/liveness"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/raftlog"
)

// A run of committed entries goes to the store in several updates if a consistency check, a split or a change of
// members is among them. The log may be trimmed up to the first update while the rest still wait. Before it campaigns,
// Raft reads every entry that it has not been told is applied, and it panics if one of those is gone.
func TestAReplicaCampaignsAfterItsLogIsTrimmedInTheMiddleOfAnApply(t *testing.T) {
	const (
		entryEffects, entryConsistencyCheck = 1, 3
		consistencyCheck, last              = 40, 41
	)
	r := newRig(t)
	log, err := raftlog.Open(raftlog.Options{FS: vfs.NewMem(), Dir: "log", Size: 64 << 10, Logger: r.env.Logger})
	r.Halt(err)
	r.env.Log = log
	follower := r.start(2, 1, 2, 3)
	fromLeader := func(m *pb.Message) {
		m.From = new(uint64(cell.NewReplicaID(1, 2)))
		m.To = new(uint64(follower.ID()))
		m.Term = new(uint64(2))
		follower.Step(m)
		r.settle()
		write := log.Take()
		r.Halt(write.Perform())
		log.Synced(write)
	}
	change := eval.Change{Key: []byte("k"), Row: eval.Row{Value: make([]byte, 8<<10)}}
	for previous := uint64(1); previous < last; previous++ {
		entry := &pb.Entry{Term: new(uint64(2)), Index: new(previous + 1), Data: []byte{entryConsistencyCheck}}
		if previous+1 != consistencyCheck {
			entry.Data = eval.AppendEffects([]byte{entryEffects}, &eval.Effects{Changes: []eval.Change{change}})
		}
		fromLeader(&pb.Message{
			Type: pb.MsgApp.Enum(), LogTerm: new(min(previous, 2)), Index: new(previous), Entries: []*pb.Entry{entry},
		})
	}
	r.storeStalled = true
	fromLeader(&pb.Message{Type: pb.MsgHeartbeat.Enum(), Commit: new(uint64(last))})
	if len(r.applies) != 2 {
		t.Fatalf("the entries went to the store in %d updates, and the test needs 2", len(r.applies))
	}
	r.applies[0]()
	r.applies = r.applies[1:]
	r.Halt(log.Trim(map[cell.RangeID]uint64{2: consistencyCheck}))

	r.env.Peers.Heard(3)
	r.env.Peers.Observe(3, liveness.Heartbeat{Hears: true})
	for range 2 { // The first turn schedules the campaign.
		r.now += 100 * time.Millisecond
		r.settle()
	}
	if r.preVotes == 0 {
		t.Error("the replica did not campaign")
	}
}
