package node

import (
	"encoding/binary"
	"sync"
)

const (
	http2PrefaceSize = 24

	// These are types of HTTP/2 frames.
	headersFrame = 1
	goAwayFrame  = 7

	anyStream = 1<<31 - 1
)

// goAway returns the HTTP/2 frame that asks a client to begin no more streams, and promises that none after last is served.
func goAway(last uint32) []byte {
	const length, noError = 8, 0
	frame := []byte{0, 0, length, goAwayFrame, 0, 0, 0, 0, 0}
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(frame, last), noError)
}

// A streamGate follows the frames that an HTTP/2 server reads, to know the last stream that it can have begun.
type streamGate struct {
	mu     sync.Mutex
	skip   int // The bytes before the next frame's header.
	header [9]byte
	filled int
	last   uint32
	sealed bool
}

// pass is given all that the client sends, and reports whether the server may have it.
func (g *streamGate) pass(b []byte) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	for !g.sealed && len(b) > 0 {
		skipped := min(g.skip, len(b))
		copied := copy(g.header[g.filled:], b[skipped:])
		g.skip -= skipped
		g.filled += copied
		b = b[skipped+copied:]
		if g.filled < len(g.header) {
			break
		}
		g.skip, g.filled = int(binary.BigEndian.Uint32(g.header[:])>>8), 0
		if g.header[3] == headersFrame {
			g.last = max(g.last, binary.BigEndian.Uint32(g.header[5:])&anyStream)
		}
	}
	return !g.sealed
}

// seal lets nothing more pass, and returns the last stream that has.
func (g *streamGate) seal() uint32 {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.sealed = true
	return g.last
}
