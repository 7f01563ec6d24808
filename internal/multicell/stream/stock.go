package stream

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
)

// A cart that fetches units waits for a stream of fleet.StockLane, whose messages cross the link four times and wait in
// its queue each time. So on a narrow link the other streams keep that queue short, and the stock's stream wastes no round
// trip. See journal/4002-fetching-stock-across-a-saturated-link.md.

// A stockRole is what a stream has to do with the stock, as of one map.
type stockRole struct {
	asOf    *fleet.Map
	carries bool
	yields  bool // Other streams carry it. Any two of the fleet's streams may share a link.
}

func (r *receiver) reviewStockRole() {
	m := r.receiverSet.fleet
	if r.pace.stock.asOf == m || len(r.members) == 0 {
		return
	}
	r.pace.stock = stockRole{asOf: m}
	if slices.ContainsFunc(m.Tables, func(t fleet.Table) bool { return t.Shards > 0 && !t.NoStandby }) {
		s, _ := m.Span(r.members[0].Span)
		r.pace.stock.carries = s.Lane() == fleet.StockLane
		r.pace.stock.yields = !r.pace.stock.carries
	}
}

// flight returns how much of the link's time the stream may have in flight.
func (p *pace) flight(now time.Duration) time.Duration {
	if p.stock.yields && p.latelySlow(now) {
		return p.path.Estimate() + congested + p.excuse()
	}
	return p.period()
}

// hurries reports whether a feed has only a trickle of stock. Its pulls then fetch entries however late they arrive.
func (p *pace) hurries(f *feed) bool { return p.stock.carries && f.lastSize < minLimit }

// mayOverlap reports whether such a feed may have another pull, although the link is slow. They are spread over the round trip.
func (p *pace) mayOverlap(f *feed, now time.Duration) bool {
	return p.hurries(f) && f.asking < maxAsking && now-f.askedAt >= f.took/maxAsking
}

// watchFrom returns the number of ranges from which the stream uses watches. Those cost a write one more round trip.
func (r *receiver) watchFrom() int {
	if r.pace.stock.carries {
		return watchSize
	}
	return r.receiverSet.config.WatchFrom
}
