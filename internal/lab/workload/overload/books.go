package overload

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/model/kv"
)

const (
	orderSize = 300
	auditors  = 1024
)

// books hold what the clients were told about every write.
type books struct {
	items  []shelf
	orders int
	pages  []*[pageSize]kv.Outcome // Of the orders. A page never moves, so each can be filled in with no lock.
}

const pageSize = 4096

func (b *books) newOrder() (order int, told *kv.Outcome) {
	if order, b.orders = b.orders, b.orders+1; order%pageSize == 0 {
		b.pages = append(b.pages, new([pageSize]kv.Outcome))
	}
	return order, b.told(order)
}

func (b *books) told(order int) *kv.Outcome { return &b.pages[order/pageSize][order%pageSize] }

// A shelf counts the decrements of one item, by their outcome.
type shelf [kv.Unknown + 1]int64

func (s *shelf) enter(o kv.Outcome) { atomic.AddInt64(&s[o], 1) }

// letters is long enough that the orders in one block of a store do not overlap,
// so they do not compress.
var letters = sync.OnceValue(func() []byte {
	b := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b) // It never fails.
	return b
})

func scatter(order, among int) int {
	return int(uint64(order) * 0x9e3779b97f4a7c15 >> 33 % uint64(among))
}

func orderValue(order int) []byte {
	return letters()[scatter(order, len(letters())-orderSize):][:orderSize:orderSize]
}

func (g *Group) orderKey(order int) string {
	return g.tags[scatter(order, len(g.tags))] + "/order/" + strconv.Itoa(order)
}

// An audit reads back every key that a group wrote, or was refused.
type audit struct {
	*Group
	table   *client.Table
	mayDrop func(key string) bool

	mu    sync.Mutex
	found *history.Findings
}

// Audit checks a closed crowd's books, and adds what is wrong to found. For the keys
// that mayDrop picks, a failover excuses a missing write; nothing excuses a refused one
// that is there.
func (g *Group) Audit(ctx context.Context, c *client.Client, mayDrop func(key string) bool, found *history.Findings) error {
	a := &audit{Group: g, table: c.Table(g.Table), mayDrop: mayDrop, found: found}
	checks, ctx := errgroup.WithContext(ctx)
	for first := range auditors {
		checks.Go(func() (err error) {
			for i := first; i < len(g.books.items) && err == nil; i += auditors {
				err = a.checkItem(ctx, i)
			}
			for i := first; i < g.books.orders && err == nil; i += auditors {
				err = a.checkOrder(ctx, i)
			}
			return err
		})
	}
	return checks.Wait()
}

func (a *audit) checkItem(ctx context.Context, item int) error {
	key, told := a.tags[item], a.books.items[item]
	if told == (shelf{}) {
		return nil
	}
	stock, err := a.read(ctx, key)
	left, _ := strconv.ParseInt(string(stock.Value), 10, 64) // A missing counter is zero.
	switch ok := told[kv.Answered]; {
	case err != nil:
	case told[kv.Invalid] > 0:
		a.add(history.RequestRejected, "%d decrements of %s", told[kv.Invalid], key)
	case -left > ok+told[kv.Unknown] || -left < ok && !a.mayDrop(key):
		a.add(history.StockNotConserved, "%s is %d, after %d decrements that were ok, %d unknown and %d refused", key, left, ok, told[kv.Unknown], told[kv.Refused])
	}
	return err
}

func (a *audit) checkOrder(ctx context.Context, order int) error {
	key, told := a.orderKey(order), *a.books.told(order)
	got, err := a.read(ctx, key)
	switch {
	case err != nil:
	case told == kv.Invalid:
		a.add(history.RequestRejected, "the order %s", key)
	case got.Found && told == kv.Refused:
		a.add(history.RefusalApplied, "the order %s was refused, and exists", key)
	case got.Found && !bytes.Equal(got.Value, orderValue(order)):
		a.add(history.ValueInvented, "the order %s reads back changed", key)
	case !got.Found && told == kv.Answered && !a.mayDrop(key):
		a.add(history.WriteLost, "the order %s was acknowledged, and is missing", key)
	}
	return err
}

// read insists until ctx ends: the audit too is more than a small cell can take.
func (a *audit) read(ctx context.Context, key string) (client.Result, error) {
	for {
		got, err := a.table.Get(ctx, key)
		if !errors.Is(err, client.ErrRefused) || ctx.Err() != nil {
			return got, err
		}
		time.Sleep(Tick)
	}
}

func (a *audit) add(check history.Check, format string, args ...any) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.found.Add(check, format, args...)
}
