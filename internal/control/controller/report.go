package controller

import (
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/release"
)

// A Report is what a node tells the controller, about once a second.
type Report struct {
	Node    cell.NodeID `json:"node"`
	Boot    cell.Boot   `json:"boot"`
	Addr    string      `json:"addr"`
	Version uint64      `json:"version"` // Of its map.
	Leaving bool        `json:"leaving,omitempty"`

	// Stuck says why there is no StatusReport. A stuck node counts as silent.
	Stuck        string            `json:"stuck,omitempty"`
	StatusReport cell.StatusReport `json:"survey,omitzero"`

	// Serial numbers a run's distinct status reports. An Abridger sends their replicas as Edits to those of the status
	// report whose serial is Base, or to none if that is zero. If Base is Serial, it leaves the whole status report out.
	Serial uint64 `json:"serial,omitempty"`
	Base   uint64 `json:"base,omitempty"`
	Edits  []byte `json:"edits,omitempty"`

	buffer  []cell.ReplicaStatusReport // The Core's own memory, in which it has put the replicas together.
	watches []*watch                   // See observeAll.
}

// News brings a node's map up to the controller's, and lets the node check that the two are then the same.
type News struct {
	Delta *cell.Delta `json:"delta,omitempty"`
	Stamp cell.Stamp  `json:"stamp"`
}

// A Reply answers a Report.
type Reply struct {
	News
	Orders []cell.Order  `json:"orders,omitempty"`
	Next   time.Duration `json:"next"`          // Until the next report is due.
	Has    uint64        `json:"has,omitempty"` // The Serial of the status report that the controller holds.

	// Deferred says that the controller is busy, and will read the report later. The reply then has no news and no orders.
	Deferred bool `json:"deferred,omitempty"`

	// Stop says why the node must not run with its present data folder. It saves checkpoints of all that it holds.
	Stop string `json:"stop,omitempty"`

	// Stage is set for a node that is behind another of its cell in an upgrade.
	Stage release.Stage `json:"stage,omitzero"`

	// CellTime is the controller's, if that is agreed. It is the only source for a node that holds no replica.
	CellTime kv.Timestamp `json:"cell_time,omitempty"`
}

// Report takes in a node's report. It also says whether the report holds news
// that is worth a Step before the next is due.
func (c *Core) Report(now time.Time, r Report) (reply Reply, news bool) {
	c.health.wake(now, c.m)
	reply = Reply{News: c.News(r.Version), Next: c.nextReport(now, r.Node, c.pace(now))}
	n, member := c.m.Node(r.Node)
	if !member || r.Boot < n.Boot {
		return reply, false // The map will tell it that it was removed or replaced.
	}
	if last := c.reports[r.Node]; last != nil && r.Boot < last.Boot {
		return reply, false // The map is about to record the later process.
	}
	if !c.complete(&r) {
		if r.Base != 0 {
			reply.Next = 0 // It will send the whole at once.
		}
		return reply, false
	}
	if r.Stuck == "" {
		c.noteKeptWrites(now, &r)
	}
	var discards []cell.Order
	givenUp, certain := c.checkHistory(&r.StatusReport)
	if certain {
		discards = c.setAsideLostLearners(now, &r)
		givenUp, certain = c.checkHistory(&r.StatusReport)
	}
	if certain {
		reply.Stop = fmt.Sprintf("its copy of range %d has moved or split in writes that `cellstone node trust` gave up", givenUp)
		r.Stuck = reply.Stop + "; once it has exited, saying that its writes are saved, " +
			"empty its data folder, all but `checkpoints` and any `process-*`, and start it again"
	}
	period := c.policy.ReportInterval
	if c.mayRest(now, &r) {
		period *= restFactor
		reply.Next = c.nextReport(now, r.Node, period)
	}
	news = c.health.observe(now, &r, period)
	c.health.pulses[r.Node].stopped = reply.Stop != ""
	if r.Stuck != "" {
		return reply, news
	}
	c.keep(&r)
	if c.stage = c.stage.Merge(r.StatusReport.Protocols.Stage); c.stage != r.StatusReport.Protocols.Stage {
		reply.Stage = c.stage
	}
	reply.Orders, reply.Has = slices.Concat(c.orders[r.Node], c.shedOrders(now, c.noteLaggards(now, &r)), discards), r.Serial
	if givenUp != 0 {
		return reply, news // What it says of ranges is not recorded until that is known either way.
	}
	return reply, c.ranges.observeAll(now, c.m, &r) || news
}

// News is for a node whose map has a version.
func (c *Core) News(version uint64) News {
	if c.stamp.Version != c.m.Version {
		c.stamp = c.m.Stamp()
	}
	return News{Delta: c.Since(version), Stamp: c.stamp}
}

// Since is Map().Since, but cheap when many nodes ask for the same.
func (c *Core) Since(version uint64) *cell.Delta {
	const mostCached = 8
	d, ok := c.deltas[version]
	if !ok {
		if d = c.m.Since(version); len(c.deltas) < mostCached {
			c.deltas[version] = d
		}
	}
	return d
}

// pace returns the time between reports. While things are changing, a small
// cell reports faster, because orders travel only in replies.
func (c *Core) pace(now time.Time) time.Duration {
	const perReport = 4 * time.Millisecond
	usual := c.policy.ReportInterval
	if now.Sub(c.lastChange) > 2*usual {
		return usual
	}
	return min(usual, max(usual/8, time.Duration(len(c.m.Nodes))*perReport))
}

// restFactor stretches the time between the reports of an idle node.
const restFactor = 2

// mayRest reports whether a node can report less often: it has nothing new to
// say, nor has the cell for a while, and it has peers who would miss it.
func (c *Core) mayRest(now time.Time, r *Report) bool {
	calm := len(c.plan.Orders) == 0 && now.Sub(c.lastChange) > 2*c.policy.ReportInterval
	return calm && r.isRepeat() && len(r.StatusReport.Replicas) > 0 && c.policy.DeadAfter > 2*freshFor(c.policy)
}

// nextReport brings reports in by the burst, since waking for each one would
// cost an idle controller more than reading it.
func (c *Core) nextReport(now time.Time, id cell.NodeID, period time.Duration) time.Duration {
	const burst = 64
	bursts := time.Duration(1 + len(c.m.Nodes)/burst)
	offset := time.Duration(id) % bursts * period / bursts
	return period - (now.Sub(c.opened)+offset)%period
}
