package client

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/kv"
)

func TestOnlyABusyLinkGathers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const unanswered, share = 60, 60 / batchShare
		f := newFakeCell(t)
		table := f.settledTable(Config{})
		f.script("a", func(cmd kv.Command, run func() *kv.Result) *kv.Result {
			if string(cmd.Ops[0].Key) == "slow" {
				return nil
			}
			return run()
		})
		// trickle starts each request only when the writer has had its chance at the last.
		trickle := func(key string, n int) (frames int) {
			frames = f.node("a").frames
			for range n {
				table.Start(t.Context(), []Op{Add(key, 1)}, nil, func(Result, error) {})
				synctest.Wait()
			}
			return f.node("a").frames - frames
		}
		if frames := trickle("quick", 50); frames != 50 {
			t.Errorf("an idle link sent 50 requests in %d frames", frames)
		}

		trickle("slow", unanswered)
		time.Sleep(maxBatchDelay)
		synctest.Wait()
		if frames := trickle("quick", 3*share); frames != 3 || f.counter("quick") != 50+3*share {
			t.Errorf("a busy link sent %d requests in %d frames, want %d in 3", f.counter("quick")-50, frames, 3*share)
		}

		began := time.Now()
		if _, err := table.Add(t.Context(), "quick", 1); err != nil || time.Since(began) != maxBatchDelay {
			t.Errorf("in a lull a request took %v, with error %v", time.Since(began), err)
		}
	})
}

// A client of a large fleet is busy, though each of its connections has only a call every millisecond or two.
func TestABusyClientGathersForLongerOnItsSparseLinks(t *testing.T) {
	const calls, answerTime = 1000, 24 * time.Millisecond
	for name, c := range map[string]struct {
		elsewhere int // Calls that are pending at other nodes.
		perMs     int
		blocking  bool
		gathers   bool
	}{
		"a busy client":    {elsewhere: busyClient, perMs: 1, gathers: true},
		"a light client":   {perMs: 1},
		"a dense link":     {elsewhere: busyClient, perMs: 10},
		"blocking callers": {elsewhere: busyClient, perMs: 1, blocking: true},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, func(t *testing.T, f *fakeCell) {
				f.setRoutes(testRoute(2, 1, 0, half-1, "abc", "a", 1), testRoute(3, 1, half, end, "def", "d", 1))
				table := f.settledTable(Config{})
				f.with("a", func(n *fakeNode) { n.latency = answerTime })
				f.with("d", func(n *fakeNode) { n.latency = 5 * time.Second })
				defer startBurst(t.Context(), table, rightKey, c.elsewhere).mustSucceed(t)
				offerKey(t, table, leftKey, c.perMs, 10*answerTime)

				frames, took := f.node("a").frames, make([]time.Duration, calls)
				var callers sync.WaitGroup
				for i := range took {
					began := time.Now()
					callers.Add(1)
					done := func(_ Result, err error) {
						want(t, "error", err, nil)
						took[i] = time.Since(began)
						callers.Done()
					}
					if c.blocking {
						go func() { done(table.Txn(t.Context(), []Op{Add(leftKey, 1)})) }()
					} else {
						table.Start(t.Context(), []Op{Add(leftKey, 1)}, nil, done)
					}
					time.Sleep(time.Millisecond / time.Duration(c.perMs))
				}
				callers.Wait()
				wait := maxBatchDelay
				if c.gathers {
					wait = answerTime / 2
					wantAtMost(t, "frames", f.node("a").frames-frames, calls/7)
				}
				wantAtMost(t, "the longest time", slices.Max(took), answerTime+wait)
			})
		})
	}
}
