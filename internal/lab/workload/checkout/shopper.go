package checkout

import (
	"bytes"
	"time"
)

// A purpose says why an errand was sent.
type purpose uint8

const (
	takeStock purpose = iota
	releaseStock
	placeOrder
	readStock
	readOrder
	repeatWrite
	readStandby
)

// writes reports whether this is a write that a shopper waits for.
func (p purpose) writes() bool { return p <= placeOrder }

// A shopper takes all the lines of a cart at once. With every line in hand it
// places the order; if it gets less, or the order is refused, it releases what
// it took. So each unit taken ends in one order or one release.
type shopper struct {
	cart
	number  int64
	arrived time.Duration
	awaited int // Takes that have no answer yet.
	holding []line
	hands   [maxLines]line // Backs holding.
}

func (l *lane) arrive(n int64, at time.Duration) {
	s := &shopper{cart: l.catalog.cart(l.flash, n), number: n, arrived: at}
	s.awaited, s.holding = s.count, s.hands[:0]
	for _, want := range s.wanted() {
		l.readStock(want.item, at)
		l.addStock(takeStock, s, want.item, -want.units, at)
	}
}

func (l *lane) readStock(it item, due time.Duration) {
	e := l.newErrand(readStock, Read, due)
	e.Key, e.item, e.before = l.catalog.appendItemKey(e.Key, it), it, l.shelves.glance(it)
	l.send(e)
}

func (l *lane) addStock(purpose purpose, s *shopper, it item, by int64, due time.Duration) {
	e := l.newErrand(purpose, Add, due)
	e.Key, e.By = l.catalog.appendItemKey(e.Key, it), by
	e.shopper, e.item, e.before = s, it, l.shelves.glance(it)
	l.shelves.sent(it, by)
	l.send(e)
}

func (l *lane) placeOrder(s *shopper, due time.Duration) {
	e := l.newErrand(placeOrder, Insert, due)
	e.Key, e.Value = l.catalog.appendOrderKey(e.Key, &s.cart), l.catalog.appendOrder(e.Value, &s.cart)
	e.shopper = s
	e.WaitRemote = l.cfg.WaitRemote > 0 && uniform(&l.dice) < l.cfg.WaitRemote
	l.send(e)
}

// readOrder reads the order just placed or, half the time, any earlier one,
// which the store is less likely to have at hand.
func (l *lane) readOrder(s *shopper, due time.Duration) {
	if l.dice.Uint64()%2 == 0 {
		if earlier, exists := l.earlierOrder(s.number); exists {
			s = &shopper{cart: earlier}
		}
	}
	e := l.newErrand(readOrder, Read, due)
	e.Key, e.shopper = l.catalog.appendOrderKey(e.Key, &s.cart), s
	l.send(e)
}

// readStandby looks for an order at its standby, a while after it was placed.
func (l *lane) readStandby(order *errand) {
	e := l.newErrand(readStandby, Read, 0)
	e.Key, e.Remote, e.shopper, e.answered = append(e.Key, order.Key...), true, order.shopper, order.answered
	l.postpone(e)
}

func (l *lane) release(s *shopper, due time.Duration) {
	for _, held := range s.holding {
		l.readStock(held.item, due)
		l.addStock(releaseStock, s, held.item, held.units, due)
	}
}

// hear acts on an errand's answer.
func (l *lane) hear(e *errand) {
	if e.answer.Outcome == Invalid {
		l.found.add(RequestRejected, "%s: %v", e.Key, e.answer.Err)
	}
	if !e.answer.settled() && e.purpose != readStandby {
		l.countError(e)
		if l.callerRetries(e) {
			l.retryForCaller(e)
			return
		}
	}
	switch {
	case e.purpose.writes():
		l.hearWrite(e)
		return
	case e.purpose == repeatWrite:
		l.hearRepeat(e)
	case e.purpose == readStandby:
		l.hearStandby(e)
	default:
		l.hearRead(e)
	}
	l.retire(e)
}

// countError records an attempt that failed. Only a request's first error counts
// as a caller's error, so that the count does not depend on the number of retries.
func (l *lane) countError(e *errand) {
	e.failures++
	if e.failures > 1 {
		return
	}
	l.meter.note(func(t *tally) {
		t.CallerErrors++
		t.errorKinds[errorKind{e.answer.Outcome, e.answer.Code, e.answer.By}]++
		t.Error.record(e.answered - e.due)
	})
}

// callerRetries reports whether a blocking caller repeats a request that has just
// failed. A write that may have taken effect is left to hearWrite, which never gives up.
func (l *lane) callerRetries(e *errand) bool {
	if l.cfg.Mode != Blocking || e.failures > l.cfg.Retries || l.brake.on || e.answer.Outcome == Invalid {
		return false
	}
	mayHaveApplied := e.doubtful || e.answer.Outcome == Unknown
	return !e.purpose.writes() || !mayHaveApplied
}

// retryForCaller sends a request again with the same ID. Like most applications,
// it pauses for a fixed time and ignores the store's advice on when to come back.
func (l *lane) retryForCaller(e *errand) {
	if e.purpose.writes() {
		e.track.Failed(e.due, e.answered)
	}
	l.meter.note(func(t *tally) { t.Retries++ })
	l.retry(e)
}

func (l *lane) hearRead(e *errand) {
	if !e.answer.settled() {
		l.meter.note(func(t *tally) { t.LostReads++ })
		return
	}
	l.meter.note(func(t *tally) {
		t.Reads++
		if t.Read.record(e.answered - e.due); e.answered-e.due > l.cfg.P99Limit {
			t.SlowReads++
		}
	})
	if e.purpose == readStock {
		l.shelves.judge(e.item, 0, e.before, &e.answer, l.found)
		return
	}
	l.expected = l.catalog.appendOrder(l.expected[:0], &e.shopper.cart)
	judgeOrder(e.Key, l.expected, &e.answer, l.found)
}

func (l *lane) hearStandby(e *errand) {
	a := &e.answer
	if !a.settled() {
		l.meter.note(func(t *tally) { t.LostRemoteReads++ })
		return
	}
	l.meter.note(func(t *tally) { t.RemoteReads++; t.RemoteLag.record(a.Lag) })
	if age := e.due - (e.resend - duplicatePause); a.Outcome == OK {
		l.expected = l.catalog.appendOrder(l.expected[:0], &e.shopper.cart)
		judgeOrder(e.Key, l.expected, a, l.found)
	} else if age > a.Lag {
		l.found.add(LagUnderstated, "%s was acknowledged %v before a standby with a lag of %v lacked it", e.Key, age, a.Lag)
	}
}

// judgeOrder checks a read of an acknowledged order.
func judgeOrder(key, want []byte, a *Answer, found *findings) (intact bool) {
	switch {
	case a.Outcome != OK:
		found.add(OrderLost, "%s was acknowledged, and is missing", key)
	case !bytes.Equal(a.Value, want):
		found.add(OrderDamaged, "%s reads back as %.80q", key, a.Value)
	default:
		return true
	}
	return false
}

func (l *lane) hearRepeat(e *errand) {
	first, again := &e.first, &e.answer
	if !again.settled() {
		return // If it took effect after all, the audit will show it.
	}
	l.meter.note(func(t *tally) { t.Duplicates++ })
	if first.Outcome != again.Outcome || first.Version != again.Version || !bytes.Equal(first.Value, again.Value) {
		l.found.add(RetryDiffered, "%s was answered %v, and its retry %v", e.Key, first, again)
	}
}

func (l *lane) hearWrite(e *errand) {
	a := &e.answer
	if !a.settled() {
		e.track.Failed(e.due, e.answered)
		if a.Outcome == Unknown || a.Outcome == Refused && e.doubtful {
			l.meter.note(func(t *tally) { t.Unknown++ })
			e.doubtful = true
			l.retry(e)
			return
		}
	} else {
		e.track.Succeeded(e.due, e.answered)
	}
	l.meter.note(func(t *tally) { l.count(t, e) })
	if e.Op == Add {
		l.hearStock(e)
	} else {
		l.hearOrder(e)
	}
}

func (l *lane) count(t *tally, e *errand) {
	switch latency := e.answered - e.due; e.answer.Outcome {
	case OK:
		t.Writes++
		if e.WaitRemote {
			t.Waited.record(latency)
		} else {
			l.timeWrite(t, latency)
		}
		if e.answer.Lag != 0 {
			t.Lag.record(e.answer.Lag)
		}
		if e.purpose == releaseStock {
			t.Releases++
		} else if e.purpose == placeOrder {
			t.Orders++
			t.Checkout.record(e.answered - e.shopper.arrived)
		}
	case Declined:
		if t.SoldOut++; l.cfg.Hot {
			l.timeWrite(t, latency)
		}
	default:
		t.Refused++
	}
}

func (l *lane) timeWrite(t *tally, latency time.Duration) {
	if t.Write.record(latency); latency > l.cfg.P99Limit {
		t.SlowWrites++
	}
}

func (l *lane) hearStock(e *errand) {
	if e.purpose == releaseStock && e.answer.Outcome == Refused {
		// The units must go back. Under a new ID, so that the books show it
		// if the refused attempt took effect too.
		e.ID = ""
		l.retry(e)
		return
	}
	if e.answer.settled() {
		l.shelves.judge(e.item, e.By, e.before, &e.answer, l.found)
	}
	if e.answer.Outcome == OK {
		l.shelves.applied(e.item, e.By)
	} else {
		l.shelves.voided(e.item, e.By)
	}
	if e.purpose == takeStock {
		l.hearTake(e)
	}
	l.finishWrite(e)
}

// hearTake moves on once every line has its answer. What comes next is due at
// that moment, since nobody could have sent it sooner.
func (l *lane) hearTake(e *errand) {
	s := e.shopper
	if e.answer.Outcome == OK {
		s.holding = append(s.holding, line{e.item, -e.By})
	}
	switch s.awaited--; {
	case s.awaited > 0:
	case len(s.holding) == s.count:
		l.placeOrder(s, e.answered)
	default:
		l.release(s, e.answered)
	}
}

func (l *lane) hearOrder(e *errand) {
	if e.answer.Outcome == Declined {
		l.found.add(RetryDiffered, "%s is new, yet its insert found it there", e.Key)
	}
	if e.answer.settled() {
		l.fates.set(e.shopper.number, placed)
		l.readOrder(e.shopper, e.answered)
		if e.answer.Lag != 0 && uniform(&l.dice) < l.cfg.RemoteReads {
			l.readStandby(e)
		}
	} else {
		l.fates.set(e.shopper.number, refused)
		l.release(e.shopper, e.answered)
	}
	l.finishWrite(e)
}

func (l *lane) finishWrite(e *errand) {
	if e.answer.settled() && uniform(&l.dice) < l.cfg.Duplicates {
		l.repeat(e)
	} else {
		l.retire(e)
	}
}
