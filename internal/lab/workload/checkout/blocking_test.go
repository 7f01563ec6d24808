package checkout

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
)

// A callableStore gives a store the blocking call that real clients have.
type callableStore struct {
	*store
	otherClients atomic.Int64 // How often any client but the first was asked for.
}

func (s *callableStore) Client(n int) Client {
	if n > 0 {
		s.otherClients.Add(1)
	}
	return s
}

func (s *callableStore) Call(ctx context.Context, r *Request) Answer {
	answered := make(chan Answer, 1)
	sent := *r // The store may serve it after the call has ended.
	sent.Key = slices.Clone(r.Key)
	sent.Value = slices.Clone(r.Value)
	sent.Done = func(a Answer) { answered <- a }
	s.Send(ctx, &sent)
	select {
	case answer := <-answered:
		return answer
	case <-ctx.Done():
		return Answer{Outcome: Unknown, Err: ctx.Err(), Code: "timeout"}
	}
}

func blockingConfig() Config {
	cfg := testConfig()
	cfg.Mode = Blocking
	return cfg
}

func isSaleWrite(r *Request) bool { return isAdd(r) || isOrder(r) }

func TestBlockingModeSharesOneClient(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := &callableStore{store: newStore()}
		cfg := blockingConfig()
		cfg.Rate = ratePerLane + 1
		cfg.Duration = 300 * time.Millisecond
		r := mustRun(t, s, cfg)
		mustBeCorrect(t, r)
		if !r.Held || r.CallerErrors != 0 || r.FinalFailures != 0 || r.Mode != Blocking {
			t.Errorf("got:\n%v", r)
		}
		if n := s.otherClients.Load(); n != 0 {
			t.Errorf("other clients were asked for %d times", n)
		}
		if n := s.ids.Load(); n > 1 {
			t.Errorf("the client made %d request IDs, but callers should bring their own", n)
		}
	})
}

func TestBlockingModeNeedsABlockingClient(t *testing.T) {
	if _, err := Run(t.Context(), newStore(), blockingConfig()); !errors.Is(err, ErrBadConfig) {
		t.Errorf("got %v", err)
	}
}

func TestEitherModeUsesEitherKindOfID(t *testing.T) {
	for _, c := range []struct {
		mode        Mode
		asked, want IDs
	}{{Async, "", DatedIDs}, {Async, OwnIDs, OwnIDs}, {Blocking, "", OwnIDs}, {Blocking, DatedIDs, DatedIDs}} {
		bubble.Test(t, func(t *testing.T) {
			s, cfg := &callableStore{store: newStore()}, blockingConfig()
			cfg.Mode, cfg.IDs = c.mode, c.asked
			r := mustRun(t, s, cfg)
			mustBeCorrect(t, r)
			if dated := int64(s.ids.Load()) >= r.Counts.Writes; r.IDs != c.want || dated != (c.want == DatedIDs) {
				t.Errorf("%+v: the client made %d ids in:\n%v", c, s.ids.Load(), r)
			}
		})
	}
}

func TestErrorsThatARetryHidesAreStillReported(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := &callableStore{store: newStore()}
		refusedIDs := map[string]bool{}
		s.bend(1, isSaleWrite, func(r *Request) Answer {
			if refusedIDs[r.ID] {
				return s.apply(r)
			}
			refusedIDs[r.ID] = true
			return Answer{Outcome: Refused, Code: "overloaded", By: []string{"fleet", "client"}[len(refusedIDs)%2]}
		})
		r := mustRun(t, s, blockingConfig())
		mustBeCorrect(t, r)
		if n := int64(len(refusedIDs)); !maps.Equal(r.RefusedBy, map[string]int64{"fleet": n / 2, "client": n - n/2}) {
			t.Errorf("%d were refused, by %v", n, r.RefusedBy)
		}
		want := map[string]int64{"refused/overloaded": int64(len(refusedIDs))}
		if r.Held || r.FinalFailures != 0 || !maps.Equal(r.ErrorsByKind, want) {
			t.Errorf("want %v in:\n%v", want, r)
		}
		near(t, "write latency", r.P50Ms, millis(2*storeLatency+RetryPause), 1)
		near(t, "time to an error", r.ErrorLatency.P99Ms, millis(storeLatency), 0.1)
		var inTimeline int64
		for _, sample := range r.Timeline {
			inTimeline += sample.CallerErrors
		}
		if inTimeline != r.CallerErrors || r.CallerErrors != int64(len(refusedIDs)) {
			t.Errorf("%d writes were refused; the report has %d errors, and the timeline %d",
				len(refusedIDs), r.CallerErrors, inTimeline)
		}
	})
}

func TestCallersGiveUpAfterTheirRetries(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := &callableStore{store: newStore()}
		attempts := map[string]int{}
		s.bend(1, isOrder, func(r *Request) Answer {
			attempts[r.ID]++
			return Answer{Outcome: Refused}
		})
		cfg := blockingConfig()
		cfg.Retries = 2
		r := mustRun(t, s, cfg)
		if orders := int64(len(attempts)); !r.Correct || r.FinalFailures != orders || r.CallerErrors != orders {
			t.Errorf("%d orders were refused, and the report is:\n%v", orders, r)
		}
		for id, count := range attempts {
			if count != 3 {
				t.Fatalf("order %s was sent %d times", id, count)
			}
		}
	})
}

func TestEachCallHasItsOwnDeadline(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := &callableStore{store: newStore()}
		from := time.Now().Add(time.Second)
		until := from.Add(500 * time.Millisecond)
		s.delay = func(*Request) time.Duration {
			if time.Now().After(from) {
				return max(time.Until(until), storeLatency)
			}
			return storeLatency
		}
		cfg := blockingConfig()
		cfg.Deadline = 400 * time.Millisecond
		r := mustRun(t, s, cfg)
		mustBeCorrect(t, r)
		if r.ErrorsByKind["unknown/timeout"] == 0 || r.FinalFailures != 0 || r.Counts.Writes != s.applied-1 {
			t.Errorf("the store applied %d writes, and the report is:\n%v", s.applied-1, r)
		}
		near(t, "the shortest wait for an error", r.Latencies.Error.Ms(1), 400, 5)
		near(t, "the longest", r.ErrorLatency.MaxMs, 400, 5)
		near(t, "longest stall", r.LongestStallMs, 500, 5)
		if lines := strings.Count(r.TimelineTable(), "\n"); lines != len(r.Timeline)+1 {
			t.Errorf("the table of %d samples has %d lines", len(r.Timeline), lines)
		}
	})
}

func TestBlockingModeChecksAnswers(t *testing.T) {
	for want, plant := range map[Check]func(*store){
		RetryDiffered:     func(s *store) { s.bend(1, isAdd, s.execute) },
		RefusalApplied:    func(s *store) { s.bend(2, isOrder, s.applyAnd(Refused)) },
		StockNotConserved: func(s *store) { s.bend(2, isTake, s.applyAnd(Refused)) },
		StockWrong:        func(s *store) { plantStaleReads(s, 50*time.Millisecond) },
	} {
		bubble.Test(t, func(t *testing.T) {
			s := &callableStore{store: newStore()}
			plant(s.store)
			if r := mustRun(t, s, blockingConfig()); !slices.Contains(checksFailed(r), want) {
				t.Errorf("want %s in:\n%v", want, r)
			}
		})
	}
}
