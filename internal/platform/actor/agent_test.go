package actor

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A bench is a world of one row, in which every answer takes a millisecond.
type bench struct {
	*Scheduler
	now     time.Duration
	answers []func()
	events  []string

	row     kv.Item
	lose    bool // The answer to the next command, which still runs.
	methods Methods
	ranges  []keyspace.Bounds
}

func newBench(t *testing.T) *bench {
	b := new(bench)
	b.Scheduler = NewScheduler(b)
	t.Cleanup(b.Close)
	return b
}

func (b *bench) note(format string, args ...any) {
	b.events = append(b.events, fmt.Sprint(b.now, " ", fmt.Sprintf(format, args...)))
}

// expect runs until nothing is due, going by the times that Run returns.
func (b *bench) expect(t *testing.T, want ...string) {
	t.Helper()
	for wake := b.Run(b.now, 0); len(b.answers) > 0 || wake < Forever; wake = b.Run(b.now, 0) {
		if len(b.answers) > 0 {
			wake = min(wake, b.now+time.Millisecond)
		}
		answers := b.answers
		b.now, b.answers = wake, nil
		for _, answer := range answers {
			answer()
		}
	}
	if !slices.Equal(b.events, want) {
		t.Errorf("got:\n%s\nwant:\n%s", strings.Join(b.events, "\n"), strings.Join(want, "\n"))
	}
}

func (b *bench) Exec(_ string, cmd kv.Command, _ time.Duration, done func(kv.Result)) {
	result := b.run(cmd)
	if b.lose {
		result, b.lose = kv.Result{Code: kv.Interrupted}, false
	}
	b.answers = append(b.answers, func() { done(result) })
}

func (b *bench) run(cmd kv.Command) kv.Result {
	switch op := cmd.Ops[0]; {
	case op.Kind == kv.Call:
		return b.methods.Serve(nil, &cmd)
	case op.Kind != kv.Get && op.If.Version != b.row.Version:
		return kv.Result{Code: kv.ConditionFailed}
	case op.Kind == kv.Put:
		b.row = kv.Item{Found: true, Value: op.Value, Version: b.row.Version + 1}
	}
	return kv.Result{Items: []kv.Item{b.row}}
}

func (b *bench) Ranges(_ string, _ keyspace.TableID, done func([]keyspace.Bounds)) {
	b.answers = append(b.answers, func() { done(b.ranges) })
}

func TestTasksRunInOrderAndWakeOnTime(t *testing.T) {
	b := newBench(t)
	open := false
	b.Go(func(t *Task) {
		b.note("too soon: %v", t.Until(time.Second, func() bool { return open }))
		b.note("in time: %v", t.Until(time.Hour, func() bool { return open }))
	})
	b.Go(func(t *Task) {
		Each(t, []int{3, 2, 2}, func(t *Task, n int) {
			t.Sleep(time.Duration(n) * time.Second)
			b.note("slept %d", n)
		})
		open = true
	})
	b.expect(t, "1s too soon: false", "2s slept 2", "2s slept 2", "3s slept 3", "3s in time: true")
}

func TestATaskTakesItsChildrenWithItAndTheirDeferredCallsRun(t *testing.T) {
	b := newBench(t)
	linger := func(name string) func(*Task) {
		return func(t *Task) {
			defer func() { b.note("%s ended", name) }()
			t.Sleep(time.Hour)
			b.note("%s lived on", name)
		}
	}
	parent := b.Go(func(t *Task) {
		t.Go(linger("child"))
		linger("parent")(t)
	})
	b.Go(func(t *Task) {
		t.Go(linger("orphan"))
		t.Sleep(time.Second)
		parent.Stop()
		t.Sleep(time.Second)
		t.Go(linger("unborn"))
	})
	b.expect(t, "1s child ended", "1s parent ended", "2s orphan ended")
}

func TestATurnstileIsFreedByATaskThatIsStoppedInside(t *testing.T) {
	b := newBench(t)
	var turnstile Turnstile
	enter := func(t *Task) {
		defer turnstile.Enter(t)()
		b.note("in")
		t.Sleep(time.Minute)
	}
	first := b.Go(enter)
	b.Go(enter)
	b.Go(enter)
	b.Go(func(t *Task) {
		t.Sleep(time.Second)
		first.Stop()
	})
	b.expect(t, "0s in", "1s in", "1m1s in")
}

type box[T any] struct{ V T }

func TestAClaimLeavesARecordOfALaterFormatAlone(t *testing.T) {
	type later struct{ V, Added int }
	b := newBench(t)
	b.Go(func(t *Task) {
		first, _ := Claim[box[int]](t, "c", 1, "k", 1, 1)
		first.Save(t, box[int]{7})
		upgraded, _ := Claim[later](t, "c", 1, "k", 2, 2)
		upgraded.Save(t, later{V: upgraded.Value.V, Added: 8})
		_, err := Claim[box[int]](t, "c", 1, "k", 1, 3)
		stillOwned := upgraded.Confirm(t) == nil
		next, _ := Claim[later](t, "c", 1, "k", 2, 4)
		b.note("%v; %v %v", err, stillOwned, next.Value)
	})
	b.expect(t, "10ms reading k: it has format 2, and this version reads up to 1; nothing was changed; true {7 8}")
}

func TestAClaimDeposesTheLastOwner(t *testing.T) {
	b := newBench(t)
	b.Go(func(t *Task) {
		for _, use := range []func(*Record[box[int]]) error{
			func(r *Record[box[int]]) error { return r.Confirm(t) },
			func(r *Record[box[int]]) error { return r.Beside(t) },
			func(r *Record[box[int]]) error { return r.Save(t, box[int]{-1}) },
		} {
			old, _ := Claim[box[int]](t, "c", 1, "k", 1, 1)
			before := errors.Join(old.Save(t, box[int]{old.Value.V + 1}), old.Confirm(t), old.Beside(t))
			newHome, _ := Claim[box[int]](t, "c", 1, "k", 1, 2)
			deposed := errors.Is(use(old), ErrDeposed) && old.Lost()
			b.note("%v, deposed: %v, new home has %d: %v", before, deposed, newHome.Value.V, newHome.Confirm(t))
		}
	})
	b.expect(t, "9ms <nil>, deposed: true, new home has 1: <nil>", "18ms <nil>, deposed: true, new home has 2: <nil>", "27ms <nil>, deposed: true, new home has 3: <nil>")
}

func TestASaveWhoseOutcomeIsUnknownEndsTheOwner(t *testing.T) {
	b := newBench(t)
	b.Go(func(t *Task) {
		r, _ := Claim[box[string]](t, "c", 1, "k", 1, 1)
		b.lose = true
		saved, confirmed := r.Save(t, box[string]{"new"}), r.Confirm(t) // The row is still its own, but not what it thinks.
		newHome, _ := Claim[box[string]](t, "c", 1, "k", 1, 2)
		b.note("%v %v %q %q", errors.Is(saved, ErrDeposed), errors.Is(confirmed, ErrDeposed), r.Value.V, newHome.Value.V)
	})
	b.expect(t, `5ms true true "" "new"`)
}

func TestAConfirmationThatGetsNoAnswerEndsNobody(t *testing.T) {
	b := newBench(t)
	b.Go(func(t *Task) {
		r, _ := Claim[box[string]](t, "c", 1, "k", 1, 1)
		b.lose = true
		b.note("%v %v %v", errors.Is(r.Confirm(t), ErrUnconfirmed), r.Confirm(t), r.Save(t, box[string]{"new"}))
	})
	b.expect(t, "5ms true <nil> <nil>")
}

func TestACallSaysWhetherItMayHaveRun(t *testing.T) {
	b := newBench(t)
	b.methods = Methods{
		"double": Typed(func(_ *Task, n int) (int, error) { return 2 * n, nil }),
		"refuse": Typed(func(*Task, int) (int, error) { return 0, adminapi.Errorf(adminapi.Refused, "no", "no") }),
		"break":  Typed(func(*Task, int) (int, error) { return 0, ErrDeposed }),
	}
	b.Go(func(t *Task) {
		call := func(method string, body any) {
			n, err := Call[int](t, CellLeader("c"), method, body, Timeout)
			if failure, ok := errors.AsType[*adminapi.Error](err); ok {
				b.note("%s %s", failure.Kind, failure.Code)
			} else {
				b.note("%d", n)
			}
		}
		call("double", 21)
		call("double", "text")
		call("refuse", 0)
		call("break", 0)
		b.lose = true
		call("double", 1)
	})
	b.expect(t, "1ms 42", "2ms invalid bad_request", "3ms refused no", "4ms unknown interrupted", "5ms unknown unreachable")
}

func TestPiecesCoverTheirBoundsWhateverIsKnown(t *testing.T) {
	b := newBench(t)
	b.ranges = []keyspace.Bounds{{First: 0, Last: 14}, {First: 15, Last: 16}, {First: 30, Last: 39}, {First: 31, Last: 50}}
	b.Go(func(t *Task) {
		for _, piece := range t.Pieces("c", keyspace.Bounds{First: 10, Last: 30}) {
			b.note("%d-%d", piece.First, piece.Last)
		}
	})
	b.expect(t, "1ms 10-14", "1ms 15-29", "1ms 30-30")
}

// A watchman is an agent that lasts for a minute.
type watchman int

func (watchman) Run(t *Task) error {
	t.Sleep(time.Minute)
	return ErrDeposed
}

func TestAVisitEndsWithItsAgentAndTheNextFindsAnother(t *testing.T) {
	b := newBench(t)
	b.Go(func(t *Task) {
		var opened watchman
		post := Keep(t, slog.New(slog.DiscardHandler), func(*Task) (watchman, error) { opened++; return opened, nil })
		visit := func(stay time.Duration) {
			var met watchman
			began, returned := post.Visit(t, func(t *Task, w watchman) { met = w; t.Sleep(stay) })
			b.note("met %d: %v %v", met, began, returned)
		}
		visit(time.Hour)
		visit(time.Second)
		post.Stop()
		visit(0)
	})
	b.expect(t, "1m0s met 1: true false", "1m1.1s met 2: true true", "1m1.1s met 0: false false")
}
