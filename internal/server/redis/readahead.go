package redis

import (
	"encoding/binary"
	"math/bits"
	"time"

	"github.com/cellstone/cellstone/internal/platform/fairshare"
)

const (
	// maxReadAhead bounds what one connection has taken from the kernel, and has yet to parse.
	maxReadAhead = 8 << 20

	// cleanEndsNeeded is how many of the last eight queues must have ended with a whole command. One may do so by
	// chance, and one may fail to because its client was in the middle of a write.
	cleanEndsNeeded = 3
)

// A readAhead finds out whether a long queue is all that its client has sent.
//
// A client that shares a connection among many callers can keep the queue long for ever, with commands that are all
// fresh. So can one huge pipeline, whose rest is held back and grows old. The node tells them apart by taking the whole
// queue from the kernel. Flow control cuts a pipeline anywhere, and refills the queue until there is no room to take it.
// The queues of a client that is not held back end where its commands do.
// See journal/1185-fresh-counters-beside-large-values.md.
type readAhead struct {
	share  *fairshare.Share // It is nil until the client has shown a token.
	queues []takenQueue     // The oldest first.
	unread int

	// overflowed says that a queue did not fit. No more are taken until the client is no longer held back.
	overflowed bool
	cleanEnds  uint8 // One bit for each of the last queues.
}

// A takenQueue is all that the kernel held at some time.
type takenQueue struct {
	bytes []byte
	read  int
	at    time.Time
}

// takeQueue moves the kernel's queue into memory, if it is long and there is room.
func (a *Arrivals) takeQueue() {
	ahead := &a.ahead
	if ahead.share == nil || ahead.overflowed {
		return
	}
	now := time.Now()
	size := queuedBytes(a.socket)
	if size < a.longQueue {
		return
	}
	if ahead.unread+size > maxReadAhead || !ahead.share.Take(int64(size)) {
		ahead.overflowed = true
		return
	}
	a.heldUntil = now.Add(refillTime)
	bytes := make([]byte, size)
	n, _ := a.socket.Read(bytes) // After an error, the next read fails too.
	if n == 0 {
		ahead.share.Charge(int64(-size))
		return
	}
	ahead.queues = append(ahead.queues, takenQueue{bytes: bytes[:n], at: now})
	ahead.unread += n
	if n < size {
		ahead.overflowed = true
	}
}

// endQueue drops a queue that has been parsed. If its client was not held back, the later bytes were sent after it was taken.
func (a *Arrivals) endQueue() {
	ahead := &a.ahead
	if len(ahead.queues) > 0 && ahead.queues[0].read == len(ahead.queues[0].bytes) {
		ended := ahead.queues[0]
		ahead.queues[0] = takenQueue{}
		ahead.queues = ahead.queues[1:]
		ahead.share.Charge(int64(-cap(ended.bytes)))
		ahead.cleanEnds <<= 1
		if ahead.overflowed || !a.atCommandEnd || !a.records.atEnd() {
			return
		}
		ahead.cleanEnds |= 1
		if bits.OnesCount8(ahead.cleanEnds) >= cleanEndsNeeded && ended.at.After(a.samples[0].at) {
			a.samples[0].at = ended.at
		}
	}
}

// next reads from the queues that were taken, and then from the socket.
func (a *Arrivals) next(b []byte) (n int, err error) {
	ahead := &a.ahead
	if ahead.unread == 0 {
		n, err = a.socket.Read(b)
	} else if err = checkReadable(a.socket); err == nil { // A client that has left, or a node that stops, ends these too.
		first := &ahead.queues[0]
		n = copy(b, first.bytes[first.read:])
		first.read += n
		ahead.unread -= n
	}
	a.records.pass(b[:n])
	return n, err
}

// stopReadingAhead gives back all memory. What has not been read is lost, as it is in a socket that is closed.
func (a *Arrivals) stopReadingAhead() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ahead.share == nil {
		return
	}
	for _, queue := range a.ahead.queues {
		a.ahead.share.Charge(int64(-cap(queue.bytes)))
	}
	a.ahead.share.Close()
	a.ahead = readAhead{}
}

// tlsRecords follows the records of a connection, if it speaks TLS. A record that has come in part is hidden from the
// parser, which may then seem to be at the end of all that was read.
type tlsRecords struct {
	plain, begun bool

	header  [5]byte
	filled  int // How much of the header has come.
	missing int // The rest of the record whose header has come.
}

func (r *tlsRecords) atEnd() bool { return r.filled == 0 && r.missing == 0 }

// pass is given every byte of the connection, in order.
func (r *tlsRecords) pass(b []byte) {
	const handshake = 22
	if !r.begun && len(b) > 0 {
		r.begun = true
		r.plain = b[0] != handshake
	}
	for !r.plain && len(b) > 0 {
		n := min(r.missing, len(b))
		r.missing -= n
		if n == 0 {
			n = copy(r.header[r.filled:], b)
			r.filled += n
		}
		if r.filled == len(r.header) {
			r.filled = 0
			r.missing = int(binary.BigEndian.Uint16(r.header[3:]))
		}
		b = b[n:]
	}
}
