package controller

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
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
	if err != nil || feed == table.Feed && spec.Replicas == table.Replicas {
		return nil, err
	}
	table.Resized = table.Resized || spec.Replicas != table.Replicas
	table.Feed, table.Replicas = feed, spec.Replicas
	return c.putTable(table), nil
}

func (c *Core) putTable(table cell.Table) *cell.Delta {
	d := c.m.Next()
	d.PutTable(table)
	return d
}

// DropTable abandons a table's ranges, as a fleet's cell does with a copy. The name stays taken until FreeTableName.
func (c *Core) DropTable(_ time.Time, req adminapi.DropRequest) (*cell.Delta, error) {
	table, exists := c.m.Table(req.Name)
	switch err := req.Check(); {
	case err != nil || c.dropping(req.Name) >= 0 || req.Watch:
		return nil, err
	case !exists:
		return nil, adminapi.ErrUnknownTable(req.Name)
	}
	table.Copy, table.Dropping = true, true
	return c.putTable(table), nil
}

// FreeTableName ends a drop. No majority of the table's replicas may still be serving.
func (c *Core) FreeTableName(_ time.Time, req adminapi.DropRequest) (*cell.Delta, error) {
	i := c.dropping(req.Name)
	if i < 0 {
		return nil, nil
	}
	table := c.m.Tables[i]
	table.Dropping = false
	return c.putTable(table), nil
}

func (c *Core) dropping(name string) int {
	return slices.IndexFunc(c.m.Tables, func(t cell.Table) bool { return t.Dropping && t.Name == name })
}
