package eval

import (
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A home with no follower needs no lease and keeps no outbox. If its cell has been restored from old disks, it therefore
// serves a span that may have left it, and a salvage can later read only its rows. A deleted key has no row. A comparison
// with the new home would not find it either, because a key that this range has deleted looks like one that was created
// over there.
//
// So until its node has learned from the directory that the range is still its span's only copy, a delete leaves a
// tombstone, and the sweep frees no expired row. A tombstone is a row with no value that expired at the earliest possible
// time, so reads, scans and backups ignore it. Once the role is confirmed, or a follower has begun to copy the range,
// the sweep frees it like any expired row. If the range is retired instead, a salvage lists it as a delete.
// See journal/2520-a-restored-home-with-no-standby-is-not-fenced.md.

// tombstoneExpiry is the expiry of a tombstone. Zero would mean never.
const tombstoneExpiry kv.Timestamp = 1

func (r Row) isTombstone() bool { return r.Expires == tombstoneExpiry && len(r.Value) == 0 }

// IsSoleCopy reports whether the range is the home of a user's span and has no follower. It also returns its epoch.
func (e *Evaluator) IsSoleCopy() (fleet.Epoch, bool) {
	span := &e.batch.Meta.Span
	return span.Role.Epoch, span.Role.Mode == Home && !span.Outbox.followed() && !fleet.IsSystem(e.bounds.Table)
}

// SetUnconfirmed says that the range IsSoleCopy by its own log, and that its node does not know that to be still true.
func (e *Evaluator) SetUnconfirmed(unconfirmed bool) { e.unconfirmed = unconfirmed }

// awaitsFirstPull reports whether a home has had a time with no follower, and has yet to answer the one that it was given
// next. That may be a standby from a history that the home has lost, which a failover can still promote.
// See journal/2620-a-failover-after-a-restored-home-learned-of-its-standby.md.
func (o *Outbox) awaitsFirstPull() bool {
	first := o.Followers[0]
	if first.Copy == 0 {
		first = o.Followers[1]
	}
	return first.Copy != 0 && first.Sent == 0 && !first.Lost && o.Floor > o.Start
}

// asTombstone returns the change that stands for a client's deletion in an unconfirmed range.
func asTombstone(deletion Change) Change {
	deletion.Deleted = false
	deletion.Row.Expires = tombstoneExpiry
	return deletion
}
