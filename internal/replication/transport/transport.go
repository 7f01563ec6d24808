// Package transport carries frames between the nodes of a cell.
//
// Each node dials the peers that it sends to, and reads the connections that
// they dial. Sending never blocks. Frames go in a conversation, which is usually one
// connection, and has more while the link loses packets; see outbound.go. Frames from
// one node are delivered in order, and once; if any are lost, that shows as the end of
// a conversation, and nothing from an older conversation is delivered after a newer one has begun.
// Nothing is delivered from a process once a later one of its node is known; see cell.Processes.
package transport

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/replication/message"
)

// framePartTime is how long a peer may take over a sixteenth of a large frame while other peers' frames wait for memory.
// Their heartbeats and votes wait behind those frames, so it is shorter than any default heartbeat timeout.
const framePartTime = 50 * time.Millisecond

// maxInboundSpares keeps spare connections from taking the places of many clients, however large Config.MaxSpares is.
const maxInboundSpares = 256

// Config is what a Mesh is made from.
type Config struct {
	Hello  wire.Hello // With this node's identity.
	Dial   wire.DialFunc
	Logger *slog.Logger

	// Processes is what the node knew before the Mesh began. Learned, if set, is told of each later process, this
	// node's own successor included. It must not block or call the Mesh.
	Processes cell.Processes
	Learned   func(cell.NodeID, cell.Process)

	// Saved, if set, returns a channel that is closed once the node's disk has a process that it has learned of.
	// Until then, the questions by which that process rejoins are dropped; see cell.Processes.
	Saved func(cell.NodeID, cell.Boot) <-chan struct{}

	// MaxQueued bounds the bytes that wait for all peers together; see link.enqueue. Zero for no such bound.
	MaxQueued int64

	// MaxArriving bounds the large frames from all peers together, from the header of each until its reservation is
	// released; see wire.FrameMemory.
	MaxArriving int64

	// MaxSpares bounds the spare connections to all peers together, and likewise those from them. Each takes a file
	// descriptor, and a node that has none left for its log must stop. Zero means maxInboundSpares.
	MaxSpares int

	// Both are called on a goroutine that reads the peer, and may block it. Deliver must see to it that the
	// reservation is released once the messages have been handled. While a large frame is arriving, it is also called
	// with no messages.
	Deliver func(from cell.NodeID, messages []message.Message, reservation wire.Reservation)
	Lost    func(from cell.NodeID)

	// DeliverOnLoop takes the place of Deliver while a connection is lent to the event loop. It must handle the messages
	// after all those that Deliver has been given.
	DeliverOnLoop func(from cell.NodeID, messages []message.Message)

	// Stalled, if set, is told of each long round trip that one connection has had while another carried its frames.
	// Heartbeats do not show such a stall. It may block.
	Stalled func(to cell.NodeID, roundTrip time.Duration)
}

// A Mesh is one node's connections to its peers. It is safe for concurrent use.
type Mesh struct {
	config Config
	ctx    context.Context
	links  sync.WaitGroup
	queued atomic.Int64 // The sum of its links' queued and writing bytes.
	frames *wire.FrameMemory

	// The places for spare connections; see Config.MaxSpares. A dial that is under way takes one too.
	inboundSpares, outboundSpares *semaphore.Weighted

	// doubtfulDials paces the spares that are dialed with no evidence of loss. On a busy host every peer is late at once, and
	// the handshakes would make them later.
	doubtfulDials *rate.Limiter

	// Tests replace these.
	maySendParts func() bool
	tcpStateOf   func(net.Conn) tcpState

	mu       sync.Mutex
	latest   cell.Processes
	outbound map[cell.NodeID]*link
	inbound  map[cell.NodeID]*inbound
	boots    map[cell.NodeID]cell.Boot // Of the process that last connected from each node.
}

var errSuperseded = errors.New("a later process has replaced this one")

// New returns a Mesh that sends until ctx ends.
func New(ctx context.Context, config Config) *Mesh {
	spares := int64(cmp.Or(config.MaxSpares, maxInboundSpares))
	m := &Mesh{
		config: config, ctx: ctx, frames: wire.NewFrameMemory(config.MaxArriving, framePartTime),
		latest: cell.Processes{}, outbound: map[cell.NodeID]*link{}, inbound: map[cell.NodeID]*inbound{},
		boots: map[cell.NodeID]cell.Boot{},

		inboundSpares: semaphore.NewWeighted(min(spares, maxInboundSpares)), outboundSpares: semaphore.NewWeighted(spares),
		doubtfulDials: rate.NewLimiter(1, 2*usualPolicy.dialsAtOnce),
		maySendParts:  func() bool { return release.IsActive(release.Protocol15) },
		tcpStateOf:    tcpStateOf,
	}
	maps.Copy(m.latest, config.Processes)
	return m
}

// Wait returns once the Mesh's context has ended and it has hung up. Send must
// not be called meanwhile.
func (m *Mesh) Wait() { m.links.Wait() }

// SetAddresses says where nodes listen.
func (m *Mesh) SetAddresses(nodes []cell.Node) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, node := range nodes {
		m.noteLocked(node.ID, node.Process())
	}
}

func (m *Mesh) note(processes cell.Processes) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for node, p := range processes {
		m.noteLocked(node, p)
	}
}

// noteLocked records a process, and ends the connections to and from its predecessors. Nothing else would end them if
// such a process hangs, and its replacement, which has no replicas and so dials nobody, would never be sent any.
func (m *Mesh) noteLocked(node cell.NodeID, p cell.Process) {
	if !m.latest.Note(node, p) {
		return
	}
	if in := m.inbound[node]; in != nil && in.process.Boot < p.Boot {
		in.supersede()
	}
	if l := m.outbound[node]; l != nil {
		l.follow(p)
	}
	if m.config.Learned != nil {
		m.config.Learned(node, p)
	}
}

func (m *Mesh) processes() cell.Processes {
	m.mu.Lock()
	defer m.mu.Unlock()
	return maps.Clone(m.latest)
}

// processOf returns the process to dial. An open connection from it is a fresher source for its address than any map.
func (m *Mesh) processOf(node cell.NodeID) cell.Process {
	m.mu.Lock()
	defer m.mu.Unlock()
	if in := m.inbound[node]; in != nil && !in.superseded.Load() {
		return in.process
	}
	return m.latest[node]
}

// BootOf returns the run of a node that last connected to this process, or zero if none has.
func (m *Mesh) BootOf(node cell.NodeID) cell.Boot {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.boots[node]
}

// Send writes a frame if that takes no waiting, and otherwise queues it.
func (m *Mesh) Send(to cell.NodeID, frame []byte) {
	m.mu.Lock()
	l := m.outbound[to]
	if l == nil {
		l = newLink(m, to)
		m.outbound[to] = l
		m.links.Go(l.run)
	}
	m.mu.Unlock()
	l.enqueue(frame)
}

// KeepAlive sends an empty frame to each peer that has had no frame for idle. It leaves out peers that have had none for
// a second, because those expect none.
func (m *Mesh) KeepAlive(idle time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, l := range m.outbound {
		if quiet := l.idleFor(); quiet >= idle && quiet < time.Second {
			l.enqueue(wire.SealFrame(wire.StartFrame(nil, wire.KindPeer)))
		}
	}
}

// saveWait is how long a connection's frames wait for the disk. It covers an ordinary sync, so that no question has to
// be repeated, and it is short so that a slow or hung disk does not make a node deaf.
const saveWait = 50 * time.Millisecond

func (m *Mesh) awaitSaved(from cell.NodeID, in *inbound) {
	if m.config.Saved == nil {
		return
	}
	in.unsaved = m.config.Saved(from, in.process.Boot)
	select {
	case <-in.unsaved:
	case <-time.After(saveWait):
	}
}

// isSaved reports whether the node would remember the process at the other end after a power cut.
func (in *inbound) isSaved() bool {
	select {
	case <-in.unsaved:
		in.unsaved = nil
	default:
	}
	return in.unsaved == nil
}

func isQuestion(m message.Message) bool { return m.Notice != nil && m.Notice.Question != nil }

// succeed makes in a node's conversation, once the last has been read to its end. It refuses a process that has
// been superseded.
func (m *Mesh) succeed(from cell.NodeID, in *inbound) bool {
	m.mu.Lock()
	if m.latest.Superseded(from, in.process.Boot) {
		m.mu.Unlock()
		return false
	}
	m.noteLocked(from, in.process)
	previous, back := m.inbound[from], m.outbound[from]
	m.inbound[from] = in
	m.mu.Unlock()
	if previous != nil {
		previous.close()
		<-previous.done
	}
	m.mu.Lock()
	m.boots[from] = in.process.Boot
	m.mu.Unlock()
	if back != nil {
		signal(back.reachable)
	}
	return true
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
