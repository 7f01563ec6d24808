package admission

import "time"

const (
	// lateFor is how long rounds must outlast the horizon, to show that they do so whatever the node does.
	lateFor = 500 * time.Millisecond

	// While a node stays full, it forgets about two thirds of a lateness's floor in this time.
	floorMemory = 5 * time.Second
)

// A lateness finds that the rounds on a saturated machine are slow for another reason than the node's work.
//
// Rounds that outlast the horizon shrink the window in each turn. If they get no shorter for that, the window would
// shrink to nothing. See journal/bugs/9403-a-slow-follower-on-a-machine-that-others-fill.md.
type lateness struct {
	floor time.Duration // The mean round that less work did not shorten.

	// When rounds began to outlast the horizon, or were last judged, and the window's figures then. Zero if they do not.
	began, round time.Duration
	rate         Cost
	busy         time.Duration // The event loop's time since.
}

func (l *lateness) review(w *window, elapsed time.Duration) {
	if l.floor = min(l.floor, w.round); w.full {
		l.floor -= l.floor * min(elapsed, reviewEvery) / floorMemory
	}
	switch {
	case w.round <= w.horizon*3/4:
		l.began = 0
		return
	case l.began == 0:
	case w.now-l.began < max(lateFor, 2*w.round):
		return
	case w.round > l.round*3/4 && l.isStarved(w):
		l.floor = min(w.round, openHorizon)
	}
	l.began, l.round, l.rate, l.busy = w.now, w.round, w.rate, 0
}

// isStarved reports whether the window is shrinking, or has shrunk so far that the node does next to nothing. An idle loop
// may also be waiting for a follower that is full, so that counts only until the floor has been raised.
func (l *lateness) isStarved(w *window) bool {
	isIdle := w.full && l.busy < (w.now-l.began)/4 && l.floor < w.round/4
	return isIdle || w.rate < l.rate*3/4 || w.size() <= 2*minBatch
}
