package clientconn

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A client must take its answers within writeTimeout, and another second for each minWriteRate bytes.
	writeTimeout = time.Minute
	minWriteRate = 16 << 10

	// locateCost is about what a question about routes takes while it waits, which is mostly its goroutine.
	locateCost = 16 << 10
)

// ReplyMemory counts the replies that all of a node's sessions have yet to send. At Limit, a session that has a full
// frame waiting is treated as if it had reached its own bounds, so clients that do read are served as before.
//
// Every session can still add one answer of any size. So when clients' replies reach twice the Limit, the clients that
// have kept theirs waiting longest are disconnected. Other nodes never are.
//
// The questions about routes that are waiting for their replies may take another half of Limit.
type ReplyMemory struct {
	Limit      int64
	unsent     atomic.Int64
	forClients atomic.Int64 // The part of unsent that is not for other nodes.
	locates    atomic.Int64 // The number of clients' questions that are waiting.

	mu      sync.Mutex // It is taken before a session's lock.
	clients map[*session]struct{}
}

func (m *ReplyMemory) addClient(s *session) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.clients == nil {
		m.clients = map[*session]struct{}{}
	}
	m.clients[s] = struct{}{}
}

func (m *ReplyMemory) removeClient(s *session) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.clients, s)
}

// disconnectSlowest keeps clients' replies within twice the limit. It frees half a limit at once, so that it seldom runs.
func (m *ReplyMemory) disconnectSlowest() {
	if m.forClients.Load() <= 2*m.Limit {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	type debtor struct {
		*session
		since  time.Time
		unsent int
	}
	var debtors []debtor
	for s := range m.clients {
		s.mu.Lock()
		if s.unsent > 0 {
			debtors = append(debtors, debtor{s, s.unsentSince, s.unsent})
		}
		s.mu.Unlock()
	}
	slices.SortFunc(debtors, func(a, b debtor) int { return cmp.Or(a.since.Compare(b.since), b.unsent-a.unsent) })
	for _, d := range debtors {
		if m.forClients.Load() <= m.Limit*3/2 {
			return
		}
		d.close()
		go d.conn.Close() // This may be the node's goroutine, which must not wait.
	}
}

// admitLocate reports whether one more question from a client may wait. If so, the caller must later subtract it.
func (m *ReplyMemory) admitLocate() bool {
	if m.locates.Add(1)*locateCost > m.Limit/2 {
		m.locates.Add(-1)
		return false
	}
	return true
}
