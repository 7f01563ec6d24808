package fault

import (
	"bytes"
	"net"
	"os"
	"sync"
	"time"
)

const (
	// sendBuffer is how much a cut connection accepts before Write blocks.
	sendBuffer = 1 << 20

	// flushChunk is how much of that is sent between two looks at the rules.
	flushChunk = 64 << 10
)

// A conn stands in for the kernel while its route is cut.
type conn struct {
	net.Conn
	route *route

	reading sync.Mutex // Held throughout a Read. Guards the next two.
	late    []byte     // Received during a cut.
	lateErr error      // What followed late.

	writing sync.Mutex // Held throughout a Write.

	mu            sync.Mutex
	changed       chan struct{} // Closed when anything below changes; nil while nobody waits.
	closed        bool
	readDeadline  time.Time
	writeDeadline time.Time
	unsent        []byte // Accepted during a cut.
	flushing      bool   // flush is running, and alone may write to Conn.
	broken        error  // Why flush gave up.
}

func (c *conn) Read(p []byte) (int, error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	if len(c.late) == 0 && c.lateErr == nil {
		n, err := c.Conn.Read(p)
		if os.IsTimeout(err) {
			return n, c.closedOr(err)
		}
		if !c.route.state().in.cut {
			return n, err
		}
		c.late, c.lateErr = bytes.Clone(p[:n]), err
	}
	return c.readLate(p)
}

func (c *conn) readLate(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for s := c.route.state(); s.in.cut || c.closed; s = c.route.state() {
		if err := c.wait(c.readDeadline, c.route.injector.whenReplaced(s.edition)); err != nil {
			return 0, err
		}
	}
	if len(c.late) == 0 {
		return 0, c.lateErr
	}
	n := copy(p, c.late)
	c.late = c.late[n:]
	return n, nil
}

func (c *conn) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.mu.Lock()
	if c.flushing || c.closed || c.route.state().out.cut {
		defer c.mu.Unlock()
		return c.hold(p)
	}
	c.mu.Unlock()
	n, err := c.Conn.Write(p)
	if err != nil {
		err = c.closedOr(err)
	}
	return n, err
}

// hold takes p for flush to send. The caller holds mu.
func (c *conn) hold(p []byte) (n int, err error) {
	for n < len(p) && err == nil {
		switch room := sendBuffer - len(c.unsent); {
		case c.broken != nil:
			err = c.broken
		case room == 0 || c.closed || expired(c.writeDeadline):
			err = c.wait(c.writeDeadline, nil)
		default:
			part := p[n:min(n+room, len(p))]
			c.unsent = append(c.unsent, part...)
			n += len(part)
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

// flush sends what was held once the cut ends, and last of all a Close.
func (c *conn) flush() {
	for {
		s := c.route.state()
		if !s.out.cut {
			if !c.flushSome() {
				return
			}
			continue
		}
		select {
		case <-c.route.injector.whenReplaced(s.edition):
		case <-c.route.injector.done:
			c.Conn.Close()
			return
		}
	}
}

// flushSome sends one chunk, or hands the socket back if there is none.
func (c *conn) flushSome() (more bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.announce()
	if len(c.unsent) == 0 {
		c.unsent, c.flushing = nil, false
		c.Conn.SetWriteDeadline(c.writeDeadline)
		if c.closed {
			c.Conn.Close()
		}
		return false
	}
	chunk := c.unsent[:min(len(c.unsent), flushChunk)]
	c.mu.Unlock()
	n, err := c.Conn.Write(chunk)
	c.mu.Lock()
	if c.unsent = c.unsent[n:]; err != nil {
		c.unsent, c.broken = nil, err
	}
	return true
}

// Close takes effect here at once. The other end hears of it after the cut.
func (c *conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	c.closed = true
	c.announce()
	if !c.flushing && !c.route.state().out.cut {
		return c.Conn.Close()
	}
	// Deadlines in the past end the calls that are blocked in the kernel.
	past := time.Unix(1, 0)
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

// wait releases mu until the connection changes or also is closed. It returns
// the error of a call that may wait no longer.
func (c *conn) wait(deadline time.Time, also <-chan struct{}) error {
	if c.closed {
		return net.ErrClosed
	}
	if expired(deadline) {
		return os.ErrDeadlineExceeded
	}
	var timeout <-chan time.Time
	if !deadline.IsZero() {
		timeout = time.After(time.Until(deadline))
	}
	if c.changed == nil {
		c.changed = make(chan struct{})
	}
	changed := c.changed
	c.mu.Unlock()
	defer c.mu.Lock()
	select {
	case <-changed:
	case <-also:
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
