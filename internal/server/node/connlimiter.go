package node

import (
	"cmp"
	"container/list"
	"context"
	"io"
	"log/slog"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cellstone/cellstone/internal/auth/access"
)

const (
	// maxStanding is how many connections may have yet to show a credential, if there are files and memory
	// for so many. Whoever has one shows it at once, so the one that has stood longest makes way.
	maxStanding = 4096

	// connectionCost is about what an idle connection takes, with TLS: its buffers and its goroutines.
	connectionCost = 64 << 10

	// A stranger is charged inputCost for each byte that it sends, up to maxInputCharge. What it sends may be kept as part
	// of a TLS handshake, as an HTTP/2 body of up to 1 MiB, or as a queue of replies to HTTP/2's control frames.
	inputCost      = 8
	maxInputCharge = 2 << 20
)

// A connLimiter bounds a node's connections. If they took every file descriptor, the next
// write to the log would fail, and stop the node. A stranger gets no seat, and some are
// reserved for other nodes and for operators, so that no flood can break up the cell.
// When the seats are full, the caller that has the most gives one up to a caller that has fewer.
//
// It also bounds the memory that cannot be refused: what strangers have sent, and the HTTP replies that are waiting for
// their callers, of which a refusal is one. At that limit it closes a connection of the caller that holds the most.
// Its ledger bounds the sum of that and all else that is held for callers.
// See journal/bugs/1061-a-stranger-holds-answers-open.md and journal/bugs/1182-strangers-close-other-connections.md.
type connLimiter struct {
	open, reserved *semaphore.Weighted
	standingRoom   int
	maxHeld        int64
	ledger         ledger
	logger         *slog.Logger

	// requests counts the HTTP requests that have handlers. A flood can start them faster than they are charged, or than
	// those of closed connections end. maxRequests is more than all the accounts together can keep waiting.
	requests    atomic.Int64
	maxRequests int64

	clients *atomic.Int64 // Counts the connections that sit, apart from those of nodes.

	mu       sync.Mutex
	standing list.List             // Of connections, the oldest first.
	seated   map[string]*list.List // The connections of each caller, likewise. Nodes are not here.
	holders  map[string]*holdings  // By caller, for those that hold any memory. Strangers count as one caller, with no name.
	held     int64
	warned   time.Time
	evicted  []net.Conn // Those that unlock must close.
}

// holdings are the memory that one caller holds.
type holdings struct {
	bytes        int64
	trackedConns list.List // Those that hold any, in the order in which they began to.
}

// A trackedConn is one connection. The lock of its connection limiter guards the fields from place on.
type trackedConn struct {
	connLimiter *connLimiter
	conn        net.Conn
	hasSat      atomic.Bool
	gone        atomic.Bool // It has been evicted, or has left.
	load        load

	stay    context.Context // It ends when gone is set.
	endStay func()

	place  *list.Element       // Nil unless it stands.
	seat   *semaphore.Weighted // Nil unless it sits.
	caller string
	entry  *list.Element // Among its caller's. It is nil unless the connection sits, and is no node.

	held     int64
	holding  *list.Element // Among its caller's holdings. It is nil while held is zero.
	forInput int64         // The part of held that is for what it has sent as a stranger.
}

func newConnLimiter(cfg Config) *connLimiter {
	files := fileLimit()
	seats := cmp.Or(cfg.MaxConnections, min(files/2, int(cfg.connectionMemory()/connectionCost)))
	return &connLimiter{
		open: semaphore.NewWeighted(int64(seats)), reserved: semaphore.NewWeighted(int64(min(files/8, maxStanding))),
		standingRoom: min(maxStanding, files/8, int(cfg.strangerMemory()/connectionCost)),
		maxHeld:      int64(cfg.unrefusableMemory()), logger: cfg.Logger,
		ledger:      ledger{limit: int64(cfg.callerMemory())},
		maxRequests: cfg.maxRequests(),
		clients:     new(atomic.Int64),
		seated:      map[string]*list.List{}, holders: map[string]*holdings{},
	}
}

// maxSpares bounds the spare connections from peers, and those to them. The first can take only half of the reserved seats.
// The second share with the node's own files the quarter of its descriptors that the connection limiter leaves.
func (c Config) maxSpares() int {
	return min(fileLimit()/16, int(c.connectionMemory()/connectionCost/4))
}

// fileLimit returns how many files the process may have open.
func fileLimit() int {
	limit := syscall.Rlimit{Cur: 1024} // The usual one, should the call fail.
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int(min(limit.Cur, math.MaxInt32))
}

// unlock releases the lock, and then closes the connections that were evicted under it. Closing one waits for its reader.
// Before that, it makes room for whatever has been charged under the lock.
func (h *connLimiter) unlock() {
	h.shed()
	evicted := h.evicted
	h.evicted = nil
	h.mu.Unlock()
	closeAll(evicted)
}

// awaitTurnToRead returns once a flood of requests has been charged or refused, which needs nothing from any caller. It
// returns false if the connection has been evicted, since its requests end only when its reader does.
func (v *trackedConn) awaitTurnToRead() bool {
	for v.connLimiter.requests.Load() > v.connLimiter.maxRequests && !v.gone.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	return !v.gone.Load()
}

func (h *connLimiter) enter(conn net.Conn) *trackedConn {
	v := &trackedConn{connLimiter: h, conn: conn}
	v.stay, v.endStay = context.WithCancel(context.Background())
	v.load.add(connectionCost)
	v.load.moveTo(&h.ledger.strangers)
	h.mu.Lock()
	defer h.unlock()
	v.place = h.standing.PushBack(v)
	if h.standing.Len() > h.standingRoom {
		h.standing.Front().Value.(*trackedConn).evict()
	}
	return v
}

func (v *trackedConn) stopStanding() {
	if v.place != nil {
		v.connLimiter.standing.Remove(v.place)
		v.place = nil
	}
}

// sit is for a connection that has shown a good credential. It reports whether it has a seat.
func (v *trackedConn) sit(grant access.Grant, mayReserve bool) bool {
	h := v.connLimiter
	h.mu.Lock()
	defer h.unlock()
	if v.place == nil {
		return v.seat != nil
	}
	caller := grant.Caller()
	switch {
	case h.open.TryAcquire(1):
		v.seat = h.open
	case mayReserve && h.reserved.TryAcquire(1):
		v.seat = h.reserved
	default:
		h.warn("turning clients away; see --max-connections")
		v.seat = h.takeSeatFor(caller)
	}
	if v.seat == nil {
		return false
	}
	v.stopStanding()
	v.hasSat.Store(true)
	v.forgetInput()
	if grant.Node {
		v.load.moveTo(nil)
	} else {
		v.load.moveTo(&h.ledger.seated)
		if h.seated[caller] == nil {
			h.seated[caller] = list.New()
		}
		held := v.held
		v.hold(-held)
		v.caller = caller
		v.hold(held)
		v.entry = h.seated[caller].PushBack(v)
		h.clients.Add(1)
	}
	return true
}

// takeSeatFor closes the newest connection of the caller that has the most, and returns its seat. It returns nil if that
// caller would then have fewer than this one.
func (h *connLimiter) takeSeatFor(caller string) *semaphore.Weighted {
	var most *list.List
	count := 1
	if own := h.seated[caller]; own != nil {
		count += own.Len()
	}
	for _, trackedConns := range h.seated {
		if trackedConns.Len() > count {
			most = trackedConns
			count = trackedConns.Len()
		}
	}
	if most == nil {
		return nil
	}
	newest := most.Back().Value.(*trackedConn)
	seat := newest.seat
	newest.seat = nil
	newest.evict()
	return seat
}

func (h *connLimiter) warn(message string) {
	if time.Since(h.warned) >= time.Minute {
		h.logger.Warn(message)
		h.warned = time.Now()
	}
}

// holdReply charges for a reply that is being sent.
func (v *trackedConn) holdReply(bytes int64) {
	v.connLimiter.mu.Lock()
	defer v.connLimiter.unlock()
	v.charge(bytes)
}

// releaseReply follows a reply that has been sent. All that the connection sent before its request has been dealt with too.
func (v *trackedConn) releaseReply(bytes int64) {
	v.connLimiter.mu.Lock()
	defer v.connLimiter.unlock()
	v.charge(-bytes)
	v.forgetInput()
}

func (v *trackedConn) forgetInput() {
	v.charge(-v.forInput)
	v.forInput = 0
}

// charge needs the connection limiter's lock. It may evict any connection, including this one.
func (v *trackedConn) charge(bytes int64) {
	v.load.add(bytes)
	if v.gone.Load() {
		return
	}
	h := v.connLimiter
	v.hold(bytes)
	for h.held > h.maxHeld {
		h.warn("closing connections that have shown no token, or that do not read their replies")
		h.chooseToEvict().evict()
	}
}

// hold keeps the accounts of the connection, its caller and the connection limiter. It needs the connection limiter's lock.
func (v *trackedConn) hold(bytes int64) {
	if bytes == 0 {
		return
	}
	h := v.connLimiter
	own := h.holders[v.caller]
	if own == nil {
		own = new(holdings)
		h.holders[v.caller] = own
	}
	if v.holding == nil {
		v.holding = own.trackedConns.PushBack(v)
	}
	v.held += bytes
	own.bytes += bytes
	h.held += bytes
	if v.held == 0 {
		own.trackedConns.Remove(v.holding)
		v.holding = nil
	}
	if own.trackedConns.Len() == 0 {
		delete(h.holders, v.caller)
	}
}

// chooseToEvict returns a connection of the caller that holds the most: the one that has held memory longest, of those that
// hold half the mean. A flood that is spread thinly over many connections thus costs no other caller its large reply.
// Among strangers it spares a peer's handshake, which is small, and a client's first request, which is new.
func (h *connLimiter) chooseToEvict() *trackedConn {
	most := new(holdings)
	for _, candidate := range h.holders {
		if candidate.bytes > most.bytes {
			most = candidate
		}
	}
	mean := most.bytes / int64(most.trackedConns.Len())
	oldest := most.trackedConns.Front()
	for oldest.Value.(*trackedConn).held < mean/2 {
		oldest = oldest.Next()
	}
	return oldest.Value.(*trackedConn)
}

// A meteredInput charges a connection for what it sends while it has no seat.
type meteredInput struct {
	io.Reader
	trackedConn *trackedConn
}

func (m meteredInput) Read(b []byte) (int, error) {
	n, err := m.Reader.Read(b)
	v := m.trackedConn
	if v.hasSat.Load() {
		return n, err
	}
	v.connLimiter.mu.Lock()
	defer v.connLimiter.unlock()
	if v.place != nil {
		cost := min(int64(n)*inputCost, maxInputCharge-v.forInput)
		v.forInput += cost
		v.charge(cost)
	}
	return n, err
}

// evict takes back all that the connection has. It needs the connection limiter's lock, and the connection is closed when that is released.
func (v *trackedConn) evict() {
	h := v.connLimiter
	h.evicted = append(h.evicted, v.conn)
	v.stopStanding()
	if v.seat != nil {
		v.seat.Release(1)
		v.seat = nil
	}
	if v.entry != nil {
		h.seated[v.caller].Remove(v.entry)
		v.entry = nil
		h.clients.Add(-1)
		if h.seated[v.caller].Len() == 0 {
			delete(h.seated, v.caller)
		}
	}
	v.hold(-v.held)
	if v.hasSat.Load() {
		v.load.moveTo(&h.ledger.closing)
	} else {
		v.load.moveTo(&h.ledger.closingStrangers)
	}
	v.gone.Store(true)
	v.endStay()
}

func (v *trackedConn) leave() {
	v.connLimiter.mu.Lock()
	defer v.connLimiter.unlock()
	v.evict()
	v.load.add(-connectionCost) // The rest is given back by whatever holds it, which may outlast the connection.
	v.forgetInput()
}
