package wire

import (
	"cmp"
	"crypto/tls"
	"net"
	"sync"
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

// Socket returns the connection beneath conn if that is a SecureConn, and otherwise conn.
func Socket(conn net.Conn) net.Conn {
	if secure, ok := conn.(*SecureConn); ok {
		return secure.socket.Conn
	}
	return conn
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
	c.socket.gather()
	for i := 0; i < len(frames) && err == nil; i++ {
		_, err = c.Conn.Write(frames[i])
		sent += int64(len(frames[i]))
	}
	if flushed := c.socket.release(); err != nil || flushed != nil {
		c.Close() // What follows a lost record cannot be read.
		return 0, cmp.Or(err, flushed)
	}
	return sent, nil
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

	mu        sync.Mutex // TLS can also write while it reads.
	gathering bool
	records   *[]byte // Nil if none are waiting.
}

func (g *gatherer) Write(record []byte) (int, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.records == nil {
		g.records = recordBuffers.Get().(*[]byte)
	}
	*g.records = append(*g.records, record...)
	if g.gathering && len(*g.records) < maxGathered {
		return len(record), nil
	}
	return len(record), g.flush()
}

func (g *gatherer) gather() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.gathering = true
}

func (g *gatherer) release() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.gathering = false
	return g.flush()
}

func (g *gatherer) flush() error {
	if g.records == nil {
		return nil
	}
	_, err := g.Conn.Write(*g.records)
	*g.records = (*g.records)[:0]
	recordBuffers.Put(g.records)
	g.records = nil
	return err
}
