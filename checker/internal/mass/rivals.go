package mass

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cellstone/cellstone/client"
)

const (
	rivalStock = 1_000_000
	goneItem   = "gone" // It has no units.
)

var rivalItems = []string{"lamp", "wick", "oil", "shade"}

// A rivalLoad places carts the moment that their ids are made, while a second client uses the same ids.
type rivalLoad struct {
	load
	maker, rival *client.Inventory
	cells        []string
	ends         [owners][]client.Cart // What each cart must be for good.
}

// A bid is one call about a cart. It places the lines, unless it holds them or cancels.
type bid struct {
	kind  string
	lines []client.Line
	cart  client.Cart
	err   error
}

func (l *rivalLoad) send(inv *client.Inventory, id string, b *bid) {
	b.err = l.persist(func(ctx context.Context) (err error) {
		if b.kind == "hold" {
			b.cart, err = inv.Hold(ctx, id, b.lines, time.Hour)
		} else {
			b.cart, err = sendByGo(ctx, inv, id, orderCall{kind: b.kind, lines: b.lines, text: id})
		}
		if b.cart.ShardClosed {
			return errors.New("the shard is closed")
		}
		return err
	})
	l.count(b.kind + " answered " + codeOf(b.err))
}

// fits reports whether an answer agrees with how its cart ended.
func (b *bid) fits(end client.Cart, canceled bool) bool {
	mine := end.State == "placed" && slices.Equal(end.Lines, b.lines)
	switch code := codeOf(b.err); {
	case b.err == nil:
		return b.kind != "place" || slices.Equal(b.cart.Lines, b.lines) && (mine || canceled)
	case code == "cart_id_reused":
		return end.State == "placed" && !mine || canceled
	case code == "cart_ended":
		return canceled
	case code == "sold_out":
		return !mine && b.lines[0].Item == goneItem
	default:
		return code == "unknown_item" && !mine && b.lines[0].Item == "nonesuch"
	}
}

func (l *rivalLoad) contest(owner int) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	id, err := l.maker.NewCartID(ctx, client.InCell(anyOf(l.cells)))
	if err != nil {
		l.count("ids that were refused as " + codeOf(err))
		return
	}
	line := func(item string) []client.Line { return []client.Line{{Item: item, Quantity: 1 + rand.Int64N(2)}} }
	ours := &bid{kind: "place", lines: line(anyOf(append([]string{goneItem, "nonesuch"}, rivalItems...)))}
	theirs := &bid{kind: anyOf([]string{"get", "hold", "place", "cancel"}), lines: line(anyOf(rivalItems))}
	if rand.IntN(2) == 0 && slices.Contains(rivalItems, ours.lines[0].Item) {
		theirs.lines = ours.lines
	}
	var rival sync.WaitGroup
	rival.Go(func() { l.send(l.rival, id, theirs) })
	rivalFirst := rand.IntN(2) == 0
	if rivalFirst {
		rival.Wait()
	}
	l.send(l.maker, id, ours)
	rival.Wait()

	end := &bid{kind: "get"}
	if l.send(l.rival, id, end); end.cart.State != "placed" && end.cart.State != "canceled" && theirs.kind == "hold" {
		end.kind = "cancel" // A failover may drop a hold, or bring it back.
		l.send(l.rival, id, end)
	}
	canceled := theirs.kind == "cancel"
	switch {
	case end.err != nil && !errors.Is(end.err, client.ErrCartNotFound),
		canceled && end.cart.State != "canceled",
		!ours.fits(end.cart, canceled) || theirs.kind != "get" && !theirs.fits(end.cart, canceled),
		rivalFirst && canceled && codeOf(ours.err) != "cart_ended",
		rivalFirst && theirs.kind == "place" && !ours.cart.Duplicate && codeOf(ours.err) != "cart_id_reused":
		l.violation("%s: its maker had %+v, its rival (first: %v) %+v, and it ended as %+v", id, *ours, rivalFirst, *theirs, *end)
	}
	end.cart.ID = id
	l.ends[owner] = append(l.ends[owner], end.cart)
}

// audit reads every cart again, and counts the stock.
func (l *rivalLoad) audit() {
	sold := map[string]int64{}
	everyOwner(func(owner int) {
		for _, want := range l.ends[owner] {
			got := &bid{kind: "get"}
			if l.send(l.maker, want.ID, got); got.cart.State != want.State || want.State == "placed" && !slices.Equal(got.cart.Lines, want.Lines) {
				l.violation("%+v is now %+v", want, *got)
			}
		}
	})
	for _, cart := range slices.Concat(l.ends[:]...) {
		if cart.State == "placed" {
			l.count("orders")
			sold[cart.Lines[0].Item] += cart.Lines[0].Quantity
		}
	}
	for _, item := range rivalItems {
		var stock client.Stock
		err := l.persist(func(ctx context.Context) (err error) {
			if stock, err = l.maker.Stock(ctx, item); err == nil && !stock.Exact {
				return errors.New("it is an estimate")
			}
			return err
		})
		if err != nil || stock.Available != rivalStock-sold[item] {
			l.violation("%d of %s were sold, and %+v are left: %v", sold[item], item, stock, err)
		}
	}
}

// RivalsMain contests new carts until SIGTERM, in a durable inventory named "rivals" that keeps them for the whole run.
func RivalsMain(args []string) error {
	fs := flag.NewFlagSet("rivals", flag.ExitOnError)
	rate := fs.Int("rate", 200, "carts a second, at most")
	cells := fs.String("cells", "east-1,west-1,north-1", "where carts are made")
	fs.Parse(args)
	l := &rivalLoad{cells: strings.Split(*cells, ",")}
	for _, inv := range []**client.Inventory{&l.maker, &l.rival} {
		if err := l.connect(); err != nil {
			return err
		}
		*inv = l.client.Inventory("rivals")
	}
	stock := []client.Line{{Item: goneItem}}
	for _, item := range rivalItems {
		stock = append(stock, client.Line{Item: item, Quantity: rivalStock})
	}
	for _, line := range stock {
		if err := l.persist(func(ctx context.Context) error {
			_, err := l.maker.AddStock(ctx, line.Item, line.Quantity, client.RequestID("first"))
			return err
		}); err != nil {
			return fmt.Errorf("adding stock: %w", err)
		}
	}
	untilStopped(*rate, l.contest)
	l.audit()
	return l.verdict("orders", "place answered cart_id_reused", "place answered cart_ended", "place answered sold_out")
}
