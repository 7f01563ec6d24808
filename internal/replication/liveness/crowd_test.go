package liveness

import (
	"testing"
	"time"
)

// serve runs a pair while the second node has some clients.
func (p *pair) serve(clients int, d time.Duration) {
	for range d / tick {
		p.b.SetClients(clients)
		p.run(tick)
	}
}

func TestANodeThatACrowdDelaysIsNotGivenUp(t *testing.T) {
	p := replicating(2 * ms)
	p.serve(1, 3*time.Second)
	p.serve(2000, 10*tick)
	for _, delay := range []time.Duration{200 * ms, 500 * ms} {
		if p.freeze(delay) {
			t.Errorf("a delay of %v was taken for a failure", delay)
		}
		p.serve(2000, time.Second)
	}
}

func TestANodeThatFailsAsACrowdArrivesIsGivenUpWithinThePromisedStall(t *testing.T) {
	p := replicating(2 * ms)
	p.serve(2000, 10*tick)
	within(t, "detection", p.timeToDetect(), 0, 250*ms)
}

func TestManyClientsThatDelayNothingLeaveTheShortTimeout(t *testing.T) {
	p := replicating(2 * ms)
	p.serve(2000, 4*time.Second)
	within(t, "detection", p.timeToDetect(), 0, localBusyTimeout+2*tick)
}
