package client

import (
	"sync/atomic"
	"time"
)

const (
	// paceInterval is the shortest time over which a pace is measured.
	paceInterval = 100 * time.Millisecond

	// A pace falls by one part in so many at each measurement. It thus remembers about as far back as its calls can wait.
	interactivePaceMemory = 8
	bulkPaceMemory        = 64

	// A forecast reaches only so many times as far ahead as its calls have been behind. A moment's trouble thus refuses no
	// call, and a call with more time waits out a longer one.
	forecastReach = 6
)

// nextPace takes a measurement into a pace. That rises at once and falls slowly, so a hiccup hardly shows.
func nextPace(perSecond int64, answers int, took time.Duration, memory int64) int64 {
	return max(int64(float64(answers)/took.Seconds()), perSecond*(memory-1)/memory)
}

// clears reports whether so many calls would be answered within some time.
func clears(calls, perSecond int64, within time.Duration) bool {
	return float64(calls) <= float64(perSecond)*within.Seconds()
}

// A forecast says how soon some calls that have fallen behind will have been answered, by the pace of their answers.
//
// The pace is measured only while they are behind, because it otherwise shows the load and not the capacity. And it is
// measured only between two signs of life, because a stall says nothing about the pace that will follow it.
type forecast struct {
	// Callers read these fields without a lock.
	behindSince   atomic.Int64 // As the time since router.created. Zero unless they are behind, and have a pace.
	perSecond     atomic.Int64
	meanPerSecond atomic.Int64
	overflowed    atomic.Bool  // A call has been refused since the pace was last measured.
	fullFor       atomic.Int64 // For how long that has been so at every measurement, as a time.Duration.

	// The queue's lock guards these fields.
	began, measuredAt, heardAt time.Time // All are zero unless the calls are behind.
	answers                    int       // Since measuredAt.
	mean                       float64   // Of the paces since began, or of about the last bulkPaceMemory.
}

func (f *forecast) isBehind() bool { return !f.began.IsZero() }

func (f *forecast) isFull() bool { return f.overflowed.Load() || f.fullFor.Load() > 0 }

// observe records news of calls that are behind, and how many of them were answered.
func (f *forecast) observe(answers int, now time.Time) {
	if !f.isBehind() {
		f.began, f.measuredAt = now, now
	}
	if f.heardAt = now; now.After(f.measuredAt) { // The first frame's answers took some time before it.
		f.answers += answers
	}
}

// caughtUp forgets the pace.
func (f *forecast) caughtUp() {
	if f.isBehind() {
		f.began, f.measuredAt, f.heardAt, f.answers = time.Time{}, time.Time{}, time.Time{}, 0
		f.mean = 0
		f.behindSince.Store(0)
		f.perSecond.Store(0)
		f.overflowed.Store(false)
		f.fullFor.Store(0)
	}
}

// publish must follow a whole frame of answers.
func (f *forecast) publish(memory int64, created time.Time) {
	if took := f.heardAt.Sub(f.measuredAt); took >= paceInterval {
		f.perSecond.Store(nextPace(f.perSecond.Load(), f.answers, took, memory))
		f.noteMean(took)
		f.behindSince.Store(max(int64(f.began.Sub(created)), 1))
		f.measuredAt, f.answers = f.heardAt, 0
		if f.overflowed.Swap(false) {
			f.fullFor.Add(int64(took))
		} else {
			f.fullFor.Store(0)
		}
	}
}

func (f *forecast) noteMean(took time.Duration) {
	weight := min(took.Seconds()/min(f.heardAt.Sub(f.began), bulkPaceMemory*paceInterval).Seconds(), 1)
	f.mean += weight * (float64(f.answers)/took.Seconds() - f.mean)
	f.meanPerSecond.Store(int64(f.mean))
}

// exceeds reports whether the calls have been behind for longer than evidence, and so many of them will not clear within
// some time. A call must then be refused. now is measured from router.created. It does not need the lock.
func (f *forecast) exceeds(ahead int64, within, evidence, now time.Duration) bool {
	return f.exceedsAt(f.perSecond.Load(), ahead, within, evidence, now)
}

// exceedsOnAverage is exceeds at the mean pace, which is what a long wait depends on.
func (f *forecast) exceedsOnAverage(ahead int64, within, evidence, now time.Duration) bool {
	return f.exceedsAt(f.meanPerSecond.Load(), ahead, within, evidence, now)
}

func (f *forecast) exceedsAt(perSecond, ahead int64, within, evidence, now time.Duration) bool {
	since := time.Duration(f.behindSince.Load())
	if since == 0 || now-since < evidence || clears(ahead, perSecond, within) {
		return false
	}
	f.overflow()
	return true
}

// overflow records that a call has failed because of those ahead of it. It does not need the lock.
func (f *forecast) overflow() {
	if !f.overflowed.Load() {
		f.overflowed.Store(true)
	}
}
