package controller

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// discardOrders tells a node which of its replicas are of ranges that have been absorbed. Such a replica may have the last
// copy of some keys, so it is named only while all of them are in ranges that have leaders.
func (c *Core) discardOrders(now time.Time, r *Report) (orders []cell.Order) {
	i := -1
	for own := range copiesIn(&r.StatusReport) {
		if i++; i < len(r.watches) && r.watches[i].isOf(own.Range.ID) || c.ranges.byID[own.Range.ID] != nil {
			continue
		}
		if by := c.m.AbsorbedBy(own.Range); by != 0 && c.servesAllOf(now, own.Range) {
			orders = append(orders, cell.Order{Range: own.Range.ID, Generation: own.Range.Generation, AbsorbedBy: by})
		}
	}
	return orders
}

func (c *Core) servesAllOf(now time.Time, r cell.Range) bool {
	next := r.Bounds.First
	for _, p := range c.m.RangesIn(r.Bounds) {
		if p.Bounds.First > next || c.ranges.leaderOf(now, c.ranges.byID[p.ID]) == 0 {
			return false
		}
		if next = p.Bounds.Last + 1; p.Bounds.Last >= r.Bounds.Last {
			return true
		}
	}
	return false
}

// fitsInto reports whether a map can take a range that it lacks. The range may replace those that it shows to have ended.
//
// It may also have ended itself, and come from an old disk. If there has been a merge to its left since its day, only its
// immediate neighbor can tell, so it waits for that.
func fitsInto(m *cell.Map, r cell.Range) bool {
	if before, _ := m.RangeBefore(r); before.Merged > r.Generation && (!before.Precedes(r) || before.ShowsAbsorbed(r)) {
		return false
	}
	return !slices.ContainsFunc(m.RangesIn(r.Bounds), func(p cell.Placement) bool { return !r.ShowsAbsorbed(p.Range) })
}

// absorbedIDs returns the ranges that a delta ends without naming them.
func absorbedIDs(m, next *cell.Map, d *cell.Delta) (ids []uint64) {
	if !d.MayAbsorb() {
		return nil
	}
	for i := range m.Ranges {
		if next.AbsorbedBy(m.Ranges[i].Range) != 0 {
			ids = append(ids, rangeID(&m.Ranges[i]))
		}
	}
	return ids
}
