package client

import "time"

// This file keeps a client within Config.MaxConnections. It all needs the router's lock.

// mostExamined bounds the work of making room for one connection, when nearly all the others are in use.
const mostExamined = 64

// makeRoom closes connections until there is room for another. It goes round them from the oldest, and spares those that
// have been used since it last came by, unless it finds no others. It never closes one for which something is waiting.
func (r *router) makeRoom(now time.Time) {
	for _, sparesUsed := range [...]bool{true, false} {
		for range min(r.conns.Len(), mostExamined) {
			if r.conns.Len() < r.maxConns {
				return
			}
			c := r.conns.Front().Value.(*conn)
			r.conns.MoveToBack(c.entry)
			if used := c.usedLately.Swap(false); !(used && sparesUsed) && !c.awaitsRoutes(now) {
				c.closeUnlessNeeded()
			}
		}
	}
}

// awaitsRoutes reports whether the node may yet answer a lookup.
func (c *conn) awaitsRoutes(now time.Time) bool {
	for _, l := range c.lookups {
		if now.Sub(l.sentAt) < lookupTimeout {
			return true
		}
	}
	return false
}

// closeUnlessNeeded closes the connection unless calls are waiting for it. The caller may hold the locks of some queues,
// and a queue that is locked counts as one that has calls.
func (c *conn) closeUnlessNeeded() (closed bool) {
	for q := range c.queues {
		if !q.mu.TryLock() {
			return false
		}
		defer q.mu.Unlock()
		if !q.idle() {
			return false
		}
	}
	for q := range c.queues {
		q.attach(nil)
	}
	c.node.disconnect()
	return true
}
