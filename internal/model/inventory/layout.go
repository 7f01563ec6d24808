package inventory

import (
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A Table is one of the three that make up an inventory.
type Table string

const (
	Items   Table = "items"   // The items' homes, hashed over the fleet.
	Carts   Table = "carts"   // The shards, each homed in its own cell.
	Archive Table = "archive" // Finished carts, hashed over the fleet.
)

// Name returns the table's name in an inventory. No user's table has a colon in its name.
func (t Table) Name(inventory string) string { return inventory + ":" + string(t) }

// SplitTableName is the inverse of Table.Name. It reports false for a table that belongs to no inventory.
func SplitTableName(name string) (inventory string, table Table, ok bool) {
	inventory, suffix, _ := strings.Cut(name, ":")
	table = Table(suffix)
	return inventory, table, table == Items || table == Carts || table == Archive
}

const (
	MaxShardsPerCell = 32
	DefaultKeep      = time.Hour
)

// A Layout is an inventory's settings.
type Layout struct {
	Cells         []string      // Those that have shards. A shard outlives its cell, so none is ever removed.
	ShardsPerCell int           // It never changes, or a retry could reach another shard.
	Keep          time.Duration // A cart stays in its shard until it has finished, and its id is this old.
	NoStandby     bool          // The tables have no standbys, so transfers do not wait for any.
	Durable       bool          // Orders and cancels always wait. A shard may say so too, and is then obeyed.
	Generation    uint64        // It rises with each change of Durable. Only SetDurable and Reopen need it.
	Kept          bool          // It has keepers, so a write that waits does not need its standby.
	Restored      bool          // A restore of a backup created it.
	Owners        bool          // A customer's cart stores whose it is.
	WholeReplays  bool          // Every node can resume a replay that is whole. See replayMark.
}

// A CellList is the names of some cells, with slashes between them. Unlike a slice, it can be compared.
type CellList string

// ListOfCells joins some names.
func ListOfCells(names []string) CellList { return CellList(strings.Join(names, "/")) }

// AddTo returns some cells, followed by those of the list that are not among them.
func (l CellList) AddTo(cells []string) []string {
	cells = slices.Clip(cells)
	for name := range strings.SplitSeq(string(l), "/") {
		if name != "" && !slices.Contains(cells, name) {
			cells = append(cells, name)
		}
	}
	return cells
}

// Validate finds what is wrong with a layout.
func (l Layout) Validate() error {
	switch {
	case len(l.Cells) == 0:
		return failf(BadRequest, "an inventory needs a cell")
	case l.ShardsPerCell < 1 || l.ShardsPerCell > MaxShardsPerCell:
		return failf(BadRequest, "a cell has 1 to %d shards, not %d", MaxShardsPerCell, l.ShardsPerCell)
	case l.Keep <= 0 || l.Keep > kv.MaxTTL:
		return failf(BadRequest, "finished carts are kept for more than 0 and at most 100 years, not %v", l.Keep)
	}
	for i, cell := range l.Cells {
		if err := checkName("a cell's name", cell); err != nil {
			return err
		}
		if slices.Contains(l.Cells[:i], cell) {
			return failf(BadRequest, "cell %s is listed twice", cell)
		}
	}
	return nil
}

// Shards lists every shard.
func (l Layout) Shards() (all []Shard) {
	for _, cell := range l.Cells {
		for n := range l.ShardsPerCell {
			all = append(all, Shard{cell, n})
		}
	}
	return all
}

// ShardsOf lists the shards of one cell.
func (l Layout) ShardsOf(cell string) ([]Shard, error) {
	_, err := l.shardFor(cell, 0)
	l.Cells = []string{cell}
	return l.Shards(), err
}

// ShardOf returns the only shard that can ever have a cart.
func (l Layout) ShardOf(id CartID) (Shard, error) {
	if id.Born <= 0 || id.Born >= kv.MaxTimestamp {
		return Shard{}, errBadID(id.String())
	}
	return l.shardFor(id.Cell, keyspace.PositionOf(id.appendName(make([]byte, 0, nameSize))))
}

func (l Layout) shardFor(cell string, hash keyspace.Position) (Shard, error) {
	if !slices.Contains(l.Cells, cell) {
		return Shard{}, failf(UnknownCell, "the inventory has no shard in a cell named %.100q, only in %s", cell, strings.Join(l.Cells, ", "))
	}
	return Shard{cell, int(uint64(hash) % uint64(l.ShardsPerCell))}, nil
}

// A Shard is one tag of the table Carts. It keeps its name while its span is away from its cell.
type Shard struct {
	Cell   string
	Number int // From 0.
}

// String returns the shard's tag.
func (s Shard) String() string { return s.Cell + "/" + strconv.Itoa(s.Number) }

// Position returns where the shard's rows are.
func (s Shard) Position() keyspace.Position { return keyspace.PositionOf(s.key("")) }

// A CartID names one cart for ever. Its text is CELL/NAME.
type CartID struct {
	Cell   string
	Born   kv.Timestamp // When the id was made. By this a shard refuses an id whose cart it may have archived.
	Random uint64
}

// Names sort by their dates, since those have a fixed number of digits. Thirteen hold any time before kv.MaxTimestamp.
const (
	dateDigits = 13
	nameSize   = dateDigits + 1 + 16
)

func (id CartID) appendName(b []byte) []byte {
	var raw [16]byte
	var digits [32]byte
	binary.BigEndian.PutUint64(raw[:], uint64(id.Born))
	binary.BigEndian.PutUint64(raw[8:], id.Random)
	hex.Encode(digits[:], raw[:])
	return append(append(append(b, digits[16-dateDigits:16]...), '-'), digits[16:]...)
}

func (id CartID) name() string { return string(id.appendName(make([]byte, 0, nameSize))) }

func (id CartID) String() string { return id.Cell + "/" + id.name() }

// ParseCartID reads the text of an id.
func ParseCartID(text string) (id CartID, err error) {
	cell, name, _ := strings.Cut(text, "/")
	id.Cell = cell
	date, random, _ := strings.Cut(name, "-")
	born, _ := strconv.ParseInt(date, 16, 64) // Bad digits do not print as they were given.
	id.Born = kv.Timestamp(born)
	id.Random, err = strconv.ParseUint(random, 16, 64)
	if err != nil || id.name() != name || id.Born <= 0 || checkName("", cell) != nil {
		return CartID{}, errBadID(text)
	}
	return id, nil
}

func errBadID(text string) error {
	return failf(BadRequest, "%.100q is not a cart's id; the inventory makes those, and they look like east-1/663a1f0c2b000-5e0c41d2a97b3f68", text)
}
