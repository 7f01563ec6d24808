package fault

import (
	"bytes"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"time"
)

// lookInterval is how late bytes on a slow link may learn that it has changed.
const lookInterval = 100 * time.Millisecond

// A conn stands in for the network while its route is cut or slow. Otherwise, once
// its lanes have emptied, it passes calls straight to the socket.
type conn struct {
	net.Conn
	route *route

	reading  sync.Mutex // Held throughout a Read.
	diverted bool       // Reads come from the in lane. Guarded by reading.

	writing sync.Mutex // Held throughout a Write.

	mu            sync.Mutex
	changed       chan struct{} // Closed when anything below changes; nil while nobody waits.
	closed        bool
	readDeadline  time.Time
	writeDeadline time.Time
	in, out       lane
	filling       bool  // fill is running, and alone may read from Conn.
	flushing      bool  // flush is running, and alone may write to Conn.
	ended         error // Why fill gave up.
	broken        error // Why flush did.
}

// admit puts as much of p in a lane as it has room for, or else waits for a change.
// The caller holds mu.
func (c *conn) admit(l *lane, w way, p []byte, deadline time.Time) (int, error) {
	now := time.Now()
	room, retry := l.room(now, w)
	if room == 0 || c.closed || expired(deadline) {
		return 0, c.wait(w, deadline, retry)
	}
	p = p[:min(room, len(p))]
	if w.Rate > 0 {
		now = now.Add(c.route.injector.board.book(w.slot, w.Rate.timeFor(len(p))))
	}
	if len(l.chunks) < 2 { // No other chunk changes what arrives when.
		c.announce()
	}
	l.add(chunk{data: bytes.Clone(p), departs: now, resends: w.Loss.resends(len(p), rand.Float64)})
	return len(p), nil
}

// Close takes effect here at once. The other end hears of it when it would have.
func (c *conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	c.closed = true
	c.announce()
	if !c.flushing && c.route.state().out.clear() {
		return c.Conn.Close()
	}
	// Deadlines in the past end the calls that are blocked in the kernel.
	past := time.Unix(1, 0)
	c.out.add(chunk{departs: time.Now()})
	c.startFlush(past)
	return c.Conn.SetReadDeadline(past)
}

func (c *conn) SetDeadline(t time.Time) error {
	if err := c.SetReadDeadline(t); err != nil {
		return err
	}
	return c.SetWriteDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	c.readDeadline = t
	c.announce()
	if c.filling {
		return nil
	}
	return c.Conn.SetReadDeadline(t)
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	c.writeDeadline = t
	c.announce()
	if c.flushing {
		return nil
	}
	return c.Conn.SetWriteDeadline(t)
}

// wait is sleep for a call, and returns the error of one that may wait no longer.
func (c *conn) wait(w way, deadline, until time.Time) error {
	if c.closed {
		return net.ErrClosed
	}
	if expired(deadline) {
		return os.ErrDeadlineExceeded
	}
	if until.IsZero() || !deadline.IsZero() && deadline.Before(until) {
		until = deadline
	}
	return c.sleep(w, until)
}

// sleep releases mu until the connection changes, a cut may have ended, or a time
// that is not zero comes. It fails if the process is stopping.
func (c *conn) sleep(w way, until time.Time) error {
	var timeout <-chan time.Time
	var replaced <-chan struct{}
	if !until.IsZero() {
		timeout = time.After(min(time.Until(until), lookInterval))
	}
	if w.cut {
		replaced = c.route.injector.whenReplaced(w.edition)
	}
	if c.changed == nil {
		c.changed = make(chan struct{})
	}
	changed := c.changed
	c.mu.Unlock()
	defer c.mu.Lock()
	select {
	case <-changed:
	case <-replaced:
	case <-timeout:
	case <-c.route.injector.done:
		return net.ErrClosed
	}
	return nil
}

// announce wakes whoever is in wait. The caller holds mu.
func (c *conn) announce() {
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

func (c *conn) closedOr(err error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	return err
}

func expired(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }
