package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

const told = 25 * time.Millisecond

var refusal = kv.Result{Code: kv.Overloaded, RetryAfter: told}

// admitting runs so many commands a millisecond, and refuses the rest.
func admitting(perMs int) func(kv.Command, func() *kv.Result) *kv.Result {
	room, refill := 0, time.Time{}
	return func(_ kv.Command, run func() *kv.Result) *kv.Result {
		if time.Since(refill) >= time.Millisecond {
			room, refill = perMs, time.Now()
		}
		if room--; room < 0 {
			return new(refusal)
		}
		return run()
	}
}

// settledTable returns a table whose leader is no longer new.
func (f *fakeCell) settledTable(cfg Config) *Table {
	table := f.table(cfg)
	startBurst(f.t.Context(), table, "warm", 1).mustSucceed(f.t)
	time.Sleep(2 * time.Second)
	return table
}

type offered struct {
	done chan struct{}
	took time.Duration
	err  error
}

// offer starts so many requests each millisecond, whatever becomes of them.
func offer(t *testing.T, table *Table, perMs int, d time.Duration) []offered {
	return offerKey(t, table, "k", perMs, d)
}

func offerKey(t *testing.T, table *Table, key string, perMs int, d time.Duration) []offered {
	calls := make([]offered, perMs*int(d/time.Millisecond))
	for i := range calls {
		call, began := &calls[i], time.Now()
		call.done = make(chan struct{})
		table.Start(t.Context(), []Op{Add(key, 1)}, nil, func(_ Result, err error) {
			call.took, call.err = time.Since(began), err
			close(call.done)
		})
		if (i+1)%perMs == 0 {
			time.Sleep(time.Millisecond)
		}
	}
	return calls
}

func failures(t *testing.T, calls []offered) (failed int) {
	for i := range calls {
		if <-calls[i].done; calls[i].err != nil {
			wantError(t, calls[i].err, ErrRefused, "overloaded")
			failed++
		}
	}
	return failed
}

func TestOverloadIsNotMadeWorseAndIsSoonRefusedAtOnce(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.settledTable(Config{Timeout: interactiveTimeout})
		f.script("a", admitting(4))
		calls := offer(t, table, 20, 1500*time.Millisecond)
		wantAtMost(t, "commands sent", len(f.node("a").commands), len(calls)/3)
		failed := failures(t, calls)
		want(t, "adds applied", f.counter("k"), int64(len(calls)-failed))
		for i := range calls[20_000:] {
			want(t, "the time that a late call took", calls[20_000+i].took, 0)
		}

		failures(t, offer(t, table, 3, time.Second))
		f.script("a", inTurn(kv.Overloaded))
		_, err := table.Add(t.Context(), "k", 1)
		want(t, "once the overload is over, the error", err, nil)
	})
}

func TestAnOverloadFailsNoCallThatHasTimeToWait(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.settledTable(Config{Timeout: time.Hour})
		f.script("a", admitting(4))
		calls := offer(t, table, 20, 1500*time.Millisecond)
		wantAtMost(t, "commands sent during the overload", len(f.node("a").commands), len(calls)/3)
		want(t, "calls that failed", failures(t, calls), 0)
		want(t, "adds applied", f.counter("k"), int64(len(calls)))
	})
}

// A leader that has died leaves every write in doubt. Those must go on, but not all at once.
func TestRepeatsInDoubtWaitForPlacesToo(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		const backlog = 20_000
		table := f.settledTable(Config{})
		f.script("a", func(kv.Command, func() *kv.Result) *kv.Result { return nil })
		f.script("b", admitting(0))
		writes := startBurst(t.Context(), table, "k", backlog)
		time.Sleep(100 * time.Millisecond)
		f.elect("b")
		time.Sleep(2 * time.Second)
		sent := len(f.node("b").commands)
		time.Sleep(2 * time.Second)
		wantAtMost(t, "attempts in the third and fourth seconds", len(f.node("b").commands)-sent, backlog/10)

		f.script("b", nil)
		writes.mustSucceed(t)
	})
}

func TestRunningOutOfTimeInLineEndsTheWaiting(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.settledTable(Config{Timeout: 3 * time.Second})
		f.script("a", admitting(0))
		calls := offer(t, table, 1, 5*time.Second)
		want(t, "requests that failed", failures(t, calls), len(calls))
		want(t, "the time that the last took", calls[len(calls)-1].took, 0)
	})
}

func TestHastyCallersDoNotFailABulkLoad(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.settledTable(Config{})
		f.script("a", admitting(10))
		ctx, cancel := context.WithTimeout(t.Context(), interactiveTimeout)
		defer cancel()
		hasty := startBurst(ctx, table, "k", 3000)
		startBurst(t.Context(), table, "k", 3000).mustSucceed(t)
		hasty.mustSucceed(t)
	})
}

func TestCallsThatOverloadARangeForGoodDoNotFailABulkLoad(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.settledTable(Config{Timeout: time.Second})
		f.script("a", admitting(20))
		var checkouts sync.WaitGroup
		defer checkouts.Wait()
		checkouts.Go(func() { new(callerLoop).offer(t, table, "k", 40, 6*time.Second) })
		time.Sleep(time.Second)
		for range 2 {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			startBurst(ctx, table, "k", 5000).mustSucceed(t)
			cancel()
		}
	})
}

func TestCallersWhoWaitTheirTurnAreNeverFailed(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.settledTable(Config{})
		f.script("a", admitting(5))
		var callers sync.WaitGroup
		for range 4000 {
			callers.Go(func() {
				for range 3 {
					if _, err := table.Add(t.Context(), "k", 1); err != nil {
						t.Error(err)
					}
				}
			})
		}
		callers.Wait()
	})
}

func TestTheBacklogOfALeaderChangeFailsNoCall(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.settledTable(Config{})
		f.script("b", admitting(240))
		f.pause("a")
		time.AfterFunc(200*time.Millisecond, func() { f.elect("b") })
		failed := failures(t, offer(t, table, 80, 300*time.Millisecond))
		want(t, "requests that failed", failed, 0)
		if sent := len(f.node("b").commands); sent <= 24_000+10_000 {
			t.Errorf("the new leader refused nothing: it was sent %d", sent)
		}
	})
}

func TestRetriesWaitAsTheyWereToldAndComeApart(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.settledTable(Config{})
		began, retried, refused := time.Now(), map[time.Duration]bool{}, map[kv.RequestID]bool{}
		f.script("a", func(cmd kv.Command, run func() *kv.Result) *kv.Result {
			if time.Since(began) == 0 {
				refused[cmd.ID] = true
				return new(refusal)
			}
			if !refused[cmd.ID] { // It waited for a place, and this is its first attempt.
				return run()
			}
			if retried[time.Since(began)] = true; time.Since(began) < told || time.Since(began) > 2*told+retryGranularity {
				t.Errorf("a retry came after %v", time.Since(began))
			}
			return run()
		})
		startBurst(t.Context(), table, "k", 100).mustSucceed(t)
		if len(retried) < 4 {
			t.Errorf("the retries came at only %d moments", len(retried))
		}
	})
}

func TestAHotKeyHoldsUpNoneOfItsNeighbors(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.settledTable(Config{})
		f.script("a", func(cmd kv.Command, run func() *kv.Result) *kv.Result {
			if string(cmd.Ops[0].Key) == "k" {
				return new(refusal)
			}
			return run()
		})
		startBurst(t.Context(), table, "k", 100)
		time.Sleep(time.Millisecond)
		began := time.Now()
		startBurst(t.Context(), table, "neighbor", 100).mustSucceed(t)
		want(t, "time taken", time.Since(began), 0)
	})
}

func TestACallThatCannotWaitIsToldWhenToComeBack(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.settledTable(Config{})
		f.script("a", admitting(0))
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), told-1)
		defer cancel()
		_, err := table.Add(ctx, "k", 1)
		want(t, "time to retry", wantError(t, err, ErrRefused, "overloaded").RetryAfter, told)
		want(t, "time taken", time.Since(began), 0)
	})
}

func TestANodeThatRefusesEverythingHidesNoNewLeader(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.settledTable(Config{})
		f.script("a", func(kv.Command, func() *kv.Result) *kv.Result {
			return &kv.Result{Code: kv.Overloaded, RetryAfter: 5 * time.Second}
		})
		b := startBurst(t.Context(), table, "k", 10)
		time.Sleep(200 * time.Millisecond)
		f.elect("b")
		elected := time.Now()
		b.mustSucceed(t)
		wantAtMost(t, "time after the election", b.last.Sub(elected), 2*maxBackoff)
	})
}

func TestAnOverloadedNodeThatStopsReadingGetsNoLongQueue(t *testing.T) {
	for _, timeout := range []time.Duration{time.Second, 10 * time.Second} {
		t.Run(timeout.String(), func(t *testing.T) { testOverloadedNodeThatStopsReading(t, timeout) })
	}
}

func testOverloadedNodeThatStopsReading(t *testing.T, timeout time.Duration) {
	story(t, func(t *testing.T, f *fakeCell) {
		const maxUnsent = 1024
		table := f.settledTable(Config{Timeout: timeout})
		f.script("a", admitting(0))
		offer(t, table, int(200*time.Second/timeout), timeout/5)
		f.pause("a")
		var refused atomic.Int64
		for range 10 {
			for range maxUnsent {
				table.Start(t.Context(), []Op{Add("k", 1)}, nil, func(_ Result, err error) {
					if errors.Is(err, ErrRefused) {
						refused.Add(1)
					}
				})
			}
			time.Sleep(time.Millisecond)
		}
		wantAtMost(t, "requests that wait", 10*maxUnsent-refused.Load(), 3*maxUnsent)
	})
}

func TestEachAttemptSaysHowLongItsCallerWillWait(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.table(Config{})
		f.pause("a")
		time.AfterFunc(time.Second, func() { f.elect("b") })
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := table.Add(ctx, "k", 1)
		want(t, "error", err, nil)
		if got := f.node("b").commands[0].Timeout; got > 2*time.Second || got < 2*time.Second-maxPause {
			t.Errorf("with 2 s left, the new leader was given %v", got)
		}
	})
}
