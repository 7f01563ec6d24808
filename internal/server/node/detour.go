package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cellstone/cellstone/internal/platform/wire"
)

const (
	// maxDetours is how many other nodes one dial tries, since any of them may be dead too.
	maxDetours = 3

	// refusalPause is how long a refused connection is believed. It almost always means that the node has stopped, and
	// clients then dial it many times a second. But a firewall can refuse too.
	refusalPause = time.Second
)

// A detourDialer is the dial of a node's forwarders. It gets around one cut link, by a tunnel through another node of the
// cell. The forwarder's own TLS and token go through the tunnel unchanged, so the detour gives it no rights.
//
// The direct dial has a head start, and a slow or paused node delays every path equally, so only a cut lets a tunnel win.
// See journal/bugs/1063-forwarders-get-around-a-cut-link.md.
type detourDialer struct {
	direct wire.DialFunc
	relays func() []string
	tunnel func(ctx context.Context, relay, target string) (net.Conn, error)

	mu      sync.Mutex
	refused map[string]time.Time // When a refusal by each address was last doubted.
}

func (d *listeners) newDetourDialer() *detourDialer {
	return &detourDialer{
		direct: d.bareDial, relays: d.plane.fleet.relays, refused: map[string]time.Time{},
		tunnel: func(ctx context.Context, relay, target string) (net.Conn, error) {
			return wire.Connect(ctx, d.dial, relay, wire.Hello{
				Purpose: wire.ForAgent, Token: d.cfg.Access.NodeSecret, Fleet: d.member.FleetID(), RelayTo: target, Tunnel: true,
			})
		},
	}
}

type dialResult struct {
	conn   net.Conn
	err    error
	direct bool
}

// dial returns the first connection that any path makes, or else the error of the direct one.
func (d *detourDialer) dial(ctx context.Context, addr string) (net.Conn, error) {
	relays := slices.DeleteFunc(d.relays(), func(relay string) bool { return relay == addr })
	rand.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
	relays = relays[:min(len(relays), maxDetours)]

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan dialResult)
	start := func(direct bool, dial func() (net.Conn, error)) {
		go func() {
			conn, err := dial()
			select {
			case results <- dialResult{conn, err, direct}:
			case <-ctx.Done():
				if err == nil {
					conn.Close()
				}
			}
		}()
	}
	start(true, func() (net.Conn, error) { return d.direct(ctx, addr) })

	var directErr error
	for pending := 1; pending > 0; {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(wire.HeadStart):
			if errors.Is(directErr, syscall.ECONNREFUSED) { // A hung relay must not delay the news that a node has stopped.
				return nil, directErr
			}
		case result := <-results:
			pending--
			if result.err == nil {
				d.forgetRefusal(addr)
				return result.conn, nil
			}
			if result.direct {
				directErr = result.err
			}
			if result.direct && errors.Is(directErr, syscall.ECONNREFUSED) && !d.mayDoubtRefusal(addr) {
				return nil, directErr
			}
		}
		if len(relays) > 0 {
			relay := relays[0]
			relays = relays[1:]
			pending++
			start(false, func() (net.Conn, error) { return d.tunnel(ctx, relay, addr) })
		}
	}
	return nil, directErr
}

// mayDoubtRefusal allows one try at a detour to an address in each refusalPause.
func (d *detourDialer) mayDoubtRefusal(addr string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	for other, at := range d.refused {
		if now.Sub(at) >= refusalPause {
			delete(d.refused, other)
		}
	}
	if _, recent := d.refused[addr]; recent {
		return false
	}
	d.refused[addr] = now
	return true
}

func (d *detourDialer) forgetRefusal(addr string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.refused, addr)
}
