package eval

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// A follower that has been cold may be on old disks. It may then lack shipments that it has confirmed, and whatever it had
// stored of the expiries that its readers have seen. See journal/6030-a-standby-that-may-have-gone-back.md.

// coldAt returns a cell time after which a follower cannot have gone back, or zero if it has been warm for all its epoch.
func (e *Evaluator) coldAt() kv.Timestamp {
	if !e.gate.cold {
		return e.batch.Meta.Span.ReopenedAt
	}
	return max(1, e.now.Wall.Add(e.opened-e.now.Mono)) // Old disks bring a new leader.
}

func (e *Evaluator) noteReopening() {
	if e.Following() {
		e.batch.Meta.Span.ReopenedAt = e.coldAt()
	}
}

// mayHaveShownExpired reports whether a remote read from before the range was cold may have found one of some items expired.
// No watermark covers that. See journal/bugs/5303-an-expired-key-returned-at-a-restored-standby.md.
func (e *Evaluator) mayHaveShownExpired(items []kv.Item) bool {
	shown := min(e.coldAt(), e.now.Wall) // The clocks may have been put back since.
	return slices.ContainsFunc(items, func(item kv.Item) bool { return item.Expires != 0 && item.Expires <= shown })
}

// A client would take kv.NoQuorum for a failure of the whole range.
var maybeShownExpired = kv.Failure(kv.Lagging, "the standby has restarted since a key's ttl passed, and has yet to hear from the home whether it was renewed")
