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

const (
	// replayTimeout ends an attempt to reopen a shard. The next one resumes it, with a fresh map.
	replayTimeout = time.Minute

	// pageTimeout allows for a page of megabytes on a narrow link.
	pageTimeout = 30 * time.Second
)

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
			if confirmed, standbys := s.AsConfirmed(s.openIn); len(standbys) > 0 {
				s.logs.compare(t, confirmed, s.openIn) // Or status would blame a keeper that is up, until the standby is back.
			}
			pause := passEvery
			if errors.Is(s.holdsUp, errSalvageNotReady) {
				pause /= 5
			}
			t.Until(pause, func() bool { return s.Span.Revision != tried })
		}
	}
}

// reopen replays a shard's dropped writes and opens it. The loss epoch and the salvage both come from one map.
func (s *keptShard) reopen(d TaskDriver, placed fleet.PlacedShard) error {
	replayed := -1
	wholeSince := func(settled uint64) bool { return placed.Span.WholeSince(max(fleet.Epoch(settled), placed.Inherited)) }
	fetch := func(d inventory.Driver, settled uint64, place []byte) (dropped inventory.DroppedPage, _ error) {
		if err := s.logs.compare(d.(TaskDriver).Task, placed, fleet.Epoch(settled)); err != nil {
			return dropped, err
		}
		page, err := salvage(d.(TaskDriver), placed, fleet.Epoch(settled), place)
		if err != nil {
			return dropped, err
		}
		dropped = inventory.DroppedPage{Next: page.Next, Torn: page.Torn}
		dropped.Writes, err = inventory.ParseDroppedWrites(page.Writes)
		replayed, s.holdsUp, s.replayLeft = max(0, replayed)+len(dropped.Writes), nil, page.Left
		return dropped, err
	}
	if err := s.protocol.Reopen(d, s.Shard, uint64(placed.Span.LossEpoch), wholeSince, fetch); err != nil {
		return err
	}
	if s.openIn = placed.Span.LossEpoch; replayed >= 0 {
		s.log.Info("reopened a shard", "replayed_writes", replayed)
	}
	return nil
}

// salvage asks the old home for a page of the writes that it alone has.
func salvage(d TaskDriver, placed fleet.PlacedShard, settled fleet.Epoch, place []byte) (page fleet.ShardSalvagePage, _ error) {
	old, left := placed.DroppedSince(settled)
	switch {
	case left == fleet.LeftGap:
		return page, errNeedsRepair
	case old == nil:
		return page, nil
	case placed.Span.AwaitsCut(): // A failover may turn out to be whole, and to need no replay, or to have promoted a copy with a gap.
		return page, fmt.Errorf("%w, but its new home has yet to report what it took over", errSalvageNotReady)
	}
	timeout := pageTimeout
	if len(place) == 0 {
		timeout = 2 * actor.Timeout // The old cell is probably dead. The first page is small.
	}
	req := fleet.ShardSalvageRequest{Copy: old.Table, Failover: old.Failover, Position: placed.Position(), Place: place}
	page, err := actor.Call[fleet.ShardSalvagePage](d.Task, actor.CellLeader(old.Cell), fleet.MethodSalvageShard, req, min(timeout, max(d.Remaining(), 2*actor.Timeout)))
	switch failure, failed := errors.AsType[*adminapi.Error](err); {
	case !failed:
		return page, nil
	case failure.Code == actor.CodeUnreachable:
		return page, fmt.Errorf("it reopens by itself once %s is back, and has given it the carts that the failover dropped", old.Cell)
	case failure.Code == fleet.CodePartialSalvage:
		return page, errors.New(failure.Message)
	default:
		return page, fmt.Errorf("%w, but %s", errSalvageNotReady, failure.Message)
	}
}
