package transport

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

const (
	// maxQueued bounds the bytes that wait for one peer. At the bound they are
	// dropped with the connection, and Raft sends again what still matters.
	maxQueued = 64 << 20

	// leastQueued may wait for a peer even while the node is at Config.MaxQueued. So slow peers cannot cost the
	// others their connections, whose queues are empty most of the time.
	leastQueued = 1 << 20

	dialTimeout = 2 * time.Second
	redialAfter = 250 * time.Millisecond // Or as soon as the peer dials us.

	// ackTimeout ends a connection whose bytes go unacknowledged. Left alone,
	// TCP backs off for minutes, and would outlast the cut that it waits for.
	ackTimeout = 3 * time.Second
)

// Dial is the wire.DialFunc for connections between nodes.
func Dial(ctx context.Context, addr string) (net.Conn, error) {
	dialer := net.Dialer{ControlContext: func(ctx context.Context, network, addr string, raw syscall.RawConn) error {
		raw.Control(func(fd uintptr) {
			unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(ackTimeout.Milliseconds()))
		})
		return wire.Prepare(ctx, network, addr, raw)
	}}
	return dialer.DialContext(ctx, "tcp", addr)
}

// A link sends to one peer.
type link struct {
	mesh      *Mesh
	to        cell.NodeID
	filled    chan struct{}
	reachable chan struct{}

	mu     sync.Mutex
	queue  net.Buffers
	queued int
	hangUp context.CancelFunc // Of the present conversation.
	target cell.Process       // That it goes to. Its Boot is only what was expected until the peer has said.
	open   bool               // The peer has accepted it.

	enqueuedAt time.Time // Of the latest frame.
	sender     *outbound // Nil unless a conversation is running.
}

func newLink(m *Mesh, to cell.NodeID) *link {
	return &link{mesh: m, to: to, filled: make(chan struct{}, 1), reachable: make(chan struct{}, 1), hangUp: func() {}}
}

// enqueue adds a frame. If that passes a bound, the frames before it are dropped, together with the connection.
func (l *link) enqueue(frame []byte) {
	l.mu.Lock()
	total := l.mesh.queued.Add(int64(len(frame)))
	limit := l.mesh.config.MaxQueued
	nodeIsFull := limit != 0 && total > limit
	if l.queued+len(frame) > maxQueued || nodeIsFull && l.queued > leastQueued {
		l.hangUp()
		l.mesh.queued.Add(-int64(l.queued))
		l.queue = nil
		l.queued = 0
	}
	l.queue = append(l.queue, frame)
	l.queued += len(frame)
	l.enqueuedAt = time.Now()
	sender := l.sender
	l.mu.Unlock()
	if sender == nil || !sender.tryWrite() {
		signal(l.filled)
	}
}

func (l *link) setSender(o *outbound) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sender = o
}

// size returns the bytes in the queue.
func (l *link) size() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.queued
}

// follow ends the present connection if it goes to a predecessor of p. A dial of p's own address is left to finish.
func (l *link) follow(p cell.Process) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.target.Boot < p.Boot && (l.open || l.target.Addr != p.Addr) {
		l.hangUp()
		signal(l.reachable)
	}
}

// idleFor returns the time since the latest frame.
func (l *link) idleFor() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Since(l.enqueuedAt)
}

// take empties the queue. Its bytes count toward the node's bound until the caller subtracts them.
func (l *link) take() (frames net.Buffers, size int64) { return l.takeUpTo(math.MaxInt) }

// takeUpTo is take, but stops once it has limit bytes.
func (l *link) takeUpTo(limit int) (net.Buffers, int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	frames, size := prefix(l.queue, limit)
	l.queued -= size
	if len(frames) == len(l.queue) {
		l.queue = nil
		return frames, int64(size)
	}
	taken := slices.Clone(frames)
	clear(frames)
	l.queue = l.queue[len(frames):]
	return taken, int64(size)
}

// run dials whenever there is something to send.
func (l *link) run() {
	for ctx := l.mesh.ctx; ctx.Err() == nil; {
		select {
		case <-ctx.Done():
			return
		case <-l.filled:
		}
		err := l.converse()
		l.mesh.config.Logger.Debug("cannot send to a peer", "node", l.to, "error", err)
		_, dropped := l.take()
		l.mesh.queued.Add(-dropped)
		select {
		case <-ctx.Done():
		case <-l.reachable:
		case <-time.After(redialAfter):
		}
	}
}

// converse sends in one conversation until it fails.
func (l *link) converse() error {
	ctx, end := context.WithCancelCause(l.mesh.ctx)
	defer end(nil)
	target := l.mesh.processOf(l.to)
	l.mu.Lock()
	l.hangUp = func() { end(nil) }
	l.target = target
	l.open = false
	l.mu.Unlock()

	hello := l.mesh.config.Hello
	hello.Purpose = wire.ForPeer
	hello.To = uint32(l.to)
	hello.Conversation = rand.Uint64()
	began := time.Now()
	conn, reached, err := l.connect(ctx, target.Addr, hello)
	if err != nil {
		return err
	}
	l.mu.Lock()
	l.target.Boot = reached
	l.open = true
	l.mu.Unlock()
	known := l.mesh.processes() // From here on, follow sees to any later process.
	if known.Superseded(l.to, reached) {
		conn.Close()
		return errSuperseded
	}

	hello.Spare = true
	dialSpare := func(ctx context.Context) (net.Conn, error) {
		spare, _, err := l.connect(ctx, target.Addr, hello) // Only the process that has the conversation accepts it.
		return spare, err
	}
	conversation := &outbound{link: l, ctx: ctx, end: end, dial: dialSpare, changed: make(chan struct{}, 1)}
	return conversation.run(conn, time.Since(began), wire.JSONFrame(wire.KindProcesses, known))
}

func (l *link) connect(ctx context.Context, addr string, hello wire.Hello) (_ net.Conn, reached cell.Boot, _ error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, boot, err := wire.ConnectStamped(ctx, l.mesh.config.Dial, addr, hello)
	if r, ok := errors.AsType[*wire.Rejection](err); ok && r.Code == wire.RejectSuperseded {
		l.mesh.note(cell.Processes{cell.NodeID(hello.From): {Boot: cell.Boot(r.Boot), Addr: r.Addr}})
	}
	return conn, cell.Boot(boot), err
}
