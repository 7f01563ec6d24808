package replica

import (
	"maps"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// awaitedEntries remembers which entry each write waits for its standby to have, so that a retry waits for the same one.
//
// An attempt may be ended after giveUp, and its dedup record does not name its entry. If each retry waited for the
// range's latest entry, none could succeed in a busy range whose standby is more than giveUp behind. Forgetting a write
// is safe, because its next retry then waits for the latest entry, and is remembered again. That is what a new leader
// does. See journal/bugs/1041-writes-that-wait-for-a-standby-that-is-behind.md.
type awaitedEntries struct {
	clocks  map[writeID]kv.Timestamp // Each is no earlier than the entry in which the write last took effect.
	sweptAt time.Duration
}

// A writeID names the attempts that share a dedup record.
type writeID struct {
	position keyspace.Position
	id       kv.RequestID
}

func writeIDOf(req *Request) writeID { return writeID{req.Position, req.Command.ID} }

// forget drops a write that has been confirmed, or whose ID has been used again.
func (a *awaitedEntries) forget(req *Request) {
	if len(a.clocks) > 0 {
		delete(a.clocks, writeIDOf(req))
	}
}

// awaitedEntry returns the clock of the entry that the standby must have before a write is answered.
func (t *leaderState) awaitedEntry(req *Request) kv.Timestamp {
	a := &t.awaited
	if clock, known := a.clocks[writeIDOf(req)]; known {
		return clock
	}
	// The callers that gave up leave their writes behind.
	if now := t.replica.now(); len(a.clocks) >= maxHeld && now-a.sweptAt >= giveUp {
		a.sweptAt = now
		maps.DeleteFunc(a.clocks, func(_ writeID, clock kv.Timestamp) bool { return t.eval.Confirmed(clock, false) })
	}
	if a.clocks == nil {
		a.clocks = map[writeID]kv.Timestamp{}
	}
	if !req.Command.ID.IsZero() && len(a.clocks) < maxHeld {
		a.clocks[writeIDOf(req)] = t.eval.Shipped()
	}
	return t.eval.Shipped()
}
