package transport

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/platform/wire"
)

// This file sends the frames of one conversation, and gets them past a connection that packet loss has stalled.
//
// TCP waits 200 ms before it resends unasked, and doubles that wait whenever it loses the same packet again. Everything
// behind the packet waits too, although the link may deliver nine packets in ten. So a conversation hedges: when its
// connection stops making progress, it sends the unacknowledged frames again on a spare one, and carries on there.
//
//   - The frames of a conversation are numbered from zero. The numbers are not sent, because each connection carries
//     consecutive frames. A wire.KindSkip moves a connection forward, and never beyond what has been acknowledged. So no
//     connection is ever ahead of the receiver, which has only to drop duplicates.
//   - The sender puts pings among the frames, and the receiver sends each back. That acknowledges all frames before it.
//   - One connection is active, and only that one is written to. One that was left is free again once it has returned all
//     its pings.
//
// A peer that is paused or overloaded stops progress too, and so does a narrow link. Copies would only add to their load,
// so a conversation is slow to hedge until it has evidence of loss: one connection is still stalled well after another has
// returned a later ping, or the kernel says that it is waiting to resend. From then on it sends parts; see parts.go.
// See journal/bugs/1860-a-lossy-link-stalls-the-majority-that-is-left.md.

// A hedgePolicy says how readily a conversation changes its connection.
type hedgePolicy struct {
	delay       time.Duration // The least time without progress before a change.
	maxConns    int           // No spare is dialed once this many are open, or used once this many are stalled.
	maxDials    int           // That may be under way. A dial that loses a packet can take a second.
	dialsAtOnce int           // At a loss of 10%, about every second dial has to wait for TCP's timer.
	reserve     int           // How many free connections the conversation tries to have left after a change.

	// Frames get more time for their size: at half the measured rate, or at maxRate bytes a second if that is less.
	maxRate float64
}

var (
	usualPolicy = hedgePolicy{delay: 80 * time.Millisecond, maxRate: 512 << 10, maxConns: 3, maxDials: 4, dialsAtOnce: 3}

	// The delay allows for the losses that TCP repairs without its timer. A stalled connection is of no use for 20 or
	// more such delays, which is why so many may be needed.
	lossyPolicy = hedgePolicy{delay: 10 * time.Millisecond, maxRate: 64 << 20, maxConns: 32, maxDials: 24, dialsAtOnce: 8, reserve: 3}
)

const (
	// lossEvidence is how long a connection must stay stalled after another has overtaken it, to show packet loss.
	lossEvidence = 50 * time.Millisecond

	// usualTimeout is the least that TCP waits before it resends unasked.
	usualTimeout = 200 * time.Millisecond

	// lossMemory is how long such evidence counts, and how long a free connection is kept.
	lossMemory = 10 * time.Second

	// Without loss, a write has a ping only if this much time and this many frames have gone by since the last ping, or
	// an eighth of maxKept.
	pingEvery  = 25 * time.Millisecond
	pingFrames = 4

	// With loss, and while a connection that was left is still stalled, every write has a ping, and so have every
	// pingBytes within it. At most lossyWindow bytes and one frame are then in flight on a connection, which bounds what a
	// change of connection wastes.
	pingBytes   = 8 << 10
	lossyWindow = 128 << 10

	// maxKept bounds the frames that are kept to be sent again. While that much is unacknowledged, no more is sent.
	maxKept = 4 << 20

	// rateMemory is the number of bytes over which the estimate of a link's rate falls to about a third, if none of them
	// confirms it.
	rateMemory = 64 << 10
)

var (
	pingFrame    = wire.Frame(wire.KindPing, nil)
	goodbyeFrame = wire.Frame(wire.KindGoodbye, nil)

	errNoConnection = errors.New("no connection can carry on the conversation")
)

// An outbound is the sending end of a conversation.
type outbound struct {
	link    *link
	ctx     context.Context // It ends with the conversation.
	end     context.CancelCauseFunc
	dial    func(context.Context) (net.Conn, error) // For a spare connection.
	changed chan struct{}                           // Wakes supervise.
	timer   *time.Timer                             // So does this.
	running sync.WaitGroup

	mu      sync.Mutex
	conns   []*outConn
	active  *outConn // Nil while parts are sent, or if it has failed and none has taken over yet.
	dialing int
	dialAt  time.Time // No spare is dialed before then.
	places  int       // That it has taken from the Mesh's outboundSpares.

	// Kept are the latest frames that were taken from the link's queue, and acked is the number of the oldest. The frames
	// before it have been delivered.
	kept      [][]byte
	keptBytes int
	acked     uint64

	parts *partSender // Nil while frames are sent whole.
	queue queueWatch

	progressAt     time.Time // See noteProgress.
	latestReturned time.Time // When the latest ping that has come back was sent.

	roundTrip   time.Duration // About the shortest of late.
	roundTripAt time.Time     // When it was last revised.
	rate        float64       // About the highest of late, in bytes a second.
	lossyUntil  time.Time
	sparedAt    time.Time // When stallOf last found a loss.
}

// An outConn is one connection of an outbound. All but its first two fields are guarded by the outbound's mu.
type outConn struct {
	conn net.Conn
	wake chan struct{}

	writing     bool        // Its goroutine is.
	unsent      net.Buffers // What tryWrite or sendParts has left for that goroutine.
	unsentTaken int64       // The bytes that it took from the link's queue for them.

	next     uint64 // The number that the receiver will give to its next frame.
	pings    []ping // Those that have not come back, the oldest first.
	inFlight int    // The bytes that it has carried since the last ping that came back.
	pingedAt time.Time

	unpingedFrames, unpingedBytes int
	unpingedParts                 []*sentPart

	hurried    bool // Its timeouts have been shortened.
	repaired   int  // The kernel's count, as of repairedAt; see tcpState.
	repairedAt time.Time

	overtakenAt    time.Time // When a later ping than its oldest came back on another connection. Zero if none has.
	overtakenBytes int       // What such pings have acknowledged.
	retired        bool      // It is to say goodbye, and close.
}

type ping struct {
	next  uint64      // The number of the frame after it.
	bytes int         // Of the frames between it and the ping before.
	parts []*sentPart // That are between them.
	sent  time.Time
}

// run sends opening and then the link's frames, until the conversation ends. Conn took handshake to open.
func (o *outbound) run(conn net.Conn, handshake time.Duration, opening []byte) error {
	o.timer = time.NewTimer(lossMemory)
	defer o.timer.Stop()
	o.mu.Lock()
	o.keep([][]byte{opening})
	o.progressAt = time.Now()
	o.roundTrip = handshake
	o.queue = newQueueWatch(handshake)
	o.rate = 2 * usualPolicy.maxRate
	o.active = o.add(conn)
	o.mu.Unlock()

	o.link.setSender(o)
	for o.ctx.Err() == nil {
		select {
		case <-o.ctx.Done():
		case <-o.changed:
		case <-o.timer.C:
		}
		o.mu.Lock()
		o.timer.Reset(o.supervise(time.Now()))
		o.mu.Unlock()
	}
	o.link.setSender(nil)
	o.running.Wait()
	return context.Cause(o.ctx)
}

// add starts to use a connection. The caller holds mu.
func (o *outbound) add(conn net.Conn) *outConn {
	c := &outConn{conn: conn, wake: make(chan struct{}, 1), pingedAt: time.Now()}
	o.conns = append(o.conns, c)
	ctx, cancel := context.WithCancel(o.ctx)
	context.AfterFunc(ctx, func() { conn.Close() })
	o.running.Go(func() {
		defer cancel()
		o.remove(c, o.write(ctx, c))
	})
	o.running.Go(func() {
		defer cancel()
		o.remove(c, o.read(c))
	})
	return c
}

// remove ends the conversation too, unless another connection can go on from where the receiver is.
func (o *outbound) remove(c *outConn, cause error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.conns = slices.DeleteFunc(o.conns, func(other *outConn) bool { return other == c })
	o.releasePlaces()
	o.link.mesh.queued.Add(-c.unsentTaken)
	c.unsentTaken = 0
	if o.active == c {
		o.active = nil
	}
	if len(o.conns) == 0 {
		o.end(cause)
	}
	signal(o.changed)
}

// write sends frames on c whenever it is the active connection.
func (o *outbound) write(ctx context.Context, c *outConn) error {
	for {
		o.mu.Lock()
		frames, taken := o.nextWrite(c, time.Now())
		frames, taken = append(c.unsent, frames...), taken+c.unsentTaken
		c.unsent, c.unsentTaken, c.writing = nil, 0, true
		active := o.active == c
		retired := c.retired
		o.mu.Unlock()

		var err error
		if len(frames) > 0 {
			_, err = wire.WriteFrames(c.conn, frames)
		}
		o.link.mesh.queued.Add(-taken)
		if err != nil {
			return err
		}
		if retired {
			_, err = c.conn.Write(goodbyeFrame)
			return err
		}

		o.mu.Lock()
		c.writing = false
		o.mu.Unlock()

		var filled chan struct{}
		if active {
			filled = o.link.filled
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-c.wake:
		case <-filled:
			o.passOnWakeUp(c)
		}
	}
}

// passOnWakeUp is for a connection that was woken for new frames, and may have been replaced since.
func (o *outbound) passOnWakeUp(c *outConn) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.parts != nil {
		signal(o.changed)
	} else if o.active != c && o.active != nil {
		signal(o.active.wake)
	}
}

// nextWrite returns what c should send now, and how many bytes of it have just left the link's queue. The caller holds mu.
func (o *outbound) nextWrite(c *outConn, now time.Time) (frames net.Buffers, taken int64) {
	if o.active != c {
		return nil, 0
	}
	stalled := func(other *outConn) bool { return other != c && len(other.pings) > 0 }
	lossy := now.Before(o.lossyUntil) || slices.ContainsFunc(o.conns, stalled)
	room := maxQueued
	if lossy {
		room = lossyWindow - c.inFlight
	}
	if c.next < o.acked {
		frames = append(frames, wire.Frame(wire.KindSkip, binary.BigEndian.AppendUint64(nil, o.acked)))
		c.next = o.acked
	}
	again, size := prefix(o.kept[c.next-o.acked:], room)
	fresh, taken := o.link.takeUpTo(min(room-size, maxKept-o.keptBytes)) // If again is not all that is kept, no room is left.
	if o.ctx.Err() != nil {
		return nil, taken // The link may have dropped frames, and none may follow the gap.
	}

	for _, frame := range slices.Concat(again, fresh) {
		frames = append(frames, frame)
		c.next++
		c.inFlight += len(frame)
		c.unpingedFrames++
		c.unpingedBytes += len(frame)
		if lossy && c.unpingedBytes >= pingBytes {
			frames = append(frames, o.ping(c, now))
		}
	}
	due := c.unpingedFrames >= pingFrames && now.Sub(c.pingedAt) >= pingEvery || c.unpingedBytes >= maxKept/8
	if c.unpingedFrames > 0 && (due || lossy) {
		frames = append(frames, o.ping(c, now))
	}
	o.keep(fresh)
	return frames, taken
}

// prefix returns the fewest of the first frames that have at least size bytes, or else all, and how many bytes they have.
func prefix(frames [][]byte, size int) (_ [][]byte, bytes int) {
	n := 0
	for ; n < len(frames) && bytes < size; n++ {
		bytes += len(frames[n])
	}
	return frames[:n], bytes
}

// ping notes that c is about to send a ping, and returns its frame.
func (o *outbound) ping(c *outConn, now time.Time) []byte {
	if len(c.pings) == 0 && o.isCalm(now) {
		o.timer.Reset(usualPolicy.delay)
	} else if len(c.pings) == 0 {
		signal(o.changed)
	}
	c.pings = append(c.pings, ping{next: c.next, bytes: c.unpingedBytes, parts: c.unpingedParts, sent: now})
	c.pingedAt = now
	c.unpingedFrames = 0
	c.unpingedBytes = 0
	c.unpingedParts = nil
	return pingFrame
}

// isCalm reports whether supervise has nothing to do unless a ping is late. Pings then wake no goroutine for it.
func (o *outbound) isCalm(now time.Time) bool { return len(o.conns) == 1 && !now.Before(o.lossyUntil) }

func (o *outbound) keep(frames [][]byte) {
	for _, frame := range frames {
		o.kept = append(o.kept, frame)
		o.keptBytes += len(frame)
	}
}

// forget drops the frames that the receiver has, which are at least those before next.
func (o *outbound) forget(next uint64) {
	if o.parts != nil {
		next = o.parts.trim(max(o.acked, next))
	}
	if o.keptBytes >= maxKept && o.active != nil {
		signal(o.active.wake)
	}
	for ; o.acked < next; o.acked++ {
		o.keptBytes -= len(o.kept[0])
		o.kept[0] = nil
		o.kept = o.kept[1:]
	}
}

// read takes the pings that come back on c.
func (o *outbound) read(c *outConn) error {
	reader := bufio.NewReaderSize(c.conn, 256)
	for {
		kind, _, err := wire.ReadFrame(reader)
		if err != nil {
			return err
		}
		hidden, expected := o.acknowledge(c, time.Now())
		if kind != wire.KindPing || !expected {
			o.end(wire.ErrMalformed)
			return wire.ErrMalformed
		}
		if stalled := o.link.mesh.config.Stalled; hidden >= usualPolicy.delay && stalled != nil {
			stalled(o.link.to, hidden)
		}
	}
}

// acknowledge takes the return of c's oldest ping. If that ends a stall which another connection has hidden, it returns
// the ping's round trip.
func (o *outbound) acknowledge(c *outConn, now time.Time) (hidden time.Duration, expected bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(c.pings) == 0 {
		return 0, false
	}
	if slices.ContainsFunc(o.conns, func(other *outConn) bool { return other.showsLoss(now) }) {
		o.lossyUntil = now.Add(lossMemory)
	}

	p := c.pings[0]
	c.pings = c.pings[1:]
	if c.inFlight >= lossyWindow {
		signal(c.wake)
	}
	c.inFlight -= p.bytes
	if !c.overtakenAt.IsZero() {
		hidden = o.stallOf(c, now.Sub(p.sent), now)
		c.overtakenAt = time.Time{}
		c.overtakenBytes = 0
	}
	for _, part := range p.parts {
		part.acked = true
	}
	o.forget(p.next)
	if now.Sub(c.repairedAt) >= time.Second {
		c.repaired, c.repairedAt = o.link.mesh.tcpStateOf(c.conn).repaired, now
	}
	if !p.sent.Before(o.latestReturned) {
		o.noteProgress(p, now)
	}
	if !o.isCalm(now) {
		signal(o.changed) // This connection may be free now, or the next ping may be due sooner than the last was.
	}
	return hidden, true
}

// stallOf returns how long a client's connection would have stalled, where c has for some time. If c was spared TCP's
// usual timeout, the node must still learn that its link loses packets, and so must the conversation.
func (o *outbound) stallOf(c *outConn, took time.Duration, now time.Time) time.Duration {
	if o.parts == nil || o.queue.stands || took < o.queue.lateAfter() || now.Sub(o.sparedAt) < lossEvidence {
		return took
	}
	before := c.repaired
	if c.repaired, c.repairedAt = o.link.mesh.tcpStateOf(c.conn).repaired, now; c.repaired <= before {
		return took
	}
	o.sparedAt, o.lossyUntil = now, now.Add(lossMemory)
	return max(took, usualTimeout)
}

// noteProgress takes a ping that has come back before any later one. It may acknowledge nothing new, but it shows that
// the link's queue is moving. If copies in that queue counted as a stall, they would cause more copies.
func (o *outbound) noteProgress(p ping, now time.Time) {
	o.latestReturned = p.sent
	o.progressAt = now
	// The estimates improve at once, and worsen slowly, so that a stall hardly moves them.
	took := max(now.Sub(p.sent), time.Microsecond)
	o.queue.note(took, now)
	if took < o.roundTrip || p.sent.After(o.roundTripAt) { // So it rises at most once in a round trip.
		o.roundTrip = min(took, o.roundTrip*3/2+100*time.Microsecond)
		o.roundTripAt = now
	}
	o.rate = max(float64(p.bytes)/took.Seconds(), o.rate*math.Exp(-float64(p.bytes)/rateMemory))
	for _, c := range o.conns {
		if len(c.pings) == 0 || !c.pings[0].sent.Before(p.sent) {
			continue
		}
		c.overtakenBytes += p.bytes
		if c.overtakenAt.IsZero() {
			c.overtakenAt = now
		}
	}
}

// showsLoss reports whether only packet loss explains why c's oldest ping has not come back. A queue that all
// connections share lets no later ping overtake it. Queues that share a link fairly do, but they deliver about as many
// bytes on c as on each of the others.
func (c *outConn) showsLoss(now time.Time) bool {
	return !c.overtakenAt.IsZero() && now.Sub(c.overtakenAt) >= lossEvidence && c.overtakenBytes >= 4*c.pings[0].bytes
}

// awaitsTimeout reports whether the kernel has lately lost some of c's packets among others that arrived, and now hears nothing.
// A peer that is slow loses nothing, one that is cut off has nothing repaired, and a narrow link is not silent.
func (c *outConn) awaitsTimeout(state tcpState) bool {
	return (state.hasGap || state.repaired >= c.repaired+2) && state.silence >= lossEvidence
}

// supervise changes the connection if it has stalled, and opens and closes spare ones. It returns when to look again.
// The caller holds mu.
func (o *outbound) supervise(now time.Time) time.Duration {
	if o.parts == nil && o.active != nil && len(o.active.pings) > 0 && o.active.awaitsTimeout(o.link.mesh.tcpStateOf(o.active.conn)) {
		o.lossyUntil = now.Add(lossMemory)
	}
	o.retireUnused(now)
	switch lossy := now.Before(o.lossyUntil); {
	case lossy && o.link.mesh.maySendParts():
		return o.superviseParts(now)
	case lossy:
		return o.superviseActive(now, lossyPolicy)
	case o.parts != nil:
		o.parts = nil
		o.active = nil // The oldest connection that is free takes over.
	}
	return o.superviseActive(now, usualPolicy)
}

func (o *outbound) superviseParts(now time.Time) time.Duration {
	if o.parts == nil {
		o.parts = &partSender{next: o.acked}
		o.active = nil
	}
	o.nudge(now)
	free := o.sendParts(now)
	if len(o.parts.parts) == 0 {
		return o.lossyUntil.Sub(now)
	}
	if free <= lossyPolicy.reserve && now.Sub(o.progressAt) < ackTimeout {
		o.dialSpares(now, lossyPolicy)
	}
	return lossyPolicy.delay / 4
}

func (o *outbound) superviseActive(now time.Time, policy hedgePolicy) time.Duration {
	delay := policy.delay + 2*o.roundTrip
	waitingSince := o.progressAt
	if o.active != nil {
		if len(o.active.pings) == 0 {
			return lossMemory
		}
		p := o.active.pings[0]
		if p.sent.After(waitingSince) {
			waitingSince = p.sent
		}
		rate := min(o.rate/2, policy.maxRate)
		due := waitingSince.Add(delay + time.Duration(float64(p.bytes)/rate*float64(time.Second)))
		if now.Before(due) {
			return min(due.Sub(now), delay)
		}
	}

	free := o.freeConns()
	switch {
	case len(free) > 0 && (o.active == nil || len(o.conns)-len(free) < policy.maxConns):
		o.active = free[0]
		signal(o.active.wake)
	case now.Sub(waitingSince) >= ackTimeout && o.active == nil:
		o.end(errNoConnection)
		return lossMemory
	case now.Sub(waitingSince) >= ackTimeout:
		return usualPolicy.delay // The peer is paused or cut off, and more connections would not help.
	}
	if len(free) <= policy.reserve {
		o.dialSpares(now, policy)
	}
	return delay
}

func (o *outbound) dialSpares(now time.Time, policy hedgePolicy) {
	if len(o.conns) >= policy.maxConns || now.Before(o.dialAt) {
		return
	}
	o.dialAt = now.Add(policy.delay + 2*o.roundTrip)
	mesh := o.link.mesh
	for range min(policy.dialsAtOnce, policy.maxDials-o.dialing) {
		if !now.Before(o.lossyUntil) && !mesh.doubtfulDials.AllowN(now, 1) || !mesh.outboundSpares.TryAcquire(1) {
			return
		}
		o.places++
		o.dialing++
		o.running.Go(o.dialSpare)
	}
}

// freeConns returns the connections that could take over, the oldest first.
func (o *outbound) freeConns() (free []*outConn) {
	for _, c := range o.conns {
		if c != o.active && len(c.pings) == 0 && !c.retired {
			free = append(free, c)
		}
	}
	return free
}

func (o *outbound) retireUnused(now time.Time) {
	if o.active == nil || now.Before(o.lossyUntil) {
		return
	}
	for _, c := range o.freeConns() {
		if now.Sub(c.pingedAt) >= lossMemory {
			c.retired = true
			signal(c.wake)
		}
	}
}

func (o *outbound) dialSpare() {
	conn, err := o.dial(o.ctx)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.dialing--
	switch {
	case err == nil:
		o.add(conn)
		signal(o.changed)
	case !errors.Is(err, context.DeadlineExceeded):
		o.dialAt = time.Now().Add(redialAfter) // The peer has refused, and would refuse the next one too.
	}
	o.releasePlaces()
}

// releasePlaces keeps a place for each connection and dial but one, since it does not matter which connection came first.
// The caller holds mu.
func (o *outbound) releasePlaces() {
	needed := max(0, len(o.conns)+o.dialing-1)
	o.link.mesh.outboundSpares.Release(int64(o.places - needed))
	o.places = needed
}
