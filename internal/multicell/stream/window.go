package stream

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// This file is a stream's congestion control. See journal/bugs/1040-a-saturated-link.md.
//
// A link between regions can have a queue of many seconds, which the renewals of leases share with the streams. TCP
// fills such a queue, and a home whose renewals take longer than a lease lasts must stop serving. So a stream asks only
// for as many bytes as it has received in the last flightTime, and baseWindow more. That is its window.
//
//   - Where a round trip is shorter than flightTime, the window grows exponentially, and is soon no limit.
//     On a link that is longer, the window looks further back; see package pathdelay.
//   - All the streams on a saturated link together have in flight what the link carries in flightTime, and a baseWindow
//     each. That bounds the queue, without a measurement of its delay.
//   - Streams that see the same round trip converge to the same rate, as in TCP Vegas, because of the constant term.
//     That includes streams in opposite directions, whose pulls wait behind each other's answers.
//
// The window goes to the range that is furthest behind, because only that range can move the watermark. An entry that
// is larger than the window is still fetched whole, and package pacing keeps it from filling the queue.
const (
	// flightTime is over twice the longest round trip between regions, so that a window can grow on any of them. It is a
	// quarter of actor.Timeout, so that a call can still open a connection through the queue.
	flightTime = 750 * time.Millisecond

	// baseWindow adds an eighth of a second to the queue of a link of 2 Mbit/s.
	baseWindow = 32 << 10

	// backlogWindow is added while a stream has a backlog behind a narrow link. Only the constant part of their windows
	// brings two streams to the same rate, and with baseWindow alone one of them could keep a third more for 20 s.
	backlogWindow = 16 << 10

	// slowDepth is how many pulls one range may divide the window among while answers queue. With two, the answers were
	// so large that the window swung between a sixth of its size and the whole.
	slowDepth = 4

	// lateAfter is how much longer than usual a pull may take to reach its range. See expiry.
	lateAfter = flightTime / 4

	// strideTime is about two round trips of a saturated link, so a horizon that holds the stream back doubles. See horizon.
	strideTime = 3 * flightTime
	minStride  = 500 * time.Millisecond

	// maxStrideTrip is the longest round trip at which the stride alone sets the horizon. The oldest feed comes one stride
	// further in each round trip, so where only one fits in strideTime, the stride could not grow and the stream would
	// never catch up. The horizon is then at least two round trips ahead.
	maxStrideTrip = 2 * flightTime

	// pullOverhead is about what a pull and an answer without entries take on the wire. They have 150 bytes themselves.
	pullOverhead = 250

	// A range that gets none of the window still gets a probe, which is a pull with no room for entries. Probes tell the
	// home what has been copied, and keep the stated lag close to the true one. Together they take no more than one
	// part in probeDivisor of the stream's rate, and no range is probed more often than minProbeInterval.
	probeDivisor     = 6
	minProbeInterval = 500 * time.Millisecond
)

// window returns how many bytes may be in flight.
func (p *pace) window(now time.Duration) int {
	share := float64(p.flight(now)) / float64(p.period())
	return baseWindow + int(share*float64(p.received.Within(now, p.period())))
}

// A linkPlan hands out a stream's window during one round of pulls.
type linkPlan struct {
	interval time.Duration // Until the next round.
	clear    bool          // No answer has lately queued.

	window int
	free   int // The last pull of a round may take more than is free.

	// The bounded feeds fetch only up to the horizon.
	horizon kv.Timestamp
	bounded map[*feed]bool

	feeds   int
	written int // The feeds whose range is known to have a write that has not been applied.
	behind  int // The feeds that share the window: an entry is waiting for each at the home, and it is not early.

	// early holds the feeds that must wait for the watermark. The link is narrow, an older feed needs it, and they have
	// already received their share of a window. What they would fetch could not be applied for a long time.
	early map[*feed]bool
}

// planLink works out what is free at the start of a round. The feeds are in order, oldest first.
func (r *receiver) planLink(feeds []memberFeed, now time.Duration) linkPlan {
	window := r.pace.window(now)
	horizon := r.horizon(feeds, now)
	if horizon != noHorizon {
		window += backlogWindow
	}
	if r.pace.path.Draining(now) {
		window = baseWindow
	}
	plan := linkPlan{window: window, free: window, horizon: horizon, feeds: len(feeds), early: map[*feed]bool{}, bounded: map[*feed]bool{}}
	plan.interval, plan.clear = r.interval(now), !r.pace.latelySlow(now)

	// On a long link, most ranges are behind by a few small entries. If each took an equal share of the window, little of
	// it would be used, and it could not grow. So they ask only for what they probably have, up to the home's present.
	longAndClear := horizon == noHorizon && r.pace.path.Estimate() != 0
	if longAndClear {
		plan.horizon = r.need.Add(2 * r.pace.path.Estimate())
	}
	contended := false
	for _, f := range feeds {
		if longAndClear && f.behind() || horizon != noHorizon && f.member.active() {
			plan.bounded[f.feed] = true
		}
		switch {
		case contended && f.size >= max(minLimit, window/len(feeds)),
			plan.bounded[f.feed] && f.reaches(plan.horizon):
			plan.early[f.feed] = true
		case f.behind():
			plan.behind++
			contended = contended || r.pace.slow && f.member.active()
		}
		if f.written() {
			plan.written++
		}
		// A silent range of a copy that the watermark does not wait for must not stop the others.
		if f.member.active() || now-f.heardAt < r.pace.period() {
			plan.free -= f.inFlightSince(r.pace.clearAt - r.pace.period())
		}
	}
	return plan
}

// horizon returns the time beyond which a feed is early, whatever it holds: the watermark will not need it for a few
// round trips. Without that, idle ranges would fill a narrow link with empty pulls, and the ranges that are seldom
// written to would take it for entries that cannot be applied yet. The feeds are in order, oldest first.
func (r *receiver) horizon(feeds []memberFeed, now time.Duration) kv.Timestamp {
	oldest := slices.IndexFunc(feeds, func(f memberFeed) bool { return f.member.active() })
	if oldest < 0 {
		return noHorizon
	}
	closed := feeds[oldest].closed
	r.pace.stride.note(closed, now)
	backlog := slices.ContainsFunc(feeds, func(f memberFeed) bool { return f.member.active() && f.behind() })
	if !backlog || !r.pace.latelySlow(now) {
		return noHorizon
	}
	if trip := feeds[oldest].took; trip > maxStrideTrip {
		return closed.Add(max(2*trip, r.pace.stride.length))
	}
	return closed.Add(max(minStride, r.pace.stride.length))
}

const noHorizon kv.Timestamp = math.MaxInt64

// reaches reports whether a feed has come to a time, or probably will with the pulls that are on their way.
func (f *feed) reaches(horizon kv.Timestamp) bool {
	return f.closed > horizon || f.asking > 0 && f.wantsUpTo(horizon) <= 0
}

// wantsUpTo estimates the bytes of a feed's entries up to a time that it has yet to ask for.
func (f *feed) wantsUpTo(horizon kv.Timestamp) int {
	return f.density.bytesIn(horizon.Sub(f.closed)) - f.inFlightSince(0)
}

// A density is a moving average of the bytes that a range's backlog holds for a stretch of the home's time.
type density struct {
	bytes   int
	stretch time.Duration
}

func (d *density) note(bytes int, stretch time.Duration) {
	d.bytes = d.bytes/2 + bytes
	d.stretch = d.stretch/2 + min(stretch, strideTime) // A long rest says nothing of the writes that follow it.
}

func (d *density) bytesIn(stretch time.Duration) int {
	return int(min(leastSegmentLimit, float64(d.bytes)*float64(stretch)/float64(max(time.Millisecond, d.stretch))))
}

// A stride measures how far the oldest feed has come in the last whole strideTime.
type stride struct {
	began  time.Duration
	from   kv.Timestamp
	length time.Duration
}

func (s *stride) note(closed kv.Timestamp, now time.Duration) {
	if now-s.began >= strideTime {
		*s = stride{began: now, from: closed, length: closed.Sub(cmp.Or(s.from, closed))}
	}
}

// A flight is a pull that has yet to be answered.
type flight struct {
	askedAt time.Duration
	size    int // That is expected of it.
}

// inFlightSince returns the expected size of the pulls that were sent since a time. One that was sent long before the
// link was last seen clear is not in the link's queue. It is held up at its range, and must not hold up the others.
func (f *feed) inFlightSince(since time.Duration) (size int) {
	for _, pull := range f.inFlight {
		if pull.askedAt >= since {
			size += pull.size
		}
	}
	return size
}

func (f *feed) land(pull flight) {
	i := slices.Index(f.inFlight, pull)
	f.inFlight = slices.Delete(f.inFlight, i, i+1)
}

// behind reports whether the home is known to have an entry that has not been received.
func (f *feed) behind() bool { return f.nextSize > 0 }

// written reports whether the range is known to have a write that has not been applied.
func (f *feed) written() bool { return len(f.samples) > 0 }

// limit returns the bytes of entries that one pull should aim for. Ranges that are behind share the window equally,
// unless there is a horizon.
func (l *linkPlan) limit(f *feed, p *pace) int {
	share := l.window / l.feeds
	switch {
	case f.behind() && l.bounded[f]:
		// An answer holds whole entries, so it falls short of its limit by about half of one.
		share = min(l.window/slowDepth, f.wantsUpTo(l.horizon)) + f.nextSize/2
	case f.behind() && l.clear && f.took < lateAfter && f.keepsPaceWith(l.interval) > 2*easyLimit:
		// In a surge the window then doubles in each round trip. For a smaller load, the risk to a narrow link is not worth it.
		share = l.window / max(1, l.behind)
	case f.behind():
		share = l.window / max(slowDepth, l.behind)
	case !p.slow: // The answer is probably small. If the link has just become narrow, it must not be huge.
		share = max(share, baseWindow, 2*f.lastSize)
	}
	return min(max(p.limit, min(f.keepsPaceWith(l.interval), maxLimit)), max(minLimit, share))
}

// keepsPaceWith returns the bytes in each interval with which a feed gains on its range's writes. Not even an overloaded
// home is asked for less. That would only put its work off, and add to what a failover loses.
func (f *feed) keepsPaceWith(interval time.Duration) int { return f.density.bytesIn(2 * interval) }

// room bounds the entries that a feed may be sent before its range has answered at all. Nothing is known of that range's
// backlog, and such a pull cannot expire. So when a receiver starts behind a narrow link, its first pulls together could
// fetch many times the window.
func (l *linkPlan) room(f *feed, free int) int {
	if f.answered() || f.behind() {
		return free
	}
	return min(free, max(1, l.window/l.feeds))
}

func (f *feed) answered() bool { return f.time != 0 }

// hasRoomFor reports whether a feed may ask for entries.
func (l *linkPlan) hasRoomFor(f *feed) bool { return l.free > 0 && !l.early[f] }

// probeIsDue reports whether a feed that may not ask for entries should be probed. A range that is written to is probed
// even while other pulls are on their way to it, or the stated lag would be too high by a whole round trip more.
func (l *linkPlan) probeIsDue(f *feed, now time.Duration) bool {
	mayOverlap := f.written() && len(f.inFlight) < maxAsking
	return (len(f.inFlight) == 0 || mayOverlap) && now-f.askedAt >= max(minProbeInterval, l.probeInterval(f))
}

// isOverdue reports whether a feed should have another pull, although it has as many on their way as a slow link allows.
// Where a round trip takes seconds, a write would otherwise wait for one before it was even asked for.
func (l *linkPlan) isOverdue(f *feed, now time.Duration) bool {
	return !f.behind() && f.asking < maxAsking && now-f.askedAt >= max(2*flightTime, l.probeInterval(f))
}

func (l *linkPlan) probeInterval(f *feed) time.Duration {
	// The stated lag is too high by the time between two pulls of a range that is written to. If such ranges are few, they
	// get about half of the probes.
	sharing := l.feeds
	if few := 2*l.written < l.feeds; few && f.written() {
		sharing = 2 * l.written
	} else if few {
		sharing = min(2*(l.feeds-l.written), l.feeds+4*l.written)
	}
	return flightTime * time.Duration(sharing*pullOverhead*probeDivisor) / time.Duration(l.window)
}

// expectedSize returns what a pull is likely to take on the link.
func (f *feed) expectedSize(room, limit int) int {
	entries := min(limit, f.lastSize)
	if f.behind() {
		entries = max(limit-f.nextSize/2, f.nextSize)
	} else if !f.answered() {
		entries = limit
	}
	return pullOverhead + min(room, entries)
}

// expiry returns the range's time after which a pull that is sent now must fetch no entries, or zero for none.
//
// A feed that is not behind expects little, so the window lets it have many pulls on their way. If the link becomes
// narrow and they wait in its queue, each finds a backlog, and their answers together are many times the window. So a
// late pull only learns that the feed is behind. The next ones count in full against the window. Once that
// has been measured on the narrow link, they never expire.
func (f *feed) expiry(p *pace, now time.Duration) kv.Timestamp {
	if f.behind() && p.latelySlow(now) || !f.answered() || p.hurries(f) {
		return 0
	}
	arrival := f.time.Add(now - f.heardAt + f.took) // If it travels as the last pull and its answer did.
	return arrival.Add(lateAfter + p.excuse())
}
