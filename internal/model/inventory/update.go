package inventory

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// A change is what a caller wants done to a cart.
type change struct {
	// apply returns the record that follows another, which is zero if there is no cart. It may return the same one.
	apply func(old Record) (Record, error)

	likelyNew  bool // Try to write the cart without reading it first.
	waitRemote bool
	finishes   bool // It is an order or a cancel, and so goes ahead of new carts.
	takesHeld  bool // It is an order that gives no lines.
	revises    bool // It may change an order.
	overwrites bool // A later change may leave no sign of this one, and a repeat would undo that change.

	term *term // Of a hold. It may change between attempts.

	keys   []KeyOp // They commit with a write that makes or ends an order.
	keyOps []kv.Op // The same, as they are sent.
}

// mustLast reports whether the change waits in a durable shard.
func (ch change) mustLast() bool { return ch.finishes || ch.revises }

// maxIDLead is how far ahead of the caller's clock a new cart's id may be dated. A later one could not be archived in time.
const maxIDLead = time.Minute

// newIDAge is the age up to which an id is presumed to have no cart. An older one has probably been held, perhaps by another process.
const newIDAge = time.Second

// An update makes one change, in as many attempts as it takes.
type update struct {
	call
	change
	id    CartID
	shard Shard

	old     *storedCart // Nil if it must be read.
	guessed bool        // It is from recentHolds, and no attempt has used it.
	durable bool        // The layout or the shard has said so.
	credits []credit    // Fetched units, which the next write receives.
	demand  demand
	doubt   doubt
	fetched bool
	answer  Cart

	unanswered *storedCart // What a write that got no answer was to replace.
}

// update is the only code that writes a cart, apart from expiry, archiving and replay.
func (c call) update(id CartID, ch change) (Cart, error) {
	shard, err := c.layout.ShardOf(id)
	if err != nil {
		return Cart{}, err
	} else if ch.waitRemote && c.layout.NoStandby {
		return Cart{}, errNoStandby
	}
	u := update{call: c, change: ch, id: id, shard: shard, durable: c.layout.Durable, demand: demand{fetches: &c.inventory.fetches, shard: shard}}
	defer u.demand.set(nil)
	u.guessCart()
	if err = c.persist(u.attempt); len(u.credits) > 0 {
		// If this fails too, the units stay in transit until somebody needs them.
		_ = c.receive(shard, u.credits)
	}
	if err != nil {
		return Cart{}, u.doubt.qualify(err)
	}
	return u.answer, nil
}

// guessCart saves the first attempt a read, where the cart's row is probably known.
func (u *update) guessCart() {
	switch row, unused := u.inventory.holds.take(u.id), u.inventory.unused.take(u.id); {
	case u.overwrites:
		// If a write on a wrong guess got no answer, the cart would seem to have changed since. So only a safe one will do.
		if u.likelyNew && row == nil && !u.inventory.Forwards && u.Wall().Sub(u.id.Born) < newIDAge && !u.isPostdated() {
			u.old = new(storedCart)
		}
	case row != nil:
		guess, _ := decodeCart(kv.Item{Found: true, Value: row})
		u.old, u.guessed = &guess, true
	case u.finishes && (!u.likelyNew || u.Wall().Sub(u.id.Born) >= newIDAge):
		u.goesAhead = true
	case u.finishes && (u.durable || u.waitRemote) && !unused: // Even a write that fails would wait for the standby.
	case u.likelyNew && !u.isPostdated():
		u.old = new(storedCart)
	}
}

func (u *update) isPostdated() bool { return u.id.Born > u.Wall().Add(maxIDLead) }

func (u *update) attempt() error {
	if u.old == nil {
		why := toShow
		if u.revises {
			why = toRevise
		}
		found, err := u.findCart(u.shard, u.id, why)
		if err != nil {
			return err
		}
		u.old, u.durable = &found, u.durable || found.durable
	}
	old := *u.old
	if err := u.checkOwns(u.id, old.Record); err != nil {
		return err
	}
	u.goesAhead = u.finishes && old.State != 0
	next, err := u.apply(old.Record)
	waits := u.waitRemote || u.durable && u.mustLast()
	if next.Version != old.Version {
		next.Waited = next.Waited || waits
	}
	next.owner = old.owner
	duplicate, guessed := next.State == old.State && bytes.Equal(next.encode(), old.encode()), u.guessed
	switch u.guessed = false; {
	case guessed && (err != nil || duplicate): // No write would check the guess.
		u.old = nil
		return errChanged
	case u.overwrites && u.unanswered != nil && (err != nil || !duplicate) && !old.isSame(*u.unanswered):
		return failf(Unknown, "a write got no answer, and cart %v has changed since, so it may have taken effect; read the cart", u.id)
	case CodeOf(err) == CartNotFound:
		return err
	case old.State == 0 && old.tooOld:
		return failf(CartEnded, "the id %v is older than the inventory keeps carts, and has no cart; use a new id", u.id)
	case old.State == 0 && u.isPostdated():
		return failf(BadRequest, "the id %v is dated more than %v ahead of this machine's clock", u.id, maxIDLead)
	case err != nil:
		return cmp.Or(u.mayShow(old), err)
	case u.durable && u.takesHeld && !duplicate:
		return errNeedsLines
	}
	u.answer = Cart{ID: u.id, Record: next, Duplicate: duplicate, Fetched: u.fetched}
	revisionWaits := u.revises && old.survivesFailover() && !u.layout.NoStandby
	switch {
	case !u.answer.Duplicate:
		next.owner = u.ownerAfter(u.id, old.Record)
		return u.write(old, next, waits, waits || revisionWaits)
	case old.row.Found && (waits || revisionWaits): // What the archive has is safe.
		return u.awaitStandby(old, waits)
	}
	return u.mayShow(old)
}

// mayShow precedes an answer that rests on a cart as it was found.
func (u *update) mayShow(old storedCart) error {
	err := u.checkShowable(u.shard, u.id, old)
	if err != nil {
		u.old, u.doubt = nil, true // The cart may be an order, which no error may seem to deny.
	}
	return err
}

// awaitStandby returns once the shard's standby has a cart that an earlier attempt wrote.
func (u *update) awaitStandby(old storedCart, needsStandby bool) error {
	u.doubt = true // The change stands, so no error may say that nothing was done.
	u.old = nil
	check := kv.Op{Kind: kv.Check, Key: u.shard.cartKey(u.id), If: unchanged(old.row)}
	if old.PlacedAt != 0 && !old.survivesFailover() {
		// It was written without waiting. A seal makes its later changes wait, and is no change to the feed.
		old.Sealed = true
		check.Kind, check.Value = kv.Put, old.encode()
	}
	ops := u.shard.whileOpen(check, add(u.shard.key(rowHorizon), 0))
	return mustHold(u.needingStandby(needsStandby).execInShard(u.shard, u.protected(ops...)))
}

// write changes the cart and its units in one transaction, which also receives the credits.
func (u *update) write(old storedCart, next Record, needsStandby, waits bool) error {
	assert(old.State == 0 || old.State == Held || u.revises && next.Version > old.Version, "only a later version replaces a finished cart")
	value, lines := next.encode(), difference(old.Record, next)
	ops := append(make([]kv.Op, 0, 4+len(u.keyOps)+len(lines)), kv.Op{Kind: kv.Put, Key: u.shard.cartKey(u.id), If: old.asFound(), Value: value})
	if old.State == 0 {
		afterHorizon := kv.Condition{Test: kv.IfBelow, Version: u.id.Born}
		ops = append(ops, kv.Op{Kind: kv.Check, Key: u.shard.key(rowHorizon), If: afterHorizon})
	}
	if old.State == Held {
		ops = append(ops, kv.Op{Kind: kv.Delete, Key: u.shard.dueKey(u.id, old.Expires)})
	}
	termOp := -1
	if next.State == Held {
		termOp, ops = len(ops), append(ops, u.term.isRecent(u.shard), put(u.shard.dueKey(u.id, next.Expires), u.term.dueValue()))
	}
	plainOp := -1
	if u.mustLast() && !u.durable && !u.layout.NoStandby {
		plainOp, ops = len(ops), append(ops, kv.Op{Kind: kv.Check, Key: u.shard.key(rowDurable), If: kv.Condition{Test: kv.IfAbsent}})
	}
	firstKey := len(ops)
	if old.State == Placed || next.State == Placed {
		ops = append(ops, u.keyOps...)
	}
	firstLine := len(ops)
	for _, line := range lines {
		ops = append(ops, take(u.shard.itemKey(line.Item, rowFree), line.Quantity))
	}

	sent := u.Now()
	result, err := u.needingStandby(needsStandby).execWithCredits(&u.shard, u.credits, kv.Command{Ops: ops, WaitRemote: waits})
	if firstKey < firstLine && (result.Code == kv.NotANumber || result.Code == kv.Overflow) {
		return &Error{Code: Rejected, Cause: result.Code, Detail: result.Detail} // The shop's own key is no counter.
	}
	if err != nil {
		if u.doubt.note(err) {
			u.unanswered = &old
		}
		return err
	}
	credits := u.credits
	u.credits = nil
	switch {
	case result.Code == kv.OK:
		if next.State == Held {
			u.inventory.holds.remember(u.id, value)
		}
		u.afterTaking(lines, result.Items[firstLine:], credits)
		return nil
	case result.FailedOp == 0:
		found, err := decodeCart(result.Items[0])
		if err != nil {
			return err
		}
		if u.old = &found; found.State != Held {
			u.old = nil // It may have been archived. And its shard may be durable.
		}
		return errChanged
	case result.FailedOp == termOp:
		u.term.correct(result.Items[0].Version)
		return errChanged
	case result.FailedOp == plainOp:
		u.durable = true
		return errChanged
	case result.FailedOp < firstKey:
		u.old = nil
		return errChanged
	case result.FailedOp < firstLine:
		return errConditionFailed(u.keys, result.FailedOp-firstKey)
	}
	return u.fetchShort(slices.DeleteFunc(lines, func(line Line) bool { return line.Quantity < 0 }), sent)
}

// fetchShort follows a write that found too few units. It gets credits for the next attempt.
func (u *update) fetchShort(needs []Line, sent time.Duration) (err error) {
	for _, need := range needs {
		if err := u.knownShortage(need, sent); err != nil {
			return err
		}
	}
	u.fetched = true
	u.demand.set(needs)
	if u.credits, err = u.fetch(u.shard, needs); err != nil {
		return err
	}
	return errRefilled
}

// afterTaking is given the lines that a write took, what each left in the shard, and the credits that it received.
func (u *update) afterTaking(lines []Line, left []kv.Item, credits []credit) {
	for i, line := range lines {
		if line.Quantity < 0 {
			u.inventory.shortages.forget(line.Item)
		} else if free, err := numberIn(left[i]); err == nil {
			homeIsLow := slices.ContainsFunc(credits, func(cr credit) bool {
				return u.topUpTarget(cr.total.left) == 0 && bytes.Equal(cr.free, u.shard.itemKey(line.Item, rowFree))
			})
			u.refillIfLow(u.shard, line.Item, free+line.Quantity, free, homeIsLow)
		}
	}
}
