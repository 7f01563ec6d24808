package inventory

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// A Stock is how many units of an item are in no cart.
type Stock struct {
	Available   int64
	Exact       bool     // That was so at one moment during the call. Otherwise it is an estimate.
	Unreachable []string // The estimate leaves out the shards of these cells, which are closed or did not answer.
}

// Stock counts an item's units in the whole fleet, including those in transit.
func (inv *Inventory) Stock(d Driver, item string) (stock Stock, err error) {
	if err := checkItem(item); err != nil {
		return stock, err
	}
	c := inv.begin(d)
	var first count
	err = c.persist(func() (err error) {
		first, err = c.count(item)
		return err
	})
	if err != nil {
		return stock, err
	}
	stock = Stock{Available: max(0, first.available()), Unreachable: first.unreachable()}
	if len(stock.Unreachable) == 0 {
		if stock.Exact, err = c.confirm(first); isTransient(err) {
			err = nil // The estimate stands.
		}
	}
	return stock, err
}

// A revision tells whether some rows have changed. No counter is ever deleted, so any write raises the latest version.
// A failover can take versions back, and it changes the epoch.
type revision struct {
	epoch  uint64
	latest kv.Version
}

func (r *revision) include(row kv.Item) { r.latest = max(r.latest, row.Version) }

// A share is an item's rows in one shard.
type share struct {
	free, received, returned int64
	revision                 revision
	returnedAt               kv.Version
	lag                      time.Duration // Of the shard's standby, if a return would have to wait for that.
}

// readShares reads some items in one open shard, at one moment. A timeout of zero means the usual one.
func (c call) readShares(shard Shard, timeout time.Duration, items ...string) ([]share, error) {
	ops := shard.whileOpen()
	for _, item := range items {
		ops = append(ops, get(shard.itemKey(item, rowFree)), get(shard.itemKey(item, rowReceived)), get(shard.itemKey(item, rowReturned)))
	}
	result, err := c.execInShard(shard, kv.Command{Ops: ops, Timeout: timeout})
	if err != nil {
		return nil, err
	}
	var shares []share
	for rows := range slices.Chunk(result.Items[1:], 3) {
		s := share{revision: revision{epoch: result.Epoch}, returnedAt: rows[2].Version}
		if !c.layout.Kept {
			s.lag = result.Lag
		}
		for i, counter := range []*int64{&s.free, &s.received, &s.returned} {
			if *counter, err = numberIn(rows[i]); err != nil {
				return nil, err
			}
			s.revision.include(rows[i])
		}
		shares = append(shares, s)
	}
	return shares, nil
}

// A holding is what one shard has of an item, by its home's rows and by its own.
type holding struct {
	shard              Shard
	granted, reclaimed int64
	grantedAt          kv.Version

	share
	reached bool

	// These are set by measureSales.
	active    bool
	perSecond float64
	ranDry    bool // It has been selling and has none left, so its demand is unknown.
}

func (h holding) incoming() int64 { return h.granted - h.received }
func (h holding) outgoing() int64 { return h.returned - h.reclaimed }
func (h holding) inCarts() int64  { return h.received - h.returned - h.free }

// A count is one round of reads: an item's home, and then each shard that may have units.
type count struct {
	item          string
	stocked, free int64
	freeAt        kv.Version // Every write to the home writes `free`. Zero if that row is missing.
	revisions     []revision // One for each page of the home's rows.
	holdings      []holding  // Only those with more granted than reclaimed. The others have nothing.
}

// farReadTimeout is short, so that a dead cell does not use up the time in which the others could give their units.
const farReadTimeout = time.Second

func (c call) count(item string) (count, error) {
	n, err := c.readHome(item)
	if err != nil {
		return n, err
	}
	return n, c.readHoldings(&n)
}

func (c call) readHoldings(n *count) error {
	return c.each(len(n.holdings), func(c call, i int) error {
		h := &n.holdings[i]
		shares, err := c.readShares(h.shard, farReadTimeout, n.item)
		if h.reached = err == nil; h.reached {
			h.share = shares[0]
		} else if CodeOf(err).Outcome() != kv.Refused {
			return err
		}
		return nil
	})
}

func (c call) readHome(item string) (count, error) {
	n, err := c.readHomeRows(item)
	if err == nil && n.revisions[0].latest == 0 && len(n.revisions) == 1 {
		return n, errUnknownItem(item)
	}
	n.holdings = slices.DeleteFunc(n.holdings, func(h holding) bool { return h.granted == h.reclaimed })
	return n, err
}

func (c call) readHomeRows(item string) (n count, err error) {
	n.item = item
	prefix := homeKey(item, "")
	var after []byte
	for more := true; more; more = after != nil {
		var page kv.Result
		if page, after, err = c.scan(Items, prefix, after, kv.MaxScanLimit); err != nil {
			return n, err
		}
		seen := revision{epoch: page.Epoch}
		for _, row := range page.Items {
			if err := n.note(string(row.Key[len(prefix):]), row); err != nil {
				return n, err
			}
			seen.include(row)
		}
		n.revisions = append(n.revisions, seen)
	}
	return n, nil
}

// note takes in one row of the home.
func (n *count) note(name string, row kv.Item) error {
	value, err := numberIn(row)
	switch {
	case err != nil:
		return err
	case name == rowStocked:
		n.stocked = value
		return nil
	case name == rowFree:
		n.free, n.freeAt = value, row.Version
		return nil
	}
	kind, shardName, _ := strings.Cut(name, "/")
	shard, err := parseShard(shardName)
	if err != nil {
		return err
	}
	switch h := n.holdingOf(shard); kind + "/" {
	case rowGranted:
		h.granted = value
		h.grantedAt = row.Version
	case rowReclaimed:
		h.reclaimed = value
	default:
		return failf(Damaged, "the home of %q has an unknown row, %q", n.item, name)
	}
	return nil
}

// holdingOf adds an empty holding if the shard has none.
func (n *count) holdingOf(shard Shard) *holding {
	i := n.indexOf(shard)
	if i < 0 {
		i = len(n.holdings)
		n.holdings = append(n.holdings, holding{shard: shard})
	}
	return &n.holdings[i]
}

func (n *count) indexOf(shard Shard) int {
	return slices.IndexFunc(n.holdings, func(h holding) bool { return h.shard == shard })
}

// grantedSince returns the units that a shard has been granted beyond a total.
func (n *count) grantedSince(shard Shard, total int64) int64 {
	if i := n.indexOf(shard); i >= 0 {
		return max(0, n.holdings[i].granted-total)
	}
	return 0
}

// available returns the units that are in no cart, in the places that were reached.
func (n *count) available() int64 {
	total := n.free
	for _, h := range n.holdings {
		if h.reached {
			total += h.incoming() + h.free + h.outgoing()
		}
	}
	return total
}

func (n *count) unreachable() (cells []string) {
	for _, h := range n.holdings {
		if !h.reached && !slices.Contains(cells, h.shard.Cell) {
			cells = append(cells, h.shard.Cell)
		}
	}
	return cells
}

// confirm reads everything again. If nothing has changed, the first count was true at the moment when confirm was called.
func (c call) confirm(first count) (exact bool, err error) {
	second, err := c.count(first.item)
	if err != nil || !slices.Equal(first.revisions, second.revisions) || !slices.EqualFunc(first.holdings, second.holdings, sameRows) {
		return false, err
	}
	if len(first.unreachable()) > 0 {
		return false, nil
	}
	return true, first.checkBalance()
}

func sameRows(a, b holding) bool {
	a.lag = b.lag
	return a == b
}

// checkBalance tests the first invariant on an exact count. Only a copy that went back to older disks can break it.
func (n *count) checkBalance() error {
	total := n.available()
	for _, h := range n.holdings {
		if min(h.incoming(), h.outgoing(), h.inCarts()) < 0 {
			return failf(Damaged, "shard %v and the home of %q disagree about its units; run `cellstone inventory check`", h.shard, n.item)
		}
		total += h.inCarts()
	}
	if total != n.stocked {
		return failf(Damaged, "%d units of %q were stocked, but there are %d; run `cellstone inventory check`", n.stocked, n.item, total)
	}
	return nil
}

// checkEnough returns no error only if a count seems to have the units that a caller needs.
//
// It never returns SoldOut itself, but leaves that to knownShortage, after one more attempt at the caller's write. Otherwise
// an earlier attempt with the same id could take the last units during the count, and its own cart would be called sold out.
func (c call) checkEnough(n count, need Line) error {
	if n.available() >= need.Quantity {
		return nil
	}
	if cells := n.unreachable(); len(cells) > 0 {
		return failf(Unavailable, "too few units of %q are within reach, and %s may have more; try again later", need.Item, strings.Join(cells, ", "))
	}
	found := shortage{available: n.available(), at: c.Now()}
	exact, err := c.confirm(n)
	if exact && err == nil {
		c.inventory.shortages.remember(need.Item, found)
	}
	return cmp.Or(err, error(errChanged))
}

// knownShortage returns SoldOut if a recent count, from before the caller's last write was sent, found too few units.
func (c call) knownShortage(need Line, sent time.Duration) error {
	s, known := c.inventory.shortages.lookUp(need.Item)
	if !known || s.available >= need.Quantity || s.at > sent || c.began-s.at > shortageLifetime {
		return nil
	}
	e := failf(SoldOut, "%d more of %q are needed, and %d are left", need.Quantity, need.Item, s.available)
	e.Item = need.Item
	e.Available = s.available
	return e
}

const (
	// shortageLifetime is the second of invariant 4, less the tenth by which a monotonic clock may run slow.
	shortageLifetime = 900 * time.Millisecond

	// maxShortages bounds the memory of shortages. At the bound it starts again.
	maxShortages = 1 << 14
)

// A shortage is an exact count that was too low for somebody.
type shortage struct {
	available int64
	at        time.Duration
}

// shortages lets the carts that follow a sell-out be answered from their own cell.
type shortages struct {
	mu     sync.Mutex
	byItem map[string]shortage
}

func (s *shortages) remember(item string, found shortage) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byItem == nil || len(s.byItem) == maxShortages {
		s.byItem = map[string]shortage{}
	}
	s.byItem[item] = found
}

func (s *shortages) lookUp(item string) (found shortage, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	found, known = s.byItem[item]
	return found, known
}

// forget follows a write that freed units, so that this process sees them at once.
func (s *shortages) forget(item string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.byItem, item)
}
