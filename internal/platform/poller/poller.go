// Package poller lets an event loop decide when sockets are read, so that a busy node wakes few threads.
//
// Waking a thread costs as much as several requests, and Go's own poller wakes one or two for every frame that arrives.
// A Poller takes sockets away from it, and offers three other ways to read them.
//
//   - A peer's socket is lent to the loop, which reads it on its own thread as frames arrive. See Socket.Lend.
//   - A client's socket is read by its own goroutine, but the loop can hold those goroutines back, and release them all
//     together just before a round. See Poller.HoldClients.
//   - A caller's socket, which speaks Redis or HTTP, is read by its own goroutine too. A busy Poller wakes those
//     goroutines together, every millisecond or two. See moderation.go.
//
// Apart from that a Socket is an ordinary net.Conn, whose calls block and do not depend on the loop. So whatever may
// have to wait, such as a large frame that needs memory, stays on the connection's goroutine.
// See journal/3301-the-loop-serves-its-sockets.md.
package poller

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// These IDs are not those of sockets.
const (
	wakeID int32 = -1 - iota
	loopID
	clientsID
	callersID
)

// The states of the loop.
const (
	running  int32 = iota
	woken          // Its next Wait must return at once.
	parked         // As a goroutine.
	sleeping       // As a thread.
)

// A Poller belongs to one event loop. Only that may call Wait, ReadPeers, HoldClients and ReleaseClients.
type Poller struct {
	loop    epoll // The sockets that are lent, and wakeFD.
	clients epoll // Clients' sockets.
	callers epoll // Callers' sockets.
	wakeFD  int

	// A goroutine serves background, through Go's own poller. It has the sockets on which a call is blocked, the clients
	// unless they are held, the callers except in a pause, and the loop while that is parked.
	background     epoll
	backgroundFile *os.File
	serving        sync.WaitGroup

	state   atomic.Int32
	unpark  chan struct{}
	pending atomic.Int32 // See AddPending.
	held    atomic.Bool
	awaited atomic.Bool // The loop is to be woken when nothing is pending.

	moderator      moderator
	servingCallers sync.Mutex // It guards the next three.
	pauseTimer     *time.Timer
	callerEvents   [128]unix.EpollEvent
	closed         bool

	duplicating sync.Mutex // So that a crowd of new connections needs only one more descriptor.

	mu      sync.Mutex
	sockets map[int32]*descriptor
	lastID  int32

	// These belong to the loop.
	timer                    *time.Timer
	released                 []*descriptor
	readable                 []unix.EpollEvent
	peerEvents, clientEvents [128]unix.EpollEvent
}

// New returns a Poller, which must be closed.
func New() (*Poller, error) {
	var opened []int
	var failure error
	open := func(fd int, err error) int {
		if failure = errors.Join(failure, err); err == nil {
			opened = append(opened, fd)
		}
		return fd
	}
	newEpoll := func() epoll { return epoll(open(unix.EpollCreate1(unix.EPOLL_CLOEXEC))) }
	p := &Poller{
		loop: newEpoll(), clients: newEpoll(), callers: newEpoll(), background: newEpoll(),
		wakeFD: open(unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)),
		unpark: make(chan struct{}, 1), sockets: map[int32]*descriptor{}, timer: time.NewTimer(0),
	}
	failure = errors.Join(failure,
		p.loop.control(unix.EPOLL_CTL_ADD, p.wakeFD, unix.EPOLLIN|unix.EPOLLET, wakeID),
		p.background.control(unix.EPOLL_CTL_ADD, int(p.loop), 0, loopID),
		p.background.control(unix.EPOLL_CTL_ADD, int(p.clients), unix.EPOLLIN, clientsID),
		p.background.control(unix.EPOLL_CTL_ADD, int(p.callers), 0, callersID),
		unix.SetNonblock(int(p.background), true))
	if failure != nil {
		for _, fd := range opened {
			unix.Close(fd)
		}
		return nil, os.NewSyscallError("epoll", failure)
	}
	p.backgroundFile = os.NewFile(uintptr(p.background), "epoll")
	p.serving.Go(p.serveBackground)
	p.servingCallers.Lock()
	defer p.servingCallers.Unlock()
	p.pauseTimer = time.AfterFunc(0, p.serveCallers)
	return p, nil
}

// Close may be called once the loop has ended, and every Socket that it adopted is closed.
func (p *Poller) Close() {
	p.servingCallers.Lock()
	p.closed = true
	p.servingCallers.Unlock()
	p.backgroundFile.Close()
	p.serving.Wait()
	for _, fd := range []int{int(p.loop), int(p.clients), int(p.callers), p.wakeFD} {
		unix.Close(fd)
	}
}

func (p *Poller) serveBackground() {
	var events, clientEvents [128]unix.EpollEvent
	raw, _ := p.backgroundFile.SyscallConn() // It fails only for a nil file.
	raw.Read(func(uintptr) (done bool) {
		for ready := p.background.ready(events[:]); len(ready) > 0; ready = p.background.ready(events[:]) {
			for _, event := range ready {
				if event.Fd == loopID {
					signal(p.unpark)
				} else if event.Fd == clientsID {
					p.wakeReaders(p.clients, clientEvents[:], false)
				} else if event.Fd == callersID {
					p.serveCallers()
				} else if d := p.find(event); d != nil {
					signal(d.reads.ready)
					signal(d.writes.ready)
				}
			}
		}
		return false
	})
}

// find returns the socket of an event, or nil if that has been closed.
func (p *Poller) find(event unix.EpollEvent) *descriptor {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.sockets[event.Fd]
}

// Wake makes the present or the next Wait return. Any goroutine may call it.
func (p *Poller) Wake() {
	switch p.state.Swap(woken) {
	case parked:
		signal(p.unpark)
	case sleeping:
		transfer(unix.SYS_WRITE, p.wakeFD, eventfdOne)
	}
}

// Wait returns when a lent socket can be read, when Wake has been called, or after timeout.
//
// With keepThread, the loop sleeps in the kernel and keeps its share of GOMAXPROCS meanwhile. That is much the cheaper
// way to sleep briefly, but the process must have a share to spare.
func (p *Poller) Wait(timeout time.Duration, keepThread bool) {
	switch {
	case timeout <= 0:
	case keepThread && p.state.CompareAndSwap(running, sleeping):
		for end := time.Now().Add(timeout); timeout > 0 && p.loop.sleep(unix.NsecToTimespec(int64(timeout))); {
			timeout = time.Until(end)
		}
	case p.state.CompareAndSwap(running, parked):
		p.background.control(unix.EPOLL_CTL_MOD, int(p.loop), unix.EPOLLIN|unix.EPOLLONESHOT, loopID)
		p.timer.Reset(timeout)
		select {
		case <-p.unpark:
		case <-p.timer.C:
		}
	}
	p.state.Store(running)
	p.readable = p.loop.ready(p.peerEvents[:])
}

// Block is Wait for a loop that is locked to its thread. The kernel wakes that thread itself, with no other in between.
func (p *Poller) Block(timeout time.Duration) {
	if timeout > 0 && p.state.CompareAndSwap(running, sleeping) {
		limit := unix.NsecToTimespec(int64(timeout))
		unix.Ppoll([]unix.PollFd{{Fd: int32(p.loop), Events: unix.POLLIN}}, &limit, nil) // After a signal, the turn is only early.
	}
	p.Wait(0, false)
}

// ReadPeers reads the lent sockets that the last Wait found readable.
func (p *Poller) ReadPeers() {
	for _, event := range p.readable {
		if d := p.find(event); d != nil {
			d.readOnLoop()
		}
	}
}

// HoldClients says whether what clients send is to stay in their sockets until ReleaseClients.
func (p *Poller) HoldClients(hold bool) {
	if p.held.Swap(hold) == hold {
		return
	}
	var events uint32
	if !hold {
		events = unix.EPOLLIN
	}
	p.background.control(unix.EPOLL_CTL_MOD, int(p.clients), events, clientsID)
}

// ReleaseClients lets clients' goroutines read what has arrived. Each is pending until it waits for more, or until the
// next call, since it may be waiting for its client to read. The loop is woken when nothing is pending any longer.
func (p *Poller) ReleaseClients() {
	p.pending.Add(1) // Or the first reader could finish before the second is counted.
	p.awaited.Store(true)
	for _, d := range p.released {
		d.mu.Lock()
		d.endPending()
		d.mu.Unlock()
	}
	clear(p.released)
	p.released = p.released[:0]
	p.wakeReaders(p.clients, p.clientEvents[:], true)
	if p.pending.Add(-1) == 0 {
		p.awaited.Store(false)
	}
}

func (p *Poller) wakeReaders(set epoll, room []unix.EpollEvent, released bool) (any bool) {
	p.mu.Lock()
	most := len(p.sockets) // Clients that keep sending must not keep the caller here.
	p.mu.Unlock()
	for ready := room; len(ready) == len(room) && most >= 0; most -= len(room) {
		ready = set.ready(room)
		any = any || len(ready) > 0
		for _, event := range ready {
			if d := p.find(event); d != nil {
				d.wakeReader(event.Events, released)
				if released {
					p.released = append(p.released, d)
				}
			}
		}
	}
	return any
}

// AddPending counts goroutines that are about to give requests to the loop. Any goroutine may call it.
func (p *Poller) AddPending(n int32) {
	if p.pending.Add(n) == 0 && p.awaited.Swap(false) {
		p.Wake()
	}
}

// HasPending reports whether there are any such goroutines.
func (p *Poller) HasPending() bool { return p.pending.Load() > 0 }
