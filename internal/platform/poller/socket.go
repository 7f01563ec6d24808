package poller

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cellstone/cellstone/internal/platform/wire"
)

// A Socket is a TCP connection that a Poller can adopt, once it is known who is at the other end. Until then Go serves it.
type Socket struct {
	tcp      *net.TCPConn
	adopting sync.Mutex // It keeps Close from missing the new descriptor.
	adopted  atomic.Pointer[descriptor]
}

// A stream is the part of a net.Conn that changes hands at adoption.
type stream interface {
	Read([]byte) (int, error)
	Write([]byte) (int, error)
	Close() error
	CloseWrite() error
	syscall.Conn
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

// NewSocket takes over conn.
func NewSocket(conn *net.TCPConn) *Socket { return &Socket{tcp: conn} }

func (s *Socket) stream() stream {
	if d := s.adopted.Load(); d != nil {
		return d
	}
	return s.tcp
}

func (s *Socket) Read(b []byte) (int, error)         { return s.stream().Read(b) }
func (s *Socket) Write(b []byte) (int, error)        { return s.stream().Write(b) }
func (s *Socket) SetReadDeadline(t time.Time) error  { return s.stream().SetReadDeadline(t) }
func (s *Socket) SetWriteDeadline(t time.Time) error { return s.stream().SetWriteDeadline(t) }
func (s *Socket) LocalAddr() net.Addr                { return s.tcp.LocalAddr() }
func (s *Socket) RemoteAddr() net.Addr               { return s.tcp.RemoteAddr() }

func (s *Socket) SetDeadline(t time.Time) error {
	return errors.Join(s.SetReadDeadline(t), s.SetWriteDeadline(t))
}

func (s *Socket) Close() error {
	s.adopting.Lock()
	defer s.adopting.Unlock()
	return s.stream().Close()
}

// CloseWrite is that of a net.TCPConn.
func (s *Socket) CloseWrite() error { return s.stream().CloseWrite() }

// SyscallConn implements syscall.Conn. After adoption, only Control works.
func (s *Socket) SyscallConn() (syscall.RawConn, error) { return s.stream().SyscallConn() }

// TryWrite is for wire.TryWrite.
func (s *Socket) TryWrite(b []byte) int {
	if d := s.adopted.Load(); d != nil {
		n, _ := d.transfer(unix.SYS_WRITE, b)
		return n
	}
	return wire.TryWrite(s.tcp, b)
}

// PauseWhenEmpty has the next read that must wait for input wait at least so long, and so find more. Only the goroutine that
// reads may call it. The socket must have been adopted as a client's.
func (s *Socket) PauseWhenEmpty(d time.Duration) { s.adopted.Load().pause = d }

// AdoptPeer makes a socket one that can be lent to the loop. No call but Close may be under way, and deadlines are cleared.
func (p *Poller) AdoptPeer(s *Socket) error { return p.adopt(s, nil) }

// AdoptClient makes a socket one that HoldClients applies to. It is otherwise like AdoptPeer.
func (p *Poller) AdoptClient(s *Socket) error { return p.adopt(s, &p.clients) }

// AdoptCaller makes a socket one whose input may wait a little for that of others. It is otherwise like AdoptPeer.
func (p *Poller) AdoptCaller(s *Socket) error { return p.adopt(s, &p.callers) }

// adopt duplicates the descriptor and closes the original, which is the only way to take it out of Go's poller.
func (p *Poller) adopt(s *Socket, announcer *epoll) error {
	s.adopting.Lock()
	defer s.adopting.Unlock()
	raw, err := s.tcp.SyscallConn()
	if err != nil {
		return err
	}
	d := newDescriptor(p, announcer != nil)
	p.duplicating.Lock()
	closed := raw.Control(func(fd uintptr) { d.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	s.tcp.Close()
	p.duplicating.Unlock()
	if err = errors.Join(closed, err); err != nil {
		return err
	}
	p.register(d)
	s.adopted.Store(d)
	if d.isClient {
		return d.control(*announcer, unix.EPOLL_CTL_ADD, unix.EPOLLIN|unix.EPOLLRDHUP|unix.EPOLLET)
	}
	return nil
}

func (p *Poller) register(d *descriptor) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for taken := true; taken; _, taken = p.sockets[p.lastID] {
		p.lastID = max(p.lastID+1, 0) // It wraps around.
	}
	d.id = p.lastID
	p.sockets[d.id] = d
}

func (p *Poller) forget(d *descriptor) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.sockets, d.id)
}
