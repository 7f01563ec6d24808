package node

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"net/http/pprof"
)

// A handoff is the listener of the HTTP server. It accepts the connections
// that turned out not to speak our protocol.
type handoff struct {
	ctx   context.Context
	addr  net.Addr
	conns chan net.Conn
}

func newHandoff(ctx context.Context, addr net.Addr) *handoff {
	return &handoff{ctx: ctx, addr: addr, conns: make(chan net.Conn)}
}

// lend returns once the server has closed the connection, or the node stops.
func (h *handoff) lend(conn net.Conn, peeked *bufio.Reader, from origin) {
	defer conn.Close()
	ctx, closed := context.WithCancel(h.ctx)
	defer closed()
	select {
	case h.conns <- peekedConn{conn, peeked, from, closed}:
	case <-ctx.Done():
	}
	<-ctx.Done()
}

func (h *handoff) Accept() (net.Conn, error) {
	select {
	case conn := <-h.conns:
		return conn, nil
	case <-h.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (h *handoff) Addr() net.Addr { return h.addr }
func (h *handoff) Close() error   { return nil } // Its context closes it.

type peekedConn struct {
	net.Conn
	reader *bufio.Reader
	from   origin
	closed func()
}

func (c peekedConn) Read(b []byte) (int, error) { return c.reader.Read(b) }

func (c peekedConn) Close() error {
	defer c.closed()
	return c.Conn.Close()
}

func handleProfiles(mux *http.ServeMux) {
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
}
