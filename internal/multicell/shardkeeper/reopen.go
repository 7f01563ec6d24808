package shardkeeper

import (
	"errors"
	"fmt"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// replayTimeout is long, because an attempt that runs out of time starts again from the first dropped write.
const replayTimeout = time.Hour

// errNeedsRepair is the obstacle of a shard that may lack more than its last writes. A transfer may have relied on what
// it lost, so to open it could sell a unit twice.
var errNeedsRepair = errors.New("a copy of it went back to older data or was given up, so its stock must be counted again by `cellstone inventory check --repair`")

// errSalvageNotReady is the obstacle of a shard whose old cell is back, and will probably list the dropped writes soon.
var errSalvageNotReady = errors.New("it is about to get its dropped carts back")

func (s *keptShard) knownOpen() bool { return s.openIn == s.Span.LossEpoch }

func (s *keptShard) keepOpen(t *actor.Task) {
	for {
		t.Until(actor.Forever, func() bool { return !s.knownOpen() })
		tried := s.Span.Revision
		if s.holdsUp = s.reopen(s.driver(t, replayTimeout), s.PlacedShard); s.holdsUp != nil {
			t.Until(passEvery, func() bool { return s.Span.Revision != tried })
		}
	}
}

// reopen replays a shard's dropped writes and opens it. The loss epoch and the salvage both come from one map.
func (s *keptShard) reopen(d TaskDriver, placed fleet.PlacedShard) error {
	replayed := -1
	wholeSince := func(settled uint64) bool { return placed.Span.WholeSince(max(fleet.Epoch(settled), placed.Inherited)) }
	err := s.protocol.Reopen(d, s.Shard, uint64(placed.Span.LossEpoch), wholeSince, func(_ inventory.Driver, settled uint64) ([]inventory.DroppedWrite, error) {
		dropped, err := salvage(d.Task, placed, fleet.Epoch(settled))
		replayed = len(dropped)
		return dropped, err
	})
	if err != nil {
		return err
	}
	if s.openIn = placed.Span.LossEpoch; replayed >= 0 {
		s.log.Info("reopened a shard", "replayed_writes", replayed)
	}
	return nil
}

// salvage is an inventory.Salvage. It asks the old home for the writes that it alone has.
func salvage(t *actor.Task, placed fleet.PlacedShard, settled fleet.Epoch) (dropped []inventory.DroppedWrite, _ error) {
	old, replayable := placed.DroppedSince(settled)
	if !replayable {
		return nil, errNeedsRepair
	} else if old == nil {
		return nil, nil
	} else if !old.CutKnown { // The failover may turn out to be whole, and a replay must be finished once it has begun.
		return nil, fmt.Errorf("%w, but its new home has yet to report what it took over", errSalvageNotReady)
	}
	req := fleet.ShardSalvageRequest{Copy: old.Table, Failover: old.Failover, Position: placed.Position()}
	for {
		page, err := actor.Call[fleet.ShardSalvagePage](t, actor.CellLeader(old.Cell), fleet.MethodSalvageShard, req, 2*actor.Timeout)
		switch failure, failed := errors.AsType[*adminapi.Error](err); {
		case !failed:
		case failure.Code == "unreachable":
			return nil, fmt.Errorf("it reopens by itself once %s is back, and has given it the carts that the failover dropped", old.Cell)
		case failure.Code == fleet.CodePartialSalvage:
			return nil, errors.New(failure.Message)
		default:
			return nil, fmt.Errorf("%w, but %s", errSalvageNotReady, failure.Message)
		}
		for _, w := range page.Writes {
			dropped = append(dropped, inventory.DroppedWrite{Key: w.Key, Value: w.Value, Deleted: w.Deleted, Expires: w.Expires})
		}
		if req.Place = page.Next; len(page.Next) == 0 {
			return dropped, nil
		}
	}
}
