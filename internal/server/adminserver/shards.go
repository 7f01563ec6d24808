package adminserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/multicell/shardkeeper"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// askShards calls a method of the keepers of some shards. One that does not answer has the state ShardUnknown, and gives
// the error. Unless askAll is set, it takes a shard for open if no failover can have closed it.
func (d *Server) askShards(
	ctx context.Context, timeout time.Duration, method string, shards []fleet.PlacedShard, askAll bool,
) ([]adminapi.ShardStatus, []error) {
	statuses, errs := make([]adminapi.ShardStatus, len(shards)), make([]error, len(shards))
	var asking sync.WaitGroup
	for i, s := range shards {
		statuses[i] = adminapi.NewShardStatus(s)
		if openIn, _ := d.openShards.Load(s.Name()); !askAll && (s.Span.LossEpoch == 0 || openIn == s.Span.LossEpoch) {
			statuses[i].State = adminapi.ShardOpen
			continue
		}
		asking.Go(func() {
			status, err := callAt[adminapi.ShardStatus](ctx, d, timeout, shardkeeper.Address(s), method, shardkeeper.RequestFor(s))
			if errs[i] = err; err == nil {
				statuses[i] = status
			}
			if status.State == adminapi.ShardOpen {
				d.openShards.Store(s.Name(), s.Span.LossEpoch)
			}
		})
	}
	asking.Wait()
	return statuses, errs
}

// closedShards returns the shards that are not known to be open.
func (d *Server) closedShards(ctx context.Context, m *fleet.Map) []adminapi.ShardStatus {
	statuses, _ := d.askShards(ctx, statusPatience, shardkeeper.MethodStatus, m.Shards(), false)
	return slices.DeleteFunc(statuses, func(s adminapi.ShardStatus) bool { return s.State == adminapi.ShardOpen })
}

// shardsInRepair returns those in the node's own cell that a repair or a restore has closed. No map shows that.
func (d *Server) shardsInRepair(ctx context.Context) []adminapi.ShardStatus {
	var homed []fleet.PlacedShard
	if !d.alone() {
		homed = shardkeeper.HomedIn(d.cfg.Name, d.knownMap(), nil)
	} else if m := d.cfg.Cell.Map(); m != nil {
		homed = shardkeeper.HomedIn(d.cfg.Name, nil, m)
	}
	statuses, _ := d.askShards(ctx, statusPatience, shardkeeper.MethodStatus, homed, true)
	return slices.DeleteFunc(statuses, func(s adminapi.ShardStatus) bool { return s.State != adminapi.ShardInRepair })
}

// noteClosedShards adds to a status the shards that take no carts.
func noteClosedShards(status *adminapi.Status, closed []adminapi.ShardStatus) {
	status.ClosedShards = closed
	for _, s := range closed {
		status.Problems = append(status.Problems, adminapi.Problem{Code: adminapi.CodeShardClosed, Message: fmt.Sprint(s)})
	}
}

// closedShardsVerdict returns a sentence, or "" if no shard is known to be closed.
func closedShardsVerdict(status adminapi.Status) string {
	i := slices.IndexFunc(status.ClosedShards, func(s adminapi.ShardStatus) bool { return s.State != adminapi.ShardUnknown })
	if i < 0 {
		return ""
	}
	return fmt.Sprintf("Some carts are refused, because shards of inventory %s are closed.", status.ClosedShards[i].Inventory)
}

// reopen serves adminapi.MethodReopen.
func (d *Server) reopen(ctx context.Context, req adminapi.ReopenRequest) ([]adminapi.ShardStatus, error) {
	if err := d.refresh(ctx, actor.Timeout); err != nil {
		return nil, err
	}
	m := d.knownMap()
	layout, exists := m.InventoryLayout(req.Inventory)
	if !exists {
		return nil, adminapi.Errorf(adminapi.Invalid, "unknown_inventory", "there is no inventory %q", req.Inventory).Advise("See `cellstone inventory list`.")
	}
	if _, exists := m.Cell(req.Cell); !exists && !slices.Contains(layout.Cells, req.Cell) { // A restore keeps the shards of any cell.
		return nil, adminapi.Errorf(adminapi.Invalid, "unknown_cell", "the fleet has no cell named %q", req.Cell)
	}
	shards := slices.DeleteFunc(m.Shards(), func(s fleet.PlacedShard) bool { return s.Inventory != req.Inventory || s.Cell != req.Cell })
	method, timeout := shardkeeper.MethodStatus, actor.Timeout
	if req.AcceptLoss {
		method, timeout = shardkeeper.MethodAcceptLoss, shardkeeper.AcceptLossTimeout
	}
	statuses, errs := d.askShards(ctx, timeout, method, shards, true)
	failure, failed := errors.AsType[*adminapi.Error](errors.Join(errs...))
	if !failed {
		return statuses, nil
	}
	if failure.Kind = adminapi.Refused; req.AcceptLoss {
		failure.Kind = adminapi.Unknown // Another of the shards may have opened.
	}
	failure.Code = adminapi.CodeNotReady
	return nil, failure
}

// awaitSetting returns once every shard of an inventory is durable, or none is.
func (d *Server) awaitSetting(ctx context.Context, name string, durable bool) error {
	ctx, cancel := context.WithTimeout(ctx, createTimeout)
	defer cancel()
	var done sync.Map
	for {
		obstacle := d.refresh(ctx, actor.Timeout)
		shards := slices.DeleteFunc(d.knownMap().Shards(), func(s fleet.PlacedShard) bool {
			_, isDone := done.Load(s.Shard)
			return s.Inventory != name || isDone
		})
		errs := make([]error, len(shards))
		var asking sync.WaitGroup
		for i, s := range shards {
			asking.Go(func() {
				req := shardkeeper.RequestFor(s)
				req.Durable = durable
				if _, errs[i] = callAt[adminapi.ShardStatus](ctx, d, 2*actor.Timeout, shardkeeper.Address(s), shardkeeper.MethodAwaitSetting, req); errs[i] == nil {
					done.Store(s.Shard, true)
				}
			})
		}
		asking.Wait()
		if obstacle = cmp.Or(cmp.Or(errs...), obstacle); obstacle == nil {
			return nil
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return adminapi.Errorf(adminapi.Unknown, "not_finished", "inventory %s has its policy, but not every shard follows that yet: %v", name, obstacle).
				Advise("Each does as soon as it is open and its standby answers. Run this again to go on waiting.")
		}
	}
}
