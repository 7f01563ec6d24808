package wire

import (
	"cmp"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"
)

// A SecureConn is a TLS connection that makes few system calls.
type SecureConn struct {
	*tls.Conn
	socket  *gatherer
	writing sync.Mutex
	onClose func()
}

// OnClose has f called whenever Close is. Call it before the connection is shared.
func (c *SecureConn) OnClose(f func()) { c.onClose = f }

// Socket returns the connection beneath all of conn's layers of TLS.
func Socket(conn net.Conn) net.Conn {
	if secure, ok := conn.(*SecureConn); ok {
		return Socket(secure.socket.Conn)
	}
	return conn
}

// Control calls f with the descriptor of the socket beneath conn, if there is one. A connection that wraps another
// takes part by having a NetConn method.
func Control(conn net.Conn, f func(fd int)) {
	switch conn := Socket(conn).(type) {
	case interface{ NetConn() net.Conn }:
		Control(conn.NetConn(), f)
	case syscall.Conn:
		if raw, err := conn.SyscallConn(); err == nil {
			raw.Control(func(fd uintptr) { f(int(fd)) })
		}
	}
}

// Close says no farewell, which could wait for a peer that does not read. Frames
// and HTTP both show by themselves if they were cut short.
func (c *SecureConn) Close() error {
	if c.onClose != nil {
		c.onClose()
	}
	return c.socket.Close()
}

func (c *SecureConn) Write(p []byte) (int, error) {
	n, err := c.writeAll(p)
	return int(n), err
}

func (c *SecureConn) writeAll(frames ...[]byte) (sent int64, err error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.socket.gather(true)
	for i := 0; i < len(frames) && err == nil; i++ {
		_, err = c.Conn.Write(frames[i])
		sent += int64(len(frames[i]))
	}
	if _, flushed := c.socket.release(); err != nil || flushed != nil {
		c.Close() // What follows a lost record cannot be read.
		return 0, cmp.Or(err, flushed)
	}
	return sent, nil
}

// tryWriteAll leaves the records that the socket does not take for the next write to send.
func (c *SecureConn) tryWriteAll(frames [][]byte) (done bool) {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.socket.gather(false)
	for _, frame := range frames {
		if _, err := c.Conn.Write(frame); err != nil {
			c.socket.release()
			return false // The next write gets the same error.
		}
	}
	done, _ = c.socket.release()
	return done
}

// WriteFrames sends frames together, with or without TLS.
func WriteFrames(conn net.Conn, frames net.Buffers) (int64, error) {
	if secure, ok := conn.(*SecureConn); ok {
		return secure.writeAll(frames...)
	}
	return frames.WriteTo(conn)
}

// maxGathered is about the most that a connection gathers before it writes.
const maxGathered = 128 << 10

// recordBuffers lends a gatherer its buffer until the next write, so that an idle connection holds none.
var recordBuffers = sync.Pool{New: func() any { return new([]byte) }}

// A gatherer joins TLS records, each of which would otherwise be a write of its own.
type gatherer struct {
	net.Conn
	arrived func() // See WatchArrivals. It may be nil.

	established bool // The handshake is over.

	mu        sync.Mutex // TLS can also write while it reads.
	gathering bool
	mayWait   bool    // For the socket, in the write that is being gathered.
	records   *[]byte // Nil if none are waiting.

	ownRecords int // How many TLS has sent by itself since one of them found no others waiting.
}

// maxOwnRecords bounds ownRecords. Each takes a few dozen bytes.
const maxOwnRecords = 16

var errNotReading = errors.New("the other end asks for replies from TLS, and does not read them")

// Write never waits with a record that TLS sends by itself after the handshake. TLS holds a lock meanwhile, for which
// tryWriteAll would have to wait.
func (g *gatherer) Write(record []byte) (int, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.records == nil {
		g.records = recordBuffers.Get().(*[]byte)
	}
	*g.records = append(*g.records, record...)
	switch size := len(*g.records); {
	case !g.established, g.mayWait && size >= maxGathered:
		return len(record), g.flush(true)
	case g.gathering:
		return len(record), nil
	case size == len(record):
		g.ownRecords = 0
	case g.ownRecords >= maxOwnRecords:
		return 0, errNotReading
	}
	g.ownRecords++
	return len(record), g.flush(false)
}

func (g *gatherer) gather(mayWait bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.gathering, g.mayWait = true, mayWait
}

func (g *gatherer) release() (done bool, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	err = g.flush(g.mayWait)
	g.gathering, g.mayWait = false, false
	return g.records == nil, err
}

func (g *gatherer) flush(mayWait bool) (err error) {
	buffer := g.records
	if buffer == nil {
		return nil
	}
	g.records = nil
	if mayWait {
		_, err = g.Conn.Write(*buffer)
	} else if rest := (*buffer)[TryWrite(g.Conn, *buffer):]; len(rest) > 0 {
		g.records = new(slices.Clone(rest)) // The buffer may be far larger than what the caller is charged for.
	}
	*buffer = (*buffer)[:0]
	recordBuffers.Put(buffer)
	return err
}
