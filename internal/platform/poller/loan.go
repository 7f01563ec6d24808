package poller

import (
	"bufio"
	"sync"

	"golang.org/x/sys/unix"
)

// maxLentInput is about the most that the loop reads from one socket in an iteration.
const maxLentInput = 256 << 10

// ErrWouldBlock is what a lent socket returns in place of waiting. It is a temporary net.Error, so a TLS connection
// above the socket survives it.
var ErrWouldBlock error = unix.EAGAIN

// A loan is the state of a socket that the loop reads.
type loan struct {
	active bool // Reads do not wait.

	mu   sync.Mutex // The loop holds it while it reads.
	read func() (keep bool)
}

// Lend has the loop call read whenever input arrives. It returns when read returns false, when the socket is closed or
// its read deadline passes, and sometimes for no reason. It returns at once if reader, which reads s, has input already.
//
// Read must not block. It must go on until it gets ErrWouldBlock or returns false, because it is not called again for
// input that is in a buffer. The socket must have been adopted as a peer's.
func (s *Socket) Lend(reader *bufio.Reader, read func() (keep bool)) error {
	d := s.adopted.Load()
	d.loan.active = true
	defer func() { d.loan.active = false }()
	if _, err := reader.Peek(1); err != ErrWouldBlock {
		return err
	}
	d.loan.mu.Lock()
	defer d.loan.mu.Unlock()
	if err := d.control(d.poller.loop, unix.EPOLL_CTL_ADD, unix.EPOLLIN); err != nil {
		return err
	}
	d.loan.read = read
	d.loan.mu.Unlock()
	d.wait(&d.reads, 0)
	d.loan.mu.Lock()
	d.endLoan()
	return nil
}

// endLoan needs d.loan.mu.
func (d *descriptor) endLoan() {
	if d.loan.read != nil {
		d.loan.read = nil
		d.control(d.poller.loop, unix.EPOLL_CTL_DEL, 0)
	}
}

func (d *descriptor) readOnLoop() {
	d.loan.mu.Lock()
	defer d.loan.mu.Unlock()
	if d.loan.read == nil {
		return
	}
	if d.emptied, d.burst = false, 0; !d.loan.read() {
		d.endLoan()
		signal(d.reads.ready)
	}
}

func (d *descriptor) readLent(b []byte) (int, error) {
	if d.emptied || d.burst >= maxLentInput {
		return 0, ErrWouldBlock // If more is there, the loop's next Wait returns at once.
	}
	return d.readOnce(b)
}
