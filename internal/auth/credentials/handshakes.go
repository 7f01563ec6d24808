package credentials

import (
	"container/list"
	"context"
	"net"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/platform/wire"
)

const (
	// Callers' handshakes may take one part in handshakeShare of one core, after a burst of handshakeBurst.
	handshakeShare = 3
	handshakeBurst = 100 * time.Millisecond

	// A handshake that took longer than this was waiting for a processor, and is charged only this much.
	longestHandshake = 2 * time.Millisecond

	// handshakePatience is how long a caller may wait for its turn. Most have given up by then.
	handshakePatience = 10 * time.Second

	// A crowd is arriving while so many callers have come within a second.
	crowdOfCallers = 20
)

// A handshakeGate lets callers' TLS handshakes do their arithmetic one at a time, with pauses, so that a crowd of new
// clients cannot keep a node from its peers. The newest goes first: in a long queue, the oldest callers are about to
// give up, and serving them would complete no connection at all. The zero value is ready. See journal/3552.
type handshakeGate struct {
	mu      sync.Mutex
	taken   bool
	waiting list.List // Of channels, each of which is closed to give its caller the turn.
	paidAt  time.Time // When the handshakes so far will be within their share.

	arrivals [crowdOfCallers]time.Time // The latest, as a ring.
	oldest   int
}

// CrowdIsArriving reports whether many callers are making their handshakes.
func (w *Manager) CrowdIsArriving() bool { return w.handshakes.isCrowded() }

func (g *handshakeGate) isCrowded() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.waiting.Len() >= crowdOfCallers || time.Since(g.arrivals[g.oldest]) < time.Second
}

// enter waits for a turn, and returns the function that ends it.
func (g *handshakeGate) enter(ctx context.Context) (leave func(), err error) {
	turn := make(chan struct{})
	g.mu.Lock()
	g.arrivals[g.oldest], g.oldest = time.Now(), (g.oldest+1)%crowdOfCallers
	place := g.waiting.PushBack(turn)
	if !g.taken {
		g.passTurn()
	}
	g.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, handshakePatience)
	defer cancel()
	select {
	case <-turn:
		began := time.Now()
		return func() { g.leave(min(time.Since(began), longestHandshake)) }, nil
	case <-ctx.Done():
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	select {
	case <-turn:
		g.passTurn()
	default:
		g.waiting.Remove(place)
	}
	return nil, ctx.Err()
}

func (g *handshakeGate) leave(took time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if began := time.Now().Add(-took); g.paidAt.Before(began) {
		g.paidAt = began
	}
	g.paidAt = g.paidAt.Add(handshakeShare * took)
	time.AfterFunc(time.Until(g.paidAt)-handshakeBurst, func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.passTurn()
	})
}

// passTurn needs the lock.
func (g *handshakeGate) passTurn() {
	if g.taken = g.waiting.Len() > 0; g.taken {
		close(g.waiting.Remove(g.waiting.Back()).(chan struct{}))
	}
}

// A gatedConn ends its handshake's turn when the node has its reply ready. So a slow caller never holds the turn.
type gatedConn struct {
	net.Conn
	leave func() // Nil unless it has the turn, which is only during the handshake.
}

func (c *gatedConn) Write(b []byte) (int, error) {
	c.endTurn()
	return c.Conn.Write(b)
}

// TryWrite is what wire.TryWrite calls.
func (c *gatedConn) TryWrite(b []byte) int { return wire.TryWrite(c.Conn, b) }

func (c *gatedConn) endTurn() {
	if c.leave != nil {
		c.leave()
		c.leave = nil
	}
}
