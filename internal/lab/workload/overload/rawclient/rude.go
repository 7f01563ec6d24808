// Package rawclient is a client with no manners, for drills. It speaks the wire format
// itself, sends no deadline, ignores every time to retry, and asks again the moment
// that it is refused. It is still correct: a write keeps its request ID, so it is
// applied at most once.
package rawclient

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// Threads is how many requests a Client keeps retrying at one time, as an
// application would with so many threads in a loop. First attempts have no limit.
const Threads = 128

// A Client sends requests to one table. It is safe for concurrent use.
type Client struct {
	ctx     context.Context
	cancel  func()
	running sync.WaitGroup
	connect func(ctx context.Context, addr string) (*line, error)
	lost    chan struct{} // Tells the scout to ask for routes.
	session uint64

	mu         sync.Mutex
	routeTable routeTable
	lines      map[string]*line
	serial     uint64
	retrying   int
	parked     []*call // They have nowhere to go until the scout has news.
}

// An Ending says what became of a request.
type Ending struct {
	Outcome kv.Outcome
	Retries int
	Retried time.Time // When the last attempt became due; zero if it was the first.
	NoLease bool      // Some attempt was refused for want of a write lease.
}

type call struct {
	cmd     kv.Command
	done    func(Ending)
	ending  Ending
	inDoubt bool
}

// Dial returns a Client that finds its way from the addresses of all nodes.
func Dial(addrs []string, token string, dial wire.DialFunc, table string) *Client {
	c := &Client{lost: make(chan struct{}, 1), session: rand.Uint64(), routeTable: newRouteTable(), lines: map[string]*line{}}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.connect = func(ctx context.Context, addr string) (*line, error) { return connect(ctx, dial, addr, token) }
	c.callScout()
	c.running.Go(func() { c.scout(addrs, table) })
	return c
}

// Close ends every request that is under way.
func (c *Client) Close() error {
	c.cancel()
	c.running.Wait()
	c.unpark()
	return nil
}

// Start sends op, which it keeps. It calls done once, and done must not call Start.
func (c *Client) Start(op kv.Op, done func(Ending)) {
	k := &call{cmd: kv.Command{Ops: []kv.Op{op}}, done: done}
	c.mu.Lock()
	defer c.mu.Unlock()
	if op.Writes() {
		k.cmd.ID = kv.RequestID{Born: kv.TimestampOf(time.Now()), Session: c.session, Seq: c.serial + 1}
	}
	c.send(k)
}

func (c *Client) send(k *call) {
	c.serial++
	addr, table := c.routeTable.find(k.cmd.Position())
	if l := c.lines[addr]; l != nil {
		k.cmd.Table = table
		l.push(wire.CallID(c.serial), k)
		return
	}
	if c.callScout(); c.mayRetry(k) {
		c.parked = append(c.parked, k)
	}
}

// settle acts on the end of one attempt.
func (c *Client) settle(k *call, code kv.Code) {
	if code != kv.Overloaded && code.Outcome() >= kv.Refused {
		c.callScout()
	}
	k.ending.NoLease = k.ending.NoLease || code == kv.NoLease
	k.inDoubt = k.inDoubt || code.Outcome() == kv.Unknown && k.cmd.Writes()
	if code.Outcome() < kv.Refused {
		c.end(k, code.Outcome())
	} else if c.mayRetry(k) {
		c.send(k)
	}
}

// mayRetry finds a thread for a call, or else ends it.
func (c *Client) mayRetry(k *call) bool {
	if hasThread := k.ending.Retries > 0; c.ctx.Err() != nil || !hasThread && c.retrying == Threads {
		if k.inDoubt {
			c.end(k, kv.Unknown)
		} else {
			c.end(k, kv.Refused)
		}
		return false
	} else if !hasThread {
		c.retrying++
	}
	k.ending.Retries++
	k.ending.Retried = time.Now()
	return true
}

func (c *Client) end(k *call, outcome kv.Outcome) {
	if k.ending.Retries > 0 {
		c.retrying--
	}
	k.ending.Outcome = outcome
	k.done(k.ending)
}

func (c *Client) unpark() {
	c.mu.Lock()
	defer c.mu.Unlock()
	parked := c.parked
	c.parked = nil
	for _, k := range parked {
		c.send(k)
	}
}
