// Package redis serves the Redis protocol.
//
// A command is planned as steps on keys. The steps on one tag are a unit, which
// waits in that tag's lane, and goes through the Go client with the units beside
// it. So each tag sees the listener's commands in the order of their arrival, and no
// tag waits for another. Replies leave in the order of their commands.
//
// What the store has no operation for is worked out on a draft: the keys are read,
// changed here, and written back unless somebody else has changed them.
//
// The listener holds no data, and never sends again what may have taken effect.
// docs/applications/redis.md lists the commands.
package redis

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"math"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/auth/access"
	"github.com/cellstone/cellstone/internal/model/stats"
	"github.com/cellstone/cellstone/internal/platform/fairshare"
)

// DefaultTimeout is under that of the usual clients. When theirs passes they send
// the command again, and it could be applied twice.
const DefaultTimeout = 2500 * time.Millisecond

// Config is what a Listener needs of its node.
type Config struct {
	Gate access.Gate

	// ClientFor lends a client that has a token which the Gate has accepted.
	ClientFor func(token string) (c *client.Client, release func(), err error)

	// CloseClient ends the calls of the client for a token that has been revoked.
	CloseClient func(token string)

	// Timeout is how long a command may take, from its arrival to its answer.
	Timeout time.Duration

	// Memory bounds the commands and replies of all connections, as a fairshare.Budget. Zero means MaxMemory.
	Memory int64

	// Traffic counts the commands that fail. Nil for no count.
	Traffic *stats.Meter

	// Calls is told of each command that goes to the store. It may be nil.
	Calls interface {
		BeginCall()
		EndCall()
	}

	// Now returns the cell time, which expiries are compared with. Nil for the machine's clock.
	Now func() time.Time

	// HasCellTime reports whether Now is the cell time yet, and not the machine's own clock. Nil for always.
	HasCellTime func() bool

	// AwaitCellTime precedes each call about carts, which it may refuse. Nil for no wait.
	AwaitCellTime func(context.Context) error
}

// A Listener serves any number of connections.
type Listener struct {
	cfg    Config
	lanes  *lanes
	budget *fairshare.Budget
	serial atomic.Int64

	deadlines deadlines
	pauses    pauseWatch

	open  context.Context
	shut  func()
	seats *semaphore.Weighted // One for each connection, so that Close can wait by taking all.

	patient    context.Context // It ends when Drain waits for the store no longer.
	giveUp     func()
	unanswered atomic.Bool // A connection was still waiting for the store then.
}

// New returns a Listener. It has goroutines only while it has connections.
func New(cfg Config) *Listener {
	cfg.Traffic = cmp.Or(cfg.Traffic, new(stats.Meter))
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	if cfg.AwaitCellTime == nil {
		cfg.AwaitCellTime = func(context.Context) error { return nil }
	}
	if cfg.HasCellTime == nil {
		cfg.HasCellTime = func() bool { return true }
	}
	d := &Listener{cfg: cfg, lanes: newLanes(), budget: fairshare.NewBudget(cmp.Or(cfg.Memory, MaxMemory)), seats: semaphore.NewWeighted(math.MaxInt32)}
	d.deadlines.timeout = cfg.Timeout
	d.open, d.shut = context.WithCancel(context.Background())
	d.patient, d.giveUp = context.WithCancel(context.Background())
	return d
}

// Opens reports whether a connection begins as a Redis client's does. A web page
// cannot make one begin so: a browser asks with OPTIONS before it uses an odd method.
func Opens(in *bufio.Reader) bool {
	if first, _ := in.Peek(1); string(first) == "*" {
		return true
	}
	typed, _ := in.Peek(4)
	return slices.Contains([]string{"AUTH", "HELL", "PING"}, strings.ToUpper(string(typed)))
}

// Serve reads commands from in until the client leaves or the listener closes. It answers
// all that it has read before it returns. It asks admit whether the node has room for a
// client that has shown a good token. All that in reads must come through arrivals.
// The memory that it holds for the connection is charged to meter.
func (d *Listener) Serve(socket net.Conn, in *bufio.Reader, arrivals *Arrivals, meter fairshare.Meter, admit func(access.Grant) bool) {
	if d.seats.TryAcquire(1) {
		release := sync.OnceFunc(func() { d.seats.Release(1) })
		defer release()
		d.pauses.join()
		defer d.pauses.leave()
		c := newConn(d, socket, in, arrivals, meter, admit)
		defer context.AfterFunc(d.patient, func() {
			if c.out.waitsForStore() {
				d.unanswered.Store(true)
				release()
			}
		})()
		c.serve()
	}
}

// Close reads no more commands, and waits for the answers to those that were read. A client
// that sends an unanswered command again, after a planned stop, then does not repeat it.
func (d *Listener) Close(ctx context.Context) error {
	d.shut()
	return d.seats.Acquire(ctx, math.MaxInt32)
}

// Drain is Close, but waits for the store only for patience. A client that has only to take its replies gets maxLinger more.
func (d *Listener) Drain(ctx context.Context, patience time.Duration) error {
	defer time.AfterFunc(patience, d.giveUp).Stop()
	ctx, cancel := context.WithTimeout(ctx, patience+maxLinger)
	defer cancel()
	if err := d.Close(ctx); err != nil || !d.unanswered.Load() {
		return err
	}
	return errors.New("the store has not answered every command")
}
