package backup

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// findTimeout bounds one search for a node. It is the command line's usual timeout.
const findTimeout = 10 * time.Second

// A Relay is a Fleet that makes its calls through one node, and looks for a better node after a call has failed.
type Relay struct {
	finder adminapi.Finder

	mu     sync.Mutex
	node   adminapi.Client
	found  time.Time
	failed bool // A call through node has failed.
}

// NewRelay returns a Relay that has yet to look for a node.
func NewRelay(finder adminapi.Finder) *Relay {
	finder.Scope = adminapi.CellAndDirectory
	return &Relay{finder: finder}
}

// Node returns the node for the next call. It looks for another at most once a second.
func (r *Relay) Node(ctx context.Context) (adminapi.Client, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.found.IsZero() || r.failed && time.Since(r.found) > time.Second {
		ctx, cancel := context.WithTimeout(ctx, findTimeout)
		defer cancel()
		// A node that is well may still have no link to some cell, so the search starts at the next address.
		next := slices.Index(r.finder.Addrs, r.node.Addr) + 1
		r.finder.Addrs = slices.Concat(r.finder.Addrs[next:], r.finder.Addrs[:next])
		node, _, err := r.finder.Find(ctx)
		if err != nil {
			return node, err
		}
		r.node = node
		r.found = time.Now()
		r.failed = false
	}
	return r.node, nil
}

// Call implements Fleet. It fails within callTimeout of the moment at which its node stops answering.
func (r *Relay) Call(ctx context.Context, method string, request, reply any) error {
	node, err := r.Node(ctx)
	if err != nil {
		return err
	}
	err = callWhileAnswering(ctx, node, method, request, reply)
	if err != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.failed = r.failed || r.node.Addr == node.Addr
	}
	return err
}

// CallNode is Call for a particular node.
func (r *Relay) CallNode(ctx context.Context, addr, method string, request, reply any) error {
	return callWhileAnswering(ctx, adminapi.Client{Addr: addr, Token: r.finder.Token, HTTP: r.finder.HTTP}, method, request, reply)
}

// probe is patient, because its question may wait behind a page on a narrow link.
var probe = adminapi.Probe{Every: callTimeout / 3, Timeout: callTimeout * 2 / 3}

func callWhileAnswering(ctx context.Context, node adminapi.Client, method string, request, reply any) error {
	return probe.While(ctx, node, func(ctx context.Context) error { return node.Call(ctx, method, request, reply) })
}
