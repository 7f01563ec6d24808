package node

import (
	"cmp"
	"math"
	"net"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/semaphore"
)

// maxStanding is how many connections beyond the limit may be waiting to say what
// they are. A peer says so at once, so the one that has stood longest makes way.
const maxStanding = 64

// A hall bounds a node's connections. If they took every file descriptor, the next
// write to the log would fail, and stop the node. Some seats are reserved for other
// nodes and for operators, so that a flood of clients cannot break up the cell.
type hall struct {
	open, reserved *semaphore.Weighted

	mu       sync.Mutex
	standing []*visitor // The oldest first.
}

type visitor struct {
	hall *hall
	conn net.Conn
	seat *semaphore.Weighted // Nil while it stands.
}

func newHall(maxConnections int) *hall {
	files := fileLimit()
	return &hall{open: semaphore.NewWeighted(int64(cmp.Or(maxConnections, files/2))), reserved: semaphore.NewWeighted(int64(files / 8))}
}

// fileLimit returns how many files the process may have open.
func fileLimit() int {
	limit := syscall.Rlimit{Cur: 1024} // The usual one, should the call fail.
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int(min(limit.Cur, math.MaxInt32))
}

func (h *hall) enter(conn net.Conn) *visitor {
	v := &visitor{hall: h, conn: conn}
	if h.open.TryAcquire(1) {
		v.seat = h.open
		return v
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.standing = append(h.standing, v); len(h.standing) > maxStanding {
		h.standing[0].conn.Close()
		h.standing = slices.Delete(h.standing, 0, 1)
	}
	return v
}

func (h *hall) stopStanding(v *visitor) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.standing = slices.DeleteFunc(h.standing, func(other *visitor) bool { return other == v })
}

func (v *visitor) seated() bool { return v.seat != nil }

// takeReserved reports whether there was a reserved seat for a standing visitor.
func (v *visitor) takeReserved() bool {
	if v.hall.reserved.TryAcquire(1) {
		v.hall.stopStanding(v)
		v.seat = v.hall.reserved
	}
	return v.seated()
}

func (v *visitor) leave() {
	if v.conn.Close(); v.seated() {
		v.seat.Release(1)
	} else {
		v.hall.stopStanding(v)
	}
}
