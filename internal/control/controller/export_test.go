package controller

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// StatusOfEveryRange is Status without the shortcut for ranges that are well.
func (c *Core) StatusOfEveryRange(now time.Time) adminapi.Status {
	c.examinesAll = true
	defer func() { c.examinesAll = false }()
	return c.Status(now, true)
}

// LatestReport returns what the Core holds of a node, or nil.
func (c *Core) LatestReport(node cell.NodeID) *Report { return c.reports[node] }

// ReportedCopies returns what the Core's index has of a range.
func (c *Core) ReportedCopies(id cell.RangeID) (copies []cell.ReplicaStatusReport) {
	for found := range c.reportedCopies(id) {
		copies = append(copies, *found.ReplicaStatusReport)
	}
	return copies
}

// Troubled returns how many ranges a status would examine.
func (c *Core) Troubled(now time.Time) int { return len(c.inspect(now).troubled) }
