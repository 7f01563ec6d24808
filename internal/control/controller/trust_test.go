package controller_test

import (
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// An operator has trusted nodes 2 and 3. Then node 1 returns, and a new controller hears from it first.
func TestAMoveOrASplitThatWasGivenUpIsNotRecorded(t *testing.T) {
	for name, change := range map[string]func(*cell.StatusReport){
		"a move": func(s *cell.StatusReport) { s.Replicas[1].Range.Generation += 4 },
		"a split": func(s *cell.StatusReport) {
			old := s.Replicas[1].Range
			left, right := old.SplitBy(cell.Split{At: old.Bounds.First + 1000, Right: 99})
			s.Replicas[1].Range = left
			s.Replicas = append(s.Replicas, cell.ReplicaStatusReport{Range: right})
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := settledWorld(t, 3, 3, placement.Policy{RangesPerNode: 2})
			trusted := w.model.StatusReport(2)
			trusted.Replicas[1].AppliedEpoch = 1
			w.core.Report(w.now, controller.Report{Node: 2, Boot: 1, StatusReport: trusted})
			w.must(w.request(func(c *controller.Core) (*cell.Delta, error) { return c.Step(w.now), nil }))
			before := w.core.Map()

			w.core = controller.NewCore(w.now, before, w.policy, slog.New(slog.DiscardHandler))
			returned := w.model.StatusReport(1)
			change(&returned)
			if reply, _ := w.core.Report(w.now, controller.Report{Node: 1, Boot: 1, StatusReport: returned}); reply.Stop == "" {
				t.Error("the node is not told to stop")
			}
			w.must(w.request(func(c *controller.Core) (*cell.Delta, error) { return c.Step(w.now), nil }))

			same := func(a, b cell.Placement) bool { return a.ID == b.ID && a.Generation == b.Generation }
			if after := w.core.Map(); !slices.EqualFunc(before.Ranges, after.Ranges, same) {
				t.Errorf("the map went from %+v to %+v", before.Ranges, after.Ranges)
			}
			advises := func(p adminapi.Problem) bool { return strings.Contains(p.Message, "empty its data folder") }
			if problems := w.status().Problems; !slices.ContainsFunc(problems, advises) {
				t.Errorf("status does not say what to do: %+v", problems)
			}
		})
	}
}

// The trusted replicas have yet to report an entry of their own, so they may still turn out to have the same move.
func TestAMoveThatMayHaveBeenGivenUpIsRecordedOnlyOnceATrustedReplicaHasIt(t *testing.T) {
	w := settledWorld(t, 3, 3, placement.Policy{RangesPerNode: 2})
	report := func(node cell.NodeID, statusReport cell.StatusReport) (recorded cell.Generation) {
		if reply, _ := w.core.Report(w.now, controller.Report{Node: node, Boot: 1, StatusReport: statusReport}); reply.Stop != "" {
			t.Errorf("node %d is told to stop", node)
		}
		w.must(w.request(func(c *controller.Core) (*cell.Delta, error) { return c.Step(w.now), nil }))
		p, _ := w.core.Map().RangeAt(statusReport.Replicas[1].Range.Bounds)
		return p.Generation
	}
	trusted := w.model.StatusReport(2)
	trusted.Replicas[1].Term += cell.TermsPerTrust
	before := report(2, trusted)

	returned := w.model.StatusReport(1)
	returned.Replicas[1].Range.Generation++
	if recorded := report(1, returned); recorded != before {
		t.Errorf("the map took generation %d from the node that returned", recorded)
	}
	trusted.Replicas[1].Range.Generation++
	trusted.Replicas[1].AppliedEpoch = 1
	if recorded := report(2, trusted); recorded != before+1 {
		t.Errorf("the map has generation %d, though a trusted replica has the next", recorded)
	}
}

// A node that was merely down while its peers were trusted has lost nothing, and catches up as any other does.
func TestANodeThatMissedATrustIsNotStopped(t *testing.T) {
	w := settledWorld(t, 3, 3, placement.Policy{RangesPerNode: 2})
	trusted := w.model.StatusReport(2)
	trusted.Replicas[1].AppliedEpoch = 1
	w.core.Report(w.now, controller.Report{Node: 2, Boot: 1, StatusReport: trusted})
	w.core.Report(w.now, controller.Report{Node: 1, Boot: 1, StatusReport: w.model.StatusReport(1)})
	if problems := w.status().Problems; len(problems) > 0 {
		t.Errorf("status has the problems %+v", problems)
	}
}

// A move had only added a learner when the range's voters went back to an earlier copy. Nobody gave the learner's node
// up, and its other replicas may be the best copies of their ranges.
func TestANodeIsNotStoppedForALearnerThatATrustGaveUp(t *testing.T) {
	w := settledWorld(t, 6, 3, placement.Policy{RangesPerNode: 2})
	moving := w.core.Map().Ranges[1].Range
	voter, spare := moving.Replicas[0].ID.Node(), cell.NodeID(1)
	for slices.ContainsFunc(moving.Replicas, func(r cell.Replica) bool { return r.ID.Node() == spare }) {
		spare++
	}
	trusted := w.model.StatusReport(voter)
	trusted.Replicas[slices.IndexFunc(trusted.Replicas, func(s cell.ReplicaStatusReport) bool { return s.Range.ID == moving.ID })].AppliedEpoch = 1
	w.core.Report(w.now, controller.Report{Node: voter, Boot: 1, StatusReport: trusted})

	moving.Generation++
	learner := cell.Replica{ID: cell.NewReplicaID(moving.Generation, spare), Role: cell.Learner}
	moving.Replicas = append(slices.Clone(moving.Replicas), learner)
	statusReport := w.model.StatusReport(spare)
	statusReport.Replicas = append(statusReport.Replicas, cell.ReplicaStatusReport{Range: moving, Applied: 8})
	if reply, _ := w.core.Report(w.now, controller.Report{Node: spare, Boot: 1, StatusReport: statusReport}); reply.Stop != "" {
		t.Errorf("the learner's node is told: %s", reply.Stop)
	}
}

func TestStatusNamesTheWayOutOfAPowerCutThatLostAMetadataVoter(t *testing.T) {
	for way, emptied := range map[string]cell.NodeID{"`cellstone node vouch n2 n3 --not-restored`": 0, "`cellstone node trust --dry-run`": 3} {
		w := settledWorld(t, 3, 3, placement.Policy{RangesPerNode: 2})
		var reports []controller.Report
		for node := cell.NodeID(2); node <= 3; node++ {
			statusReport := w.model.StatusReport(node)
			statusReport.Replicas[0].WaitsFor, statusReport.DiskLost = []cell.NodeID{1}, node == emptied
			reports = append(reports, controller.Report{Node: node, Boot: 1, StatusReport: statusReport})
		}
		problems := controller.Guess(w.now, w.core.Map(), w.policy, reports).Status(w.now, false).Problems
		advises := func(p adminapi.Problem) bool {
			return strings.Contains(p.Message, "waits for n1; start") && strings.Contains(p.Message, way)
		}
		if !slices.ContainsFunc(problems, advises) {
			t.Errorf("status does not name %s: %+v", way, problems)
		}
	}
}

// Only a data range went back to old disks. The metadata range still has the change that was given up.
func TestNodesAreStoppedForAChangeThatWasGivenUpThoughTheMapHasIt(t *testing.T) {
	for name, change := range map[string]func(cell.Range) cell.Range{
		"a move": func(r cell.Range) cell.Range {
			r.Generation += 4
			return r
		},
		"a split": func(r cell.Range) cell.Range {
			left, _ := r.SplitBy(cell.Split{At: r.Bounds.First + 1000, Right: 99})
			return left
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := settledWorld(t, 3, 3, placement.Policy{RangesPerNode: 2})
			report := func(node cell.NodeID, statusReport cell.StatusReport) (stop string) {
				reply, _ := w.core.Report(w.now, controller.Report{Node: node, Boot: 1, StatusReport: statusReport})
				w.must(w.request(func(c *controller.Core) (*cell.Delta, error) { return c.Step(w.now), nil }))
				return reply.Stop
			}
			givenUp := w.model.StatusReport(1)
			givenUp.Replicas[1].Range = change(givenUp.Replicas[1].Range)
			report(1, givenUp)

			trusted := w.model.StatusReport(2)
			trusted.Replicas[1].AppliedEpoch = 1
			if report(2, trusted)+report(2, trusted) != "" {
				t.Error("the trusted node is told to stop")
			}
			if report(1, givenUp) == "" {
				t.Error("the node that was given up is not told to stop")
			}
			w.core = controller.NewCore(w.now, w.core.Map(), w.policy, slog.New(slog.DiscardHandler))
			if report(1, givenUp) == "" {
				t.Error("a new controller, to which no trusted node has reported, does not tell it to stop")
			}
		})
	}
}

// An operator trusted a node whose replica had already been moved away. The range itself never has the new epoch.
func TestMovesAreRecordedAgainOnceATrustedReplicaHasLeft(t *testing.T) {
	w := settledWorld(t, 3, 3, placement.Policy{RangesPerNode: 2})
	report := func(node cell.NodeID, statusReport cell.StatusReport) {
		w.core.Report(w.now, controller.Report{Node: node, Boot: 1, StatusReport: statusReport})
		w.must(w.request(func(c *controller.Core) (*cell.Delta, error) { return c.Step(w.now), nil }))
	}
	trusted := w.model.StatusReport(2)
	trusted.Replicas[1].Term += cell.TermsPerTrust
	report(2, trusted)
	left := w.model.StatusReport(2)
	left.Replicas = slices.Delete(left.Replicas, 1, 2)
	report(2, left)

	moved := w.model.StatusReport(1)
	want := &moved.Replicas[1].Range
	want.Generation++
	report(1, moved)
	if got, _ := w.core.Map().RangeAt(want.Bounds); got.Generation != want.Generation {
		t.Errorf("the map has generation %d, and the range has %d", got.Generation, want.Generation)
	}
}
