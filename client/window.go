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

	// Six round trips are long on a slow disk or a far standby. So the limit rises by quickGain, and doubles in each, once
	// refusals have stopped for refusalMemory and for as long as more attempts do not make their answers slower.
	quickGain = 1

	// minLimit keeps enough calls in flight to notice that the overload has ended.
	minLimit = 16

	// A new leader of an overloaded range, and each side of its split, starts with a limit of at least freshLimit.
	// That is 200,000 calls a second that take 5 ms each.
	freshLimit = 1024

	// A refused attempt keeps its place for about restTime, which is what a node asks for. Otherwise a leader that
	// refuses at once would be sent the whole line at once.
	restTime = 20 * time.Millisecond

	// A tag counts as refused for refusalMemory, which spans several of the round trips of an overloaded range.
	refusalMemory = 200 * time.Millisecond

	// A window stays in force for windowMemory after it last shrank. A node lets a queue stand for a while before it
	// refuses, and without a window the whole excess would join that queue.
	windowMemory = time.Second

	// While both lines have calls, the bulk line gets one place in bulkTurn.
	bulkTurn = 3
)

// A window is an adaptive limit on the attempts that one overloaded range has in flight, and the calls that wait for a
// place in it. Without it, the leader would have to read and refuse every excess call, and every retry of those.
//
// The queue's lock guards it, apart from its atomic fields and what a line allows.
type window struct {
	// A line of bulk calls can be longer than an interactive call could wait, so each kind has its own.
	interactive, bulk line
	turn              int  // How many places the lines have been given.
	oldestIsNext      bool // See nextOf.
	trimmedAt         time.Time

	limit        float64
	inForceUntil time.Time // And for as long as any call waits.
	shrunkAt     time.Time
	quickest     time.Duration // Of the attempts that have been answered since then. Zero if none has.
	attemptTime  atomic.Int64  // How long the latest attempt took, as a time.Duration.

	// A leader may hold or refuse only writes, for lack of a standby or of disk space. So reads need places only while
	// they have their part in shrinking the window.
	holdsReads   atomic.Bool
	readShrunkAt time.Time

	resting  float64 // The places that refused attempts still keep. They hold up only the tags that were refused.
	restedAt time.Time

	created      time.Time
	refusedUntil [tagBuckets]atomic.Int64 // As the time since created.
	backingOff   atomic.Int64             // How many calls of those tags will join a line again.
}

// successor returns the window for the range's next leader. That is not held to the pace of the last, but nor is it sent
// the whole line at once, only to refuse most of it.
func (w *window) successor(now time.Time) *window {
	next := &window{created: now, limit: max(w.limit, freshLimit), inForceUntil: now.Add(windowMemory), readShrunkAt: w.readShrunkAt}
	next.holdsReads.Store(w.holdsReads.Load())
	return next
}

// holds reports whether a call needs a place. w may be nil.
func (w *window) holds(writes bool) bool { return w != nil && (writes || w.holdsReads.Load()) }

func (w *window) lines() [2]*line { return [...]*line{&w.interactive, &w.bulk} }

func (w *window) lineFor(interactive bool) *line {
	if interactive {
		return &w.interactive
	}
	return &w.bulk
}

// waiting counts the calls in both lines. w may be nil.
func (w *window) waiting() int {
	if w == nil {
		return 0
	}
	return int(w.interactive.len.Load() + w.bulk.len.Load())
}

// calls yields every call in line. The call that was just yielded may leave it. w may be nil.
func (w *window) calls(yield func(*call) bool) {
	if w.waiting() == 0 {
		return
	}
	for _, l := range w.lines() {
		for b := range l.buckets {
			for c := range l.buckets[b].all {
				if !yield(c) {
					return
				}
			}
		}
	}
}

// next returns the call that is to have the next place, if one is free. w may be nil.
func (w *window) next(inFlight int) *call {
	if w.waiting() == 0 || float64(inFlight+1) > w.limit {
		return nil
	}
	rested := float64(inFlight+1)+w.resting <= w.limit
	mayGo := func(bucket uint8) bool { return rested || !w.wasRefused(bucket, w.restedAt) }
	bulkFirst := w.turn%bulkTurn == 0
	if c := w.nextOf(w.lineFor(!bulkFirst), mayGo); c != nil {
		return c
	}
	return w.nextOf(w.lineFor(bulkFirst), mayGo)
}

// nextOf gives every second place of the bulk line to its oldest call. A bulk load starts a call as each ends, so with
// equal turns alone its calls would pile up in its commonest tags, and wait there for longer than they may.
func (w *window) nextOf(l *line, mayGo func(bucket uint8) bool) *call {
	if l == &w.bulk && w.oldestIsNext {
		return l.oldest(mayGo)
	}
	return l.next(mayGo)
}

// give records that the call which next returned is being sent.
func (w *window) give(c *call) {
	w.turn++
	l := c.list.line
	if l != &w.bulk || !w.oldestIsNext {
		l.endTurn()
	}
	if l == &w.bulk {
		w.oldestIsNext = !w.oldestIsNext
	}
}

// refused records that the leader refused an attempt.
func (w *window) refused(c *call, now time.Time) {
	w.shrink(c, limitLoss, windowMemory, now)
	w.rest(now)
	w.resting = min(w.resting+1, w.limit)
	w.refusedUntil[bucketOf(c.position)].Store(int64(now.Sub(w.created) + refusalMemory))
}

func (w *window) wasRefused(bucket uint8, now time.Time) bool {
	return max(int64(now.Sub(w.created)), 0) < w.refusedUntil[bucket].Load()
}

// ahead returns at most how many calls of a line would go before a new one.
func (w *window) ahead(l *line, position keyspace.Position, now time.Time) int64 {
	if w.wasRefused(bucketOf(position), now) {
		return l.ahead(position) + w.backingOff.Load()
	}
	return l.ahead(position)
}

// timedOut records that an attempt had no answer. It is still in some queue, which drains only if little is
// added. The next attempts may take as long to fail.
func (w *window) timedOut(c *call, now time.Time) {
	after := now.Sub(c.sentAt)
	w.shrink(c, 1, after+windowMemory, now)
	w.attemptTime.Store(max(w.attemptTime.Load(), int64(after)))
}

func (w *window) shrink(c *call, by float64, memory time.Duration, now time.Time) {
	w.limit = max(w.limit-by, minLimit)
	w.inForceUntil = later(w.inForceUntil, now.Add(memory))
	w.shrunkAt, w.quickest = now, 0
	if !c.attempts.writes {
		w.readShrunkAt = now
	}
	w.holdsReads.Store(now.Sub(w.readShrunkAt) < memory)
}

// answered records that the leader ran an attempt that had a place.
func (w *window) answered(c *call, inFlight int, now time.Time) {
	took := now.Sub(c.sentAt)
	w.attemptTime.Store(int64(took))
	if w.quickest == 0 || took < w.quickest {
		w.quickest = took
	}
	switch {
	case !now.Before(c.deadline): // An answer that has come too late shows no room.
	case now.Sub(w.shrunkAt) > refusalMemory && took <= w.quickest*5/4:
		w.grow(quickGain, inFlight)
	default:
		w.grow(limitGain, inFlight)
	}
}

// grow leaves alone a limit that is far from being reached, since that has not been tested.
func (w *window) grow(by float64, inFlight int) {
	if w.limit < float64(2*(inFlight+w.waiting())) {
		w.limit += by
	}
}

// rest frees the resting places a few at a time, so that the attempts which take them are spread out.
func (w *window) rest(now time.Time) {
	if now.After(w.restedAt) { // Goroutines read the clock before they take the lock, so now may be in the past.
		w.resting *= max(1-float64(now.Sub(w.restedAt))/float64(restTime), 0)
		w.restedAt = now
	}
}
