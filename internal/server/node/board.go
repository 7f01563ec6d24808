package node

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
)

// doubtEvery is well within the time that a doubt keeps the host alert.
const doubtEvery = 250 * time.Millisecond

// A board shows any goroutine who leads the node's ranges. Clients ask that most
// when the host is slow, so their questions must not wait for it, or add to its work.
type board struct{ notices atomic.Pointer[[]*notice] }

// A notice is the board's word on one range.
type notice struct {
	multiraft.Lead
	outdated  chan struct{}
	nextDoubt atomic.Int64
}

func (n *notice) says(l multiraft.Lead) bool {
	return n.Range.Generation == l.Range.Generation && n.Leader == l.Leader && n.Term == l.Term
}

// adds reports whether the notice would tell a client anything.
func (n *notice) adds(have wire.Have) bool {
	return uint64(n.Range.Generation) > have.Generation || n.Leader != 0 && n.Term > have.Term
}

// mayDoubt reports true once in each doubtEvery.
func (n *notice) mayDoubt(now time.Duration) bool {
	next := n.nextDoubt.Load()
	return int64(now) >= next && n.nextDoubt.CompareAndSwap(next, int64(now+doubtEvery))
}

func (b *board) all() []*notice {
	if notices := b.notices.Load(); notices != nil {
		return *notices
	}
	return nil
}

// put replaces what the board shows. Only the host's goroutine calls it.
func (b *board) put(leads []multiraft.Lead) {
	old := map[cell.RangeID]*notice{}
	for _, n := range b.all() {
		old[n.Range.ID] = n
	}
	notices := make([]*notice, len(leads))
	for i, lead := range leads {
		if n := old[lead.Range.ID]; n != nil && n.says(lead) {
			notices[i] = n
			delete(old, lead.Range.ID)
		} else {
			notices[i] = &notice{Lead: lead, outdated: make(chan struct{})}
		}
	}
	b.notices.Store(&notices)
	for _, n := range old {
		close(n.outdated)
	}
}

func (b *board) within(bounds keyspace.Bounds) (notices []*notice) {
	for _, n := range b.all() {
		if n.Range.Bounds.Overlaps(bounds) {
			notices = append(notices, n)
		}
	}
	return notices
}

// awaitNews returns once the board has something to add to what a client has,
// or says nothing of its range, or ctx ends. It calls seen with each notice that it waits on.
func (b *board) awaitNews(ctx context.Context, have wire.Have, seen func(*notice)) {
	for {
		notices := b.all()
		i := slices.IndexFunc(notices, func(n *notice) bool { return uint64(n.Range.ID) == have.Range })
		if i < 0 || notices[i].adds(have) {
			return
		}
		seen(notices[i])
		select {
		case <-notices[i].outdated:
		case <-ctx.Done():
			return
		}
	}
}

// doubt tells the host that somebody is looking for a range's leader, who may be silent.
func (p *plane) doubt(n *notice) {
	if n.Leader != 0 && n.Leader != p.self && n.mayDoubt(p.uptime.read()) {
		p.offer(func() { p.host.Doubt(n.Range.ID) }) // So busy a host is alert already.
	}
}

// leads describes the ranges here within bounds, for a client.
func (p *plane) leads(bounds keyspace.Bounds) (leads []multiraft.Lead) {
	for _, n := range p.board.within(bounds) {
		if bounds.First == bounds.Last { // Whoever asks about more keys lacks their routes, and has no reason to doubt a leader.
			p.doubt(n)
		}
		leads = append(leads, n.Lead)
	}
	return leads
}
