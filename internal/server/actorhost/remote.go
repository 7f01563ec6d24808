package actorhost

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/stream"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// WakeStreams tells the followers of a range to start pulling. If the word is
// lost, they find out at their next look.
func (l *Host) WakeStreams(bounds keyspace.Bounds) {
	span, _ := l.fleet.SpanOf(fleet.Copy{Cell: l.config.Cell, Table: bounds.Table}, bounds.First)
	for _, f := range span.Followers() {
		l.root.Go(func(t *actor.Task) { stream.Wake(t, f) })
	}
}

// readRemote reads from a standby, once its stream has vouched for it.
func (l *Host) readRemote(t *actor.Task, cmd kv.Command) kv.Result {
	here := fleet.Copy{Cell: l.config.Cell, Table: cmd.Table}
	span, ok := l.fleet.SpanOf(here, cmd.Position())
	if !ok || span.Standby == nil || span.Standby.Copy != here {
		l.Hurry(nil)
		return kv.Result{Code: kv.NotHome}
	}
	asked := t.Wall()
	fresh, err := stream.Fresh(t, *span.Standby, span.Epoch, cmd.Position(), cmd.MaxLag)
	switch {
	case err != nil:
		l.Hurry(nil)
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
	result := t.Exec(l.config.Cell, cmd, actor.Timeout)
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
// covers that. See journal/5506-a-new-standby-showed-an-expired-key.md.
func mayHaveShownExpired(t *actor.Task, fresh stream.Freshness, items []kv.Item) bool {
	shown := min(fresh.ShownExpired, t.Wall())
	return slices.ContainsFunc(items, func(item kv.Item) bool { return item.Expires != 0 && item.Expires <= shown })
}
