package wire

import (
	"bufio"
	"io"
	"net"
)

// WatchArrivals returns a reader to use in place of r, which reads conn. It calls arrived whenever it has taken bytes
// from the network, even if they complete no frame and no TLS record. On a narrow link, that is the only sign of life.
func WatchArrivals(conn net.Conn, r *bufio.Reader, arrived func()) io.Reader {
	if secure, ok := conn.(*SecureConn); ok {
		secure.socket.arrived = arrived
		return r
	}
	return &watchedReader{r, arrived}
}

type watchedReader struct {
	buffer  *bufio.Reader
	arrived func()
}

func (r *watchedReader) Read(p []byte) (int, error) {
	fromNetwork := r.buffer.Buffered() == 0
	n, err := r.buffer.Read(p)
	if fromNetwork && n > 0 {
		r.arrived()
	}
	return n, err
}

func (g *gatherer) Read(p []byte) (int, error) {
	n, err := g.Conn.Read(p)
	if g.arrived != nil && n > 0 {
		g.arrived()
	}
	return n, err
}
