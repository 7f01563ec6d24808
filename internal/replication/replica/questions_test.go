package replica_test

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/replication/rejoin"
	"github.com/cellstone/cellstone/internal/replication/replica"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// After a power cut they all wait for the metadata range, which shares their node's loop and its links.
func TestManyWaitingReplicasAskLessOftenThanTheMetadataRange(t *testing.T) {
	const seconds, step = 20, 100 * time.Millisecond
	for name, c := range map[string]struct {
		replicas    int
		least, most float64 // A range's questions, as a share of the metadata range's.
	}{
		"few":  {10, 1, 1},
		"many": {1000, 0.1, 0.25},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			for id := range cell.RangeID(c.replicas) {
				described := cell.NewRange(cell.GroupRange+id, keyspace.Whole(keyspace.TableID(id)), []cell.NodeID{1, 2, 3})
				self, _ := described.ReplicaOn(1)
				inquiry := rejoin.Start(self.ID, 1, 0, r.env.Peers.Distance())
				r.replicas = append(r.replicas, replica.New(r.env, replica.Initial(described, eval.Meta{}), inquiry))
			}
			for ; r.now < seconds*time.Second; r.now += step {
				r.settle()
			}
			metadata, other := float64(r.questions[cell.GroupRange]), float64(r.questions[cell.GroupRange+1])
			if metadata == 0 || other < c.least*metadata || other > c.most*metadata {
				t.Errorf("the metadata range sent %v questions, and another %v", metadata, other)
			}
		})
	}
}
