package stream

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/platform/actor"
)

// Most of what a stream costs is not its entries, but its rounds of pulls and its segments. Each wakes several nodes, and
// takes a round of Raft in every range that it touches. This file decides when they happen. See journal/3881.

const (
	// Closing a range takes an entry in its log. So the rounds of a busy stream are closeCost apart for each range that a
	// node leads.
	closeCost = 3 * time.Millisecond

	// A write that comes during one round may be applied only after the next, and its range may first have to be handed back
	// by a watch. So the stated lag can reach two intervals and two round trips.
	maxInterval = 100 * time.Millisecond

	// maxWatchInterval is for watches that hand nothing back, which add only one interval to the lag.
	maxWatchInterval = 200 * time.Millisecond
)

func (r *receiver) closingTime(now time.Duration) time.Duration {
	return closeCost * time.Duration(r.ranges()/r.receiverSet.nodes(now))
}

// interval returns the time between two rounds of a busy stream's pulls.
func (r *receiver) interval(now time.Duration) time.Duration {
	return max(r.receiverSet.config.Interval, min(r.closingTime(now), maxInterval))
}

func (r *receiver) watchInterval(now time.Duration) time.Duration {
	switch {
	case r.pace.latelySlow(now):
		return minProbeInterval
	case now-r.returnedAt <= restAfter:
		return r.interval(now)
	}
	return min(maxWatchInterval, max(2*r.receiverSet.config.Interval, r.closingTime(now)))
}

// untilMultipleOf returns the time until the cell time is next a multiple of period, and never more than period. Streams
// at rest do their chores at such times, so that a node wakes, sends and syncs once for all of them.
func untilMultipleOf(t *actor.Task, period time.Duration) time.Duration {
	const early = 20 * time.Millisecond // A task that has woken so much too soon does not go again at once.
	past := t.Wall().Add(early).Sub(0) % period
	return min(period, period+early-past)
}

// awaitRestOfRound gives the other answers of a round a moment to come, before a segment is cut. The first of them often
// moves the watermark by only the microseconds between two ranges' last answers.
func (r *receiver) awaitRestOfRound(t *actor.Task) {
	half := r.receiverSet.config.Interval / 2
	t.Until(half, func() bool {
		closed, ok := r.closed()
		return !ok || closed.Sub(r.applied.Watermark) >= half || !slices.ContainsFunc(r.members, (*member).awaitsAnswer)
	})
}

// awaitsAnswer reports whether the member has a pull on its way, and no range is known to have more than one answer holds.
func (m *member) awaitsAnswer() bool {
	asking := slices.ContainsFunc(m.feeds, func(f *feed) bool { return f.asking > 0 })
	return asking && !slices.ContainsFunc(m.feeds, (*feed).behind)
}
