package node

import (
	"context"
	"iter"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/replication/replica"
	"github.com/cellstone/cellstone/internal/storage/store"
)

const (
	// A reader takes about this long of reading at a time: many rows if they are in
	// memory, and a few if they are on the disk, which is quickest asked for all at once.
	fetchTime = 500 * time.Microsecond

	// maxFetchRows bounds that, for the moment when rows that were in memory are followed by rows that are not.
	maxFetchRows = 32

	inMemory = 50 * time.Microsecond // A row that takes longer came from the disk.

	// While the disk takes longer than slowFetch, there are fewer readers, down to fewReaders. More would only move the
	// wait into the disk's own queue, where nothing can be refused, and where the log's writes wait too.
	slowFetch  = 50 * time.Millisecond
	fewReaders = 8

	// sampleEvery is how often a node that has stopped reading ahead checks that its rows are still in memory.
	sampleEvery = 100 * time.Millisecond

	// queueFullPause is how often a connection looks for room in a full queue.
	queueFullPause = 10 * time.Millisecond
)

// maxReaders returns how many goroutines may read ahead for clients at once. Each holds a thread while it waits for the
// disk, and keeps a dozen or more of the store's files open, beyond those in Pebble's own cache.
func maxReaders(files int) int { return min(max(files/256, 2), 128) }

// A rowSource is what a prefetcher needs of a store.Store.
type rowSource interface {
	Misses(iter.Seq[store.Key]) []store.Miss
	Fetch([]store.Miss) error
}

// A prefetcher reads the rows that requests will need, so that the event loop does not wait for the disk, and then hands
// the requests to the loop. All of a node's connections share it.
//
// A client's connection does not wait for the disk either. If it did, an excess of requests would wait in its socket,
// where nothing sees it, and the disk would spend all its time on callers that have given up. See journal/bugs/1084.
type prefetcher struct {
	loop       *loop
	rows       rowSource
	maxSize    int // Of the queue, in bytes.
	maxReaders int

	// The fleet's own requests are never refused or reordered, and do not wait behind clients. Each of their connections
	// reads for itself, while it holds a place in this channel.
	urgentReaders chan struct{}

	handOffRoom handOffRoom

	mu       sync.Mutex
	queue    readQueue
	readers  int           // That are running.
	limit    float64       // How many may be. It follows the disk's delay.
	rowTime  time.Duration // That a row has taken lately.
	lastRead time.Time
}

func newPrefetcher(l *loop, rows rowSource, maxSize, maxReaders int, handOffMemory int64) *prefetcher {
	return &prefetcher{
		loop: l, rows: rows, maxSize: maxSize, maxReaders: maxReaders,
		urgentReaders: make(chan struct{}, max(maxReaders/4, 1)),
		handOffRoom:   newHandOffRoom(handOffMemory),
		queue:         readQueue{lanes: map[laneKey]*readLane{}},
		limit:         float64(min(fewReaders, maxReaders)),
		rowTime:       fetchTime,
	}
}

// submit hands requests to the loop, each once its rows have been read. It waits while the loop or the queue is full.
func (p *prefetcher) submit(ctx context.Context, requests []replica.Request) {
	misses := p.missesOf(requests)
	if len(misses) == 0 {
		p.handOn(ctx, requests)
		return
	}
	ready, urgent, queued := p.enqueue(requests, misses)
	p.fetchUrgently(ctx, urgent)
	p.handOn(ctx, ready)
	for queued && p.shed() && ctx.Err() == nil {
		time.Sleep(queueFullPause)
	}
}

func (p *prefetcher) missesOf(requests []replica.Request) []store.Miss {
	// With processors to spare, a node that refuses is short only of its loop's time. Were the loop then to read every row
	// itself, it would fall further behind, and go on refusing a load that it had carried before. See journal/6871.
	// With none, it would spend some time on the rows of requests that it then refuses. IDs are always looked up here,
	// because an overload brings repeats, which would otherwise cost the loop far more than first attempts.
	skipsRows := len(p.loop.gate.Shedders()) > 0 && !p.loop.cpuProbe.machine.spare.Load() && p.rowsAreInMemory()
	return p.rows.Misses(func(yield func(store.Key) bool) {
		for i := range requests {
			req := &requests[i]
			for j := range req.Command.Ops {
				op := &req.Command.Ops[j]
				key := store.Key{Table: req.Command.Table, Position: req.Position, Key: op.Key, Request: i}
				if op.Kind == kv.Scan && !req.Agent {
					key.Scan = op
				}
				if !skipsRows && (key.Scan != nil || op.Kind.Properties().ReadsRow) && !yield(key) {
					return
				}
			}
			id := req.Command.ID
			if !id.IsZero() && !yield(store.Key{Table: req.Command.Table, Position: req.Position, ID: id, Request: i}) {
				return
			}
		}
	})
}

func (p *prefetcher) rowsAreInMemory() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rowTime < inMemory && time.Since(p.lastRead) < sampleEvery
}

// enqueue queues the clients' requests that have misses, and starts readers for them. It returns the other requests,
// in their order, and the misses of those.
func (p *prefetcher) enqueue(
	requests []replica.Request, misses []store.Miss,
) (ready []replica.Request, urgent []store.Miss, queued bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now, rows := time.Now(), 0
	ready = requests[:0]
	for i := range requests {
		n := 0
		for n < len(misses) && misses[n].Request == i {
			n++
		}
		if req := &requests[i]; n == 0 || req.Agent && !req.Command.Remote {
			ready = append(ready, *req)
			urgent = append(urgent, misses[:n]...)
		} else {
			p.queue.push(now, req, misses[:n])
			rows += n
		}
		misses = misses[n:]
	}
	clear(requests[len(ready):])
	for left := rows; left > 0 && p.readers < int(p.limit); left -= p.rowsInFetchTime() {
		p.startReader()
	}
	return ready, urgent, rows > 0
}

func (p *prefetcher) rowsInFetchTime() int { return max(int(fetchTime/(1+p.rowTime)), 1) }

func (p *prefetcher) fetchUrgently(ctx context.Context, misses []store.Miss) {
	if len(misses) == 0 {
		return
	}
	select {
	case p.urgentReaders <- struct{}{}:
		p.fetch(misses)
		<-p.urgentReaders
	case <-ctx.Done():
	}
}

func (p *prefetcher) fetch(misses []store.Miss) {
	if err := p.rows.Fetch(misses); err != nil {
		p.loop.fail(err)
	}
}

func (p *prefetcher) handOn(ctx context.Context, requests []replica.Request) {
	if len(requests) > 0 {
		p.loop.handOn(ctx, requests, p.handOffRoom)
	}
}

// shed refuses what has waited too long, and reports whether the queue is still full.
func (p *prefetcher) shed() (full bool) {
	p.mu.Lock()
	p.queue.shed(time.Now())
	refused, full := p.queue.takeDone(), p.queue.size > p.maxSize
	p.mu.Unlock()
	p.handOn(p.loop.ctx, refused) // They may be any connection's.
	return full
}

// startReader needs p.mu.
func (p *prefetcher) startReader() {
	p.readers++
	p.loop.poller.AddPending(1)
	p.loop.running.Go(func() {
		defer p.loop.poller.AddPending(-1)
		for p.readSome() {
		}
	})
}

// readSome reads the next few rows, and reports whether its reader is still needed. The last reader ends only when the
// queue is empty, or the node stops.
func (p *prefetcher) readSome() bool {
	p.mu.Lock()
	if p.queue.isEmpty() || p.readers > int(p.limit) || p.loop.ctx.Err() != nil {
		p.readers--
		p.mu.Unlock()
		return false
	}
	began := time.Now()
	misses, owners := p.queue.take(began, min(p.rowsInFetchTime(), maxFetchRows))
	p.mu.Unlock()

	if len(misses) > 0 && misses[0].IsScan() { // A page takes too long for a round to wait.
		p.loop.poller.AddPending(-1)
		defer p.loop.poller.AddPending(1)
	}
	if len(misses) > 0 {
		p.fetch(misses)
	}

	p.mu.Lock()
	now := time.Now()
	if len(misses) > 0 {
		p.lastRead = now
		p.adapt(now.Sub(began), len(misses))
	}
	p.queue.finish(now, owners)
	done := p.queue.takeDone()
	p.mu.Unlock()
	p.handOn(p.loop.ctx, done)
	return true
}

// adapt learns from how long a fetch took. It needs p.mu.
//
// A fetch moves the limit in proportion to its time, so the limit settles where the readers spend half their time in
// slow fetches, however many quick ones find their rows in memory. It at most doubles in about 150 ms.
func (p *prefetcher) adapt(took time.Duration, rows int) {
	p.rowTime += (min(took/time.Duration(rows), fetchTime) - p.rowTime) / 16
	step := min(float64(took)/float64(slowFetch), 4) / 4
	switch {
	case took > slowFetch:
		p.limit = max(p.limit-step, float64(min(fewReaders, p.maxReaders)))
	case !p.queue.isEmpty() && p.readers >= int(p.limit):
		p.limit = min(p.limit+step, float64(p.maxReaders))
	}
	if !p.queue.isEmpty() && p.readers < int(p.limit) && took > time.Duration(rows)*inMemory {
		p.startReader()
	}
}

func (p *plane) tendStore() {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		if _, err := await(p.ctx, p.loop, ticker.C); err != nil {
			return
		}
		if err := p.store.Tend(p.ctx); err != nil {
			p.fail(err)
		}
	}
}
