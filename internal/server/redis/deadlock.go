package redis

import (
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/server/redis/resp"
)

// Most libraries write a whole pipeline before they read a reply. Once its replies fill the connection's memory, the
// node waits for the client to read, and the client for the node. The client then times out and sends it all again,
// with the writes that have run. So the node reads on, and refuses what it reads, which takes no memory.
// See journal/bugs/3132-a-redis-pipeline-whose-replies-do-not-fit.md.

var errUnread = &client.Error{
	Outcome: client.ErrRefused, Code: kv.Overloaded.String(),
	Message: "this connection has no room for more replies until some are read; send shorter pipelines",
}

var unreadRefusal = failure(errUnread, false)

// The pauses between two looks at a connection that has no room double from the first of these to the second.
const (
	shortestLook = time.Millisecond
	longestLook  = 64 * time.Millisecond
)

// A deadlockWatch tells a client that is stuck in a write from one that only reads slowly.
type deadlockWatch struct {
	arrivals *Arrivals
	patience time.Duration

	delivered uint64    // How many bytes the client's machine had taken at the last look.
	since     time.Time // When that was first seen.
}

// isDeadlocked reports whether the client has taken no reply for a while, and flow control may be holding its commands back.
func (w *deadlockWatch) isDeadlocked() bool {
	now := time.Now()
	if delivered := deliveredBytes(w.arrivals.socket); delivered != w.delivered || w.since.IsZero() {
		w.delivered, w.since = delivered, now
	}
	return now.Sub(w.since) >= w.patience && w.arrivals.hasLongQueue()
}

// shed refuses a command of a deadlocked connection. A transaction still opens and ends as its client thinks, so that
// none of its commands runs alone, and no later command is queued.
func (c *conn) shed(name string) {
	switch name {
	case "MULTI":
		c.txn.open = true
	case "EXEC", "DISCARD":
		if c.txn.open {
			c.endTransaction()
		}
	case "WATCH":
		c.txn.blind = c.txn.blind || !c.txn.open
	case "UNWATCH":
		if !c.txn.open {
			c.txn = transaction{}
		}
	case "AUTH", "HELLO":
		c.abandonLogin()
	case "QUIT":
		c.leaving = true
	}
	c.txn.doomed = c.txn.open
	c.account.charge(-c.held)
	c.held = 0
	c.listener.noteFailure(commands[name].needs == writing, errUnread)
	c.out.addRepeated(unreadRefusal)
	// The client reads once it has written everything. If it were cut off before that, it would send it all again.
	newImpatientWriter(c.socket, c.listener.cfg.Timeout).renew()
}

// addRepeated adds a reply that is the same for all the commands of a run, in one slot however long the run is.
func (o *outbox) addRepeated(reply resp.Reply) {
	o.mu.Lock()
	extends := o.tail != nil && o.tail.repeats > 0 // The sender has yet to take a slot that is still the tail.
	if extends {
		o.tail.repeats++
	}
	o.mu.Unlock()
	if !extends {
		s := &slot{repeats: 1}
		o.add(s)
		o.account.charge(reply.Size())
		o.fill(s, reply, reply.Size())
	}
}
