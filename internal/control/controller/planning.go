package controller

import (
	"reflect"
	"time"

	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
)

// A planning is the making of one plan. That is the costliest part of a step, so it works on a view of its own, and
// the Core may take reports and give statuses meanwhile. The map must not change until it has been adopted.
type planning struct {
	planner *placement.Planner
	policy  placement.Policy
	now     time.Time
	view    placement.View

	plan placement.Plan
	even bool // See Core.even.
}

// planPause is the least time between two plans. It grows with what a plan costs, and is zero below 5,000 ranges.
func planPause(ranges int) time.Duration {
	const perRange = 10 * time.Microsecond
	return (time.Duration(ranges) * perRange).Truncate(50 * time.Millisecond)
}

// beginPlanning returns nil unless a plan is due.
func (c *Core) beginPlanning(now time.Time) *planning {
	if !c.health.informed(now) || now.Sub(c.lastPlan) < planPause(len(c.m.Ranges)) {
		return nil
	}
	c.lastPlan = now
	c.fillView(now, &c.planView)
	return &planning{planner: c.planner, policy: c.policy, now: now, view: c.planView, even: c.even}
}

// run needs no lock. It does nothing if p is nil.
func (p *planning) run() {
	if p == nil {
		return
	}
	p.plan = p.planner.Plan(p.now, p.view)
	if len(p.plan.Orders)+len(p.plan.Waits) > 0 || p.plan.NeedsIDs {
		p.even = false
	} else if !p.even && planPause(len(p.view.Ranges)) > 0 {
		p.even = placement.Even(p.view, p.policy, p.plan.Experience)
	}
}

// isEven is placement.Even. That costs as much as a plan, so a large cell goes by what its last plan found.
func (s *inspection) isEven() bool {
	if planPause(len(s.m.Ranges)) > 0 {
		return s.even
	}
	return placement.Even(s.View, s.policy, s.plan.Experience)
}

// adopt addresses a plan's orders to the ranges' leaders.
func (c *Core) adopt(now time.Time, view placement.View, plan placement.Plan) {
	earlier := make(map[cell.RangeID]cell.Order, len(c.plan.Orders))
	for _, order := range c.plan.Orders {
		earlier[order.Range] = order
	}
	c.plan, c.orders = plan, map[cell.NodeID][]cell.Order{}
	orders := plan.Orders
	for i := 0; len(orders) > 0; i++ {
		rng, order := &view.Ranges[i], orders[0]
		if rng.ID != order.Range {
			continue
		}
		c.orders[rng.Leader], orders = append(c.orders[rng.Leader], order), orders[1:]
		repeat := earlier[order.Range]
		if repeat.Generation = order.Generation; !reflect.DeepEqual(repeat, order) {
			c.logOrder(order)
			c.lastChange = now
		}
	}
}

func (c *Core) logOrder(order cell.Order) {
	switch {
	case order.Split != nil:
		c.log.Info("splitting a range", "range", order.Range, "right", order.Split.Right)
	case order.Lead != 0:
		c.log.Info("moving a leader", "range", order.Range, "to", c.name(order.Lead))
	default:
		c.log.Info("moving a range", "range", order.Range, "to", c.names(order.Voters), "repair", order.Repair)
	}
}
