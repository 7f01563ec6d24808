package redis

import (
	"sync"
	"time"
)

const (
	// A process whose timer of pauseBeat has not run for minPause has been paused.
	pauseBeat = 100 * time.Millisecond
	minPause  = time.Second

	// wakingTime is how long after a pause a read may still be ended by bytes that came during it.
	wakingTime = 500 * time.Millisecond
)

// A pauseWatch notices when the whole process has not run. It has a timer only while it has users.
// See journal/bugs/1181-a-paused-node-and-redis.md.
type pauseWatch struct {
	mu    sync.Mutex
	users int
	timer *time.Timer
	awake time.Time // When the process was last seen to run.

	from, until time.Time // The last pause.
}

func (w *pauseWatch) join() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.users++
	if w.users == 1 {
		w.awake = time.Now()
		w.timer = time.AfterFunc(pauseBeat, w.beat)
	}
}

func (w *pauseWatch) leave() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.users--
	if w.users == 0 {
		w.timer.Stop()
	}
}

func (w *pauseWatch) beat() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.noteAwake()
	if w.users > 0 {
		w.timer.Reset(pauseBeat)
	}
}

// noteAwake needs the lock.
func (w *pauseWatch) noteAwake() {
	now := time.Now()
	if now.Sub(w.awake) >= minPause {
		w.from = w.awake
		w.until = now
	}
	w.awake = now
}

// justEnded returns how long before a moment a pause began, if the process was only just waking from it, and otherwise zero.
func (w *pauseWatch) justEnded(at time.Time) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.noteAwake()
	if at.Sub(w.until) > wakingTime {
		return 0
	}
	return max(at.Sub(w.from), 0)
}
