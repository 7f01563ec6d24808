package client

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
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

// tableThrough returns the table of a new client that reaches the cell by its own dial.
func tableThrough(t *testing.T, dial wire.DialFunc) *Table {
	c, err := New(Config{Addrs: []string{"a"}, Dial: dial, Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c.Table("default")
}

// A slowLink delivers at most a packet after each delay.
type slowLink struct {
	net.Conn
	delay time.Duration
}

func (l slowLink) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p[:min(len(p), 1500)])
	time.Sleep(l.delay)
	return n, err
}

func (f *fakeCell) tableBehindSlowLink(delay time.Duration) *Table {
	return tableThrough(f.t, func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := f.dial(ctx, addr)
		return slowLink{conn, delay}, err
	})
}

func TestAnAnswerMayTakeLongToArrive(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		f.script("a", func(kv.Command, func() *kv.Result) *kv.Result {
			return &kv.Result{Items: []kv.Item{{Found: true, Value: make([]byte, MaxValueSize)}}}
		})
		_, err := f.tableBehindSlowLink(20*time.Millisecond).Get(t.Context(), "k")
		want(t, "error", err, nil)
		want(t, "connections", f.node("a").dials, 1)
	})
}

func TestANodeIsReachedHoweverLongTheRoundTrip(t *testing.T) {
	for _, roundTrip := range []time.Duration{2001 * time.Millisecond, 2500 * time.Millisecond, 9 * time.Second} {
		story(t, func(t *testing.T, f *fakeCell) {
			start := time.Now()
			_, err := f.tableBehindSlowLink(roundTrip).Add(t.Context(), "k", 1)
			want(t, "error", err, nil)
			wantAtMost(t, "time", time.Since(start), 4*roundTrip+time.Second)
		})
	}
}

func TestAnOverdueDialDoesNotDelayTheEndOfACut(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		healed := time.Now().Add(17 * time.Second)
		table := tableThrough(t, func(ctx context.Context, addr string) (net.Conn, error) {
			if time.Now().Before(healed) {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return f.dial(ctx, addr)
		})
		_, err := table.Add(t.Context(), "k", 1)
		want(t, "error", err, nil)
		wantAtMost(t, "wait after the cut", time.Since(healed), connectTimeout+2*maxPause)
	})
}

func TestASlowDialStillReportsAWrongToken(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		f.with("a", func(n *fakeNode) { n.token = "secret" })
		table := tableThrough(t, func(ctx context.Context, addr string) (net.Conn, error) {
			time.Sleep(5 * time.Second)
			return f.dial(ctx, addr)
		})
		_, err := table.Add(t.Context(), "k", 1)
		wantError(t, err, ErrRefused, wire.RejectToken)
	})
}
