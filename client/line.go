package client

import (
	"sync/atomic"

	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// tagBuckets is how many groups of tags a line tells apart. A node's admission control has as many.
const tagBuckets = 256

func bucketOf(position keyspace.Position) uint8 { return uint8(position % tagBuckets) }

// A line holds calls until a window has a place for them. Groups of tags take turns, so the neighbors of a hot key do not
// wait behind it. The queue's lock guards it, but callers may use ahead and the forecast.
type line struct {
	buckets [tagBuckets]callList
	turns   []uint8 // The buckets that have calls, in the order of their turns. Some may have become empty.
	hasTurn [tagBuckets]bool

	len, busyBuckets atomic.Int32
	depths           [tagBuckets]atomic.Int32

	forecast forecast

	// The neighbors of a hot key pass its calls, and their pace says nothing of its own. Only the bulk line has this.
	hotForecast forecast
}

// join adds a call that is in no list. One that has been sent before has had its wait, and goes first in its bucket.
func (l *line) join(c *call) {
	b := bucketOf(c.position)
	bucket := &l.buckets[b]
	if bucket.line = l; c.latest.conn != nil {
		bucket.insert(c, nil, bucket.front)
	} else {
		bucket.push(c)
	}
	if !l.hasTurn[b] {
		l.hasTurn[b], l.turns = true, append(l.turns, b)
	}
	if l.len.Add(1); l.depths[b].Add(1) == 1 {
		l.busyBuckets.Add(1)
	}
}

// left is called by the bucket that a call has left.
func (l *line) left(c *call) {
	if l.len.Add(-1); l.depths[bucketOf(c.position)].Add(-1) == 0 {
		l.busyBuckets.Add(-1)
	}
}

// next returns the call whose turn it is, or nil. Buckets that may not go lose their turns.
func (l *line) next(mayGo func(bucket uint8) bool) *call {
	for range len(l.turns) {
		if b := l.turns[0]; l.buckets[b].len > 0 && mayGo(b) {
			return l.buckets[b].front
		}
		l.endTurn()
	}
	return nil
}

// oldest returns the call that has the earliest deadline among those that lead their buckets and may go, or nil.
func (l *line) oldest(mayGo func(bucket uint8) bool) (oldest *call) {
	for _, b := range l.turns {
		if c := l.buckets[b].front; c != nil && (oldest == nil || c.deadline.Before(oldest.deadline)) && mayGo(b) {
			oldest = c
		}
	}
	return oldest
}

// hotDepth returns how many calls wait in a position's bucket, if that is over a quarter of the line, and otherwise zero.
func (l *line) hotDepth(position keyspace.Position) int64 {
	if depth := l.depths[bucketOf(position)].Load(); depth > l.len.Load()/4 {
		return int64(depth)
	}
	return 0
}

func (l *line) endTurn() {
	b := l.turns[0]
	if l.turns, l.hasTurn[b] = l.turns[1:], l.buckets[b].len > 0; l.hasTurn[b] {
		l.turns = append(l.turns, b)
	}
}

// ahead returns about how many of the calls in line would go before a new one.
func (l *line) ahead(position keyspace.Position) int64 {
	return min(int64(l.len.Load()), int64(l.depths[bucketOf(position)].Load()+1)*int64(l.busyBuckets.Load()))
}
