package adminapi

import (
	"cmp"
	"regexp"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
)

var tableName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,62}$`)

// Check finds what is wrong, in any fleet, with a table that a user asks for.
func (t TableSpec) Check() error {
	switch owner, _, ofInventory := inventory.SplitTableName(t.Name); {
	case ofInventory && tableName.MatchString(owner):
		return Errorf(Invalid, "bad_request", "the name %s is kept for a table of inventory %s", t.Name, owner).
			Advise("`cellstone inventory create %s` makes that.", owner)
	case !tableName.MatchString(t.Name):
		return errBadName("a table's", t.Name)
	case t.Shards != 0 || t.Keep != 0 || t.Durable || t.RestoredCells != "":
		return Errorf(Invalid, "bad_request", "only an inventory has shards, and keeps carts")
	case t.Spans != "" && t.Spans != SpansOwn && t.Spans != SpansShared:
		return Errorf(Invalid, "bad_request", "a table's spans are %s or %s, not %q", SpansOwn, SpansShared, t.Spans)
	}
	return cmp.Or(checkReplicas(t.Replicas), checkFeed(t.Feed))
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
		Name: t.Name, Replicas: t.Replicas, Feed: MillisOf(t.Feed.Retention),
		Shards: t.Shards, Keep: MillisOf(t.Keep), RestoredCells: t.RestoredCells,
	}
}
