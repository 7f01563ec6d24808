package shardkeeper

import (
	"errors"
	"fmt"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// What a keeper serves at a shard's Address. Each takes a Request, returns an adminapi.ShardStatus, and is safe to repeat.
const (
	MethodStatus     = "shard-status"
	MethodAcceptLoss = "accept-loss" // It takes up to AcceptLossTimeout.

	// MethodAwaitSetting returns once the shard is as durable as the Request says, which must be as the keeper's map has it.
	MethodAwaitSetting = "await-setting"
)

const (
	// lastReplayTimeout is for the last attempts at a replay, before its writes are given up.
	lastReplayTimeout = 10 * time.Second
	settleTimeout     = 10 * time.Second

	AcceptLossTimeout = lastReplayTimeout + settleTimeout + 4*actor.Timeout
)

// A Request names a shard, and the loss epoch that the caller means, so that nobody gives up a failover's writes unawares.
type Request struct {
	Copy      keyspace.TableID  `json:"copy"`
	Position  keyspace.Position `json:"position"`
	LossEpoch fleet.Epoch       `json:"loss_epoch"`
	Durable   bool              `json:"durable,omitempty"` // For MethodAwaitSetting.
}

// RequestFor returns the Request about a shard as the caller's map has it.
func RequestFor(s fleet.PlacedShard) Request {
	return Request{Copy: s.Span.Home.Table, Position: s.Position(), LossEpoch: s.Span.LossEpoch}
}

// Address returns where a shard's keeper runs.
func Address(s fleet.PlacedShard) actor.Address {
	return actor.Address{Cell: s.Span.Home.Cell, Table: s.Span.Home.Table, Position: s.Position()}
}

// Methods returns what the keeper serves.
func (k *Keeper) Methods() actor.Methods {
	ofShard := func(method func(*keptShard, *actor.Task, Request) (adminapi.ShardStatus, error)) actor.Method {
		return actor.Typed(func(t *actor.Task, req Request) (adminapi.ShardStatus, error) {
			if s := k.shardAt(req.Copy, req.Position); s != nil {
				return method(s, t, req)
			}
			return adminapi.ShardStatus{}, adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "%s has yet to take the shard up", k.config.Cell)
		})
	}
	return actor.Methods{
		MethodStatus: ofShard((*keptShard).status), MethodAcceptLoss: ofShard((*keptShard).acceptLoss),
		MethodAwaitSetting: ofShard((*keptShard).awaitSetting),
	}
}

func (s *keptShard) awaitSetting(t *actor.Task, req Request) (adminapi.ShardStatus, error) {
	status := adminapi.NewShardStatus(s.PlacedShard)
	if req.Durable != s.isDurable() {
		return status, s.notReady("news of the change is still on its way")
	}
	switch err := s.protocol.SetDurable(s.driver(t, actor.Timeout), s.Shard, true); {
	case err == nil:
		status.State = adminapi.ShardOpen
	case !req.Durable && inventory.CodeOf(err) == inventory.ShardClosed: // It takes no order, so none of its orders waits.
		status.State = adminapi.ShardClosed
	default:
		return status, s.notReady(err)
	}
	return status, nil
}

func (s *keptShard) notReady(reason any) error {
	return adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "shard %v of inventory %s is not ready: %v", s.Shard, s.Inventory, reason)
}

// status reads the shard's rows, so a shard that it calls open has no more need of any old copy.
func (s *keptShard) status(t *actor.Task, req Request) (adminapi.ShardStatus, error) {
	status, _, _, err := s.examine(t, req)
	return status, err
}

// examine also returns the shard as it is if its unconfirmed restarts have lost nothing, and what its failovers have then left.
func (s *keptShard) examine(t *actor.Task, req Request) (_ adminapi.ShardStatus, confirmed fleet.PlacedShard, left fleet.Remainder, _ error) {
	placed := s.PlacedShard
	status := adminapi.NewShardStatus(placed)
	if req.LossEpoch != placed.Span.LossEpoch {
		return status, placed, left, s.notReady("news of a failover is still on its way")
	}
	gate, err := s.protocol.ReadGate(s.driver(t, actor.Timeout), s.Shard)
	if err != nil {
		return status, placed, left, s.notReady(err)
	}
	settled := max(fleet.Epoch(gate.Settled), placed.Inherited)
	confirmed, standbys := placed.AsConfirmed(settled)
	old, left := confirmed.DroppedSince(settled)
	logs, intact := s.logs.awaited(confirmed.UnreadSince(settled))
	awaited := "" // A dead keeper is named first, since a live standby is checked by itself.
	replayable := left != fleet.LeftGap && intact
	if len(logs) > 0 {
		awaited = "keeper in " + logs[0].Cell
	} else if len(standbys) > 0 {
		awaited = "standby in " + standbys[0]
	}
	if status.Reason = "it is being reopened"; s.holdsUp != nil && !errors.Is(s.holdsUp, errNeedsRepair) {
		status.Reason = s.holdsUp.Error()
	}
	switch {
	case gate.Open:
		status.State, status.Reason = adminapi.ShardOpen, ""
		return status, placed, left, nil
	case gate.Mark != 0 && settled >= placed.Span.LossEpoch:
		status.Repair = gate.Mark
		status.State, status.Reason = adminapi.ShardInRepair, "a restore of a backup, or `cellstone inventory check --repair`, has not finished"
	case !replayable:
		status.State, status.Reason = adminapi.ShardNeedsRepair, errNeedsRepair.Error()
	case awaited != "" && !gate.Replaying:
		status.State = adminapi.ShardUnconfirmed
	case gate.Replaying:
		if status.State, status.Replayed = adminapi.ShardReplaying, gate.Replayed; s.holdsUp == nil {
			status.Reason = fmt.Sprintf("it has replayed %d writes, and those of the old cell's last %v are left", gate.Replayed, s.replayLeft.Round(time.Second))
		}
	default:
		status.State = adminapi.ShardClosed
	}
	if replayable && awaited != "" {
		status.Reason = fmt.Sprintf("its cell restarted without its %s, and it reopens by itself once that is back and has shown that "+
			"nothing was lost; if no disk was put back, `cellstone inventory reopen %s %s --accept-loss` opens it now", awaited, s.Inventory, s.Cell)
	}
	if old != nil {
		status.DroppedIn = old.Cell
	}
	return status, withoutUnreadLogs(confirmed), left, nil
}

// mayLackTransfers is why a shard that is not whole cannot simply give its dropped writes up. It may have units that it had sent away.
const mayLackTransfers = "its failover accepted an unknown loss, so its carts can be given up only by `cellstone inventory check --repair --accept-loss`"

// acceptLoss opens the shard, and gives up its dropped writes only if it cannot have them now. The operator's word takes the
// place of an old standby's or keeper's.
func (s *keptShard) acceptLoss(t *actor.Task, req Request) (adminapi.ShardStatus, error) {
	status, placed, left, err := s.examine(t, req)
	unconfirmed := status.State == adminapi.ShardUnconfirmed
	if err != nil || status.State != adminapi.ShardClosed && status.State != adminapi.ShardReplaying && !unconfirmed {
		return status, err
	}
	replay := s.driver(t, lastReplayTimeout)
	for err = s.reopen(replay, placed); errors.Is(err, errSalvageNotReady) && replay.Remaining() > actor.Timeout; {
		t.Sleep(passEvery)
		err = s.reopen(replay, placed)
	}
	lacksSalvage := err != nil && inventory.CodeOf(err) == "" && !errors.Is(err, errNeedsRepair)
	if lacksSalvage && left != fleet.LeftWhole {
		status.State, status.Reason = adminapi.ShardNeedsRepair, mayLackTransfers
		return status, nil
	}
	if lacksSalvage {
		s.log.Warn("giving up a shard's dropped carts, as an operator has asked", "dropped_in", status.DroppedIn)
		err = s.protocol.AcceptLoss(s.driver(t, settleTimeout), s.Shard, uint64(req.LossEpoch))
	}
	if err == nil || inventory.CodeOf(err) == inventory.Replaying {
		status, err = s.status(t, req)
	}
	if err != nil {
		return status, adminapi.Errorf(adminapi.Unknown, adminapi.CodeNotReady, "shard %v of inventory %s may have been reopened: %v", s.Shard, s.Inventory, err)
	}
	status.LossAccepted = (lacksSalvage || unconfirmed) && status.State == adminapi.ShardOpen
	return status, nil
}
