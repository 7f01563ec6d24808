package store

import (
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/lab/knownbug"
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
	if knownbug.Expect(t, knownbug.Bug{ID: "storage-4", Symptom: `a scan that found nothing went through a buffer`}) {
		return
	}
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
