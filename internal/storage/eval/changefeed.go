package eval

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// This file joins a range to its table's change feed, which package changefeed explains. Only a range that serves clients
// writes the feed's rows. To a standby they are rows like any other.

// These bound what the feed adds to an entry, besides a second copy of each change.
const (
	feedHeadSize   = changefeed.MaxHeadSize + changeOverhead
	feedRecordSize = changefeed.MaxRecordOverhead + changeOverhead
)

// feedRows implements changefeed.Rows.
type feedRows struct{ *Evaluator }

func (f feedRows) Get(p keyspace.Position, key []byte) ([]byte, bool, error) {
	row, found, err := f.view.row(p, key)
	return row.Value, found, err
}

func (f feedRows) Put(p keyspace.Position, key, value []byte) {
	f.writeRow(Change{Position: p, Key: key, Row: Row{Value: value, Version: f.batch.Meta.Clock}})
}

func (f feedRows) Delete(p keyspace.Position, key []byte) {
	f.writeRow(Change{Position: p, Key: key, Row: Row{Version: f.batch.Meta.Clock}, Deleted: true})
}

// feedIsUnopened reports whether the range must load its logs before it writes anything.
func (e *Evaluator) feedIsUnopened() bool {
	return e.batch.Meta.Span.Feed.Generation != 0 && e.feedLogs == nil
}

func (e *Evaluator) recordsChanges() bool { return e.feedLogs != nil && e.batch.Meta.Span.Feed.On() }

// openFeed is for a range that may serve clients.
func (e *Evaluator) openFeed() error {
	if !e.feedIsUnopened() {
		return nil
	}
	heads, err := e.view.reader.FeedHeads(e.bounds)
	if err != nil {
		return err
	}
	for c := range e.view.changes.all() {
		if changefeed.IsHeadKey(c.Position, c.Key) && e.bounds.Contains(e.bounds.Table, c.Position) {
			heads = append(heads, c.Position)
		}
	}
	slices.Sort(heads)
	meta := &e.batch.Meta
	meta.Clock++
	now := changefeed.Stamp{Epoch: uint64(meta.Span.Role.Epoch), Clock: meta.Clock}
	span := changefeed.Span{Segment: meta.Span.FeedBounds, LossEpoch: uint64(meta.Span.Role.LossEpoch)}
	e.feedLogs, err = changefeed.Open(feedRows{e}, e.bounds, slices.Compact(heads), meta.Span.Feed, span, now)
	e.saveFeed()
	return err
}

// closeFeed precedes any change of the range's role or of the feed's settings.
func (e *Evaluator) closeFeed() {
	e.saveFeed()
	e.feedLogs = nil
}

// saveFeed adds the feed's rows to the batch, in place of the room that was set aside for them.
func (e *Evaluator) saveFeed() {
	if e.feedLogs != nil && e.feedLogs.Unsaved() {
		e.size, e.feedReserved = e.size-e.feedReserved, 0
		e.feedLogs.Save(e.batch.Meta.Clock, e.latest()) // So that a record is not trimmed early once a doubt is settled.
	}
}

// adoptFeedSettings is for a cell that stands alone. In a fleet, the settings come with the range's role.
func (e *Evaluator) adoptFeedSettings() {
	if settings, newer := e.newerFeedSettings(); newer {
		e.closeFeed()
		e.batch.Meta.Span.Feed, e.stamp = settings, true
	}
}

func (e *Evaluator) newerFeedSettings() (settings changefeed.Settings, newer bool) {
	if len(e.limits.Feeds) == 0 {
		return settings, false
	}
	settings = e.limits.Feeds[e.bounds.Table]
	return settings, settings.Revision > e.batch.Meta.Span.Feed.Revision
}

// prepareFeed precedes whatever may change a row of a range that serves clients, or read its feed.
func (e *Evaluator) prepareFeed() error {
	e.adoptFeedSettings()
	return e.openFeed()
}

// record adds a change to the feed. Its version must be later than the range's last entry.
func (e *Evaluator) record(c *Change) {
	if e.batch.Meta.Span.Feed.CartsOnly && inventory.IsDerived(c.Key) {
		return
	}
	change := changefeed.Change{Key: c.Key, Value: c.Row.Value, Version: c.Row.Version}
	switch {
	case c.Swept:
		change.Kind = changefeed.Expired
	case c.Deleted:
		change.Kind = changefeed.Deleted
	case c.Row.Expires != 0:
		change.Expires = shiftExpiry(c.Row.Expires, -e.lead())
	}
	heads, records := e.feedLogs.Add(c.Position, &change)
	size := changeSize(c.Key, c.Row.Value) + heads*feedHeadSize + records*feedRecordSize
	e.size, e.feedReserved = e.size+size, e.feedReserved+size
}

// feedSizeOf bounds what the feed stores for one operation, which may replace an expired row. The first also pays for the head.
func (e *Evaluator) feedSizeOf(c *Change, replacesExpired bool) int {
	size := changeSize(c.Key, nil) + feedCopySize(c.Row.Value) + feedRecordSize
	if replacesExpired {
		size += changeSize(c.Key, nil) + feedRecordSize
	}
	if len(e.staged) == 1 {
		size += feedHeadSize
	}
	return size
}

// recordTransaction records the outcome of the staged writes. Nobody could read a value that the same part of a transaction
// replaced, so each key has one change in each part. Before those come the expiries that the sweep had yet to find.
//
// All the rows have one version, and each key's versions must rise in the feed. So a change that a later part replaces, and an
// expiry, take the ticks that reserveFeedVersions left free.
func (e *Evaluator) recordTransaction() {
	ticks := kv.Version(len(e.partStarts))
	for _, i := range e.replacedExpired {
		c := &e.staged[i]
		e.record(&Change{Position: c.Position, Key: c.Key, Row: Row{Version: c.Row.Version - ticks - 1}, Deleted: true, Swept: true})
	}
	start := 0
	e.partStarts = append(e.partStarts, len(e.staged))
	for _, end := range e.partStarts {
		for i := start; i < end; i++ {
			c := e.staged[i]
			if hasKey(e.staged[i+1:end], c.Key) {
				continue
			}
			if hasKey(e.staged[end:], c.Key) {
				c.Row.Version -= ticks
			}
			e.record(&c)
		}
		start, ticks = end, ticks-1
	}
}

func hasKey(changes []Change, key []byte) bool {
	for i := range changes {
		if bytes.Equal(changes[i].Key, key) {
			return true
		}
	}
	return false
}

// reserveFeedVersions precedes a transaction. See recordTransaction.
func (e *Evaluator) reserveFeedVersions(ops []kv.Op) {
	if !e.recordsChanges() {
		return
	}
	meta := &e.batch.Meta
	if meta.NextExpiry != 0 {
		meta.Clock++
	}
	var ticks kv.Version
	for i := range ops {
		if ops[i].Separate {
			ticks++
		}
	}
	if end := changefeed.EndOfGrain(meta.Clock + 1); meta.Clock+1+ticks > end {
		meta.Clock = end // Or a restore to that moment would have a part of the transaction.
	}
	meta.Clock += ticks
}

func (e *Evaluator) readFeed(cmd *kv.Command) (kv.Result, error) {
	if _, newer := e.newerFeedSettings(); e.thrift == Refusing && (newer || e.feedIsUnopened()) {
		return noRoomForEntry(), nil
	}
	if err := e.prepareFeed(); err != nil || !e.recordsChanges() {
		return changefeed.Refusal(), err
	}
	return e.feedLogs.Read(cmd, e.withheldFromFeed())
}

// feedLogSize has the feed give its space to the table's writes, once those are being refused for the want of it.
func (e *Evaluator) feedLogSize() uint64 {
	const onFullDisks = 4 << 20
	size := cmp.Or(e.limits.FeedSize, changefeed.DefaultLogSize)
	if e.disksFull {
		return min(size, onFullDisks)
	}
	return size
}

func (e *Evaluator) feedUpkeepDue() bool {
	_, newer := e.newerFeedSettings()
	due := newer || e.feedIsUnopened() || e.feedLogs != nil && e.feedLogs.TrimDue(e.batch.Meta.Time, e.feedLogSize())
	return due && e.maySweepRows()
}

// keepUpFeed is the feed's part of a sweep.
func (e *Evaluator) keepUpFeed() error {
	if !e.feedUpkeepDue() {
		return nil
	}
	if err := e.prepareFeed(); err != nil {
		return err
	}
	e.batch.Meta.Clock++
	err := e.feedLogs.Trim(e.batch.Meta.Time, e.feedLogSize())
	e.saveFeed()
	return err
}

// userRows is a Reader whose Within leaves out the rows of the change feed.
type userRows struct{ Reader }

func (u userRows) Within(bounds keyspace.Bounds, start []byte) iter.Seq2[Keyed, error] {
	return func(yield func(Keyed, error) bool) {
		rest, from := bounds, start
		for again := true; again; {
			again = false
			for row, err := range u.Reader.Within(rest, from) {
				if again = err == nil && kv.IsFeedKey(row.Position, row.Key); again {
					rest.First, from = row.Position, kv.AfterFeedKeys(row.Position) // A log can have gigabytes.
					break
				}
				if !yield(row, err) {
					return
				}
			}
		}
	}
}
