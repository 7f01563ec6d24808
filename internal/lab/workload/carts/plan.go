package carts

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/workload/checkout"
)

const (
	deepEvery   = 50 // One item in so many has deep stock.
	fewestItems = 20 * deepEvery
	tailUnits   = 50 // The most that another has.

	// longestLife is a little more than a fetch takes, so that callers die at every step of one.
	longestLife = 400 * time.Millisecond
)

// A sale is one run.
type sale struct {
	Config
	stock       map[string]int64 // Of each item that any cart wants. The others are never stored.
	flashItem   string
	carts       []cart
	clients     []*client.Client    // One for each cell.
	inventories []*client.Inventory // Of those clients.
	began       time.Time

	mu       sync.Mutex
	findings []string
}

// A cart is what a caller is to do with one id, and what it was told.
type cart struct {
	number, cell                               int
	lines                                      []client.Line // In order of item.
	deep, hold, waitRemote, duplicate, cancels bool
	life                                       time.Duration // Zero unless its caller dies.

	id                    string
	began, placing, ended time.Duration // Placing is after any hold.
	failure               *client.Error // Of the first call that failed, up to Place.
	held, fetched         bool
	cancelSent, canceled  bool
	final                 client.CartState // As it was read back. Empty if there is none.
}

// planSale draws every cart. As in a shop that shows what is in stock, they want no more of an ordinary item than there is.
func planSale(cfg Config) (*sale, error) {
	prefix := cmp.Or(cfg.Run, strconv.FormatUint(rand.Uint64N(1<<40), 36)) + "-"
	s := &sale{Config: cfg, stock: map[string]int64{}, flashItem: prefix + "flash", carts: make([]cart, int(cfg.Rate*cfg.Duration.Seconds()))}
	p := planner{sale: s, dice: rand.New(rand.NewPCG(cfg.Seed, 0)), prefix: prefix, wanted: map[string]int64{}}
	flashLines, flashCarts := []client.Line{{Item: s.flashItem, Quantity: 1}}, int64(0)
	for i := range s.carts {
		c := &s.carts[i]
		*c = cart{
			number: i, cell: i % len(cfg.Cells),
			hold: p.chance(cfg.Holds), waitRemote: p.chance(cfg.WaitRemote), duplicate: p.chance(cfg.Duplicates), cancels: p.chance(cfg.Cancels),
		}
		if p.chance(cfg.Deaths) {
			c.life = 1 + time.Duration(float64(longestLife)*math.Pow(p.dice.Float64(), 3))
		}
		if p.chance(cfg.Flash) {
			c.lines = flashLines
			flashCarts++
		} else if !p.drawLines(c) {
			return nil, fmt.Errorf("%w: the catalogue sells out after %d carts; give it more items", checkout.ErrBadConfig, i)
		}
	}
	if cfg.Copies > 1 { // They must agree on the stock, whatever each has drawn.
		flashCarts = int64(math.Ceil(cfg.Flash * float64(len(s.carts))))
	}
	if flashCarts > 0 {
		s.stock[s.flashItem] = cmp.Or(cfg.FlashStock, flashCarts*int64(cfg.Copies)/2)
	}
	return s, nil
}

type planner struct {
	*sale
	dice   *rand.Rand
	prefix string
	wanted map[string]int64
}

func (p planner) chance(share float64) bool { return p.dice.Float64() < share }

func (p planner) drawLines(c *cart) (ok bool) {
	const maxDraws = 10_000
	head, ranks := p.Items/deepEvery, p.Items
	if p.DeepStock {
		ranks = head
	}
	c.deep = true
	for lines, draws := cmp.Or(p.Lines, 1+p.dice.IntN(5)), 0; len(c.lines) < lines; draws++ {
		if draws == maxDraws {
			return false
		}
		rank := min(ranks, int(math.Pow(2*float64(ranks)+1, p.dice.Float64())/2+0.5)) // Zipf, with an exponent of 1.
		item := p.prefix + strconv.Itoa(rank)
		if p.stock[item] == 0 && rank <= head {
			p.stock[item] = tailUnits * int64(head) / int64(rank)
		} else if p.stock[item] == 0 {
			p.stock[item] = int64(math.Pow(tailUnits+1, p.dice.Float64())) // 18% have one unit, and the median is 7.
		}
		left := p.stock[item] - p.wanted[item]
		if left > 0 && quantityOf(item, c.lines) == 0 {
			line := client.Line{Item: item, Quantity: min(left, 1+p.dice.Int64N(3))}
			p.wanted[item] += line.Quantity
			c.lines, c.deep = append(c.lines, line), c.deep && rank <= head
		}
	}
	slices.SortFunc(c.lines, func(a, b client.Line) int { return cmp.Compare(a.Item, b.Item) })
	return true
}

func quantityOf(item string, lines []client.Line) int64 {
	if i := slices.IndexFunc(lines, func(l client.Line) bool { return l.Item == item }); i >= 0 {
		return lines[i].Quantity
	}
	return 0
}

// orderOf returns text that differs for every cart.
func (s *sale) orderOf(c *cart) []byte {
	order := make([]byte, 0, s.OrderSize+16)
	for dice := rand.NewPCG(s.Seed, uint64(c.number)); len(order) < s.OrderSize; {
		order = strconv.AppendUint(order, dice.Uint64(), 32)
	}
	return order[:s.OrderSize]
}
