package controller

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// This file changes and drops the tables of a cell that stands alone.

// AlterTable gives a table a new policy. Its ranges then gain or lose replicas as in a repair.
func (c *Core) AlterTable(now time.Time, change adminapi.TableChange) (*cell.Delta, error) {
	table, exists := c.m.Table(change.Name)
	if !exists {
		return nil, adminapi.ErrUnknownTable(change.Name)
	}
	spec, err := change.AppliedTo(adminapi.SpecOfCellTable(table))
	if err == nil {
		err = spec.CheckForLoneCell(c.m.Name)
	}
	if err == nil && spec.Replicas > table.Replicas {
		_, err = c.layOut(now, spec) // It only shows that there are nodes enough.
	}
	feed := spec.FeedAfter(table.Feed, kv.TimestampOf(now))
	if err != nil || feed == table.Feed && spec.Replicas == table.Replicas && spec.Owners == table.Owners {
		return nil, err
	}
	table.Resized = table.Resized || spec.Replicas != table.Replicas
	table.Feed, table.Replicas, table.Owners = feed, spec.Replicas, spec.Owners
	return c.putTable(table), nil
}

func (c *Core) putTable(table cell.Table) *cell.Delta {
	d := c.m.Next()
	d.PutTable(table)
	return d
}

// TableToDrop returns the ID of the table that has a name, or had it and is being dropped. The steps of a drop go by that
// ID, so that a late repeat of one leaves a new table of the same name alone.
func (c *Core) TableToDrop(name string) keyspace.TableID {
	if i := c.dropping(name); i >= 0 {
		return c.m.Tables[i].ID
	}
	table, _ := c.m.Table(name)
	return table.ID
}

// A Drop names a table, and the count of restores that had begun before its caller checked that none is under way.
type Drop struct {
	Table         keyspace.TableID `json:"table"`
	RestoresBegun uint64           `json:"restores_begun,omitempty"`
}

// PrepareDrop returns the Drop of a name, whose Table is zero if there is none.
func (c *Core) PrepareDrop(name string) Drop {
	return Drop{Table: c.TableToDrop(name), RestoresBegun: c.m.Ledger.RestoresBegun}
}

// BeginRestore refuses every Drop that was prepared before now.
func (c *Core) BeginRestore(time.Time, adminapi.None) (*cell.Delta, error) {
	d := c.m.Next()
	d.Rows.Ledger.RestoresBegun++
	return d, nil
}

// OvertakeRuns refuses every table that a run of a restore asks for, if its number is below least.
func (c *Core) OvertakeRuns(_ time.Time, least uint64) (*cell.Delta, error) {
	if least <= c.m.Ledger.LeastRestoreRun {
		return nil, nil
	}
	d := c.m.Next()
	d.Rows.Ledger.LeastRestoreRun = least
	return d, nil
}

// Fills names tables of which a run of a restore begins a kv.Fill. If it names none, every fill ends.
type Fills struct {
	Run    uint64   `json:"run"`
	Tables []string `json:"tables,omitempty"`
}

// SetFills changes nothing if the run has been overtaken. A fill goes by the clock, so that it rises even if the map has gone back.
func (c *Core) SetFills(now time.Time, req Fills) (d *cell.Delta, _ error) {
	if req.Run < c.m.Ledger.LeastRestoreRun {
		return nil, nil
	}
	for _, table := range c.m.Tables {
		switch underWay := table.Fill.UnderWay(); {
		case underWay && len(req.Tables) == 0:
			table.Fill++
		case !underWay && !table.Copy && slices.Contains(req.Tables, table.Name):
			table.Fill = max(table.Fill, kv.Fill(max(0, now.Unix()))) | 1
		default:
			continue
		}
		if d == nil {
			d = c.m.Next()
		}
		d.PutTable(table)
	}
	return d, nil
}

// DropTable abandons a table's ranges, as a fleet's cell does with a copy. The name stays taken until FreeTableName.
func (c *Core) DropTable(_ time.Time, drop Drop) (*cell.Delta, error) {
	table, known := c.m.TableByID(drop.Table)
	if !known {
		return nil, adminapi.Errorf(adminapi.NotFound, "unknown_table", "the cell has gone back to before that table was made")
	} else if table.Copy {
		return nil, nil
	}
	if drop.RestoresBegun != c.m.Ledger.RestoresBegun {
		return nil, adminapi.Errorf(adminapi.Refused, "overruled", "a restore has begun since this command did, so table %s was not dropped", table.Name)
	}
	table.Copy, table.Dropping = true, true
	return c.putTable(c.m.KeepingOnly(table, nil)), nil
}

// FreeTableName ends a drop. No majority of the table's replicas may still be serving.
func (c *Core) FreeTableName(_ time.Time, id keyspace.TableID) (*cell.Delta, error) {
	table, _ := c.m.TableByID(id)
	if !table.Dropping {
		return nil, nil
	}
	table.Dropping = false
	return c.putTable(table), nil
}

func (c *Core) dropping(name string) int {
	return slices.IndexFunc(c.m.Tables, func(t cell.Table) bool { return t.Dropping && t.Name == name })
}
