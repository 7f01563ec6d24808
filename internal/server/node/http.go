package node

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"net/http/pprof"
	"runtime"
	"sync/atomic"

	"github.com/cellstone/cellstone/internal/platform/wire"
)

// A handoff is the listener of the HTTP server. It accepts the connections
// that turned out not to speak our protocol.
type handoff struct {
	ctx   context.Context
	addr  net.Addr
	conns chan net.Conn

	open context.Context // Ends before ctx in a planned stop.
	shut func()
}

func newHandoff(ctx context.Context, addr net.Addr) *handoff {
	open, shut := context.WithCancel(ctx)
	return &handoff{ctx: ctx, addr: addr, conns: make(chan net.Conn), open: open, shut: shut}
}

const http2Opening = "PRI "

// lend returns once the server has closed the connection, or the node stops.
func (h *handoff) lend(conn net.Conn, peeked *bufio.Reader, from origin) {
	defer conn.Close()
	ctx, closed := context.WithCancel(h.ctx)
	defer closed()
	lent := newPacedConn(peekedConn{conn, peeked, from, closed})
	defer lent.stopTimers()
	first, _ := peeked.Peek(min(peeked.Buffered(), len(http2Opening))) // They have been looked at before.
	lent.isHTTP2 = string(first) == http2Opening
	select {
	case h.conns <- lent:
	case <-ctx.Done():
	case <-h.open.Done():
		return
	}
	<-ctx.Done()
}

func (h *handoff) Accept() (net.Conn, error) {
	select {
	case conn := <-h.conns:
		return conn, nil
	case <-h.open.Done():
		return nil, net.ErrClosed
	}
}

func (h *handoff) Addr() net.Addr { return h.addr }
func (h *handoff) Close() error   { h.shut(); return nil }

type peekedConn struct {
	net.Conn
	reader *bufio.Reader
	from   origin
	closed func()
}

func (c peekedConn) Read(b []byte) (int, error) { return c.reader.Read(b) }

// TryWrite is for wire.TryWrite.
func (c peekedConn) TryWrite(b []byte) int { return wire.TryWrite(c.Conn, b) }

// NetConn is for wire.Control.
func (c peekedConn) NetConn() net.Conn { return c.Conn }

func (c peekedConn) Close() error {
	defer c.closed()
	return c.Conn.Close()
}

// readsPerWrite is how often the server may read while one write is waiting. HTTP/2 reads twice for each frame, and a
// write sends up to 240 replies to control frames.
const readsPerWrite = 128

// readsPerYield is how often a connection's reader lets other goroutines run. A request counts only once its handler has
// begun, and the reader and the server would otherwise pass the processor between them while they make hundreds.
const readsPerYield = 16

// A pacedConn stops reading from a caller that does not read. HTTP/2 answers some frames by itself, and would otherwise
// queue ten thousand such answers for each connection. It also pauses while the node catches up with a flood of requests.
type pacedConn struct {
	peekedConn
	writing chan struct{} // It is full during a write.
	reads   atomic.Uint32
	out     coalescer

	isHTTP2       bool
	changes       atomic.Uint32 // Of its http.ConnState.
	idle, leaving alarm
	streams       streamGate
}

func newPacedConn(conn peekedConn) *pacedConn {
	return &pacedConn{peekedConn: conn, out: coalescer{conn: conn}, writing: make(chan struct{}, 1), streams: streamGate{skip: http2PrefaceSize}}
}

func (c *pacedConn) Write(b []byte) (int, error) {
	c.writing <- struct{}{}
	defer func() { <-c.writing }()
	return c.out.write(b, c.isHTTP2 && c.from.trackedConn.connLimiter.requests.Load() >= busyRequests)
}

func (c *pacedConn) Close() error { return c.out.close() }

func (c *pacedConn) Read(b []byte) (int, error) {
	reads := c.reads.Add(1)
	if reads%readsPerWrite == 0 {
		c.writing <- struct{}{}
		<-c.writing
	}
	if reads%readsPerYield == 0 {
		runtime.Gosched()
	}
	if !c.from.trackedConn.awaitTurnToRead() {
		return 0, net.ErrClosed
	}
	n, err := c.peekedConn.Read(b)
	if c.isHTTP2 && !c.streams.pass(b[:n]) {
		c.writing <- struct{}{} // The server must not close the connection before hangUp has written.
		<-c.writing
		return 0, net.ErrClosed
	}
	return n, err
}

// finishCalls tells gRPC and JSON clients to go elsewhere, and answers the calls
// that they have begun. They cannot tell whether it is safe to send those again.
func (d *listeners) finishCalls(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, d.cfg.StopTimeout)
	defer cancel()
	if server := d.server.Load(); server != nil {
		server.Shutdown(ctx)
	}
}

func handleProfiles(mux *http.ServeMux) {
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
}
