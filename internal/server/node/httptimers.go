package node

import (
	"net"
	"net/http"
	"sync"
	"time"
)

// The HTTP/2 server of Go 1.26 leaves two kinds of timer running after what they were for has ended. One is the idle timer
// of a connection that ends with a stream open. The other is a deadline that is set on a stream which has been reset. Each
// keeps the connection's memory until it fires, where no account has it, and any stranger can make thousands in a
// second. So the node keeps these timers itself. See journal/bugs/1760-closed-http2-connections-keep-their-memory.md.

const (
	// A connection that has had no request for idleTimeout is closed. With HTTP/2 it is told to go, and has leavingTime to.
	idleTimeout = 2 * time.Minute
	leavingTime = 5 * time.Second
)

// An alarm is a timer whose function does not begin once the alarm has been set again or stopped.
type alarm struct {
	mu      sync.Mutex
	timer   *time.Timer
	stopped bool
}

// set calls ring, with the alarm's lock, at a time. At the zero time it never does.
func (a *alarm) set(at time.Time, ring func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.clear()
	if a.stopped || at.IsZero() {
		return
	}
	var own *time.Timer
	own = time.AfterFunc(time.Until(at), func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.timer == own {
			ring()
		}
	})
	a.timer = own
}

// stop is for good. It waits for a ring that has begun.
func (a *alarm) stop() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.clear()
	a.stopped = true
}

func (a *alarm) clear() {
	if a.timer != nil {
		a.timer.Stop()
		a.timer = nil
	}
}

// noteState is the server's ConnState hook.
func noteState(conn net.Conn, state http.ConnState) {
	c := conn.(*pacedConn)
	c.changes.Add(1)
	switch state {
	case http.StateIdle:
		changes := c.changes.Load()
		c.idle.set(time.Now().Add(idleTimeout), func() { go c.dismiss(changes) })
	case http.StateActive:
		c.idle.set(time.Time{}, nil)
	}
}

// dismiss ends an idle connection, unless its state has changed again.
func (c *pacedConn) dismiss(changes uint32) {
	if !c.isHTTP2 {
		if c.changes.Load() == changes { // The server then closes it, but first answers a request that it has just read.
			_ = c.SetReadDeadline(time.Unix(1, 0)) // The caller may have gone.
		}
		return
	}
	c.leaving.set(time.Now().Add(leavingTime), func() { go c.hangUp(changes) })
	c.writing <- struct{}{}
	defer func() { <-c.writing }()
	if c.changes.Load() == changes { // So the server is not in the middle of a reply.
		_, _ = c.out.write(goAway(anyStream), false) // The caller may have gone.
	}
}

// hangUp closes an HTTP/2 connection that is still idle. It names the last stream that the server may have seen, so that
// a client knows that a later call was not applied, and sends it again. See journal/bugs/1920-a-call-on-an-idle-connection-failed.md.
func (c *pacedConn) hangUp(changes uint32) {
	if c.changes.Load() != changes {
		return
	}
	defer time.AfterFunc(time.Second, func() { c.Close() }).Stop() // That ends a write that the caller does not take.
	c.writing <- struct{}{}
	defer func() { <-c.writing }()
	if c.changes.Load() == changes {
		_, _ = c.out.write(goAway(c.streams.seal()), false) // The caller may have gone.
		c.Close()
	}
}

// stopTimers follows the end of the connection.
func (c *pacedConn) stopTimers() {
	c.idle.stop()
	c.leaving.stop()
}

// SetReadDeadline is what http.ResponseController calls.
func (r *boundedReply) SetReadDeadline(at time.Time) error {
	if extension := at.Sub(r.readBy); extension >= 0 && extension < time.Second { // It is not worth a new timer.
		return nil
	}
	r.readBy = at
	return r.setDeadline(&r.reading, at, (*http.ResponseController).SetReadDeadline)
}

// SetWriteDeadline is what http.ResponseController calls.
func (r *boundedReply) SetWriteDeadline(at time.Time) error {
	return r.setDeadline(&r.writing, at, (*http.ResponseController).SetWriteDeadline)
}

// setDeadline gives the HTTP/2 server only a deadline that has passed, for which it needs no timer.
func (r *boundedReply) setDeadline(a *alarm, at time.Time, set func(*http.ResponseController, time.Time) error) error {
	if r.request.ProtoMajor != 2 {
		return set(http.NewResponseController(r.ResponseWriter), at)
	}
	a.set(at, func() { _ = set(http.NewResponseController(r.ResponseWriter), time.Unix(1, 0)) }) // A node's server always can.
	return nil
}
