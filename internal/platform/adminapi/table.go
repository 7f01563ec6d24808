package adminapi

import (
	"cmp"
	"regexp"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/percell"
)

var tableName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,62}$`)

// Check finds what is wrong, in any fleet, with a table that a user asks for.
func (t TableSpec) Check() error {
	switch owner, _, ofInventory := inventory.SplitTableName(t.Name); {
	case ofInventory && tableName.MatchString(owner):
		return Errorf(Invalid, "bad_request", "the name %s is kept for a table of inventory %s", t.Name, owner).
			Advise("`cellstone inventory create %s` makes that.", owner)
	case t.Whole().Name != t.Name && tableName.MatchString(t.Whole().Name):
		return Errorf(Invalid, "bad_request", "a name such as %s is kept for one cell's part of a per-cell table", t.Name).
			Advise("`cellstone table create %s --per-cell` makes one for every cell.", t.Whole().Name)
	case !tableName.MatchString(t.Name):
		return errBadName("a table's", t.Name)
	case t.PerCell && (t.Home != "" || t.Spans == SpansShared || t.Name == cell.DefaultTable):
		return Errorf(Invalid, "bad_request", "a per-cell table is at home in each cell, has spans of its own, and is not called %s", cell.DefaultTable)
	case t.Shards != 0 || t.Keep != 0 || t.Durable || t.Owners || t.RestoredCells != "" && !t.PerCell:
		return Errorf(Invalid, "bad_request", "only an inventory has shards, and keeps carts")
	case t.Spans != "" && t.Spans != SpansOwn && t.Spans != SpansShared:
		return Errorf(Invalid, "bad_request", "a table's spans are %s or %s, not %q", SpansOwn, SpansShared, t.Spans)
	}
	return cmp.Or(checkReplicas(t.Replicas), checkFeed(t.Feed))
}

// Whole returns the spec of the per-cell table that a listed table belongs to, or else the spec itself.
func (t TableSpec) Whole() TableSpec {
	t.Name, _, _ = percell.Split(t.Name)
	return t
}

// Named returns the spec under another name, which says whether it is a part of a per-cell table.
func (t TableSpec) Named(name string) TableSpec {
	t.Name = name
	_, _, t.PerCell = percell.Split(name)
	return t
}

// ErrOtherKind refuses a per-cell table if an ordinary one has its name, or the other way round.
func (t TableSpec) ErrOtherKind() error {
	kind := "is a per-cell table"
	if t.PerCell {
		kind = "is not a per-cell table"
	}
	return Errorf(Refused, "table_exists", "table %s exists already, and %s; see `cellstone table list`", t.Name, kind)
}

// CheckForLoneCell refuses what only a fleet can do.
func (t TableSpec) CheckForLoneCell(cellName string) error {
	if len(t.Regions) > 0 || t.Home != "" || t.LagLimit != 0 || t.WaitRemote || t.Durable || t.Keeper {
		return Errorf(Invalid, CodeStandsAlone, "cell %s stands alone, so its tables have no regions and no lag limit, and wait for no standby", cellName)
	}
	return nil
}

// FeedAfter returns the settings of the table's feed, if it had others until some time.
func (t TableSpec) FeedAfter(old changefeed.Settings, now kv.Timestamp) changefeed.Settings {
	next := old.WithRetention(t.Feed.Duration(), now)
	next.CartsOnly = t.Shards > 0 && next.Generation != 0
	return next
}

// FirstFeed returns the settings of the feed of a table that is created at some time.
func (t TableSpec) FirstFeed(now kv.Timestamp) changefeed.Settings {
	first := t.FeedAfter(changefeed.Settings{}, now)
	first.FromBirth = first.On()
	return first
}

func errBadName(whose, name string) error {
	return Errorf(Invalid, "bad_request", "%s name is 1 to 63 letters, digits, '_', '.' and '-', starting with a letter or digit; %q is not", whose, name)
}

func checkReplicas(replicas int) error {
	if replicas != 3 && replicas != 5 {
		return Errorf(Invalid, "bad_request", "a table has 3 or 5 replicas, not %d", replicas)
	}
	return nil
}

// SpecOfCellTable describes a table of a cell that stands alone.
func SpecOfCellTable(t cell.Table) TableSpec {
	return TableSpec{
		Replicas: t.Replicas, Feed: MillisOf(t.Feed.Retention),
		Shards: t.Shards, Keep: MillisOf(t.Keep), Owners: t.Owners, RestoredCells: t.RestoredCells,
	}.Named(t.Name)
}
