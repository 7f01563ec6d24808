package poller

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// bulkInput is how much a client must have sent at once for its next bytes to be read on arrival, even if clients are
// held. It may be in the middle of a large frame, and be waiting for room in the socket.
const bulkInput = 32 << 10

// A descriptor is a Socket that has been adopted.
type descriptor struct {
	poller   *Poller
	id       int32
	isClient bool // Or a caller. Either is in a set that announces each arrival.

	open sync.RWMutex // It is read-locked during each use of fd, none of which blocks.
	fd   int          // Negative once it is closed.

	mu            sync.Mutex
	reads, writes direction
	watched       bool // It is in the Poller's background set.
	announced     bool // A client's event has come since its last read began.
	hungUp        bool // A client's last event has come.
	pending       bool // It counts among the Poller's pending.

	// These belong to whoever is reading.
	emptied bool // The last read left nothing in the socket.
	burst   int  // The bytes read since the last wait.
	loan    loan

	pause time.Duration // See Socket.PauseWhenEmpty.
}

// A direction is the state of reading, or of writing.
type direction struct {
	call  sync.Mutex    // It is held throughout a call.
	ready chan struct{} // Tells a call that waits to try again.

	// The descriptor's mu guards these.
	deadline time.Time
	waiting  bool
	events   uint32 // What the waiting call needs the background set to report.
}

func newDescriptor(p *Poller, isClient bool) *descriptor {
	d := &descriptor{poller: p, isClient: isClient}
	d.reads.ready, d.writes.ready = make(chan struct{}, 1), make(chan struct{}, 1)
	return d
}

func (d *descriptor) transfer(call uintptr, b []byte) (int, error) {
	d.open.RLock()
	defer d.open.RUnlock()
	if d.fd < 0 {
		return 0, net.ErrClosed
	}
	return transfer(call, d.fd, b)
}

func (d *descriptor) control(set epoll, op int, events uint32) (err error) {
	closed := d.Control(func(fd uintptr) { err = set.control(op, int(fd), events, d.id) })
	return cmp.Or(closed, err)
}

// Control implements syscall.RawConn, for a function that does not block.
func (d *descriptor) Control(f func(fd uintptr)) error {
	d.open.RLock()
	defer d.open.RUnlock()
	if d.fd < 0 {
		return net.ErrClosed
	}
	f(uintptr(d.fd))
	return nil
}

func (d *descriptor) CloseWrite() (err error) {
	closed := d.Control(func(fd uintptr) { err = unix.Shutdown(int(fd), unix.SHUT_WR) })
	return errors.Join(closed, err)
}

func (d *descriptor) SyscallConn() (syscall.RawConn, error) { return controlOnly{d}, nil }

type controlOnly struct{ *descriptor }

func (controlOnly) Read(func(uintptr) bool) error  { return errors.ErrUnsupported }
func (controlOnly) Write(func(uintptr) bool) error { return errors.ErrUnsupported }

func (d *descriptor) Read(b []byte) (int, error) {
	d.reads.call.Lock()
	defer d.reads.call.Unlock()
	if d.loan.active {
		return d.readLent(b)
	}
	for !d.isLate(&d.reads) {
		if !d.awaitsEvent() {
			if n, err := d.readOnce(b); err != unix.EAGAIN {
				return n, err
			}
		}
		var events uint32
		if !d.isClient || d.burst >= bulkInput {
			events = unix.EPOLLIN
		}
		d.burst, d.emptied = 0, events == 0
		if events == 0 {
			time.Sleep(d.pause)
		}
		d.pause = 0
		if err := d.wait(&d.reads, events); err != nil {
			return 0, err
		}
	}
	return 0, os.ErrDeadlineExceeded
}

// awaitsEvent reports whether an event is sure to announce the next input, so that no read need look for it.
func (d *descriptor) awaitsEvent() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.emptied = d.emptied && !d.announced
	d.announced = false
	return d.isClient && d.emptied && !d.hungUp
}

func (d *descriptor) readOnce(b []byte) (int, error) {
	n, err := d.transfer(unix.SYS_READ, b)
	d.emptied, d.burst = n > 0 && n < len(b), d.burst+n
	if n == 0 && err == nil && len(b) > 0 {
		return 0, io.EOF
	}
	return n, err
}

// wakeReader takes an event of a client's socket.
func (d *descriptor) wakeReader(events uint32, released bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.announced, d.hungUp = true, d.hungUp || events&^unix.EPOLLIN != 0
	if released && d.reads.waiting && !d.pending {
		d.pending = true
		d.poller.AddPending(1)
	}
	signal(d.reads.ready)
}

// endPending needs d.mu.
func (d *descriptor) endPending() {
	if d.pending {
		d.pending = false
		d.poller.AddPending(-1)
	}
}

func (d *descriptor) Write(b []byte) (sent int, err error) {
	d.writes.call.Lock()
	defer d.writes.call.Unlock()
	for err == nil && !d.isLate(&d.writes) {
		var n int
		n, err = d.transfer(unix.SYS_WRITE, b[sent:])
		if sent += n; err == unix.EAGAIN {
			err = d.wait(&d.writes, unix.EPOLLOUT)
		} else if sent == len(b) {
			return sent, err
		}
	}
	if err == nil {
		err = os.ErrDeadlineExceeded
	}
	return sent, err
}

// wait returns when a call should try again, or look at its deadline.
func (d *descriptor) wait(dir *direction, events uint32) (err error) {
	d.mu.Lock()
	dir.waiting, dir.events = true, events
	if dir == &d.reads {
		d.endPending()
	}
	if events != 0 {
		op := unix.EPOLL_CTL_ADD
		if d.watched {
			op = unix.EPOLL_CTL_MOD
		}
		err = d.control(d.poller.background, op, d.reads.events|d.writes.events|unix.EPOLLONESHOT)
		d.watched = true
	}
	var late <-chan time.Time
	if !dir.deadline.IsZero() {
		late = time.After(time.Until(dir.deadline))
	}
	d.mu.Unlock()

	if err == nil {
		select {
		case <-dir.ready:
		case <-late:
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	dir.waiting, dir.events = false, 0
	return err
}

func (d *descriptor) isLate(dir *direction) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return !dir.deadline.IsZero() && time.Until(dir.deadline) <= 0
}

func (d *descriptor) SetReadDeadline(t time.Time) error  { return d.setDeadline(&d.reads, t) }
func (d *descriptor) SetWriteDeadline(t time.Time) error { return d.setDeadline(&d.writes, t) }

func (d *descriptor) setDeadline(dir *direction, t time.Time) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if dir.deadline = t; dir.waiting {
		signal(dir.ready)
	}
	return nil
}

func (d *descriptor) Close() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.open.Lock()
	defer d.open.Unlock()
	if d.fd < 0 {
		return net.ErrClosed
	}
	p := d.poller
	for _, set := range []epoll{p.loop, p.clients, p.callers, p.background} {
		set.control(unix.EPOLL_CTL_DEL, d.fd, 0, 0) // Closing would not, while a child process that is starting has a copy.
	}
	err := unix.Close(d.fd)
	d.fd, d.hungUp, d.reads.waiting = -1, true, false
	d.endPending()
	p.forget(d)
	signal(d.reads.ready)
	signal(d.writes.ready)
	return err
}
