package adminapi

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/platform/wire"
)

// URL returns where a node serves HTTP, for the holder of a token.
func URL(addr, token string) string {
	if wire.PinIn(token) != "" {
		return "https://" + addr
	}
	return "http://" + addr
}

// keepAlive ends a call 10 s after its node's machine has gone silent, as it does when it loses power. Go's default
// takes over two minutes, which is longer than a command waits, so the command would never ask another node.
// A call that is only slow is not affected, because the kernel answers the probes. See journal/595.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 3 * time.Second, Interval: time.Second, Count: 7}

func dialWithKeepAlive(ctx context.Context, addr string) (net.Conn, error) {
	dialer := net.Dialer{ControlContext: wire.Prepare, KeepAliveConfig: keepAlive}
	return dialer.DialContext(ctx, "tcp", addr)
}

// clients has an *http.Client for each wire.Pin. A process meets few.
var clients sync.Map

// HTTPFor returns a shared client that trusts the authority which a token names. Like the Go client, it goes straight to
// a node whatever http_proxy says, and it follows no redirect, so that the token reaches nobody else.
func HTTPFor(token string) *http.Client {
	pin := wire.PinIn(token)
	client, known := clients.Load(pin)
	if !known {
		client, _ = clients.LoadOrStore(pin, &http.Client{
			Transport:     newTransport(pin),
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		})
	}
	return client.(*http.Client)
}

// NodeTransport returns a transport for one node's calls to others. It keeps one HTTP/2 connection to each. With HTTP/1,
// every call that is slow or given up would cost another handshake, and make a busy node slower still.
func NodeTransport(dial wire.DialFunc) *http.Transport {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true) // The dial has put any TLS beneath it.
	return &http.Transport{
		DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, 30*time.Second) // A dial outlives its call.
			defer cancel()
			return dial(ctx, addr)
		},
		Protocols: protocols, HTTP2: &http.HTTP2Config{SendPingTimeout: 10 * time.Second, PingTimeout: 20 * time.Second},
		MaxConnsPerHost: 1, DisableCompression: true,
		IdleConnTimeout: 90 * time.Second, // It outlasts the interval between scrapes, and not a node's patience.
	}
}

// newTransport takes the empty pin for a fleet without TLS.
func newTransport(pin wire.Pin) *http.Transport {
	transport := &http.Transport{
		DialContext:     func(ctx context.Context, _, addr string) (net.Conn, error) { return dialWithKeepAlive(ctx, addr) },
		IdleConnTimeout: 90 * time.Second, MaxIdleConnsPerHost: 64, // A backup makes many calls at once.
	}
	if pin != "" {
		dial := wire.Secured(dialWithKeepAlive, pin.Config())
		transport.DialTLSContext = func(ctx context.Context, _, addr string) (net.Conn, error) { return dial(ctx, addr) }
	}
	return transport
}
