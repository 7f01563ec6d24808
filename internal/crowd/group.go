package crowd

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/kv"
)

const (
	usualItems    = 50_000
	takesPerOrder = 3

	// perTurn keeps a server that is behind from serving only one group.
	perTurn = 64
)

// A Kind describes a group.
type Kind struct {
	Name  string // Groups may share one, and are then counted as one on a chart.
	Table string
	Where func(key string) bool // Picks its keys, such as those of one home. Nil for any.

	Rude      bool // Its clients have no backoff, budget or deadline.
	Hot       bool // It wants only one item, and places no order.
	Newcomers bool // It has polite clients of its own, which have yet to connect.
}

// A Group is shoppers of one kind, with keys and books of their own.
type Group struct {
	Kind
	crowd   *Crowd
	tags    []string // One for each item, the most wanted first.
	senders []sender // One for each server.
	rate    atomic.Uint64

	mu    sync.Mutex
	ticks []*Tally
	books books
}

func newGroup(c *Crowd, kind Kind) *Group {
	g, items := &Group{Kind: kind, crowd: c}, usualItems
	if kind.Hot {
		items = 1
	}
	for i := 0; len(g.tags) < items; i++ {
		if tag := fmt.Sprintf("{crowd-%d-%d}", len(c.Groups()), i); kind.Where == nil || kind.Where(tag) {
			g.tags = append(g.tags, tag)
		}
	}
	g.books.items = make([]shelf, items)
	return g
}

// Offer sets the writes a second, from now on. There are as many reads.
func (g *Group) Offer(rate float64) { g.rate.Store(math.Float64bits(rate)) }

// Rate returns what was last given to Offer.
func (g *Group) Rate() float64 { return math.Float64frombits(g.rate.Load()) }

// A schedule is when one server next sends for one group. Shoppers arrive
// independently of each other, and of any answer.
type schedule struct {
	dice *rand.Rand
	rate float64
	next time.Duration
}

func newSchedule(seed uint64, server, group int) schedule {
	return schedule{dice: rand.New(rand.NewPCG(seed, uint64(server)<<32|uint64(group)))}
}

func (s *schedule) gap() time.Duration {
	return time.Duration(s.dice.ExpFloat64() / s.rate * float64(time.Second))
}

// setRate forgets nothing that is overdue, unless the load has ended.
func (s *schedule) setRate(rate float64, now time.Duration) {
	overdue := s.rate > 0 && s.next <= now
	if s.rate = rate; rate > 0 && !overdue {
		s.next = now + s.gap()
	}
}

// sendDue reports whether it left any that are due.
func (g *Group) sendDue(s *schedule, server int) (behind bool) {
	now := g.crowd.now()
	if rate := g.Rate() / float64(len(g.senders)); rate != s.rate {
		s.setRate(rate, now)
	}
	for range perTurn {
		if s.rate == 0 || s.next > now {
			return false
		}
		g.arrive(g.senders[server], s.dice, s.next, now)
		s.next += s.gap()
	}
	return true
}

// arrive sends one write and one read.
func (g *Group) arrive(via sender, dice *rand.Rand, due, now time.Duration) {
	isOrder := !g.Hot && dice.IntN(takesPerOrder+1) == 0
	order, ok := g.admit(isOrder, due, now)
	if !ok {
		return
	}
	if isOrder {
		g.send(via, kv.Put, g.orderKey(order), orderValue(order), due, func(o kv.Outcome) { g.books.orders[order] = o })
		g.send(via, kv.Get, g.orderKey(dice.IntN(order+1)), nil, due, nil)
		return
	}
	item := int(math.Pow(float64(len(g.tags)+1), dice.Float64())) - 1 // Rank k is wanted about in proportion to 1/k.
	g.send(via, kv.Add, g.tags[item], nil, due, g.books.items[item].enter)
	g.send(via, kv.Get, g.tags[item], nil, due, nil)
}

// admit counts an arrival, and numbers its order.
func (g *Group) admit(isOrder bool, due, now time.Duration) (order int, ok bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	t := g.tick(due)
	if t.Offered++; g.crowd.Pending() >= maxPending {
		t.Dropped++
		return 0, false
	}
	if now-due > LateAfter {
		t.Late++
	}
	g.crowd.pending.Add(2)
	if isOrder {
		g.books.orders = append(g.books.orders, kv.Unknown)
	}
	return len(g.books.orders) - 1, true
}

// send calls enter, which is nil for a read, under the lock.
func (g *Group) send(via sender, kind kv.OpKind, key string, value []byte, due time.Duration, enter func(kv.Outcome)) {
	via.send(kind, key, value, func(e ending) {
		now, from := g.crowd.now(), due
		if !e.Retried.IsZero() {
			from = e.Retried.Sub(g.crowd.start)
		}
		g.mu.Lock()
		defer g.mu.Unlock()
		if enter != nil {
			enter(e.Outcome)
		}
		g.tick(now).count(e, enter != nil, now-from)
		g.crowd.pending.Add(-1)
	})
}

func (g *Group) tick(at time.Duration) *Tally {
	i := int(at / Tick)
	for len(g.ticks) <= i {
		g.ticks = append(g.ticks, nil)
	}
	if g.ticks[i] == nil {
		g.ticks[i] = new(Tally)
	}
	return g.ticks[i]
}
