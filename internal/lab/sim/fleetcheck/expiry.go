package fleetcheck

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// Most writes also set, change or remove the ttl of their list's fleeting key. A read shows which writes came before
// it, and in what order, so the checker can work out what that key must hold.

// clockSlack covers the rounding of each range's time to microseconds.
const clockSlack = time.Millisecond

// ttlOp returns what a write does to its list's fleeting key, if anything. It depends only on the write's number.
// A list gets a few writes a second, so some of these ttls pass before the next write, and some do not.
func (w *Write) ttlOp() (op kv.Op, ok bool) {
	ttls := [...]time.Duration{50 * time.Millisecond, 300 * time.Millisecond, time.Second, 5 * time.Second, time.Hour}
	ttl := ttls[w.number%len(ttls)]
	key, value := w.List.key(fleetingKey), []byte(strconv.Itoa(w.number))
	switch w.number % 8 {
	case 0, 1:
		return kv.Op{Kind: kv.Put, Key: key, Value: value, TTL: ttl}, true
	case 2, 3:
		return kv.Op{Kind: kv.Put, Key: key, Value: value}, true
	case 4:
		return kv.Op{Kind: kv.Expire, Key: key, TTL: ttl}, true
	case 5:
		return kv.Op{Kind: kv.Expire, Key: key}, true
	}
	return kv.Op{}, false
}

// ranBy returns a time by which an item had been written. The answer a shows the item.
func (it item) ranBy(a *answer) time.Duration {
	for _, ack := range it.write.runs {
		if ack.items[0] == it {
			return min(ack.at, a.at)
		}
	}
	return a.at
}

// ranAtHomeOf reports whether an item is known to have been written by the home that gave the answer a.
func (it item) ranAtHomeOf(a *answer) bool {
	return !a.Remote && slices.ContainsFunc(it.write.runs, func(ack *answer) bool {
		return ack.items[0] == it && ack.Copy == a.Copy && ack.span.Epoch == a.span.Epoch
	})
}

// A fleeting is what a sequence of writes leaves in a list's fleeting key.
type fleeting struct {
	put    item // The last put. Its write is nil if there was none.
	hasTTL bool

	// changedHere says that the last write to the key ran at the home that is being read.
	changedHere bool

	// If it has a ttl, it expires between these two times, as long as all clocks are right.
	earliest, latest time.Duration

	// It may have expired, or surely had, before the last change of its ttl. That change then did nothing.
	mayBeGone, mustBeGone bool
}

// expected works out the fleeting key from the writes that a read shows.
func expected(a *answer, clocksRight bool) (f fleeting) {
	for _, it := range a.items {
		op, ok := it.write.ttlOp()
		if !ok {
			continue
		}
		ranBy := it.ranBy(a)
		if op.Kind == kv.Put {
			f = fleeting{put: it}
		} else {
			f.passTime(it.write.arrived, ranBy, clocksRight)
		}
		f.hasTTL = op.TTL != 0
		f.changedHere = it.ranAtHomeOf(a)
		f.earliest = it.write.arrived + op.TTL - clockSlack
		f.latest = ranBy + op.TTL + clockSlack
	}
	return f
}

// passTime accounts for a command that looked at the key at some moment between two times.
func (f *fleeting) passTime(from, to time.Duration, clocksRight bool) {
	if f.hasTTL {
		f.mayBeGone = f.mayBeGone || !clocksRight || to >= f.earliest
		f.mustBeGone = f.mustBeGone || clocksRight && from > f.latest
	}
}

// checkExpiry checks every read of a list's fleeting key. A key without a ttl never vanishes, whatever the clocks say.
// If the clocks are right, a key with a ttl is there until that has passed, and is gone afterwards.
func (l *List) checkExpiry(clocksRight bool) error {
	var missed []*answer // The reads that found the key gone.
	for _, a := range l.answers {
		if a.Write != nil {
			continue
		}
		f := expected(a, clocksRight)
		f.passTime(a.earliestMoment(), a.at, clocksRight)
		if err := f.explain(a.fleeting, clocksRight); err != nil {
			return fmt.Errorf("%w: %v", err, a)
		}
		if expires := a.fleeting.Expires; a.Remote && clocksRight && expires != 0 && expires.Add(clockSlack) <= a.clock {
			return fmt.Errorf("a key outlived its ttl: it had expired before the watermark of %v", a)
		}
		if f.put.write == nil {
			continue
		}
		if !a.fleeting.Found {
			missed = append(missed, a)
			continue
		}
		for _, earlier := range missed {
			if earlier.rulesOut(a, f.put, clocksRight) {
				return fmt.Errorf("an expired key came back: %v has it, and %v did not", a, earlier)
			}
		}
	}
	return nil
}

// earliestMoment returns the earliest time that a read may show. A standby's is as long ago as the lag that it states.
func (a *answer) earliestMoment() time.Duration {
	switch {
	case !a.Remote:
		return a.Arrived
	case a.lag == kv.LagUnknown:
		return 0
	}
	return a.Arrived - a.lag
}

// explain returns an error unless a read could have found this row.
func (f *fleeting) explain(found kv.Item, clocksRight bool) error {
	// If the key had expired by its home's clock, the removal of its ttl did nothing. A cell whose clock is behind
	// that one still shows the row, with its ttl. That home itself never does, because its time cannot go back.
	removalMissed := !clocksRight && !f.changedHere && f.mayBeGone && found.Expires != 0
	switch {
	case !found.Found && f.put.write != nil && !f.mayBeGone:
		return fmt.Errorf("a key vanished early: %v had put it", f.put)
	case !found.Found:
		return nil
	case f.put.write == nil || string(found.Value) != strconv.Itoa(f.put.write.number):
		return fmt.Errorf("a key with a ttl holds %q, which its last put did not write", found.Value)
	case f.hasTTL != (found.Expires != 0) && !removalMissed:
		return fmt.Errorf("a key has the expiry %d, and whether it should have one is %v", found.Expires, f.hasTTL)
	case f.mustBeGone:
		return fmt.Errorf("a key outlived its ttl: %v had put it", f.put)
	}
	return nil
}

// rulesOut reports whether a read that found the key gone forbids a later read to find the value of a put. Within an
// epoch that holds whatever the clocks say. A new home has its own time, and may have lost the write that set the ttl.
func (a *answer) rulesOut(later *answer, put item, clocksRight bool) bool {
	// A standby whose clock is ahead may show a key as expired, and then get the write that had removed its ttl in time.
	sameStandby := a.Remote && later.Remote && a.Copy == later.Copy && a.span.Epoch == later.span.Epoch
	if (a.Remote || later.Remote) && !(sameStandby && clocksRight && len(a.items) == len(later.items)) {
		return false
	}
	return a.at < later.Arrived && (clocksRight || a.span.Epoch == later.span.Epoch) && slices.Contains(a.items, put) &&
		len(a.items) <= len(later.items) && slices.Equal(a.items, later.items[:len(a.items)])
}

// fleetingIn returns the fleeting key's row from the result of a read.
func fleetingIn(l *List, rows []kv.Item) kv.Item {
	key := string(l.key(fleetingKey))
	if i := slices.IndexFunc(rows, func(row kv.Item) bool { return string(row.Key) == key }); i >= 0 {
		return rows[i]
	}
	return kv.Item{}
}
