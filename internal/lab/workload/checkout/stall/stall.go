// Package stall finds the gaps in a range's successes while requests were due.
//
// A range keeps three bits for each millisecond: whether a request was waiting,
// whether one succeeded, and whether the range was absent. So requests may be
// recorded in any order and from many goroutines, the memory does not depend on
// the rate, and a range that nobody asked anything is not blamed for its silence.
package stall

import (
	"iter"
	"sync/atomic"
	"time"
)

// Resolution is the width of one slot, and so the error of a Gap's ends.
const Resolution = time.Millisecond

// A Track records the requests to one range. Times count from any fixed start.
type Track struct {
	waited, succeeded, absent slots
	marked                    atomic.Pointer[run] // Some long run in which requests waited throughout.
}

type run struct{ first, end int }

// NewTrack returns a track for the times up to horizon. Later times count as
// the horizon itself.
func NewTrack(horizon time.Duration) *Track {
	words := horizon/Resolution/64 + 1
	return &Track{waited: make(slots, words), succeeded: make(slots, words), absent: make(slots, words)}
}

// Succeeded records a request that was due at one time and succeeded at another.
func (t *Track) Succeeded(due, at time.Duration) {
	t.wait(t.slot(due), t.slot(at))
	t.succeeded.set(t.slot(at), t.slot(at)+1)
}

// Failed records a request that was refused, or given up, at a time.
func (t *Track) Failed(due, at time.Duration) { t.wait(t.slot(due), t.slot(at)+1) }

// Absent records that the range did not exist at a time. That ends its gap, unless a request was still waiting for it.
func (t *Track) Absent(at time.Duration) { t.absent.set(t.slot(at), t.slot(at)+1) }

// Adopt takes over a request that was due at one time, and has waited for another range until now. What that range
// answered meanwhile counts here too. Otherwise a range that has just been split off would seem to have been silent since then.
func (t *Track) Adopt(from *Track, due, now time.Duration) {
	for i := t.slot(due) / 64; i <= t.slot(now)/64; i++ {
		t.succeeded[i].Or(from.succeeded[i].Load())
	}
}

// wait skips what an earlier long wait has marked. Otherwise the further behind a
// load fell, the more each of its answers would cost, and it would never catch up.
func (t *Track) wait(first, end int) {
	const long = 1024
	if end-first < long {
		t.waited.set(first, end)
		return
	}
	if known := t.marked.Load(); known != nil && first <= known.end && known.first <= end {
		t.waited.set(first, known.first)
		t.waited.set(known.end, end)
		first, end = min(first, known.first), max(end, known.end)
	} else {
		t.waited.set(first, end)
	}
	t.marked.Store(&run{first, end})
}

func (t *Track) slot(at time.Duration) int {
	return min(max(int(at/Resolution), 0), t.waited.len()-1)
}

// A Gap has no success in it. It runs from the first moment at which a request
// waited to the last, so it spans a run of quick refusals too.
type Gap struct {
	Start, Length time.Duration
}

// Gaps yields every gap, in order of time.
func (t *Track) Gaps() iter.Seq[Gap] {
	return func(yield func(Gap) bool) {
		var gap Gap
		for i := range t.waited.len() {
			at := time.Duration(i) * Resolution
			if gap.Length > 0 && (t.succeeded.has(i) || t.absent.has(i) && !t.waited.has(i)) {
				if !yield(gap) {
					return
				}
				gap = Gap{}
			}
			if t.waited.has(i) {
				if gap.Length == 0 {
					gap.Start = at
				}
				gap.Length = at + Resolution - gap.Start
			}
		}
		if gap.Length > 0 {
			yield(gap)
		}
	}
}

type slots []atomic.Uint64

func (s slots) len() int { return len(s) * 64 }

func (s slots) has(i int) bool { return s[i/64].Load()>>(i%64)&1 == 1 }

// set marks the slots from first up to, but not including, end.
func (s slots) set(first, end int) {
	for first < end {
		n := min(end-first, 64-first%64)
		mask := ^uint64(0) >> (64 - n) << (first % 64)
		// Under load the bits are nearly always set already, and a load
		// leaves the cache line shared between cores.
		if word := &s[first/64]; word.Load()&mask != mask {
			word.Or(mask)
		}
		first += n
	}
}
