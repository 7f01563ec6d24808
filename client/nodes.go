package client

import (
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/wire"
)

// A node is an address at which the client has been told to find one.
type node struct {
	addr string
	link *link // Nil unless connected or connecting.

	failingSince time.Time // Zero if the node has answered since its last failure.
	redialAt     time.Time
	trouble      reason // The last failure.
}

func (n *node) hangUp() {
	if n.link != nil {
		n.link.cancel(net.ErrClosed)
		n.link = nil
	}
}

func (n *node) heard() { n.failingSince, n.trouble = time.Time{}, reason{} }

// rejects reports whether the node turned the client away for good.
func (n *node) rejects() bool {
	return n.trouble.code == wire.RejectToken || n.trouble.code == wire.RejectVersion
}

// A nodeBook lists the addresses that were configured or named in a route, and
// says how to connect to them.
type nodeBook struct {
	dial  wire.DialFunc
	hello wire.Hello

	welcomed    chan struct{} // Closed once some node has accepted a connection.
	noteWelcome func()

	all     []*node
	byAddr  map[string]*node
	turn    int
	trouble reason // The last failure of any node.
}

func newNodeBook(cfg Config) *nodeBook {
	b := &nodeBook{
		dial: cfg.Dial, hello: wire.Hello{Purpose: wire.ForClient, Token: cfg.Token},
		byAddr: map[string]*node{}, trouble: reasonSilence, welcomed: make(chan struct{}),
	}
	b.noteWelcome = sync.OnceFunc(func() { close(b.welcomed) })
	for _, addr := range cfg.Addrs {
		b.at(addr)
	}
	b.turn = rand.N(len(cfg.Addrs)) // Clients with one list must not all start at its head.
	return b
}

// at returns the node at addr, or nil for no address.
func (b *nodeBook) at(addr string) *node {
	n := b.byAddr[addr]
	if n == nil && addr != "" {
		n = &node{addr: addr}
		b.byAddr[addr], b.all = n, append(b.all, n)
	}
	return n
}

// nextInTurn goes round the nodes, passing over those that have just failed.
func (b *nodeBook) nextInTurn(now time.Time) *node {
	for range b.all {
		b.turn = (b.turn + 1) % len(b.all)
		if n := b.all[b.turn]; !now.Before(n.redialAt) {
			return n
		}
	}
	return nil
}

func (b *nodeBook) failed(n *node, err error, now time.Time) {
	n.hangUp()
	if n.failingSince.IsZero() {
		n.failingSince = now
	}
	n.redialAt = now.Add(pauseAfter(now.Sub(n.failingSince)))
	n.trouble = reasonOfLinkFailure(n.addr, err)
	b.trouble = n.trouble
}

// allReject reports whether waiting is pointless. One node's word is not
// enough, as its address may have passed to another fleet.
func (b *nodeBook) allReject() bool {
	return !slices.ContainsFunc(b.all, func(n *node) bool { return !n.rejects() })
}
