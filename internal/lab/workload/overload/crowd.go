// Package overload offers a fleet more load than it can take, and counts what
// becomes of every request. internal/lab/drill/OVERLOAD.md defines the figures.
//
// The load has checkout's mix: three guarded decrements to each order, and a read
// for every write. Unlike package checkout's, no request waits for another, so what
// is offered owes nothing to what is answered. Each is timed from when it was due.
//
//	c, err := crowd.New(cfg)
//	shoppers := c.Add(crowd.Kind{Name: "east-1", Table: "default"})
//	shoppers.Offer(50_000)
//	...
//	tally := crowd.Groups{shoppers}.Between(from, to)
package overload

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/workload/overload/rawclient"
)

const (
	// Timeout is how long a polite client waits for an answer.
	Timeout = time.Second

	// maxPending bounds the memory. A request that is due at the bound is dropped.
	maxPending = 1 << 20

	// Waking for each request would cost the generator more than sending it.
	wakeEvery = 500 * time.Microsecond
)

// Config describes a crowd.
type Config struct {
	Client  client.Config // With the address of every node.
	Servers int           // Of the shop. Each has a goroutine and clients of its own.
	Seed    uint64

	// Blocking makes the polite shoppers of all servers share one client, and call it
	// as an application does. See checkout.Blocking.
	Blocking bool
}

// A Crowd is some groups of shoppers, and the servers that send their requests.
type Crowd struct {
	cfg     Config
	start   time.Time
	clients []*client.Client // One for each server, or in a Blocking crowd one for all.
	rude    map[string][]*rawclient.Client
	groups  atomic.Pointer[Groups]
	pending atomic.Int64

	stop    func()
	running sync.WaitGroup
	open    []io.Closer
}

// New returns a Crowd that offers nothing yet.
func New(cfg Config) (*Crowd, error) {
	cfg.Client.Timeout = Timeout
	c := &Crowd{cfg: cfg, start: time.Now(), rude: map[string][]*rawclient.Client{}}
	c.groups.Store(new(Groups))
	clients := cfg.Servers
	if cfg.Blocking {
		clients = 1
	}
	for range clients {
		polite, err := client.New(cfg.Client)
		if err != nil {
			return nil, err
		}
		c.clients, c.open = append(c.clients, polite), append(c.open, polite)
	}
	ctx, stop := context.WithCancel(context.Background())
	c.stop = stop
	for i := range cfg.Servers {
		c.running.Go(func() { c.serve(ctx, i) })
	}
	return c, nil
}

// Add makes a group, which offers nothing yet. Only one goroutine may call it.
func (c *Crowd) Add(kind Kind) *Group {
	g := newGroup(c, kind)
	for i := range c.cfg.Servers {
		g.tills = append(g.tills, &till{group: g, sender: c.sender(kind, i)})
	}
	c.groups.Store(new(append(slices.Clip(c.Groups()), g)))
	return g
}

func (c *Crowd) sender(kind Kind, server int) sender {
	if kind.Rude {
		return rudeSender{c.rudeClients(kind.Table)[server]}
	}
	if c.cfg.Blocking {
		return blockingSender{c.clients[0].Table(kind.Table)}
	}
	polite := c.clients[server]
	if kind.Newcomers {
		polite, _ = client.New(c.cfg.Client) // New has tried this Config.
		c.open = append(c.open, polite)
	}
	return politeSender{polite.Table(kind.Table)}
}

func (c *Crowd) rudeClients(table string) []*rawclient.Client {
	for cfg := c.cfg.Client; len(c.rude[table]) < c.cfg.Servers; {
		r := rawclient.Dial(cfg.Addrs, cfg.Token, cfg.Dial, table)
		c.rude[table], c.open = append(c.rude[table], r), append(c.open, r)
	}
	return c.rude[table]
}

// Groups returns all that were added.
func (c *Crowd) Groups() Groups { return *c.groups.Load() }

// Pending counts the requests that have not ended.
func (c *Crowd) Pending() int64 { return c.pending.Load() }

// Close ends the load, and every request. It may be called again.
func (c *Crowd) Close() (err error) {
	c.stop()
	c.running.Wait()
	for _, client := range c.open {
		err = errors.Join(err, client.Close())
	}
	c.open = nil
	for c.cfg.Blocking && c.Pending() > 0 { // Each call fails at once now, but its caller has yet to record that.
		time.Sleep(wakeEvery)
	}
	return err
}

func (c *Crowd) now() time.Duration { return time.Since(c.start) }

// serve sends one server's share of every group's requests, as they fall due.
func (c *Crowd) serve(ctx context.Context, server int) {
	var schedules []schedule
	for ctx.Err() == nil {
		behind := false
		for i, g := range c.Groups() {
			if i == len(schedules) {
				schedules = append(schedules, newSchedule(c.cfg.Seed, server, i))
			}
			behind = g.sendDue(&schedules[i], g.tills[server]) || behind
		}
		if !behind {
			time.Sleep(wakeEvery)
		}
	}
}
