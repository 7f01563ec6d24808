package eval

import (
	"cmp"
	"slices"
	"sort"

	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A write is confirmed once no failover to a standby, present or future, can drop it. A durable inventory shows no order
// before that: its reads test kv.IfConfirmed, and its feed stops at the confirmed clock.

// confirmedClock returns the version up to which the range's writes are confirmed.
func (e *Evaluator) confirmedClock() (kv.Version, error) {
	followers := e.batch.Meta.Span.Backlog.Followers[:]
	confirmed := kv.Version(sort.Search(int(e.sealed), func(before int) bool {
		clock := kv.Timestamp(before + 1)
		// A follower that is added later begins with every row.
		return !e.Confirmed(clock, false) && slices.ContainsFunc(followers, func(f Follower) bool { return f.Copy != 0 && f.Copied < clock })
	}))
	if confirmed >= e.Shipped() {
		return confirmed, nil
	}
	// An entry is stamped after its writes, and is copied whole or not at all. So the next one may have earlier versions.
	for entry, err := range e.view.reader.Backlog(e.bounds, confirmed) {
		var next Effects
		if err == nil {
			err = next.Parse(entry)
		}
		for _, c := range next.Changes {
			confirmed = min(confirmed, c.Row.Version-1)
		}
		return confirmed, err
	}
	return confirmed, nil
}

// holds tests a condition against what was found at its key.
func (e *Evaluator) holds(c kv.Condition, found kv.Item) (bool, error) {
	if c.Test == kv.IfConfirmed && found.Found {
		confirmed, err := e.confirmedClock()
		return cmp.Or(c.Version, found.Version) <= confirmed, err
	}
	if c.Test == kv.IfReached {
		return c.Version <= min(e.batch.Meta.Time, e.now.Wall), nil
	}
	if c.Test == kv.IfBefore {
		return e.date() < c.Version, nil
	}
	if c.Test == kv.IfSurelyBefore {
		return !e.now.Unconfirmed && max(e.date(), e.now.Wall.Add(e.now.Doubt)) < c.Version, nil
	}
	return holds(c, found, &e.batch.Meta.Span), nil
}

// withheldFromFeed returns nil unless the range has an inventory's carts.
func (e *Evaluator) withheldFromFeed() changefeed.Withheld {
	if !e.batch.Meta.Span.Feed.CartsOnly {
		return nil
	}
	var plainShard []byte
	confirmed, known := kv.Version(0), false
	return func(key []byte, version kv.Version) (withheld bool, err error) {
		if !known {
			confirmed, err = e.confirmedClock()
			known = true
		}
		if version <= confirmed || err != nil {
			return false, err
		}
		setting, p := inventory.DurableKey(key), keyspace.PositionOf(key)
		if slices.Equal(setting, plainShard) {
			return false, nil
		}
		if !e.bounds.Contains(e.bounds.Table, p) {
			return true, nil // The shard has been split off since, and its setting is out of sight.
		}
		row, found, err := e.view.row(p, setting)
		if withheld = found && !row.isTombstone(); !withheld {
			plainShard = setting
		}
		return withheld, err
	}
}
