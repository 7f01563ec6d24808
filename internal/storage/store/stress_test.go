package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A bustle is a store with all of a node's goroutines at work on it. One applies
// entries and checks every answer, and a twin that is left alone applies them too.
type bustle struct {
	rig
	twin   rig
	dice   *rand.Rand
	states []*State
	rows   map[keyspace.Position]eval.Row
	issued []eval.Retry
}

// There are more spots than fit in one overlay.
const spots = 4 * overlaySize

func spot(i int) keyspace.Position { return math.MaxUint64 / spots * keyspace.Position(i) }

func TestEveryAnswerIsRightWhileEverythingRunsAtOnce(t *testing.T) {
	runEverythingAtOnce(t, func(rig) {})
}

// No filter is in memory, and one read of a filter in ten fails.
func TestEveryAnswerIsRightWhileEverythingRunsAtOnceWithUnreliableFilterFiles(t *testing.T) {
	runEverythingAtOnce(t, func(r rig) {
		r.replaceFilters(0, errorfs.Wrap(r.options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && rand.N(10) == 0 {
				return errorfs.ErrInjected
			}
			return nil
		})))
	})
}

func runEverythingAtOnce(t *testing.T, prepare func(rig)) {
	o := options(vfs.NewMem())
	o.CacheSize, o.MemTableSize, o.BulkSize = 256<<10, 1<<20, 8<<10
	b := &bustle{
		rig: openWith(t, o), twin: open(t, vfs.NewMem()), dice: rand.New(rand.NewPCG(1, 2)),
		states: []*State{new(stateOf(1, keyspace.Whole(1)))}, rows: map[keyspace.Position]eval.Row{},
	}
	defer b.close()
	defer b.twin.close()
	prepare(b.rig)
	b.both(Update{State: *b.states[0], Reshaped: true})
	defer b.meddle(t)()
	for i := range 600 {
		state := b.states[b.dice.IntN(len(b.states))]
		switch b.both(b.entry(state)); {
		case i%150 == 149:
			b.split(state)
		case i%100 == 70:
			b.replace(state)
		case i%100 == 60:
			b.sweep(b.rig, state.Range.Bounds)
			b.sweep(b.twin, state.Range.Bounds)
		}
		b.check()
	}
	for _, state := range b.states {
		if b.contents(state.Range.ID) != b.twin.contents(state.Range.ID) {
			t.Errorf("the replicas of range %d differ", state.Range.ID)
		}
	}
}

// meddle runs all the background work, over and over, until it is stopped.
func (b *bustle) meddle(t *testing.T) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	for _, work := range []func() error{b.Spill, b.Flush, b.fetch, b.fetch, b.tend, b.peek} {
		running.Go(func() {
			for ctx.Err() == nil {
				if err := work(); err != nil {
					t.Error(err)
					return
				}
				time.Sleep(rand.N(2 * time.Millisecond))
			}
		})
	}
	return func() { cancel(); running.Wait() }
}

func (b *bustle) fetch() error {
	return b.Fetch(b.Misses(func(yield func(Key) bool) {
		for i := 0; i < 50 && yield(Key{Table: 1, Position: spot(rand.N(spots)), Key: theKey}); i++ {
		}
	}))
}

func (b *bustle) tend() error {
	b.Debt()
	return errors.Join(b.Tend(context.Background()), b.CollectRetryFiles(context.Background()))
}

func (b *bustle) peek() error {
	export, err := b.Export(1)
	if export != nil {
		defer export.Close()
		_, err = export.Next(1000)
	}
	return err
}

func (b *bustle) both(u Update) {
	b.must(b.Apply([]Update{u}))
	b.must(b.twin.Apply([]Update{u}))
}

func (b *bustle) entry(state *State) Update {
	e := eval.Effects{Meta: state.Meta}
	e.Meta.Clock = kv.Timestamp(len(b.issued) + 1)
	e.Meta.Window.Newest[0] = e.Meta.Clock
	for range 20 {
		p := spot(b.dice.IntN(spots))
		if !state.Range.Bounds.Contains(1, p) {
			continue
		}
		c := eval.Change{Position: p, Key: theKey, Deleted: b.dice.IntN(4) == 0, WasExpiring: b.rows[p].Expires != 0}
		if delete(b.rows, p); !c.Deleted {
			value := fmt.Appendf(nil, "%*d", 1+200*b.dice.IntN(2), len(b.issued))
			c.Row = eval.Row{Value: value, Version: e.Meta.Clock, Expires: kv.Timestamp(b.dice.IntN(4))}
			b.rows[p] = c.Row
		}
		retry := eval.Retry{Position: p, ID: kv.RequestID{Born: e.Meta.Clock, Seq: uint64(len(b.issued))}, Record: fmt.Append(nil, len(b.issued))}
		e.Changes, e.Retries, b.issued = append(e.Changes, c), append(e.Retries, retry), append(b.issued, retry)
	}
	return quick(state, e)
}

func (b *bustle) split(left *State) {
	right := *left
	left.Range, right.Range = left.Range.SplitBy(cell.Split{At: left.Range.Bounds.Middle() + 1, Right: cell.RangeID(len(b.states) + 1)})
	b.states = append(b.states, &right)
	b.both(Update{State: *left, Right: &right, Reshaped: true})
}

// replace leaves the store behind by an entry, and sends it a snapshot.
func (b *bustle) replace(state *State) {
	if b.dice.IntN(2) == 0 {
		b.must(b.Apply([]Update{{State: *state, Erase: true}}))
	}
	b.must(b.twin.Apply([]Update{b.entry(state)}))
	b.must(b.stage(b.twin, state.Range.ID, 1<<16).Install(state.Range.Bounds))
}

func (b *bustle) check() {
	for range 10 {
		retry := b.issued[len(b.issued)-1-b.dice.IntN(1+b.dice.IntN(len(b.issued)))]
		p, want := retry.Position, b.rows[retry.Position]
		if row, _, err := b.Row(1, p, theKey); err != nil || fmt.Sprint(row) != fmt.Sprint(want) {
			b.t.Fatalf("at %x got %v, %v; want %v", p, row, err, want)
		}
		if record, _, err := b.Retry(1, p, retry.ID); err != nil || !slices.Equal(record, retry.Record) {
			b.t.Fatalf("%v has the record %q, %v", retry, record, err)
		}
	}
}

// sweep reads a whole range in order.
func (b *bustle) sweep(r rig, bounds keyspace.Bounds) {
	var rows, expiring, wantRows, wantExpiring []string
	for i := range spots {
		if row, exists := b.rows[spot(i)]; exists && bounds.Contains(1, spot(i)) {
			if wantRows = append(wantRows, fmt.Sprint(spot(i), row)); row.Expires != 0 {
				wantExpiring = append(wantExpiring, fmt.Sprint(spot(i), row.Expires))
			}
		}
	}
	for row, err := range r.Expiring(bounds, nil) {
		b.must(err)
		expiring = append(expiring, fmt.Sprint(row.Position, row.Expires))
	}
	var all eval.Effects
	for place := []byte{}; place != nil; {
		var err error
		place, err = r.Dump(bounds, place, 100_000, &all)
		b.must(err)
	}
	for _, c := range all.Changes {
		rows = append(rows, fmt.Sprint(c.Position, c.Row))
	}
	if !slices.Equal(rows, wantRows) || !slices.Equal(expiring, wantExpiring) {
		b.t.Fatalf("got %d rows of %d and %d expiries of %d, or the wrong ones", len(rows), len(wantRows), len(expiring), len(wantExpiring))
	}
}
