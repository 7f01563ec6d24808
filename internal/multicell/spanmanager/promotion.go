package spanmanager

import (
	"errors"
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

	cuts map[fleet.Epoch]fleet.Cut // For the retired copies that have keepers.
}

// checkPromotion holds a copy that a failover is promoting in this cell to what the operator was told. The directory went by
// a report from before its wait, and the copy, or any of its ranges, may have gone back since.
// It then applies the tails of the old home's keepers.
func (e *Manager) checkPromotion(t *actor.Task, s fleet.Span, d *duty) (check promotionCheck) {
	for _, r := range s.RetiredCopies {
		if s.Home.Cell != e.config.Name || r.CutKnown || r.NewHome.Copy != s.Home || r.NewHome.Stream == 0 || r.Uncertain {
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
		if len(r.Keepers) > 0 {
			e.applyTails(t, s, r, d, end.Cut, &check)
		}
	}
	return check
}

func (e *Manager) shipped(t *actor.Task, s fleet.Span, r fleet.RetiredCopy) []eval.Shipped {
	for ; ; t.Sleep(retryAfter) {
		if all, err := stream.Shipped(t, s, r, e.serial); err == nil {
			return all
		}
	}
}

// applyTails completes a check. The home stays closed if a tail does not join on.
func (e *Manager) applyTails(t *actor.Task, s fleet.Span, r fleet.RetiredCopy, d *duty, cut fleet.Cut, check *promotionCheck) {
	check.cuts = map[fleet.Epoch]fleet.Cut{r.Epoch: {Uncertain: true}}
	if check.epoch != r.Epoch {
		return
	}
	tails, err := stream.NewTails(t, s, r, cut, check.shipped)
	for _, k := range r.Keepers {
		for d.report.AwaitsTail = k.Table; err == nil; t.Sleep(5 * retryAfter) {
			if failure := tails.Add(t, k); failure == nil || errors.Is(failure, stream.ErrNoPrefix) {
				err = failure
				break
			}
		}
	}
	var all eval.Shipped
	if d.report.AwaitsTail = 0; err == nil {
		cut, all, err = tails.Finish(t)
	}
	if err == nil {
		check.cuts[r.Epoch], check.shipped = cut, append(check.shipped, all)
		return
	}
	e.config.Logger.Error("a new home cannot take its keepers' writes", "table", s.Table, "span", s.ID, "error", err)
	check.epoch = s.Epoch
}

// findCut returns where the copy that a failover has promoted in this cell parts from its old home.
func (e *Manager) findCut(t *actor.Task, s fleet.Span, r fleet.RetiredCopy, check promotionCheck) fleet.Cut {
	if cut, hadKeepers := check.cuts[r.Epoch]; hadKeepers {
		return cut
	}
	// A fallback may lack writes of any age. And a copy that has stopped waiting for its tails may have had a part of them.
	if r.NewHome.Stream == 0 || r.Uncertain && (len(r.Keepers) > 0 || slices.ContainsFunc(s.RetiredLogs, func(l fleet.RetiredLog) bool { return l.Epoch == r.Epoch })) {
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
