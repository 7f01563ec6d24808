package rangeclient

import (
	"net"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

const (
	frameTarget = wire.MaxOpenFrameSize / 4 // A frame is closed once it has passed this size.
	redialPause = 50 * time.Millisecond

	// A link that owes answers is pinged after this much silence, and is quiet
	// once the echo is this much later than a round trip.
	pingAfter = 60 * time.Millisecond

	// A frame that has been arriving for this long shows that the network is the bottleneck. The largest frame takes
	// less at 70 Mbit/s.
	slowFrameAfter = time.Second

	// slowFrameGrace is how long after the last byte of a slow frame the link still counts as backlogged. It covers
	// the gap until the next frame has become slow, and a few retransmissions.
	slowFrameGrace = 5 * time.Second
)

// deadAfter is how long a link may be quiet before it is dialled again. In bulk,
// a ping can be behind megabytes that the kernel has yet to send.
var deadAfter = [classCount]time.Duration{urgent: 10 * time.Second, bulk: 45 * time.Second}

// A line is one class of traffic to one node.
type line struct {
	addr  string
	class class
}

// A link is one connection on a line, from before it is dialled.
type link struct {
	line
	relay  string   // The address of the node that relays the connection, or "" if it is direct.
	conn   net.Conn // Nil until it is open.
	cancel func()
	wake   chan struct{} // Tells the writer that there is work.
	failed time.Time     // Zero until it has ended.

	small     []byte       // Frames of questions and pings, to be written.
	queue     []*rangeCall // To be written.
	sent      map[wire.CallID]*rangeCall
	questions map[wire.CallID]topic
	lastCall  wire.CallID

	checked   time.Time // When a relayed link last tried the direct path.
	heard     time.Time // When any byte last came.
	slowFrame time.Time // When a byte of a slow frame last came or left.
	answered  time.Time // When a result last came.
	owing     time.Time // When it last began to owe something.
	pinged    time.Time // Zero unless an echo is owed.
	pingLeft  time.Time // When that ping was written, which may have waited for the dial.
	roundTrip time.Duration
}

func (k *link) owes() bool { return len(k.queue)+len(k.sent)+len(k.questions) > 0 }

func (k *link) addWork(now time.Time) {
	if !k.owes() {
		k.owing = now
	}
	select {
	case k.wake <- struct{}{}:
	default:
	}
}

func (k *link) carry(p *rangeCall, now time.Time) {
	k.addWork(now)
	p.link, k.queue = k, append(k.queue, p)
}

func (k *link) drop(p *rangeCall) {
	if p.call != 0 {
		delete(k.sent, p.call)
	} else {
		k.queue = slices.DeleteFunc(k.queue, func(other *rangeCall) bool { return other == p })
	}
}

// ask puts a question, unless the node still owes the answer to it.
func (k *link) ask(about topic, q wire.Locate, now time.Time) {
	for _, owed := range k.questions {
		if owed == about {
			return
		}
	}
	k.addWork(now)
	k.lastCall++
	q.Call, k.questions[k.lastCall] = k.lastCall, about
	k.small = append(k.small, wire.JSONFrame(wire.KindLocate, q)...)
}

// probe pings a node that owes answers and is sending nothing. That costs nine
// bytes, however many ranges are waiting for it.
func (k *link) probe(now time.Time) {
	if k.owes() && now.Sub(k.owing) > pingAfter {
		k.ping(now)
	}
}

func (k *link) ping(now time.Time) {
	if k.pinged.IsZero() && now.Sub(k.heard) > pingAfter {
		k.addWork(now)
		k.pinged, k.small = now, append(k.small, wire.Frame(wire.KindPing, nil)...)
	}
}

// quietFor returns how long the node has been overdue. Part of a reply counts
// as a sign of life, however slowly it comes.
func (k *link) quietFor(now time.Time) time.Duration {
	if k.pinged.IsZero() {
		return 0
	}
	return now.Sub(later(k.heard, k.pinged)) - k.roundTrip - pingAfter
}

// reachesMachine reports whether the kernel knows that a direct link's ping has arrived. k may be nil.
func (k *link) reachesMachine() (known bool) {
	if k != nil && k.failed.IsZero() && k.relay == "" && !k.pingLeft.IsZero() {
		wire.Control(k.conn, func(fd int) {
			unacknowledged, err := unix.IoctlGetInt(fd, unix.SIOCOUTQ)
			known = err == nil && unacknowledged == 0
		})
	}
	return known
}

// backlogged reports whether answers are queueing on a bulk connection, behind a frame that is still moving. A command
// that has been sent on it does not time out meanwhile. Its caller would only ask again, and the new answer would queue
// behind the old one, so that on a narrow link no large answer would ever come in time. See journal/bugs/563.
func (k *link) backlogged(now time.Time) bool {
	return k.class == bulk && now.Sub(k.slowFrame) < slowFrameGrace
}

func (k *link) dead(now time.Time) bool { return k.quietFor(now) > deadAfter[k.class] }

// appendFrames appends what is next to be written. From here on it may run.
func (k *link) appendFrames(b []byte, now time.Time) []byte {
	if b, k.small = append(b, k.small...), nil; !k.pinged.IsZero() && k.pingLeft.IsZero() {
		k.pingLeft = now
	}
	if len(k.queue) == 0 {
		return b
	}
	start, taken := len(b), 0
	for b = wire.StartFrame(b, wire.KindCommands); taken < len(k.queue) && len(b)-start < frameTarget; taken++ {
		k.lastCall++
		p := k.queue[taken]
		p.call, p.sentAt, k.sent[k.lastCall] = k.lastCall, now, p
		b = append(codec.AppendUint(b, p.call), p.command...)
	}
	if k.queue = slices.Delete(k.queue, 0, taken); len(k.queue) > 0 {
		k.addWork(now)
	}
	wire.SealFrame(b[start:])
	return b
}

// noteEcho keeps the shortest round trip: a longer one was spent in a queue or a pause.
func (k *link) noteEcho(now time.Time) {
	const farthest = 300 * time.Millisecond
	if took := min(now.Sub(k.pingLeft), farthest); k.roundTrip == 0 || took < k.roundTrip {
		k.roundTrip = took
	}
	k.pinged, k.pingLeft = time.Time{}, time.Time{}
}
