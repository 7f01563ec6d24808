package spanmanager

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/multicell/stream"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A promotionCheck is what each range of a promoted copy must have, or else begin its epoch closed.
type promotionCheck struct {
	epoch   fleet.Epoch // See eval.Assign.Promoted.
	shipped []eval.Shipped
}

// checkPromotion holds a copy that a failover is promoting in this cell to what the operator was told. The directory went by
// a report from before its wait, and the copy, or any of its ranges, may have gone back since.
func (e *Manager) checkPromotion(t *actor.Task, s fleet.Span) (check promotionCheck) {
	for _, r := range s.RetiredCopies {
		if s.Home.Cell != e.config.Name || r.CutKnown || r.NewHome.Copy != s.Home || r.NewHome.Stream == 0 {
			continue
		}
		end := endOf(e.release(t, r.NewHome.Stream), s.Bounds(s.Home), r.Epoch)
		if end.Cut.At < r.Stated || r.Fence != 0 && (end.Cut.Uncertain || end.MayHaveGoneBack(r.Fence)) { // An uncertain cut has no time.
			check = promotionCheck{epoch: s.Epoch} // No range has had that.
		} else if !end.Cut.Uncertain {
			// A standby that has had nothing since a move has no receipts. Its ranges joined the stream only if they had the handover.
			joined := eval.Shipped{Bounds: s.Bounds(s.Home), Number: eval.Joined}
			check = promotionCheck{epoch: r.Epoch, shipped: append(e.shipped(t, s, r), joined)}
		}
	}
	return check
}

func (e *Manager) shipped(t *actor.Task, s fleet.Span, r fleet.RetiredCopy) []eval.Shipped {
	for ; ; t.Sleep(retryAfter) {
		if all, err := stream.Shipped(t, s, r, e.serial, e.fleet); err == nil {
			return all
		}
	}
}

// findCut returns where the copy that a failover has promoted in this cell parts from its old home.
func (e *Manager) findCut(t *actor.Task, s fleet.Span, r fleet.RetiredCopy) fleet.Cut {
	if r.NewHome.Stream == 0 { // It was a fallback, and may lack writes of any age.
		return fleet.Cut{Uncertain: true}
	}
	cut := endOf(e.release(t, r.NewHome.Stream), s.Bounds(r.NewHome.Copy), r.Epoch).Cut
	if cut.At == 0 && slices.ContainsFunc(e.record.Value.Strays, s.AwaitsCutFrom) {
		cut.Uncertain = true // It never followed, so no receiver could find its gap.
	}
	return cut
}

// endOf finds where a copy left its stream. The ends are in the order in which they were made, and include those of the
// spans that it split from. An uncertain one has no time, and overrules those before it. A copy with none has gone back to
// before it followed, or never did, so nothing is known of it.
func endOf(ends []stream.End, bounds keyspace.Bounds, epoch fleet.Epoch) stream.End {
	last := stream.End{Cut: fleet.Cut{Uncertain: true}}
	for _, end := range ends {
		if end.Epoch == epoch && end.Bounds.Contains(bounds.Table, bounds.First) && (end.Cut.At >= last.Cut.At || end.Cut.Uncertain) {
			last = end
		}
	}
	return last
}
