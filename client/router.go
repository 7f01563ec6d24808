package client

import (
	"container/list"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// How the client works
//
//	caller ──> inbox ──> rangeQueue ──> conn's writer ──> leader
//	   ^                  │      ^                          │
//	   └──── callback ────┘      └─────── conn's reader <───┘
//
// A caller finds its rangeQueue in an immutable list, and leaves its call in that queue's lock-free inbox. The writer
// of the leader's connection takes calls from the queues in batches, and the reader passes the answers back in batches.
// Each queue has its own lock, timer and window, so ranges do not wait for each other. A blocking caller waits
// for its callback or its context, whichever comes first.
//
// The router is not on that path. It keeps the routes and the connections, and is needed only when a queue has no
// connection or suspects its leader.
//
// Locks are taken in this order: the router's, a queue's, a connection's. Only the holder of the router's lock may
// hold the locks of two queues. Nobody does I/O or runs a callback while holding a lock.
//
// journal/610-a-client-for-blocking-callers.md has the alternatives and their measurements.

// A connection is closed once it has sent nothing for between one and two times idleTimeout. Opening another costs
// about as much as a few hundred calls, which is negligible at this interval.
const idleTimeout = 30 * time.Second

// A router is the state that all of a client's calls share: its tables, its nodes and its connections.
type router struct {
	// These fields do not change.
	addrs     []string // As configured.
	dial      wire.DialFunc
	token     string
	timeout   time.Duration
	maxBytes  int64
	maxConns  int
	maxRoutes int
	ids       *idSource
	created   time.Time

	watermarks *Watermarks

	lifetime    context.Context // It ends when the client is closed.
	endLifetime context.CancelFunc

	// Callers use these fields without the lock. Changing the first three needs it.
	closed     atomic.Bool
	tables     sync.Map // From tableKey to *tableState.
	lookups    atomic.Uint64
	queries    atomic.Int64 // The calls of Locate and Ranges that are under way, which need every route that they learn.
	deadlines  deadlineGroups
	runQueue   runQueueMonitor
	spareCalls sync.Pool // See Table.wait.

	// All processors write these for every call, so they are kept off the cache lines of the other fields.
	_            [64]byte
	pendingCalls atomic.Int64
	bytes        atomic.Int64 // Of the pending calls.
	_            [64]byte

	goroutines sync.WaitGroup // Those of the connections.

	mu           sync.Mutex
	nodes        *nodeSet
	conns        list.List // Of *conn.
	lastLookupID wire.CallID
	followers    *time.Timer    // Runs connectFollowers. It is nil without TLS.
	followersAt  time.Time      // When it will, or zero.
	usedNodes    map[*node]bool // See nodesOfUsedRanges.
	usedNodesAt  time.Time
}

func newRouter(cfg Config, ids *idSource) *router {
	r := &router{
		addrs:     slices.Clone(cfg.Addrs),
		dial:      cfg.Dial,
		token:     cfg.Token,
		timeout:   cfg.Timeout,
		maxBytes:  int64(cfg.MaxPendingBytes),
		maxConns:  cfg.MaxConnections,
		maxRoutes: maxRoutes,
		ids:       ids,
		created:   time.Now(),
		nodes:     newNodeSet(cfg.Addrs, cfg.Watermarks),

		watermarks: cfg.Watermarks,
	}
	if wire.PinIn(cfg.Token) != "" {
		r.keepFollowers()
	}
	r.runQueue.sample = sampleRunQueue
	r.spareCalls.New = func() any { return new(call) }
	r.lifetime, r.endLifetime = context.WithCancel(context.Background())
	return r
}

// queueFor returns the queue for a call, or nil if the client is closed. It takes no lock, except for the first call of
// its kind in a table.
func (r *router) queueFor(key tableKey, kind requestKind, position keyspace.Position) *rangeQueue {
	if r.closed.Load() {
		return nil
	}
	if t, ok := r.tables.Load(key); ok {
		if queues := t.(*tableState).queues[kind].Load(); queues != nil {
			return queues.find(position)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closed.Load() {
		return nil
	}
	return r.table(key).ensureQueues(kind).find(position)
}

// table returns a table's state, which it creates if there is none. It needs the lock.
func (r *router) table(key tableKey) *tableState {
	if t, ok := r.tables.Load(key); ok {
		return t.(*tableState)
	}
	t := newTableState(key, r)
	r.tables.Store(key, t)
	r.dropLaterIfUnknown(t)
	return t
}

// dropLaterIfUnknown forgets a table that no node has described, once it has no calls. Otherwise callers that name
// tables which do not exist would fill the client's memory.
func (r *router) dropLaterIfUnknown(t *tableState) {
	time.AfterFunc(maxPause, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		switch {
		case t.known() || r.closed.Load():
		case t.retireIdleQueues():
			r.tables.Delete(t.tableKey)
		default:
			r.dropLaterIfUnknown(t)
		}
	})
}

// allQueues yields every queue of every table. It needs the lock.
func (r *router) allQueues(yield func(*rangeQueue) bool) {
	for _, t := range r.tables.Range {
		for q := range t.(*tableState).allQueues {
			if !yield(q) {
				return
			}
		}
	}
}

// reachLeader connects a queue to its leader, and asks who leads if that is due. It needs the router's lock and the
// queue's.
func (r *router) reachLeader(q *rangeQueue, now time.Time) {
	if !q.idle() {
		q.watch.resumeIfDue(now)
		q.attach(r.connect(q.leader, now))
		if q.conn == nil {
			if q.leader != nil {
				q.lastFailure = q.leader.lastFailure
			}
			q.watch.failed(now)
		}
		if !now.Before(q.nextLookup()) {
			r.lookUpLeader(q, now)
		}
	}
	q.advance(now)
}

// connect returns a node's connection, which may still be dialing. It returns nil if n is nil, or if the node failed a
// moment ago. It needs the lock.
func (r *router) connect(n *node, now time.Time) *conn {
	if n == nil {
		return nil
	}
	if n.conn != nil || r.closed.Load() || now.Before(n.redialAt) {
		return n.conn
	}
	r.makeRoom(now)
	ctx, cancel := context.WithCancelCause(context.Background())
	c := &conn{
		router:  r,
		cancel:  cancel,
		batcher: newBatcher(r.created),
		created: now,
		node:    n,
		queues:  map[*rangeQueue]struct{}{},
		lookups: map[wire.CallID]lookup{},
	}
	c.idleTimer = time.AfterFunc(idleTimeout, func() { r.closeIfIdle(c) })
	c.entry = r.conns.PushBack(c)
	n.conn = c
	r.planFollowers(now)
	hello := wire.Hello{Purpose: wire.ForClient, Token: r.token, CellID: n.cell.id}
	dial := r.dialVia(n.cell.detour.relay, hello)
	r.goroutines.Go(func() { r.connFailed(c, c.run(ctx, n, dial, hello)) })
	return c
}

// disconnect closes a node's connection, if it has one. It needs the router's lock.
func (n *node) disconnect() {
	if n.conn != nil {
		n.conn.cancel(net.ErrClosed)
		n.conn.idleTimer.Stop()
		n.conn.router.conns.Remove(n.conn.entry)
		n.conn = nil
	}
}

// noteHealthy records that a node has answered on a new connection.
func (r *router) noteHealthy(c *conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.node.conn == c {
		c.node.clearFailure()
	}
}

// connFailed acts on the end of a connection, or of an attempt to make one. The attempts that were in flight stay
// open, because the node may have received them.
func (r *router) connFailed(c *conn, err error) {
	var done completions
	defer done.deliver()
	r.mu.Lock()
	defer r.mu.Unlock()
	n := c.node
	if n.conn != c {
		return // The client closed it.
	}
	now := time.Now()
	n.disconnect()
	r.nodes.noteFailure(n, err, now)
	n.follower.noteFailure(err, now.Sub(c.created), now)
	r.planFollowers(now)
	if r.nodes.allReject() {
		r.failAll(n.lastFailure, &done)
	}
	for q := range c.queues {
		q.mu.Lock()
		q.attach(nil)
		if !q.idle() {
			q.resendAll()
			r.reachLeader(q, now)
		}
		q.mu.Unlock()
	}
}

// closeIfIdle closes a connection that has sent nothing since the last check, unless calls are waiting for it or may soon
// need it.
func (r *router) closeIfIdle(c *conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.node.conn != c {
		return
	}
	c.pendingMu.Lock()
	c.pending.trim()
	c.unlockPending()
	if c.wrote.Swap(false) || r.nodesOfUsedRanges(time.Now())[c.node] || !c.closeUnlessNeeded() {
		c.idleTimer.Reset(idleTimeout)
	}
}

// failAll ends every pending call. Once the client is closed, it also retires the queues. It needs the lock.
func (r *router) failAll(why reason, done *completions) {
	now := time.Now()
	for q := range r.allQueues {
		q.mu.Lock()
		q.emptyInbox(now)
		for c := range q.calls {
			q.fail(c, why, done)
		}
		if r.closed.Load() {
			q.retire()
		}
		q.advance(now)
		q.mu.Unlock()
	}
}

func (r *router) close() {
	var done completions
	r.mu.Lock()
	r.closed.Store(true)
	if r.followers != nil {
		r.followers.Stop()
	}
	r.failAll(reasonClosed, &done)
	for n := range r.nodes.all {
		n.disconnect()
	}
	r.mu.Unlock()
	r.endLifetime()
	done.deliver()
	r.goroutines.Wait()
}
