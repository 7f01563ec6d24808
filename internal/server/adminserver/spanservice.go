package adminserver

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// judgeSpans describes the spans of users' tables, and says of each whether it serves. A cell's duty has no say in that:
// one that was failed over, and has returned, confirms writes like any other.
func (c *fleetView) judgeSpans() []adminapi.SpanStatus {
	described, stopped := c.DescribeSpans(c.Map), c.stoppedHomes()
	for i, s := range fleet.OfUsers(c.Map.Spans) {
		serves := &adminapi.SpanService{Home: c.runs(s.Home.Cell, s.Home.Table) && !slices.Contains(stopped, s.Home.Cell)}
		if f := s.Standby; f != nil {
			stands := func(st adminapi.StreamStatus) bool {
				carries := s.Lane() == fleet.DataLane && st.Home == s.Home.Cell && st.Standby == f.Cell
				return carries && (st.State == adminapi.StreamBroken || st.State == adminapi.StreamStalled)
			}
			serves.Standby = c.runs(f.Cell, f.Table, fleet.StreamTable) && !slices.ContainsFunc(c.Streams, stands)
		}
		if k := s.WithoutCandidate().Keeper; k != nil {
			serves.Keeper = c.runs(k.Cell, fleet.StreamTable) && c.LogFill[k.Cell] < 100 && !slices.Contains(c.StalledLogs, s.ID)
		}
		described[i].Serves = serves
	}
	return described
}

// stoppedHomes returns the cells that answer, and have homes that do not.
func (c *fleetView) stoppedHomes() []string {
	return slices.Concat(c.unleasedHomes(), c.closedHomes(), c.waitingHomes())
}

// runs reports whether a cell answers, and every range of some of its local tables has a majority.
func (c *fleetView) runs(cellName string, tables ...keyspace.TableID) bool {
	answer := c.cells[cellName]
	if answer.silent || len(answer.Cells) == 0 {
		return c.heardByOthers(cellName)
	}
	summary := answer.Cells[0]
	lacking := summary.TablesWithoutMajority
	if lacking == nil && summary.CanLose < 0 && summary.StoppedRanges > summary.UnseenRanges { // It cannot name them.
		return false
	}
	return !slices.ContainsFunc(tables, func(table keyspace.TableID) bool { return slices.Contains(lacking, uint32(table)) })
}
