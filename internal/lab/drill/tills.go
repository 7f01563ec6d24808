package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// WaitingWriteLost is an order, a cancel or a write that waited, was acknowledged, and is gone.
const WaitingWriteLost history.Check = "waiting_write_lost"

const (
	tillInventory, paymentsTable = "tills", "payments"

	tillItems, tillCustomers = 10, 16
	tillStock                = 1_000_000

	// tillPatience is how long a customer waits for a whole checkout, or for a payment.
	tillPatience = 2 * time.Second
)

// tills are the load of which nothing may be lost. Beside each cell, its customers check out as in examples/checkout, and others
// write to a table whose writes all wait. Calls begin at a steady rate, so that one which hangs hides no later failure.
type tills struct {
	stop    chan struct{}
	running sync.WaitGroup

	mu       sync.Mutex
	sales    []sale
	payments []payment
}

// A tillCall is one attempt at a sale or a payment.
type tillCall struct {
	cell         string // The caller's.
	began, ended time.Time
	err          error
}

type payment struct {
	tillCall
	key string
}

type sale struct {
	tillCall
	customer, cart string
	placing        time.Duration
	cancels        bool
	cancelErr      error
}

func (s *stage) openTills() {
	s.insist("create an inventory and a table", s.cells(), func(ctx context.Context, node adminapi.Client) error {
		return errors.Join(node.CreateInventory(ctx, adminapi.InventorySpec{Name: tillInventory, ChooseWait: true}),
			node.CreateTable(ctx, adminapi.TableSpec{Name: paymentsTable, Replicas: s.Replicas, WaitRemote: true}))
	})
	s.settle()
	t := &tills{stop: make(chan struct{})}
	for i, name := range s.cells() {
		c, err := client.New(s.clientFor(name, s.nodesOf(name)[0]))
		s.must(err)
		s.open = append(s.open, c)
		for item := 0; item < tillItems && i == 0; item++ {
			s.insist("add stock", s.cells(), func(ctx context.Context, _ adminapi.Client) error {
				_, err := c.Inventory(tillInventory).AddStock(ctx, tillItem(item), tillStock, client.RequestID(tillItem(item)))
				return err
			})
		}
		dice := rand.New(rand.NewPCG(s.Seed, uint64(i)))
		t.running.Go(func() { t.serve(s.ctx, c, name, time.Duration(10*float64(time.Second)/s.Rate), dice) })
	}
	s.tills = t
	s.hold(warmUp) // The shards fetch their first units.
}

func tillItem(number int) string { return fmt.Sprint("item-", number) }

func (t *tills) serve(ctx context.Context, c *client.Client, cell string, every time.Duration, dice *rand.Rand) {
	ticker := time.NewTicker(every)
	defer ticker.Stop()
	for n := 0; ; n++ {
		select {
		case <-t.stop:
			return
		case <-ticker.C:
		}
		next := sale{tillCall: tillCall{cell: cell}, customer: fmt.Sprint(cell, ":", dice.IntN(tillCustomers)), cancels: dice.IntN(10) == 0}
		lines := []client.Line{{Item: tillItem(dice.IntN(tillItems)), Quantity: 1}}
		t.running.Go(func() { t.sell(ctx, c.Inventory(tillInventory), next, lines) })
		t.running.Go(func() { t.pay(ctx, c.Table(paymentsTable), payment{tillCall{cell: cell}, fmt.Sprint(cell, "/", n)}) })
	}
}

func (c *tillCall) make(ctx context.Context, call func(context.Context) error) {
	ctx, cancel := context.WithTimeout(ctx, tillPatience)
	defer cancel()
	c.began = time.Now()
	c.err = call(ctx)
	c.ended = time.Now()
}

func (t *tills) pay(ctx context.Context, table *client.Table, p payment) {
	p.make(ctx, func(ctx context.Context) error {
		_, err := table.Put(ctx, p.key, []byte(p.key))
		return err
	})
	t.mu.Lock()
	defer t.mu.Unlock()
	t.payments = append(t.payments, p)
}

func (t *tills) sell(ctx context.Context, inv *client.Inventory, s sale, lines []client.Line) {
	customer, day := inv.Customer(s.customer), client.TTL(24*time.Hour)
	s.make(ctx, func(ctx context.Context) (err error) {
		if s.cart, err = customer.NewCartID(ctx, client.InCell(s.cell)); err != nil {
			return err
		}
		if _, err = inv.Hold(ctx, s.cart, lines, 2*tillPatience); err != nil {
			return err
		}
		held := time.Now()
		_, err = customer.Place(ctx, s.cart, lines, nil, []client.Op{
			client.Put("payment/"+s.cart, []byte("paid"), client.IfAbsent(), day), client.Add("orders", 1, client.Max(tillStock), day),
		})
		s.placing = time.Since(held)
		return err
	})
	if s.cancels = s.cancels && s.err == nil; s.cancels {
		_, s.cancelErr = customer.Cancel(ctx, s.cart, []client.Op{client.Add("orders", -1, day)})
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sales = append(t.sales, s)
}

// between returns the calls that began within a time, and have ended.
func (t *tills) between(from, to time.Time) ([]sale, []payment) {
	t.mu.Lock()
	defer t.mu.Unlock()
	outside := func(c tillCall) bool { return c.began.Before(from) || c.began.After(to) }
	return slices.DeleteFunc(slices.Clone(t.sales), func(s sale) bool { return outside(s.tillCall) }),
		slices.DeleteFunc(slices.Clone(t.payments), func(p payment) bool { return outside(p.tillCall) })
}

// closeTills reads back all that was acknowledged, and checks the customers' counters and the books.
func (s *stage) closeTills() {
	t := s.tills
	close(t.stop)
	t.running.Wait()
	c, err := client.New(s.clientFor(s.cells()[0], everywhere))
	s.must(err)
	defer c.Close()
	ctx, cancel := s.patiently()
	defer cancel()
	var reads errgroup.Group
	reads.SetLimit(256)
	inv, ordered := c.Inventory(tillInventory), make([]bool, len(t.sales))
	for i, sale := range t.sales {
		reads.Go(func() (err error) {
			ordered[i], err = s.checkSale(ctx, inv, sale)
			return err
		})
	}
	for _, p := range t.payments {
		reads.Go(func() error {
			found, err := c.Table(paymentsTable).Get(ctx, p.key)
			if err == nil && p.err == nil && !found.Found {
				s.fail(WaitingWriteLost, "the payment %s was acknowledged, and is gone", p.key)
			}
			return err
		})
	}
	s.must(reads.Wait())
	type account struct{ cell, customer string }
	orders := map[account]int64{}
	for i, sale := range t.sales {
		if ordered[i] {
			orders[account{sale.cell, sale.customer}]++
		}
	}
	for of, count := range orders {
		counter, err := inv.Customer(of.customer).Get(ctx, of.cell, "orders")
		if s.must(err); string(counter.Value) != fmt.Sprint(count) {
			s.fail(CartsWrong, "the customer %s has %d orders, and a counter of %q", of.customer, count, counter.Value)
		}
	}
	audit, err := inv.Check(ctx)
	if s.must(err); len(audit.Imbalances)+len(audit.ClosedShards) > 0 {
		s.fail(CartsWrong, "the books do not balance: %+v", audit)
	}
	s.measure("checkouts that were read back", float64(len(t.sales)), nil)
	s.measure("waiting writes that were read back", float64(len(t.payments)), nil)
}

// checkSale reports whether a sale's cart is an order.
func (s *stage) checkSale(ctx context.Context, inv *client.Inventory, sale sale) (ordered bool, _ error) {
	if sale.cart == "" {
		return false, nil
	}
	cart, err := inv.Cart(ctx, sale.cart)
	if err != nil && !errors.Is(err, client.ErrCartNotFound) {
		return false, err
	}
	ordered = cart.State == client.CartPlaced
	mayBeOrder, mayBeCanceled := !sale.cancels || sale.cancelErr != nil, sale.cancels
	if sale.err == nil && !(ordered && mayBeOrder || cart.State == client.CartCanceled && mayBeCanceled) {
		s.fail(WaitingWriteLost, "the cart %s was placed (and canceled: %v), and is now %q", sale.cart, !mayBeOrder, cart.State)
	}
	return ordered, nil
}
