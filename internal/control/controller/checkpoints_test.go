package controller_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A removal is a cell with a drained storage node.
type removal struct {
	*world
	t       *testing.T
	drained *node
}

func newRemoval(t *testing.T) *removal {
	r := &removal{world: settledWorld(t, 4, 4, placement.Policy{RangesPerNode: 2}), t: t}
	r.drained = r.nodes[3]
	r.must(r.request(func(c *controller.Core) (*cell.Delta, error) {
		return c.Drain(adminapi.DrainRequest{Node: r.drained.Name})
	}))
	r.run(2 * time.Minute)
	return r
}

// record has the controller take a node's report, and write what follows from it.
func (r *removal) record(node cell.NodeID, statusReport cell.StatusReport) {
	r.core.Report(r.now, controller.Report{Node: node, Boot: 1, StatusReport: statusReport})
	r.must(r.request(func(c *controller.Core) (*cell.Delta, error) { return c.Step(r.now), nil }))
}

// expect requires that a removal is refused with a code, or that it succeeds if that is "".
func (r *removal) expect(core *controller.Core, now time.Time, acceptLoss bool, code string) {
	r.t.Helper()
	_, err := core.Remove(now, adminapi.RemoveRequest{Node: r.drained.Name, AcceptLoss: acceptLoss})
	refusal, refused := errors.AsType[*adminapi.Error](err)
	if (err == nil) != (code == "") || err != nil && refusal.Code != code {
		r.t.Errorf("the removal gives %v, and should give the code %q", err, code)
	}
	if refused && code != "node_has_replicas" && !strings.Contains(fmt.Sprint(*refusal), "node salvage "+r.drained.Name) {
		r.t.Errorf("the refusal does not advise a salvage: %+v", *refusal)
	}
}

// expectWhenDown asks both the present controller, and a new one that has never heard from the node.
func (r *removal) expectWhenDown(code string) {
	r.t.Helper()
	later := r.now.Add(time.Hour)
	for _, core := range []*controller.Core{r.core, controller.NewCore(later, r.core.Map(), r.policy, r.logger())} {
		r.expect(core, later, false, code)
		r.expect(core, later, true, "")
	}
}

func TestANodeIsNotRemovedWithItsCheckpoints(t *testing.T) {
	r := newRemoval(t)
	r.record(r.drained.ID, cell.StatusReport{Checkpoints: []cell.Checkpoint{{ID: "2-a", Range: r.core.Map().Ranges[1].Range}}})
	r.expect(r.core, r.now, false, "node_has_checkpoints")
	r.expect(r.core, r.now, true, "node_has_checkpoints")
	r.expectWhenDown("loss_not_accepted")

	r.record(r.drained.ID, cell.StatusReport{})
	r.expect(r.core, r.now, false, "")
	r.expectWhenDown("")
}

func TestANodeIsNotRemovedWithACopyFromBeforeATrust(t *testing.T) {
	r := newRemoval(t)
	r.expectWhenDown("")
	trusted := r.model.StatusReport(2)
	trusted.Replicas[1].AppliedEpoch = 1
	r.record(2, trusted)
	r.expectWhenDown("loss_not_accepted")

	learner := trusted.Replicas[1].Range
	learner.Generation++
	learner.Replicas = append(slices.Clone(learner.Replicas), cell.Replica{ID: cell.NewReplicaID(learner.Generation, r.drained.ID), Role: cell.Learner})
	r.record(r.drained.ID, cell.StatusReport{Replicas: []cell.ReplicaStatusReport{{Range: learner}}})
	r.expect(r.core, r.now, false, "node_has_replicas")
	r.expectWhenDown("loss_not_accepted")

	r.record(r.drained.ID, cell.StatusReport{})
	r.expectWhenDown("")
}

func TestANodeIsNotRemovedWithAReplicaOfALostTable(t *testing.T) {
	r := newRemoval(t)
	lost := cell.NewRange(500, keyspace.Whole(777), []cell.NodeID{1, 2, r.drained.ID})
	lost.Generation = 5
	r.record(r.drained.ID, cell.StatusReport{Replicas: []cell.ReplicaStatusReport{{Range: lost}}})
	r.expect(r.core, r.now, false, "node_has_replicas")
	if p, recorded := r.core.Map().RangeAt(lost.Bounds); recorded {
		t.Errorf("the map has %+v, and not its table", p)
	}
}

func TestOnlyACheckpointOfAUsersTableIsComparedWithIt(t *testing.T) {
	m := &cell.Map{Tables: []cell.Table{
		{ID: fleet.StreamTable, Name: "(streams)"}, {ID: fleet.FirstCopy, Name: "orders"}, {ID: fleet.FirstSystemCopy, Name: fleet.JobsTable},
	}}
	for table, want := range map[keyspace.TableID]adminapi.Checkpoint{
		fleet.StreamTable:     {Table: "(streams)", Internal: true},
		fleet.FirstSystemCopy: {Table: "(jobs)", Internal: true},
		fleet.FirstCopy:       {Table: "orders"},
		777:                   {Table: "cards", TableLost: true},
	} {
		saved := cell.Checkpoint{Range: cell.Range{Bounds: keyspace.Whole(table)}, Table: "cards"}
		if got := controller.DescribeCheckpoints(m, saved)[0]; got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}

func TestAMachinesFirstNodeLeavesLast(t *testing.T) {
	r := newRemoval(t)
	change := func(do func(*controller.Core) (*cell.Delta, error)) { r.must(r.request(do)) }
	drain := func(name string, cancel bool) error {
		return r.request(func(c *controller.Core) (*cell.Delta, error) {
			return c.Drain(adminapi.DrainRequest{Node: name, Cancel: cancel})
		})
	}
	second := cell.Node{Name: r.drained.Name + ".2", Addr: "second", Machine: r.drained.Name, Domain: r.drained.Domain, Pool: r.drained.Pool}
	change(func(c *controller.Core) (*cell.Delta, error) { return c.Admit(second) })
	r.must(drain(r.drained.Name, true))
	if err := drain(r.drained.Name, false); !strings.Contains(fmt.Sprint(err), "`cellstone node drain "+second.Name+"`") {
		t.Errorf("the first node's drain gives %v", err)
	}
	r.must(drain(second.Name, false))
	r.must(drain(r.drained.Name, false))

	remove := func(c *controller.Core) (*cell.Delta, error) {
		return c.Remove(r.now, adminapi.RemoveRequest{Node: r.drained.Name})
	}
	if err := r.request(remove); !strings.Contains(fmt.Sprint(err), second.Name) {
		t.Errorf("the first node's removal gives %v", err)
	}
	change(func(c *controller.Core) (*cell.Delta, error) {
		return c.Remove(r.now, adminapi.RemoveRequest{Node: second.Name, AcceptLoss: true})
	})
	change(remove)
}
