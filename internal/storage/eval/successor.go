package eval

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// The directory makes an incoming copy the standby without the home's knowing, and a failover may promote it at once. So
// whatever a home says of its standby must hold for that copy too, from some moment before the directory can do so.
//
//   - A fleet.Candidate cannot become the standby, so nothing depends on it: no write, no lag and no lease.
//   - A write that waits for the standby also waits for any other incoming copy that the range has answered. The backfill of one
//     that it has not answered will bring the write.
//   - The stated lag and the lag limit go by the slower of the two once the copy is Counted. That is only when it is
//     complete and close behind, or a slow backfill would stop the writers. The directory waits for every range to say so,
//     and for the copy to have all that was written before.
//
// See journal/bugs/5049-acknowledgments-stated-a-replaced-standbys-lag.md.

// countingSlack is how much further behind than the standby an incoming copy may be when it is counted. It is twice the
// directory's own slack, because a home sees a lag later than the directory does.
const countingSlack = 2 * time.Second

// noteConfirmed takes a Pull.Confirmed that is on this leadership's Time.
func (e *Evaluator) noteConfirmed(f *Follower, at kv.Timestamp) {
	if f == &e.batch.Meta.Span.Backlog.Followers[0] {
		e.vouched[0] = confirmation{f.Copy, at}
		return
	}
	e.vouched[1] = confirmation{f.Copy, at}
	if !f.Counted && !e.batch.Meta.Span.Role.HasCandidate {
		e.countIfCloseBehind(f)
	}
}

// countIfCloseBehind is for an incoming copy that has just confirmed a time, which only a complete one does.
func (e *Evaluator) countIfCloseBehind(incoming *Follower) {
	span := &e.batch.Meta.Span
	present := e.batch.Meta.Time.Sub(span.Backlog.Followers[0].Confirmed)
	allowed := present + countingSlack
	if limit := span.Role.LagLimit; limit > 0 {
		allowed = min(allowed, max(limit, present, countingSlack))
	}
	if e.batch.Meta.Time.Sub(incoming.Confirmed) > allowed {
		return
	}
	incoming.Counted, e.stamp = true, true
	if incoming.Copied < span.Backlog.Last {
		span.Backlog.Since = min(span.Backlog.Since, incoming.Confirmed)
	}
}

// promotable returns the followers that may be the standby by now. It returns none if the range knows of no standby.
func (o *Backlog) promotable() []Follower {
	switch {
	case !o.protected():
		return nil
	case o.Followers[1].Counted:
		return o.Followers[:]
	}
	return o.Followers[:1]
}

// unanswered reports whether a follower has had nothing from the range, and can still be backfilled.
func (f *Follower) unanswered() bool { return f.Sent == 0 && !f.Lost && !f.Ahead }

// A confirmation bounds a follower's lag. A range's Time bounds the elapsed time (see elapsedSince)
// only within one leader's term: between two terms, it may stand still.
type confirmation struct {
	copy keyspace.TableID
	at   kv.Timestamp
}

// confirmations hold the latest that has come from each place among the followers.
type confirmations [2]confirmation

func (cs *confirmations) of(follower keyspace.TableID) (at kv.Timestamp) {
	for _, c := range cs {
		if c.copy == follower {
			at = max(at, c.at)
		}
	}
	return at
}

// statedLag returns the lag that an answer states. It is zero only if there is no standby.
func (e *Evaluator) statedLag() (lag time.Duration) {
	for _, f := range e.batch.Meta.Span.Backlog.promotable() {
		at := e.vouched.of(f.Copy)
		if at == 0 {
			return kv.LagUnknown
		}
		lag = max(lag, time.Microsecond, e.elapsedSince(at))
	}
	return lag
}

// streamMayExceedLimit reports whether another range of the stream may have a write waiting that is older than the lag limit.
func (e *Evaluator) streamMayExceedLimit() bool {
	span := &e.batch.Meta.Span
	lag := e.statedLag()
	return span.Role.LagLimit > 0 && !span.keeperBoundsLoss() && (lag == kv.LagUnknown || lag > span.Role.LagLimit)
}

// longestRest is about the most by which a stream at rest overstates its lag: two of its intervals, and two round trips.
const longestRest = 3 * time.Second

// AwaitsStream reports whether writes would be refused for their lag limit, though the stream may only be at rest, or new
// to this leader. Once woken, it would soon show that.
func (e *Evaluator) AwaitsStream() bool {
	lag := e.statedLag()
	if lag == kv.LagUnknown {
		lag = e.now.Mono - e.opened
	}
	return e.streamMayExceedLimit() && lag < longestRest && e.backlogAge() <= e.batch.Meta.Span.Role.LagLimit
}
