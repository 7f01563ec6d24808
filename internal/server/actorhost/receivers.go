package actorhost

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/shardkeeper"
	"github.com/cellstone/cellstone/internal/multicell/stream"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// Receivers are a node's part in the streams and in the upkeep of shards, whose work grows with the ranges and the writes.
// They are not safe for concurrent use. Call Run after any other method.
type Receivers struct {
	taskSet
	set       *stream.ReceiverSet
	shards    *shardkeeper.Keeper
	methods   actor.Methods
	fleet     *fleet.Map // The last that was given to Follow, or else the saved one.
	askForMap func()
}

// NewReceivers returns Receivers that lead nothing. On a goroutine of their own, they need their own config.World and
// config.Rand. They only read from config.Node. AskForMap has the node's Host hurry, and must not wait.
func NewReceivers(config Config, askForMap func()) *Receivers {
	r := &Receivers{fleet: config.SavedMap, askForMap: askForMap}
	r.start(config, func(*actor.Task) {
		r.set.Review()
		r.shards.Review()
	})
	r.set = stream.NewReceiverSet(r.root, stream.Config{
		Cell: config.Cell, Interval: config.StreamInterval, Origin: config.Origin, Logger: config.Logger,
		Rand:         config.Rand,
		Memory:       config.StreamMemory,
		Thresholds:   config.StreamThresholds,
		BackfillRate: config.BackfillRate,
		Nodes:        func() int { _, nodes := config.Node.Roster(); return nodes },
		SavedMap:     config.SavedMap,
		AskForMap:    askForMap,
		Leads:        r.leads,
	})
	r.methods = r.set.Methods()
	r.startShardKeeper()
	return r
}

// Follow takes a map that the cell has stored.
func (r *Receivers) Follow(serial uint64, m *fleet.Map) {
	r.fleet, r.changed = m, true
	r.set.Follow(serial, m)
}

// IsForReceivers reports whether a command that this package Handles is for Receivers.Serve, and not for Host.Serve.
func IsForReceivers(cmd *kv.Command) bool { return cmd.Remote || cmd.Table != cell.GroupTable }

// Serve runs a remote read or a call to a receiver, and calls reply during some Run.
func (r *Receivers) Serve(cmd kv.Command, reply func(kv.Result)) {
	r.root.Go(func(t *actor.Task) {
		switch {
		case cmd.Remote:
			reply(r.readRemote(t, cmd))
		case r.leads(cmd.Table, cmd.Position()):
			reply(r.methods.Serve(t, &cmd))
		default:
			reply(kv.Result{Code: kv.Moved})
		}
	})
}

// WakeStreams tells the followers and the keeper of a range to start pulling. If the word is
// lost, they find out at their next look.
func (r *Receivers) WakeStreams(bounds keyspace.Bounds) {
	span, _ := r.fleet.SpanOf(fleet.Copy{Cell: r.config.Cell, Table: bounds.Table}, bounds.First)
	for _, f := range span.Followers() {
		r.root.Go(func(t *actor.Task) { stream.Wake(t, f) })
	}
	if span.Keeper != nil {
		r.root.Go(func(t *actor.Task) { stream.WakeKeeper(t, *span.Keeper) })
	}
}

// readRemote reads from a standby, once its stream has vouched for it.
func (r *Receivers) readRemote(t *actor.Task, cmd kv.Command) kv.Result {
	if r.config.Alone {
		return kv.Result{Code: kv.NoStandby}
	}
	here := fleet.Copy{Cell: r.config.Cell, Table: cmd.Table}
	span, ok := r.fleet.SpanOf(here, cmd.Position())
	if !ok || span.Standby == nil || span.Standby.Copy != here {
		r.askForMap()
		return kv.Result{Code: kv.NotHome}
	}
	asked := t.Wall()
	fresh, err := stream.Fresh(t, *span.Standby, span.Epoch, cmd.Position(), cmd.MaxLag)
	switch {
	case err != nil:
		r.askForMap()
		return kv.Failure(kv.NoQuorum, "%v", err)
	case cmd.MaxLag > 0 && fresh.Lag == kv.LagUnknown:
		return kv.Failure(kv.Lagging, "the standby cannot tell how far behind it is")
	case cmd.MaxLag > 0 && fresh.Lag > cmd.MaxLag:
		return kv.Failure(kv.Lagging, "the standby may be %v behind, and the reader allows %v", fresh.Lag.Round(time.Millisecond), cmd.MaxLag)
	}
	cmd.Vouched, cmd.Seen = true, fresh.Watermark
	if fresh.Lag != kv.LagUnknown {
		cmd.Seen = max(cmd.Seen, asked.Add(-fresh.Lag))
	}
	result := t.Exec(r.config.Cell, cmd, actor.Timeout)
	if result.Code.Outcome() != kv.Answered {
		return result
	}
	if fleet.Epoch(result.Epoch) != span.Epoch {
		return kv.Result{Code: kv.NotHome}
	}
	if result.Clock < fresh.Through {
		return kv.Failure(kv.NoQuorum, "the standby has lost writes that it had copied")
	}
	if mayHaveShownExpired(t, fresh, result.Items) { // A client would take NoQuorum for a failure of the whole range.
		return kv.Failure(kv.Lagging, "the standby has been replaced since a key's ttl passed, and has yet to hear from the home whether it was renewed")
	}
	result.Clock, result.Lag = max(result.Clock, fresh.Watermark), fresh.Lag
	return result
}

// mayHaveShownExpired reports whether a read of an earlier standby may have found one of some items expired. No watermark
// covers that. See journal/bugs/5506-a-new-standby-showed-an-expired-key.md.
func mayHaveShownExpired(t *actor.Task, fresh stream.Freshness, items []kv.Item) bool {
	shown := min(fresh.ShownExpired, t.Wall())
	return slices.ContainsFunc(items, func(item kv.Item) bool { return item.Expires != 0 && item.Expires <= shown })
}
