package controller_test

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
)

// A range split, and both sides began to move to one node, in writes that a trust gave up. A new controller hears from that node first.
func TestLearnersThatWereGivenUpAreKeptUntilAVoterHasGoneOn(t *testing.T) {
	for name, role := range map[string]cell.Role{"two learners": cell.Learner, "a learner and a voter": cell.Incoming} {
		t.Run(name, func(t *testing.T) {
			w := settledWorld(t, 6, 3, placement.Policy{RangesPerNode: 2})
			step := func() { w.must(w.request(func(c *controller.Core) (*cell.Delta, error) { return c.Step(w.now), nil })) }
			whole := w.core.Map().Ranges[1].Range
			voter, spare := whole.Replicas[0].ID.Node(), cell.NodeID(1)
			for slices.ContainsFunc(whole.Replicas, func(r cell.Replica) bool { return r.ID.Node() == spare }) {
				spare++
			}
			trusted := controller.Report{Node: voter, Boot: 1, StatusReport: w.model.StatusReport(voter)}
			i := slices.IndexFunc(trusted.StatusReport.Replicas, func(s cell.ReplicaStatusReport) bool { return s.Range.ID == whole.ID })
			trusted.StatusReport.Replicas[i].AppliedEpoch = 1
			w.core.Report(w.now, trusted)
			step()
			before := w.core.Map()
			w.core = controller.NewCore(w.now, before, w.policy, slog.New(slog.DiscardHandler))

			joined := func(r cell.Range, role cell.Role) cell.ReplicaStatusReport {
				r.Generation++
				r.Replicas = append(slices.Clone(r.Replicas), cell.Replica{ID: cell.NewReplicaID(r.Generation, spare), Role: role})
				return cell.ReplicaStatusReport{Range: r, Applied: 8}
			}
			left, right := whole.SplitBy(cell.Split{At: whole.Bounds.First + 1000, Right: 99})
			report := controller.Report{Node: spare, Boot: 1, Serial: 1, StatusReport: w.model.StatusReport(spare)}
			report.StatusReport.Replicas = append(report.StatusReport.Replicas, joined(left, cell.Learner), joined(right, role))

			reply, _ := w.core.Report(w.now, report)
			if stopped := reply.Stop != ""; stopped != (role != cell.Learner) {
				t.Fatalf("the node is told to stop: %v", stopped)
			} else if stopped {
				return
			}
			if len(reply.Orders) > 0 || reply.Has != 0 {
				t.Errorf("before any voter has reported, the node has the orders %+v, and may leave out status report %d", reply.Orders, reply.Has)
			}
			step()
			same := func(a, b cell.Placement) bool { return a.ID == b.ID && a.Generation == b.Generation }
			if after := w.core.Map(); !slices.EqualFunc(before.Ranges, after.Ranges, same) {
				t.Errorf("the map went from %+v to %+v", before.Ranges, after.Ranges)
			}

			w.core.Report(w.now, trusted)
			reply, _ = w.core.Report(w.now, report)
			var discarded []cell.RangeID
			for _, order := range reply.Orders {
				if order.DiscardBefore == 1 {
					discarded = append(discarded, order.Range)
				}
			}
			if want := []cell.RangeID{left.ID, right.ID}; !slices.Equal(discarded, want) {
				t.Errorf("the node must discard ranges %v, want %v", discarded, want)
			}
		})
	}
}
