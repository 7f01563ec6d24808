package eval

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A node may know the time only within wide bounds (see package celltime). The range's time then keeps to the earlier one, so
// that nothing expires early, and the range refuses every request whose answer would differ by the later one.

// Resume tells a new leader for how long its process has had the range's last entry.
func (e *Evaluator) Resume(watched time.Duration) {
	e.watch(watched)

	// The cell time is behind the range's, so only the monotonic clock shows what has passed. If that were left out, the
	// range's time would leap when the clocks are put right. The margin is for that clock's drift.
	meta := &e.batch.Meta
	if reached := meta.Time.Add(watched); reached.Sub(e.now.Wall) > kv.TimeTolerance+watched/slowdownDivisor {
		meta.setTime(reached)
	}
}

// timeToFollow returns the cell time, unless it is Unconfirmed and far beyond the time that the range has reached.
func (now Time) timeToFollow(reached kv.Timestamp) kv.Timestamp {
	if now.Unconfirmed && now.Wall.Sub(reached) > kv.TimeTolerance {
		return reached
	}
	return now.Wall
}

// latest returns the latest that the range's time may prove to be.
func (e *Evaluator) latest() kv.Timestamp {
	return max(e.batch.Meta.Time, e.now.Wall.Add(e.now.Doubt))
}

func (e *Evaluator) isInDoubt() bool { return e.latest().Sub(e.batch.Meta.Time) > kv.TimeTolerance }

func (e *Evaluator) mayHaveExpired(expires kv.Timestamp) bool {
	return e.batch.Meta.Time < expires && expires <= e.latest()
}

// dependsOnDoubt reports whether a command sets a ttl, or looks at a key that may have expired, while the time is in doubt.
// A remote read goes by its home's time. A time that is Unconfirmed may also be behind, by any amount.
func (e *Evaluator) dependsOnDoubt(cmd *kv.Command, p keyspace.Position) (bool, error) {
	if e.now.Unconfirmed && slices.ContainsFunc(cmd.Ops, func(op kv.Op) bool { return op.TTL != 0 }) {
		return true, nil
	}
	if cmd.Remote || !e.isInDoubt() {
		return false, nil
	}
	for i := range cmd.Ops {
		op := &cmd.Ops[i]
		if op.TTL != 0 {
			return true, nil
		}
		if op.Kind == kv.Put && op.If.Test == kv.Always {
			continue
		}
		row, found, err := e.view.row(p, op.Key)
		if err != nil || found && e.mayHaveExpired(row.Expires) {
			return true, err
		}
	}
	return false, nil
}

// scanUnlessInDoubt is scan, but refuses a page with a key that may have expired.
func (e *Evaluator) scanUnlessInDoubt(cmd *kv.Command, p keyspace.Position) (kv.Result, error) {
	page, err := e.scan(&cmd.Ops[0], p, cmd.SharedTable != "")
	doubtful := func(item kv.Item) bool { return e.mayHaveExpired(shiftExpiry(item.Expires, e.lead())) }
	if !cmd.Remote && e.isInDoubt() && slices.ContainsFunc(page.Items, doubtful) {
		return e.refusalForDoubt(), err
	}
	return page, err
}

// refusalForDoubt has clients wait for a start to be confirmed, as they do for a closed home. A step may need an operator.
func (e *Evaluator) refusalForDoubt() kv.Result {
	if e.now.Unconfirmed {
		return kv.Failure(kv.NoLease, "the request depends on a ttl, and the other cells have not confirmed this cell's time since it started; `cellstone status` says what to do if that lasts")
	}
	return kv.Failure(kv.ClockSkew, "the request depends on a ttl, and the cell's time is in doubt by %v; `cellstone status` says what to do",
		e.latest().Sub(e.batch.Meta.Time).Round(time.Second))
}
