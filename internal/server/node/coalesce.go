package node

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// With fewer HTTP requests under way than this, a node sends each write at once.
	busyRequests = 16

	// Otherwise small writes wait this long for others, until there are so many bytes.
	coalesceTime  = 250 * time.Microsecond
	coalesceBytes = 4 << 10

	// lastFlushTime bounds the wait, as a connection closes, for a caller that does not read.
	lastFlushTime = time.Second
)

var coalesceBuffers = sync.Pool{New: func() any { return new([coalesceBytes]byte) }}

// A coalescer joins the small writes of a busy HTTP/2 connection. The server flushes up to three times for each gRPC reply,
// and each flush is a system call at both ends. See journal/3553.
type coalescer struct {
	conn  net.Conn
	holds atomic.Bool // The buffer is not nil.

	mu     sync.Mutex // It is held during each write to conn, so a caller that does not read still blocks the server.
	buffer *[coalesceBytes]byte
	filled int
	timing bool // A timer will call flush.
	err    error
}

// write sends b after all that was written before. If b may wait, an error in sending it is returned by a later write.
func (c *coalescer) write(b []byte, mayWait bool) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !mayWait || c.filled+len(b) > coalesceBytes {
		c.send()
	}
	switch {
	case c.err != nil:
		return 0, c.err
	case !mayWait || len(b) > coalesceBytes:
		return c.conn.Write(b)
	case c.buffer == nil:
		c.buffer = coalesceBuffers.Get().(*[coalesceBytes]byte)
		c.holds.Store(true)
		c.startTimer()
	}
	c.filled += copy(c.buffer[c.filled:], b)
	return len(b), nil
}

func (c *coalescer) startTimer() {
	if !c.timing {
		c.timing = true
		time.AfterFunc(coalesceTime, c.flush)
	}
}

func (c *coalescer) flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.timing = false
	c.send()
}

// send needs the lock.
func (c *coalescer) send() {
	if c.buffer != nil {
		_, c.err = c.conn.Write(c.buffer[:c.filled])
		coalesceBuffers.Put(c.buffer)
		c.buffer, c.filled = nil, 0
		c.holds.Store(false)
	}
}

// close sends what is waiting, and closes the connection.
func (c *coalescer) close() error {
	defer time.AfterFunc(lastFlushTime, func() { c.conn.Close() }).Stop()
	if c.holds.Load() {
		c.flush()
	}
	return c.conn.Close()
}
