// Package clientconn serves one Go client's connection to a node.
//
// Commands are decoded and checked on the connection's own goroutine, so bad
// input never reaches the node's, and all the answers of one turn of the node
// leave in one frame.
package clientconn

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/stats"
	"github.com/cellstone/cellstone/internal/platform/fairshare"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/replication/admission"
	"github.com/cellstone/cellstone/internal/replication/replica"
)

const (
	fullFrame  = wire.MaxOpenFrameSize / 4
	maxHandOff = 512 // Requests given to the node at a time.
	maxLocates = 16  // That may be waiting for other nodes.
	maxWatches = 512 // And those that may be held for news.

	// maxWaitingLocate is the size of the longest question that may wait. One that names a real table is far shorter.
	maxWaitingLocate = 4 << 10

	// With this much unsent, the session stops reading until the client does.
	slowReader = 4 << 20
	// And with this much, results that carry keys are replaced by
	// kv.Interrupted, so that what is already queued cannot fill memory.
	deafReader = 64 << 20
)

// A Node runs a session's requests.
type Node interface {
	// Submit may block, until ctx ends.
	Submit(ctx context.Context, requests []replica.Request)

	// Shedders returns what a client's request must pass first.
	Shedders() admission.Shedders

	// Traffic returns where clients' requests are counted.
	Traffic() *stats.Meter

	// Replies returns the account that all the node's sessions share.
	Replies() *ReplyMemory

	// Frames returns the memory for arriving frames that all the node's sessions share.
	Frames() *FrameMemory

	// AgreedTime returns the cell time, or zero until clocks have agreed on it.
	AgreedTime() kv.Timestamp

	// ResolveAlias is fleet.Aliases.Resolve, by the node's map.
	ResolveAlias(alias keyspace.TableID, p keyspace.Position) (table fleet.Resolved, groupCopy keyspace.TableID, found bool)

	// Locate asks other nodes, or holds a question, only if it may wait.
	Locate(ctx context.Context, q wire.Locate, mayWait bool) (wire.Routes, error)

	// AfterTurn is called on the node's goroutine, and calls f there once the
	// present turn is over.
	AfterTurn(f func())
}

type session struct {
	node    Node
	replies *ReplyMemory
	meter   fairshare.Meter
	conn    net.Conn
	purpose wire.Purpose
	locates chan struct{}
	watches chan struct{}
	traffic *stats.Meter

	refusals refusals

	spoke atomic.Bool // Something has been sent since bytes last arrived.

	// Only the reading goroutine touches these.
	input      io.Reader
	refused    []wire.CallID // Of the last hand-off.
	quietSince time.Time     // When bytes first arrived after the session last spoke.

	// Only the node's goroutine touches these.
	open     []byte // The frame being filled.
	opened   time.Time
	lastSize int  // Of the frame before it, which is the best guess at its own.
	deaf     bool // As of when it was started.

	mu      sync.Mutex
	changed sync.Cond
	queue   net.Buffers
	queued  int // The bytes that the queue keeps in memory.
	unsent  int // Those, and the bytes that are being written.
	closed  bool

	unsentSince time.Time // When the present write began, or the first frame for the next was queued.
}

// Serve answers a client, whose hello has been checked, until the connection ends. What it holds for the client is
// charged to the fairshare.Meter of ctx.
func Serve(ctx context.Context, conn net.Conn, reader *bufio.Reader, purpose wire.Purpose, node Node) {
	s := &session{node: node, conn: conn, purpose: purpose, locates: make(chan struct{}, maxLocates), watches: make(chan struct{}, maxWatches)}
	s.changed.L, s.refusals.send, s.traffic = &s.mu, s.send, node.Traffic()
	s.replies = node.Replies()
	s.meter = fairshare.MeterOf(ctx)
	s.input = reader
	if purpose != wire.ForAgent {
		s.spoke.Store(true) // The welcome.
		s.input = wire.WatchArrivals(conn, reader, s.keepAlive)
		s.replies.addClient(s)
		defer s.replies.removeClient(s)
	}
	ctx, cancel := context.WithCancel(ctx)
	var helpers sync.WaitGroup
	helpers.Go(s.write)

	err := wire.WelcomeStamped(conn, int64(node.AgreedTime()))
	for err == nil {
		err = s.read(ctx, reader, &helpers)
	}
	cancel()
	s.close()
	if errors.Is(err, wire.ErrMalformed) {
		wire.Reject(conn, wire.RejectMalformed, err.Error())
	}
	conn.Close()
	helpers.Wait()
}

func (s *session) read(ctx context.Context, reader *bufio.Reader, helpers *sync.WaitGroup) error {
	if !s.waitForRoom() {
		return net.ErrClosed
	}
	kind, body, reservation, err := s.node.Frames().of(s.purpose).ReadChargedFrame(ctx, s.conn, s.input, s.meter.Charge)
	defer reservation.Release()
	var q wire.Locate
	switch {
	case err != nil:
		return err
	case kind == wire.KindCommands:
		if err = s.submit(ctx, body); len(s.refused) > 0 {
			pauseWhenEmpty(ctx)
		}
		return err
	case kind == wire.KindPing:
		s.send(wire.Frame(wire.KindPing, nil))
		return nil
	case kind != wire.KindLocate || wire.DecodeStrictJSON(body, &q) != nil:
		return wire.ErrMalformed
	}
	room := s.locates
	if q.Have != nil {
		room = s.watches
	}
	isClient := s.purpose != wire.ForAgent
	if len(room) == cap(room) || len(body) > maxWaitingLocate || isClient && !s.admitLocate() {
		s.locate(ctx, q, false) // Slow questions must not hold up the commands behind them.
		return nil
	}
	room <- struct{}{}
	s.meter.Charge(locateCost)
	helpers.Go(func() {
		s.locate(ctx, q, true)
		s.meter.Charge(-locateCost)
		<-room
		if isClient {
			s.replies.locates.Add(-1)
		}
	})
	return nil
}

// admitLocate is ReplyMemory.admitLocate, except that no question waits at a crowded node. All clients ask at once when
// a range stalls, and to hold their questions would cost some of them their connections.
func (s *session) admitLocate() bool { return !s.meter.IsCrowded() && s.replies.admitLocate() }

func (s *session) locate(ctx context.Context, q wire.Locate, mayWait bool) {
	if routes, err := s.node.Locate(ctx, q, mayWait); err == nil {
		routes.Paginate()
		s.send(routes.Frame())
	}
}

func (s *session) check(cmd *kv.Command) error {
	switch {
	case s.purpose == wire.ForAgent && cmd.IsInternal():
		return nil
	case s.purpose == wire.ForAgent:
		return cmd.ValidateStored()
	case cmd.Table == cell.GroupTable || cmd.Table == fleet.StreamTable || fleet.IsSystem(cmd.Table) && !fleet.MayBeAlias(cmd.Table):
		return errors.New("the cell's own tables are not open to clients")
	case cmd.Vouched:
		return errors.New("only a node can vouch for a standby")
	}
	return cmd.Validate()
}

// Answer implements replica.Caller.
func (s *session) Answer(call uint64, result *kv.Result) {
	if s.open == nil {
		s.open, s.deaf = wire.StartFrame(make([]byte, 0, 512+s.lastSize), wire.KindResults), s.isDeaf()
		s.opened = time.Now()
		s.node.AfterTurn(s.flush)
	}
	if s.deaf && len(result.Items) > 0 {
		result = &kv.Result{Code: kv.Interrupted}
	}
	if s.open = wire.AppendAnswer(s.open, wire.CallID(call), result); len(s.open) >= fullFrame {
		s.flush()
	}
}

func (s *session) flush() {
	if s.open != nil {
		s.send(wire.SealFrame(s.open))
		s.open, s.lastSize = nil, min(len(s.open), fullFrame)
	}
}

func (s *session) send(frame []byte) {
	s.mu.Lock()
	if !s.closed {
		s.writeOrQueue(frame)
	}
	s.mu.Unlock()
	s.replies.disconnectSlowest()
}

// writeOrQueue wakes the writing goroutine only for what the socket does not take at once. It needs s.mu.
func (s *session) writeOrQueue(frame []byte) {
	rest := frame
	if s.unsent == 0 {
		if len(frame) <= wire.MaxTryWrite {
			var done bool
			if rest, done = wire.TryWriteFrames(s.conn, frame); done {
				return
			}
		}
		s.unsentSince = time.Now()
	}
	s.queue, s.queued = append(s.queue, rest), s.queued+len(frame)
	s.addUnsent(len(frame))
	s.changed.Broadcast()
}

// addUnsent needs s.mu.
func (s *session) addUnsent(bytes int) {
	s.unsent += bytes
	s.meter.Charge(int64(bytes))
	s.replies.unsent.Add(int64(bytes))
	if s.purpose != wire.ForAgent {
		s.replies.forClients.Add(int64(bytes))
	}
}

func (s *session) isDeaf() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hasReached(deafReader)
}

// hasReached reports whether the unsent replies are at a bound of the session's own, or at the node's. It needs s.mu.
func (s *session) hasReached(bound int) bool {
	return s.unsent >= bound || s.unsent >= fullFrame && s.replies.unsent.Load() >= s.replies.Limit
}

func (s *session) waitForRoom() (open bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.hasReached(slowReader) && !s.closed {
		s.changed.Wait()
	}
	return !s.closed
}

func (s *session) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed, s.queue = true, nil
	s.addUnsent(-s.unsent)
	s.changed.Broadcast()
}

func (s *session) write() {
	defer s.close()
	for frames, size := s.next(0); frames != nil; frames, size = s.next(size) {
		s.conn.SetWriteDeadline(time.Now().Add(writeTimeout + time.Duration(size/minWriteRate)*time.Second))
		if _, err := wire.WriteFrames(s.conn, frames); err != nil {
			if errors.Is(err, os.ErrDeadlineExceeded) {
				s.conn.Close() // The reader may be waiting for a frame.
			}
			return
		}
	}
}

// next accounts for the bytes just sent, and waits for more. It returns nil
// once the session is closed.
func (s *session) next(sent int) (frames net.Buffers, size int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closed { // Closing has released everything.
		s.addUnsent(-sent)
	}
	s.changed.Broadcast()
	for s.queue == nil && !s.closed {
		s.changed.Wait()
	}
	s.unsentSince = time.Now()
	frames, size = s.queue, s.queued
	s.queue, s.queued = nil, 0
	return frames, size
}
