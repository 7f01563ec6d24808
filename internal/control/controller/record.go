package controller

import (
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// One delta must fit in one command. What does not fit waits for the next.
const (
	maxNodeRows  = 48
	maxRangeRows = 64
)

// record returns a delta that brings the map up to date with the reports, or nil.
func (c *Core) record(now time.Time) *cell.Delta {
	d := c.m.Next()
	c.recordNodes(now, d)
	c.recordRanges(now, d)
	c.recordSplits(now, d)
	// Every delta goes to every node, so mere hints get one an interval at most.
	if d.Len() > 0 || now.Sub(c.lastCommit) >= c.policy.ReportInterval {
		c.recordLeaders(now, d)
	}
	if d.Len() == 0 {
		return nil
	}
	return d
}

func (c *Core) recordNodes(now time.Time, d *cell.Delta) {
	for _, was := range c.m.Nodes {
		if len(d.Rows.Nodes) == maxNodeRows {
			return
		}
		n := c.withKeptWrites(was)
		n.Silence = c.health.silence(now, n.ID)
		if r := c.reports[n.ID]; r != nil && r.Boot >= n.Boot {
			if r.Boot > n.Boot {
				n.Boot, n.Addr, n.Counted = r.Boot, r.Addr, cell.Counters{}
				n.BootSince = d.Rows.Version
			}
			count(&d.Rows.Ledger.Totals, &n.Counted, r.StatusReport.Counters)
		}
		if n != was {
			d.PutNode(n)
		}
	}
}

// count adds to the totals whatever a run has counted and they lack. Both are
// written together, so nothing is counted twice, whoever is controller next.
func count(totals, counted *cell.Counters, latest cell.Counters) {
	add := func(total, counted *uint64, latest uint64) {
		if latest > *counted {
			*total, *counted = *total+latest-*counted, latest
		}
	}
	add(&totals.Elections, &counted.Elections, latest.Elections)
	add(&totals.RepairBytes, &counted.RepairBytes, latest.RepairBytes)
	add(&totals.BalanceBytes, &counted.BalanceBytes, latest.BalanceBytes)
}

// outdated reports whether the map is wrong about more than a range's leader.
func (w *watch) outdated(p *cell.Placement) bool {
	if w.trusted != nil && (p.Trusted == nil || isLater(w.trusted, p.Trusted)) {
		return true
	}
	return w.newest.Generation > p.Generation || w.started && !p.Started || w.newest.TrustEpoch > p.TrustEpoch
}

func (c *Core) putRange(now time.Time, d *cell.Delta, w *watch) {
	if w.newest.ID == cell.GroupRange {
		d.Rows.Ledger.LastRange = c.lastRangeIDSinceTrust()
	}
	d.PutRange(cell.Placement{Range: w.newest, Started: w.started, Leader: c.ranges.leaderOf(now, w), Trusted: w.trusted})
}

func (c *Core) recordRanges(now time.Time, d *cell.Delta) {
	for i, w := range c.ranges.mapped {
		p := &c.m.Ranges[i]
		if p.ID != cell.GroupRange && w.newest.TrustEpoch > p.TrustEpoch && !c.knowsEveryReplica(now) {
			continue // The record would let a trusted range serve, and a node may yet report a part that split off.
		}
		if w.outdated(p) && len(d.Rows.Ranges) < maxRangeRows/2 {
			c.putRange(now, d, w)
		}
	}
}

// recordSplits adds the right sides of splits. Each waits until the map shows
// its parent shrunk, so the map may have a gap for a moment, but never an overlap.
func (c *Core) recordSplits(now time.Time, d *cell.Delta) {
	if len(c.ranges.unmapped) == 0 {
		return
	}
	next := c.m.Apply(d)
	var added []keyspace.Bounds
	for _, id := range slices.Sorted(maps.Keys(c.ranges.unmapped)) {
		w := c.ranges.byID[id]
		overlaps := len(next.RangesIn(w.newest.Bounds)) > 0 || slices.ContainsFunc(added, w.newest.Bounds.Overlaps)
		if !overlaps && len(d.Rows.Ranges) < maxRangeRows {
			c.putRange(now, d, w)
			added = append(added, w.newest.Bounds)
		}
	}
}

func (c *Core) recordLeaders(now time.Time, d *cell.Delta) {
	for i, w := range c.ranges.mapped {
		p := &c.m.Ranges[i]
		if leader := c.ranges.leaderOf(now, w); leader != 0 && leader != p.Leader && !w.outdated(p) && len(d.Rows.Ranges) < maxRangeRows {
			c.putRange(now, d, w)
		}
	}
}
