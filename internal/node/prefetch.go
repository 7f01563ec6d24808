package node

import (
	"slices"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/kv"
	"github.com/cellstone/cellstone/internal/peer"
	"github.com/cellstone/cellstone/internal/replica"
	"github.com/cellstone/cellstone/internal/store"
)

const (
	// A goroutine is given about this long of reading: many rows if they are in
	// memory, and a few if they are on the disk, which is quickest asked for all at once.
	fetchTime = 500 * time.Microsecond

	maxFetchers = 32 // For one connection.

	aheadReaders = 4 // For the entries that this node follows.
)

// prefetch reads the rows that requests will need, on their connection's time and not the host's.
func (p *plane) prefetch(requests []replica.Request) {
	misses := p.store.Misses(func(yield func(store.Key) bool) {
		for i := range requests {
			req := &requests[i]
			for j := range req.Command.Ops {
				if op := &req.Command.Ops[j]; op.Kind < kv.Scan && !yield(store.Key{Table: req.Command.Table, Position: req.Position, Key: op.Key}) {
					return
				}
			}
		}
	})
	p.fetchAll(misses)
}

// readAhead has the rows that a leader's entries will need read while those commit.
// Its acknowledgment does not wait for that, and if readers are behind, the host reads them.
func (p *plane) readAhead(messages []peer.Message) {
	var misses []store.Miss
	for _, m := range messages {
		if len(m.Raft.GetEntries()) > 0 {
			misses = append(misses, p.store.Misses(replica.KeysIn(m.Raft))...)
		}
	}
	if len(misses) > 0 {
		select {
		case p.ahead <- misses:
		default:
		}
	}
}

func (p *plane) fetchAhead() {
	for {
		misses, err := await(p.ctx, p.loop, p.ahead)
		if err != nil {
			return
		}
		p.fetchAll(misses)
	}
}

func (p *plane) fetchAll(misses []store.Miss) {
	if len(misses) == 0 {
		return
	}
	each := max(1+int(fetchTime)/(1+int(p.fetchCost.Load())), 1+len(misses)/maxFetchers)
	mine := min(each, len(misses))
	var fetchers sync.WaitGroup
	for some := range slices.Chunk(misses[mine:], each) {
		fetchers.Go(func() { p.fetch(some) })
	}
	p.fetch(misses[:mine])
	fetchers.Wait()
}

func (p *plane) fetch(misses []store.Miss) {
	began := time.Now()
	if err := p.store.Fetch(misses); err != nil {
		p.fail(err)
	}
	cost := int64(min(time.Since(began)/time.Duration(len(misses)), fetchTime))
	p.fetchCost.Add((cost - p.fetchCost.Load()) / 16)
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
