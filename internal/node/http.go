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

func (h *handoff) give(conn net.Conn, peeked *bufio.Reader) {
	select {
	case h.conns <- peekedConn{conn, peeked}:
	case <-h.ctx.Done():
		conn.Close()
	}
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
}

func (c peekedConn) Read(b []byte) (int, error) { return c.reader.Read(b) }

func handleProfiles(mux *http.ServeMux) {
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
}
