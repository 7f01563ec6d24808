package node

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// A fakePath answers a dial after a delay.
type fakePath struct {
	delay time.Duration
	err   error
	dials atomic.Int64
}

type pathConn struct {
	net.Conn
	path *fakePath
}

func (pathConn) Close() error { return nil }

func (p *fakePath) dial(ctx context.Context, _ string) (net.Conn, error) {
	p.dials.Add(1)
	select {
	case <-time.After(p.delay):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if p.err != nil {
		return nil, p.err
	}
	return pathConn{path: p}, nil
}

func dialerOver(direct, tunnel *fakePath) *detourDialer {
	return &detourDialer{
		direct: direct.dial, refused: map[string]time.Time{},
		relays: func() []string { return []string{"target", "relay"} },
		tunnel: func(ctx context.Context, _, target string) (net.Conn, error) { return tunnel.dial(ctx, target) },
	}
}

func TestADetourIsTakenOnlyAroundACut(t *testing.T) {
	for name, tc := range map[string]struct {
		direct, tunnel *fakePath
		detour         bool
	}{
		"a slow node":       {&fakePath{delay: time.Second}, &fakePath{delay: time.Second}, false},
		"a dead relay":      {&fakePath{delay: time.Second}, &fakePath{err: syscall.ECONNREFUSED}, false},
		"a silent cut":      {&fakePath{delay: time.Hour}, &fakePath{}, true},
		"no route":          {&fakePath{err: syscall.EHOSTUNREACH}, &fakePath{}, true},
		"a firewall resets": {&fakePath{err: syscall.ECONNREFUSED}, &fakePath{}, true},
	} {
		bubble.Test(t, func(t *testing.T) {
			d := dialerOver(tc.direct, tc.tunnel)
			for range 2 {
				conn, err := d.dial(t.Context(), "target")
				if err != nil || (conn.(pathConn).path == tc.tunnel) != tc.detour {
					t.Errorf("%s: got the wrong path, or the error %v", name, err)
				}
			}
		})
	}
}

func TestDialingAStoppedNodeIsQuickAndSparesTheRelays(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		hung := &fakePath{delay: time.Hour}
		d, began := dialerOver(&fakePath{err: syscall.ECONNREFUSED}, hung), time.Now()
		for range 100 {
			if _, err := d.dial(t.Context(), "target"); !errors.Is(err, syscall.ECONNREFUSED) {
				t.Fatal(err)
			}
		}
		if took := time.Since(began); took > wire.HeadStart || hung.dials.Load() != 1 {
			t.Errorf("100 dials took %v, and %d tunnels", took, hung.dials.Load())
		}
	})
}
