//go:build e2e

package drill_test

import (
	"os"
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
	"github.com/cellstone/cellstone/internal/lab/testjob"
)

// fullNodesReplicas gives each node 42. A node with 450 GB has eight of its largest table, and two of each of 16 others.
const fullNodesReplicas = "--ranges-per-node=14"

func TestTheMainDrillsPassWithAFullNodesReplicas(t *testing.T) {
	t.Parallel()
	names := []string{"rack-loss"}
	if os.Getenv("CELLSTONE_SOAK") != "" {
		names = append(names, "crash", "power-cycle", "partition", "failover", "old-disk", "repair", "chaos")
	}
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			testjob.Separate(t)
			t.Parallel()
			o := short[name]
			o.Binary, o.Patience = fleettest.PlainBinary(t), fleettest.Patience
			o.NodeFlags = append(slices.Clone(o.NodeFlags), fullNodesReplicas)
			pass(t, name, o)
		})
	}
}

func TestASharedTableIsDrainedUnderLoad(t *testing.T) {
	t.Parallel()
	o := betweenCells("cell-drain", fleettest.PlainBinary(t), "drain")
	o.SharedTable = true
	if os.Getenv("CELLSTONE_SOAK") != "" {
		o.Only = nil
	}
	pass(t, "cell-drain", o)
}
