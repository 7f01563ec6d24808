// Package shardkeeper does the routine work of inventories' shards. It expires holds, moves finished carts to the archive,
// makes a shard as durable as its inventory should be, and reopens one that a failover has closed.
//
// Every node has a Keeper, which works on the shards whose ranges the node leads. A Keeper stores nothing of its own, and
// package inventory lets any number of callers take each step at once. So a stale map or a deposed leader does no harm.
package shardkeeper

import (
	"log/slog"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

const (
	// passEvery is the pause between two passes of one kind over a shard.
	passEvery = time.Second

	// passTimeout ends a pass that cannot finish. The next one goes on from what is stored.
	passTimeout = 30 * time.Second
)

// Config is what a Keeper is made from. Its functions must be cheap.
type Config struct {
	Cell string

	// Exactly one of these is set: CellMap if the cell stands alone. Each returns another pointer for another map.
	Fleet   func() *fleet.Map
	CellMap func() *cell.Map

	Leads  func(keyspace.TableID, keyspace.Position) bool
	Logger *slog.Logger
}

// A Keeper looks after the shards that one node leads.
type Keeper struct {
	config  Config
	maps    maps
	homed   []fleet.PlacedShard // In this cell, by maps.
	kept    []*keptShard
	changed bool
}

// A keptShard is one that the node leads.
type keptShard struct {
	fleet.PlacedShard // As the latest map has it.

	keeper   *Keeper
	protocol *inventory.Inventory
	work     *actor.Task
	log      *slog.Logger

	openIn  fleet.Epoch // The latest loss epoch in which it was found open.
	holdsUp error       // Why the last attempt to reopen it failed.
	logs    logVerdicts

	replayLeft time.Duration // See fleet.ShardSalvagePage.Left.
}

// New returns a Keeper, which does nothing until it is Run.
func New(config Config) *Keeper { return &Keeper{config: config} }

// Review tells the keeper that the node leads other ranges.
func (k *Keeper) Review() { k.changed = true }

// Run never returns. A node that leads no shard sets no timer.
func (k *Keeper) Run(t *actor.Task) {
	for {
		t.Until(actor.Forever, func() bool { return k.changed || k.latestMaps() != k.maps })
		if latest := k.latestMaps(); latest != k.maps {
			k.maps, k.homed = latest, latest.shardsHomedIn(k.config.Cell)
		}
		k.changed = false
		k.startAndStop(t)
	}
}

func (k *Keeper) latestMaps() maps {
	if k.config.CellMap != nil {
		return maps{alone: k.config.CellMap()}
	}
	return maps{fleet: k.config.Fleet()}
}

func (k *Keeper) startAndStop(t *actor.Task) {
	var led []*keptShard
	for _, placed := range k.homed {
		at := Address(placed)
		if !k.config.Leads(at.Table, at.Position) {
			continue
		}
		s := k.shardAt(at.Table, at.Position)
		if s == nil {
			s = k.start(t, placed)
		}
		s.PlacedShard = placed
		led = append(led, s)
	}
	for _, s := range k.kept {
		if !slices.Contains(led, s) {
			s.work.Stop()
		}
	}
	k.kept = led
}

func (k *Keeper) shardAt(table keyspace.TableID, p keyspace.Position) *keptShard {
	for _, s := range k.kept {
		if s.Span.Home.Table == table && s.Position() == p {
			return s
		}
	}
	return nil
}

func (k *Keeper) start(t *actor.Task, placed fleet.PlacedShard) *keptShard {
	s := &keptShard{
		keeper:   k,
		logs:     logVerdicts{},
		protocol: inventory.New(func() inventory.Layout { return k.maps.layout(placed.Inventory) }),
		log:      k.config.Logger.With("inventory", placed.Inventory, "shard", placed.Shard.String()),
	}
	// Each kind of pass has a task of its own, so that no hold outlives its time while the archive is out of reach.
	s.work = t.Go(func(t *actor.Task) {
		t.Go(func(t *actor.Task) { s.repeat(t, "expire holds", s.protocol.ExpireHolds) })
		t.Go(func(t *actor.Task) { s.repeat(t, "archive carts", s.protocol.ArchiveCarts) })
		t.Go(func(t *actor.Task) { s.repeat(t, "change whether orders wait", s.followSetting) })
		s.keepOpen(t)
	})
	return s
}

func (s *keptShard) isDurable() bool { return s.keeper.maps.layout(s.Inventory).Durable }

func (s *keptShard) followSetting(d inventory.Driver, shard inventory.Shard) error {
	return s.protocol.SetDurable(d, shard, false)
}

func (s *keptShard) repeat(t *actor.Task, what string, pass func(inventory.Driver, inventory.Shard) error) {
	for ; ; t.Sleep(passEvery) {
		t.Until(actor.Forever, s.knownOpen)
		if err := pass(s.driver(t, passTimeout), s.Shard); err != nil {
			s.log.Debug("could not "+what, "error", err)
		}
	}
}
