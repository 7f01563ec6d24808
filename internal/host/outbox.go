package host

import (
	"slices"

	"github.com/cellstone/cellstone/internal/cell"
	"github.com/cellstone/cellstone/internal/liveness"
	"github.com/cellstone/cellstone/internal/peer"
	"github.com/cellstone/cellstone/internal/wire"
)

// fullFrame is the size at which a frame goes without waiting for the end of
// the turn. The largest message still fits on top of it.
const fullFrame = 1 << 20

// An outbox gathers a turn's messages into one frame for each peer.
type outbox struct {
	shell  Shell
	frames []openFrame
}

type openFrame struct {
	to   cell.NodeID
	data []byte
}

func (o *outbox) add(to cell.NodeID, m peer.Message) {
	i := slices.IndexFunc(o.frames, func(f openFrame) bool { return f.to == to })
	if i < 0 {
		i = len(o.frames)
		o.frames = append(o.frames, openFrame{to: to, data: wire.StartFrame(make([]byte, 0, 256), wire.KindPeer)})
	}
	if o.frames[i].data = peer.Append(o.frames[i].data, m); len(o.frames[i].data) >= fullFrame {
		o.shell.Send(to, wire.SealFrame(o.frames[i].data))
		o.frames = slices.Delete(o.frames, i, i+1)
	}
}

func (o *outbox) beat(to cell.NodeID, beat liveness.Beat) { o.add(to, peer.Message{Beat: &beat}) }

func (o *outbox) flush() {
	for _, f := range o.frames {
		o.shell.Send(f.to, wire.SealFrame(f.data))
	}
	clear(o.frames)
	o.frames = o.frames[:0]
}
