package client

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// story runs a test against a fake cell. Its durations are in simulated time,
// so they measure the client's design and not the machine.
func story(t *testing.T, run func(*testing.T, *fakeCell)) {
	bubble.Test(t, func(t *testing.T) { run(t, newFakeCell(t)) })
}

const (
	half = keyspace.Position(1) << 63
	end  = ^keyspace.Position(0)
)

// keyIn returns a key whose position is in a run.
func keyIn(first, last keyspace.Position) string {
	for i := 0; ; i++ {
		if key := fmt.Sprint("k", i); uint64(first) <= Position(key) && Position(key) <= uint64(last) {
			return key
		}
	}
}

func TestNewLeaderIsFoundSoonAfterItsElection(t *testing.T) {
	for _, tc := range []struct {
		name          string
		fault         func(*fakeCell)
		election, lag time.Duration
	}{
		{"killed", func(f *fakeCell) { f.kill("a") }, 15 * time.Millisecond, 2 * time.Millisecond},
		{"handing over", func(f *fakeCell) { f.elect("") }, 5 * time.Millisecond, 2 * time.Millisecond},
		{"paused", func(f *fakeCell) { f.pause("a") }, 175 * time.Millisecond, 11 * time.Millisecond},
		{"losing replies", func(f *fakeCell) { f.script("a", loseReply) }, 175 * time.Millisecond, 11 * time.Millisecond},
		{"down for a minute", func(f *fakeCell) { f.kill("a") }, time.Minute, maxPause},
	} {
		t.Run(tc.name, func(t *testing.T) {
			story(t, func(t *testing.T, f *fakeCell) {
				table := f.table(Config{Timeout: time.Hour})
				tc.fault(f)
				b := startBurst(t.Context(), table, "k", 1000)
				time.Sleep(tc.election)
				f.elect("b")
				elected := time.Now()
				b.mustSucceed(t)
				t.Logf("found after %v, with %d questions to b", b.last.Sub(elected), f.node("b").locates)
				wantAtMost(t, "time after the election", b.last.Sub(elected), tc.lag)
				want(t, "adds applied", f.counter("k"), 1000)
				want(t, "commands sent to the new leader", len(f.node("b").commands), 1000)
				want(t, "commands sent to the other follower", len(f.node("c").commands), 0)
			})
		})
	}
}

// Nodes hold an election after 50 ms of silence at the soonest. By then its voters must be holding the client's lookup.
func TestReplicasAreAskedBeforeASilentLeaderCanBeReplaced(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.table(Config{})
		for _, name := range []string{"b", "c"} {
			f.with(name, func(n *fakeNode) { n.holds = true })
		}
		f.pause("a")
		startBurst(t.Context(), table, "k", 1)
		time.Sleep(30 * time.Millisecond)
		want(t, "lookups that b holds", f.node("b").locates, 1)
		want(t, "lookups that c holds", f.node("c").locates, 1)
	})
}

func TestASlowRangeCostsItsReplicasAboutAQuestionASecond(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.table(Config{Timeout: time.Hour})
		for _, name := range []string{"a", "b", "c"} {
			f.with(name, func(n *fakeNode) { n.holds, n.locates, n.dials = true, 0, 0 })
		}
		f.script("a", loseReply)
		b := startBurst(t.Context(), table, "k", 10)
		time.Sleep(20 * time.Second)
		for _, name := range []string{"a", "b", "c"} {
			if n := f.node(name); n.locates < 10 || n.locates > 21 || n.dials > 1 {
				t.Errorf("%s had %d questions on %d new connections", name, n.locates, n.dials)
			}
		}
		f.elect("b")
		b.mustSucceed(t)
	})
}

// A crowded node holds no question, so only the client's own pauses keep it from asking in a tight loop.
func TestAReplicaThatAnswersAtOnceIsAskedLessAndLessOften(t *testing.T) {
	for name, fault := range map[string]func(*fakeCell){
		"killed":     func(f *fakeCell) { f.kill("a") },
		"paused":     func(f *fakeCell) { f.pause("a") },
		"leaderless": func(f *fakeCell) { f.elect("") },
	} {
		t.Run(name, func(t *testing.T) {
			story(t, func(t *testing.T, f *fakeCell) {
				table := f.table(Config{Timeout: time.Hour})
				fault(f)
				b := startBurst(t.Context(), table, "k", 1000)
				for _, period := range []struct {
					length    time.Duration
					questions int
				}{
					{200 * time.Millisecond, 50},
					{1800 * time.Millisecond, 50},
					{10 * time.Second, 200}, // The pauses start again when the client gives up on a silent connection.
					{10 * time.Second, 110},
				} {
					f.with("b", func(n *fakeNode) { n.locates = 0 })
					time.Sleep(period.length)
					t.Logf("%d questions in the next %v", f.node("b").locates, period.length)
					wantAtMost(t, "questions to a follower", f.node("b").locates, period.questions)
				}
				f.elect("b")
				b.mustSucceed(t)
			})
		})
	}
}

func TestSilenceAloneNeverCausesAResend(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.table(Config{})
		f.pause("a")
		b := startBurst(t.Context(), table, "k", 1000)
		time.Sleep(2 * time.Second)
		f.resume("a")
		b.mustSucceed(t)
		want(t, "commands sent", len(f.node("a").commands), 1000)
		wantAtMost(t, "questions to the paused node", f.node("a").locates, 2)
		wantAtMost(t, "questions to a follower", f.node("b").locates, 70)
	})
}

func TestLeaderlessRangeIsProbedByOneRequestAtATime(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.table(Config{})
		f.script("a", always(kv.NoQuorum))
		b := startBurst(t.Context(), table, "k", 1000)
		time.Sleep(5 * time.Second)
		wantAtMost(t, "commands sent in five seconds", len(f.node("a").commands), 1000+150)

		f.script("a", nil) // The same node serves again, and no route says so.
		b.mustSucceed(t)
		want(t, "adds applied", f.counter("k"), 1000)
	})
}

func TestResetConnectionToALeaderThatStays(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.table(Config{})
		f.script("a", loseReply)
		b := startBurst(t.Context(), table, "k", 100)
		synctest.Wait()
		f.script("a", nil)
		f.hangUp("a")
		b.mustSucceed(t)
		want(t, "adds applied", f.counter("k"), 100)
	})
}

func TestConnectionThatDiedSilentlyIsReplaced(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.table(Config{})
		f.pause("a")
		b := startBurst(t.Context(), table, "k", 10)
		synctest.Wait()
		// The old connection stays frozen, but new ones work.
		thaw := f.node("a").thaw
		defer close(thaw)
		f.with("a", func(n *fakeNode) { n.thaw = nil })
		b.mustSucceed(t)
	})
}

func TestPausedNodeHoldsUpNoOtherRange(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		f.setRoutes(testRoute(2, 1, 0, half-1, "abc", "a", 1), testRoute(3, 1, half, end-half/2, "abc", "b", 1), testRoute(4, 1, end-half/2+1, end, "abc", "c", 1))
		table := f.table(Config{})
		f.pause("a") // In a write.
		f.pause("b") // In the handshake.
		startBurst(t.Context(), table, keyIn(0, half-1), 50_000)
		startBurst(t.Context(), table, keyIn(half, end-half/2), 10)
		start := time.Now()
		b := startBurst(t.Context(), table, keyIn(end-half/2+1, end), 10)
		b.mustSucceed(t)
		want(t, "delay", b.last.Sub(start), 0)
	})
}

func TestSplitIsFollowed(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.table(Config{})
		f.setRoutes(testRoute(2, 2, 0, half-1, "abc", "a", 1), testRoute(3, 2, half, end, "abc", "b", 1))
		left, right := keyIn(0, half-1), keyIn(half, end)
		bursts := []*burst{startBurst(t.Context(), table, left, 500), startBurst(t.Context(), table, right, 500)}
		for _, b := range bursts {
			b.mustSucceed(t)
		}
		want(t, "adds on the left", f.counter(left), 500)
		want(t, "adds on the right", f.counter(right), 500)
		want(t, "commands sent to the right side's leader", len(f.node("b").commands), 500)
	})
}

func TestRangeStuckBehindAChattyOneIsFound(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.table(Config{})
		// The client has not heard of the split, and a has lost the right side without knowing.
		f.with("a", func(n *fakeNode) { n.routes = f.routes })
		f.setRoutes(testRoute(2, 2, 0, half-1, "abc", "a", 1), testRoute(3, 2, half, end, "abc", "b", 2))
		f.script("a", func(cmd kv.Command, run func() *kv.Result) *kv.Result {
			if cmd.Position() >= half {
				return nil
			}
			return run()
		})
		start := time.Now()
		stuck := startBurst(t.Context(), table, keyIn(half, end), 1)
		for range 100 {
			startBurst(t.Context(), table, keyIn(0, half-1), 1).mustSucceed(t)
			time.Sleep(5 * time.Millisecond)
		}
		stuck.mustSucceed(t)
		wantAtMost(t, "stall", stuck.last.Sub(start), stuckAfter)
	})
}

func TestShortDeadlinesDoNotHideADeadLeader(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.table(Config{})
		f.pause("a")
		f.elect("b")
		for range 5 {
			ctx, cancel := context.WithTimeout(t.Context(), suspectAfter/3)
			defer cancel()
			if _, err := table.Get(ctx, "k"); err == nil {
				return
			}
		}
		t.Fatal("the client never looked for another leader")
	})
}

func TestStaleAnswersDoNotUndoANewLeader(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.table(Config{})
		for _, name := range []string{"a", "c"} {
			f.with(name, func(n *fakeNode) { n.routes = f.routes })
		}
		f.elect("b")
		startBurst(t.Context(), table, "k", 1).mustSucceed(t)
		where, err := table.Locate(t.Context(), "k")
		want(t, "error", err, nil)
		want(t, "leader", where.Leader, "b")
	})
}

// A cell that is restored from old disks goes back to earlier terms, and the machine that led last may be gone.
func TestARestoredCellIsFoundThoughItsLastLeaderIsGone(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		f.setRoutes(testRoute(2, 4, 0, end, "abc", "b", 9))
		table := f.table(Config{})
		startBurst(t.Context(), table, "k", 1).mustSucceed(t)
		f.setRoutes(testRoute(2, 1, 0, end, "abc", "c", 3))
		f.kill("b")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		startBurst(ctx, table, "k", 1).mustSucceed(t)
	})
}

// The calls of a busy client overlap, so its queue is never idle between the last answer and the restore.
func TestABusyClientFindsARestoredCell(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		f.setRoutes(testRoute(2, 4, 0, end, "abc", "b", 9))
		table := f.table(Config{})
		f.script("b", loseReply)
		ctx, cancel := context.WithTimeout(t.Context(), 2*goneBackAfter)
		defer cancel()
		waiting := startBurst(ctx, table, "k", 1)
		synctest.Wait()
		f.script("b", behave)
		startBurst(ctx, table, "k", 1).mustSucceed(t)

		f.setRoutes(testRoute(2, 1, 0, end, "abc", "c", 3))
		f.kill("b")
		waiting.mustSucceed(t)
	})
}

// The range had moved to a, d and e. The cell goes back to before that, and b wins a later term. Calls overlap, so the
// range's queue is never idle.
func TestABusyClientFindsARestoredRangeThatHasALaterTerm(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		f.setRoutes(testRoute(2, 4, 0, end, "ade", "d", 2))
		table := f.table(Config{})
		startBurst(t.Context(), table, "k", 1).mustSucceed(t)
		f.setRoutes(testRoute(2, 1, 0, end, "abc", "b", 3))
		f.kill("d")
		f.kill("e")
		var calls sync.WaitGroup
		defer calls.Wait()
		for began := time.Now(); f.counter("k") == 1; time.Sleep(500 * time.Millisecond) {
			if time.Since(began) > 2*time.Minute {
				t.Fatal("no write has reached the range's leader in two minutes")
			}
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				defer cancel()
				table.Add(ctx, "k", 1)
			})
		}
	})
}

// A restored cell uses its generations and terms a second time, so a route may be neither older nor newer.
func TestARestoredCellIsFoundThoughItRepeatsAGenerationOrATerm(t *testing.T) {
	for name, restored := range map[string]wire.Route{
		"another leader in the same term":       testRoute(2, 4, 0, end, "abc", "c", 9),
		"another range of the same generation":  testRoute(3, 4, 0, end, "abc", "c", 10),
		"fewer replicas in the same generation": testRoute(2, 4, 0, end, "ad", "d", 10),
	} {
		t.Run(name, func(t *testing.T) {
			story(t, func(t *testing.T, f *fakeCell) {
				f.setRoutes(testRoute(2, 4, 0, end, "abc", "b", 9))
				table := f.table(Config{})
				startBurst(t.Context(), table, "k", 1).mustSucceed(t)
				f.setRoutes(restored)
				f.kill("b")
				ctx, cancel := context.WithTimeout(t.Context(), 3*goneBackAfter)
				defer cancel()
				startBurst(ctx, table, "k", 1).mustSucceed(t)
			})
		})
	}
}

// The restored range splits before it has reached the generation that the client knows. The client's leader still serves
// one side, so the queue keeps getting answers.
func TestABusyClientFindsBothSidesOfARestoredRangeThatHasSplit(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		f.setRoutes(testRoute(2, 4, 0, end, "abc", "a", 9))
		table := f.table(Config{Timeout: 2 * time.Second})
		startBurst(t.Context(), table, "k", 1).mustSucceed(t)
		f.setRoutes(testRoute(2, 2, 0, half-1, "abc", "a", 3), testRoute(3, 2, half, end, "abc", "b", 3))
		var late []*burst
		for i, began := 0, time.Now(); time.Since(began) < 2*goneBackAfter; i++ {
			b := startBurst(t.Context(), table, fmt.Sprint("k", i), 1)
			if time.Since(began) > goneBackAfter+time.Second {
				late = append(late, b)
			}
			time.Sleep(50 * time.Millisecond)
		}
		for _, b := range late {
			b.mustSucceed(t)
		}
	})
}

// As above, but the other side is seldom used, and each of its calls gives up before the route can count as failed.
func TestABusyClientFindsTheSeldomUsedSideOfARestoredRange(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		f.setRoutes(testRoute(2, 4, 0, end, "abc", "a", 9))
		table := f.table(Config{Timeout: 2 * time.Second})
		startBurst(t.Context(), table, "k", 1).mustSucceed(t)
		var busyKey, rareKey string
		for i := 0; busyKey == "" || rareKey == ""; i++ {
			key := fmt.Sprint("k", i)
			if keyspace.PositionOf([]byte(key)) < half {
				busyKey = key
			} else {
				rareKey = key
			}
		}
		f.setRoutes(testRoute(2, 2, 0, half-1, "abc", "a", 3), testRoute(3, 2, half, end, "abc", "b", 3))
		ctx, stop := context.WithCancel(t.Context())
		var load sync.WaitGroup
		defer load.Wait()
		defer stop()
		load.Go(func() {
			for ctx.Err() == nil {
				table.Add(ctx, busyKey, 1)
				time.Sleep(100 * time.Millisecond)
			}
		})
		table.Add(ctx, rareKey, 1) // This call fails, since the client cannot yet tell a restore from a stale answer.
		time.Sleep(2 * goneBackAfter)
		if _, err := table.Add(ctx, rareKey, 1); err != nil {
			t.Errorf("a later call did not find its range either: %v", err)
		}
	})
}

// After a failure one call at a time is sent. If the outage has outlasted the callers' timeout, the oldest call
// is always about to expire, and its answer comes too late for it. The leader stays the same, so no new route helps.
func TestASteadyLoadResumesAfterAnOutageThatOutlastsItsTimeout(t *testing.T) {
	const timeout, interval, outage = time.Second, 5 * time.Millisecond, 2 * time.Second
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.table(Config{Timeout: timeout})
		f.with("a", func(n *fakeNode) { n.latency = 10 * interval })
		f.script("a", always(kv.NoLease))
		time.AfterFunc(outage, func() { f.script("a", behave) })
		var afterOutage []*burst
		for began := time.Now(); time.Since(began) < outage+3*timeout; time.Sleep(interval) {
			b := startBurst(t.Context(), table, "k", 1)
			if time.Since(began) > outage {
				afterOutage = append(afterOutage, b)
			}
		}
		for _, b := range afterOutage {
			b.mustSucceed(t)
		}
	})
}

func TestSeedAndAllKnownReplicasCanDie(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		f.setRoutes(testRoute(2, 1, 0, half-1, "abc", "a", 1), testRoute(3, 1, half, end, "def", "d", 1))
		table := f.table(Config{})
		f.setRoutes(testRoute(2, 9, 0, half-1, "def", "e", 5), testRoute(3, 1, half, end, "def", "d", 1))
		for _, name := range []string{"a", "b", "c"} {
			f.kill(name)
		}
		startBurst(t.Context(), table, keyIn(0, half-1), 10).mustSucceed(t)
	})
}

func TestGapInRoutesIsWaitedOut(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		left := testRoute(2, 2, 0, half-1, "abc", "a", 1)
		f.setRoutes(left)
		table := f.client(Config{}).Table("default")
		b := startBurst(t.Context(), table, keyIn(half, end), 10)
		time.AfterFunc(time.Second, func() { f.setRoutes(left, testRoute(3, 2, half, end, "abc", "c", 1)) })
		ranges, err := table.Ranges(t.Context())
		want(t, "error", err, nil)
		want(t, "ranges", len(ranges), 2)
		b.mustSucceed(t)
	})
}

func TestAnotherCellOnAReusedPortGetsNoCommand(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.table(Config{})
		f.with("a", func(n *fakeNode) { n.cellID = "cell-2" })
		f.hangUp("a")
		synctest.Wait()
		_, err := table.Add(t.Context(), "k", 1)
		wantError(t, err, ErrRefused, wire.RejectWrongNode)
		want(t, "commands sent", len(f.node("a").commands), 0)
	})
}

func TestGarbageEndsOnlyTheConnection(t *testing.T) {
	damaged := wire.Frame(wire.KindResults, []byte{1, 0, 0, 0})
	damaged[len(damaged)-1]++
	for name, frame := range map[string][]byte{
		"wrong checksum":    damaged,
		"enormous length":   {0xff, 0xff, 0xff, 0xff, 0, 0, 0, 0, byte(wire.KindResults)},
		"malformed results": wire.Frame(wire.KindResults, []byte{0xff}),
		"malformed routes":  wire.Frame(wire.KindRoutes, []byte("{")),
		"wrong kind":        wire.Frame(wire.KindPeer, nil),
		"rejection":         wire.JSONFrame(wire.KindError, wire.Rejection{Code: wire.RejectMalformed}),
	} {
		t.Run(name, func(t *testing.T) {
			story(t, func(t *testing.T, f *fakeCell) {
				table := f.table(Config{})
				f.script("a", loseReply)
				b := startBurst(t.Context(), table, "k", 10)
				synctest.Wait()
				f.script("a", nil)
				f.node("a").conns[0].Write(frame)
				b.mustSucceed(t)
				want(t, "connections", f.node("a").dials, 2)
				want(t, "adds applied", f.counter("k"), 10)
			})
		})
	}
}

func TestIdleClientSetsNoTimerAndKeepsNoRequest(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.table(Config{})
		f.kill("a")
		f.elect("b")
		startBurst(t.Context(), table, "k", 100).mustSucceed(t)
		(&Table{name: "missing", router: table.router}).Get(t.Context(), "k")
		time.Sleep(time.Second)

		r := table.router
		r.mu.Lock()
		defer r.mu.Unlock()
		for q := range r.allQueues {
			q.mu.Lock()
			want(t, "the queue is idle and its timer is off", q.idle() && q.timerAt.IsZero(), true)
			q.mu.Unlock()
		}
		want(t, "bytes", r.bytes.Load(), 0)
		want(t, "deadline groups", r.deadlines.count(), 0)
		want(t, "pending calls", r.pendingCalls.Load(), 0)
		var tables []string
		for key := range r.tables.Range {
			tables = append(tables, key.(tableKey).name)
		}
		want(t, "tables", fmt.Sprint(tables), "[default]")
	})
}

// count returns how many groups are open.
func (groups *deadlineGroups) count() (n int) {
	for i := range groups {
		groups[i].mu.Lock()
		n += len(groups[i].open)
		groups[i].mu.Unlock()
	}
	return n
}
