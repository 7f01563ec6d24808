package client

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// queueAt makes node a run so many commands in each millisecond. It refuses none: the rest wait for their turn.
func (f *fakeCell) queueAt(perMs int) {
	f.with("a", func(n *fakeNode) { n.commandTime = time.Millisecond / time.Duration(perMs) })
}

func TestAStandingQueueIsCutShortThoughNoNodeRefusesAnything(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		const capacity = 60 // In a millisecond.
		table := f.settledTable(Config{Timeout: time.Second})
		f.queueAt(capacity)
		began := time.Now()
		calls := offer(t, table, 3*capacity, 2*time.Second)
		failed := failures(t, calls) // They are all refusals, so no call has waited until its deadline.
		// The node answers a whole frame at once, so its rate is taken up to its last answer, and not in a fixed window.
		possible := capacity * int(time.Since(began).Milliseconds())
		t.Logf("%d calls succeeded, of the %d that the node could have run", len(calls)-failed, possible)
		wantAtMost(t, "capacity that went unused", possible-(len(calls)-failed), possible/100)
		for i := range calls {
			if calls[i].err != nil {
				want(t, "the time that a failure took", calls[i].took, 0)
			}
		}
		want(t, "calls that failed after the load fell", failures(t, offer(t, table, capacity/2, time.Second)), 0)
	})
}

func TestABacklogThatIsDrainingIsNoCongestion(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		const capacity, load = 90, 60
		table := f.settledTable(Config{Timeout: time.Second})
		f.queueAt(capacity)
		f.pause("a")
		time.AfterFunc(2*crowdedClient/load*time.Millisecond, func() { f.resume("a") })
		want(t, "calls that failed", failures(t, offer(t, table, load, 1500*time.Millisecond)), 0)
	})
}

func TestLateAnswersAreDeliveredWhileNoLeaderIsKnown(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.settledTable(Config{Timeout: 1900 * time.Millisecond})
		f.with("a", func(n *fakeNode) { n.commandTime = 700 * time.Millisecond })
		f.script("a", func(kv.Command, func() *kv.Result) *kv.Result { // It ran both calls before the range split.
			return &kv.Result{Items: make([]kv.Item, 1)}
		})
		f.setRoutes(testRoute(2, 2, 0, half-1, "abc", "a", 1), testRoute(3, 2, half, end, "abc", "", 0))
		want(t, "calls that failed", failures(t, offerKey(t, table, rightKey, 1, 2*time.Millisecond)), 0)
	})
}

// delayKey makes east take longer to answer the commands for one key.
func (f *fakeFleet) delayKey(key string, delay time.Duration) {
	f.with("east", func(c *fleetCell) {
		c.withhold = func(cmd kv.Command) time.Duration {
			if string(cmd.Ops[0].Key) == key {
				return delay
			}
			return 0
		}
	})
}

func TestTheBacklogOfADeadCellFailsNoCallOfASlowRange(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		slow, healthy := keyIn(0, half/4-1), keyIn(half/4, half-1)
		table := f.table(Config{Timeout: time.Second}, "east/1")
		table.Ranges(t.Context())
		var others sync.WaitGroup // Their calls show the cell's usual round trip.
		defer others.Wait()
		others.Go(func() { new(callerLoop).offer(t, table, healthy, 1, 5*time.Second) })
		time.Sleep(2 * time.Second)

		f.with("north", func(c *fleetCell) { c.silent = true })
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		startBurst(ctx, table, rightKey, crowdedClient)
		f.delayKey(slow, 2*lateAfter)
		want(t, "calls that failed", failures(t, offerKey(t, table, slow, 1, 2*time.Second)), 0)
	})
}

func TestARangeThatWasBrieflySlowIsNotRefusedForAnotherRangesOverload(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		const capacity = 30 // In a millisecond.
		f.setRoutes(testRoute(2, 1, 0, half-1, "abc", "a", 1), testRoute(3, 1, half, end, "abc", "b", 1))
		table := f.settledTable(Config{Timeout: 2 * time.Second})
		f.queueAt(capacity)
		var overload sync.WaitGroup
		defer overload.Wait()
		overload.Go(func() { new(callerLoop).offer(t, table, leftKey, 2*capacity, 3*time.Second) })

		f.with("b", func(n *fakeNode) { n.commandTime = 2 * time.Millisecond })
		time.AfterFunc(500*time.Millisecond, func() { f.with("b", func(n *fakeNode) { n.commandTime = 0 }) })
		want(t, "calls that failed", failures(t, offerKey(t, table, rightKey, 1, 3*time.Second)), 0)
	})
}

func TestTheRangesOfOneSlowNodeTogetherKeepOnlyWhatItCanAnswerInTime(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		const capacity = 60 // In a millisecond.
		f.setRoutes(testRoute(2, 1, 0, half-1, "abc", "a", 1), testRoute(3, 1, half, end, "abc", "a", 1))
		table := f.settledTable(Config{Timeout: time.Second})
		f.queueAt(capacity)
		var callers sync.WaitGroup
		var calls [2][]offered
		for i, key := range []string{leftKey, rightKey} {
			callers.Go(func() { calls[i] = offerKey(t, table, key, capacity, 2*time.Second) })
		}
		callers.Wait()
		wantAtMost(t, "pending calls", table.router.pendingCalls.Load(), capacity*1000*3/4)
		for _, calls := range calls {
			want(t, "some calls were refused", failures(t, calls) > 0, true) // And none timed out.
		}

		f.elect("b")
		time.Sleep(2 * time.Second)
		want(t, "calls that failed under the next leader", failures(t, offerKey(t, table, leftKey, 2*capacity, 300*time.Millisecond)), 0)
		want(t, "pending calls in the end", table.router.pendingCalls.Load(), 0)
	})
}

// The calls are too few for a forecast to refuse any. Without a window, the queue would grow until no answer came in time.
func TestCallsThatTimeOutBehindAStandingQueueShrinkTheWindow(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.settledTable(Config{Timeout: time.Second})
		var busyUntil time.Time
		f.script("a", func(_ kv.Command, run func() *kv.Result) *kv.Result { // It answers one call a millisecond.
			busyUntil = later(busyUntil, time.Now()).Add(time.Millisecond)
			f.nodes["a"].latency = time.Until(busyUntil)
			return run()
		})
		new(callerLoop).offer(t, table, "k", 3, 10*time.Second)
		var late callerLoop
		late.offer(t, table, "k", 3, 10*time.Second)
		f.with("a", func(n *fakeNode) { wantAtMost(t, "the node's queue", n.latency, 5*time.Second) })
		want(t, "a tenth of the capacity was used", late.succeeded.Load() >= 1000, true)
	})
}

// Sending less would make no answer quicker.
func TestCallsTooHastyForASlowRangeFailNoPatientOnes(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		const perMs, lasts = 5, 6 * time.Second
		table := f.settledTable(Config{Timeout: time.Second})
		var others sync.WaitGroup
		defer others.Wait()
		others.Go(func() {
			for range lasts / time.Millisecond {
				table.router.nodes.cells[1].roundTrip.observe(time.Millisecond, time.Now()) // As reads of another range would.
				ctx, cancel := context.WithTimeout(t.Context(), 250*time.Millisecond)
				time.AfterFunc(time.Second, cancel)
				startBurst(ctx, table, "hasty", perMs)
				time.Sleep(time.Millisecond)
			}
		})
		time.AfterFunc(time.Second, func() { f.with("a", func(n *fakeNode) { n.latency = 420 * time.Millisecond }) })
		want(t, "patient calls that failed", failures(t, offer(t, table, perMs, lasts)), 0)
	})
}

// The callers that a stall has piled up slow their own process for a moment. Refusing them would only add their retries.
func TestAStallFailsNoCallOfASteadyLoadThoughItsFirstAnswersAreSlow(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		const perMs = 80
		table := f.settledTable(Config{Timeout: time.Second})
		var busyUntil time.Time
		began := time.Now()
		f.script("a", func(_ kv.Command, run func() *kv.Result) *kv.Result {
			busyUntil = later(busyUntil, time.Now())
			switch at := busyUntil.Sub(began); {
			case at < time.Second || at > 1600*time.Millisecond:
				busyUntil = busyUntil.Add(time.Millisecond / (2 * perMs))
			case at < 1280*time.Millisecond:
				busyUntil = began.Add(1280 * time.Millisecond)
			default:
				busyUntil = busyUntil.Add(3 * time.Millisecond / perMs)
			}
			f.nodes["a"].latency = time.Until(busyUntil)
			return run()
		})
		want(t, "calls that failed", failures(t, offer(t, table, perMs, 2500*time.Millisecond)), 0)
	})
}
