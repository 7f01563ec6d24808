package history

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
)

// A bug is one way for a fakeStore to be wrong, once in fifty chances.
type bug string

// A fakeStore is a map behind a slow network, which delivers a request even
// after its caller has given up.
type fakeStore struct {
	bug   bug
	cutAt time.Time

	mu        sync.Mutex
	dice      *rand.Rand
	clock     int64
	rows, old map[string]Item
	answers   map[string]Answer
}

func (f *fakeStore) NewID() string { return strconv.FormatUint(rand.Uint64(), 36) }

func (f *fakeStore) Do(ctx context.Context, call *Call) (Answer, string) {
	ops, id, writes := call.Ops, call.ID, call.Writes()
	if id == "" && writes {
		id = f.NewID()
	}
	answered := make(chan Answer, 1)
	go func() {
		time.Sleep(rand.N(3 * time.Millisecond))
		answer := f.serve(ops, id)
		time.Sleep(rand.N(3 * time.Millisecond))
		answered <- answer
	}()
	select {
	case answer := <-answered:
		return answer, ""
	case <-ctx.Done():
		return Answer{Outcome: map[bool]Outcome{true: Unknown, false: Refused}[writes]}, id
	}
}

func (f *fakeStore) strikes(b bug) bool { return f.bug == b && f.dice.IntN(50) == 0 }

// unsynced reports whether a write falls in the moment before a power cut.
func (f *fakeStore) unsynced() bool {
	left := time.Until(f.cutAt)
	return f.bug == "syncs late" && left > 0 && left <= 10*time.Millisecond
}

func (f *fakeStore) serve(ops []Op, id string) Answer {
	f.mu.Lock()
	defer f.mu.Unlock()
	if first, ok := f.answers[id]; ok && !f.strikes("forgets an id") {
		return first
	}
	if ops[0].Kind == Scan {
		return f.scan(ops[0])
	}
	f.clock++
	staged := map[string]Item{}
	answer := f.transact(ops, staged)
	if answer.Outcome == OK && !f.strikes("loses a write") && !f.unsynced() {
		for key, item := range staged {
			f.old[key], f.rows[key] = f.rows[key], item
		}
	}
	if id != "" {
		f.answers[id] = answer
	}
	if f.strikes("refuses too late") {
		return Answer{Outcome: Refused}
	}
	return answer
}

func (f *fakeStore) transact(ops []Op, staged map[string]Item) Answer {
	answer := Answer{Outcome: OK}
	for i, op := range ops {
		item, ok := staged[op.Key]
		if !ok {
			item = f.rows[op.Key]
		}
		if op.Kind == Get && f.strikes("reads the past") {
			item = f.old[op.Key]
		}
		sum, written := number(item.Value)+op.By, Item{Found: true, Version: f.clock}
		if op.IfAbsent && item.Found || op.IfPresent && !item.Found || op.IfValue != "" && op.IfValue != item.Value ||
			op.IfVersion != 0 && op.IfVersion != item.Version || op.Guarded && sum < 0 && !f.strikes("oversells") {
			return Answer{Outcome: Failed, FailedOp: i, Items: []Item{item}}
		}
		switch op.Kind {
		case Test:
			item.Value = ""
		case Put:
			item, written.Value = written, op.Value
			staged[op.Key] = written
		case Add:
			written.Value = strconv.FormatInt(sum, 10)
			item, staged[op.Key] = written, written
		case Delete:
			item, staged[op.Key] = Item{Found: item.Found}, Item{}
		}
		answer.Items = append(answer.Items, item)
	}
	return answer
}

func (f *fakeStore) scan(op Op) Answer {
	var page []Item
	for key, item := range maps.All(f.rows) {
		if item.Key = key; item.Found && strings.HasPrefix(key, op.Key) && key > op.After {
			page = append(page, item)
		}
	}
	slices.SortFunc(page, func(a, b Item) int { return strings.Compare(a.Key, b.Key) })
	return Answer{Outcome: OK, Items: page[:min(len(page), op.Limit)], More: len(page) > op.Limit}
}

func recordFake(t *testing.T, b bug) Verdict {
	return recordFakeWith(t, b, Config{Seed: 1, Rate: DefaultRate}, 10*time.Second)
}

func recordFakeWith(t *testing.T, b bug, cfg Config, duration time.Duration) Verdict {
	var record *Record
	bubble.Test(t, func(t *testing.T) {
		store := &fakeStore{bug: b, dice: rand.New(rand.NewPCG(1, 1)), rows: map[string]Item{}, old: map[string]Item{}, answers: map[string]Answer{}}
		store.cutAt = time.Now().Add(duration / 2)
		cfg.Callers = []Caller{{Name: "a", Store: store}, {Name: "b", Store: store}, {Name: "c", Store: store}}
		r := NewRecorder(cfg)
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		r.Run(ctx)
		record = r.Finish(t.Context())
		time.Sleep(time.Second) // For the store's last goroutines.
	})
	return record.Check()
}

func TestARightStorePasses(t *testing.T) {
	t.Parallel()
	verdict := recordFake(t, "")
	if c := verdict.Counts; !verdict.Passed || min(c.Writes, c.Reads, c.Unknown, c.Repeats, c.ReadBack) == 0 {
		t.Errorf("%v\n%v", c, verdict.Findings)
	}
}

func TestTheWorkloadExposesWrongStores(t *testing.T) {
	for b, check := range map[bug]Check{
		"loses a write":    WriteLost,
		"reads the past":   NotLinearizable,
		"forgets an id":    RetryDiffered,
		"refuses too late": RefusalApplied,
		"oversells":        NotLinearizable,
	} {
		t.Run(string(b), func(t *testing.T) {
			t.Parallel()
			if verdict := recordFake(t, b); verdict.Passed || !verdict.Findings.Has(check) {
				t.Errorf("want %s, got:\n%v", check, verdict.Findings)
			}
		})
	}
}

// The usual mix alone misses it in a quarter of the runs, and with tallies in one of thousands.
func TestTalliesExposeTheLossOfAMoment(t *testing.T) {
	t.Parallel()
	cfg, missed := Config{Rate: 400, Tallies: true}, 0
	if verdict := recordFakeWith(t, "", cfg, 5*time.Second); !verdict.Passed {
		t.Error(verdict.Findings)
	}
	for cfg.Seed = range 40 {
		if recordFakeWith(t, "syncs late", cfg, 400*time.Millisecond).Passed {
			missed++
		}
	}
	if missed > 2 {
		t.Errorf("the loss was missed in %d runs of 40", missed)
	}
}

func TestTheRecorderNotesAStepOfTheWallClock(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		store := &fakeStore{
			dice: rand.New(rand.NewPCG(1, 1)),
			rows: map[string]Item{}, old: map[string]Item{}, answers: map[string]Answer{},
		}
		r := NewRecorder(Config{Rate: DefaultRate, Callers: []Caller{{Name: "a", Store: store}}})
		const stepAt, step = 500 * time.Millisecond, 33 * time.Second
		realOffset := r.wallOffset
		r.wallOffset = func() time.Duration {
			if r.now() < stepAt {
				return realOffset()
			}
			return realOffset() + step
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*stepAt)
		defer cancel()
		r.Run(ctx)
		shifts := r.Finish(t.Context()).ClockShifts
		time.Sleep(time.Second) // For the store's last goroutines.
		if len(shifts) != 1 {
			t.Fatalf("want one shift, got %+v", shifts)
		}
		got := shifts[0]
		if got.Offset != step || got.After >= stepAt || got.Before < stepAt || got.Before-got.After > callTimeout/10 {
			t.Errorf("want a shift of %v closely around %v, got %+v", step, stepAt, got)
		}
	})
}
