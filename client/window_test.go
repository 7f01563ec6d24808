package client

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// A callerLoop offers calls on a fixed schedule, and counts how they end.
type callerLoop struct{ succeeded, failed atomic.Int64 }

func (l *callerLoop) offer(t *testing.T, table *Table, key string, perMs int, d time.Duration) {
	for range d / time.Millisecond {
		for range perMs {
			table.Start(t.Context(), []Op{Add(key, 1)}, nil, func(_ Result, err error) {
				if err == nil {
					l.succeeded.Add(1)
				} else {
					l.failed.Add(1)
				}
			})
		}
		time.Sleep(time.Millisecond)
	}
}

// limitKey makes east run so many commands for one key in each millisecond. The others wait in a queue, and those that
// would wait for longer than maxWait are refused. A real node's maxWait is 20 ms.
func (f *fakeFleet) limitKey(key string, perMs int, maxWait time.Duration) {
	var busyUntil time.Time
	limited := func(cmd kv.Command) bool { return string(cmd.Ops[0].Key) == key }
	f.with("east", func(c *fleetCell) {
		c.roundTrip = 2 * time.Millisecond
		c.refuse = func(cmd kv.Command) *kv.Result {
			if !limited(cmd) {
				return nil
			}
			if time.Until(busyUntil) > maxWait {
				return new(refusal)
			}
			busyUntil = later(busyUntil, time.Now()).Add(time.Millisecond / time.Duration(perMs))
			return nil
		}
		c.withhold = func(cmd kv.Command) time.Duration {
			if !limited(cmd) {
				return 0
			}
			return max(time.Until(busyUntil), 0)
		}
	})
}

func TestTheExcessOfAHotKeyIsRefusedInTheClient(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		const capacity = 5 // In a millisecond.
		hot, neighbor := keyIn(0, half/8), keyIn(half/8+1, half/4-1)
		table := f.table(Config{Timeout: time.Second}, "east/1")
		f.limitKey(hot, capacity, 20*time.Millisecond)
		new(callerLoop).offer(t, table, hot, 6*capacity, 2*time.Second)

		var hotCalls, neighborCalls callerLoop
		sentBefore := len(f.cell("east").commands)
		go neighborCalls.offer(t, table, neighbor, 1, time.Second)
		hotCalls.offer(t, table, hot, 6*capacity, time.Second)
		time.Sleep(50 * time.Millisecond)
		sent := len(f.cell("east").commands) - sentBefore - 1000
		t.Logf("of 30,000 calls, %d were sent and %d succeeded", sent, hotCalls.succeeded.Load())
		wantAtMost(t, "commands sent for the hot key", sent, capacity*1000*3/2)
		wantAtMost(t, "capacity that went unused", capacity*1000-hotCalls.succeeded.Load(), capacity*1000*15/100)
		want(t, "calls for another key of the range that succeeded", neighborCalls.succeeded.Load(), 1000)

		// Once the leader has room, the same load is served in full.
		f.limitKey(hot, 100*capacity, 20*time.Millisecond)
		new(callerLoop).offer(t, table, hot, 6*capacity, tagMemory)
		var after callerLoop
		after.offer(t, table, hot, 6*capacity, 100*time.Millisecond)
		want(t, "calls that failed after the overload", after.failed.Load(), 0)
	})
}

func TestAnOverloadedRangeFailsNoCallOfAnother(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		f.setRoutes(testRoute(2, 1, 0, half-1, "abc", "a", 1), testRoute(3, 1, half, end, "abc", "b", 1))
		table := f.settledTable(Config{Timeout: time.Second})
		f.script("a", admitting(0))
		var overloaded callerLoop
		overloaded.offer(t, table, leftKey, 20, 200*time.Millisecond)
		want(t, "some calls of the overloaded range have failed", overloaded.failed.Load() > 0, true)

		f.script("b", inTurn(kv.Overloaded))
		_, err := table.Add(t.Context(), rightKey, 1)
		want(t, "error after one refusal by another range", err, nil)
	})
}

func TestTheBacklogOfALeaderChangeFailsNoCallOfTheNodesOtherRanges(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		right := testRoute(3, 1, half, end, "abc", "b", 1)
		f.setRoutes(testRoute(2, 1, 0, half-1, "abc", "a", 1), right)
		table := f.settledTable(Config{Timeout: time.Second})
		f.pause("a")
		f.setRoutes(testRoute(2, 1, 0, half-1, "abc", "b", 2), right)
		startBurst(t.Context(), table, leftKey, 1).mustSucceed(t)

		f.script("b", admitting(0))
		time.AfterFunc(100*time.Millisecond, func() { f.script("b", nil) })
		want(t, "calls that failed", failures(t, offerKey(t, table, rightKey, 40, 150*time.Millisecond)), 0)
	})
}
