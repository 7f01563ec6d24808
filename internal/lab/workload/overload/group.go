package overload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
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
	crowd    *Crowd
	tags     []string // One for each item, the most wanted first.
	logItems float64
	tills    []*till // One for each server.
	rate     atomic.Uint64
	partOf   atomic.Pointer[func(key string) string]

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
	g.books.items, g.logItems = make([]shelf, items), math.Log(float64(items+1))
	return g
}

// Offer sets the writes a second, from now on. There are as many reads.
func (g *Group) Offer(rate float64) { g.rate.Store(math.Float64bits(rate)) }

// Divide has the group's answers also counted by the part that their key is in, from now on.
func (g *Group) Divide(partOf func(key string) string) { g.partOf.Store(&partOf) }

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
func (g *Group) sendDue(s *schedule, via *till) (behind bool) {
	now := g.crowd.now()
	if rate := g.Rate() / float64(len(g.tills)); rate != s.rate {
		s.setRate(rate, now)
	}
	arrivals := make([]arrival, 0, perTurn)
	for ; s.rate > 0 && s.next <= now && len(arrivals) < perTurn; s.next += s.gap() {
		arrivals = append(arrivals, arrival{due: s.next, isOrder: !g.Hot && s.dice.IntN(takesPerOrder+1) == 0})
	}
	if len(arrivals) > 0 && g.admit(arrivals, now) {
		for _, a := range arrivals {
			g.arrive(a, via, s.dice)
		}
	}
	return len(arrivals) == perTurn
}

// An arrival is one write and one read.
type arrival struct {
	due     time.Duration
	isOrder bool
	order   int
	told    *kv.Outcome
}

// admit counts arrivals, and numbers their orders.
func (g *Group) admit(arrivals []arrival, now time.Duration) (room bool) {
	if room = g.crowd.Pending() < maxPending; room {
		g.crowd.pending.Add(2 * int64(len(arrivals)))
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for i := range arrivals {
		a, t := &arrivals[i], g.tick(arrivals[i].due)
		if t.Offered++; !room {
			t.Dropped++
		} else if now-a.due > LateAfter {
			t.Late++
		}
		if room && a.isOrder {
			a.order, a.told = g.books.newOrder()
		}
	}
	return room
}

func (g *Group) arrive(a arrival, via *till, dice *rand.Rand) {
	if told := a.told; a.isOrder {
		via.ring(kv.Put, g.orderKey(a.order), orderValue(a.order), a.due, func(o kv.Outcome) { *told = o })
		via.ring(kv.Get, g.orderKey(dice.IntN(a.order+1)), nil, a.due, nil)
		return
	}
	item := int(math.Exp(g.logItems*dice.Float64())) - 1 // Rank k is wanted about in proportion to 1/k.
	item = min(item, len(g.tags)-1)
	via.ring(kv.Add, g.tags[item], nil, a.due, g.books.items[item].enter)
	via.ring(kv.Get, g.tags[item], nil, a.due, nil)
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
