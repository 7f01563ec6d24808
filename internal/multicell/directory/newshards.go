package directory

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A shard begins when it enters its inventory's layout. It can have had no cart before then, so it inherits every earlier loss
// of its span, and no later one. That is as the inventory is created, when there has been no loss, or else as its cell ceases to
// be a fleet.Cell.Newcomer. See journal/8501-where-a-shard-begins.md.

// revisedNewcomer returns the next record of a cell whose shards have yet to begin. They may begin with it.
func (d *draft) revisedNewcomer(c fleet.Cell) fleet.Cell {
	if d.knowsShardsUnused(c) {
		c.InheritedLoss = nil
		for _, s := range d.newShards(c) {
			if s.Span.LossEpoch != 0 {
				c.InheritedLoss = cloneMap(c.InheritedLoss)
				c.InheritedLoss[s.Name()] = s.Span.LossEpoch
			}
		}
	}
	c.Newcomer = c.Joining || !c.Retired && !d.shardsMayBegin(c)
	return c
}

// newShards returns a newcomer's shards, apart from those that a restore has put in a layout already.
func (d *draft) newShards(c fleet.Cell) []fleet.PlacedShard {
	own := &fleet.Map{Cells: []fleet.Cell{{Name: c.Name}}, Tables: d.Map.Tables, Spans: d.Map.Spans}
	return slices.DeleteFunc(own.Shards(), func(s fleet.PlacedShard) bool {
		layout, _ := d.Map.InventoryLayout(s.Inventory)
		return slices.Contains(layout.Cells, s.Cell)
	})
}

// knowsShardsUnused is false if a restored directory may have forgotten that a newcomer's shards had begun. A cell that it has
// not heard since could be alone in knowing that, and in having their orders.
func (d *draft) knowsShardsUnused(c fleet.Cell) bool {
	mayKnowMore := func(other fleet.Cell) bool {
		return !d.Map.Hears(other.Name) && !(other.IsForgotten() && other.Forgotten.Era() < d.Map.Era)
	}
	return d.registered[c.CellID] || !slices.ContainsFunc(d.Map.Cells, mayKnowMore)
}

// newShardsAwait returns a cell that is home to the span of a newcomer's shard, and may not be serving it. It returns "" if
// there is none. A shard that began there could not become durable, and a failover would close it until that cell was back.
func (d *draft) newShardsAwait(c fleet.Cell) string {
	if d.Map.Protocol < release.Protocol15 { // An older directory would not come back to the cell.
		return ""
	}
	for _, s := range d.newShards(c) {
		if home := s.Span.Home.Cell; !d.live(home) || d.cells[home].at < d.grown || d.failingOver(home) || d.closed(s.Span) {
			return home
		}
	}
	return ""
}

func (d *draft) shardsMayBegin(c fleet.Cell) bool {
	return d.newShardsAwait(c) == "" && d.unfinishedRecount() == "" && len(d.unpreparedShards(c)) == 0
}

// A preparation names the rows that a new shard has been given. A failover may drop them, and another setting outdates them.
type preparation struct {
	shard   string
	loss    fleet.Epoch
	setting uint64
}

func preparationOf(m *fleet.Map, s fleet.PlacedShard) preparation {
	layout, _ := m.InventoryLayout(s.Inventory)
	return preparation{s.Name(), s.Span.LossEpoch, layout.Generation}
}

// unpreparedShards returns those of a newcomer that have yet to get their first rows; see inventory.Layout.FirstWrite.
func (d *draft) unpreparedShards(c fleet.Cell) []fleet.PlacedShard {
	if d.Map.Protocol < release.Protocol15 || !d.knowsShardsUnused(c) {
		return nil
	}
	return slices.DeleteFunc(d.newShards(c), func(s fleet.PlacedShard) bool { return d.prepared[preparationOf(d.Map, s)] })
}

// preparePatience is how long a new cell waits for a shard whose standby confirms nothing. A dead home is noticed sooner.
const preparePatience = liveFor + 2*fleet.RenewEvery

// keepPreparingShards gives each new shard its first rows.
func (d *Directory) keepPreparingShards(t *actor.Task) {
	for ; ; t.Sleep(planEvery) {
		t.Until(actor.Forever, func() bool { return slices.ContainsFunc(d.Map().Cells, awaitsShards) })
		var due []fleet.PlacedShard
		present := d.draft(t)
		for _, c := range present.Map.Cells {
			if awaitsShards(c) && present.newShardsAwait(c) == "" {
				due = append(due, present.unpreparedShards(c)...)
			}
		}
		actor.Each(t, due, func(t *actor.Task, s fleet.PlacedShard) {
			layout, _ := present.Map.InventoryLayout(s.Inventory)
			for giveUp := t.Now() + preparePatience; t.Now() < giveUp; t.Sleep(askAgainAfter) {
				span, _ := d.Map().SpanAt(s.Span.Table, s.Position())
				cmd := layout.FirstWrite(s.Shard)
				if cmd.Table = span.Home.Table; t.Exec(span.Home.Cell, cmd, actor.Timeout).Code.Outcome() == kv.Answered {
					break
				}
			}
			d.view.prepared[preparationOf(present.Map, s)], d.news = true, true
		})
	}
}

// awaitsShards reports whether a cell has been admitted, and its shards have yet to begin.
func awaitsShards(c fleet.Cell) bool { return c.Newcomer && !c.Joining }

// beginShards is a step of each plan.
func (d *draft) beginShards() {
	for _, c := range d.Map.Cells {
		if awaitsShards(c) && d.warm() && d.shardsMayBegin(c) {
			d.putCell(c, "has its shards of carts")
		}
	}
}

// newShardsProblem names the repair or the silent cell for which a newcomer's shards wait, if they do.
func (d *draft) newShardsProblem(c fleet.Cell) (_ adminapi.Problem, waits bool) {
	if !awaitsShards(c) {
		return adminapi.Problem{}, false
	}
	if name := d.unfinishedRecount(); name != "" {
		const format = "%s takes no carts until a repair of inventory %s has finished; if none is running, run `cellstone inventory check %[2]s --repair`"
		return problem(CodeJoining, format, c.Name, name), true
	}
	awaited := d.newShardsAwait(c)
	const format = "%s takes no carts yet, because one of its shards would begin in %s, which does not answer; bring %[2]s back, or fail it over"
	return problem(CodeJoining, format, c.Name, awaited), awaited != "" && d.silence(awaited) >= liveFor
}
