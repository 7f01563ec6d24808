package rangeclient

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

// On a saturated link every node seems overdue. A path check makes up to four TLS handshakes of a few KB each, so checks of
// all lines could fill the link by themselves. No dial would then finish in time, and each failure would bring more checks.
// See journal/bugs/5563-path-checks-filled-a-narrow-link.md.
const (
	// maxChecks is how many of a cell's nodes are checked at once. With one, a dead node would delay the way around a cut.
	maxChecks = 2

	// minCheckPause is the least time between two checks of one line.
	minCheckPause = time.Second

	// checkPause follows a check that found the direct path working. It is also how often a relayed connection tries whether
	// its cut has healed.
	checkPause = 5 * time.Second

	// A check is doubtful if the node's machine has acknowledged all that was sent to it. Unless a proxy stands between them,
	// the node is then only slow. On busy machines all are, so such checks have one budget for all cells.
	doubtfulCheckEvery = 5 * time.Second

	// After a dial that took slowDial, the link counts as slow for slowFor, or until a dial is quick.
	slowDial = time.Second
	slowFor  = time.Minute
)

// A checkPace decides when the paths to one cell's nodes may be checked. On a slow link the lines take turns.
type checkPace struct {
	running []string           // The addresses that are being checked.
	next    map[line]time.Time // When each line may be checked again.
	ended   time.Time          // The last check.

	doubtful *rate.Limiter

	dialed   time.Time // The last dial that succeeded.
	dialTook time.Duration
}

func (c *checkPace) noteDial(took time.Duration, now time.Time) { c.dialed, c.dialTook = now, took }

// slowness returns how much longer than usual a dial must be given. It is zero unless the link is slow.
func (c *checkPace) slowness(now time.Time) time.Duration {
	if c.dialTook < slowDial || now.Sub(c.dialed) > slowFor {
		return 0
	}
	return min(2*c.dialTook, connectTimeout)
}

// begin reports whether a line may be checked now. If so, end must follow.
func (c *checkPace) begin(l line, isDoubtful func() bool, now time.Time) bool {
	switch {
	case now.Before(c.next[l]) || len(c.running) == maxChecks || slices.Contains(c.running, l.addr):
		return false
	case c.slowness(now) > 0 && (len(c.running) > 0 || now.Sub(c.ended) < checkPause):
		return false
	case isDoubtful() && !c.doubtful.AllowN(now, 1):
		return false
	}
	c.running = append(c.running, l.addr)
	return true
}

func (c *checkPace) end(l line, pause time.Duration, now time.Time) {
	if c.slowness(now) > 0 {
		pause = slowFor / 2 // So that the other lines get their turns.
	}
	maps.DeleteFunc(c.next, func(_ line, next time.Time) bool { return now.After(next) })
	c.running = slices.DeleteFunc(c.running, func(addr string) bool { return addr == l.addr })
	c.next[l], c.ended = now.Add(pause), now
}
