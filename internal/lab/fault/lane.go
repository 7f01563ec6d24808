package fault

import (
	"math"
	"time"
)

const (
	// sendBuffer is how much a lane takes while nothing leaves it, as at a cut.
	sendBuffer = 1 << 20

	// window is how much a lane takes while its bytes flow. Over a delay of 75 ms
	// it is enough for 800 MB a second.
	window = 64 << 20

	// stuckAfter is how long bytes may lie unread before a lane no longer flows.
	stuckAfter = 100 * time.Millisecond

	packetSize = 1448
	maxChunk   = 64 << 10

	// turn is how much of a capped link's time a lane books at once. It books its
	// next turn only when this much is left of the last, so the link's queue holds
	// two turns for each busy connection, and a newcomer waits for no more.
	turn = 5 * time.Millisecond

	// minTimeout is what Linux adds to the round trip before it resends unasked.
	minTimeout = 200 * time.Millisecond
	maxResends = 6
)

// A lane holds the bytes that are on their way along one direction of one
// connection. It reads no clock.
type lane struct {
	chunks []chunk
	size   int
}

// A chunk with no data stands for the end of the stream. Its arrival is not
// stored, so that a change of the rules applies to bytes that are under way.
type chunk struct {
	data    []byte
	departs time.Time
	resends int // How often its unluckiest packet was lost.
}

func (l *lane) empty() bool { return len(l.chunks) == 0 }

// room returns how large a chunk the lane takes now. If it takes none, it may at
// the time returned, or else once something has changed.
func (l *lane) room(now time.Time, w way) (int, time.Time) {
	most, limit := maxChunk, sendBuffer
	if w.Rate > 0 {
		most = min(max(w.Rate.bytesIn(turn), packetSize), 16*maxChunk)
	}
	if l.empty() {
		return most, time.Time{}
	}
	if next := l.chunks[len(l.chunks)-1].departs.Add(-max(turn, w.Queue)); w.Rate > 0 && now.Before(next) {
		return 0, next
	}
	if !w.cut && now.Sub(l.arrival(w)) < stuckAfter {
		limit = window
	}
	return max(min(most, limit-l.size), 0), time.Time{}
}

func (l *lane) add(p chunk) {
	l.chunks = append(l.chunks, p)
	l.size += len(p.data)
}

// arrival returns when the first chunk arrives. As in TCP, the rest wait for it.
func (l *lane) arrival(w way) time.Time {
	first := l.chunks[0]
	if w.Link == (Link{}) {
		return time.Time{}
	}
	if first.resends == 0 {
		return first.departs.Add(w.Delay)
	}
	// A loss is noticed a round trip after a later packet left, or else by a
	// timeout. Each further loss takes a timeout, twice as long as the last.
	timeout := 2*w.Delay + minTimeout
	notice := timeout
	if len(first.data) > packetSize {
		notice = 2 * w.Delay
	} else if len(l.chunks) > 1 {
		notice = min(timeout, l.chunks[1].departs.Sub(first.departs)+2*w.Delay)
	}
	return first.departs.Add(notice + timeout*(1<<(first.resends-1)-1) + w.Delay)
}

// arrived returns the first chunk's data if it has arrived. If not, it will at
// the time returned, or else once something has changed.
func (l *lane) arrived(now time.Time, w way) (data []byte, ok bool, at time.Time) {
	if l.empty() || w.cut {
		return nil, false, time.Time{}
	}
	at = l.arrival(w)
	return l.chunks[0].data, !now.Before(at), at
}

// drop removes n bytes of the first chunk.
func (l *lane) drop(n int) {
	l.size -= n
	if l.chunks[0].data = l.chunks[0].data[n:]; len(l.chunks[0].data) == 0 {
		l.chunks[0] = chunk{}
		l.chunks = l.chunks[1:]
	}
}

// resends draws how often the unluckiest packet among size bytes is lost.
func (loss Loss) resends(size int, random func() float64) (n int) {
	if loss == 0 {
		return 0
	}
	packets := float64((size + packetSize - 1) / packetSize)
	draw := random()
	for n < maxResends && draw >= math.Pow(1-math.Pow(float64(loss), float64(n+1)), packets) {
		n++
	}
	return n
}
