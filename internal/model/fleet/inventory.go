package fleet

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/release"
)

// InventoryLayout finds an inventory by its name. Every cell but a Newcomer has shards, whatever its duty.
func (m *Map) InventoryLayout(name string) (inventory.Layout, bool) {
	carts, exists := m.Table(inventory.Carts.Name(name))
	if !exists {
		return inventory.Layout{}, false
	}
	layout := inventory.Layout{ShardsPerCell: carts.Shards, Keep: carts.Keep, NoStandby: carts.NoStandby, Durable: carts.Durable, Restored: carts.RestoredCells != ""}
	for _, c := range m.Cells {
		if !c.Newcomer {
			layout.Cells = append(layout.Cells, c.Name)
		}
	}
	layout.Generation, layout.Owners = uint64(carts.DurableIn), carts.Owners
	layout.WholeReplays = m.Protocol >= release.Protocol15
	layout.Kept = slices.ContainsFunc(m.Spans, func(s Span) bool { return s.Keeper != nil && s.Table == carts.Name })
	layout.Cells = carts.RestoredCells.AddTo(layout.Cells)
	return layout, true
}

// A PlacedShard is an inventory's shard, with the span that holds it.
type PlacedShard struct {
	Inventory string
	inventory.Shard
	Span Span

	Inherited Epoch // See Cell.InheritedLoss.
}

// Name tells the shard from all others in the fleet.
func (s PlacedShard) Name() string { return s.Inventory + "/" + s.Shard.String() }

// Shards returns the shards of every inventory.
func (m *Map) Shards() (all []PlacedShard) {
	for _, table := range m.orEmpty().Tables {
		if table.Shards == 0 {
			continue
		}
		name, _, _ := inventory.SplitTableName(table.Name)
		layout, _ := m.InventoryLayout(name)
		for _, cellName := range layout.Cells {
			c, _ := m.Cell(cellName)
			for number := range table.Shards {
				s := PlacedShard{Inventory: name, Shard: inventory.Shard{Cell: cellName, Number: number}}
				s.Span, _ = m.SpanAt(table.Name, s.Position())
				s.Inherited = c.InheritedLoss[s.Name()]
				all = append(all, s)
			}
		}
	}
	return all
}

// An Adoption took a span from one loss epoch to another.
type Adoption struct {
	PriorLoss Epoch `json:"prior_loss"`
	Epoch     Epoch `json:"epoch"`

	// Unread are the logs that the home had not been compared with. It lost nothing only if those have nothing more.
	Unread UnreadLogs `json:"unread,omitzero"`
}

// UnreadLogs names some of a span's RetiredLogs. The unused places are zero.
type UnreadLogs [2]keyspace.TableID

// maxLossless bounds a span's record. A shard that stays closed through more adoptions needs a repair.
const maxLossless = 8

// NoteLossless records that the adoption which retired a standby, if one did, lost no write.
func (s *Span) NoteLossless(r RetiredCopy) {
	if r.ByAdoption {
		s.NoteAdoption(r.adoption())
	}
}

// NoteAdoption records an adoption that lost no write of a standby's.
func (s *Span) NoteAdoption(a Adoption) {
	if !slices.Contains(s.Lossless, a) {
		s.Lossless = append(slices.Clone(s.Lossless[max(0, len(s.Lossless)+1-maxLossless):]), a)
	}
}

func (r RetiredCopy) adoption() Adoption { return Adoption{r.PriorLoss, r.Epoch + 1, r.Unread} }

// UnreadSince returns the logs that the shard's lossless adoptions since a loss epoch went without. One that the span no longer
// keeps IsLost.
func (s PlacedShard) UnreadSince(settled Epoch) (logs []Keeper) {
	for _, a := range s.Span.Lossless {
		for _, name := range a.Unread {
			if name == 0 || a.Epoch <= max(settled, s.Inherited) {
				continue
			}
			log := Keeper{Copy: Copy{Table: name}}
			if i := slices.IndexFunc(s.Span.RetiredLogs, func(r RetiredLog) bool { return r.Table == name }); i >= 0 {
				log = s.Span.RetiredLogs[i].Keeper
			}
			logs = append(logs, log)
		}
	}
	return logs
}

// AsConfirmed returns the shard as it will be if the old standbys that have yet to be checked show that its adoptions since a
// loss epoch lost nothing. It also returns their cells.
func (s PlacedShard) AsConfirmed(settled Epoch) (_ PlacedShard, awaited []string) {
	for _, r := range s.Span.RetiredCopies {
		if r.ByAdoption && r.Unchecked != 0 && r.Epoch >= settled && !slices.Contains(s.Span.Lossless, r.adoption()) {
			s.Span.NoteLossless(r)
			awaited = append(awaited, r.Cell)
		}
	}
	return s, awaited
}

// DroppedSince returns the copy with the writes that a shard has lost since a loss epoch. That is the one which the first
// failover since then retired, for the shard was closed during any later ones. It returns nil if there has been no loss.
//
// It also returns the least that any of those failovers has left. Any other loss counts as a gap, unless it was a lossless
// adoption; see UnreadSince. A replay completes a prefix. Without one, only a whole copy has every write on which a transfer relied.
func (s PlacedShard) DroppedSince(settled Epoch) (first *RetiredCopy, left Remainder) {
	left = LeftWhole
	for loss := max(settled, s.Inherited); loss < s.Span.LossEpoch; {
		if i := slices.IndexFunc(s.Span.Lossless, func(a Adoption) bool { return a.PriorLoss == loss }); i >= 0 {
			loss = s.Span.Lossless[i].Epoch
			continue
		}
		i := slices.IndexFunc(s.Span.RetiredCopies, func(r RetiredCopy) bool { return r.Failover != 0 && r.PriorLoss == loss && r.Epoch >= loss })
		if i < 0 || s.Span.RetiredCopies[i].Left() == LeftGap {
			return nil, LeftGap
		}
		r := &s.Span.RetiredCopies[i]
		first, left, loss = cmp.Or(first, r), min(left, r.Left()), r.Epoch+1
	}
	return first, left
}

// MethodSalvageShard is served by a span manager. It takes a ShardSalvageRequest, and returns a ShardSalvagePage.
const MethodSalvageShard = "salvage-shard"

// CodePartialSalvage is its refusal if the old home can never list exactly what was dropped.
const CodePartialSalvage = "partial_salvage"

// A ShardSalvageRequest asks for the writes that one failover dropped at a shard's position.
type ShardSalvageRequest struct {
	Copy     keyspace.TableID  `json:"copy"`
	Failover FailoverID        `json:"failover"`
	Position keyspace.Position `json:"position"`
	Place    []byte            `json:"place,omitempty"` // The last page's Next.
}

// A ShardSalvagePage has some of those writes, the oldest first. Together the pages have them all, and no others.
type ShardSalvagePage struct {
	Writes []byte `json:"-"` // See inventory.AppendDroppedWrite.
	Next   []byte `json:"next,omitempty"`

	Torn bool          `json:"torn,omitempty"`    // It ends within an entry.
	Left time.Duration `json:"left_ns,omitempty"` // For how long the old home went on writing after these.
}

// Bulk makes the page an actor.BulkyReply.
func (p *ShardSalvagePage) Bulk() *[]byte { return &p.Writes }

// MethodCheckKept is served by a span manager. It takes a ShardSalvageRequest for the first position of a span of items, and
// returns a KeptThrough. It refuses as MethodSalvageShard does.
const MethodCheckKept = "check-kept"

// KeptThrough says whether a failover kept all of its old home's writes, from a position to the last of its span.
type KeptThrough struct {
	All  bool              `json:"all"`
	Last keyspace.Position `json:"last"`
}

// MethodCompareLog is served by a span manager. It takes a LogComparison, and returns it a page further.
const MethodCompareLog = "compare-log"

// A LogComparison finds out whether a retired log has any write that the home of a shard's position lacks.
type LogComparison struct {
	Log      keyspace.TableID  `json:"log"`
	Position keyspace.Position `json:"position"`

	Place []byte `json:"place,omitempty"` // Empty before the first page, and after the last.
	Ahead bool   `json:"ahead,omitempty"` // It has such a write.
}

// SpanAt finds the span that holds a position of a table.
func (m *Map) SpanAt(table string, p keyspace.Position) (Span, bool) {
	if i, found := slices.BinarySearchFunc(m.orEmpty().Spans, Span{Table: table, First: p, Last: p}, compareSpans); found {
		return m.Spans[i], true
	}
	return Span{}, false
}
