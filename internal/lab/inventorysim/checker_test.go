package inventorysim

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A checker tests the four invariants against the stored rows. It spells the keys out itself, as the documents give them.
type checker struct {
	w     *world
	items []string
	carts []*cart

	accepted map[inventory.Shard]fleet.Epoch // The latest loss that an operator has tried to accept.
	unheld   map[string][]level              // The truth for each item, whenever it changed.

	losses, repaired int // How often the test has made units vanish, and how many of those a repair has since covered.
}

// anyLoss is later than every loss epoch.
const anyLoss = 1 << 30

// anyUnits is the level of an item while units are missing.
const anyUnits = -1

func (ck *checker) lacksUnits() bool { return ck.repaired < ck.losses }

// A level is how many units were in no cart, from some time on.
type level struct {
	since time.Duration
	units int64
}

// A cart is what the shoppers have done with one id.
type cart struct {
	id    inventory.CartID
	shard inventory.Shard
	lines []inventory.Line // Of the order.
	order []byte

	customer string // If it is set, the order counts toward that customer's limit.

	keyInShard, keyInArchive string
	value                    []byte // As it was last decoded.
	record                   inventory.Record

	asked      [][]inventory.Line // All the lines that any call has given.
	mayExist   int                // The writes that were not refused, or have not been yet.
	cancelSent bool
	refunded   bool // A cancel was acknowledged that began after the order had waited.
	shownEnded bool // An answer has said that it was canceled or had expired, in a run that accepts no loss.

	acknowledged bool        // As placed.
	waited       bool        // With wait_remote.
	lossEpoch    fleet.Epoch // The shard's, when the latest acknowledged call began.

	revisions // See orders_test.go.
}

func newChecker(w *world) *checker {
	return &checker{w: w, accepted: map[inventory.Shard]fleet.Epoch{}, unheld: map[string][]level{}}
}

func (ck *checker) newCart(cell string, lines []inventory.Line) *cart {
	return ck.addCart(inventory.CartID{Cell: cell, Born: ck.w.wall(), Random: ck.w.dice.Uint64()}, lines)
}

func (ck *checker) addCart(id inventory.CartID, lines []inventory.Line) *cart {
	c := &cart{id: id, lines: lines}
	c.shard, _ = ck.w.layout.ShardOf(c.id)
	c.order = []byte("order " + strconv.Itoa(len(ck.carts)))
	name := strings.TrimPrefix(c.id.String(), id.Cell+"/")
	c.keyInArchive = "{" + id.Cell + "/" + name[:9] + "}" + name[9:]
	c.keyInShard = "{" + c.shard.String() + "}/cart/" + name
	ck.carts = append(ck.carts, c)
	return c
}

// noteRepeat excuses a cart whose write the network will deliver again, whatever its caller was told.
func (ck *checker) noteRepeat(cmd kv.Command) {
	for _, op := range cmd.Ops {
		for _, c := range ck.carts {
			if op.Kind == kv.Put && string(op.Key) == c.keyInShard {
				c.mayExist++
			}
		}
	}
}

func (r rows) number(key string) int64 {
	row, found := r[key]
	if !found {
		return 0
	}
	n, err := strconv.ParseInt(string(row.Value), 10, 64)
	must(err)
	return n
}

// eventualRows returns a shard's rows as they will be once its dropped writes have been replayed.
func (ck *checker) eventualRows(shard inventory.Shard) rows {
	s := ck.w.shard(shard)
	at := "{" + shard.String() + "}/"
	settled := uint64(s.primary.number(at + "settled"))
	_, replaying := s.primary[at+"replaying"]
	skipsReplay := string(s.primary[at+"durable"].Value) == strconv.FormatUint(s.failedOverIn, 10) && s.wholeSince(settled) && !replaying
	if old := s.firstRetiredSince(settled); old != nil && !skipsReplay {
		return old.rows
	}
	return s.primary
}

// mayBeLost reports whether an operator has given up the writes of the time when a cart was acknowledged.
func (ck *checker) mayBeLost(c *cart) bool { return !c.waited && c.lossEpoch < ck.accepted[c.shard] }

func (ck *checker) mustBePlaced(c *cart) bool {
	return c.acknowledged && !c.cancelSent && !ck.mayBeLost(c)
}

// check follows every write and every failover.
func (ck *checker) check() {
	shards := map[inventory.Shard]rows{}
	for _, shard := range ck.w.layout.Shards() {
		shards[shard] = ck.eventualRows(shard)
	}
	archive := ck.w.span(inventory.Archive, "").primary
	inCarts := make([]int64, len(ck.items))
	for _, c := range ck.carts {
		ck.checkCart(c, shards[c.shard], archive)
		for _, line := range c.record.Units() {
			inCarts[slices.Index(ck.items, line.Item)] += line.Quantity
		}
	}
	for i, item := range ck.items {
		ck.checkBalance(item, inCarts[i], shards)
	}
	ck.checkLimits(shards)
}

func recordIn(value []byte) inventory.Record {
	record, err := inventory.DecodeRecord(value)
	must(err)
	return record
}

func (ck *checker) checkCart(c *cart, shard, archive rows) {
	row, inShard := shard[c.keyInShard]
	archived, inArchive := archive[c.keyInArchive]
	if inShard && inArchive && !bytes.Equal(row.Value, archived.Value) && recordIn(row.Value).Version <= recordIn(archived.Value).Version {
		ck.w.failf("invariant 2: cart %v is in the archive, and differs in its shard, which has no later version", c.id)
	}
	if !inShard {
		row = archived
	}
	if !bytes.Equal(row.Value, c.value) {
		c.value, c.record = row.Value, inventory.Record{}
		if row.Value != nil {
			c.record = recordIn(row.Value)
		}
	}
	ck.checkRevisions(c)
	var units []inventory.Line
	if c.record.State == inventory.Held || c.record.State == inventory.Placed {
		units = c.record.Lines
	}
	switch {
	case units != nil && !slices.ContainsFunc(c.asked, func(lines []inventory.Line) bool { return slices.Equal(lines, units) }):
		ck.w.failf("invariant 2: cart %v has the lines %v, which nobody asked for", c.id, units)
	case c.record.State != 0 && c.mayExist == 0:
		ck.w.failf("invariant 2: cart %v is %v, though every call was refused", c.id, c.record.State)
	case c.refunded && c.record.State != inventory.Canceled:
		ck.w.failf("invariant 3: the cancel of order %v was acknowledged, and it is %v", c.id, c.record.State)
	case c.shownEnded && units != nil:
		ck.w.failf("invariant 3: cart %v was shown to have ended, and is %v", c.id, c.record.State)
	case ck.mustBePlaced(c) && (c.record.State != inventory.Placed || !c.mayHaveText(c.record.Order)):
		ck.w.failf("invariant 3: order %v was acknowledged, and is %v", c.id, c.record.State)
	}
}

func (ck *checker) checkBalance(item string, inCarts int64, shards map[inventory.Shard]rows) {
	home, at := ck.w.span(inventory.Items, item).primary, "{"+item+"}/"
	terms := []int64{home.number(at + "free")}
	for _, shard := range ck.w.layout.Shards() {
		name := shard.String()
		own, in := shards[shard], "{"+name+"}/item/"+item+"/"
		terms = append(terms,
			home.number(at+"granted/"+name)-own.number(in+"received"),
			own.number(in+"free"),
			own.number(in+"returned")-home.number(at+"reclaimed/"+name))
	}
	var unheld int64
	for _, term := range terms {
		unheld += term
	}
	if stocked := home.number(at + "stocked"); ck.lacksUnits() && inCarts <= stocked {
		unheld = anyUnits
	} else if slices.Min(terms) < 0 || unheld+inCarts != stocked {
		ck.w.failf("invariant 1: %d of %s are stocked, %d are in carts, and the other terms are %v", stocked, item, inCarts, terms)
	}
	if levels := ck.unheld[item]; len(levels) == 0 || levels[len(levels)-1].units != unheld {
		ck.unheld[item] = append(levels, level{ck.w.now, unheld})
	}
}

// checkCount fails unless an item had exactly so many unheld units at some moment since a time.
func (ck *checker) checkCount(what, item string, units int64, since time.Duration) {
	for _, l := range slices.Backward(ck.unheld[item]) {
		if l.units == units || l.units == anyUnits {
			return
		}
		if l.since < since {
			break
		}
	}
	ck.w.failf("invariant 4: %s said that %d of %s were left, which was never so since %v", what, units, item, since)
}
