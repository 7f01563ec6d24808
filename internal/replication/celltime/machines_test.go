package celltime_test

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

func TestTheNodesOfOneMachineHaveOneVote(t *testing.T) {
	n := newNetwork(t, 0, 0, 0, 0, 0)
	for _, each := range n.nodes {
		each.SetMachines(each.id, map[cell.NodeID]string{3: "large", 4: "large", 5: "large"})
	}
	n.run(2 * time.Second)
	for _, each := range n.nodes[2:] {
		each.skew = time.Second // A longer step would be held off whoever voted for it.
	}
	n.run(10 * time.Second)
	n.expect(0, 5*ms)
}
