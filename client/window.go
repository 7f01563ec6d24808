package client

import (
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
)

const (
	// The limit rises by limitGain for each call that the leader runs, and falls by limitLoss for each that it refuses.
	// It therefore settles where the leader refuses one call for every four that it runs. That is enough to keep the
	// leader busy, and the limit doubles within six round trips once refusals stop. If a whole window of calls is
	// refused, the limit halves, as in TCP.
	limitGain = 0.125
	limitLoss = 0.5

	// minLimit keeps enough calls in flight to notice that the overload has ended.
	minLimit = 16

	// A refused attempt keeps its place for about restTime, which is what a node asks for. Otherwise a leader that
	// refuses at once would be sent the whole line at once.
	restTime = 20 * time.Millisecond

	// tagMemory is how long a tag's calls need a place after the leader last refused one. It spans several of the round
	// trips of an overloaded range, and is well within the second in which service must be back to normal.
	tagMemory = 200 * time.Millisecond

	// tagBuckets is how many groups of tags a window tells apart. A node's admission control has as many.
	tagBuckets = 256
)

// A window is an adaptive limit on the attempts that one overloaded range has in flight. Without it, the leader would
// have to read and refuse every excess call, and every retry of those.
//
// Only the leader can tell which tags cause its overload. So the limit applies only to tags that the leader has lately
// refused, and the neighbors of a hot key are not affected.
type window struct {
	created time.Time

	// Callers read this without a lock.
	appliesUntil [tagBuckets]atomic.Int64 // As the time since created.

	// The queue's lock guards these fields.
	limit        float64
	inForceUntil time.Time // For any tag.
	resting      float64   // The places that refused attempts still keep,
	restedAt     time.Time
}

// appliesTo reports whether a call needs a place. w may be nil.
func (w *window) appliesTo(position keyspace.Position, now time.Time) bool {
	return w != nil && int64(now.Sub(w.created)) < w.appliesUntil[position%tagBuckets].Load()
}

// hasPlace reports whether another attempt may join those that have places. w may be nil.
func (w *window) hasPlace(taken int) bool { return w == nil || float64(taken)+w.resting+1 <= w.limit }

// refused records that the leader refused an attempt, while so many were in flight.
func (w *window) refused(position keyspace.Position, inFlight int, now time.Time) {
	w.shrink(position, inFlight, limitLoss, tagMemory, now)
	w.rest(now)
	w.resting = min(w.resting+1, w.limit)
}

// timedOut records that an attempt had no answer for so long. It is still in some queue, which drains only if little is
// added. The next attempts may take as long to fail.
func (w *window) timedOut(position keyspace.Position, inFlight int, after time.Duration, now time.Time) {
	w.shrink(position, inFlight, 1, after+tagMemory, now)
}

func (w *window) shrink(position keyspace.Position, inFlight int, by float64, memory time.Duration, now time.Time) {
	if now.After(w.inForceUntil) {
		w.limit = float64(inFlight)
	}
	w.limit = max(w.limit-by, minLimit)
	w.inForceUntil = later(w.inForceUntil, now.Add(memory))
	until := &w.appliesUntil[position%tagBuckets]
	until.Store(max(until.Load(), int64(now.Sub(w.created)+memory)))
}

// grow records that the leader ran a call. A limit that is far from being reached has not been tested, so it does
// not rise.
func (w *window) grow(wanted int) {
	if w.limit < float64(2*wanted) {
		w.limit += limitGain
	}
}

// rest frees the resting places a few at a time, so that the attempts which take them are spread out.
func (w *window) rest(now time.Time) {
	if now.After(w.restedAt) { // Goroutines read the clock before they take the lock, so now may be in the past.
		w.resting *= max(1-float64(now.Sub(w.restedAt))/float64(restTime), 0)
		w.restedAt = now
	}
}
