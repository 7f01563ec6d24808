package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// Two kinds of ErrInvalid, from a [Feed]. An error that matches one of these matches that too.
var (
	// ErrNoFeed means that the table or the inventory has no change feed.
	ErrNoFeed = changefeed.ErrNoFeed

	// ErrCursorTooOld means that the feed lacks some of the changes after the cursor. Start again with ScanFirst.
	ErrCursorTooOld = changefeed.ErrTooOld
)

// A Change is a committed write, delete or expiry of one key.
type Change struct {
	Key     string
	Value   []byte // It shares memory with the rest of its batch.
	Version Version
	Expires time.Time // Zero for never.

	Deleted bool // The key is gone.
	Expired bool // It is Deleted because its ttl ran out.
	Scanned bool // This is a row that the first scan found. For a cart, Version and Epoch are then zero.

	// Cart is set in the feed of an inventory. Key is then the cart's id, and Value its order.
	Cart *Cart

	// Keep these and Version to tell later whether the change was dropped. See [DroppedChanges].
	Epoch    uint64
	Position TagHash
}

// A TagHash is the position of a key's tag, which decides where the key is stored.
type TagHash uint64

// String returns 16 hexadecimal digits, which sort as the positions do.
func (p TagHash) String() string { return fmt.Sprintf("%016x", uint64(p)) }

// DroppedChanges says that a failover has undone some changes that earlier batches delivered. Their keys have older values
// again, or none, and no change says which. So read those keys again.
type DroppedChanges struct {
	First, Last  TagHash
	AfterEpoch   uint64
	AfterVersion Version
}

// Covers reports whether a change of an earlier batch is among those dropped. That is so if its position is from First to
// Last, and it has a later epoch than AfterEpoch, or that epoch and a later version than AfterVersion.
func (d DroppedChanges) Covers(c Change) bool {
	dropped := changefeed.Dropped{
		Segment: kv.Segment{First: keyspace.Position(d.First), Last: keyspace.Position(d.Last)},
		After:   changefeed.Stamp{Epoch: d.AfterEpoch, Clock: kv.Version(d.AfterVersion)},
	}
	return dropped.Covers(keyspace.Position(c.Position), changefeed.Stamp{Epoch: c.Epoch, Clock: kv.Version(c.Version)})
}

// A ChangeBatch is what one call of [Feed.Next] brings. Deal with Dropped first, and then with Changes, in order.
type ChangeBatch struct {
	Dropped []DroppedChanges
	Changes []Change

	// CaughtUp reports that the feed has delivered every change that was acknowledged before it was opened.
	CaughtUp bool

	// Stalled says why a part of the table does not answer, if one does not. The feed keeps trying, and the other parts go on.
	Stalled error
}

// Append joins the next batch of a feed to b. A notice concerns only earlier batches, so b loses the changes that those of
// next cover. Nobody has had them yet.
func (b *ChangeBatch) Append(next ChangeBatch) {
	for _, d := range next.Dropped {
		b.Changes = slices.DeleteFunc(b.Changes, d.Covers)
	}
	if len(b.Changes) == 0 {
		b.Changes = next.Changes
	} else {
		b.Changes = append(b.Changes, next.Changes...)
	}
	b.Dropped, b.CaughtUp, b.Stalled = append(b.Dropped, next.Dropped...), next.CaughtUp, next.Stalled
}

func (b *ChangeBatch) add(page *changefeed.Page, ofInventory bool) error {
	if d := page.Dropped; d != nil {
		b.Dropped = append(b.Dropped, DroppedChanges{
			First: TagHash(d.Segment.First), Last: TagHash(d.Segment.Last), AfterEpoch: d.After.Epoch, AfterVersion: Version(d.After.Clock),
		})
	}
	for i := range page.Changes {
		c := &page.Changes[i]
		change := Change{
			Key: string(c.Key), Value: c.Value, Version: Version(c.Version), Epoch: c.Epoch, Position: TagHash(keyspace.PositionOf(c.Key)),
			Deleted: c.Kind == changefeed.Deleted || c.Kind == changefeed.Expired, Expired: c.Kind == changefeed.Expired,
			Scanned: c.Kind == changefeed.Scanned,
		}
		if c.Expires != 0 {
			change.Expires = time.UnixMicro(int64(c.Expires))
		}
		if !ofInventory {
			b.Changes = append(b.Changes, change)
			continue
		}
		id, record, changed, err := inventory.CartOfChange(c.Key, c.Value)
		if err != nil {
			return inventoryError(err)
		}
		if changed {
			change.Cart = new(cartOf(id.String(), inventory.Cart{Record: record}))
			change.Key, change.Value = change.Cart.ID, record.Order
			b.Changes = append(b.Changes, change)
		}
	}
	return nil
}

// feedError converts an error of changefeed.Part.Advance.
func feedError(err error) *Error {
	failure := invalid(err)
	switch {
	case errors.Is(err, ErrNoFeed):
		failure.Code, failure.cause = "no_feed", ErrNoFeed
	case errors.Is(err, ErrCursorTooOld):
		failure.Code, failure.cause = "cursor_too_old", ErrCursorTooOld
	}
	return failure
}
