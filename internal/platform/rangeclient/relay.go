package rangeclient

// This file keeps commands moving when the link between two nodes is cut.
//
// Raft keeps a range available through one cut link, and has no reason to move its leader. But a stream's receiver must
// reach the leader of every range of its stream, in both cells, so without a second path one cut link would stop the whole
// stream for as long as the cut lasted. The second path is a relay: another node of the caller's own cell connects to the
// target and copies bytes in both directions (see wire.Hello.RelayTo). Urgent commands, on which leases and the permits of
// tasks depend, also try a node of the target's cell, in case the target has lost its route to the caller's whole cell.
//
// A node that is slow must not be taken for a link that is cut, because changing the path interrupts the commands that are
// in flight. So silence alone changes nothing. It starts a path check, which dials the target again, first directly and
// a little later through relays, as in RFC 8305 ("Happy Eyeballs"). A slow or paused node delays every path equally, so
// the direct dial wins or all of them fail, and the connection stays as it is. Only a cut lets a relay win.
//
// See journal/580-one-cut-link.md.

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/platform/wire"
)

const (
	// checkPathAfter is how long a node must be overdue before its path is checked. It is longer than an election (about
	// 200 ms) and than a TLS dial between regions, so neither a dead leader nor a new connection causes a check.
	checkPathAfter = 400 * time.Millisecond

	// relayHeadStart is the delay between the dials of one path check. RFC 8305 recommends 250 ms.
	relayHeadStart = 250 * time.Millisecond

	// maxRelays is how many nodes of its own cell one path check tries, since any of them may be dead too.
	maxRelays = 3

	// idleWait is how long a healthy relayed connection is given to finish its commands before a direct one replaces it.
	idleWait = time.Second
)

// A path is an open connection to a node.
type path struct {
	conn  net.Conn // Nil if the dial failed.
	relay string   // The address of the node that relays the connection, or "" if it is direct.
}

// checkPath starts a path check for a line, unless it must wait its turn. The caller holds o.mu.
func (o *cellConn) checkPath(l line, now time.Time) {
	if o.cfg.Relays == nil || !o.checks.begin(l, now) {
		return
	}
	hello, slowness, neighbors := o.hello(), o.checks.slowness(now), o.routeTable.seeds
	go func() {
		found := o.dialAnyPath(l.addr, o.relaysFor(l, neighbors), hello, slowness)
		pause := minCheckPause
		if found.conn != nil {
			switched := o.switchPath(l, found)
			if !switched && found.relay == "" {
				pause = checkPause
			}
		}
		o.mu.Lock()
		defer o.mu.Unlock()
		o.checks.end(l, pause, time.Now())
	}()
}

// checkIfHealed starts a path check for a relayed link now and then, so that it returns to the direct path. The caller holds o.mu.
func (o *cellConn) checkIfHealed(k *link, now time.Time) {
	if k.relay != "" && now.Sub(k.checked) > checkPause {
		k.checked = now
		o.checkPath(k.line, now)
	}
}

// relaysFor chooses the relays for one path check, in the order in which to try them. Neighbors are nodes of the target's cell.
func (o *cellConn) relaysFor(l line, neighbors []string) []string {
	pick := func(addrs []string, n int) []string {
		addrs = slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return addr == l.addr })
		rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
		return addrs[:min(len(addrs), n)]
	}
	own := o.cfg.Relays()
	relays := pick(own, maxRelays)
	if l.class == urgent && !slices.Contains(own, l.addr) {
		relays = append(relays, pick(neighbors, 1)...)
	}
	return relays
}

// dialAnyPath returns the first path to addr on which the node accepts the hello, or a zero path if there is none.
func (o *cellConn) dialAnyPath(addr string, relays []string, hello wire.Hello, slowness time.Duration) path {
	candidates := append([]string{""}, relays...)

	ctx, cancel := context.WithTimeout(o.ctx, connectTimeout+slowness)
	defer cancel()
	results := make(chan path)
	for i, relay := range candidates {
		go func() {
			select {
			case <-time.After(time.Duration(i) * (relayHeadStart + slowness)):
				results <- o.dialPath(ctx, addr, relay, hello)
			case <-ctx.Done():
				results <- path{}
			}
		}()
	}
	var first path
	for range candidates {
		switch result := <-results; {
		case result.conn == nil:
		case first.conn == nil:
			first = result
			cancel()
		default:
			result.conn.Close()
		}
	}
	return first
}

func (o *cellConn) dialPath(ctx context.Context, addr, relay string, hello wire.Hello) path {
	firstHop := addr
	if relay != "" {
		firstHop = relay
		hello.RelayTo = addr
	}
	conn, err := o.dial(ctx, firstHop, hello)
	if err != nil {
		return path{}
	}
	return path{conn: conn, relay: relay}
}

// switchPath moves a line to the path that a check found if that is better than the present one, and otherwise closes it.
func (o *cellConn) switchPath(l line, found path) (switched bool) {
	giveUpWaiting := time.Now().Add(idleWait)
	o.mu.Lock()
	defer o.mu.Unlock()
	for o.ctx.Err() == nil {
		now := time.Now()
		current := o.links[l]
		switch {
		case current == nil || !current.failed.IsZero():
		case current.relay == found.relay:
			found.conn.Close() // The path works, so the node was only slow.
			return false
		case current.heard.IsZero() || current.quietFor(now) > 0:
		case found.relay != "":
			found.conn.Close() // The present path has recovered.
			return false
		case current.owes() && now.Before(giveUpWaiting):
			o.mu.Unlock()
			time.Sleep(tick)
			o.mu.Lock()
			continue
		}
		if current != nil {
			o.hangUp(current, "another path to it was found")
		}
		o.cfg.Logger.Info("changed the path to a node", "cell", o.cell, "addr", l.addr, "relay", found.relay)
		ctx, k := o.newLink(l)
		k.relay = found.relay
		k.checked = now
		k.heard = now // It has just accepted the hello.
		go o.serve(ctx, k, found.conn)
		o.dispatchAll(now)
		return true
	}
	found.conn.Close()
	return false
}
