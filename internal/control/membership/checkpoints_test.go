package membership

import (
	"testing"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestACheckpointThatWasComparedDuringAnAdoptionIsKept(t *testing.T) {
	saved, other := cell.Range{ID: 7}, cell.Range{ID: 8}
	for name, c := range map[string]struct {
		replica cell.ReplicaStatusReport
		kept    bool
	}{
		"the replica is about to be replaced":   {cell.ReplicaStatusReport{Range: saved, Yields: true}, true},
		"it was replaced during the comparison": {cell.ReplicaStatusReport{Range: saved, AppliedEpoch: 5}, true},
		"it is as it was":                       {cell.ReplicaStatusReport{Range: saved}, false},
		"only another range is being adopted":   {cell.ReplicaStatusReport{Range: other, AppliedEpoch: 5, Yields: true}, false},
	} {
		report := cell.StatusReport{Replicas: []cell.ReplicaStatusReport{c.replica}, Checkpoints: []cell.Checkpoint{{ID: "7-a", Range: saved}}}
		err := checkComparison(adminapi.CheckpointRequest{ID: "7-a", ComparedAt: new(uint64)}, report)
		if kept := err != nil; kept != c.kept {
			t.Errorf("when %s, the check gives %v", name, err)
		}
	}
}
