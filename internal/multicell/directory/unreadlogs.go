package directory

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A shard that restarted without a keeper opens once that keeper's log is shown to have nothing more. Only the home that was
// adopted can show that, because a later one cannot tell a row that was overwritten from one that was lost. So the span does
// not move until its shards have their answer. See journal/7010-two-seeds-of-carts.md.

// answeredShards are those that have told this leader of the directory that they wait for no such comparison.
type answeredShards map[shardLoss]bool

// awaitedIn returns the shards of a span that may still need its present home for a comparison.
func (a answeredShards) awaitedIn(m *fleet.Map, s fleet.Span) []fleet.PlacedShard {
	beganByAdoption := slices.ContainsFunc(s.Lossless, func(a fleet.Adoption) bool { return a.Epoch == s.Epoch })
	if !beganByAdoption || len(s.RetiredLogs) == 0 {
		return nil
	}
	return slices.DeleteFunc(m.Shards(), func(shard fleet.PlacedShard) bool {
		return shard.Span.ID != s.ID || len(shard.UnreadSince(0)) == 0 || a[lossOf(shard)]
	})
}

func (a answeredShards) note(s fleet.PlacedShard, status adminapi.ShardStatus) {
	// One that lacks the carts of an earlier failover too may stay closed for as long as that cell is dead.
	if waits := status.State == adminapi.ShardUnconfirmed || status.State == adminapi.ShardClosed; !waits || status.DroppedIn != "" {
		a[lossOf(s)] = true
	}
}

// askAwaitedShards begins to ask the shards that hold up a move, unless it is doing so already.
func (d *Directory) askAwaitedShards(t *actor.Task) {
	if d.askingShards != nil && !d.askingShards.Ended() {
		return
	}
	var awaited []fleet.PlacedShard
	for _, s := range d.Map().Spans {
		if d.record.Value.Notes[s.ID].To != "" {
			awaited = append(awaited, d.view.answered.awaitedIn(d.Map(), s)...)
		}
	}
	if len(awaited) == 0 {
		return
	}
	d.askingShards = t.Go(func(t *actor.Task) {
		actor.Each(t, awaited, func(t *actor.Task, s fleet.PlacedShard) {
			if status, err := askShard(t, s); err == nil {
				d.view.answered.note(s, status)
			}
		})
		t.Sleep(askAgainAfter)
	})
}

// awaitsLog reports whether a span must not move yet.
func (d *draft) awaitsLog(s fleet.Span) bool { return len(d.answered.awaitedIn(d.Map, s)) > 0 }
