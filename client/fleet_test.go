package client

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

const far = 80 * time.Millisecond

// answeredBy returns a check that a call was answered by a cell in an epoch.
func answeredBy(t *testing.T, cell string, epoch uint64) func(Result, error) Result {
	return func(res Result, err error) Result {
		t.Helper()
		if err != nil || res.Cell != cell || res.Epoch != epoch {
			t.Fatalf("got %+v and error %v; want an answer from %s in epoch %d", res, err, cell, epoch)
		}
		return res
	}
}

func errOf(_ Result, err error) error { return err }

func TestAnyNodeOfAnyCellWillDoToStart(t *testing.T) {
	for _, seed := range []string{"east/1", "west/2", "north/3"} {
		fleetStory(t, func(t *testing.T, f *fakeFleet) {
			ctx, table := t.Context(), f.table(Config{}, seed)
			want(t, "lag", answeredBy(t, "east", 1)(table.Add(ctx, leftKey, 1)).Lag, 100*time.Millisecond)
			answeredBy(t, "north", 1)(table.Add(ctx, rightKey, 1))
			ranges, err := table.Ranges(ctx)
			want(t, "error", err, nil)
			want(t, "ranges", len(ranges), 8)
			where, err := table.Locate(ctx, rightKey)
			want(t, "error", err, nil)
			want(t, "place", fmt.Sprint(where.Cell, " ", where.Standby, " ", where.Leader), "north east north/2")
		})
	}
}

func TestEachCellIsShownItsOwnClock(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		ctx, table := t.Context(), f.table(Config{}, "east/1")
		answeredBy(t, "east", 1)(table.Add(ctx, leftKey, 1))
		answeredBy(t, "north", 1)(table.Add(ctx, rightKey, 1))
		f.with("east", func(c *fleetCell) { c.clock = 1000 })
		answeredBy(t, "east", 1)(table.Get(ctx, rightKey, Remote())) // That is north's log.
		f.with("east", func(c *fleetCell) { c.clock = 1 })
		answeredBy(t, "east", 1)(table.Add(ctx, leftKey, 1))
		answeredBy(t, "east", 1)(table.Add(ctx, keyIn(half-half/4, half-1), 1, WaitRemote()))
		want(t, "Seen", f.cell("east").commands[3].Seen, 'e')
		want(t, "its signature", f.cell("east").commands[3].SeenSignature, 'e'+1)
		want(t, "Seen in north", f.cell("north").commands[0].Seen, 0)
	})
}

// A gateway has a client for each token, and closes those that are idle. A range whose clock is behind would give the
// second write a lower version than the first, and a standby could then show it alone.
func TestWritesOfClientsThatShareWatermarksKeepTheirOrder(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		ctx, cfg := t.Context(), Config{Watermarks: new(Watermarks)}
		answeredBy(t, "east", 1)(f.table(cfg, "east/1").Add(ctx, leftKey, 1))
		second := f.table(cfg, "east/1")
		answeredBy(t, "east", 1)(second.Add(ctx, keyIn(half-half/4, half-1), 1))
		answeredBy(t, "north", 1)(second.Add(ctx, rightKey, 1))
		want(t, "Seen", f.cell("east").commands[1].Seen, 'e')
		want(t, "its signature", f.cell("east").commands[1].SeenSignature, 'e'+1)
		want(t, "Seen in north", f.cell("north").commands[0].Seen, 0)
	})
}

func TestPlannedMoveIsFollowed(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, far} {
		for _, distant := range []string{"east", "west"} {
			fleetStory(t, func(t *testing.T, f *fakeFleet) {
				f.with(distant, func(c *fleetCell) { c.roundTrip = roundTrip })
				f.with("west", func(c *fleetCell) { c.rangeSize = half / 2 })
				table := f.table(Config{}, "east/1")
				startBurst(t.Context(), table, leftKey, 1).mustSucceed(t)

				f.with("east", func(c *fleetCell) { c.refusal = kv.NotHome })
				var bursts []*burst
				for i := range 4 {
					first := half / 4 * keyspace.Position(i)
					bursts = append(bursts, startBurst(t.Context(), table, keyIn(first, first+half/4-1), 250))
				}
				time.Sleep(400 * time.Millisecond)
				f.tell(homed(0, half-1, 2, "west", "east"), "east", "west")
				moved := time.Now()
				for _, b := range bursts {
					b.mustSucceed(t)
					wantAtMost(t, "time after the move", b.last.Sub(moved), 30*time.Millisecond+2*f.cell("west").roundTrip)
				}
				t.Logf("with %s %v away, answered %v after the move", distant, roundTrip, bursts[0].last.Sub(moved))
				want(t, "commands sent to the new home", len(f.cell("west").commands), 1000)
			})
		}
	}
}

func TestFailoverIsFollowed(t *testing.T) {
	for name, fault := range map[string]func(*fleetCell){
		"silent":        func(c *fleetCell) { c.silent = true },
		"with no lease": func(c *fleetCell) { c.refusal = kv.NoLease },
	} {
		fleetStory(t, func(t *testing.T, f *fakeFleet) {
			table := f.table(Config{Timeout: time.Hour}, "east/1")
			startBurst(t.Context(), table, leftKey, 1).mustSucceed(t)
			f.with("east", fault)
			b := startBurst(t.Context(), table, leftKey, 1000)
			time.Sleep(time.Minute)
			f.tell(homed(0, half-1, 2, "west", ""), "west")
			promoted := time.Now()
			b.mustSucceed(t)
			t.Logf("home %s: found %v after the promotion, with %d questions to the standby", name, b.last.Sub(promoted), f.cell("west").locates)
			wantAtMost(t, "time after the promotion", b.last.Sub(promoted), maxSpanLookupInterval+maxPause)
			wantAtMost(t, "questions to the standby", f.cell("west").locates, 500)
			want(t, "adds applied", f.counter(leftKey), 1001)

			f.with("east", func(c *fleetCell) { c.silent = false })
			where, err := table.Locate(t.Context(), leftKey)
			want(t, "error", err, nil)
			want(t, "home, whatever the old one says", where.Cell, "west")
		})
	}
}

// An adoption raises the epoch and keeps the copy, whose ranges have gone back to earlier terms.
func TestAnAdoptedHomeIsFoundAtOnce(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		f.with("east", func(c *fleetCell) { c.beforeRestore = true })
		table := f.table(Config{}, "west/1")
		startBurst(t.Context(), table, leftKey, 1).mustSucceed(t)
		f.with("east", func(c *fleetCell) { c.beforeRestore, c.restored = false, true })
		f.tell(homed(0, half-1, 2, "east", "west"), "east", "west", "north")
		time.Sleep(10 * time.Second)
		began := time.Now()
		startBurst(t.Context(), table, leftKey, 1).mustSucceed(t)
		wantAtMost(t, "time of the first call", time.Since(began), time.Second)
	})
}

func TestSpanIsFoundWhenBothItsCellsHaveGone(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		table := f.table(Config{}, "east/1")
		answeredBy(t, "east", 1)(table.Add(t.Context(), leftKey, 1))
		f.tell(homed(0, half-1, 3, "north", ""), "north")
		f.with("east", func(c *fleetCell) { c.silent = true })
		f.with("west", func(c *fleetCell) { c.silent = true })
		answeredBy(t, "north", 3)(table.Add(t.Context(), leftKey, 1))
	})
}

func TestANewClientGoesNoFurtherBackThanItIsTold(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		table := f.table(Config{}, "east/1")
		seen := answeredBy(t, "west", 1)(table.Get(t.Context(), leftKey, Remote())).Watermark
		answeredBy(t, "west", 1)(f.table(Config{}, "east/1").Get(t.Context(), leftKey, MinWatermark(seen)))
		start := time.Now()
		wantError(t, errOf(table.Get(t.Context(), leftKey, MinWatermark(seen+1))), ErrRefused, "lag_exceeds_limit")
		answeredBy(t, "west", 1)(table.Get(t.Context(), leftKey, Remote()))
		want(t, "time for which it held up others", time.Since(start), 0)
	})
}

func TestLocateNeedsNoHomeAndHearsTheStandby(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		f.with("east", func(c *fleetCell) { c.silent = true })
		where, err := f.table(Config{}, "north/1").Locate(t.Context(), leftKey)
		want(t, "with a dead home", fmt.Sprintf("%v %s %s %q", err, where.Cell, where.Standby, where.Leader), `<nil> east west ""`)

		f.with("east", func(c *fleetCell) { c.silent = false })
		f.tell(homed(0, half-1, 2, "west", ""), "west")
		where, err = f.table(Config{}, "east/1").Locate(t.Context(), leftKey)
		want(t, "from a replaced home", fmt.Sprintf("%v %s %d %s", err, where.Cell, where.Epoch, where.Leader), "<nil> west 2 west/2")
	})
}

func TestOldHomeLeavesDoubtButGivesNoAnswer(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		table := f.table(Config{}, "east/1")
		// East's "ok" arrives once the client knows that east has been replaced.
		f.with("east", func(c *fleetCell) { c.withhold = func(kv.Command) time.Duration { return 5 * time.Second } })
		time.AfterFunc(time.Second, func() {
			f.tell(homed(0, half-1, 2, "west", ""), "west")
			f.with("west", func(c *fleetCell) { c.refusal = kv.NoQuorum })
		})
		wantError(t, errOf(table.Add(t.Context(), leftKey, 1)), ErrUnknown, "no_quorum")
		wantError(t, errOf(table.Add(t.Context(), leftKey, 1)), ErrRefused, "no_quorum")
	})
}

func TestDeadCellLeavesRoomAndTimeForTheOthers(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		f.with("east", func(c *fleetCell) { c.rangeSize = half / 64 })
		table := f.table(Config{MaxPendingBytes: 2000 * callOverhead}, "east/1")
		table.Ranges(t.Context())
		f.with("east", func(c *fleetCell) { c.silent = true })
		for i := range keyspace.Position(64) {
			startBurst(t.Context(), table, keyIn(i*(half/64), (i+1)*(half/64)-1), 2000)
		}
		start, b := time.Now(), startBurst(t.Context(), table, rightKey, 200)
		b.mustSucceed(t)
		want(t, "delay", b.last.Sub(start), 0)
	})
}

func TestQuestionsAbroadDoNotGrowWithRanges(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		f.with("east", func(c *fleetCell) { c.rangeSize = half / 64 })
		table := f.table(Config{}, "east/1")
		table.Ranges(t.Context())
		f.with("east", func(c *fleetCell) { c.silent = true })
		for i := range keyspace.Position(64) {
			startBurst(t.Context(), table, keyIn(i*(half/64), (i+1)*(half/64)-1), 1)
		}
		time.Sleep(5 * time.Second)
		questions := f.cell("west").locates + f.cell("north").locates
		t.Log("questions:", questions)
		wantAtMost(t, "questions to the other cells", questions, 120)
	})
}

func TestDistanceIsNotDoubted(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		f.with("east", func(c *fleetCell) { c.roundTrip = 150 * time.Millisecond })
		table := f.table(Config{}, "west/1")
		startBurst(t.Context(), table, leftKey, 1).mustSucceed(t)
		time.Sleep(time.Second)
		before := f.cell("east").locates + f.cell("west").locates
		for range 50 {
			startBurst(t.Context(), table, leftKey, 1).mustSucceed(t)
		}
		want(t, "questions", f.cell("east").locates+f.cell("west").locates, before)
	})
}

func TestWaitingWritesHoldUpNoOthers(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		ctx, table := t.Context(), f.table(Config{}, "east/1")
		f.with("east", func(c *fleetCell) {
			c.withhold = func(cmd kv.Command) time.Duration { return map[bool]time.Duration{true: time.Hour}[cmd.WaitRemote] }
			c.refusal = kv.Interrupted
		})
		waiting := make(chan error)
		go func() { waiting <- errOf(table.Add(ctx, leftKey, 1, WaitRemote())) }()
		time.Sleep(time.Second)
		f.with("east", func(c *fleetCell) { c.refusal = kv.OK })
		start, b := time.Now(), startBurst(ctx, table, leftKey, 100)
		b.mustSucceed(t)
		want(t, "delay", b.last.Sub(start), 0)
		wantError(t, <-waiting, ErrUnknown, codeTimeout)

		f.with("east", func(c *fleetCell) { c.withhold = nil })
		f.tell(homed(0, half-1, 1, "east", ""), "east")
		wantError(t, errOf(table.Add(ctx, leftKey, 1, WaitRemote())), ErrRefused, "no_standby")
		wantError(t, errOf(table.Get(ctx, leftKey, WaitRemote())), ErrInvalid, "bad_request")
	})
}

// A leader holds a write for its standby only so long, and then answers "interrupted".
func TestAWriteThatWaitsInVainNamesTheStandby(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		ctx, table := t.Context(), f.table(Config{}, "east/1")
		f.with("east", func(c *fleetCell) { c.refusal = kv.Interrupted })
		waited := wantError(t, errOf(table.Add(ctx, leftKey, 1, WaitRemote())), ErrUnknown, "interrupted")
		want(t, "why a waiting write failed", waited.Message, "timed out: "+reasonUnconfirmed.message)
		plain := wantError(t, errOf(table.Add(ctx, leftKey, 1)), ErrUnknown, "interrupted")
		want(t, "why a plain write failed", plain.Message, "timed out: "+usualDetail[kv.Interrupted])
	})
}

func TestRemoteReads(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		ctx, table := t.Context(), f.table(Config{}, "north/1")
		res := answeredBy(t, "west", 1)(table.Get(ctx, leftKey, MaxLag(time.Second)))
		want(t, "result", fmt.Sprint(res.Remote, res.Lag, res.Watermark), fmt.Sprint(true, 100*time.Millisecond, 'w'))

		start := time.Now()
		want(t, "why", wantError(t, errOf(table.Get(ctx, leftKey, MaxLag(time.Millisecond))), ErrRefused, "lag_exceeds_limit").Message, "it is 100ms behind")
		wantError(t, errOf(table.Get(ctx, leftKey, MaxLag(0))), ErrRefused, "lag_exceeds_limit")
		want(t, "time to refuse", time.Since(start), 0)
		wantError(t, errOf(table.Add(ctx, leftKey, 1, Remote())), ErrInvalid, "bad_request")
		f.with("west", func(c *fleetCell) { c.lag = kv.LagUnknown })
		want(t, "lag", answeredBy(t, "west", 1)(table.Get(ctx, leftKey, Remote())).Lag, LagUnknown)

		// A new standby is not read until it is as far along as the old one was.
		replaced := homed(0, half-1, 1, "east", "north")
		replaced.Revision++
		f.tell(replaced, "east", "west", "north")
		time.AfterFunc(time.Second, func() { f.with("north", func(c *fleetCell) { c.clock = 'x' }) })
		want(t, "watermark", answeredBy(t, "north", 1)(table.Get(ctx, leftKey, Remote())).Watermark, 'x')

		f.tell(homed(0, half-1, 2, "north", ""), "north")
		wantError(t, errOf(table.Get(ctx, leftKey, Remote())), ErrRefused, "no_standby")
	})
}

func TestPinnedRequestsFollowNoRedirect(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		ctx, table := t.Context(), f.table(Config{}, "north/1")
		answeredBy(t, "east", 1)(table.Add(ctx, leftKey, 1, InCell("east")))
		want(t, "remote", answeredBy(t, "west", 1)(table.Get(ctx, leftKey, Remote(), InCell("west"))).Remote, true)
		want(t, "lag at home", answeredBy(t, "east", 1)(table.Get(ctx, leftKey, Remote(), InCell("east"))).Lag, 0)
		start := time.Now()
		wantError(t, errOf(table.Add(ctx, leftKey, 1, InCell("west"))), ErrRefused, "not_home")
		wantError(t, errOf(table.Get(ctx, leftKey, InCell("west"))), ErrRefused, "not_home")
		wantError(t, errOf(table.Get(ctx, leftKey, Remote(), InCell("north"))), ErrRefused, "not_home")
		wantError(t, errOf(table.Get(ctx, leftKey, InCell("south"))), ErrInvalid, "unknown_cell")
		wantAtMost(t, "time to refuse", time.Since(start), 4*minWidenInterval)

		// The old home is asked, though the client knows better.
		f.tell(homed(0, half-1, 2, "west", ""), "west", "north")
		f.with("east", func(c *fleetCell) { c.refusal = kv.NoLease })
		answeredBy(t, "west", 2)(table.Add(ctx, leftKey, 1))
		wantError(t, errOf(table.Add(ctx, leftKey, 1, InCell("east"))), ErrRefused, "no_lease")
		answeredBy(t, "west", 2)(table.Add(ctx, leftKey, 1, InCell("west")))
		f.tell(homed(0, half-1, 2, "west", ""), "east")
		f.with("east", func(c *fleetCell) { c.withhold = func(kv.Command) time.Duration { return time.Second } }) // The news outruns the refusal.
		wantError(t, errOf(table.Add(ctx, leftKey, 1, InCell("east"))), ErrRefused, "not_home")
		want(t, "adds applied", f.counter(leftKey), 3)
	})
}

// Each add has a key of its own, so the store shows whether its outcome was true.
func TestOutcomesAreTrueAsSpansMove(t *testing.T) {
	seen := map[error]int{}
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			fleetStory(t, func(t *testing.T, f *fakeFleet) {
				random, table, epoch := rand.New(rand.NewPCG(seed, 0)), f.table(Config{}, "east/1"), uint64(1)
				cells := []string{"east", "west", "north"}
				for i, name := range cells {
					f.with(name, func(c *fleetCell) { c.rangeSize, c.roundTrip = half>>i, time.Duration(i)*far/2 })
				}
				outcomes := addDuring(t.Context(), table, random, func() {
					random.Shuffle(len(cells), func(i, j int) { cells[i], cells[j] = cells[j], cells[i] })
					f.with(cells[0], func(c *fleetCell) {
						c.silent, c.refusal = random.IntN(4) == 0, []kv.Code{kv.OK, kv.OK, kv.NoLease, kv.NotHome, kv.Lagging}[random.IntN(5)]
					})
					if random.IntN(6) == 0 {
						epoch++
						f.tell(homed(0, half-1, epoch, cells[0], cells[1]), cells[:1+random.IntN(3)]...)
					}
				})
				f.tell(homed(0, half-1, epoch+1, "west", "east"), cells...)
				for _, name := range cells {
					f.with(name, func(c *fleetCell) { c.silent = false })
				}
				var again []*burst
				for key, outcome := range outcomes {
					if n := f.counter(key); n > 1 || outcome == nil && n == 0 || outcome == ErrRefused && n == 1 {
						t.Errorf("%s ended with %v, and was applied %d times", key, outcome, n)
					}
					seen[outcome]++
					again = append(again, startBurst(t.Context(), table, key, 1))
				}
				for _, b := range again {
					b.mustSucceed(t)
				}
				synctest.Wait()
				want(t, "a cell has bytes left", slices.ContainsFunc(table.router.nodes.cells, func(c *cellState) bool { return c.bytes.Load() != 0 }), false)
			})
		})
	}
	if seen[nil] == 0 || seen[ErrRefused] == 0 || seen[ErrUnknown] == 0 || len(seen) != 3 {
		t.Errorf("the outcomes were %v; want some of each of three", seen)
	}
}

func TestARangeThatFindsNoLeaderHasNoQuorum(t *testing.T) {
	fleetStory(t, func(t *testing.T, f *fakeFleet) {
		f.with("east", func(c *fleetCell) { c.refusal = kv.Moved })
		wantError(t, errOf(f.table(Config{}, "east/1").Add(t.Context(), leftKey, 1)), ErrRefused, "no_quorum")
	})
}

// A cell that has just been upgraded signs no clocks until it has a secret, and it ignores those that it did not sign.
func TestAnUnsignedClockDoesNotDisplaceASignedOne(t *testing.T) {
	c := newCellState("east", "id")
	c.observeClock(&kv.Result{Clock: 3000})
	c.observeClock(&kv.Result{Clock: 2000, ClockSignature: 7})
	want(t, "the clock that writes carry", c.seenClock(), signedClock{2000, 7})
}
