package node

import (
	"cmp"
	"container/list"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A ledger adds up all the memory that a node holds for its callers: their connections, and what every listener holds
// for those. Each listener has a limit of its own, which one flood reaches first. The ledger's is for several at once.
//
// When callers with tokens hold thirteen sixteenths of it, the node is crowded, and refuses all that it can refuse to
// callers that hold much. When they hold all of it, the token that holds the most loses connections until a sixteenth is free.
// Strangers have what the tokens leave, so they can have no token refused or closed. Other nodes are not counted.
// See journal/bugs/1064-the-listeners-limits-add-up.md.
type ledger struct {
	limit int64

	strangers, seated atomic.Int64

	// These are for the connections that have been evicted, and whose work has yet to end.
	closingStrangers, closing atomic.Int64
}

// strangersRoom is at least a sixteenth, even beyond the limit, since every caller and every peer begins as a stranger.
func (l *ledger) strangersRoom() int64 { return max(l.limit-l.seated.Load(), l.limit/16) }

func (l *ledger) isFull() bool {
	return l.seated.Load() > l.limit || l.strangers.Load() > l.strangersRoom()
}

// slowDownAccepting keeps a flood from opening connections faster than the closed ones give their memory back.
func (l *ledger) slowDownAccepting() {
	if l.strangers.Load()+l.seated.Load()+l.closingStrangers.Load()+l.closing.Load() > l.limit+l.limit/16 {
		time.Sleep(10 * time.Millisecond)
	}
}

// A load is one connection's part of the ledger. Its lock is taken after any other.
type load struct {
	mu    sync.Mutex
	bytes int64
	sum   *atomic.Int64 // The one that includes it. It is nil for a node.
}

func (l *load) add(bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bytes += bytes
	if l.sum != nil {
		l.sum.Add(bytes)
	}
}

func (l *load) moveTo(sum *atomic.Int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.sum != nil {
		l.sum.Add(-l.bytes)
	}
	l.sum = sum
	if sum != nil {
		sum.Add(l.bytes)
	}
}

func (l *load) size() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.bytes
}

// Charge implements fairshare.Meter. The connection limiter's lock must not be held.
func (v *trackedConn) Charge(bytes int64) {
	h := v.connLimiter
	v.load.add(bytes)
	if bytes <= 0 || !h.ledger.isFull() {
		return
	}
	h.mu.Lock()
	h.shed()
	evicted := h.evicted
	h.evicted = nil
	h.mu.Unlock()
	if len(evicted) > 0 {
		go closeAll(evicted) // This may be the node's goroutine, which must not wait.
	}
}

// IsCrowded implements fairshare.Meter. Strangers do not count, so they cannot have others refused.
func (v *trackedConn) IsCrowded() bool {
	l := &v.connLimiter.ledger
	return l.seated.Load()+l.closing.Load() > l.limit/16*13
}

func closeAll(conns []net.Conn) {
	for _, conn := range conns {
		conn.Close()
	}
}

// A crowd is one caller's connections, in the order in which they are evicted.
type crowd struct {
	bytes        int64
	trackedConns []weighed
}

type weighed struct {
	*trackedConn
	bytes int64
}

func crowdOf(trackedConns *list.List) *crowd {
	c := &crowd{trackedConns: make([]weighed, 0, trackedConns.Len())}
	for e := trackedConns.Front(); e != nil; e = e.Next() {
		v := e.Value.(*trackedConn)
		size := v.load.size()
		c.trackedConns = append(c.trackedConns, weighed{v, size})
		c.bytes += size
	}
	return c
}

// evictNext returns the memory that will be freed.
func (c *crowd) evictNext() int64 {
	next := c.trackedConns[0]
	c.trackedConns = c.trackedConns[1:]
	c.bytes -= next.bytes
	next.evict()
	return next.bytes
}

// shed evicts connections if the ledger is full. It frees much at once, so that it seldom runs. It needs the connection limiter's lock.
func (h *connLimiter) shed() {
	if !h.ledger.isFull() {
		return
	}
	h.warn("closing connections of the callers that hold the most memory; see --memory")
	if h.ledger.seated.Load() > h.ledger.limit {
		h.shedTokens()
	}
	if room := h.ledger.strangersRoom(); h.ledger.strangers.Load() > room {
		h.shedStrangers(room - min(room/4, h.ledger.limit/16))
	}
}

// shedTokens evicts the largest connections of the tokens that hold the most.
func (h *connLimiter) shedTokens() {
	excess := -h.ledger.limit / 16 * 15
	var tokens []*crowd
	for _, trackedConns := range h.seated {
		c := crowdOf(trackedConns)
		slices.SortStableFunc(c.trackedConns, func(a, b weighed) int { return cmp.Compare(b.bytes, a.bytes) })
		tokens = append(tokens, c)
		excess += c.bytes
	}
	for excess > 0 {
		most := slices.MaxFunc(tokens, func(a, b *crowd) int { return cmp.Compare(a.bytes, b.bytes) })
		excess -= most.evictNext()
	}
}

// shedStrangers evicts the oldest strangers first, but for small ones, such as a peer's handshake beside a flood of large requests.
func (h *connLimiter) shedStrangers(keep int64) {
	strangers := crowdOf(&h.standing)
	halfMean := strangers.bytes / int64(2*len(strangers.trackedConns)+1)
	slices.SortStableFunc(strangers.trackedConns, func(a, b weighed) int {
		return cmp.Compare(min(b.bytes, halfMean), min(a.bytes, halfMean))
	})
	for strangers.bytes > keep {
		strangers.evictNext()
	}
}
