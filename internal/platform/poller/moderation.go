package poller

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Callers that speak Redis or HTTP send each call by itself, and waking a thread for it costs more than the call does. So
// after it has found input in their sockets, a busy Poller pauses before it looks again, as a network card moderates its
// interrupts. Input that comes after a quiet pause is read at once.
const (
	// A pause is this share of the time that calls take anyway.
	pauseShare = 4

	// Go's timers cannot wait for less than minPause. A leader's tick needs calls to arrive in each quarter of it.
	minPause = time.Millisecond
	maxPause = 2 * time.Millisecond

	// A pause must be expected to gather so many calls.
	minGathered = 3

	// The pause is chosen again after so long.
	moderationPeriod = 50 * time.Millisecond
)

// A moderator chooses the pause. It finds how long calls take by Little's law, so that a call need not read the clock.
type moderator struct {
	begun, ended atomic.Int64

	mu          sync.Mutex
	since       time.Time // When this period began,
	begunBefore int64     // and how many calls had by then.
	unanswered  int64     // The sum of this period's samples,
	samples     int64     // and their number.
	pause       time.Duration
}

// BeginCall counts a call that a caller's socket has brought. Any goroutine may call it.
func (p *Poller) BeginCall() { p.moderator.begun.Add(1) }

// EndCall must follow when the call has its answer.
func (p *Poller) EndCall() { p.moderator.ended.Add(1) }

// nextPause is called whenever input has been found. It returns zero for no pause.
func (m *moderator) nextPause(now time.Time) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	begun := m.begun.Load()
	m.unanswered, m.samples = m.unanswered+begun-m.ended.Load(), m.samples+1
	if elapsed := now.Sub(m.since); elapsed >= moderationPeriod {
		gap := min(elapsed/time.Duration(begun-m.begunBefore+1), maxPause)
		if m.pause = min(gap*time.Duration(m.unanswered/m.samples)/pauseShare, maxPause); m.pause < max(minPause, minGathered*gap) {
			m.pause = 0
		}
		m.since, m.begunBefore, m.unanswered, m.samples = now, begun, 0, 0
	}
	return m.pause
}

// serveCallers runs when a caller's socket has an event, or else when a pause ends. Only one of those is ever awaited.
func (p *Poller) serveCallers() {
	p.servingCallers.Lock()
	defer p.servingCallers.Unlock()
	if p.closed {
		return
	}
	if p.wakeReaders(p.callers, p.callerEvents[:], false) {
		if pause := p.moderator.nextPause(time.Now()); pause > 0 {
			p.pauseTimer.Reset(pause)
			return
		}
	}
	p.background.control(unix.EPOLL_CTL_MOD, int(p.callers), unix.EPOLLIN|unix.EPOLLONESHOT, callersID)
}
