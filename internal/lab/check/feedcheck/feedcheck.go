// Package feedcheck checks what the consumers of a change feed were given, against promise P28 in docs/promises/README.md.
//
// It knows nothing of how a feed is stored. Its workload has keys whose values show a missing or a surplus change: counters
// rise by one, and a lease is put only if it is absent. So if a notice of dropped changes covers one too many or one too
// few, the changes that are left do not fit together. The simulation and the drills both use it.
package feedcheck

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// An Event is a change to a key, as a consumer or a writer saw it. Without a Key it is a missing row.
type Event struct {
	Key, Value string
	Version    int64
	Epoch      uint64

	Deleted, Expired, Scanned bool
}

// A Record is all that the writers and the consumers of one table have seen. It is not safe for concurrent use.
type Record struct {
	writes    []acknowledged
	consumers []*Consumer
	begun     int
}

type acknowledged struct {
	Event
	number int // The order in which it began.
	waited bool
}

// A Consumer is one reader's history.
type Consumer struct {
	name    string
	wants   func(key string) bool
	since   int  // The writes up to this number had begun when its feed was opened.
	whole   bool // It knows every key from its first change, or from a scan.
	history map[string][]Event

	// reread has the keys whose only known state was dropped. A real consumer reads those again.
	reread map[string]bool

	Delivered, Dropped int
}

// NewConsumer is called once a feed has been opened, for the keys that it wants.
func (r *Record) NewConsumer(name string, scansFirst bool, wants func(key string) bool) *Consumer {
	c := &Consumer{name: name, wants: wants, since: r.begun, whole: scansFirst || r.begun == 0, history: map[string][]Event{}, reread: map[string]bool{}}
	r.consumers = append(r.consumers, c)
	return c
}

// Abandon leaves out a consumer that was rightly told that its cursor is too old.
func (r *Record) Abandon(c *Consumer) {
	r.consumers = slices.DeleteFunc(r.consumers, func(other *Consumer) bool { return other == c })
}

// Deliver takes the consumer's next change.
func (c *Consumer) Deliver(e Event) {
	if c.Delivered++; !isOfWorkload(e.Key) {
		return
	}
	c.history[e.Key] = append(c.history[e.Key], e)
}

// Drop takes a notice of dropped changes.
func (c *Consumer) Drop(covers func(Event) bool) {
	for key, history := range c.history {
		if len(history) > 0 && c.since > 0 && covers(history[0]) {
			c.reread[key] = true
		}
		before := len(history)
		c.history[key] = slices.DeleteFunc(history, covers)
		c.Dropped += before - len(c.history[key])
	}
}

// Check judges the record, once all writes have ended and every consumer has caught up. Rows are the table's, by key.
// MayBeLost says whether a failover may have dropped an acknowledged write that did not wait for its standby.
func (r *Record) Check(rows map[string]Event, mayBeLost func(Event) bool) error {
	return r.CheckBetween(rows, rows, mayBeLost)
}

// CheckBetween is Check for consumers that caught up between two readings of the rows. It excuses only the last change of a key
// whose row differs in them.
func (r *Record) CheckBetween(before, rows map[string]Event, mayBeLost func(Event) bool) error {
	for _, c := range r.consumers {
		if err := errors.Join(c.checkKeys(before, rows), c.checkWrites(r.writes, mayBeLost)); err != nil {
			return fmt.Errorf("consumer %s: %w", c.name, err)
		}
	}
	return nil
}

func (c *Consumer) checkKeys(before, rows map[string]Event) error {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(rows)), maps.Keys(c.history))
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		history := c.history[key]
		if !c.wants(key) || !isOfWorkload(key) {
			if len(history) > 0 {
				return fmt.Errorf("it was given %+v, which is not in its share", history[0])
			}
			continue
		}
		var state Event
		known := c.whole && !c.reread[key]
		for i, e := range history {
			if e.Scanned && e.Version == state.Version && e.Value == state.Value {
				continue // A scan is repeated after a failover.
			}
			// A scan leaves out the rows that have changed since it began, so a key's first change may follow anything.
			if err := checkStep(state, e, i > 0 || c.since == 0, i == 0); err != nil {
				return fmt.Errorf("%w: %+v came after %+v", err, e, state)
			}
			state, known = e, true
		}
		if row := rows[key]; known && row == before[key] && !isFinal(state, row) {
			return fmt.Errorf("the last change of %q is %+v, but its row is %+v", key, state, row)
		}
	}
	return nil
}

func (e Event) exists() bool { return e.Key != "" && !e.Deleted }

func isFinal(state, row Event) bool {
	if state.exists() && !row.exists() {
		return strings.HasSuffix(state.Value, expiringSuffix) // The sweep may have yet to find it.
	}
	return state.exists() == row.exists() && (!row.exists() || state.Version == row.Version && state.Value == row.Value)
}

func checkStep(before, e Event, known, first bool) error {
	switch {
	case e.Version <= before.Version || e.Scanned && !first:
		return errors.New("a change is out of order, or repeated")
	case !known || e.Scanned:
	case e.Deleted && !before.exists():
		return errors.New("a missing key was deleted")
	case e.Expired && !strings.HasSuffix(before.Value, expiringSuffix):
		return errors.New("a key with no ttl expired")
	case strings.HasPrefix(e.Key, leasePrefix) && !e.Deleted && before.exists():
		return errors.New("a delete or an expiry is missing")
	case strings.HasPrefix(e.Key, counterPrefix) && number(e) <= number(before):
		return errors.New("a counter fell or repeated")
	case strings.HasPrefix(e.Key, counterPrefix) && number(e) != number(before)+1:
		return errors.New("a counter did not rise by one")
	}
	return nil
}

func number(e Event) int {
	n, _ := strconv.Atoi(e.Value) // A missing key counts as 0.
	return n
}

func (c *Consumer) checkWrites(writes []acknowledged, mayBeLost func(Event) bool) error {
	for _, w := range writes {
		if w.number <= c.since || !c.wants(w.Key) {
			continue
		}
		history := c.history[w.Key]
		i, found := slices.BinarySearchFunc(history, w.Version, func(e Event, version int64) int { return int(e.Version - version) })
		if delivered := found && history[i].Value == w.Value; !delivered && (w.waited || !mayBeLost(w.Event)) {
			return fmt.Errorf("it lacks the acknowledged write %+v", w.Event)
		}
	}
	return nil
}
