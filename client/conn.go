package client

import (
	"bufio"
	"container/list"
	"context"
	"encoding/json"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

const (
	// A frame is closed once it has passed frameTarget, which leaves room for one more call of any size.
	frameTarget = wire.MaxOpenFrameSize / 4

	// readBufferSize is small because a client may have a thousand connections. It holds about a hundred answers, and
	// the rest of a larger frame is read without passing through it.
	readBufferSize = 4 << 10
)

// Connections borrow their larger buffers for one frame at a time, so an idle connection holds none.
var (
	writeBuffers  = sync.Pool{New: func() any { return new([]byte) }}
	answerBatches = sync.Pool{New: func() any { return new(answerBatch) }}
)

// A conn is one connection to a node, from before it is dialed. It has its own writer and reader goroutines, so a node
// that is paused or cut off blocks nothing else.
//
// A conn has no queue of calls. Its writer takes calls from range queues at the moment when it can write them. So no
// call is stranded behind a dead node, and a call that ends before then is never sent.
type conn struct {
	router  *router
	cancel  context.CancelCauseFunc // Closes the connection.
	batcher *batcher
	created time.Time

	wrote      atomic.Bool  // Something was sent since the last check for idleness.
	usedLately atomic.Bool  // Likewise, since makeRoom last examined the connection.
	lastHeard  atomic.Int64 // When bytes last arrived, as the time since router.created.
	roundTrip  atomic.Int64 // The quickest of the dial and the lookups, as a time.Duration.

	// The router's lock guards these fields.
	node        *node // A seed's conn is handed to another node, by its own reader, once its cell is known.
	queues      map[*rangeQueue]struct{}
	lookups     map[wire.CallID]lookup // Those that the node has yet to answer.
	lookupsFrom time.Time              // When lookups last ceased to be empty.
	idleTimer   *time.Timer
	entry       *list.Element // In router.conns.

	// mu guards the work that the writer has yet to pick up.
	mu      sync.Mutex
	ready   []*rangeQueue
	locates []wire.Locate

	pendingMu sync.Mutex
	pending   pendingCalls

	// inTurn is the writer's own list of the queues that have calls to send.
	inTurn []*rangeQueue

	// statedTime is from the node's welcome. The writer uses it up when it first needs an ID, so that a cell which is never
	// written to has no say against one that agrees with this machine.
	statedTime clockCorrection
}

// run dials the node, serves the connection, and returns why it ended.
func (c *conn) run(ctx context.Context, n *node, dial wire.DialFunc, hello wire.Hello) error {
	r := c.router
	dialed := r.open(ctx, n, dial, hello)
	if dialed.err != nil {
		return dialed.err
	}
	if c.statedTime = dialed.stated; dialed.stated.cellTime != 0 {
		n.stated.Store(new(dialed.stated))
		r.ids.clock.connected(new(dialed.stated))
	}
	c.roundTrip.Store(int64(dialed.took))
	c.noteHeard()
	socket := dialed.socket
	defer socket.Close()
	stop := context.AfterFunc(ctx, func() { socket.Close() })
	defer stop()
	r.goroutines.Go(func() { c.cancel(c.writeLoop(ctx, socket)) })
	c.cancel(c.readLoop(socket))
	return context.Cause(ctx)
}

// dateForID returns the time for a new request ID that goes to a cell. Only the writer calls it.
func (c *conn) dateForID(cell *cellState, now time.Time) kv.Timestamp {
	clock := c.router.ids.clock
	if c.statedTime.cellTime != 0 {
		clock.welcomed(cell, c.statedTime, now)
		c.statedTime = clockCorrection{}
	}
	return clock.date(cell.correction.Load())
}

// schedule tells the writer that a queue has calls to send. It does not wake the writer.
func (c *conn) schedule(q *rangeQueue) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ready = append(c.ready, q)
}

func (c *conn) sendLocate(locate wire.Locate) {
	c.mu.Lock()
	c.locates = append(c.locates, locate)
	c.mu.Unlock()
	c.batcher.flush()
}

func (c *conn) writeLoop(ctx context.Context, socket net.Conn) error {
	for {
		select {
		case <-c.batcher.wake:
		case <-c.batcher.timer.C:
		case <-ctx.Done():
			return nil
		}
		if err := c.writeFrames(socket); err != nil {
			return err
		}
	}
}

// writeFrames sends the lookups that are waiting, and one frame of calls.
func (c *conn) writeFrames(socket net.Conn) error {
	c.batcher.startFrame()
	c.mu.Lock()
	locates := c.locates
	c.locates = nil
	c.inTurn = append(c.inTurn, c.ready...)
	clear(c.ready)
	c.ready = c.ready[:0]
	c.mu.Unlock()

	buffer := writeBuffers.Get().(*[]byte)
	defer writeBuffers.Put(buffer)
	frames := (*buffer)[:0]
	for _, locate := range locates {
		frames = append(frames, wire.JSONFrame(wire.KindLocate, locate)...)
	}
	frames = c.appendCommandFrame(frames)
	*buffer = frames
	if len(frames) == 0 {
		return nil
	}
	c.wrote.Store(true)
	c.usedLately.Store(true)
	_, err := socket.Write(frames)
	return err
}

// appendCommandFrame appends a frame of calls, if there are any. The queues take turns, so that a long one does not
// starve the others.
func (c *conn) appendCommandFrame(frames []byte) []byte {
	start := len(frames)
	frames = wire.StartFrame(frames, wire.KindCommands)
	empty := len(frames)

	var expired completions
	served := 0
	for served < len(c.inTurn) && len(frames) < frameTarget {
		frames = c.inTurn[served].appendCalls(frames, c, &expired)
		served++
	}
	c.inTurn = slices.Delete(c.inTurn, 0, served)
	if len(frames) >= frameTarget {
		c.batcher.flush()
	}
	expired.deliver()

	if len(frames) == empty {
		return frames[:start]
	}
	wire.SealFrame(frames[start:])
	return frames
}

// unlockPending releases pendingMu, and tells the batcher how many attempts are now unanswered.
func (c *conn) unlockPending() {
	c.batcher.unanswered.Store(int64(c.pending.len))
	c.pendingMu.Unlock()
}

func (c *conn) noteHeard() { c.lastHeard.Store(int64(time.Since(c.router.created))) }

// heardAt returns when bytes last arrived.
func (c *conn) heardAt() time.Time { return c.router.created.Add(time.Duration(c.lastHeard.Load())) }

func (c *conn) readLoop(socket net.Conn) error {
	reader := wire.WatchArrivals(socket, bufio.NewReaderSize(socket, readBufferSize), c.noteHeard)
	healthy := false
	for {
		kind, body, err := wire.ReadFrame(reader)
		if err != nil {
			return err
		}
		c.noteHeard() // Callbacks may have kept this goroutine from the socket.
		switch kind {
		case wire.KindResults:
			err = c.receiveAnswers(body, time.Now())
		case wire.KindRoutes:
			err = c.receiveRoutes(body)
		case wire.KindError:
			err = wire.ParseRejection(body)
		default:
			err = wire.ErrMalformed
		}
		if err != nil {
			return err
		}
		if !healthy {
			healthy = true
			c.router.noteHealthy(c)
		}
	}
}

// An answer is a node's result for one attempt.
type answer struct {
	attempt attemptID
	call    *call // Nil if the attempt is no longer pending.
	result  kv.Result
	item    [1]kv.Item // Room for the result's only item.
}

// An answerBatch is one frame of answers, and what has come of them so far.
type answerBatch struct {
	from     *cellState
	received time.Time
	answers  []answer

	done       completions
	ran        int           // The calls that the leader ran,
	took       time.Duration // the sum of their round trips,
	quickest   time.Duration // and the shortest of those, or noRoundTrip.
	acceptedID bool          // The cell has accepted a request ID that the client dated.
}

const noRoundTrip = time.Duration(1<<63 - 1)

func (c *conn) receiveAnswers(body []byte, now time.Time) error {
	batch := answerBatches.Get().(*answerBatch)
	defer func() {
		clear(batch.answers)
		*batch = answerBatch{answers: batch.answers[:0], done: batch.done}
		answerBatches.Put(batch)
	}()
	batch.from = c.node.cell
	batch.received = now
	batch.quickest = noRoundTrip

	reader := codec.NewReader(body)
	for reader.More() {
		batch.answers = append(batch.answers, answer{attempt: attemptID{conn: c}})
		a := &batch.answers[len(batch.answers)-1]
		a.attempt.id, a.result = wire.ReadAnswerInto(reader, a.item[:])
	}
	if err := reader.Err(); err != nil {
		return err
	}

	c.pendingMu.Lock()
	unanswered := c.pending.len
	for i := range batch.answers {
		batch.answers[i].call = c.pending.take(batch.answers[i].attempt.id)
	}
	c.unlockPending()
	c.batcher.answersArrived()

	batch.passToQueues()
	if batch.ran > 0 {
		c.batcher.plan(batch.took/time.Duration(batch.ran), unanswered, c.router.pendingCalls.Load())
		batch.from.roundTrip.observe(batch.quickest, now)
		batch.from.patience.answered(len(batch.done))
		c.router.runQueue.answered(len(batch.done), now.Sub(c.router.created))
	}
	if batch.acceptedID {
		c.router.ids.clock.accepted(batch.from, now)
	}
	batch.done.deliver()
	return nil
}

// passToQueues gives each answer to the queue that owns its call. A node sends the answers of one range together, so a
// queue's lock is kept for as long as the next answer needs it too.
func (b *answerBatch) passToQueues() {
	var locked *rangeQueue
	unlock := func() {
		if locked != nil {
			locked.advance(b.received)
			locked.mu.Unlock()
		}
	}
	for i := range b.answers {
		a := &b.answers[i]
		if a.call == nil {
			continue
		}
		if a.call.queue.Load() != locked {
			unlock()
			locked = a.call.lockQueue()
		}
		locked.handleAnswer(a, b)
	}
	unlock()
}

func (c *conn) receiveRoutes(body []byte) error {
	routes := new(wire.Routes)
	if json.Unmarshal(body, routes) != nil {
		return wire.ErrMalformed
	}
	return c.router.handleRoutes(c, routes)
}
