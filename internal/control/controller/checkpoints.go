package controller

import (
	"cmp"
	"fmt"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// DescribeCheckpoints puts a node's checkpoints in an operator's terms.
func DescribeCheckpoints(m *cell.Map, checkpoints ...cell.Checkpoint) (described []adminapi.Checkpoint) {
	for _, c := range checkpoints {
		id := c.Range.Bounds.Table
		table, known := m.TableByID(id)
		if !known && !c.Damaged {
			table.Name = cmp.Or(c.Table, fmt.Sprintf("(table %d)", id))
		}
		if c.Range.ID == cell.GroupRange {
			table.Name = "(metadata)"
		}
		described = append(described, adminapi.Checkpoint{
			ID: c.ID, Range: uint64(c.Range.ID), Table: table.Name,
			Internal: isInternal(id), TableLost: !known && id != cell.GroupTable, Pending: c.Pending,
			Rows: c.Rows, Bytes: c.Bytes, Saved: c.Saved, LastWrite: timeOfClock(c.LastWrite), Damaged: c.Damaged,
		})
	}
	return described
}

// isInternal reports whether a table is one of Cellstone's own, which clients cannot read.
func isInternal(table keyspace.TableID) bool {
	return table == cell.GroupTable || table == fleet.StreamTable || fleet.IsSystem(table)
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
