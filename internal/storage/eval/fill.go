package eval

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// learnFill goes through the log, so a leader whose node has an old map cannot undo it.
func (e *Evaluator) learnFill(f kv.Fill) {
	if span := &e.batch.Meta.Span; f > span.Fill {
		span.Fill, e.stamp = f, true
	}
}

// isBeingFilled reports whether a restore may load the range. In a fleet, that comes with its role.
func (e *Evaluator) isBeingFilled() bool {
	if len(e.limits.Fills) > 0 {
		e.learnFill(e.limits.Fills[e.bounds.Table])
	}
	return e.batch.Meta.Span.Fill.UnderWay()
}

// fillRefusal refuses what a restore could undo. Only the node knows which of a group's tables are being loaded.
func (e *Evaluator) fillRefusal(cmd *kv.Command) kv.Result {
	switch shared := cmd.SharedTable != ""; {
	case !e.isBeingFilled() || !mayRemoveKeys(cmd):
	case shared && cmd.GroupFill < e.batch.Meta.Span.Fill:
		return kv.Result{Code: kv.NotHome}
	case !shared || cmd.SharedFill.UnderWay():
		return kv.Failure(kv.Forbidden, "the table takes no delete or ttl while a backup is being restored into it; finish the restore, or run `cellstone backup abandon`")
	}
	return kv.Result{}
}

// mayRemoveKeys reports whether a command deletes a key, or has one expire. An inventory's own books do not count, since the repair that
// ends each run must delete some, and corrects any that the run has brought back.
func mayRemoveKeys(cmd *kv.Command) bool {
	return slices.ContainsFunc(cmd.Ops, func(op kv.Op) bool {
		return (op.Kind == kv.Delete || op.TTL != 0 || op.Until != 0) && (!cmd.OfInventory || inventory.IsCartOrOwnKey(op.Key))
	})
}
