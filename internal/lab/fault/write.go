package fault

import (
	"net"
	"time"

	"github.com/cellstone/cellstone/internal/platform/wire"
)

func (c *conn) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.mu.Lock()
	if c.usesLane() {
		defer c.mu.Unlock()
		return c.writeLane(p)
	}
	c.mu.Unlock()
	n, err := c.Conn.Write(p)
	if err != nil {
		err = c.closedOr(err)
	}
	return n, err
}

// TryWrite is for wire.TryWrite. It takes nothing while a rule applies, so that Write does.
func (c *conn) TryWrite(p []byte) int {
	if !c.writing.TryLock() {
		return 0
	}
	defer c.writing.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.usesLane() {
		return 0
	}
	return wire.TryWrite(c.Conn, p)
}

// NetConn is for wire.Control. It hides the socket while a rule applies, of which the kernel knows nothing.
func (c *conn) NetConn() net.Conn {
	if state := c.route.state(); !state.out.clear() || !state.in.clear() {
		return nil
	}
	return c.Conn
}

// usesLane reports whether writes cannot go straight to the socket. The caller holds mu.
func (c *conn) usesLane() bool { return c.flushing || c.closed || !c.route.state().out.clear() }

// writeLane takes p for flush to send. The caller holds mu.
func (c *conn) writeLane(p []byte) (n int, err error) {
	for n < len(p) && err == nil {
		if c.broken != nil && !c.closed {
			return n, c.broken
		}
		var taken int
		if taken, err = c.admit(&c.out, c.route.state().out, p[n:], c.writeDeadline); taken > 0 {
			n += taken
			c.startFlush(time.Time{})
		}
	}
	return n, err
}

// startFlush gives flush the socket, with a write deadline of its own.
func (c *conn) startFlush(deadline time.Time) {
	if !c.flushing {
		c.flushing = true
		c.Conn.SetWriteDeadline(deadline)
		go c.flush()
	}
}

// flush sends the out lane's bytes as they arrive, and last of all a Close. Then
// it hands the socket back.
func (c *conn) flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for !c.out.empty() {
		w := c.route.state().out
		if data, ok, at := c.out.arrived(time.Now(), w); ok {
			c.deliver(data)
		} else if err := c.sleep(w, at); err != nil {
			c.out, c.broken = lane{}, err
			c.Conn.Close()
		}
	}
	c.flushing = false
	c.announce()
	c.Conn.SetWriteDeadline(c.writeDeadline)
	if c.closed {
		c.Conn.Close()
	}
}

// deliver releases mu while it writes.
func (c *conn) deliver(data []byte) {
	c.mu.Unlock()
	n, err := c.Conn.Write(data)
	c.mu.Lock()
	if c.out.drop(n); err != nil {
		c.out, c.broken = lane{}, err
	}
	c.announce()
}
