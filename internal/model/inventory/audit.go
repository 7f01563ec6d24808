package inventory

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// A Lister yields every row of a hashed table once, and those of one tag in order. Audit and Repair pass its errors on.
type Lister func(Table) iter.Seq2[kv.Item, error]

// A Report is the result of an audit.
type Report struct {
	Items      int
	Imbalances []Imbalance // In order of item.
	Closed     []Shard

	// Unchecked counts the items whose units moved during the audit, or that have been in a closed shard.
	Unchecked int
}

// An Imbalance is an item that breaks the first invariant.
type Imbalance struct {
	Item     string
	Reason   string
	Oversold int64 // By how many units its carts exceed its stock.
}

// Audit reads every row of an inventory, and tests the first invariant against the carts themselves. It changes nothing,
// and reports no false imbalance while sales go on.
func (inv *Inventory) Audit(d Driver, list Lister) (Report, error) {
	c := inv.begin(d)
	b, err := c.readBooks(list, Shard.isOpen)
	if err != nil {
		return Report{}, err
	}
	report := Report{Items: len(b.accounts), Closed: b.closedShards()}
	suspects := b.unbalanced()
	settled := make([]bool, len(suspects))
	err = c.inRounds(len(suspects), func(c call, i int) (err error) {
		settled[i], err = c.settleAccount(suspects[i], report.Closed)
		return err
	})
	for i, a := range suspects {
		if !settled[i] {
			report.Unchecked++
		} else if imbalance, found := a.imbalance(); found {
			report.Imbalances = append(report.Imbalances, imbalance)
		}
	}
	return report, err
}

// settleAccount reads an item's home again, and then its shares. If those are as they were before the carts were read,
// no cart has gained or lost its units since, so the account is true of the moment at which the home was read.
func (c call) settleAccount(a *account, closed []Shard) (settled bool, _ error) {
	pages, err := c.rereadHome(a)
	if err != nil {
		return false, err
	}
	same := make([]bool, len(a.holdings))
	err = c.each(len(same), func(c call, i int) error {
		h := a.holdings[i]
		shares, err := c.readShares(h.shard, 0, a.item)
		if CodeOf(err) == ShardClosed || slices.Contains(closed, h.shard) {
			return nil
		}
		same[i] = err == nil && shares[0].revision.latest == h.revision.latest && shares[0].counters() == h.counters()
		return err
	})
	if err != nil || slices.Contains(same, false) {
		return false, err
	}
	if len(pages) == 1 {
		return true, nil
	}
	again, err := c.rereadHome(a)
	return slices.Equal(pages, again), err
}

func (s share) counters() [3]int64 { return [3]int64{s.free, s.received, s.returned} }

// An account is all that the rows say about one item.
type account struct {
	count
	inCarts map[Shard]int64 // By the carts' own rows.

	// doubted says that the home may not balance though its listed rows do. It changed while they were listed, or an earlier
	// repair may have written it without hearing from its standby.
	doubted bool
}

// noteListed takes in a row of the home. `free` is listed first, so no other row is newer unless the home has changed since.
func (a *account) noteListed(name string, row kv.Item) error {
	err := a.note(name, row)
	a.doubted = a.doubted || row.Version > a.freeAt
	return err
}

// rereadHome replaces what an account has from the item's home, and returns the revisions of its pages.
func (c call) rereadHome(a *account) ([]revision, error) {
	home, err := c.readHomeRows(a.item)
	if err != nil {
		return nil, err
	}
	for _, h := range home.holdings {
		if !slices.Contains(c.layout.Cells, h.shard.Cell) {
			return nil, failf(UnknownCell, "cell %s has joined meanwhile, and has units of %q; start again", h.shard.Cell, a.item)
		}
	}
	for _, h := range a.holdings {
		home.holdingOf(h.shard).share = h.share
	}
	a.count = home
	return home.revisions, nil
}

func (a *account) totalInCarts() (total int64) {
	for _, units := range a.inCarts {
		total += units
	}
	return total
}

func (a *account) imbalance() (_ Imbalance, found bool) {
	wrong := Imbalance{Item: a.item, Oversold: max(0, a.totalInCarts()-a.stocked)}
	total := a.free
	for _, h := range a.holdings {
		total += h.granted - h.reclaimed
		switch {
		case h.inCarts() != a.inCarts[h.shard]:
			wrong.Reason = fmt.Sprintf("the carts of shard %v have %d units, and its counters say %d", h.shard, a.inCarts[h.shard], h.inCarts())
		case h.incoming() < 0:
			wrong.Reason = fmt.Sprintf("shard %v has received %d units, and was granted %d", h.shard, h.received, h.granted)
		case h.outgoing() < 0:
			wrong.Reason = fmt.Sprintf("shard %v has returned %d units, and %d were reclaimed", h.shard, h.returned, h.reclaimed)
		}
	}
	if total != a.stocked {
		wrong.Reason = fmt.Sprintf("%d units were stocked, and its home accounts for %d", a.stocked, total)
	}
	return wrong, wrong.Reason != ""
}

// books are a whole inventory, as one pass has read it. They keep no archived cart, so their size does not grow with the years.
type books struct {
	shards   []shardRows
	accounts map[string]*account
}

// shardRows are the rows of one shard.
type shardRows struct {
	Shard
	closed  bool
	shares  map[string]*share
	carts   map[CartID]Record // Without their orders.
	due     map[string]bool   // By key.
	horizon int64

	repairing []string // The items whose homes an unfinished repair may have written.

	// What the archive says, where the shard is behind it.
	latestArchived int64
	sealed         map[CartID][]byte
}

// readBooks reads each shard's counters, then its carts, then the archive, and then the homes. A cart leaves its shard only once the
// archive has it, so none is missed. A shard counts as closed unless its guard holds before and after it is read.
func (c call) readBooks(list Lister, guard func(Shard) kv.Op) (*books, error) {
	shards := c.layout.Shards()
	b := &books{shards: make([]shardRows, len(shards)), accounts: map[string]*account{}}
	err := c.each(len(shards), func(c call, i int) (err error) {
		b.shards[i], err = c.readShard(shards[i], guard(shards[i]))
		if CodeOf(err) == ShardClosed {
			b.shards[i], err = shardRows{Shard: shards[i], closed: true}, nil
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	for row, err := range list(Archive) {
		if err == nil {
			err = b.noteArchived(c.layout, row)
		}
		if err != nil {
			return nil, err
		}
	}
	for i := range b.shards {
		b.noteShard(&b.shards[i])
	}
	for row, err := range list(Items) {
		if item, name, isCounter := strings.Cut(string(row.Key), "}/"); isCounter {
			err = b.accountOf(item[1:]).noteListed(name, row)
		}
		if err != nil {
			return nil, err
		}
	}
	return b, nil
}

func (c call) readShard(shard Shard, guard kv.Op) (shardRows, error) {
	s := shardRows{
		Shard: shard, shares: map[string]*share{}, carts: map[CartID]Record{},
		due: map[string]bool{}, sealed: map[CartID][]byte{},
	}
	var gates [2]kv.Result
	readGate := func(i int) error {
		return c.patiently(func() (err error) {
			gates[i], err = c.execInShard(shard, kv.Command{Ops: []kv.Op{guard, get(shard.key(rowOpen))}})
			return err
		})
	}
	err := readGate(0)
	for _, kind := range []string{rowItem, rowCart, rowDue, rowHorizon, rowRepairing} {
		for after, more := []byte(nil), true; more && err == nil; {
			err = c.patiently(func() error {
				page, next, err := c.scan(Carts, shard.key(kind), after, kv.MaxScanLimit)
				if err == nil {
					after, more = next, next != nil
				}
				for _, row := range page.Items {
					err = cmp.Or(err, s.note(kind, row))
				}
				return err
			})
		}
	}
	if err == nil {
		err = readGate(1)
	}
	if err == nil && !bytes.Equal(gates[0].Items[1].Value, gates[1].Items[1].Value) {
		err = c.layout.errClosed(shard) // It has been closed and reopened meanwhile.
	}
	return s, err
}

func (s *shardRows) note(kind string, row kv.Item) (err error) {
	switch kind {
	case rowItem:
		return s.noteCounter(row)
	case rowDue:
		s.due[string(row.Key)] = true
		return nil
	case rowRepairing:
		s.repairing = append(s.repairing, string(row.Key[len(s.key(kind)):]))
		return nil
	case rowHorizon:
		s.horizon, err = numberIn(row)
		return err
	}
	id, err := s.cartAt(row.Key)
	if err != nil {
		return err
	}
	record, err := DecodeRecord(row.Value)
	record.Order = nil
	s.carts[id] = record
	return err
}

func (s *shardRows) noteCounter(row kv.Item) error {
	item, name, _ := strings.Cut(string(row.Key[len(s.key(rowItem)):]), "/")
	if s.shares[item] == nil {
		s.shares[item] = new(share)
	}
	share := s.shares[item]
	share.revision.include(row)
	value, err := numberIn(row)
	switch name {
	case rowFree:
		share.free = value
	case rowReceived:
		share.received = value
	case rowReturned:
		share.returned = value
	}
	return err
}

func (b *books) accountOf(item string) *account {
	if b.accounts[item] == nil {
		b.accounts[item] = &account{count: count{item: item}}
	}
	return b.accounts[item]
}

// noteArchived counts an archived cart. It takes the place of the shard's row, unless that is a later version.
func (b *books) noteArchived(layout Layout, row kv.Item) error {
	id, badID := archivedCartAt(row.Key)
	shard, noShard := layout.ShardOf(id)
	if badID != nil || noShard != nil {
		return failf(Damaged, "the archive's key %q names no cart of this inventory", row.Key)
	}
	record, err := DecodeRecord(row.Value)
	s := &b.shards[slices.Index(layout.Cells, shard.Cell)*layout.ShardsPerCell+shard.Number]
	switch own, inShard := s.carts[id]; {
	case !inShard:
		s.latestArchived = max(s.latestArchived, int64(id.Born))
	case own.Version > record.Version:
		return err
	case own.Version < record.Version || !own.Sealed:
		s.sealed[id] = bytes.Clone(row.Value)
	}
	delete(s.carts, id)
	b.noteCart(s, record)
	return err
}

func (b *books) noteShard(s *shardRows) {
	for item, share := range s.shares {
		b.accountOf(item).holdingOf(s.Shard).share = *share
	}
	for _, record := range s.carts {
		b.noteCart(s, record)
	}
	for _, item := range s.repairing {
		b.accountOf(item).doubted = true
	}
}

func (b *books) noteCart(s *shardRows, record Record) {
	for _, line := range record.Units() {
		a := b.accountOf(line.Item)
		if a.inCarts == nil {
			a.inCarts = map[Shard]int64{}
		}
		a.holdingOf(s.Shard)
		a.inCarts[s.Shard] += line.Quantity
	}
}

func (b *books) closedShards() (closed []Shard) {
	for _, s := range b.shards {
		if s.closed {
			closed = append(closed, s.Shard)
		}
	}
	return closed
}

// unbalanced returns the accounts that may not balance, in order of item.
func (b *books) unbalanced() []*account {
	all := slices.DeleteFunc(slices.Collect(maps.Values(b.accounts)), func(a *account) bool {
		_, found := a.imbalance()
		return !found && !a.doubted
	})
	slices.SortFunc(all, func(a, b *account) int { return cmp.Compare(a.item, b.item) })
	return all
}

const (
	// stepPatience is how long one step of an audit or a repair is tried. The whole may take hours.
	stepPatience = 20 * time.Second

	// roundSize is how many of their steps run in parallel.
	roundSize = 512
)

// patiently is persist for one step of a long call. It also waits out a refusal for load.
func (c call) patiently(attempt func() error) error {
	for began := c.Now(); ; c.Wait(nil, longestPause) {
		err := attempt()
		e, failed := errors.AsType[*Error](err)
		if !failed || e.Code != Unavailable || c.Now()-began > c.patience || c.Remaining() <= longestPause {
			return err
		}
	}
}

// inRounds runs steps 0 to n-1 patiently, many at a time. A step's commands may wait as long as its earlier attempts took, or
// no write would ever be confirmed by a standby that stays further behind than commandTimeout.
func (c call) inRounds(n int, step func(c call, i int) error) (err error) {
	for first := 0; first < n && err == nil; first += roundSize {
		err = c.each(min(roundSize, n-first), func(c call, i int) error {
			began := c.Now()
			return c.patiently(func() error {
				c.timeout = min(max(c.timeout, c.Now()-began), stepPatience)
				return step(c, first+i)
			})
		})
	}
	return err
}
