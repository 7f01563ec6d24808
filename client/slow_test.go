package client

import (
	"context"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// flow starts a call every half second for a while, each with a timeout, and requires that all succeed.
func flow(t *testing.T, table *Table, length, timeout time.Duration) {
	t.Helper()
	var calls []*burst
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(500 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		calls = append(calls, startBurst(ctx, table, "k", 1))
	}
	for _, call := range calls {
		call.mustSucceed(t)
	}
}

func TestASteadyFlowSucceedsThoughEachWriteOutlastsSeveralAttempts(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.table(Config{})
		firstSeen := map[kv.RequestID]time.Time{}
		f.with("a", func(n *fakeNode) { n.latency = 2 * time.Second })
		f.script("a", func(cmd kv.Command, run func() *kv.Result) *kv.Result {
			if _, seen := firstSeen[cmd.ID]; !seen {
				firstSeen[cmd.ID] = time.Now()
			}
			if time.Since(firstSeen[cmd.ID]) < 6*time.Second {
				return &kv.Result{Code: kv.Interrupted}
			}
			return run()
		})
		flow(t, table, 30*time.Second, 8100*time.Millisecond)
		want(t, "adds applied", f.counter("k"), 60)
	})
}

func TestASlowProbeDoesNotHoldUpOtherCalls(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.table(Config{})
		f.script("a", always(kv.NoLease))
		time.AfterFunc(100*time.Millisecond, func() {
			f.with("a", func(n *fakeNode) { n.script, n.latency = nil, 8*time.Second })
		})
		flow(t, table, 10*time.Second, 9*time.Second)
	})
}
