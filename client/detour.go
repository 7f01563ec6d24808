package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/platform/wire"
)

// If the link to a whole cell is cut, the client reaches that cell's nodes by tunnels through a node of another. A tunnel only
// copies bytes, so the token and TLS go from end to end.
//
// Silence alone changes nothing. It starts a race between a direct dial and some tunnels, which only a cut lets a tunnel win.
// See journal/6331-round-a-cut-between-cells.md.

const (
	// raceAfter is how long a whole cell may be silent, beyond a round trip, before a race.
	raceAfter = 300 * time.Millisecond

	// The clients of a dead cell must not flood the others. So the pause doubles until the cell is heard from.
	firstRacePause   = 500 * time.Millisecond
	longestRacePause = 8 * time.Second

	// tryDirectEvery is how often a client that uses tunnels finds out whether the cut has healed.
	tryDirectEvery = 5 * time.Second

	// maxTunnels is how many cells one race tries, since any of them may be out of reach too.
	maxTunnels = 3
)

var errOtherPath = errors.New("the way to its cell has changed")

// A detour is the way to one cell. The router's lock guards it.
type detour struct {
	relay string // The address of the node that tunnels go through, or "" while connections are direct.

	askedAt  time.Time // The cell has not been found to answer since then.
	racing   bool
	racedAt  time.Time
	pause    time.Duration // Before another race for silence.
	switched time.Time     // When the relay last changed.
}

// watchPath is called with each node that is sent a lookup. It starts a race if no node of its cell has answered. It needs the lock.
func (r *router) watchPath(n *node, now time.Time) {
	cell, d := n.cell, &n.cell.detour
	waited, patience := now.Sub(d.askedAt), raceAfter+cell.roundTrip.load()
	switch {
	case cell == r.nodes.seeds || d.racing || waited < patience:
	case slices.ContainsFunc(cell.nodes, func(n *node) bool { return n.heardSince(d.askedAt) }):
		d.askedAt, d.pause = now, 0
	case waited > longestRacePause+patience: // It has not been asked lately.
		d.askedAt = now
	case now.Sub(d.racedAt) >= d.pause:
		r.race(n, now)
	}
}

// race finds the way to a node's cell in the background. It needs the lock.
func (r *router) race(target *node, now time.Time) {
	cell, d := target.cell, &target.cell.detour
	relays := r.relaysTo(cell, now)
	if d.askedAt = now; len(relays) == 0 || r.closed.Load() {
		return
	}
	d.racing = true
	r.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(wire.WithClock(r.lifetime, r.ids.clock.wall), 2*connectTimeout)
		defer cancel()
		hello := wire.Hello{Purpose: wire.ForClient, Token: r.token, CellID: cell.id}
		socket, relay, err := wire.Race(ctx, append([]string{""}, relays...), wire.HeadStart, func(ctx context.Context, relay string) (net.Conn, error) {
			return wire.Connect(ctx, r.dialVia(relay, hello), target.addr, hello)
		})
		if err == nil {
			socket.Close()
		}
		r.endRace(cell, relay, err == nil)
	})
}

// relaysTo returns the relay that is in use, if any, and a node of each of a few other cells.
func (r *router) relaysTo(to *cellState, now time.Time) (relays []string) {
	if to.detour.relay != "" {
		relays = append(relays, to.detour.relay)
	}
	others := slices.DeleteFunc(slices.Clone(r.nodes.cells), func(c *cellState) bool { return c == to || c == r.nodes.seeds || c.detour.relay != "" })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	if len(others) > 1 && others[0].isLocal() {
		others[0], others[1] = others[1], others[0]
	}
	for _, c := range others {
		if n := c.nextNode(now); n != nil && len(relays) < maxTunnels {
			relays = append(relays, n.addr)
		}
	}
	return relays
}

// isLocal reports whether a cell is so near that it is probably behind the same cut as the client.
func (c *cellState) isLocal() bool {
	roundTrip := c.roundTrip.load()
	return 0 < roundTrip && roundTrip < 5*time.Millisecond
}

// dialVia returns the dial for a hello's connection. It is direct if the relay is empty.
func (r *router) dialVia(relay string, hello wire.Hello) wire.DialFunc {
	if relay == "" {
		return r.dial
	}
	return wire.Tunnel(r.dial, relay, hello)
}

// endRace moves a cell's connections to the path that has won. Their calls are sent again, as after any broken connection.
func (r *router) endRace(cell *cellState, relay string, won bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	d, now := &cell.detour, time.Now()
	d.racing, d.racedAt, d.askedAt = false, now, now
	d.pause = min(max(2*d.pause, firstRacePause), longestRacePause)
	if !won || relay == d.relay {
		return
	}
	d.relay, d.switched = relay, now
	for _, n := range cell.nodes {
		if n.conn != nil {
			n.conn.cancel(errOtherPath)
		}
	}
	if relay != "" {
		r.tryDirectLater(cell, now)
	}
}

// tryDirectLater keeps up the races for as long as the relay that was taken at some time is needed.
func (r *router) tryDirectLater(cell *cellState, switched time.Time) {
	time.AfterFunc(tryDirectEvery, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		d := &cell.detour
		if d.switched != switched {
			return
		}
		connected := slices.DeleteFunc(slices.Clone(cell.nodes), func(n *node) bool { return n.conn == nil })
		if len(connected) == 0 {
			d.relay = ""
			return
		}
		if !d.racing {
			r.race(connected[rand.N(len(connected))], time.Now())
		}
		r.tryDirectLater(cell, switched)
	})
}
