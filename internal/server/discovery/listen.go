package discovery

import (
	"context"
	"net"

	"github.com/miekg/dns"
	"golang.org/x/net/netutil"
	"golang.org/x/sync/errgroup"
)

// mostConnections keeps callers without a token from using up the node's descriptors.
const mostConnections = 64

// Sockets are one address, for UDP and TCP.
type Sockets struct {
	udp net.PacketConn
	tcp net.Listener
}

// Listen opens the sockets, which must be closed.
func Listen(addr string) (*Sockets, error) {
	tcp, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, err
	}
	udp, err := net.ListenPacket("udp", tcp.Addr().String())
	if err != nil {
		tcp.Close()
		return nil, err
	}
	return &Sockets{udp, netutil.LimitListener(tcp, mostConnections)}, nil
}

// Addr returns the address, with the port that was chosen if that was 0.
func (s *Sockets) Addr() string { return s.tcp.Addr().String() }

// Close ends Serve.
func (s *Sockets) Close() {
	s.udp.Close()
	s.tcp.Close()
}

// Serve answers questions until ctx ends, or a socket fails.
func (s *Sockets) Serve(ctx context.Context, cfg Config) error {
	servers, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, s.Close)
	h := &handler{ctx: ctx, cfg: cfg, cache: newCache(ctx, cfg.Lookup)}
	servers.Go((&dns.Server{PacketConn: s.udp, UDPSize: largestDatagram, Handler: h}).ActivateAndServe)
	servers.Go((&dns.Server{Listener: s.tcp, Handler: h}).ActivateAndServe)
	return servers.Wait()
}
