package transport

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/replication/message"
)

// maxInboundConns bounds the connections of one conversation. It is above what a sender uses, because a connection that the
// sender's kernel has given up stays open at this end for a while.
const maxInboundConns = 64

// An inbound is the receiving end of a conversation. Each of its connections is read by a goroutine of its own. See
// outbound.go for the protocol.
type inbound struct {
	from         cell.NodeID
	process      cell.Process // As its hello gave it.
	conversation uint64
	done         chan struct{} // Closed once nothing more can be delivered, and Config.Lost has been called.

	superseded atomic.Bool // Frames that have arrived already must be dropped too.

	// Turn holds a token while a goroutine delivers a frame, which may take long. It guards the three fields below.
	turn    chan struct{}
	next    uint64          // The number of the next frame to deliver.
	ahead   assembly        // Of that frame and later ones.
	unsaved <-chan struct{} // From Config.Saved. Nil once it has been seen closed.

	mu    sync.Mutex
	conns []net.Conn // Those that are being read.
	ended bool       // No more may join.
}

// An inConn is one connection of an inbound.
type inConn struct {
	conn        net.Conn
	reader      *bufio.Reader
	arrivals    *progressReader
	next        uint64 // The number of its next frame. It is never above the inbound's.
	used        bool   // A frame has arrived on it.
	isSlowSpare bool   // It is a spare, and its timeouts have not been shortened.

	lend   Lender      // Nil if only its goroutine reads it.
	onLoop bool        // The event loop is reading it.
	unsent net.Buffers // What the loop could not write.
}

var errGoodbye = errors.New("the sender no longer needs this connection")

// Serve reads a peer's connection, whose hello has been checked, until it ends. Lend may be nil.
func (m *Mesh) Serve(conn net.Conn, reader *bufio.Reader, hello wire.Hello, lend Lender) {
	c := &inConn{conn: conn, reader: reader, lend: lend, isSlowSpare: hello.Spare}
	from := cell.NodeID(hello.From)
	process := cell.Process{Boot: cell.Boot(hello.Boot), Addr: hello.Addr}
	if hello.Spare {
		m.mu.Lock()
		in := m.inbound[from]
		m.mu.Unlock()
		hasPlace := m.inboundSpares.TryAcquire(1)
		if hasPlace {
			defer m.inboundSpares.Release(1)
		}
		current := in != nil && in.process == process && in.conversation == hello.Conversation
		if !hasPlace || !current || !in.join(conn) {
			wire.Reject(conn, wire.RejectNotReady, "the conversation has ended, or there are too many spare connections")
			return
		}
		m.read(in, c, wire.WelcomeStamped(conn, m.config.Hello.Boot))
		return
	}

	in := &inbound{
		from: from, process: process, conversation: hello.Conversation, conns: []net.Conn{conn},
		done: make(chan struct{}), turn: make(chan struct{}, 1),
	}
	in.turn <- struct{}{} // No spare connection may deliver before the wait for the disk.
	if !m.succeed(from, in) {
		later := m.processOf(from)
		wire.Rejection{Code: wire.RejectSuperseded, Message: errSuperseded.Error(), Boot: int64(later.Boot), Addr: later.Addr}.Send(conn)
		return
	}
	err := wire.WelcomeStamped(conn, m.config.Hello.Boot)
	m.awaitSaved(from, in)
	<-in.turn
	c.reader = bufio.NewReaderSize(reader, wire.SmallFrameBuffer) // Spare connections are too many for such a buffer.
	m.read(in, c, err)
}

// read delivers a connection's frames, unless its welcome has failed with err. The last of a conversation's connections to
// end reports the end of the conversation.
func (m *Mesh) read(in *inbound, c *inConn, err error) {
	conn := c.conn
	c.arrivals = &progressReader{reader: c.reader, progress: func() { m.noteProgress(in, c) }}
	for err == nil {
		if err = m.readFrame(in, c); err == nil && c.lend != nil {
			err = m.readOnLoop(in, c)
		}
	}
	conn.Close()
	m.config.Logger.Debug("a peer's connection ended", "node", in.from, "error", err)
	if c.used && endsConversation(err) {
		in.close()
	}
	if !in.leave(conn) {
		return
	}
	m.config.Lost(in.from)
	close(in.done)

	m.mu.Lock()
	defer m.mu.Unlock()
	if m.inbound[in.from] == in {
		delete(m.inbound, in.from)
	}
}

// endsConversation reports whether the error of one connection ends the others. A process that dies closes them all, and on a
// lossy link the last of those closes can be late. But packet loss alone can reset a connection, or make it slow.
func endsConversation(err error) bool {
	for _, local := range []error{errGoodbye, wire.ErrSlowFrame, syscall.ECONNRESET, syscall.ETIMEDOUT, syscall.EPIPE} {
		if errors.Is(err, local) {
			return false
		}
	}
	return true
}

func (in *inbound) join(conn net.Conn) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.ended || len(in.conns) >= maxInboundConns {
		return false
	}
	in.conns = append(in.conns, conn)
	return true
}

// leave reports whether conn was the conversation's last.
func (in *inbound) leave(conn net.Conn) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.conns = slices.DeleteFunc(in.conns, func(other net.Conn) bool { return other == conn })
	in.ended = in.ended || len(in.conns) == 0
	return len(in.conns) == 0
}

// refuseJoins returns the connections that the conversation has.
func (in *inbound) refuseJoins() []net.Conn {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.ended = true
	return slices.Clone(in.conns)
}

func (in *inbound) close() {
	for _, conn := range in.refuseJoins() {
		conn.Close()
	}
}

// supersede ends the conversation without blocking, as closing a connection can under TLS.
func (in *inbound) supersede() {
	in.superseded.Store(true)
	for _, conn := range in.refuseJoins() {
		conn.SetReadDeadline(time.Now())
	}
}

func (m *Mesh) readFrame(in *inbound, c *inConn) error {
	c.arrivals.startFrame()
	kind, body, reservation, err := m.frames.ReadFrame(m.ctx, c.conn, c.arrivals)
	if err != nil {
		return err
	}
	if isNumbered(kind) || kind == wire.KindPart {
		in.turn <- struct{}{}
		defer func() { <-in.turn }()
	}
	return m.handleFrame(in, c, kind, body, reservation)
}

func isNumbered(kind wire.Kind) bool { return kind == wire.KindPeer || kind == wire.KindProcesses }

// noteProgress tells the node that a frame is still arriving.
func (m *Mesh) noteProgress(in *inbound, c *inConn) {
	if !in.superseded.Load() {
		m.handOver(in, c, nil, wire.Reservation{})
	}
}

func (m *Mesh) handOver(in *inbound, c *inConn, messages []message.Message, reservation wire.Reservation) {
	if c.onLoop {
		m.config.DeliverOnLoop(in.from, messages)
	} else {
		m.config.Deliver(in.from, messages, reservation)
	}
}

// handleFrame needs the conversation's turn if the frame is numbered, or a part.
func (m *Mesh) handleFrame(in *inbound, c *inConn, kind wire.Kind, body []byte, reservation wire.Reservation) error {
	c.used = true
	if isNumbered(kind) {
		return m.deliverOnce(in, c, kind, body, reservation)
	}
	reservation.Release()
	switch {
	case kind == wire.KindPing:
		return c.returnPing()
	case kind == wire.KindPart:
		return m.takePart(in, c, body)
	case kind == wire.KindSkip && len(body) == 8:
		c.next = binary.BigEndian.Uint64(body)
		return nil
	case kind == wire.KindGoodbye:
		return errGoodbye
	}
	return wire.ErrMalformed
}

// deliverOnce delivers c's next frame, unless another connection has.
func (m *Mesh) deliverOnce(in *inbound, c *inConn, kind wire.Kind, body []byte, reservation wire.Reservation) error {
	number := c.next
	c.next++
	if number != in.next {
		reservation.Release()
		if number > in.next {
			return wire.ErrMalformed
		}
		return nil
	}
	if err := m.deliver(in, c, kind, body, reservation); err != nil {
		return err
	}
	return m.deliverAssembled(in, c)
}

// takePart delivers the frames that were waiting for a part.
func (m *Mesh) takePart(in *inbound, c *inConn, body []byte) error {
	if c.isSlowSpare {
		c.isSlowSpare = false
		shortenTimeouts(c.conn) // For the pings that it returns.
	}
	p, ok := parsePart(body)
	if !ok || p.number >= in.next && !in.ahead.add(p) {
		return wire.ErrMalformed
	}
	first := in.next
	err := m.deliverAssembled(in, c)
	if err == nil && in.next == first {
		m.noteProgress(in, c)
	}
	return err
}

// deliverAssembled delivers the next frames, for as long as all their parts have arrived.
func (m *Mesh) deliverAssembled(in *inbound, c *inConn) error {
	for {
		kind, body, ok := in.ahead.whole(in.next)
		if !ok {
			return nil
		}
		if !isNumbered(kind) || len(body) > wire.MaxFrameSize {
			return wire.ErrMalformed
		}
		reservation, err := m.reserve(c, len(body))
		if err == nil {
			err = m.deliver(in, c, kind, body, reservation)
		}
		if err != nil {
			return err
		}
	}
}

// reserve gets the memory for an assembled frame. The wait is bounded, because a frame that has memory may be waiting
// for this conversation's turn. The event loop needs none, since it handles a frame at once.
func (m *Mesh) reserve(c *inConn, size int) (wire.Reservation, error) {
	if c.onLoop {
		return wire.Reservation{}, nil
	}
	ctx, cancel := context.WithTimeout(m.ctx, ackTimeout)
	defer cancel()
	return m.frames.Reserve(ctx, size)
}

// deliver delivers the conversation's next frame.
func (m *Mesh) deliver(in *inbound, c *inConn, kind wire.Kind, body []byte, reservation wire.Reservation) error {
	err := m.decode(in, c, kind, body, reservation)
	if err == nil {
		in.ahead.drop(in.next)
		in.next++
	}
	return err
}

func (m *Mesh) decode(in *inbound, c *inConn, kind wire.Kind, body []byte, reservation wire.Reservation) error {
	if in.superseded.Load() {
		reservation.Release()
		return errSuperseded
	}
	if kind == wire.KindProcesses {
		defer reservation.Release()
		var theirs cell.Processes
		if json.Unmarshal(body, &theirs) != nil {
			return wire.ErrMalformed
		}
		m.note(theirs)
		return nil
	}
	messages, err := message.Parse(body)
	if err != nil {
		reservation.Release()
		return wire.ErrMalformed
	}
	if !in.isSaved() {
		messages = slices.DeleteFunc(messages, isQuestion) // They are repeated until they are answered.
	}
	m.handOver(in, c, messages, reservation)
	return nil
}
