package client

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// inTurn answers with one code after another, and then behaves.
func inTurn(codes ...kv.Code) func(kv.Command, func() *kv.Result) *kv.Result {
	return func(_ kv.Command, run func() *kv.Result) *kv.Result {
		if len(codes) == 0 {
			return run()
		}
		res := &kv.Result{Code: codes[0]}
		codes = codes[1:]
		return res
	}
}

func TestLostReplyIsUnknownAndItsIDSettlesIt(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.table(Config{})
		f.script("a", loseReply)
		start := time.Now()
		_, err := table.Add(t.Context(), "k", 1)
		failure := wantError(t, err, ErrUnknown, codeTimeout)
		want(t, "is the context's error", errors.Is(err, context.DeadlineExceeded), true)
		want(t, "time taken", time.Since(start), DefaultTimeout)

		f.script("a", nil)
		res, err := table.Add(t.Context(), "k", 1, RequestID(failure.RequestID))
		want(t, "error", err, nil)
		want(t, "duplicate", res.Duplicate, true)
		want(t, "adds applied", f.counter("k"), 1)
	})
}

func TestCallsOfStartShareADefaultTimeoutThatRunsOverALittle(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.table(Config{})
		f.script("a", loseReply)
		start := time.Now()
		b := startBurst(t.Context(), table, "k", 10)
		want(t, "unknown", b.count(ErrUnknown), 10)
		want(t, "time taken", b.last.Sub(start), DefaultTimeout+DefaultTimeout/timeoutSlack)
	})
}

func TestOwnRetryIsNotCalledADuplicate(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.table(Config{})
		f.script("a", loseReply)
		time.AfterFunc(time.Second, func() { f.elect("b") })
		res, err := table.Add(t.Context(), "k", 1)
		want(t, "error", err, nil)
		want(t, "duplicate", res.Duplicate, false)
		want(t, "cell", res.Cell, "east-1")
		want(t, "epoch", res.Epoch, 1)
	})
}

func TestRefusalByANewLeaderDoesNotSpeakForTheOld(t *testing.T) {
	for name, oldLeaderAnswers := range map[string]bool{"silent": false, "late": true} {
		t.Run(name, func(t *testing.T) {
			story(t, func(t *testing.T, f *fakeCell) {
				table := f.table(Config{Timeout: 2 * time.Second})
				f.pause("a")
				f.elect("b")
				f.script("b", always(kv.Overloaded))
				outcome := ErrUnknown
				if oldLeaderAnswers {
					outcome = ErrRefused
					time.AfterFunc(time.Second, func() { f.resume("a") })
				}
				_, err := table.Add(t.Context(), "k", 1)
				wantError(t, err, outcome, "overloaded")
			})
		})
	}
}

func TestReadThatTimesOutIsRefused(t *testing.T) {
	// A connection that stays silent is given up, and then a new one fails too.
	for timeout, code := range map[time.Duration]string{lookupTimeout / 2: codeTimeout, DefaultTimeout: codeUnreachable} {
		story(t, func(t *testing.T, f *fakeCell) {
			table := f.table(Config{Timeout: timeout})
			f.pause("a")
			_, err := table.Get(t.Context(), "k")
			wantError(t, err, ErrRefused, code)
			want(t, "is the context's error", errors.Is(err, context.DeadlineExceeded), true)
			f.resume("a")
			synctest.Wait()
			want(t, "was sent", len(f.node("a").commands), 1)
		})
	}
}

func TestWhatWasRefusedIsNeverSentLater(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.table(Config{})
		f.pause("a")
		ctx, cancel := context.WithCancel(t.Context())
		b := startBurst(ctx, table, strings.Repeat("k", 1000), 3000) // More than the pipe will take.
		synctest.Wait()
		cancel()
		refused, unknown := b.count(ErrRefused), b.count(ErrUnknown)
		want(t, "some of each", refused > 0 && unknown > 0, true)
		want(t, "canceled", b.count(context.Canceled), 3000)

		f.resume("a")
		time.Sleep(time.Minute)
		want(t, "commands that reached the node", len(f.node("a").commands), unknown)
	})
}

func TestWrongClockIsCorrected(t *testing.T) {
	for code, offset := range map[kv.Code]time.Duration{kv.ClockSkew: -time.Hour, kv.TooOld: time.Hour} {
		story(t, func(t *testing.T, f *fakeCell) {
			c := f.client(Config{})
			cellNow := func() kv.Timestamp { return kv.TimestampOf(time.Now().Add(offset)) }
			f.script("a", func(cmd kv.Command, run func() *kv.Result) *kv.Result {
				if cmd.ID.Born != cellNow() {
					return &kv.Result{Code: code, Now: cellNow()}
				}
				return run()
			})
			startBurst(t.Context(), c.Table("default"), "k", 100).mustSucceed(t)
			want(t, "adds applied", f.counter("k"), 100)
			want(t, "birth of a new ID", kv.ParseRequestID(c.NewRequestID()).Born, cellNow())
		})
	}
}

func TestAWriteIsNotRetriedWhileItsCellsTimeIsInDoubt(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		f.script("a", always(kv.ClockSkew))
		_, err := f.table(Config{}).Add(t.Context(), "k", 1)
		wantError(t, err, ErrRefused, "clock_skew")
		want(t, "commands that reached the node", len(f.node("a").commands), 1)
	})
}

func TestIDInDoubtIsNeverReplaced(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		f.script("a", inTurn(kv.Interrupted, kv.ClockSkew, kv.TooOld))
		_, err := f.table(Config{}).Add(t.Context(), "k", 1)
		id := kv.ParseRequestID(wantError(t, err, ErrUnknown, "request_id_too_old").RequestID)
		for _, cmd := range f.node("a").commands {
			want(t, "ID", cmd.ID, id)
		}
	})
}

func TestAnswerOfTheWrongShapeIsNotBelieved(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		f.script("a", always(kv.OK))
		_, err := f.table(Config{}).Add(t.Context(), "k", 1)
		wantError(t, err, ErrUnknown, "interrupted")
	})
}

func TestOverloadIsMetWithPatience(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.table(Config{})
		room, refill := 0, time.Time{}
		f.script("a", func(_ kv.Command, run func() *kv.Result) *kv.Result {
			if time.Since(refill) >= time.Millisecond {
				room, refill = 50, time.Now()
			}
			if room--; room < 0 {
				return &kv.Result{Code: kv.Overloaded}
			}
			return run()
		})
		startBurst(t.Context(), table, "k", 10_000).mustSucceed(t)
		t.Log("commands sent:", len(f.node("a").commands))
		wantAtMost(t, "commands sent", len(f.node("a").commands), 40_000)
		want(t, "questions to a follower", f.node("b").locates, 0)
	})
}

func TestStuckRangeCannotTakeAllTheMemory(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		f.setRoutes(testRoute(2, 1, 0, half-1, "abc", "a", 1), testRoute(3, 1, half, end, "abc", "b", 1))
		table := f.table(Config{MaxPendingBytes: 1000 * callOverhead})
		f.pause("a")
		startBurst(t.Context(), table, keyIn(0, half-1), 2000)
		_, err := table.Add(t.Context(), keyIn(0, half-1), 1)
		want(t, "the limit", wantError(t, err, ErrRefused, codeClientFull).ClientLimit, LimitMemory)
		startBurst(t.Context(), table, keyIn(half, end), 200).mustSucceed(t)
	})
}

// The first calls of a client wait for their route before they enter their range's queue.
func TestCallsThatStartedWithoutARouteCountTowardTheirRangesMemory(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		const limit = 1000 * callOverhead
		table := f.client(Config{MaxPendingBytes: limit}).Table("default")
		f.script("a", loseReply)
		f.pause("a")
		startBurst(t.Context(), table, "k", 1000)
		f.resume("a")
		time.Sleep(time.Second)
		startBurst(t.Context(), table, "k", 1000)
		wantAtMost(t, "bytes that the stuck range holds", table.router.bytes.Load(), limit/2+callOverhead)
	})
}

func TestCloseEndsEveryRequest(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		c := f.client(Config{})
		f.script("a", loseReply)
		b := startBurst(t.Context(), c.Table("default"), "k", 10)
		synctest.Wait()
		c.Close()
		want(t, "unknown", b.count(ErrUnknown), 10)
		_, err := c.Table("default").Add(t.Context(), "k", 1)
		wantError(t, err, ErrRefused, codeClosed)
		_, err = c.Table("default").Ranges(t.Context())
		wantError(t, err, ErrRefused, codeClosed)
	})
}

func TestUnknownTable(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.client(Config{}).Table("nope")
		_, err := table.Add(t.Context(), "k", 1)
		wantError(t, err, ErrInvalid, "unknown_table")
		_, err = table.Locate(t.Context(), "k")
		wantError(t, err, ErrInvalid, "unknown_table")
	})
}

func TestAnOverlongNameIsInvalidWithoutAnyNode(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		f.kill("a")
		c, long := f.client(Config{Addrs: []string{"a"}}), strings.Repeat("x", 100_000)
		wantError(t, errOf(c.Table(long).Get(t.Context(), "k")), ErrInvalid, "unknown_table")
		wantError(t, errOf(c.Table("default").Get(t.Context(), "k", InCell(long))), ErrInvalid, "unknown_cell")
		_, err := c.Table(long).Ranges(t.Context())
		wantError(t, err, ErrInvalid, "unknown_table")
	})
}

func TestDial(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		dial := func(addrs ...string) error {
			c, err := Dial(t.Context(), Config{Addrs: addrs, Dial: f.dial})
			if err == nil {
				c.Close()
			}
			return err
		}
		f.kill("a")
		f.pause("b")
		f.with("c", func(n *fakeNode) { n.token = "secret" })
		want(t, "error with one good seed", dial("a", "b", "c", "d"), nil)
		wantError(t, dial(), ErrInvalid, "bad_request")
		wantError(t, dial("a"), ErrRefused, codeUnreachable)

		start := time.Now()
		wantError(t, dial("c"), ErrRefused, wire.RejectToken)
		_, err := f.client(Config{Addrs: []string{"c"}}).Table("default").Add(t.Context(), "k", 1)
		wantError(t, err, ErrRefused, wire.RejectToken)
		wantAtMost(t, "time to report a wrong token", time.Since(start), minWidenInterval)
	})
}

func TestATokenMayEndWithTheLineBreakOfItsFile(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		for _, name := range []string{"a", "b", "c", "d"} {
			f.with(name, func(n *fakeNode) { n.token = "secret" })
		}
		_, err := f.client(Config{Addrs: []string{"a"}, Token: "secret\r\n"}).Table("default").Add(t.Context(), "k", 1)
		want(t, "error", err, nil)
	})
}

func TestWaitingRequestsShareFramesAndTimers(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.client(Config{}).Table("default")
		f.pause("a")
		b := startBurst(t.Context(), table, "k", 20_000)
		want(t, "deadline groups", table.router.deadlines.count(), 1)
		f.resume("a")
		b.mustSucceed(t)

		a := f.node("a")
		wantAtMost(t, "frames", a.frames, 10)
		wantAtMost(t, "largest frame", a.largestFrame, frameTarget+100)
		for i, cmd := range a.commands {
			want(t, "Seq", cmd.ID.Seq, uint64(i+1))
		}
	})
}

func TestMisplacedOptionsAreInvalid(t *testing.T) {
	story(t, func(t *testing.T, f *fakeCell) {
		table := f.table(Config{})
		for _, err := range []error{
			errOf(table.Add(t.Context(), "k", 1, IfAbsent(), IfVersion(3))),
			errOf(table.Add(t.Context(), "k", 1, Limit(3))),
			errOf(table.Put(t.Context(), "k", []byte("v"), Min(0))),
			errOf(table.Delete(t.Context(), "k", TTL(time.Hour))),
			errOf(table.Txn(t.Context(), []Op{Add("k", 1, RequestID("r"))})),
			errOf(table.Txn(t.Context(), []Op{Add("k", 1)}, IfAbsent())),
			errOf(table.Txn(t.Context(), []Op{{}})),
			errOf(table.Txn(t.Context(), nil)),
		} {
			wantError(t, err, ErrInvalid, "bad_request")
		}
		want(t, "commands sent", len(f.node("a").commands), 0)
	})
}
