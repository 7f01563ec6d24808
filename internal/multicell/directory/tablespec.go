package directory

import (
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// tableOfSpec returns the record of a new table.
func (d *draft) tableOfSpec(spec adminapi.TableSpec) fleet.Table {
	return fleet.Table{
		Name: spec.Name, Replicas: spec.Replicas, Regions: spec.Regions, NoStandby: spec.NoStandby, LagLimit: spec.LagLimit.Duration(),
		Shards: spec.Shards, Keep: spec.Keep.Duration(), RestoredCells: spec.RestoredCells, OwnSpans: spec.Spans == adminapi.SpansOwn,
		Feed: spec.FirstFeed(d.wall), Home: spec.Home, WaitRemote: spec.WaitRemote, Durable: spec.Durable, Owners: spec.Owners, Keeper: spec.Keeper,
	}
}

// SpecOf describes a table's record.
func SpecOf(t fleet.Table) adminapi.TableSpec {
	spec := adminapi.TableSpec{
		Replicas: t.Replicas, Regions: t.Regions, NoStandby: t.NoStandby, LagLimit: adminapi.MillisOf(t.LagLimit),
		Shards: t.Shards, Keep: adminapi.MillisOf(t.Keep), RestoredCells: t.RestoredCells, Feed: adminapi.MillisOf(t.Feed.Retention),
		Home: t.Home, WaitRemote: t.WaitRemote, Durable: t.Durable, Owners: t.Owners, Keeper: t.Keeper,
	}
	if t.OwnSpans {
		spec.Spans = adminapi.SpansOwn
	}
	return spec.Named(t.Name)
}
