package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// streamShare is the part of a table's worth of ranges that logs the streams.
const streamShare = 0.25

// Hold takes one step toward keeping exactly the copies in holdings, and returns
// nil once there. It ignores a serial lower than one that it has acted on.
func (c *Core) Hold(now time.Time, serial uint64, holdings []fleet.Holding) (*cell.Delta, error) {
	if serial < c.m.Ledger.Holdings {
		return nil, nil
	}
	d, err := c.reviseCopies(holdings), error(nil)
	if d == nil {
		d, err = c.addCopy(now, holdings)
	}
	if d != nil {
		d.Rows.Ledger.Holdings = serial
	}
	return d, err
}

func partsOf(holdings []fleet.Holding, table keyspace.TableID) (parts []keyspace.Bounds) {
	for _, h := range holdings {
		if h.Bounds.Table == table {
			parts = append(parts, h.Bounds)
		}
	}
	return parts
}

func (c *Core) reviseCopies(holdings []fleet.Holding) *cell.Delta {
	d := c.m.Next()
	for _, t := range c.m.Tables {
		// A part that was freed is never held again. Its ranges are gone, and an empty one would deny that its keys exist.
		var parts []keyspace.Bounds
		for _, wanted := range partsOf(holdings, t.ID) {
			parts = append(parts, c.m.Kept(wanted)...)
		}
		replicas := t.Replicas
		if i := slices.IndexFunc(holdings, func(h fleet.Holding) bool { return h.Bounds.Table == t.ID }); i >= 0 {
			replicas = cmp.Or(holdings[i].Replicas, replicas)
		}
		if t.Copy && (!slices.Equal(parts, t.Parts) || replicas != t.Replicas) && d.Len() < maxRangeRows {
			t.Replicas, t.Resized = replicas, t.Resized || replicas != t.Replicas
			d.PutTable(c.m.KeepingOnly(t, parts))
		}
	}
	if d.Len() == 0 {
		return nil
	}
	return d
}

// addCopy adds the first missing copy that can be placed, so that one which cannot holds up no other. If there is none,
// it returns the reason for the first.
func (c *Core) addCopy(now time.Time, holdings []fleet.Holding) (_ *cell.Delta, first error) {
	tried := map[int]bool{} // Whether a copy can be placed depends only on its number of replicas.
	for _, h := range holdings {
		if _, exists := c.m.TableByID(h.Bounds.Table); exists || tried[h.Replicas] {
			continue
		}
		if len(c.m.Tables) == 0 && now.Sub(c.lastJoin) < c.policy.ReportInterval {
			return nil, errNotReady // A cell that starts all at once should have nothing to move.
		}
		tried[h.Replicas] = true
		table := cell.Table{ID: h.Bounds.Table, Name: h.Name, Replicas: h.Replicas, Copy: true, Parts: partsOf(holdings, h.Bounds.Table)}
		ranges, err := placement.LayoutCopy(c.view(now), c.policy, table, shareOf(holdings, table), homeRanges(holdings, table.ID), c.lastRangeID()+1)
		d, err := c.addTable(now, table, ranges, err)
		if err == nil {
			return d, nil
		}
		first = cmp.Or(first, err)
	}
	return nil, first
}

// shareOf returns a copy's part in all that the cell holds of the same table. A share of 0 still gets one range.
func shareOf(holdings []fleet.Holding, table cell.Table) float64 {
	if table.ID == fleet.StreamTable {
		return streamShare
	}
	var own, all float64
	for _, h := range holdings {
		width := float64(h.Bounds.Last-h.Bounds.First) + 1
		if h.Name == table.Name {
			all += width
		}
		if h.Bounds.Table == table.ID && !h.OneRange {
			own += width
		}
	}
	return own / all
}

// homeRanges returns how many ranges the homes have from which a copy is being backfilled.
func homeRanges(holdings []fleet.Holding, table keyspace.TableID) (n int) {
	for _, h := range holdings {
		if h.Bounds.Table == table {
			n += h.Ranges
		}
	}
	return n
}
