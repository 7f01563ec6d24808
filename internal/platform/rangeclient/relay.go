package rangeclient

// This file keeps commands moving when the link between two nodes is cut.
//
// Raft keeps a range available through one cut link, and has no reason to move its leader. But a stream's receiver must
// reach the leader of every range of its stream, in both cells, so without a second path one cut link would stop the whole
// stream for as long as the cut lasted. The second path is a relay: another node of the caller's own cell connects to the
// target and copies bytes in both directions (see wire.Hello.RelayTo). Urgent commands, on which leases and the permits of
// tasks depend, also try a node of the target's cell, in case the target has lost its route to the caller's whole cell.
//
// If the link between two whole cells is cut, the relay is a node of a third. It is then tried for every line to that cell, so
// that the lines need not each find the cut by themselves. That cell may be in a region that a table excludes, so it only carries
// a tunnel, with TLS from end to end. See journal/6331-round-a-cut-between-cells.md.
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

	// maxRelays is how many nodes of its own cell one path check tries, since any of them may be dead too.
	maxRelays = 3

	// maxThirdCells is how many other cells one path check tries.
	maxThirdCells = 2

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
	if o.cfg.Relays == nil || !o.checks.begin(l, o.links[l].reachesMachine, now) {
		return
	}
	hello, slowness, neighbors := o.hello(), o.checks.slowness(now), o.routeTable.seeds
	roundabout, isCellCut := o.roundabout, o.roundabout != "" || o.isSilent(now)
	go func() {
		var far []string
		if isCellCut {
			far = o.thirdCellRelays(roundabout)
		}
		found := o.dialAnyPath(l.addr, o.relaysFor(l, neighbors, far), hello, slowness)
		if found.conn != nil {
			o.notePath(found.relay, slices.Contains(far, found.relay))
		}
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

// isSilent reports whether no node of the cell has been heard from directly of late. An idle link can still be relayed from an
// earlier cut, and then says nothing of this one. The caller holds o.mu.
func (o *cellConn) isSilent(now time.Time) bool {
	for _, k := range o.links {
		if k.relay == "" && k.failed.IsZero() && now.Sub(k.heard) < checkPathAfter {
			return false
		}
	}
	return true
}

// thirdCellRelays returns a node of each of a few third cells, after the one that is in use, if any is.
func (o *cellConn) thirdCellRelays(inUse string) (relays []string) {
	if inUse != "" {
		relays = append(relays, inUse)
	}
	if o.cfg.ThirdCells != nil {
		for _, addrs := range pick(o.cfg.ThirdCells(o.cell), maxThirdCells) {
			relays = append(relays, pick(addrs, 1)...)
		}
	}
	return relays
}

func pick[T any](items []T, n int) []T {
	items = slices.Clone(items)
	rand.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items[:min(len(items), n)]
}

// notePath takes the winner of a path check as the way for the cell's new links.
func (o *cellConn) notePath(relay string, isInThirdCell bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.roundabout = ""; isInThirdCell {
		o.roundabout = relay
	}
}

func (o *cellConn) missesRoundabout(k *link) bool {
	return o.roundabout != "" && k.relay != o.roundabout
}

// findAnotherPath acts on a link whose node is overdue. The caller holds o.mu.
func (o *cellConn) findAnotherPath(k *link, now time.Time) {
	if o.missesRoundabout(k) {
		o.hangUp(k, "the link to its cell is cut")
	} else {
		o.checkPath(k.line, now)
	}
}

// checkIfHealed starts a path check for a relayed link now and then, so that it returns to the direct path. The caller holds o.mu.
func (o *cellConn) checkIfHealed(k *link, now time.Time) {
	if k.relay != "" && now.Sub(k.checked) > checkPause {
		k.checked = now
		o.checkPath(k.line, now)
	}
}

// relaysFor chooses the relays for one path check, in the order in which to try them. Neighbors are nodes of the target's cell.
// The far relays follow one of the caller's own cell, which is much nearer if only one node's link is cut.
func (o *cellConn) relaysFor(l line, neighbors, far []string) []string {
	others := func(addrs []string) []string {
		return slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return addr == l.addr })
	}
	own := o.cfg.Relays()
	relays := pick(others(own), maxRelays)
	if l.class == urgent && !slices.Contains(own, l.addr) {
		relays = append(relays, pick(others(neighbors), 1)...)
	}
	return slices.Insert(relays, min(1, len(relays)), far...)
}

// dialAnyPath returns the first path to addr on which the node accepts the hello, or a zero path if there is none.
func (o *cellConn) dialAnyPath(addr string, relays []string, hello wire.Hello, slowness time.Duration) (found path) {
	ctx, cancel := context.WithTimeout(o.ctx, connectTimeout+slowness)
	defer cancel()
	found.conn, found.relay, _ = wire.Race(ctx, append([]string{""}, relays...), wire.HeadStart+slowness,
		func(ctx context.Context, relay string) (net.Conn, error) { return o.dial(ctx, addr, relay, hello) })
	return found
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
