// Package pacing keeps a TCP connection from filling the queue of a narrow link.
//
// TCP sends more until a packet is lost, so one large message can fill a queue of many seconds, and every other
// connection on the link then waits that long. That includes the renewals of leases. A paced connection has in flight
// only what its peer has acknowledged in the last flightTime, and baseWindow more. All the paced connections on a link
// together then queue about flightTime, whatever they send and whichever congestion control the kernel uses. On a link
// with room the window doubles in about every round trip, as TCP's own does, and is soon no limit. On a
// link that is too long for that, the window looks further back; see package pathdelay.
//
// Streams follow the same rule for what they ask for, so this matters for what cannot be asked for in small parts: a
// large entry, a page of a backup, or the answers that were owed when a link became narrow.
// See journal/bugs/1040-a-saturated-link.md.
package pacing

import (
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cellstone/cellstone/internal/platform/pathdelay"
)

// These two equal those of package stream, so that neither kind of window crowds out the other.
const (
	flightTime = 750 * time.Millisecond
	baseWindow = 32 << 10
)

const (
	// minSegments must fit in any window, because a receiver may delay its acknowledgment of fewer than two.
	minSegments = 3

	// minWrite keeps a long message from being sent in tiny packets.
	minWrite = 4 << 10

	// A writer with a full window looks again after a pause, which doubles from the first of these to the second.
	minPause = 100 * time.Microsecond
	maxPause = 10 * time.Millisecond

	// resolution bounds the batches that a connection remembers.
	resolution = flightTime / 32
)

// Wrap returns a connection that paces what is written to conn. Socket is conn, or the TCP connection beneath it. If it
// is not a TCP socket, Wrap returns conn.
func Wrap(conn, socket net.Conn) net.Conn {
	withSocket, ok := socket.(syscall.Conn)
	if !ok {
		return conn
	}
	raw, err := withSocket.SyscallConn()
	if err != nil {
		return conn
	}
	return &pacedConn{Conn: conn, socket: tcpSocket{raw}, opened: time.Now()}
}

// A socket tells how much of what was written the peer has yet to acknowledge, and the size of a segment.
type socket interface {
	state() (unacknowledged, segment int, err error)
}

type tcpSocket struct{ raw syscall.RawConn }

func (s tcpSocket) state() (unacknowledged, segment int, err error) {
	closed := s.raw.Control(func(fd uintptr) {
		unacknowledged, err = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
		if err == nil && unacknowledged > 0 {
			segment, err = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG)
		}
	})
	if closed != nil {
		return 0, 0, closed
	}
	return unacknowledged, segment, err
}

type pacedConn struct {
	net.Conn
	socket socket
	opened time.Time

	deadline atomic.Pointer[time.Time] // For writes. Nil or zero for none.

	mu sync.Mutex // Held throughout a Write.

	sent     []batch // Not known to be acknowledged, oldest first.
	inFlight int     // The sum of their sizes.

	delivered []batch // Acknowledged in the last period, oldest first.
	credited  int     // The sum of their sizes.

	path pathdelay.Estimator
}

// A batch is some bytes that were sent, or acknowledged, at about the same time.
type batch struct {
	at   time.Duration
	size int
}

func (c *pacedConn) SetDeadline(t time.Time) error {
	c.deadline.Store(&t)
	return c.Conn.SetDeadline(t)
}

func (c *pacedConn) SetWriteDeadline(t time.Time) error {
	c.deadline.Store(&t)
	return c.Conn.SetWriteDeadline(t)
}

func (c *pacedConn) pastDeadline() bool {
	deadline := c.deadline.Load()
	return deadline != nil && !deadline.IsZero() && !time.Now().Before(*deadline)
}

// Write waits for the peer as a write to a full socket does, until the deadline or until the connection is closed.
func (c *pacedConn) Write(p []byte) (sent int, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for pause := minPause; sent < len(p) && err == nil; {
		rest := p[sent:]
		room, failure := c.room()
		if failure != nil {
			room = len(rest) // The write will say what is wrong.
		}
		if room < min(len(rest), minWrite) {
			if c.pastDeadline() {
				return sent, os.ErrDeadlineExceeded
			}
			time.Sleep(pause)
			pause = min(2*pause, maxPause)
			continue
		}
		var n int
		n, err = c.Conn.Write(rest[:min(room, len(rest))])
		sent += n
		c.inFlight += n
		c.sent = add(c.sent, n, time.Since(c.opened))
		pause = minPause
	}
	return sent, err
}

// room returns what is free of the window.
func (c *pacedConn) room() (int, error) {
	unacknowledged, segment, err := c.socket.state()
	if err != nil {
		return 0, err
	}
	now := time.Since(c.opened)
	for c.inFlight > unacknowledged {
		first := &c.sent[0]
		size := min(first.size, c.inFlight-unacknowledged)
		c.path.Note(now-first.at, now)
		c.credit(size, now-first.at, now)
		c.inFlight -= size
		first.size -= size
		if first.size == 0 {
			c.sent = c.sent[1:]
		}
	}
	for len(c.delivered) > 0 && now-c.delivered[0].at > c.period() {
		c.credited -= c.delivered[0].size
		c.delivered = c.delivered[1:]
	}
	window := max(baseWindow, minSegments*segment)
	if !c.path.Draining(now) {
		window += c.credited
	}
	return window - unacknowledged, nil
}

// period returns how far back the window looks. On a long link it is the path's delay and half of flightTime.
func (c *pacedConn) period() time.Duration { return max(flightTime, c.path.Estimate()+flightTime/2) }

// credit widens the window for bytes that have been acknowledged. Those that took longer than the period count for less
// in proportion. Otherwise connections that take turns in a long queue would each see the link's whole rate, in bursts.
func (c *pacedConn) credit(size int, took, now time.Duration) {
	if period := c.period(); took > period {
		size = int(float64(size) * float64(period) / float64(took))
	}
	c.credited += size
	c.delivered = add(c.delivered, size, now)
}

// add appends bytes to a list, or counts them with its last item if that is recent.
func add(list []batch, size int, now time.Duration) []batch {
	if n := len(list); n > 0 && now-list[n-1].at < resolution {
		list[n-1].size += size
		return list
	}
	return append(list, batch{at: now, size: size})
}
