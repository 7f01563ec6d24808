package directory

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/multicell/shardkeeper"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A closed shard is reopened from the copy that its failover retired. So the directory forgets such a copy only once the
// shard itself says that it is open.

// A shardLoss names a shard in one loss epoch. Once it has been open in that, it needs no older copy.
type shardLoss struct {
	name      string
	lossEpoch fleet.Epoch
}

func lossOf(s fleet.PlacedShard) shardLoss { return shardLoss{s.Name(), s.Span.LossEpoch} }

// askShards returns the states of those shards that would lose a copy, and that answer.
func (d *Directory) askShards(t *actor.Task, req adminapi.ForgetRequest) map[shardLoss]adminapi.ShardState {
	states := map[shardLoss]adminapi.ShardState{}
	actor.Each(t, shardsThatLoseACopy(d.Map(), req), func(t *actor.Task, s fleet.PlacedShard) {
		if status, err := askShard(t, s); err == nil {
			states[lossOf(s)] = status.State
		}
	})
	return states
}

func askShard(t *actor.Task, s fleet.PlacedShard) (adminapi.ShardStatus, error) {
	return actor.Call[adminapi.ShardStatus](t, shardkeeper.Address(s), shardkeeper.MethodStatus, shardkeeper.RequestFor(s), actor.Timeout/2)
}

func (d *draft) checkShardsCanSpare(req adminapi.ForgetRequest, states map[shardLoss]adminapi.ShardState) error {
	for _, s := range shardsThatLoseACopy(d.Map, req) {
		if err := d.checkShardCanSpare(req, s, states[lossOf(s)]); err != nil {
			return err
		}
	}
	return nil
}

// shardsThatLoseACopy returns the shards that may be closed, and of which a request would delete a retired copy, or a log that
// they have yet to be compared with.
func shardsThatLoseACopy(m *fleet.Map, req adminapi.ForgetRequest) []fleet.PlacedShard {
	return slices.DeleteFunc(m.Shards(), func(s fleet.PlacedShard) bool {
		confirmed, _ := s.AsConfirmed(0)
		losesLog := slices.ContainsFunc(s.Span.RetiredLogs, func(r fleet.RetiredLog) bool {
			return logForgottenBy(req, s.Span)(r) && slices.Contains(confirmed.UnreadSince(0), r.Keeper)
		})
		return s.Span.LossEpoch == 0 || !losesLog && !slices.ContainsFunc(s.Span.RetiredCopies, forgottenBy(req, s.Span))
	})
}

// checkShardCanSpare refuses a request that would delete what a shard needs. The state is empty if the shard did not answer.
func (d *draft) checkShardCanSpare(req adminapi.ForgetRequest, s fleet.PlacedShard, state adminapi.ShardState) error {
	// A cell that is gone for good must not stay in the fleet for a shard that no command can open. One that a repair has closed
	// replays nothing, and the repair may be waiting for a standby in that very cell.
	home, _ := d.Map.Cell(s.Span.Home.Cell)
	homeIsLost := state == "" && home.Duty == fleet.Failed && s.Span.Standby == nil && !d.live(home.Name)
	beyondReopening := homeIsLost || state == adminapi.ShardReplaying || state == adminapi.ShardNeedsRepair || state == adminapi.ShardInRepair
	switch {
	case state == adminapi.ShardOpen, req.All && d.silence(req.Cell) >= liveFor && beyondReopening:
		return nil
	case state == "":
		return adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady,
			"shard %v of inventory %s may need the carts that %s holds, and its home in %s does not answer", s.Shard, s.Inventory, req.Cell, home.Name)
	}
	return adminapi.Errorf(adminapi.Refused, adminapi.CodeShardClosed,
		"shard %v of inventory %s is closed, and %s holds the carts that it lacks; nothing was deleted", s.Shard, s.Inventory, req.Cell).
		Advise("`cellstone status` says what the shard waits for. To give those carts up, run `cellstone inventory reopen %s %s --accept-loss`.", s.Inventory, s.Cell)
}
