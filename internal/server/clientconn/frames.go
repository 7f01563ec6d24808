package clientconn

import (
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/platform/wire"
)

// framePartTime is how long a sender may take over a sixteenth of a large frame while other frames wait for memory. It
// allows for one TCP retransmission, which takes at least 200 ms, and a round trip between regions.
const framePartTime = 500 * time.Millisecond

// FrameMemory bounds the large frames that all of a node's sessions are receiving, until their requests have been
// handed on. Commands from other nodes have memory of their own, so that leases and streams never wait behind clients.
type FrameMemory struct {
	clients, nodes *wire.FrameMemory
	decodedOps     atomic.Int64 // The operations that sessions have decoded, and have yet to hand on.
}

// NewFrameMemory returns a FrameMemory with so many bytes for clients' frames, and for those of other nodes.
func NewFrameMemory(forClients, forNodes int64) *FrameMemory {
	return &FrameMemory{
		clients: wire.NewFrameMemory(forClients, framePartTime),
		nodes:   wire.NewFrameMemory(forNodes, framePartTime),
	}
}

func (m *FrameMemory) of(purpose wire.Purpose) *wire.FrameMemory {
	if purpose == wire.ForAgent {
		return m.nodes
	}
	return m.clients
}
