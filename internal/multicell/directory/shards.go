package directory

import (
	"cmp"
	"math"
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// MethodCreateInventory takes an InventorySpec, and returns a Progress. It is safe to repeat.
const MethodCreateInventory = "create-inventory"

// provideInventory lays out all of an inventory's tables in one draft, or none.
func (d *draft) provideInventory(spec adminapi.InventorySpec) (progress adminapi.Progress, _ error) {
	if !d.Map.Restores.Allows(spec.RestoreRun) {
		return progress, adminapi.ErrRunOvertaken
	}
	if carts, exists := d.Map.Table(inventory.Carts.Name(spec.Name)); spec.ChooseWait {
		spec.WaitRemote = carts.Durable || !exists && !spec.NoStandby && len(d.Map.Regions()) >= 3
	}
	spec, err := spec.WithOwners()
	if err != nil {
		return progress, err
	}
	tables, err := spec.Tables()
	if err != nil {
		return progress, err
	}
	for _, tableSpec := range tables {
		table := d.tableOfSpec(tableSpec)
		if existing, exists := d.Map.Table(table.Name); exists && !samePolicy(existing, table) {
			return progress, spec.ErrExists()
		} else if err := d.checkMayBeDurable(existing, table); err != nil {
			return progress, err
		}
		if err := d.ensureTable(table); err != nil {
			return progress, err
		}
		progress = cmp.Or(progress, d.progressOfTable(table.Name))
	}
	return progress, nil
}

// checkMayBeDurable refuses to make an inventory durable if it could then take no order.
func (d *draft) checkMayBeDurable(old, next fleet.Table) error {
	if homes := d.homes(next); next.Durable && !old.Durable && len(homes) > 0 && len(d.protectorsOf(next, homes[0])) == 0 {
		return adminapi.Errorf(adminapi.Refused, "no_cell", "no second cell could hold a standby of the inventory, so every order would be refused")
	}
	return nil
}

// In a table with fleet.Table.Shards, each cell has some tags of its own. The hash and the routing are as usual. The directory
// gives each such tag a span to itself, and homes that in the tag's cell whenever the cell is active. Nothing else balances
// the table. See journal/3151-placing-shards.md.

// A placedShard is a shard with the position of its tag.
type placedShard struct {
	cell     string
	position keyspace.Position
}

// shardsOf returns a table's shards in order of position. A cell has shards whatever its duty, since they keep its name.
func (d *draft) shardsOf(table fleet.Table) (placed []placedShard) {
	layout := inventory.Layout{ShardsPerCell: table.Shards} // The table may not be in the map yet.
	for _, c := range d.Map.Cells {
		layout.Cells = append(layout.Cells, c.Name)
	}
	for _, shard := range layout.Shards() {
		placed = append(placed, placedShard{shard.Cell, shard.Position()})
	}
	slices.SortStableFunc(placed, func(a, b placedShard) int { return cmp.Compare(a.position, b.position) })
	return slices.CompactFunc(placed, func(a, b placedShard) bool { return a.position == b.position })
}

// layOutShards makes one span for each shard. That of a cell which cannot be a home now begins in another.
func (d *draft) layOutShards(table fleet.Table, homes []string) {
	shards := d.shardsOf(table)
	var first keyspace.Position
	for i, shard := range shards {
		last := keyspace.Position(math.MaxUint64)
		if i+1 < len(shards) {
			last = shard.position + (shards[i+1].position-shard.position)/2
		}
		home := shard.cell
		if !slices.Contains(homes, home) {
			home = homes[i%len(homes)]
		}
		d.addSpan(table, fleet.Span{First: first, Last: last}, home, false)
		first = last + 1
	}
}

// shardsWithin returns the part of a sorted list that a span has.
func shardsWithin(s fleet.Span, shards []placedShard) []placedShard {
	byPosition := func(shard placedShard, p keyspace.Position) int { return cmp.Compare(shard.position, p) }
	start, _ := slices.BinarySearchFunc(shards, s.First, byPosition)
	end, isLast := slices.BinarySearchFunc(shards, s.Last, byPosition)
	if isLast {
		end++
	}
	return shards[start:end]
}

// separateShards splits a span that has more than one shard, as some do when a cell is added. It splits in halves, because
// giveUpFreedCopies must be able to find a forgotten split again.
func (d *draft) separateShards(table fleet.Table) (chore, bool) {
	shards := d.shardsOf(table)
	crowded := d.spans(func(s fleet.Span) bool { return s.Table == table.Name && len(shardsWithin(s, shards)) > 1 })
	if len(crowded) == 0 || len(d.Map.Spans) >= maxSpansForSplit {
		return chore{}, false
	}
	s := crowded[max(0, slices.IndexFunc(crowded, d.idle))]
	return chore{s, func() { d.split(s) }, "some shards of table " + table.Name + " share a span"}, true
}

// pinShards makes each shard's cell the origin of its span, so that the span moves there as it would after a failback.
func (d *draft) pinShards() {
	for _, table := range d.Map.Tables {
		if table.Shards == 0 {
			continue
		}
		shards := d.shardsOf(table)
		for _, s := range d.spans(ofTable(table.Name)) {
			within, origin := shardsWithin(s, shards), ""
			if len(within) == 1 && within[0].cell != s.Home.Cell {
				origin = within[0].cell
			}
			if len(within) <= 1 && d.mayChange(s) {
				d.amend(s, func(n *note) { n.Origin = origin })
			}
		}
	}
}
