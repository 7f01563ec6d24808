package controller

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// SetCellTime tells the Core what the cell time is at now. The Core measures durations with the now of each call,
// which is monotonic, and uses the cell time only for dates that other nodes read, such as the end of a maintenance.
// Until this is called, the two are the same.
func (c *Core) SetCellTime(now, cellTime time.Time) { c.cellTimeOffset = cellTime.Sub(now.Round(0)) }

// date returns the cell time at now.
func (c *Core) date(now time.Time) time.Time { return now.Round(0).Add(c.cellTimeOffset) }

func (s *inspection) checkTime(node cell.NodeID, status adminapi.NodeStatus) {
	if r, reported := s.reports[node]; reported && r.StatusReport.TimeInDoubt && status.State == adminapi.Live {
		s.problems.note(codeTimeInDoubt, 0, []string{status.Name},
			"%s cannot confirm the time, so it may refuse requests that depend on a ttl; put the cell's clocks right, "+
				"or if they are, run `cellstone node accept-time %[1]s --clocks-are-right`", status.Name)
	}
}
