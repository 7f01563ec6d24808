package shardkeeper

import (
	"fmt"
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// logVerdicts says, of each retired log that has been compared with a shard, whether it has a write that the shard lacks.
// A shard that restarted without one of its span's keepers stays closed until then, since that log may be alone in having an order.
type logVerdicts map[keyspace.TableID]bool

// awaited returns those of some logs that have yet to be compared. It reports false if the others rule out a reopening.
func (v logVerdicts) awaited(logs []fleet.Keeper) (awaited []fleet.Keeper, intact bool) {
	for _, log := range logs {
		switch ahead, compared := v[log.Table]; {
		case ahead, !compared && log.IsLost():
			return nil, false
		case !compared:
			awaited = append(awaited, log)
		}
	}
	return awaited, true
}

// compare returns nil once no log that the shard went without since a loss epoch can have more.
func (v logVerdicts) compare(t *actor.Task, placed fleet.PlacedShard, settled fleet.Epoch) error {
	for {
		awaited, intact := v.awaited(placed.UnreadSince(settled))
		if !intact {
			return errNeedsRepair
		}
		if len(awaited) == 0 {
			return nil
		}
		log := awaited[0]
		c := fleet.LogComparison{Log: log.Table, Position: placed.Position()}
		for first := true; first || len(c.Place) > 0 && !c.Ahead; first = false {
			var err error
			if c, err = actor.Call[fleet.LogComparison](t, actor.CellLeader(log.Cell), fleet.MethodCompareLog, c, 3*actor.Timeout); err != nil {
				return fmt.Errorf("its keeper in %s has yet to show that nothing was lost: %v", log.Cell, err)
			}
		}
		v[log.Table] = c.Ahead
	}
}

// withoutUnreadLogs returns a shard as it is if none of its logs has more.
func withoutUnreadLogs(placed fleet.PlacedShard) fleet.PlacedShard {
	placed.Span.Lossless = slices.Clone(placed.Span.Lossless)
	for i := range placed.Span.Lossless {
		placed.Span.Lossless[i].Unread = fleet.UnreadLogs{}
	}
	return placed
}
