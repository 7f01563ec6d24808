package inventory

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// A Cart answers a call about one.
type Cart struct {
	ID CartID
	Record

	// Duplicate says that the cart was already as asked, perhaps by an earlier attempt of the same call.
	Duplicate bool

	// Fetched says that the shard had too few units at first.
	Fetched bool

	// ShardClosed, after a read, says that a failover may have dropped later changes, which a reopening will bring back.
	ShardClosed bool
}

// Hold takes the units of some lines for a time. For a cart that is held already, it replaces the lines and renews the hold.
// If its answer is lost and the cart changes meanwhile, it ends as Unknown.
func (s Shopper) Hold(d Driver, id CartID, lines []Line, holdFor time.Duration) (Cart, error) {
	lines, err := checkLines(lines)
	switch {
	case err != nil:
		return Cart{}, err
	case len(lines) == 0:
		return Cart{}, failf(BadRequest, "a hold needs a line; to give up the last one, cancel the cart")
	case holdFor <= 0 || holdFor > MaxHold:
		return Cart{}, failf(BadRequest, "a hold lasts for more than 0 and at most %v, not %v", MaxHold, holdFor)
	}
	term := &term{from: d.Wall(), length: holdFor}
	return s.begin(d).update(id, change{likelyNew: true, overwrites: true, term: term, apply: func(old Record) (Record, error) {
		if old.State == Placed && slices.Equal(old.Lines, lines) {
			return old, nil
		}
		return Record{State: Held, Lines: lines, Expires: term.from.Add(holdFor)}, checkUnfinished(id, old)
	}})
}

// Place makes a cart an order. With no lines it takes those that are held. With waitRemote, or in a durable shard,
// it answers only once the shard's standby has the order. The operations on keys take effect with the order, once.
func (s Shopper) Place(d Driver, id CartID, lines []Line, order []byte, waitRemote bool, keys ...KeyOp) (Cart, error) {
	c := s.begin(d)
	lines, err := checkLines(lines)
	switch {
	case err != nil:
		return Cart{}, err
	case len(order) > MaxOrderSize:
		return Cart{}, errOrderTooLong(order)
	}
	ch := change{likelyNew: len(lines) > 0, finishes: true, takesHeld: len(lines) == 0, waitRemote: waitRemote, keys: keys}
	if ch.keyOps, err = c.storedOps(id, keys); err != nil {
		return Cart{}, err
	}
	digest, now := digestOf(ch.keyOps), d.Wall()
	ch.apply = func(old Record) (Record, error) {
		next := Record{State: Placed, Lines: lines, Order: order, PlacedAt: now, Version: now, keys: digest}
		if len(lines) == 0 {
			next.Lines = old.Lines
		}
		byThisCall := old.PlacedAt == now // An attempt whose answer was lost has placed it.
		switch {
		case (old.State == Placed || byThisCall) && slices.Equal(old.Lines, next.Lines) && old.wasPlacedWith(order) && old.keys == digest:
			return old, nil
		case old.State == 0 && len(lines) == 0:
			return old, failf(BadRequest, "cart %v holds nothing, so give its lines", id)
		}
		return next, checkUnfinished(id, old)
	}
	cart, err := c.update(id, ch)
	if cart.State == Canceled { // The caller gets the answer that was lost. The cancel came after it.
		cart.Record = Record{State: Placed, Lines: cart.Lines, Order: order, PlacedAt: now, Version: now, Waited: cart.Waited}
	}
	return cart, err
}

func checkUnfinished(id CartID, r Record) error {
	switch r.State {
	case Placed:
		return failf(CartIDReused, "cart %v was placed with other lines, another order or other keys; use a new id", id)
	case Canceled, Expired:
		if r.PlacedAt != 0 {
			return failf(CartEnded, "cart %v was placed by an earlier call, and has since been canceled; use a new id", id)
		}
		return failf(CartEnded, "cart %v is %v; use a new id", id, r.State)
	}
	return nil
}

// Cancel frees the units of a hold, or those of an order that have not been returned, however old, unless it is final. It writes
// the cart even if there is none, and so stops a late attempt.
// With waitRemote, in a durable shard, or if the order is sure to survive a failover, it answers only once the standby has the cancel.
//
// The operations on keys take effect only if it cancels an order. So they can undo those of a Place whose outcome is unknown.
func (s Shopper) Cancel(d Driver, id CartID, waitRemote bool, keys ...KeyOp) (Cart, error) {
	c := s.begin(d)
	keyOps, err := c.storedOps(id, keys)
	if err != nil {
		return Cart{}, err
	}
	now := d.Wall()
	return c.update(id, change{revises: true, finishes: true, waitRemote: waitRemote, keys: keys, keyOps: keyOps, apply: func(old Record) (Record, error) {
		switch {
		case old.State == Canceled || old.State == Expired:
			return old, nil
		case old.State != Placed:
			return Record{State: Canceled, Lines: old.Lines}, nil
		case old.Final:
			return old, failf(OrderFinal, "order %v is final, so it cannot be canceled; its units can be returned", id)
		}
		next := old.revised(now)
		next.State = Canceled
		return next, nil
	}})
}

// Cart reads a cart, from its shard or from the archive.
func (s Shopper) Cart(d Driver, id CartID) (Cart, error) {
	c := s.begin(d)
	shard, err := c.layout.ShardOf(id)
	if err != nil {
		return Cart{}, err
	}
	var found storedCart
	closed := false
	err = c.persist(func() (err error) {
		found, err = c.findCart(shard, id, toShow)
		if closed = CodeOf(err) == ShardClosed; closed {
			found, err = c.findCart(shard, id, evenIfClosed)
		} else if err == nil {
			err = c.checkShowable(shard, id, found)
		}
		return err
	})
	switch err := cmp.Or(err, c.checkOwns(id, found.Record)); {
	case err != nil:
		return Cart{}, err
	case found.State == 0 && closed:
		return Cart{}, c.layout.errClosed(shard)
	case found.State == 0:
		return Cart{}, errNoCart(id)
	}
	isLast := found.Sealed && found.PlacedAt == 0 // The failover may have dropped a change of a sealed order.
	return Cart{ID: id, Record: found.Record, ShardClosed: closed && !isLast}, nil
}

// CheckOpen returns nil if a shard answers and is open. It makes one attempt, so that a caller can soon try another cell.
func (inv *Inventory) CheckOpen(d Driver, shard Shard) error {
	_, err := inv.begin(d).execInShard(shard, kv.Command{Ops: shard.whileOpen()})
	return err
}

// A storedCart is a cart as it was found.
type storedCart struct {
	Record                 // Zero if there is none.
	row         kv.Item    // In the shard.
	tooOld      bool       // The shard has no row, and will never take a new cart with this id.
	durable     bool       // Its shard was found to be.
	absentSince kv.Version // Of the missing row, if it was read toRevise.
}

// survivesFailover reports whether the cart is an order that a failover may be unable to drop, though it could drop a change.
func (s storedCart) survivesFailover() bool { return s.Waited || s.Sealed && s.PlacedAt != 0 }

// isSame reports whether no caller has changed the cart between two readings.
func (s storedCart) isSame(other storedCart) bool {
	if s.PlacedAt != 0 { // A seal or a move to the archive changes an order's row, and not its version.
		return s.Version == other.Version
	}
	return s.tooOld == other.tooOld && bytes.Equal(s.row.Value, other.row.Value)
}

// asFound is the condition of a write that follows from the cart. It is not enough that the row of an archived one is still
// absent: another caller may have changed it meanwhile, and that change may have been archived too.
func (s storedCart) asFound() kv.Condition {
	if s.tooOld {
		return kv.Condition{Test: kv.IfAbsentSince, Version: s.absentSince}
	}
	return unchanged(s.row)
}

func decodeCart(row kv.Item) (found storedCart, err error) {
	if found.row = row; row.Found {
		found.Record, err = DecodeRecord(row.Value)
	}
	return found, err
}

// A purpose is what a cart is read for.
type purpose int

const (
	toShow purpose = iota // Or to write it, unless it is archived.
	toRevise
	evenIfClosed
)

// findCart looks in the archive only after the shard. A cart leaves the shard only once the archive has it, so it cannot be missed.
func (c call) findCart(shard Shard, id CartID, why purpose) (storedCart, error) {
	ops, first := shard.whileOpen(get(shard.cartKey(id)), get(shard.key(rowHorizon)), get(shard.key(rowDurable))), 1
	switch why {
	case toRevise:
		ops = append(ops, kv.Op{Kind: kv.Watch, Key: shard.cartKey(id)})
	case evenIfClosed:
		ops, first = ops[1:], 0
	}
	result, err := c.execInShard(shard, kv.Command{Ops: ops})
	if err != nil {
		return storedCart{}, err
	}
	rows := result.Items[first:]
	horizon, err := numberIn(rows[1])
	if err != nil {
		return storedCart{}, err
	}
	found, err := decodeCart(rows[0])
	if !rows[0].Found && int64(id.Born) <= horizon {
		found, err = c.findInArchive(id)
	}
	if why == toRevise {
		found.absentSince = rows[3].Version
	}
	found.durable = rows[2].Found && !c.layout.NoStandby // A restore may have brought the row.
	return found, err
}

func (c call) findInArchive(id CartID) (storedCart, error) {
	result, err := c.exec(Archive, kv.Command{Ops: []kv.Op{get(archiveKey(id))}})
	if err != nil {
		return storedCart{}, err
	}
	archived, err := decodeCart(result.Items[0])
	return storedCart{Record: archived.Record, tooOld: true}, err
}
