package inventory

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A listing reads each shard, and then the archive. Carts move between the two meanwhile, so it notes the ids of a shard that may
// have left before it came to them, and takes only those from the archive. See journal/6801-listing-and-importing.md.

const (
	MaxListLimit = kv.MaxScanLimit

	listPageBytes = 512 << 10
	listPageTime  = time.Second // A page that has taken so long ends, even if it is empty.
)

// A Filter chooses carts. Its zero value takes all.
type Filter struct {
	State        State
	Since, Until kv.Timestamp // A cart's time is that of its placing, or else of its id. Until is not included.
	Customer     *string

	// Confirmed waits until no failover can drop what a page shows. A durable shard does so anyway for finished carts.
	Confirmed bool
}

func (f Filter) check(now kv.Timestamp) error {
	switch {
	case f.Since > now.Add(maxIDLead):
		return failf(BadRequest, "the time to list from is in the future")
	case f.Until != 0 && f.Until <= f.Since:
		return failf(BadRequest, "the time to list until must be later than the time to list from")
	case f.Customer != nil:
		return checkName("a customer's name", *f.Customer)
	}
	return nil
}

// concerns tests all that no change of an order can alter.
func (f Filter) concerns(cart ListedCart) bool {
	at := cmp.Or(cart.PlacedAt, cart.ID.Born)
	return at >= f.Since && (f.Until == 0 || at < f.Until) && (f.Customer == nil || cart.isOwnedBy(cart.ID, *f.Customer))
}

func (f Filter) takes(cart ListedCart) bool {
	return (f.State == 0 || f.State == cart.State) && f.concerns(cart)
}

// A ListedCart is one of a page.
type ListedCart struct {
	ID    CartID
	Shard Shard
	Record
}

// A listing is one call of List.
type listing struct {
	call
	filter Filter
	limit  int
	at     listCursor
	ended  bool

	page  []ListedCart
	bytes int
}

// List returns up to limit carts that follow a cursor, which is empty at first, and again after the last page. A cart that
// exists throughout is listed exactly once, in no promised order, as it was at some moment since the first page was asked for.
func (inv *Inventory) List(d Driver, filter Filter, cursor string, limit int) (page []ListedCart, next string, err error) {
	l := listing{call: inv.begin(d), filter: filter, limit: limit}
	if limit < 1 || limit > MaxListLimit {
		return nil, "", failf(BadRequest, "a page has 1 to %d carts, not %d", MaxListLimit, limit)
	} else if err := filter.check(d.Wall()); err != nil {
		return nil, "", err
	}
	if cursor == "" {
		l.goToShardAfter(Shard{})
	} else if l.at, err = parseListCursor(cursor, filter); err != nil {
		return nil, "", err
	}
	for until := l.began + min(listPageTime, l.Remaining()/4); ; {
		read := l.takeFromShard
		if l.at.shard == (Shard{}) {
			read = l.takeFromArchive
		}
		if err := l.patiently(read); err != nil {
			return nil, "", err
		} else if l.ended {
			return l.page, "", nil
		} else if l.isFull() || l.Now() >= until {
			return l.page, l.at.encode(filter), nil
		}
	}
}

func (l *listing) isFull() bool { return len(l.page) == l.limit || l.bytes >= listPageBytes }

// rowsToRead is the most if the filter may pass over many.
func (l *listing) rowsToRead() int {
	if l.filter == (Filter{Confirmed: l.filter.Confirmed}) && l.at.shard != (Shard{}) {
		return l.limit - len(l.page)
	}
	return kv.MaxScanLimit
}

// offer reports whether the page has taken a cart.
func (l *listing) offer(cart ListedCart) bool {
	if !l.filter.takes(cart) {
		return false
	}
	cart.Order = bytes.Clone(cart.Order) // Or a few carts could keep many whole scans in memory.
	l.page, l.bytes = append(l.page, cart), l.bytes+len(cart.Order)
	for _, line := range slices.Concat(cart.Lines, cart.Returned, cart.Scrapped) {
		const lineOverhead = 24
		l.bytes += len(line.Item) + lineOverhead
	}
	return true
}

// goToShardAfter takes the shards in an order that a new cell does not disturb. After the last comes the archive.
func (l *listing) goToShardAfter(done Shard) {
	shards := slices.DeleteFunc(l.layout.Shards(), func(s Shard) bool { return compareShards(s, done) <= 0 })
	l.at.shard, l.at.after = Shard{}, nil
	if len(shards) > 0 {
		l.at.shard = slices.MinFunc(shards, compareShards)
	} else {
		l.ended = len(l.at.gaps) == 0 || l.filter.State == Held
	}
}

func compareShards(a, b Shard) int {
	return cmp.Or(cmp.Compare(a.Cell, b.Cell), cmp.Compare(a.Number, b.Number))
}

// takeFromShard takes one page of the cursor's shard. It changes nothing if it fails.
func (l *listing) takeFromShard() error {
	shard, prefix := l.at.shard, l.at.shard.key(rowCart)
	gate, err := l.execInShard(shard, kv.Command{Ops: shard.whileOpen(get(shard.key(rowOpen)), get(shard.key(rowDurable)))})
	if err != nil {
		return err
	}
	page, next, err := l.scan(Carts, prefix, slices.Concat(prefix, l.at.after), l.rowsToRead())
	if err != nil {
		return err
	}
	carts, newest := make([]ListedCart, len(page.Items)), kv.Item{}
	for i, row := range page.Items {
		if carts[i], err = l.decode(row, shard.cartAt); err != nil {
			return err
		}
		mustLast := l.filter.Confirmed || gate.Items[2].Found && carts[i].State != Held
		if mustLast && row.Version > newest.Version && l.filter.concerns(carts[i]) {
			newest = row
		}
	}
	horizon, err := l.vouchFor(shard, gate.Items[1], newest)
	if err != nil {
		return err
	}
	for i, cart := range carts {
		// The archive may have an earlier version of a changed order, even if this one is not wanted.
		if listed := l.offer(cart); cart.ID.Born <= horizon && (listed || cart.wasChanged() && l.filter.concerns(cart)) {
			l.at.remember(cart.ID)
		}
		if l.isFull() {
			next = page.Items[i].Key
			break
		}
	}
	if next == nil {
		l.at.noteGap(horizon)
		l.goToShardAfter(shard)
		return nil
	}
	last, err := shard.cartAt(next)
	l.at.noteGap(min(horizon, last.Born))
	l.at.after = []byte(last.name())
	return err
}

func (l *listing) decode(row kv.Item, idAt func([]byte) (CartID, error)) (cart ListedCart, err error) {
	if cart.ID, err = idAt(row.Key); err == nil {
		cart.Shard, err = l.layout.ShardOf(cart.ID)
	}
	if err == nil {
		cart.Record, err = DecodeRecord(row.Value)
	}
	return cart, err
}

// vouchFor follows the scan of a page, and returns the shard's horizon. It fails unless the shard has been open since its row `open`
// was read. If it is given the page's newest row, it waits until no failover can drop that, or any before it.
func (l *listing) vouchFor(shard Shard, open, newest kv.Item) (kv.Timestamp, error) {
	const horizonOp, confirmedOp, pause = 2, 4, 20 * time.Millisecond
	ops := shard.whileOpen(kv.Op{Kind: kv.Check, Key: shard.key(rowOpen), If: hasVersion(open.Version)}, get(shard.key(rowHorizon)))
	if newest.Found {
		ops = append(ops,
			kv.Op{Kind: kv.Check, Key: newest.Key, If: kv.Condition{Test: kv.IfPresent}},
			kv.Op{Kind: kv.Check, Key: newest.Key, If: kv.Condition{Test: kv.IfConfirmed}})
	}
	for began := l.Now(); ; l.Wait(nil, pause) {
		result, err := l.execInShard(shard, kv.Command{Ops: ops})
		switch {
		case err != nil:
			return 0, err
		case result.Code == kv.OK:
			horizon, err := numberIn(result.Items[horizonOp])
			return kv.Timestamp(horizon), err
		case result.FailedOp != confirmedOp:
			return 0, errChanged
		case l.Now()-began > commandTimeout || l.Remaining() <= longestPause:
			return 0, errUnconfirmed
		}
	}
}

// takeFromArchive takes one page of the archive. It changes nothing if it fails.
func (l *listing) takeFromArchive() error {
	rest := kv.Segment{First: l.at.position, Last: math.MaxUint64}
	page, err := l.exec(Archive, kv.Command{Ops: []kv.Op{{Kind: kv.Scan, Value: rest.Encode(), After: l.at.after, Limit: l.rowsToRead()}}})
	if err != nil {
		return err
	}
	for _, row := range page.Items {
		if !row.Found { // It is the place to go on from.
			rest, _ = kv.ParseSegment(row.Value)
			l.at.position, l.at.after = rest.First, row.Key
			return nil
		}
		cart, err := l.decode(row, archivedCartAt)
		if CodeOf(err) == UnknownCell {
			continue // That cell has joined since the listing began.
		} else if err != nil {
			return err
		}
		if l.at.isLeftToArchive(cart) && l.offer(cart) && l.isFull() {
			l.at.position, l.at.after = keyspace.PositionOf(row.Key), row.Key
			return nil
		}
	}
	l.ended = true
	return nil
}
