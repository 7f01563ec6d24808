package inventorysim

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A sharedWorld lets goroutines use a world's spans. Its standbys keep up, and nothing fails.
type sharedWorld struct {
	mu         sync.Mutex
	world      *world
	began      time.Time
	background sync.WaitGroup
}

// A goroutineDriver runs the protocol as the Go client would.
type goroutineDriver struct {
	*sharedWorld
	deadline time.Time
}

func (w *sharedWorld) call() goroutineDriver { return goroutineDriver{w, time.Now().Add(callTimeout)} }

func (d goroutineDriver) Exec(table inventory.Table, cmd kv.Command) kv.Result {
	if time.Sleep(ms); cmd.WaitRemote {
		defer time.Sleep(80 * ms)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.world.now = d.Now()
	d.world.sent[table]++
	return d.world.span(table, string(keyspace.Tag(cmd.Ops[0].Key))).run(cmd)
}

func (d goroutineDriver) Each(n int, f func(inventory.Driver, int)) {
	var all sync.WaitGroup
	for i := range n {
		all.Go(func() { f(d, i) })
	}
	all.Wait()
}

func (d goroutineDriver) Go(f func(inventory.Driver)) { d.background.Go(func() { f(d.call()) }) }

func (d goroutineDriver) Wait(done <-chan struct{}, limit time.Duration) {
	select {
	case <-done:
	case <-time.After(limit):
	}
}

func (d goroutineDriver) Remaining() time.Duration { return time.Until(d.deadline) }
func (d goroutineDriver) Now() time.Duration       { return time.Since(d.began) }
func (d goroutineDriver) Wall() kv.Timestamp       { return wallAtStart.Add(d.Now()) }

func TestGoroutinesSellExactlyTheStockAndShareTheirFetches(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const stock, shoppers = 500, 800
		w := &sharedWorld{world: newWorld(1, twoCells), began: time.Now()}
		handles := []*inventory.Inventory{w.world.newHandle(), w.world.newHandle()}
		if _, err := handles[0].AddStock(w.call(), "mug", stock, "delivery"); err != nil {
			t.Fatal(err)
		}
		var sold atomic.Int64
		w.call().Each(shoppers, func(d inventory.Driver, i int) {
			cell := min(i%8, 1) // The west has most of the shoppers, and must recall the east's units.
			id := inventory.CartID{Cell: twoCells.Cells[cell], Born: d.Wall(), Random: uint64(i)}
			if _, err := handles[cell].Place(d, id, mugs(1), nil, false); err == nil {
				sold.Add(1)
			} else if inventory.CodeOf(err) != inventory.SoldOut {
				t.Error(err)
			}
		})
		w.background.Wait()
		if atHome := w.world.sent[inventory.Items]; sold.Load() != stock || atHome > shoppers/10 {
			t.Errorf("%d of %d were sold, with %d commands at the item's home", sold.Load(), stock, atHome)
		}
		if inShards := w.world.sent[inventory.Carts]; inShards > 12*shoppers {
			t.Errorf("%d carts sent %d commands to their shards", shoppers, inShards)
		}
		t.Log(w.world.sent)
	})
}
