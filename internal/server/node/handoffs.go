package node

import (
	"context"
	"time"
	"unsafe"

	"golang.org/x/sync/semaphore"

	"github.com/cellstone/cellstone/internal/replication/replica"
)

const (
	// maxHandOffMemory is each half of the handOffRoom of all but a small node. It holds two of the largest frames.
	maxHandOffMemory = 16 << 20

	// A hand-off whose keys and values come to no more than smallHandOff has room apart, and so never waits for a large one.
	smallHandOff = 64 << 10

	// A hand-off counts as at least leastHandOff, so clients cannot fill the loop's queue, and the fleet's own requests
	// always find a place in it.
	leastHandOff = 2 << 10
	maxHandOffs  = maxHandOffMemory/leastHandOff + 2*maxHandOffMemory/smallHandOff

	requestSize = int64(unsafe.Sizeof(replica.Request{}))
)

// A handOffRoom bounds the memory of the clients' requests that wait for the event loop. A hand-off that is larger than
// its room takes all of it. See journal/bugs/1183-hand-offs-have-no-limit-in-bytes.md.
//
// The room holds all that arrives in a long turn, however small the frames are. What did not fit would wait in the
// sockets, where admission cannot see it or refuse it, and would come back as a repeat once it had timed out.
type handOffRoom struct {
	small, large *semaphore.Weighted
	size         int64 // Of each.
}

func newHandOffRoom(size int64) handOffRoom {
	return handOffRoom{semaphore.NewWeighted(size), semaphore.NewWeighted(size), size}
}

// A requestBatch is one hand-off: the requests that the loop is given at a time.
type requestBatch struct {
	requests []replica.Request
	handedAt time.Duration       // On the loop's monotonic clock.
	room     *semaphore.Weighted // It is nil unless the batch holds some.
	size     int64
}

// take gives back the batch's room, and returns its requests.
func (b requestBatch) take() []replica.Request {
	if b.room != nil {
		b.room.Release(b.size)
	}
	return b.requests
}

// handOn queues requests for the loop. It waits for room, and drops them if ctx ends first or the node stops.
func (l *loop) handOn(ctx context.Context, requests []replica.Request, room handOffRoom) {
	batch := requestBatch{requests: requests, handedAt: l.uptime.read()}
	for i := range requests {
		if !requests[i].Agent { // The fleet's own requests are bounded by their senders.
			batch.room = room.small
			batch.size += int64(requests[i].Command.Size())
		}
	}
	if batch.size > smallHandOff {
		batch.room = room.large
	}
	batch.size = min(max(batch.size+int64(cap(requests))*requestSize, leastHandOff), room.size)
	if batch.room == nil || batch.room.TryAcquire(batch.size) || l.awaitRoom(ctx, &batch) {
		l.enqueue(ctx, batch)
	}
}

func (l *loop) awaitRoom(ctx context.Context, batch *requestBatch) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(l.ctx, cancel)()
	return batch.room.Acquire(ctx, batch.size) == nil
}

// deductWait takes the time that a client's request has spent on its way from its timeout, which its range's queue counts
// from when it gets the request.
func deductWait(req *replica.Request, waited time.Duration) {
	if timeout := req.Command.Timeout; timeout > waited {
		req.Command.Timeout -= waited
	} else if timeout > 0 {
		req.Shed = true
	}
}

// deleteRequests is slices.DeleteFunc, but copies no request unless it deletes one. A request has some 400 bytes.
func deleteRequests(requests []replica.Request, del func(*replica.Request) bool) []replica.Request {
	kept := 0
	for i := range requests {
		if del(&requests[i]) {
			continue
		}
		if kept != i {
			requests[kept] = requests[i]
		}
		kept++
	}
	clear(requests[kept:])
	return requests[:kept]
}
