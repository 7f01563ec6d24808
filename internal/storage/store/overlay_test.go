package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A churn is one tag with more keys than an ordered read sorts at a time, and a map of what it must hold. It is its
// store's Interleaver, and writes and reads at each step of a flush.
type churn struct {
	sync.Mutex
	rig
	t      *testing.T
	random *rand.Rand
	state  State
	clock  kv.Timestamp
	rows   map[string]eval.Row

	flushing bool
}

const churnPosition = 5

func (c *churn) Yield(p Point) {
	if c.flushing && p != BuffersRead && c.random.IntN(2) == 0 {
		c.write()
		c.expectScans()
	}
}

func (c *churn) anyKey() string { return fmt.Sprintf("%04d", c.random.IntN(3*overlaySize)) }

// write applies one entry, which may be mostly deletions or have none.
func (c *churn) write() {
	var e eval.Effects
	c.clock++
	deletions, changed := c.random.IntN(5), map[string]bool{}
	for range c.random.IntN(4 * overlaySize) {
		key := c.anyKey()
		if changed[key] {
			continue
		}
		changed[key] = true
		change := eval.Change{Position: churnPosition, Key: []byte(key), WasExpiring: c.rows[key].Expires != 0}
		change.Deleted = c.random.IntN(4) < deletions
		delete(c.rows, key)
		if !change.Deleted {
			change.Row = eval.Row{Value: fmt.Append(nil, c.clock), Version: c.clock, Expires: c.clock * kv.Timestamp(c.random.IntN(2))}
			c.rows[key] = change.Row
		}
		e.Changes = append(e.Changes, change)
	}
	c.must(c.Apply([]Update{quick(&c.state, e)}))
}

func (c *churn) flush() {
	c.flushing = true
	c.must(c.Spill())
	c.flushing = false
}

// expectScans reads the rows from any key on, and all the expiries. The buffers may be flushed in the middle of either.
func (c *churn) expectScans() {
	mayFlush := func() {
		if !c.flushing && c.random.IntN(2*overlaySize) == 0 {
			c.must(c.Spill())
		}
	}
	start := c.anyKey()
	var gotRows, gotExpiries []string
	for row, err := range c.Rows(1, churnPosition, []byte(start)) {
		c.must(err)
		gotRows = append(gotRows, string(row.Key)+"="+string(row.Value))
		mayFlush()
	}
	for row, err := range c.Expiring(keyspace.Whole(1), nil) {
		c.must(err)
		gotExpiries = append(gotExpiries, fmt.Sprintf("%s=%d", row.Key, row.Expires))
		mayFlush()
	}

	var wantRows, wantExpiries []string
	for _, key := range slices.Sorted(maps.Keys(c.rows)) {
		row := c.rows[key]
		if key >= start {
			wantRows = append(wantRows, key+"="+string(row.Value))
		}
		if row.Expires != 0 {
			wantExpiries = append(wantExpiries, fmt.Sprintf("%s=%d", key, row.Expires))
		}
	}
	if !slices.Equal(gotRows, wantRows) {
		c.t.Fatalf("after entry %d, the %d rows that were read are not the %d that exist", c.clock, len(gotRows), len(wantRows))
	}
	if !slices.Equal(gotExpiries, wantExpiries) {
		c.t.Fatalf("after entry %d, the %d expiries that were read are not the %d that exist", c.clock, len(gotExpiries), len(wantExpiries))
	}
}

func TestLongOrderedReadsShowExactlyTheLiveKeysAtEveryStepOfAFlush(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := &churn{t: t, random: rand.New(rand.NewPCG(seed, 0)), state: stateOf(1, keyspace.Whole(1)), rows: map[string]eval.Row{}}
			o := options(vfs.NewMem())
			o.Interleaver = c
			c.rig = openWith(t, o)
			defer c.close()
			c.apply(&c.state, eval.Effects{})
			for range 20 {
				c.write()
				if c.random.IntN(2) == 0 {
					c.flush()
				}
				c.expectScans()
			}
		})
	}
}
