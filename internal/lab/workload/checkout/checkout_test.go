package checkout

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
)

func testConfig() Config {
	cfg := DefaultConfig()
	cfg.Run, cfg.Seed = "test", 7
	cfg.Rate, cfg.Duration, cfg.Items = 2000, 3*time.Second, 500
	cfg.FlashShare, cfg.Duplicates, cfg.Patience = 0.1, 0.05, 5*time.Second
	return cfg
}

func mustRun(t *testing.T, target Target, cfg Config) *Result {
	t.Helper()
	r, err := Run(t.Context(), target, cfg)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func mustBeCorrect(t *testing.T, r *Result) {
	t.Helper()
	if !r.Correct || r.Books.Orders == 0 || r.Books.Sold+r.Books.Left != r.Books.Loaded {
		t.Fatalf("books %+v of:\n%v", r.Books, r)
	}
}

func near(t *testing.T, name string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > tolerance {
		t.Errorf("%s = %g, want %g ± %g", name, got, want, tolerance)
	}
}

func checksFailed(r *Result) (checks []Check) {
	for _, f := range r.Findings {
		checks = append(checks, f.Check)
	}
	return checks
}

// onStage calls do when a stage begins.
func onStage(cfg *Config, stage Stage, do func()) {
	cfg.OnProgress = func(p Progress) {
		if p.Stage == stage && p.Elapsed == 0 {
			do()
		}
	}
}

func TestRightStore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, cfg := newStore(), testConfig()
		var seconds []Sample
		cfg.OnProgress = func(p Progress) {
			if p.Elapsed > 0 {
				seconds = append(seconds, p.Second)
			}
		}
		r := mustRun(t, s, cfg)
		mustBeCorrect(t, r)

		c := r.Counts
		if !r.Held || c.SoldOut == 0 || c.Releases == 0 || c.Duplicates == 0 || c.Orders != r.Books.Orders {
			t.Errorf("held %v with %+v", r.Held, c)
		}
		if marks := int64(1); c.Writes != s.applied-marks || c.Reads != c.Writes+c.SoldOut {
			t.Errorf("counted %+v, but the store applied %d writes", c, s.applied-marks)
		}
		if left := s.values["test/item/500"]; left != "0" {
			t.Errorf("the flash item has %s left", left)
		}
		near(t, "writes/s", r.WritesPerS, cfg.Rate, 100)
		near(t, "p99", r.P99Ms, 2, 0.03)
		near(t, "checkout p99", r.CheckoutP99Ms, 4, 0.05)
		near(t, "longest stall", r.LongestStallMs, 2, 1)
		near(t, "writes per core-second", r.WritesPerCoreS, r.WritesPerS/storeCores, 1)
		if len(seconds) != 3 || len(r.Timeline) < 30 || len(r.Ranges) != storeRanges {
			t.Fatalf("%d seconds, %d ticks, %d ranges", len(seconds), len(r.Timeline), len(r.Ranges))
		}
		near(t, "writes in the first second", seconds[0].WritesPerS, cfg.Rate, 150)
	})
}

func TestStandbyIsMeasuredAndChecked(t *testing.T) {
	const wait = 150 * time.Millisecond
	// The standby has no order, which is honest only if its lag is long.
	for remoteLag, want := range map[time.Duration][]Check{2 * time.Second: nil, LagUnknown: nil, wait: {LagUnderstated}} {
		bubble.Test(t, func(t *testing.T) {
			s, cfg := newStore(), testConfig()
			cfg.WaitRemote, cfg.RemoteReads = 0.5, 0.5
			s.delay = func(r *Request) time.Duration {
				return map[bool]time.Duration{false: storeLatency, true: wait}[r.WaitRemote]
			}
			s.serve = func(r *Request) Answer {
				if r.Remote {
					return Answer{Outcome: Declined, Lag: remoteLag}
				}
				answer := s.apply(r)
				answer.Lag = 100 * time.Millisecond
				return answer
			}
			r := mustRun(t, s, cfg)
			if !slices.Equal(checksFailed(r), want) || !r.Held || r.Lag.Count != r.Counts.Writes {
				t.Fatalf("with a lag of %v:\n%v", remoteLag, r)
			}
			half := float64(r.Counts.Orders) / 2
			near(t, "orders that waited", float64(r.Waited.Count), half, half/10)
			near(t, "remote reads", float64(r.RemoteLag.Count), half, half/10)
			near(t, "their lag", r.RemoteLag.P50Ms/float64(remoteLag.Milliseconds()), 1, 0.01)
			near(t, "lag", r.Lag.P99Ms, 100, 1)
			near(t, "wait", r.Waited.P50Ms, 150, 2)
			near(t, "p99", r.P99Ms, 2, 0.03)
			near(t, "longest stall", r.LongestStallMs, 2, 1)
		})
	}
}

// A store may refuse, and lose requests and answers, and still be right.
func TestUnreliableStoreIsCorrect(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newStore()
		s.delay = func(*Request) time.Duration { return time.Duration(s.dice.Int64N(int64(50 * time.Millisecond))) }
		s.bend(8, anything, fail(Refused))
		s.bend(8, anything, fail(Unknown))
		s.bend(8, anything, s.applyAnd(Unknown))
		cfg := testConfig()
		cfg.Rate, cfg.Duration = ratePerLane+1, 300*time.Millisecond
		r := mustRun(t, s, cfg)
		mustBeCorrect(t, r)
		if c := r.Counts; r.Held || c.Refused == 0 || c.Unknown == 0 || c.LostReads == 0 || c.Writes != s.applied-1 {
			t.Errorf("held %v with %+v; the store applied %d", r.Held, c, s.applied-1)
		}
	})
}

func TestEveryCheckCanFail(t *testing.T) {
	for name, bug := range map[string]struct {
		plant func(*store)
		want  Check
	}{
		"forgets retry records": {func(s *store) { s.bend(1, isAdd, s.execute) }, RetryDiffered},
		"runs an order's retry": {func(s *store) { s.bend(1, isOrder, s.execute) }, RetryDiffered},
		"rejects a valid take":  {func(s *store) { s.bend(500, isTake, fail(Invalid)) }, RequestRejected},
		"applies a refused order": {
			func(s *store) { s.bend(100, isOrder, s.applyAnd(Refused)) }, RefusalApplied,
		},
		"applies a refused take": {
			func(s *store) { s.bend(500, isTake, s.applyAnd(Refused)) }, StockNotConserved,
		},
		"applies a refused release": {
			func(s *store) { s.bend(20, isRelease, s.applyAnd(Refused)) }, StockNotConserved,
		},
		"applies an unknown take twice": {func(s *store) {
			s.bend(500, isTake, func(r *Request) Answer { s.execute(r); return Answer{Outcome: Unknown} })
		}, StockNotConserved},
		"loses an acknowledged take": {func(s *store) {
			s.bend(500, isTake, func(r *Request) Answer { defer s.setStock(r.Key, s.stock(r.Key)); return s.apply(r) })
		}, StockNotConserved},
		"loses an acknowledged order": {func(s *store) {
			s.bend(100, isOrder, func(r *Request) Answer { defer delete(s.values, string(r.Key)); return s.apply(r) })
		}, OrderLost},
		"damages an order": {func(s *store) {
			s.bend(100, isOrder, func(r *Request) Answer {
				defer s.set(r.Key, string(r.Value[:len(r.Value)-3])+`!"}`)
				return s.apply(r)
			})
		}, OrderDamaged},
		"oversells": {func(s *store) {
			s.bend(1, isTake, func(r *Request) Answer { return s.setStock(r.Key, s.stock(r.Key)+r.By) })
		}, StockNegative},
		"calls an item sold out that is not": {func(s *store) {
			s.bend(500, isTake, func(*Request) Answer { return Answer{Outcome: Declined, Value: []byte("0")} })
		}, StockWrong},
		"declines with stock to spare": {func(s *store) {
			s.bend(500, isTake, func(r *Request) Answer { return Answer{Outcome: Declined, Value: []byte(s.values[string(r.Key)])} })
		}, StockWrong},
		"reads stock from 50 ms ago": {func(s *store) { plantStaleReads(s, 50*time.Millisecond) }, StockWrong},
		"reads stock that was never taken": {func(s *store) {
			s.bend(500, isStockRead, func(*Request) Answer { return Answer{Outcome: OK, Value: []byte("999000000")} })
		}, StockWrong},
		"cannot find an item": {func(s *store) { s.bend(500, isStockRead, fail(Declined)) }, StockWrong},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				s := newStore()
				bug.plant(s)
				if r := mustRun(t, s, testConfig()); r.Correct || !slices.Contains(checksFailed(r), bug.want) {
					t.Errorf("want %s in:\n%v", bug.want, r)
				}
			})
		})
	}
}

func plantStaleReads(s *store, age time.Duration) {
	type cached struct {
		Answer
		at time.Time
	}
	cache := map[string]cached{}
	s.bend(1, isStockRead, func(r *Request) Answer {
		if time.Since(cache[string(r.Key)].at) > age {
			cache[string(r.Key)] = cached{s.execute(r), time.Now()}
		}
		return cache[string(r.Key)].Answer
	})
}

func TestAuditReadsEveryOrder(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, cfg := newStore(), testConfig()
		onStage(&cfg, Auditing, func() {
			for key := range s.values {
				if strings.Contains(key, "/order/") {
					delete(s.values, key)
					return
				}
			}
		})
		r := mustRun(t, s, cfg)
		if !slices.Contains(checksFailed(r), OrderLost) || r.Books.Orders != r.Counts.Orders-1 {
			t.Errorf("one order vanished, and the report is:\n%v", r)
		}
	})
}

func TestStallOfOneRange(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, cfg := newStore(), testConfig()
		from := time.Now().Add(time.Second)
		until := from.Add(400 * time.Millisecond)
		s.delay = func(r *Request) time.Duration {
			if s.RangeOf(r.Key) == 2 && time.Now().After(from) {
				return max(time.Until(until), storeLatency)
			}
			return storeLatency
		}
		r := mustRun(t, s, cfg)
		mustBeCorrect(t, r)
		if len(r.Stalls) != 1 || r.Stalls[0] != r.Ranges[0] || r.Stalls[0].Range != 2 || r.Held {
			t.Fatalf("stalls %v, ranges %v, held %v", r.Stalls, r.Ranges, r.Held)
		}
		near(t, "longest stall", r.LongestStallMs, 395, 6)
		near(t, "its start", millis(r.Stalls[0].Start.Sub(from)), 5, 6)
		near(t, "the next longest", r.Ranges[1].Ms, 2, 1)
		if r.P99Ms < 200 {
			t.Errorf("p99 = %g ms: the requests that fell due in the stall were left out", r.P99Ms)
		}
	})
}

// A redrawnStore has no range 2 for a time, in which that range's keys are in range 1.
type redrawnStore struct {
	*store
	from, until time.Time
}

func (s redrawnStore) HasRange(id uint64) bool {
	return id != 2 || time.Now().Before(s.from) || !time.Now().Before(s.until)
}

func (s redrawnStore) RangeOf(key []byte) uint64 {
	if id := s.store.RangeOf(key); s.HasRange(id) {
		return id
	}
	return 1
}

// Each cell cuts a span into ranges by itself, so a range can vanish in a failover and be back after a later move.
func TestARangeDoesNotStallWhileItDoesNotExist(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const outage, absence = 200 * time.Millisecond, 2 * time.Second
		cfg := testConfig()
		cfg.Duration = 2 * absence
		from := time.Now().Add(time.Second)
		s := redrawnStore{newStore(), from, from.Add(absence)}
		s.bend(1, func(r *Request) bool {
			left := time.Until(from)
			return s.store.RangeOf(r.Key) == 2 && -storeLatency < left && left < outage
		}, fail(Refused))
		near(t, "longest stall", mustRun(t, s, cfg).LongestStallMs, millis(outage), 20)
	})
}

func TestQuietRangesDoNotStall(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cfg := testConfig()
		cfg.Rate, cfg.Duration = 2, time.Minute
		near(t, "longest stall", mustRun(t, newStore(), cfg).LongestStallMs, 2, 1)
	})
}

// A target that blocks the generator must not slow the schedule down.
type blocking struct {
	*store
	from, until time.Time
}

func (b blocking) Client(int) Client { return b }

func (b blocking) Send(ctx context.Context, r *Request) {
	if time.Now().After(b.from) {
		time.Sleep(time.Until(b.until))
	}
	b.store.Send(ctx, r)
}

func TestLatencyCountsFromWhenDue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		from := time.Now().Add(time.Second)
		r := mustRun(t, blocking{newStore(), from, from.Add(time.Second)}, testConfig())
		near(t, "p99", r.P99Ms, 960, 40)
		near(t, "late p99", r.LateP99Ms, 960, 40)
		near(t, "writes/s", r.WritesPerS, 2000, 100)
	})
}

func TestRunEndsWhenTheStoreDoes(t *testing.T) {
	for name, breakDown := range map[string]func(*store){
		"silent":   func(s *store) { s.delay = func(*Request) time.Duration { return 1000 * time.Hour } },
		"unknown":  func(s *store) { s.bend(1, anything, fail(Unknown)) },
		"refusing": func(s *store) { s.bend(1, anything, fail(Refused)) },
		"crawling": func(s *store) { s.limit(3) },
	} {
		for _, stage := range []Stage{Loading, Selling, Auditing} {
			t.Run(name+" from "+string(stage), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					s, cfg, start := newStore(), testConfig(), time.Now()
					cfg.Rate, cfg.Items, cfg.Patience, cfg.MaxBacklog = 200, 40, time.Second, 50
					onStage(&cfg, stage, func() { s.mu.Lock(); breakDown(s); s.mu.Unlock() })
					r, err := Run(t.Context(), s, cfg)
					if stage == Loading && !errors.Is(err, ErrNoAnswer) ||
						stage != Loading && (err != nil || !slices.Equal(checksFailed(r), []Check{Unverified})) {
						t.Errorf("error %v with result %v", err, r)
					}
					if took := time.Since(start); took > cfg.Duration+3*cfg.Patience {
						t.Errorf("the run took %v", took)
					}
				})
			})
		}
	}
}

func TestBacklogIsBounded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, cfg := newStore(), testConfig()
		cfg.MaxBacklog = 200
		s.limit(1000)
		r := mustRun(t, s, cfg)
		mustBeCorrect(t, r)
		if r.Held || r.Counts.Dropped == 0 || r.WritesPerS > 550 {
			t.Errorf("a store of 500 writes/s gave:\n%v", r)
		}
		for _, sample := range r.Timeline {
			if sample.Backlog > 2*cfg.MaxBacklog {
				t.Fatalf("the backlog reached %d", sample.Backlog)
			}
		}
	})
}

func TestStopEndsTheLoadAndChecksTheBooks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cfg, stop := testConfig(), make(chan struct{})
		cfg.Duration, cfg.Stop = time.Hour, stop
		onStage(&cfg, Selling, func() { time.AfterFunc(1250*time.Millisecond, func() { close(stop) }) })
		r := mustRun(t, newStore(), cfg)
		mustBeCorrect(t, r)
		near(t, "duration", r.DurationS, 1.25, 0.01)
		near(t, "writes/s", r.WritesPerS, cfg.Rate, 150)
	})
}

func TestRunNeedsNewData(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, cfg := newStore(), testConfig()
		cfg.Duration = time.Second
		mustRun(t, s, cfg)
		if _, err := Run(t.Context(), s, cfg); !errors.Is(err, ErrBadConfig) {
			t.Errorf("a second run of one name: %v", err)
		}
		cfg.Run = ""
		mustBeCorrect(t, mustRun(t, s, cfg))
	})
}
