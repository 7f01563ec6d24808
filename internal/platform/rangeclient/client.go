// Package rangeclient carries commands to the ranges of any cell. It is the real
// network behind actor.World.
//
// Unlike the public client, it never sends again what may have run: its callers
// know best what a repeat would mean. It never takes slowness for death either.
// Silence only makes it ask who leads, and a command is given up early only if
// its connection breaks, or its node is silent and another has been elected,
// or the link to its node is cut and a relay has reached that node (see relay.go).
package rangeclient

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// Config says how to reach cells. Only Resolve is required.
type Config struct {
	Dial   wire.DialFunc
	Token  string
	Logger *slog.Logger

	// Resolve gives a cell's ID, or "" to accept any, and the addresses of some of
	// its nodes. It is called often and on any goroutine, and must not wait.
	Resolve func(cell string) (cellID string, addrs []string)

	// Relays returns the addresses of nodes that can relay a connection around a cut link.
	// If it is nil, every connection is direct. It is called on any goroutine.
	Relays func() []string

	// ThirdCells, if set, returns some addresses for each cell that may relay a connection to a given one. It is called on any goroutine.
	ThirdCells func(to string) [][]string

	// DialOver goes with ThirdCells. It is Dial over the connections of a carrier, which it hides the commands from.
	DialOver func(carrier wire.DialFunc) wire.DialFunc

	// FleetID, if set, names the only fleet whose nodes may answer, or returns "" for any. It must not wait.
	FleetID func() string
}

// A Client is safe for concurrent use. The callbacks for one cell run one at a time, so they must not wait. A stream
// would have to ask again if its answers were reordered.
type Client struct {
	ctx context.Context
	cfg Config

	totals [classCount]atomic.Int64 // The bytes of each class that all the cell connections hold.

	doubtfulChecks *rate.Limiter // They share this too.

	mu        sync.Mutex
	cellConns map[string]*cellConn
}

var _ actor.World = (*Client)(nil)

// New returns a Client that works until ctx ends. It then closes its
// connections, and ends every command as refused or interrupted.
func New(ctx context.Context, cfg Config) *Client {
	if cfg.Dial == nil {
		cfg.Dial = wire.DialTCP
	}
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	return &Client{ctx: ctx, cfg: cfg, cellConns: map[string]*cellConn{}, doubtfulChecks: rate.NewLimiter(rate.Every(doubtfulCheckEvery), maxChecks)}
}

// Exec implements actor.World. A command that ends without an answer is
// kv.Interrupted if it may have run, and otherwise kv.NoQuorum or kv.Overloaded.
// A bulk command outlasts its timeout for as long as a slow frame is arriving or leaving on its connection.
func (c *Client) Exec(cell string, cmd kv.Command, timeout time.Duration, done func(kv.Result)) {
	c.cellConn(cell).post(newRangeCall(&cmd, timeout, done))
}

// Do is Exec for a caller that waits. If ctx has no deadline, actor.Timeout applies.
func (c *Client) Do(ctx context.Context, cell string, cmd kv.Command) kv.Result {
	timeout := actor.Timeout
	if deadline, ok := ctx.Deadline(); ok {
		timeout = time.Until(deadline)
	}
	return c.Transfer(ctx, cell, cmd, timeout)
}

// Transfer is Do with a timeout that a bulk command can outlast, as with Exec. Only ctx ends it for certain.
func (c *Client) Transfer(ctx context.Context, cell string, cmd kv.Command, timeout time.Duration) kv.Result {
	results := make(chan kv.Result, 1)
	o, p := c.cellConn(cell), newRangeCall(&cmd, timeout, func(r kv.Result) { results <- r })
	o.post(p)
	defer context.AfterFunc(ctx, func() { o.withdraw(p) })()
	return <-results
}

// rangesTimeout is how long Ranges waits for news before it makes do without.
const rangesTimeout = time.Second

// Ranges implements actor.World.
func (c *Client) Ranges(cell string, table keyspace.TableID, done func([]keyspace.Bounds)) {
	o := c.cellConn(cell)
	o.post(&rangeCall{table: table, deadline: time.Now().Add(rangesTimeout), done: func(kv.Result) { done(o.ranges(table)) }})
}

func (c *Client) cellConn(cell string) *cellConn {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cellConns[cell] == nil {
		c.cellConns[cell] = newCellConn(c.ctx, c.cfg, cell, &c.totals, c.doubtfulChecks)
	}
	return c.cellConns[cell]
}
