package client

import (
	"errors"
	"math/rand/v2"
	"net"
	"time"
)

// This file keeps a client that speaks TLS connected to the followers of the leaders that it uses. One of them will lead
// next, and a node takes seconds for the handshakes of thousands of clients, whose calls would fail meanwhile.
// It all needs the router's lock, apart from connectFollowers. See journal/bugs/9402-a-crowd-shakes-hands-with-a-new-leader.md.

const (
	// A missing connection is dialed after a random wait of up to followerSpread, so that a crowd does not come all at once.
	// A node that restarts gets no leaders for longer than that, and a command that soon exits dials no followers.
	followerSpread = 4 * time.Second

	// maxFollowerDials bounds one pass, for a client of many cells.
	maxFollowerDials = 32
)

// A followerState is what a node has for this file.
type followerState struct {
	dialAt time.Time     // No pass dials it before then.
	pause  time.Duration // After the latest of a series of failures.
}

// noteFailure spares a node that turns clients away, or cannot keep up with them, a handshake every few seconds from each.
// One that is down is tried often, which costs it nothing.
func (f *followerState) noteFailure(err error, lasted time.Duration, now time.Time) {
	if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "dial" || lasted > idleTimeout/2 {
		f.pause = 0
	} else {
		f.pause = min(2*f.pause+time.Second, idleTimeout)
	}
	f.dialAt = now.Add(f.pause)
}

// keepFollowers switches the passes on.
func (r *router) keepFollowers() {
	r.followers = time.AfterFunc(idleTimeout, r.connectFollowers)
	r.followers.Stop()
}

// planFollowers has a pass follow soon.
func (r *router) planFollowers(now time.Time) {
	if r.followersAt.IsZero() || r.followersAt.After(now.Add(followerSpread)) {
		r.passAfter(followerSpread/8+rand.N(followerSpread*7/8), now)
	}
}

func (r *router) passAfter(wait time.Duration, now time.Time) {
	if r.followers != nil && !r.closed.Load() {
		r.followersAt = now.Add(wait)
		r.followers.Reset(wait)
	}
}

// connectFollowers makes one pass. It leaves half of Config.MaxConnections to the nodes that calls need.
func (r *router) connectFollowers() {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	r.followersAt = time.Time{}
	dials := 0
	for n := range r.nodesOfUsedRanges(now) {
		if n.conn != nil || r.conns.Len() >= r.maxConns/2 {
			continue
		}
		r.planFollowers(now)
		if dials < maxFollowerDials && !now.Before(n.follower.dialAt) {
			dials++
			r.connect(n, now)
		}
	}
	if r.followersAt.IsZero() && r.conns.Len() > 0 {
		r.passAfter(idleTimeout/2, now)
	}
}

// nodesOfUsedRanges returns the replicas of the ranges that have had calls of late. It looks at most once in a second, since a
// client may have thousands of ranges and of idle connections. Without TLS it returns none.
func (r *router) nodesOfUsedRanges(now time.Time) map[*node]bool {
	if r.followers == nil || now.Sub(r.usedNodesAt) < time.Second {
		return r.usedNodes
	}
	nodes := map[*node]bool{}
	r.usedNodes, r.usedNodesAt = nodes, now
	for e := r.conns.Front(); e != nil; e = e.Next() {
		for q := range e.Value.(*conn).queues {
			q.mu.Lock()
			isUsed := now.Sub(q.watch.progressAt) < idleTimeout
			q.mu.Unlock()
			for _, replica := range q.Route.Replicas {
				if isUsed && replica.Addr != "" {
					nodes[q.cell.node(replica.Addr)] = true
				}
			}
		}
	}
	return nodes
}
