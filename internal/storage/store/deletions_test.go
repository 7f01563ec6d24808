package store

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A passCounter counts how often an ordered read goes through all of a replica's write buffers.
type passCounter struct {
	sync.Mutex
	passes int
}

func (c *passCounter) Yield(p Point) {
	if p == BuffersRead {
		c.passes++
	}
}

// A scan runs on the event loop, and its caller cannot end it while it yields no row. If it went through the whole
// buffer once for every few hundred deleted keys, its time would grow with the square of their number.
func TestAScanOverDeletedKeysGoesThroughTheBufferOnlyAFewTimes(t *testing.T) {
	const deleted, fewPasses = 100_000, 10
	counter := new(passCounter)
	o := options(vfs.NewMem())
	o.Interleaver = counter
	r := openWith(t, o)
	defer r.close()
	state := stateOf(1, keyspace.Whole(1))
	var e eval.Effects
	for i := range deleted {
		e.Changes = append(e.Changes, eval.Change{Position: 5, Key: fmt.Append(nil, "{lamp}:held:", i), Deleted: true})
	}
	r.must(r.Apply([]Update{quick(&state, e)}))

	for row, err := range r.Rows(1, 5, nil) {
		t.Fatalf("got the row %q, and the error %v", row.Key, err)
	}
	if counter.passes > fewPasses {
		t.Errorf("a scan that found nothing went through a buffer of %d changes %d times", deleted, counter.passes)
	}
}

// The evaluator can end a page only when the store yields something. So the work before that must not grow with the
// number of deleted keys.
func TestAScanOverDeletedKeysReturnsToItsCallerAfterBoundedWork(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const some, many = 10_000, 80_000
		forSome, forMany := readsToPassDeletedKeys(t, some), readsToPassDeletedKeys(t, many)
		if forMany > 2*forSome {
			t.Errorf("a scan read the disk %d times before it returned with %d deleted keys, and %d times with %d", forMany, many, forSome, some)
		}
	})
}

// readsToPassDeletedKeys deletes keys that are in files, and counts the reads of the disk until a scan first yields or ends.
func readsToPassDeletedKeys(t *testing.T, keys int) int64 {
	var reads atomic.Int64
	r := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			reads.Add(1)
		}
		return nil
	})))
	defer r.close()
	state := stateOf(1, keyspace.Whole(1))
	var writes, deletions eval.Effects
	for i := range keys {
		key := fmt.Append(nil, "{lamp}:held:", i)
		writes.Changes = append(writes.Changes, eval.Change{Position: 5, Key: key, Row: eval.Row{Value: key}})
		deletions.Changes = append(deletions.Changes, eval.Change{Position: 5, Key: key, Deleted: true})
	}
	r.apply(&state, writes)
	r.must(r.Spill())
	r.must(r.db.Flush())
	r.must(r.Apply([]Update{quick(&state, deletions)}))
	time.Sleep(time.Minute) // Pebble's background work ends first.

	before := reads.Load()
	for _, err := range r.Rows(1, 5, nil) {
		r.must(err)
		break
	}
	return reads.Load() - before
}

// An onYield runs a function, once, when an ordered read has copied from the buffers.
type onYield struct {
	sync.Mutex
	then func()
}

func (y *onYield) Yield(p Point) {
	if then := y.then; p == BuffersRead && then != nil {
		y.then = nil
		then()
	}
}

// A read does not copy the deletions that it finds in a buffer, and a later write replaces them there.
func TestAScanDoesNotShowADeletedValueWhoseKeyIsWrittenAgainMeanwhile(t *testing.T) {
	during := new(onYield)
	o := options(vfs.NewMem())
	o.Interleaver = during
	r := openWith(t, o)
	defer r.close()
	state := stateOf(1, keyspace.Whole(1))
	r.apply(&state, filling("old", 5))
	deletion := eval.Change{Position: 5, Key: []byte("\xff"), Deleted: true, WasExpiring: true}
	r.must(r.Apply([]Update{quick(&state, eval.Effects{Changes: []eval.Change{deletion}})}))

	during.then = func() { r.must(r.Apply([]Update{quick(&state, filling("new", 5))})) }
	for row, err := range r.Rows(1, 5, nil) {
		r.must(err)
		if string(row.Value) != "new" {
			t.Errorf("the scan shows the value %q, which was deleted before it began", row.Value)
		}
	}
}

// The read takes the buffered rows in two parts, and a gap falls due at Pebble's last key within the first.
func TestADumpListsNoRowTwiceAfterAGap(t *testing.T) {
	r := open(t, vfs.NewMem())
	defer r.close()
	state := stateOf(1, keyspace.Whole(1))
	var deletions, writes, last eval.Effects
	for i := range GapKeys {
		deletions.Changes = append(deletions.Changes, eval.Change{Position: 5, Key: fmt.Append(nil, "a", i), Deleted: true})
	}
	for i := range overlaySize + 1 {
		writes.Changes = append(writes.Changes, eval.Change{Position: 5, Key: fmt.Append(nil, "b", i)})
	}
	last.Changes = []eval.Change{{Position: 5, Key: []byte("c")}}
	r.apply(&state, deletions)
	r.apply(&state, last)
	r.must(r.Spill())
	r.must(r.Apply([]Update{quick(&state, writes)}))

	var all eval.Effects
	pages := 0
	for place := []byte{}; place != nil; pages++ {
		var err error
		place, err = r.Dump(state.Range.Bounds, place, gapSize/2, &all)
		r.must(err)
	}
	if want := len(writes.Changes) + 1; len(all.Changes) != want || pages < 2 {
		t.Errorf("%d pages listed %d rows of %d", pages, len(all.Changes), want)
	}
}
