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
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/stats"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/replication/admission"
	"github.com/cellstone/cellstone/internal/replication/replica"
)

const (
	fullFrame  = wire.MaxOpenFrameSize / 4
	maxHandOff = 512 // Requests given to the node at a time.
	maxLocates = 16  // That may be waiting for other nodes.
	maxWatches = 512 // And those that may be held for news.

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

	// Doors returns what a client's request must pass first.
	Doors() admission.Doors

	// Traffic returns where clients' requests are counted.
	Traffic() *stats.Meter

	// Replies returns the account that all the node's sessions share.
	Replies() *ReplyMemory

	// Frames returns the memory for arriving frames that all the node's sessions share.
	Frames() *FrameMemory

	// Locate asks other nodes, or holds a question, only if it may wait.
	Locate(ctx context.Context, q wire.Locate, mayWait bool) (wire.Routes, error)

	// AfterTurn is called on the node's goroutine, and calls f there once the
	// present turn is over.
	AfterTurn(f func())
}

// ReplyMemory counts the replies that all of a node's sessions have yet to send. At Limit, a session that has a full
// frame waiting is treated as if it had reached its own bounds, so clients that do read are served as before.
type ReplyMemory struct {
	Limit  int64
	unsent atomic.Int64
}

type session struct {
	node    Node
	replies *ReplyMemory
	conn    net.Conn
	purpose wire.Purpose
	locates chan struct{}
	watches chan struct{}
	traffic *stats.Meter

	refusals refusals

	// Only the reading goroutine touches these.
	spareOps      []kv.Op
	refused       []wire.CallID
	spareRequests []replica.Request

	// Only the node's goroutine touches these.
	open   []byte // The frame being filled.
	opened time.Time
	deaf   bool // As of when it was started.

	mu      sync.Mutex
	changed sync.Cond
	queue   net.Buffers
	unsent  int
	closed  bool
}

// Serve answers a client, whose hello has been checked, until the connection ends.
func Serve(ctx context.Context, conn net.Conn, reader *bufio.Reader, purpose wire.Purpose, node Node) {
	s := &session{node: node, conn: conn, purpose: purpose, locates: make(chan struct{}, maxLocates), watches: make(chan struct{}, maxWatches)}
	s.changed.L, s.refusals.send, s.traffic = &s.mu, s.send, node.Traffic()
	s.replies = node.Replies()
	ctx, cancel := context.WithCancel(ctx)
	var helpers sync.WaitGroup
	helpers.Go(s.write)

	err := wire.Welcome(conn)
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
	kind, body, reservation, err := s.node.Frames().of(s.purpose).ReadFrame(ctx, s.conn, reader)
	defer reservation.Release()
	var q wire.Locate
	switch {
	case err != nil:
		return err
	case kind == wire.KindCommands:
		if err = s.submit(ctx, body); len(s.refused) > 0 && reader.Buffered() == 0 {
			time.Sleep(readDelay)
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
	select {
	case room <- struct{}{}:
		helpers.Go(func() {
			s.locate(ctx, q, true)
			<-room
		})
	default: // Slow questions must not hold up the commands behind them.
		s.locate(ctx, q, false)
	}
	return nil
}

func (s *session) locate(ctx context.Context, q wire.Locate, mayWait bool) {
	if routes, err := s.node.Locate(ctx, q, mayWait); err == nil {
		routes.Paginate()
		s.send(wire.JSONFrame(wire.KindRoutes, routes))
	}
}

// bytesPerCommand is a guess, on the low side, by which room is made for the rest of a frame.
const bytesPerCommand = 32

// maxOpsInFrame bounds what decoding one frame can allocate.
const maxOpsInFrame = 1 << 17

// submit hands on a frame's commands. If any is malformed, none runs.
func (s *session) submit(ctx context.Context, body []byte) error {
	requests, refused, err := s.decode(body)
	if err != nil {
		return err
	}
	for some := range slices.Chunk(requests, maxHandOff) {
		s.node.Submit(ctx, some)
	}
	if len(refused) > 0 {
		s.refusals.add(refused, admission.RetryAfter)
	}
	return nil
}

// decode allocates nothing for a command that is turned away.
func (s *session) decode(body []byte) (requests []replica.Request, refused []wire.CallID, err error) {
	var doors admission.Doors
	var arrived arrivals
	if s.purpose != wire.ForAgent {
		doors = s.node.Doors()
	}
	requests, refused = s.spareRequests[:0], s.refused[:0]
	r := codec.NewReader(body)
	for ops := 0; r.More(); {
		if len(s.spareOps) == 0 {
			s.spareOps = make([]kv.Op, min(1+r.Len()/bytesPerCommand, 128))
		}
		call, cmd := wire.CallID(r.Uint()), kv.ReadCommandInto(r, s.spareOps)
		if ops += max(1, len(cmd.Ops)); r.Err() != nil || ops > maxOpsInFrame {
			return nil, nil, wire.ErrMalformed
		}
		if err := s.check(&cmd); err != nil {
			result := kv.Failure(kv.BadRequest, "%v", err)
			s.turnedAway(&cmd, result.Code)
			s.send(wire.Frame(wire.KindResults, wire.AppendAnswer(nil, call, &result)))
		} else if p := cmd.Position(); !doors.Admit(&cmd, p) {
			refused = append(refused, call)
			s.turnedAway(&cmd, kv.Overloaded)
		} else {
			s.spareOps = s.spareOps[min(len(cmd.Ops), len(s.spareOps)):]
			if len(requests) == cap(requests) {
				requests = slices.Grow(requests, min(1+r.Len()/bytesPerCommand, maxHandOff))
			}
			requests = append(requests, replica.Request{Command: cmd, Position: p, Caller: arrived.callerOf(s, &cmd), Call: uint64(call), Agent: s.purpose == wire.ForAgent})
		}
	}
	s.refused, s.spareRequests = refused, requests[len(requests):]
	return slices.Clip(requests), refused, nil
}

func (s *session) check(cmd *kv.Command) error {
	switch {
	case s.purpose == wire.ForAgent && cmd.IsInternal():
		return nil
	case s.purpose != wire.ForAgent && (cmd.Table == cell.GroupTable || cmd.Table == fleet.StreamTable || fleet.IsSystem(cmd.Table)):
		return errors.New("the cell's own tables are not open to clients")
	case s.purpose != wire.ForAgent && cmd.Vouched:
		return errors.New("only a node can vouch for a standby")
	}
	return cmd.Validate()
}

// Answer implements replica.Caller.
func (s *session) Answer(call uint64, result *kv.Result) {
	if s.open == nil {
		s.open, s.deaf = wire.StartFrame(make([]byte, 0, 512), wire.KindResults), s.isDeaf()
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
		s.open = nil
	}
}

func (s *session) send(frame []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closed {
		s.queue, s.unsent = append(s.queue, frame), s.unsent+len(frame)
		s.replies.unsent.Add(int64(len(frame)))
		s.changed.Broadcast()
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
	s.replies.unsent.Add(-int64(s.unsent))
	s.unsent = 0
	s.changed.Broadcast()
}

func (s *session) write() {
	defer s.close()
	for sent := int64(0); ; {
		frames := s.next(int(sent))
		if frames == nil {
			return
		}
		var err error
		if sent, err = wire.WriteFrames(s.conn, frames); err != nil {
			return
		}
	}
}

// next accounts for the bytes just sent, and waits for more. It returns nil
// once the session is closed.
func (s *session) next(sent int) (frames net.Buffers) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closed { // Closing has released everything.
		s.unsent -= sent
		s.replies.unsent.Add(-int64(sent))
	}
	s.changed.Broadcast()
	for s.queue == nil && !s.closed {
		s.changed.Wait()
	}
	frames, s.queue = s.queue, nil
	return frames
}
