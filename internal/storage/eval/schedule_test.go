package eval_test

import (
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// Keys get ttls on both sides of the schedule's horizon, and have them changed and removed, so that many hints are wrong.
func TestKeysAreSweptPromptlyAndNeverEarly(t *testing.T) {
	const step = 100 * time.Millisecond
	for _, c := range []struct {
		name   string
		memory int
		late   time.Duration
	}{
		{"with room for every hint", 1 << 20, 400 * time.Millisecond},
		{"with room for a few", 1 << 10, 21 * time.Second}, // A pass leaves a key that the store has yet to take.
		{"with room for none", 0, 21 * time.Second},
	} {
		t.Run(c.name, func(t *testing.T) {
			r, random, memory := newRig(t), rand.New(rand.NewPCG(7070, 0)), &eval.ScheduleMemory{Limit: c.memory}
			defer r.close()
			elect := func() {
				r.catchUp()
				r.leader.Release()
				if memory.Used() != 0 {
					t.Fatalf("a leader has left %d bytes counted", memory.Used())
				}
				r.leader = eval.New(r.store, r.state.Range.Bounds, r.state.Meta, eval.Limits{RetryWindow: retryWindow, ScheduleMemory: memory}, r.now)
			}
			elect()
			expiries, swept := map[string]kv.Timestamp{}, 0
			for range 3000 {
				r.wait(step)
				key := fmt.Sprint("k", random.IntN(400))
				op := putFor(key, "v", time.Duration(random.IntN([]int{1, 500, 5000, 90_000}[random.IntN(4)]))*time.Millisecond)
				results, _ := r.run(command(op))
				if delete(expiries, key); results[0].Code != kv.OK {
					t.Fatalf("a put ended in %+v", results[0])
				} else if op.TTL != 0 {
					expiries[key] = r.now.Wall.Add(op.TTL)
				}
				if roll := random.IntN(600); roll == 0 {
					elect()
				} else if roll < 200 {
					r.catchUp()
				}
				for due, effects := r.sweep(); due; due, effects = r.sweep() {
					for i := 0; effects != nil && i < len(effects.Changes); i++ {
						key := string(effects.Changes[i].Key)
						if at, expires := expiries[key]; !expires || at > r.now.Wall {
							t.Fatalf("%s was swept at %d, and expires at %d", key, r.now.Wall, at)
						}
						delete(expiries, key)
						swept++
					}
				}
				for key, at := range expiries {
					if late := r.now.Wall.Sub(at); late > c.late {
						t.Fatalf("%s is still there, %v after its time", key, late)
					}
				}
				if memory.Used() > memory.Limit {
					t.Fatalf("the schedule takes %d bytes", memory.Used())
				}
			}
			r.catchUp()
			if stored, want := slices.Sorted(slices.Values(r.expiring())), slices.Sorted(maps.Keys(expiries)); swept < 1000 || !slices.Equal(stored, want) {
				t.Errorf("%d keys were swept, which left %q, and not %q", swept, stored, want)
			}
		})
	}
}

// countingReader counts the entries of the expiry index that are read.
type countingReader struct {
	eval.Reader
	entries int
}

func (c *countingReader) Expiring(bounds keyspace.Bounds, start []byte) iter.Seq2[eval.Keyed, error] {
	return func(yield func(eval.Keyed, error) bool) {
		for entry, err := range c.Reader.Expiring(bounds, start) {
			if c.entries++; !yield(entry, err) {
				return
			}
		}
	}
}

func TestAnExpiryDoesNotWaitForTheKeysThatAreNotDue(t *testing.T) {
	r := newRig(t)
	defer r.close()
	for i := range 1000 {
		r.run(command(putFor(fmt.Sprint("{t}lasting", i), "v", 24*time.Hour)))
	}
	r.catchUp()
	reader := &countingReader{Reader: r.store}
	r.leader = eval.New(reader, r.state.Range.Bounds, r.state.Meta, eval.Limits{RetryWindow: retryWindow}, r.now)
	r.run(command(putFor("{t}short", "v", time.Second)))
	r.catchUp()
	r.wait(2 * time.Second)
	r.leader.Begin(r.now)
	_, err := r.leader.HurrySweep()
	r.must(err)
	if effects := r.seal(); effects == nil || len(effects.Changes) != 1 || string(effects.Changes[0].Key) != "{t}short" || reader.entries > 0 {
		t.Errorf("one page read %d entries of the index, and had the effects %+v", reader.entries, effects)
	}
}

func TestAfterASplitTheSweepLeavesTheOtherSidesKeys(t *testing.T) {
	r := newRig(t)
	defer r.close()
	left, want := keyspace.Bounds{Table: table, Last: 1 << 63}, 0
	for i := range 50 {
		key := fmt.Sprint("k", i)
		if r.run(command(putFor(key, "v", time.Second))); left.Contains(table, keyspace.PositionOf([]byte(key))) {
			want++
		}
	}
	r.apply(25)
	r.leader.Stored(r.state.Index)
	r.leader.Shrink(left)
	r.sweep()
	r.wait(2 * time.Second)
	if _, effects := r.sweep(); len(effects.Changes) != want {
		t.Errorf("the sweep deleted %d keys, want %d", len(effects.Changes), want)
	}
}

// A change of role or of retention closes the feed's logs, and a hurried page may be the next thing that writes.
func TestAnExpiryIsInTheFeedThoughItsSettingsHaveJustChanged(t *testing.T) {
	r := newFeedRig(t)
	for i := range 300 {
		r.batch(command(putFor(fmt.Sprint("k", i), "v", time.Second)))
	}
	r.catchUp()
	r.elect()
	r.startNow()
	r.wait(2 * time.Second)
	r.sweep()
	r.keepFor(time.Hour)
	r.leader.Begin(r.now)
	_, err := r.leader.HurrySweep()
	r.must(err)
	r.seal()
	r.catchUp()
	if changes, err := r.changes(); len(changes) != 300 || len(r.expiring()) > 0 {
		t.Errorf("the feed has %d of 300 expiries, and %d keys are left: %v", len(changes), len(r.expiring()), err)
	}
}
