package backfill

import (
	"cmp"
	"time"

	"github.com/cellstone/cellstone/internal/platform/actor"
)

const (
	// minPace is where a node's backfills start, and the least that they slow down to, in bytes a second.
	minPace = 64 << 10

	// adjustEvery is about how long it takes a node's clients to feel a change of pace, and the node to say so.
	adjustEvery = 200 * time.Millisecond

	// After clients have felt the load, the pace rises by an eighth at a time for carefulFor. Otherwise it doubles.
	carefulFor = 10 * time.Second

	// A write that takes slowWrite longer than the quickest has waited for a disk, and so would a client's behind it.
	slowWrite = 40 * time.Millisecond

	// pageTime is the part of a second's bytes that one page has, and so about how long a client may wait behind it.
	pageTime = 50 * time.Millisecond

	// burstTime is how much of its pace a pacer makes up for after a pause.
	burstTime = 100 * time.Millisecond
)

func pageSize(pace int) int { return min(maxPage, max(4*minPage, pace/int(time.Second/pageTime))) }

// A throttle makes all of a node's backfills give way to the clients of both cells. Its pace halves whenever they feel
// the load, and rises while they do not and the disks keep up.
type throttle struct {
	pacer        pacer
	turn         actor.Turnstile
	pace         int
	adjustedAt   time.Duration
	carefulUntil time.Duration

	// Since the last adjustment.
	written int
	writes  int
	took    time.Duration

	quickest time.Duration
}

// paceAt returns the bytes a second. After a long rest, the backfills start slowly again.
func (th *throttle) paceAt(now time.Duration) int {
	if now-th.adjustedAt > carefulFor {
		return minPace
	}
	return max(minPace, th.pace)
}

// await returns when a page may be written.
func (th *throttle) await(t *actor.Task, size, leastPace int) {
	defer th.turn.Enter(t)()
	for {
		wait := th.pacer.wait(t.Now(), max(th.paceAt(t.Now()), leastPace))
		if wait == 0 {
			th.pacer.spend(size)
			return
		}
		t.Sleep(min(wait, adjustEvery))
	}
}

func (th *throttle) slowDown(now time.Duration) {
	if lastSlowed := th.carefulUntil - carefulFor; now-lastSlowed >= adjustEvery {
		th.carefulUntil = now + carefulFor
		th.adjust(now, th.paceAt(now)/2)
	}
}

// note is given each write of a page.
func (th *throttle) note(now time.Duration, size int, took time.Duration, crowded bool) {
	th.written, th.writes, th.took = th.written+size, th.writes+1, th.took+took
	th.quickest = min(took, cmp.Or(th.quickest, took))
	elapsed, pace := now-th.adjustedAt, th.paceAt(now)
	switch {
	case crowded:
		th.slowDown(now)
	case elapsed < adjustEvery:
	case th.took/time.Duration(th.writes) > 2*th.quickest+slowWrite:
		th.adjust(now, pace*7/8)
	case float64(th.written) < float64(pace)*elapsed.Seconds()/2: // Something else is the limit, so the pace is untested.
		th.adjust(now, pace)
	case now < th.carefulUntil:
		th.adjust(now, pace*9/8)
	default:
		th.adjust(now, 2*pace)
	}
}

func (th *throttle) adjust(now time.Duration, pace int) {
	th.pace, th.adjustedAt = pace, now
	th.written, th.writes, th.took = 0, 0, 0
}

// A pacer is a token bucket whose rate may change at any time, and whose spending can be corrected afterwards.
type pacer struct {
	debt        float64 // In bytes, as of at.
	at          time.Duration
	pausedUntil time.Duration
}

// wait returns how long it takes, at a pace, until more may be spent.
func (p *pacer) wait(now time.Duration, pace int) time.Duration {
	p.debt = max(p.debt-float64(pace)*(now-p.at).Seconds(), -float64(pace)*burstTime.Seconds())
	p.at = now
	return max(0, p.pausedUntil-now, time.Duration(p.debt/float64(pace)*float64(time.Second)).Round(time.Microsecond))
}

func (p *pacer) spend(size int) { p.debt += float64(size) }

func (p *pacer) pause(now, length time.Duration) { p.pausedUntil = now + length }
