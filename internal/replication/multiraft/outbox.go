package multiraft

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/replication/liveness"
	"github.com/cellstone/cellstone/internal/replication/message"
	"github.com/cellstone/cellstone/internal/replication/rounds"
)

// fullFrame is the size at which a frame goes without waiting for the end of
// the turn. The largest message still fits on top of it.
const fullFrame = wire.MaxOpenFrameSize

// dawdle is how long unhurried messages wait for a frame to share. Under load they
// would otherwise double the frames, and so the wake-ups. It is long enough for the next paced round to carry them.
const dawdle = rounds.MaxTick + 2*time.Millisecond

// An outbox gathers a turn's messages into one frame for each peer.
type outbox struct {
	shell  Shell
	now    time.Duration
	frames []openFrame
	closed bool // It takes no more messages.

	trusted *uint64 // If not nil, it is the first message of each frame.
}

type openFrame struct {
	to   cell.NodeID
	data []byte
	due  time.Duration
}

func (o *outbox) add(to cell.NodeID, m message.Message) {
	if o.closed {
		return
	}
	i := slices.IndexFunc(o.frames, func(f openFrame) bool { return f.to == to })
	if i < 0 {
		i = len(o.frames)
		o.frames = append(o.frames, openFrame{to: to, data: wire.StartFrame(make([]byte, 0, 256), wire.KindPeer), due: o.now + dawdle})
		if o.trusted != nil {
			o.frames[i].data = message.Append(o.frames[i].data, message.Message{Trusted: o.trusted})
		}
	}
	if !m.Unhurried {
		o.frames[i].due = o.now
	}
	if o.frames[i].data = message.Append(o.frames[i].data, m); len(o.frames[i].data) >= fullFrame {
		o.shell.Send(to, wire.SealFrame(o.frames[i].data))
		o.frames = slices.Delete(o.frames, i, i+1)
	}
}

// announceTrust puts a mark ahead of every message that is added from now on.
func (o *outbox) announceTrust(mark uint64) {
	o.trusted = &mark
	for i := range o.frames {
		o.frames[i].data = message.Append(o.frames[i].data, message.Message{Trusted: o.trusted})
	}
}

func (o *outbox) heartbeat(to cell.NodeID, heartbeat liveness.Heartbeat) {
	o.add(to, message.Message{Heartbeat: &heartbeat})
}

// flush sends the frames that are due. It returns the sooner of wake and when the next is.
func (o *outbox) flush(wake time.Duration) time.Duration {
	o.frames = slices.DeleteFunc(o.frames, func(f openFrame) bool {
		if f.due > o.now {
			wake = min(wake, f.due)
			return false
		}
		o.shell.Send(f.to, wire.SealFrame(f.data))
		return true
	})
	return wake
}
