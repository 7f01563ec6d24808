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
