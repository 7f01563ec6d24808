package liveness

import (
	"testing"
	"time"
)

const ms = time.Millisecond

// replicating returns a pair in which the second node has sent the first entries for some time.
func replicating(every time.Duration) *pair {
	p := sharing(true)
	p.b.writeEvery = every
	p.run(5 * time.Second)
	p.a.heartbeats, p.a.changes, p.b.heartbeats, p.b.changes = 0, 0, 0, 0
	return p
}

// freeze pauses the second node for a while, and reports whether the first gave it up.
func (p *pair) freeze(d time.Duration) (suspected bool) {
	p.b.paused = true
	took := p.timeUntil(d, func() bool { return !p.a.up() })
	suspected = !p.a.up()
	p.run(d - took)
	p.b.paused = false
	p.run(10 * tick)
	return suspected
}

// timeToDetect pauses the second node for good.
func (p *pair) timeToDetect() time.Duration {
	p.b.paused = true
	return p.timeUntil(time.Minute, func() bool { return !p.a.up() })
}

func TestABusyPeerIsGivenUpAfterTheShortTimeout(t *testing.T) {
	for _, every := range []time.Duration{2 * ms, 70 * ms} {
		took := replicating(every).timeToDetect()
		within(t, "detection", took, localBusyTimeout*3/4, localBusyTimeout+2*tick)
	}
}

func TestEntriesTakeThePlaceOfFrequentHeartbeats(t *testing.T) {
	p := replicating(2 * ms)
	p.run(8 * time.Second)
	if p.a.heartbeats > 161 || p.b.heartbeats > 161 {
		t.Errorf("%d and %d heartbeats, where a link with no entries has 160", p.a.heartbeats, p.b.heartbeats)
	}
}

func TestALoneWriteCostsOnlyAFewHeartbeats(t *testing.T) {
	p := replicating(time.Second)
	p.run(8 * time.Second)
	perWrite := int(busyLinger/p.b.BusyInterval()) + 2
	if p.b.heartbeats > 161+8*perWrite || p.a.changes > 0 {
		t.Errorf("%d heartbeats, and %d changes of verdict", p.b.heartbeats, p.a.changes)
	}
}

// A peer may stop being busy at any point between its heartbeats.
func TestWritesThatComeAndGoCauseNoSuspicion(t *testing.T) {
	p := replicating(ms)
	for i := range 300 {
		p.b.writeEvery = time.Duration(i%2) * ms
		p.run(time.Duration(i*37%400) * ms)
	}
	if p.a.changes+p.b.changes > 0 {
		t.Errorf("the verdicts changed %d and %d times", p.a.changes, p.b.changes)
	}
}

func TestOneDelayRaisesTheTimeoutOnlyForSeconds(t *testing.T) {
	p := replicating(2 * ms)
	if !p.freeze(100 * ms) {
		t.Error("the first delay was not taken for a failure")
	}
	if p.freeze(100 * ms) {
		t.Error("the same delay was taken for a failure again")
	}
	p.run(3 * spikeHalfLife)
	within(t, "detection", p.timeToDetect(), 0, localBusyTimeout+2*tick)
}

func TestARecurringDelayIsRememberedForMinutes(t *testing.T) {
	p := replicating(2 * ms)
	suspicions := 0
	for range 10 {
		if p.freeze(100 * ms) {
			suspicions++
		}
		p.run(time.Minute)
	}
	if suspicions > 2 {
		t.Errorf("%d of 10 equal delays were taken for failures", suspicions)
	}
	p.run(jitterPeriods * jitterPeriod)
	within(t, "detection once the link is steady", p.timeToDetect(), 0, localBusyTimeout+2*tick)
}

func TestOutagesDoNotCountAsJitter(t *testing.T) {
	p := replicating(2 * ms)
	for range 3 {
		p.freeze(400 * ms)
		p.run(jitterPeriod)
	}
	within(t, "detection", p.timeToDetect(), 0, localBusyTimeout+2*tick)
}

func TestANewLinkBeginsWithALongTimeout(t *testing.T) {
	p := newPair()
	p.a.busy, p.b.busy, p.b.writeEvery = true, true, 2*ms
	p.run(time.Second)
	if p.freeze(120 * ms) {
		t.Error("a delay on a link that had not been measured was taken for a failure")
	}
}

func TestAFarPeerKeepsItsRoundTrips(t *testing.T) {
	if got := NewMonitor(1, time.Second).busyTimeout(); got < 900*ms {
		t.Errorf("the timeout for a busy peer in another region is %v", got)
	}
}
