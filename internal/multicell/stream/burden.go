package stream

import (
	"cmp"
	"time"
)

const (
	// A segment is written twice, and the standby's clients may wait behind either write. They suffer from 40 ms on.
	slowSegment = 80 * time.Millisecond

	// If a slow segment has fewer bytes of entries than this, they are not why it was slow.
	heavyEntries = 64 << 10

	// carefulFor is long, because a single second of pages can undo a standby that has only just recovered.
	carefulFor = 30 * time.Second
)

// burden watches for a stream that is too much for its standby: the clients of that cell feel the load, and segments
// are slow. The stream's entries are not held back for that, which would only put the work off and add to what a
// failover loses. Its backfills are, and so is the adopted traffic at its home.
// See journal/bugs/1500-an-heirs-streams-starve-its-standby.md.
type burden struct {
	crowded bool   // A range of the standby has said so, since the last segment.
	began   moment // Of the segment that is being stored and applied, if there is one.

	rate       int // The bytes of entries a second at which a recent segment was; see note.
	measuredAt time.Duration

	round time.Duration // What that segment's head took, if it was stored by itself, or zero.

	// See notePart.
	headTook time.Duration // A moving average, which follows a quicker head at once.
	parts    int
	partAt   time.Duration

	// saturated says that every segment for divideAfter has left entries behind for want of room, and has not gained on the home.
	saturated bool
	fullSince moment
	cutAt     time.Duration

	carefulUntil, yieldUntil time.Duration
}

// note is given a segment that has just been applied.
func (b *burden) note(shipments []shipment, took, now time.Duration) {
	crowded, slow := b.crowded, took > slowSegment
	b.crowded, b.began = false, moment{}
	// A segment of any size waits for three rounds: its parts, its head and its shipments. If those counted, slow rounds
	// would keep the segments small, and small segments would keep the rate low.
	fixed, size := min(3*b.round, took/2), entryBytes(shipments)
	rate := int(float64(size) / max(took-fixed, time.Millisecond).Seconds())
	// A segment of one part takes only those rounds, and does not show that a larger one would be slow. One comes after any
	// hitch, just when there is a backlog to carry.
	if size > maxApply || rate > b.rate || now-b.measuredAt > stuckAfter {
		b.rate, b.measuredAt = rate, now
	}
	b.round = 0
	if crowded && (slow || b.careful(now)) { // Segments that are quick only because it is careful are no reason to stop.
		b.carefulUntil = now + carefulFor
	}
	if crowded && slow && entryBytes(shipments) >= heavyEntries {
		b.yieldUntil = now + 2*took // The next segment may be larger.
	}
}

// inherit raises the rate to one that another has reached.
func (b *burden) inherit(rate int, now time.Duration) {
	if rate > b.rate {
		b.rate, b.measuredAt = rate, now
	}
}

// noteCut is told whether a segment had to leave entries behind that it could otherwise have taken, and how far it
// moves the watermark.
func (b *burden) noteCut(full bool, advance, now time.Duration) {
	full, b.cutAt = full && advance < now-b.cutAt, now
	if !full || !b.fullSince.known {
		b.fullSince = moment{at: now, known: full}
	}
	b.saturated = now-b.fullSince.at >= divideAfter
}

// careful reports whether backfills must give up their lead; see leastForBackfill. They also must while
// a segment is slow, for only its end will show whether the standby is crowded.
func (b *burden) careful(now time.Duration) bool {
	return now < b.carefulUntil || b.began.known && now-b.began.at > slowSegment
}

// mostParts fill the batches that a range may have undecided.
const mostParts = 8

// partsAtOnce returns how many parts of a segment may be on their way to one range. A client's write can wait behind them all.
func (b *burden) partsAtOnce() int {
	const ratePerPart = 2 << 20
	return min(mostParts, max(b.parts, 1+b.rate/ratePerPart))
}

func (b *burden) noteHead(took, now time.Duration) {
	if b.headTook = min(took, (3*cmp.Or(b.headTook, took)+took)/4); now-b.partAt > stuckAfter {
		b.parts = 0
	}
}

// notePart lets more parts go together while they take little longer than a head does. They then wait for rounds, and not
// for a disk or a processor, and a low rate shows only that too few were on their way.
func (b *burden) notePart(size int, took, now time.Duration) {
	switch {
	case size < maxApply/2:
	case took <= 2*b.headTook+slowSegment:
		b.parts, b.partAt = min(mostParts, b.partsAtOnce()+1), now
	default:
		b.parts = max(0, b.parts-1)
	}
}

// yield returns how much longer the home should hold back its adopted traffic.
func (b *burden) yield(now time.Duration) time.Duration { return max(0, b.yieldUntil-now) }

func entryBytes(shipments []shipment) (size int) {
	for _, s := range shipments {
		if !s.page {
			size += len(s.effects)
		}
	}
	return size
}
