package redis

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minLongQueue is Arrivals.longQueue for the buffer with which Linux opens a connection.
	minLongQueue = 32 << 10

	// wantedBuffer is how much a client with a token may have waiting in the kernel, where its bytes can be dated.
	wantedBuffer = 2 << 20

	// refillTime is how long a client may take to deliver what flow control has held back.
	refillTime = DefaultTimeout

	// These bound the samples that a connection keeps. With fewer samples, bytes are dated earlier.
	// Together they span DefaultTimeout.
	sampleSpacing = 10 * time.Millisecond
	maxSamples    = 256

	// After a read that has taken longRead, the node asks whether it or the bytes came late.
	longRead = 100 * time.Millisecond
)

// Arrivals reads from a socket, and works out how long ago the client may have sent what was read. It belongs beneath
// TLS and all buffers. Until a Listener serves the connection, it only reads.
//
// The kernel does not say when a byte arrived, but it does say how many are waiting. If few are, then the client is
// not being held back, so all later bytes are sent after that moment.
// See journal/bugs/870-a-redis-command-that-waits-in-the-kernel.md.
type Arrivals struct {
	socket net.Conn
	dating bool
	pauses *pauseWatch

	// undated says that the last look at the queue could take no sample, because the client may be held back.
	undated atomic.Bool

	mu        sync.Mutex // It is held during a read.
	longQueue int        // So many unread bytes show that flow control may be holding the client back.
	offset    int64      // How many bytes have been read since dating began.
	readFrom  int64      // The offset at which the last of those reads began, or -1.
	samples   []queueSample
	sentAfter time.Time     // The date of the last read.
	overslept time.Duration // How long bytes have waited for a read that was under way, since the last command.

	// A client that was held back may still have old bytes to deliver when the queue has become short. Until heldUntil,
	// the only proof that it has none is an empty queue at the end of a command.
	heldUntil    time.Time
	atCommandEnd bool
}

// A queueSample says that the bytes from an offset on were sent after some time.
type queueSample struct {
	offset int64
	at     time.Time
}

// NewArrivals returns the reader of a socket that may turn out to be a Redis client's.
func NewArrivals(socket net.Conn) *Arrivals {
	return &Arrivals{socket: socket, longQueue: minLongQueue, readFrom: -1}
}

func (a *Arrivals) startDating(pauses *pauseWatch) {
	a.pauses = pauses
	a.dating = true
	a.sentAfter = time.Now()
	a.samples = []queueSample{{at: a.sentAfter}}
}

// widen lets more bytes wait before the client is held back. About half of a buffer is open to data, so the window is
// certainly open while a quarter is in use.
func (a *Arrivals) widen() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.longQueue = max(minLongQueue, growReceiveBuffer(a.socket, wantedBuffer)/4)
}

// Read implements io.Reader.
func (a *Arrivals) Read(b []byte) (int, error) {
	if !a.dating {
		return a.socket.Read(b)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	caughtUp := a.sampleQueue()
	began := time.Now()
	n, err := a.socket.Read(b)
	now := time.Now()
	pause := a.pauseDuring(now.Sub(began), now)
	a.overslept += pause
	if caughtUp {
		a.samples = append(a.samples[:0], queueSample{a.offset, now.Add(-pause)})
	}
	for len(a.samples) > 1 && a.samples[1].offset <= a.offset {
		a.samples = a.samples[1:]
	}
	a.sentAfter = a.samples[0].at
	a.readFrom, a.offset = a.offset, a.offset+int64(n)
	a.atCommandEnd = false
	return n, err
}

// pauseDuring returns how long the bytes of a read may have been waiting for its end. A read ends as soon as they come,
// unless the node is paused. The kernel knows only when the last bytes came, and the watch only notices long pauses.
// See journal/bugs/1181-a-paused-node-and-redis.md.
func (a *Arrivals) pauseDuring(read time.Duration, end time.Time) time.Duration {
	if read < longRead {
		return 0
	}
	age := max(sinceLastData(a.socket), a.pauses.justEnded(end))
	if age < longRead { // The kernel's clock is coarse.
		return 0
	}
	return min(age, read)
}

// sampleQueue looks at the socket's queue. It reports whether all that the client has sent has been read.
func (a *Arrivals) sampleQueue() (caughtUp bool) {
	now := time.Now()
	queued := queuedBytes(a.socket)
	switch {
	case queued >= a.longQueue:
		a.heldUntil = now.Add(refillTime)
		a.undated.Store(true)
		return false
	case queued == 0 && a.atCommandEnd:
		a.heldUntil = time.Time{}
	case now.Before(a.heldUntil):
		return false
	}
	a.undated.Store(false)
	if len(a.samples) < maxSamples && a.isSampleDue(now) {
		a.samples = append(a.samples, queueSample{a.offset + int64(queued), now})
	}
	return queued == 0
}

// hasLongQueue reports whether flow control may be holding the client back.
func (a *Arrivals) hasLongQueue() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return queuedBytes(a.socket) >= a.longQueue
}

func (a *Arrivals) isSampleDue(now time.Time) bool {
	return now.Sub(a.samples[len(a.samples)-1].at) >= sampleSpacing
}

// beforeReplying takes a sample, so that what a client sends in return is not dated from before the replies. A read
// that is under way needs none.
func (a *Arrivals) beforeReplying() {
	if !a.mu.TryLock() {
		return
	}
	defer a.mu.Unlock()
	if a.isSampleDue(time.Now()) {
		a.sampleQueue()
	}
}

// lastDate returns the earliest time at which the bytes of the last read may have been sent.
func (a *Arrivals) lastDate() time.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.sentAfter
}

// mark returns the end of all the bytes that have arrived, read or not.
func (a *Arrivals) mark() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.offset + int64(queuedBytes(a.socket))
}

// isBefore reports whether the last read had any bytes from before a mark.
func (a *Arrivals) isBefore(mark int64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.readFrom < mark
}

// endCommand is called when a command has been read. It returns the earliest time at which that may have been sent,
// and how long a pause of the node kept it from being read.
func (a *Arrivals) endCommand(nothingBuffered bool) (sentAfter time.Time, overslept time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.atCommandEnd = nothingBuffered
	overslept = a.overslept
	a.overslept = 0
	return a.sentAfter, overslept
}

// postpone leaves a wait that has just ended out of the age of all bytes that were sent before it.
func (a *Arrivals) postpone(wait time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	a.sentAfter = earlier(a.sentAfter.Add(wait), now)
	for i := range a.samples {
		a.samples[i].at = earlier(a.samples[i].at.Add(wait), now)
	}
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}
