package fault

import (
	"bytes"
	"net"
	"os"
	"time"
)

func (c *conn) Read(p []byte) (n int, err error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	for n == 0 && err == nil && len(p) > 0 {
		if c.diverted {
			n, err = c.readLane(p)
			continue
		}
		if n, err = c.Conn.Read(p); os.IsTimeout(err) {
			return n, c.closedOr(err)
		}
		if !c.route.state().in.clear() {
			n, err = 0, c.divert(bytes.Clone(p[:n]), err)
		}
	}
	return n, err
}

// divert gives fill the socket, and what was just read from it.
func (c *conn) divert(data []byte, err error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return net.ErrClosed
	}
	c.diverted, c.filling = true, true
	c.Conn.SetReadDeadline(time.Time{})
	go c.fill(data, err)
	return nil
}

// readLane returns nothing once reads can go to the socket again.
func (c *conn) readLane(p []byte) (n int, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for n < len(p) && err == nil {
		w := c.route.state().in
		switch data, ok, at := c.in.arrived(time.Now(), w); {
		case c.closed:
			return n, net.ErrClosed
		case ok && !expired(c.readDeadline):
			copied := copy(p[n:], data)
			c.in.drop(copied)
			n += copied
			c.announce()
		case n > 0:
			return n, nil
		case c.in.empty() && !c.filling:
			c.diverted = c.ended != nil
			return 0, c.ended
		default:
			err = c.wait(w, c.readDeadline, at)
		}
	}
	return n, err
}

// fill moves bytes from the socket to the in lane as soon as they come, so that
// their delay runs whether or not anyone reads. It ends once the way is clear.
func (c *conn) fill(data []byte, err error) {
	buffer := make([]byte, maxChunk)
	for c.fillWith(data, err) {
		var n int
		n, err = c.Conn.Read(buffer)
		data = buffer[:n]
	}
}

func (c *conn) fillWith(data []byte, end error) (more bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(data) > 0 {
		n, err := c.admit(&c.in, c.route.state().in, data, time.Time{})
		if data = data[n:]; err != nil {
			data, end = nil, err
		}
	}
	if end == nil && !c.route.state().in.clear() {
		return true
	}
	if end != nil {
		c.in.add(chunk{departs: time.Now()})
	} else if !c.closed {
		c.Conn.SetReadDeadline(c.readDeadline)
	}
	c.filling, c.ended = false, end
	c.announce()
	return false
}
