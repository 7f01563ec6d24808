package actorhost

import (
	"maps"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/multicell/shardkeeper"
)

// startShardKeeper runs it beside the receivers, so that archiving thousands of carts a second delays no lease.
func (r *Receivers) startShardKeeper() {
	config := shardkeeper.Config{Cell: r.config.Cell, Leads: r.leads, Logger: r.config.Logger}
	if r.config.Alone {
		config.CellMap = r.config.Node.CellMap
	} else {
		config.Fleet = func() *fleet.Map { return r.fleet }
	}
	r.shards = shardkeeper.New(config)
	r.root.Go(r.shards.Run)
	maps.Copy(r.methods, r.shards.Methods())
}
