package controller

import (
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// DescribeCheckpoints puts a node's checkpoints in an operator's terms.
func DescribeCheckpoints(m *cell.Map, checkpoints ...cell.Checkpoint) (described []adminapi.Checkpoint) {
	for _, c := range checkpoints {
		id := c.Range.Bounds.Table
		table, known := m.TableByID(id)
		if !known && !c.Damaged {
			table.Name = fmt.Sprintf("(table %d)", id)
		}
		if c.Range.ID == cell.GroupRange {
			table.Name = "(metadata)"
		}
		described = append(described, adminapi.Checkpoint{
			ID: c.ID, Range: uint64(c.Range.ID), Table: table.Name, Internal: !known || fleet.IsSystem(id),
			Rows: c.Rows, Bytes: c.Bytes, Saved: c.Saved, LastWrite: timeOfClock(c.LastWrite), Damaged: c.Damaged,
		})
	}
	return described
}

// checkCheckpoints reports what a node keeps for a salvage, and what it has no room to keep.
func (s *inspection) checkCheckpoints(n cell.Node) {
	report := s.reports[n.ID]
	if report == nil {
		return
	}
	for _, id := range report.StatusReport.NoRoomToCheckpoint {
		s.problems.add(codeNoRoomToKeep, id, []string{n.Name},
			"range %d cannot replace its replica on %s, whose disk has no room for a checkpoint of it; free some space there", id, n.Name)
	}
	if kept := len(report.StatusReport.Checkpoints); kept > 0 {
		s.problems.note(codeCheckpointKept, 0, nil,
			"%s keeps %s of replicas that were given up, which may have writes that the cell lacks; list those with `cellstone node salvage %[1]s`",
			n.Name, counted(kept, "checkpoint"))
	}
}

// copiesToSave returns the ranges of which a node needs checkpoints before its folder is emptied. The first is the one that
// it is stopped for. Another range may have lost its other disks, and still be waiting for an operator.
func (c *Core) copiesToSave(now time.Time, r *Report, givenUp cell.RangeID) []cell.RangeID {
	ids := []cell.RangeID{givenUp}
	for own := range copiesIn(&r.StatusReport) {
		if own.Range.ID != givenUp && !c.isSuperseded(now, r.Node, own) {
			ids = append(ids, own.Range.ID)
		}
	}
	return ids
}

// isSuperseded reports whether another node has the writes of a node's copy, because it leads the same keys in the same history.
func (c *Core) isSuperseded(now time.Time, node cell.NodeID, own *cell.ReplicaStatusReport) bool {
	w := c.ranges.byID[own.Range.ID]
	if w == nil {
		return false
	}
	leader := c.reports[c.ranges.leaderOf(now, w)]
	return leader != nil && leader.Node != node && slices.ContainsFunc(leader.StatusReport.Replicas, func(s cell.ReplicaStatusReport) bool {
		return s.Range.ID == own.Range.ID && s.Range.Bounds == own.Range.Bounds && s.Range.Generation >= own.Range.Generation &&
			cell.TrustEpochOf(s.Term) == own.AppliedEpoch
	})
}

// checkNothingIsKept refuses the removal of a running node that may have writes which no other has. Its ranges have left it.
func (c *Core) checkNothingIsKept(now time.Time, n cell.Node) error {
	r := c.reports[n.ID]
	if r == nil || !c.health.of(now, n.ID).Live() {
		return nil
	}
	if kept := len(r.StatusReport.Checkpoints); kept > 0 {
		return adminapi.Errorf(adminapi.Refused, "node_has_checkpoints", "%s keeps %s; run `cellstone node salvage %[1]s --forget` first",
			n.Name, counted(kept, "checkpoint"))
	}
	unsaved := slices.Clone(r.StatusReport.NoRoomToCheckpoint)
	for i := range r.StatusReport.FormerVoters {
		if own := &r.StatusReport.FormerVoters[i]; !c.isSuperseded(now, n.ID, own) {
			unsaved = append(unsaved, own.Range.ID)
		}
	}
	if len(unsaved) > 0 {
		return adminapi.Errorf(adminapi.Refused, "node_has_replicas",
			"%s has a copy of range %d that may have writes which the cell lacks, and no checkpoint of it; nothing was changed", n.Name, unsaved[0]).
			Advise("`cellstone status` shows what that range waits for.")
	}
	return nil
}
