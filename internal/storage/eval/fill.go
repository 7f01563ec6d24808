package eval

import "github.com/cellstone/cellstone/internal/model/kv"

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
	case !e.isBeingFilled() || !cmd.MayRemoveKeys():
	case shared && cmd.GroupFill < e.batch.Meta.Span.Fill:
		return kv.Result{Code: kv.NotHome}
	case !shared || cmd.SharedFill.UnderWay():
		return kv.Failure(kv.Forbidden, "the table takes no delete or ttl while a backup is being restored into it; finish the restore, or run `cellstone backup abandon`")
	}
	return kv.Result{}
}
