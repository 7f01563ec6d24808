//go:build e2e

package redis_test

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// Every command here is invalid. Halving their batch down to single commands would take about 250 round trips.
// Each round trip is far shorter than the listener's timeout, and together they are longer.
func TestAPipelineOfFailingCountersIsAnsweredWithinItsTimeout(t *testing.T) {
	const commands, roundTrip, timeout = 128, 50 * time.Millisecond, 8 * time.Second
	r, key := newRig(t, timeout), unique()
	c := r.connect(t)
	c.expect("SET "+key+" text", "+OK")

	var slowing sync.WaitGroup
	done := make(chan struct{})
	slowing.Go(func() {
		for stopped := false; !stopped; {
			r.deafness.Lock()
			select {
			case <-time.After(roundTrip):
			case <-done:
				stopped = true
			}
			r.deafness.Unlock()
		}
	})
	replies := c.pipeline(slices.Repeat([]string{"INCR " + key}, commands)...)
	close(done)
	slowing.Wait()
	for i, reply := range replies {
		if !strings.HasPrefix(reply, "-ERR value is not an integer") {
			t.Fatalf("command %d got %s", i, reply)
		}
	}
}
