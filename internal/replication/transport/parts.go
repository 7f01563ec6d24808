package transport

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/platform/wire"
)

// This file carries a conversation over a link that is known to lose packets.
//
// At a loss of 10%, a connection stalls after every few dozen packets. It then carries a few hundred kilobytes a second,
// and a large frame hardly ever gets through in one go. So the sender cuts its frames into parts, and spreads them over
// all connections that are not stalled. A part that is late is sent again by itself. Each says where it belongs, and the
// receiver puts them together. See journal/9400-a-lossy-link-under-load.md.

const (
	// partSize is the most that a part has of its frame's body. It fits in three packets.
	partSize = 4000

	// batchBytes is about the most that a connection is given at once. It gets no more until it has returned its pings.
	batchBytes = 24 << 10

	// partsWindow bounds what the receiver holds. No frame is begun while this much, from the oldest that it lacks, is under way.
	partsWindow = 2 << 20

	// partOverhead is counted for each part, so that small frames fill the window too.
	partOverhead = 256

	// maxPings bounds the pings under way on a connection, beyond which it is not nudged.
	maxPings = 6

	partHeader = 8 + 4 + 4
)

// A part is the body of a wire.KindPart.
type part struct {
	number       uint64 // Of its frame.
	index, count uint32 // Among the parts of that frame.
	data         []byte // The frame's kind and body, or a piece of them.
}

func (p part) frame() []byte {
	b := wire.StartFrame(make([]byte, 0, wire.HeaderSize+partHeader+len(p.data)), wire.KindPart)
	b = binary.BigEndian.AppendUint64(b, p.number)
	b = binary.BigEndian.AppendUint32(b, p.index)
	b = binary.BigEndian.AppendUint32(b, p.count)
	return wire.SealFrame(append(b, p.data...))
}

func parsePart(body []byte) (p part, ok bool) {
	if len(body) <= partHeader {
		return p, false
	}
	p = part{binary.BigEndian.Uint64(body), binary.BigEndian.Uint32(body[8:]), binary.BigEndian.Uint32(body[12:]), body[partHeader:]}
	return p, p.index < p.count
}

func (p part) weight() int { return len(p.data) + partOverhead }

// A sentPart is a part that the sender has cut.
type sentPart struct {
	part
	sentAt time.Time // Most lately.
	copies int       // How often it has been sent.
	acked  bool
}

// A partSender holds the parts of the frames that are under way. The outbound's mu guards it.
type partSender struct {
	parts  []*sentPart // In order.
	weight int
	next   uint64 // The number of the first frame that has not been cut.

	probedAt time.Time // When a part was last repeated that nothing had overtaken.
}

func (s *partSender) cut(frame []byte) {
	pieces := slices.Collect(slices.Chunk(frame[wire.HeaderSize-1:], partSize))
	for i, data := range pieces {
		p := part{number: s.next, index: uint32(i), count: uint32(len(pieces)), data: data}
		s.parts = append(s.parts, &sentPart{part: p})
		s.weight += p.weight()
	}
	s.next++
}

// trim drops the frames that the receiver has whole, and returns the number of the first that it may lack. It is known
// to have those before acked.
func (s *partSender) trim(acked uint64) uint64 {
	lacking := slices.IndexFunc(s.parts, func(p *sentPart) bool { return !p.acked && p.number >= acked })
	s.next = max(s.next, acked)
	first := s.next
	if lacking >= 0 {
		first = s.parts[lacking].number
	}
	for len(s.parts) > 0 && s.parts[0].number < first {
		s.weight -= s.parts[0].weight()
		s.parts[0] = nil
		s.parts = s.parts[1:]
	}
	return first
}

// due returns the parts that have been waiting for delay, those that have never been sent, and the bytes of the others.
func (s *partSender) due(now time.Time, delay time.Duration) (late, fresh []*sentPart, inFlight int) {
	for _, p := range s.parts {
		switch {
		case p.acked:
		case p.copies == 0:
			fresh = append(fresh, p)
		case now.Sub(p.sentAt) >= delay:
			late = append(late, p)
		default:
			inFlight += len(p.data)
		}
	}
	return late, fresh, inFlight
}

// sendParts gives what is due to the free connections. It returns how many of those are left. The caller holds mu.
func (o *outbound) sendParts(now time.Time) (left int) {
	s := o.parts
	for s.weight < partsWindow {
		if s.next == o.acked+uint64(len(o.kept)) {
			fresh, taken := o.link.takeUpTo(partsWindow - s.weight)
			o.link.mesh.queued.Add(-taken)
			if len(fresh) == 0 || o.ctx.Err() != nil { // The link may have dropped frames, and none may follow the gap.
				break
			}
			o.keep(fresh)
		}
		s.cut(o.kept[s.next-o.acked])
	}

	free, delay := o.freeConns(), o.queue.lateAfter()
	late, fresh, inFlight := s.due(now, delay)

	// A part that no later ping has overtaken may only be in a queue. One of those is repeated, to find that out.
	mayProbe := now.Sub(s.probedAt) >= delay
	late = slices.DeleteFunc(late, func(p *sentPart) bool {
		isInDoubt := !p.sentAt.Before(o.latestReturned)
		if isInDoubt && mayProbe {
			s.probedAt, mayProbe = now, false
			return false
		}
		if isInDoubt {
			inFlight += len(p.data)
		}
		return isInDoubt
	})

	// Everything waits for a late part, so it goes in a small batch, and twice while the link has room to spare.
	for len(late) > 0 && len(free) > 0 {
		batch, c := late, free[len(free)-1]
		late, free = o.sendBatch(c, batch, pingBytes, now), free[:len(free)-1]
		if inFlight += c.inFlight; len(free) > lossyPolicy.reserve && !o.queue.stands {
			o.sendBatch(free[0], batch, pingBytes, now)
			free = free[1:]
		}
	}
	for ; len(fresh) > 0 && len(free) > 0 && inFlight < o.queue.limit; free = free[1:] {
		fresh = o.sendBatch(free[0], fresh, min(batchBytes, o.queue.limit-inFlight), now)
		inFlight += free[0].inFlight
	}
	o.queue.most = max(o.queue.most, inFlight)
	return len(free)
}

// nudge pings each stalled connection a few more times. TCP resends at once when a later packet arrives, and without
// one it waits for its timer.
func (o *outbound) nudge(now time.Time) {
	for _, c := range o.conns {
		if len(c.pings) > 0 && len(c.pings) < maxPings && now.Sub(c.pingedAt) >= o.queue.lateAfter()-lossyPolicy.delay/2 {
			c.unsent = append(c.unsent, o.ping(c, now))
			signal(c.wake)
		}
	}
}

// sendBatch has c send the first of some parts, up to about size bytes, and returns the others.
func (o *outbound) sendBatch(c *outConn, parts []*sentPart, size int, now time.Time) (rest []*sentPart) {
	// The oldest connection keeps the usual timeouts, and carries on once the loss has ended.
	if !c.hurried && c != o.conns[0] {
		c.hurried = true
		shortenTimeouts(c.conn)
	}
	for ; len(parts) > 0 && size > 0; parts = parts[1:] {
		p := parts[0]
		p.sentAt = now
		p.copies++
		size -= len(p.data)
		c.unsent = append(c.unsent, p.frame())
		c.unpingedParts = append(c.unpingedParts, p)
		c.unpingedBytes += len(p.data)
		c.inFlight += len(p.data)
		if c.unpingedBytes >= pingBytes || len(parts) == 1 || size <= 0 {
			c.unsent = append(c.unsent, o.ping(c, now))
		}
	}
	signal(c.wake)
	return parts
}

// An assembly holds the parts that have arrived of frames that have not been delivered. The inbound's turn guards it.
type assembly struct {
	frames map[uint64]*partialFrame
	weight int
}

type partialFrame struct {
	count  uint32
	pieces map[uint32][]byte
	weight int
}

// maxAssembly is more than a sender ever has under way.
const maxAssembly = partsWindow + 2*wire.MaxFrameSize

// add reports whether the part agrees with the others, and fits.
func (a *assembly) add(p part) bool {
	if a.frames == nil {
		a.frames = map[uint64]*partialFrame{}
	}
	f := a.frames[p.number]
	if f == nil {
		f = &partialFrame{count: p.count, pieces: map[uint32][]byte{}}
		a.frames[p.number] = f
	}
	if f.count == p.count && f.pieces[p.index] == nil {
		f.pieces[p.index] = p.data
		f.weight += p.weight()
		a.weight += p.weight()
	}
	return f.count == p.count && a.weight <= maxAssembly
}

// whole returns a frame, if all its parts are there.
func (a *assembly) whole(number uint64) (_ wire.Kind, body []byte, ok bool) {
	f := a.frames[number]
	if f == nil || len(f.pieces) < int(f.count) {
		return 0, nil, false
	}
	data := make([]byte, 0, f.weight-len(f.pieces)*partOverhead)
	for i := range f.count {
		data = append(data, f.pieces[i]...)
	}
	return wire.Kind(data[0]), data[1:], true
}

func (a *assembly) drop(number uint64) {
	if f := a.frames[number]; f != nil {
		a.weight -= f.weight
		delete(a.frames, number)
	}
}
