package liveness

import (
	"slices"
	"time"
)

// The timeout for a peer is the interval at which it sends, plus twice the link's jitter, and at least a minimum. That
// is the shape of TCP's retransmission timeout. But TCP's mean deviation, like a phi-accrual detector's normal
// distribution, describes usual delays, and needless elections come from rare ones. So jitter here is a peak. See
// journal/631.
const (
	// busyLinger is how long a node stays busy toward a peer after it sent entries. A lone write costs this much of
	// frequent heartbeats, and a link with a few dozen writes a second stays busy.
	busyLinger = 100 * time.Millisecond

	// localBusyTimeout is the least timeout for a busy peer on a local network. It leaves half of a 120 ms stall for
	// the election and the first commit.
	localBusyTimeout = 60 * time.Millisecond

	// One long delay raises the jitter at once, and is then forgotten with this half-life.
	spikeHalfLife = 2 * time.Second

	// A delay that is seen in two periods is remembered until one of them is jitterPeriods old.
	jitterPeriod  = 20 * time.Second
	jitterPeriods = 15

	// initialJitter gives a new link about the timeout of a peer that is not busy, until it has been measured.
	initialJitter = 60 * time.Millisecond
)

// busyTimeout is the least timeout for a busy peer. It grows with the configured timeout, by the same round trips.
func (m *Monitor) busyTimeout() time.Duration {
	base := m.patience.base
	return min(base, localBusyTimeout+max(0, base-RoomSilence))
}

// BusyInterval is the longest that a busy node goes without sending. Three frames in a row may be late or lost.
func (m *Monitor) BusyInterval() time.Duration { return m.busyTimeout() / 4 }

// expectedInterval is the longest that a peer means to go without sending, while this node is alert to it.
func (m *Monitor) expectedInterval(l *link) time.Duration {
	if l.theirs.Busy {
		return m.BusyInterval()
	}
	return m.Interval()
}

// leastTimeout is the timeout on a link with no jitter.
func (m *Monitor) leastTimeout(l *link) time.Duration {
	if l.theirs.Busy {
		return max(m.busyTimeout(), m.crowdTimeout(l))
	}
	return max(m.patience.base, m.crowdTimeout(l))
}

// maxDelay is the most that a timeout allows for jitter. On a local network it keeps the stall at a failure near 300 ms.
func (m *Monitor) maxDelay() time.Duration { return m.patience.base * 3 / 2 }

// timeout is how long a peer may be silent, while this node is alert to it. A node that is itself kept waiting for a
// processor also expects that of its peers, before it has seen it on the link.
func (m *Monitor) timeout(l *link) time.Duration {
	adaptive := max(m.expectedInterval(l)+min(2*l.jitter.at(m.now), m.maxDelay()), m.crowdTimeout(l))
	if l.theirs.Busy {
		return max(m.busyTimeout()+m.Leeway(), adaptive)
	}
	return max(m.Silence(), adaptive)
}

// measureJitter notes how late the frame is that has just arrived, apart from this node's own lateness.
func (m *Monitor) measureJitter(l *link) {
	if !m.alert(l) || !l.theirs.Hears {
		return // No pace was agreed, or the connection is new.
	}
	delay := m.now - max(l.heardAt, l.alertAt) - m.expectedInterval(l) - m.unexcused
	// A longer delay was an outage. It must not slow the detection of the next one.
	if delay > 0 && delay < m.maxDelay() {
		l.jitter.note(m.now, delay)
	}
}

// jitter estimates the longest delay that a link is likely to have soon.
type jitter struct {
	spike   time.Duration // The largest recent delay, as it was at spikeAt.
	spikeAt time.Duration

	peaks    [jitterPeriods]time.Duration // The largest delay of each period, as a ring.
	period   int64                        // The number of the latest period.
	repeated time.Duration                // The second largest of peaks.
}

func newJitter(now time.Duration) jitter {
	return jitter{spike: initialJitter, spikeAt: now, period: int64(now / jitterPeriod)}
}

func (j *jitter) note(now, delay time.Duration) {
	if delay > j.fadedSpike(now) {
		j.spike = delay
		j.spikeAt = now
	}
	j.advance(now)
	if peak := &j.peaks[j.period%jitterPeriods]; delay > *peak {
		*peak = delay
		j.rank()
	}
}

// at returns the estimate.
func (j *jitter) at(now time.Duration) time.Duration {
	j.advance(now)
	return max(j.fadedSpike(now), j.repeated)
}

func (j *jitter) fadedSpike(now time.Duration) time.Duration {
	return j.spike >> ((now - j.spikeAt) / spikeHalfLife)
}

// advance forgets the periods that have become too old.
func (j *jitter) advance(now time.Duration) {
	period := int64(now / jitterPeriod)
	if period == j.period {
		return
	}
	for p := max(j.period, period-jitterPeriods) + 1; p <= period; p++ {
		j.peaks[p%jitterPeriods] = 0
	}
	j.period = period
	j.rank()
}

func (j *jitter) rank() {
	sorted := j.peaks
	slices.Sort(sorted[:])
	j.repeated = sorted[jitterPeriods-2]
}
