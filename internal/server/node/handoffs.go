package node

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/cellstone/cellstone/internal/replication/replica"
)

const (
	// maxHandOffMemory is the handOffRoom of all but a small node. It holds two of the largest frames.
	maxHandOffMemory = 16 << 20

	// A hand-off of up to smallHandOff needs no room, and so never waits for a large one. The queue's length bounds those.
	smallHandOff = 64 << 10
)

// A handOffRoom bounds the clients' requests in the large hand-offs that wait for the event loop. One that is larger than
// the room takes all of it. See journal/bugs/1183-hand-offs-have-no-limit-in-bytes.md.
type handOffRoom struct {
	*semaphore.Weighted
	size int64
}

// A requestBatch is one hand-off: the requests that the loop is given at a time.
type requestBatch struct {
	requests []replica.Request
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
	batch := requestBatch{requests: requests}
	for i := range requests {
		if !requests[i].Agent { // The fleet's own requests are bounded by their senders.
			batch.size += int64(requests[i].Command.Size())
		}
	}
	if batch.size <= smallHandOff {
		l.enqueue(ctx, batch)
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(l.ctx, cancel)()
	batch.room = room.Weighted
	batch.size = min(batch.size, room.size)
	if room.Acquire(ctx, batch.size) != nil {
		return
	}
	l.enqueue(ctx, batch)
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
