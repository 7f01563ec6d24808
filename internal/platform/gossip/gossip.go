// Package gossip is how nodes pass on what needs no quorum: the keyring and the
// event log. Each node calls one partner every few seconds, so the cost is the same
// for each node, however large the fleet.
package gossip

import (
	"context"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

const (
	// Interval is the mean time between a node's rounds.
	Interval = 5 * time.Second

	// Patience is enough for a handshake and a call between continents.
	Patience = 2 * time.Second

	// SlowPatience is enough for them across a saturated link. It is for calls that hold up nothing else.
	SlowPatience = 30 * time.Second

	// MaxMessageSize fits a whole keyring, or all events.
	MaxMessageSize = 64 << 20

	maxParallel = 256
)

// A Circle is whom a node knows, by address. None of its lists has the node itself.
type Circle struct {
	Cell    []string // Until the node has joined, those that it was told of.
	Group   []string // The members of the metadata range, which speak to other cells.
	InGroup bool

	Directory []string
	Cells     map[string][]string // A few nodes of each other cell.

	// A node that has just started may not know whom it is missing.
	UnmappedCell string // The name of its own cell, if it has no map of that.
	CellsUnknown bool   // It is in a fleet, and has no map of that.

	NameOf func(addr string) string // For people.
}

// Abroad returns a node of the directory and one of some other cell, if this node
// is among those that speak to them.
func (c Circle) Abroad() []string {
	if !c.InGroup {
		return nil
	}
	return append(Pick(c.Directory, 1), Pick(slices.Concat(slices.Collect(maps.Values(c.Cells))...), 1)...)
}

// Pick returns up to n addresses, at random.
func Pick(addrs []string, n int) []string {
	addrs = slices.Clone(addrs)
	rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	return addrs[:min(n, len(addrs))]
}

// NextRound returns the time until the next round, varied so that nodes fall out of step.
func NextRound() time.Duration { return Interval*3/4 + rand.N(Interval/2) }

// CallAbroadSlowly calls the partners in other cells in each round, until ctx ends. It runs beside the usual rounds, which
// must not wait long for a dead partner, and so never get an answer across a very slow link.
func CallAbroadSlowly(ctx context.Context, circle func() Circle, call func(patience time.Duration, addr string) error) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(NextRound()):
		}
		Each(circle().Abroad(), func(addr string) error { return call(SlowPatience, addr) })
	}
}

// A Caller calls other nodes as a node.
type Caller struct {
	secret string
	http   *http.Client
}

// NewCaller returns a Caller, which must be closed. It keeps few connections, since
// partners seldom repeat.
func NewCaller(dial wire.DialFunc, secret string) *Caller {
	return &Caller{secret, &http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, SlowPatience) // A dial outlives its call.
			defer cancel()
			return dial(ctx, addr)
		},
		MaxIdleConns: 8, MaxIdleConnsPerHost: 1, IdleConnTimeout: 30 * time.Second, DisableCompression: true,
	}}}
}

// Within confines the Caller to the nodes of one fleet, and returns it.
func (c *Caller) Within(member adminapi.FleetMember) *Caller {
	c.http = adminapi.WithinFleet(c.http, member)
	return c
}

// Call calls a method of the admin protocol.
func (c *Caller) Call(ctx context.Context, timeout time.Duration, addr, method string, request, reply any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return adminapi.Client{Addr: addr, Token: c.secret, HTTP: c.http}.Call(ctx, method, request, reply)
}

// Close drops idle connections.
func (c *Caller) Close() { c.http.CloseIdleConnections() }

// Each calls f for all addresses at once, and sorts them by how it went.
func Each(addrs []string, f func(addr string) error) (reached, missed []string) {
	var calls sync.WaitGroup
	errs, slots := make([]error, len(addrs)), make(chan struct{}, maxParallel)
	for i, addr := range addrs {
		slots <- struct{}{}
		calls.Go(func() {
			errs[i] = f(addr)
			<-slots
		})
	}
	calls.Wait()
	for i, addr := range addrs {
		if errs[i] == nil {
			reached = append(reached, addr)
		} else {
			missed = append(missed, addr)
		}
	}
	return reached, missed
}

// Any calls f for one address after another, in any order, until it succeeds.
func Any(addrs []string, f func(addr string) error) bool {
	return slices.ContainsFunc(Pick(addrs, len(addrs)), func(addr string) bool { return f(addr) == nil })
}
