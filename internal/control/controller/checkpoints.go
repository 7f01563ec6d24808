package controller

import (
	"fmt"
	"slices"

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
	for _, id := range report.Survey.NoRoomToCheckpoint {
		s.problems.add(codeNoRoomToKeep, id, []string{n.Name},
			"range %d cannot replace its replica on %s, whose disk has no room for a checkpoint of it; free some space there", id, n.Name)
	}
	if kept := len(report.Survey.Checkpoints); kept > 0 {
		s.problems.note(codeCheckpointKept, 0, nil,
			"%s keeps %s of replicas that were given up, which may have writes that the cell lacks; list those with `cellstone node salvage %[1]s`",
			n.Name, counted(kept, "checkpoint"))
	}
}

// givenUpReplicas returns a node's replicas whose keys have gone on after a trust that those replicas missed. One is known.
func (c *Core) givenUpReplicas(survey *cell.Survey, known cell.RangeID) (ids []cell.RangeID) {
	for i := range survey.Replicas {
		own := &survey.Replicas[i]
		wentOn := func(p cell.Placement) bool {
			if !p.Bounds.Overlaps(own.Range.Bounds) {
				return false
			}
			w := c.ranges.byID[p.ID]
			return max(w.termEpoch, w.newest.TrustEpoch) > own.AppliedEpoch
		}
		if own.Range.ID == known || !c.isMapped(own.Range.ID) || slices.ContainsFunc(c.m.Ranges, wentOn) {
			ids = append(ids, own.Range.ID)
		}
	}
	return ids
}
