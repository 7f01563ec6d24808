// Package client is the Go client of Cellstone.
//
// A Client sends each request straight to the leader of its key's range,
// batches whatever requests are waiting, and follows leaders, splits and
// moves between cells by itself. Share one Client among all goroutines.
//
// A request is sent at once, unless its node owes several answers. It then waits
// for others to share its frame: about a third of a round trip, and at most 1 ms.
//
// A Client learns routes as it needs them, a few at a time. It connects to a node when it
// first needs that node, and closes a connection that has been idle for a minute at the most.
//
// # Outcomes
//
// Every write carries a request ID, so the client's own retries apply it at
// most once. A call ends with nil or an [*Error], which [errors.Is] matches to
// exactly one of these:
//
//	ErrConditionFailed  a condition or guard did not hold; nothing changed
//	ErrInvalid          the request is wrong; nothing changed
//	ErrRefused          the call did not take effect, and never will
//	ErrUnknown          the write may take effect, once, even later
//
// After ErrUnknown, repeat the call with [RequestID] set to [Error.RequestID]
// to learn the answer.
//
// # Overload
//
// Each attempt tells its node how long the caller will wait. A request that is
// refused for load is retried after the time that the node gave, and a random
// part more. Failed retries are kept to about a tenth of each range's answers, so a
// bulk load is slowed down and not failed. Once waiting for them has proved useless,
// refusals end their calls at once, and [Error.RetryAfter] says when to come back.
// The client then also refuses most of that range's excess itself, without sending it,
// if the calls have deadlines of 2 s or less. It also refuses such calls while the calling
// process is so short of CPU that they would only wait until their deadlines.
//
// # Tags
//
// The part of a key in {braces} is its tag, and a key without braces is its
// own tag. A transaction or a scan stays within one tag.
//
// # Cells
//
// Each key has a home cell, and usually a standby in another region, which is a
// little behind. Requests go to the home. A failover can drop the writes that the
// standby lacks: [Result.Lag] says how many seconds' worth that is, and a write
// with [WaitRemote] is never among them. A read with [Remote] goes to the standby.
//
// # Carts
//
// An [Inventory] takes a whole cart out of stock in one transaction, in the caller's own cell.
//
// # Changes
//
// A [Feed] delivers every change to a table or to an inventory's carts, from a cursor.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/platform/wire"
)

// The defaults of a Config.
const (
	DefaultTimeout         = 10 * time.Second
	DefaultMaxPendingBytes = 512 << 20
	DefaultMaxConnections  = 2048
)

// Config says how to reach a fleet. Only Addrs is required.
type Config struct {
	// Addrs holds the host:port of one or more nodes, of any cells. The client
	// learns of the others, and goes on working when these are gone.
	Addrs []string

	// Token is one that `cellstone token create` made, or a task's own CELLSTONE_TOKEN.
	// With that, writes are refused once the task's lease has ended.
	//
	// In a fleet that speaks TLS, a token ends with the hash of the fleet's authority.
	// The client then speaks TLS too, and gives the token only to that fleet's nodes.
	Token string

	// Dial opens a connection. The default is TCP. TLS goes on top of it.
	Dial func(ctx context.Context, addr string) (net.Conn, error)

	// Now reads the time of day, which dates request IDs and is used to check certificates. The default is the
	// machine's clock.
	Now func() time.Time

	// Timeout bounds each call whose context has no deadline.
	Timeout time.Duration

	// MaxPendingBytes bounds the memory of the requests that have not ended.
	// Beyond it, new ones are refused at once. A range that is stuck can fill
	// only half of what the others leave free, and a cell three quarters.
	MaxPendingBytes int

	// MaxConnections bounds the connections that the client keeps. To open another, it closes one that it has not used
	// lately. No call waits or fails for this, so the client has more while calls are waiting at more nodes than this.
	MaxConnections int

	// Watermarks may be shared by several clients of one fleet. Their remote reads then never go
	// backward, and their writes keep their order, as if they were one client. By default, each client has its own.
	Watermarks *Watermarks

	// Forwards is for a gateway, whose callers may use a cart through other clients as soon as they have its id. Every hold then
	// reads its cart first.
	Forwards bool
}

func (cfg Config) withDefaults() (Config, error) {
	if len(cfg.Addrs) == 0 {
		return cfg, errors.New("no node's address was given")
	}
	if cfg.Timeout < 0 || cfg.MaxPendingBytes < 0 || cfg.MaxConnections < 0 {
		return cfg, errors.New("the timeout and the limits on pending bytes and on connections cannot be negative")
	}
	for _, addr := range cfg.Addrs {
		if _, _, err := net.SplitHostPort(addr); err != nil && cfg.Dial == nil {
			return cfg, fmt.Errorf("%q is not a host:port", addr)
		}
	}
	if cfg.Dial == nil {
		cfg.Dial = wire.DialTCP
	}
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	if cfg.Watermarks == nil {
		cfg.Watermarks = new(Watermarks)
	}
	cfg.Token = strings.TrimSpace(cfg.Token) // It often comes from a file, and no node has a token that ends in a space.
	cfg.Timeout = cmp.Or(cfg.Timeout, DefaultTimeout)
	cfg.MaxPendingBytes = cmp.Or(cfg.MaxPendingBytes, DefaultMaxPendingBytes)
	cfg.MaxConnections = cmp.Or(cfg.MaxConnections, DefaultMaxConnections)
	return cfg, nil
}

// A Client is a set of connections to a fleet. It is safe for concurrent use.
type Client struct {
	router *router
	ids    *idSource

	forwards bool // See Config.

	inventories sync.Map // From a name to its *inventoryState.
}

// New returns a Client without waiting for any node. It connects when it is
// first used.
func New(cfg Config) (*Client, error) {
	cfg, err := cfg.withDefaults()
	if err != nil {
		return nil, invalid(err)
	}
	clock := &idClock{wall: cfg.Now}
	// Callers send their IDs in any order. A session of their own keeps that
	// from spoiling the order of the IDs that the client makes for itself.
	return &Client{router: newRouter(cfg, newIDSource(clock)), ids: newIDSource(clock), forwards: cfg.Forwards}, nil
}

// Dial is New, but returns only once some node has accepted a connection, and has told the client of other nodes.
func Dial(ctx context.Context, cfg Config) (*Client, error) {
	c, err := New(cfg)
	if err != nil {
		return nil, err
	}
	if err := c.router.awaitContacts(ctx); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Close ends every pending request, as refused or unknown, and closes the
// connections. A callback of [Table.Start] must not call it.
func (c *Client) Close() error {
	c.router.close()
	return nil
}

// Table returns a handle on a table. It does not check that the table exists.
func (c *Client) Table(name string) *Table {
	return &Table{name: name, router: c.router}
}

// NewRequestID returns an ID for [RequestID], for a caller that wants to store
// it before the write is sent. The ID carries its age: a retry within 10
// minutes gets the first answer, and a later one is never applied again.
func (c *Client) NewRequestID() string {
	clock := c.ids.clock
	return c.ids.next(clock.date(clock.forCallers.Load())).String()
}
