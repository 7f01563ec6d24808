package node

import (
	"context"
	"fmt"
	"net"

	"github.com/cellstone/cellstone/internal/server/discovery"
)

// serveDNS answers questions about services until ctx ends, if the node has a socket for that.
func (d *listeners) serveDNS(ctx context.Context) {
	if d.dns == nil {
		return
	}
	d.cfg.Logger.Info("answering DNS", "addr", d.dns.Addr())
	host, _, _ := net.SplitHostPort(d.cfg.Advertise)
	err := d.dns.Serve(ctx, discovery.Config{Lookup: d.operator.LookupForDNS, Host: host, Distance: d.distanceTo})
	if ctx.Err() == nil {
		d.cfg.Logger.Error("DNS is no longer answered", "error", err)
	}
}

func (d *listeners) distanceTo(cell string) uint16 {
	switch c, _ := d.plane.fleet.Map().Cell(cell); {
	case cell == d.cfg.Cell:
		return 0
	case c.Region == d.cfg.Region:
		return 1
	}
	return 2
}

// openDNS returns a function that closes what it has opened.
func (d *listeners) openDNS() (closeSockets func(), err error) {
	if d.cfg.DNSListen == "" {
		return func() {}, nil
	}
	if d.dns, err = discovery.Listen(d.cfg.DNSListen); err != nil {
		return nil, fmt.Errorf("--dns-listen: %w", err)
	}
	return d.dns.Close, nil
}
