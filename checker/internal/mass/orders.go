package mass

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os/signal"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/checker/internal/history"
)

const (
	shopItems = 120
	shopStock = 1_000_000 // Of each item, at first.
)

// books are all that the callers of a shop were told.
type books struct {
	Orders     map[string]*order
	Deliveries []delivery
}

// A delivery is an import of stock, which took effect between two times.
type delivery struct {
	Lines     []client.Line
	Sent, Got time.Time
}

// A shop changes orders in a durable inventory, while others list them and follow their feed.
type shop struct {
	*load
	inventory *client.Inventory
	gateways  []gateway

	mu sync.Mutex
	books
}

func itemName(i int) string { return fmt.Sprintf("item %03d é", i) }

func someLines(n int, most int64) []client.Line {
	chosen := units{}
	for _, i := range rand.Perm(shopItems)[:n] {
		chosen[itemName(i)] = 1 + rand.Int64N(most)
	}
	return chosen.lines()
}

// deliver imports stock, and then repeats the import, which must add nothing.
func (s *shop) deliver(lines []client.Line) {
	id, sent := fmt.Sprint("delivery-", len(s.Deliveries)), time.Now()
	for _, isRepeat := range []bool{false, true} {
		var duplicate bool
		err := s.persist(func(ctx context.Context) (err error) {
			duplicate, err = s.inventory.ImportStock(ctx, lines, id)
			return err
		})
		if err != nil || isRepeat && !duplicate {
			s.violation("the import %s, repeated %v, gave %v, %v", id, isRepeat, duplicate, err)
		} else if !isRepeat {
			s.Deliveries = append(s.Deliveries, delivery{lines, sent, time.Now()})
		}
	}
	s.count("imports of stock")
}

// someCall makes up a call, which need not be allowed. Every update names a version, since a late try could otherwise undo a later one.
func (o *order) someCall() orderCall {
	switch n := rand.IntN(10); {
	case n < 5:
		line := anyOf(o.now().Lines)
		line.Quantity = 1 + rand.Int64N(2)
		return orderCall{kind: "return", lines: []client.Line{line}, requestID: fmt.Sprint(rand.Uint64()), noRestock: n < 2}
	case n < 9:
		version := o.Version - client.Version(rand.IntN(8)/7)
		return orderCall{kind: "update", text: fmt.Sprint("text ", rand.Uint64()), final: n == 8, ifVersion: &version}
	}
	return orderCall{kind: "cancel"}
}

// race sends one or two calls at once, and reads the order.
func (s *shop) race(o *order, calls ...orderCall) {
	sent, applied := time.Now(), make([]bool, len(calls))
	var wg sync.WaitGroup
	for i, c := range calls {
		wg.Go(func() {
			if rand.IntN(8) == 0 { // Its twin goes to another node.
				wg.Go(func() { s.send(o.ID, c) })
			}
			_, err := s.send(o.ID, c)
			applied[i] = err == nil
			s.count(fmt.Sprintf("calls of %s that applied: %v", c.kind, err == nil))
		})
	}
	wg.Wait()
	got := time.Now()
	then, err := s.send(o.ID, orderCall{kind: "get"})
	if err == nil {
		err = o.settle(calls, applied, then, sent, got)
	}
	if err != nil {
		s.violation("order %s: %v", o.ID, err)
		o.Stages, o.Version = append(o.Stages, stage{[]view{viewOf(then)}, sent, got}), then.Version
	}
	for i, c := range calls {
		if applied[i] && (c.kind == "return" || c.kind == "place" && len(o.applied) == 0) {
			o.applied = append(o.applied, c)
		}
	}
}

// repeat sends an old call again, which must change nothing.
func (s *shop) repeat(o *order) {
	c := anyOf(o.applied)
	cart, err := s.send(o.ID, c)
	if c.kind == "place" && o.now().State == client.CartCanceled && codeOf(err) == "cart_ended" {
		return
	}
	if s.count("late repeats"); err != nil || !cart.Duplicate || cart.Version != o.Version || !viewOf(cart).equal(o.now()) {
		s.violation("order %s is %+v, and a repeat of %+v gave %+v, %v", o.ID, o.now(), c, cart, err)
	}
}

func (s *shop) place() *order {
	o := &order{Customer: fmt.Sprint(rand.IntN(5))}
	var id string
	if err := s.persist(func(ctx context.Context) (err error) {
		id, err = s.inventory.Customer(o.Customer).NewCartID(ctx, client.InCell(anyOf([]string{"east-1", "west-1", "north-1"})))
		return err
	}); err != nil {
		s.violation("no id was made: %v", err)
		return nil
	}
	c := orderCall{kind: "place", text: "order " + id, lines: someLines(anyOf([]int{1, 1, 1, 2, 2, 2, 3, 3, 5, client.MaxCartLines}), 4)}
	sent := time.Now()
	cart, err := s.send(id, c)
	if codeOf(err) == "cart_ended" { // The id has outlived --keep, so no listing may ever show it.
		s.count("ids that grew too old")
		return nil
	}
	if o.ID, o.applied = id, []orderCall{c}; err == nil {
		err = o.settle(o.applied, []bool{true}, cart, sent, time.Now())
	}
	if err != nil {
		s.violation("order %s: %v", id, err)
		return nil
	}
	s.count("orders")
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Orders[id] = o
	return o
}

// serve takes one step for an owner, and returns its orders.
func (s *shop) serve(own []*order) []*order {
	n := rand.IntN(10)
	if n < 3 || len(own) == 0 {
		if o := s.place(); o != nil {
			own = append(own, o)
		}
		return own
	}
	switch o := anyOf(anyOf([][]*order{own, own[len(own)-1:]})); {
	case n < 4:
		s.repeat(o)
	case n < 7:
		s.race(o, o.someCall(), o.someCall())
	default:
		s.race(o, o.someCall())
	}
	return own
}

// checkStock demands that an inventory with these carts has the stock that it may have had between two times.
func (s *shop) checkStock(carts []client.Cart, from, to time.Time) {
	least, open := units{}, units{}
	for _, d := range s.Deliveries {
		for _, line := range d.Lines {
			if d.Got.Before(from) {
				least[line.Item] += line.Quantity
			} else if d.Sent.Before(to) {
				open[line.Item] += line.Quantity
			}
		}
	}
	for _, cart := range carts {
		viewOf(cart).take(least)
	}
	for item, want := range least {
		var got client.Stock
		err := s.persist(func(ctx context.Context) (err error) {
			if got, err = s.inventory.Stock(ctx, item); err == nil && !got.Exact {
				return errors.New("the stock is an estimate")
			}
			return err
		})
		if s.count("counts of stock"); err != nil || got.Available < want || got.Available > want+open[item] {
			s.violation("%s has %d units, and should have %d, or up to %d more: %v", item, got.Available, want, open[item], err)
		}
	}
}

// checkWhole compares all of an inventory that nobody changes with what the books have between two times.
func (s *shop) checkWhole(from, to time.Time) {
	whole := s.list(cartQuery{}, client.MaxCartsInPage)
	whole.from, whole.to = from, to
	s.checkListing(whole)
	s.checkStock(whole.carts, from, to)
}

// OrdersMain runs a shop in the default inventory of three cells until SIGTERM. It must be durable and have a feed. With -restored,
// it compares a restored inventory with the books that the shop left.
func OrdersMain(args []string) error {
	flags := flag.NewFlagSet("orders", flag.ExitOnError)
	rate := flags.Int("rate", 150, "steps a second")
	restored := flags.String("restored", "", "the name of a restored inventory")
	var at time.Time
	flags.TextVar(&at, "at", at, "the moment to which it was restored")
	flags.Parse(args)
	s, path := &shop{load: new(load), books: books{Orders: map[string]*order{}}}, filepath.Join(flags.Arg(0), "orders.gob.gz")
	if err := s.connect(); err != nil {
		return err
	}
	if *restored != "" {
		if err := history.Decode(path, &s.books); err != nil {
			return err
		}
		const clockError = 20 * time.Millisecond
		s.inventory = s.client.Inventory(*restored)
		s.checkWhole(at.Add(-clockError), at.Add(clockError))
		return s.verdict("listed carts", "counts of stock")
	}
	s.inventory, s.gateways = s.client.Inventory("default"), dialGateways()
	s.run(*rate)
	return errors.Join(history.Save(path, s.books), s.verdict("orders", "late repeats", "listed carts", "scanned carts", "changes of carts", "counts of stock"))
}

func (s *shop) run(rate int) {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	first := someLines(shopItems, 1)
	for i := range first {
		first[i].Quantity = shopStock
	}
	s.deliver(first)
	var wg sync.WaitGroup
	every := func(pause time.Duration, do func()) {
		wg.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(pause) {
				do()
			}
		})
	}
	var listings []listing
	var followers []*follower
	every(3*time.Second, func() { s.deliver(someLines(1+rand.IntN(shopItems), 50)) })
	every(time.Second, func() { listings = append(listings, s.list(someQuery(), anyOf([]int{20, 100, client.MaxCartsInPage}))) })
	every(4*time.Second, func() { followers = s.tend(followers) })
	const clerks = 96
	for range clerks {
		var own []*order
		every(clerks*time.Second/time.Duration(rate)+rand.N(50*time.Millisecond), func() { own = s.serve(own) })
	}
	wg.Wait()

	for _, listing := range listings {
		s.checkListing(listing)
	}
	for _, f := range followers {
		s.checkFollower(f)
	}
	s.checkWhole(time.Now(), time.Now())
}
