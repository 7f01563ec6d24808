package stream

import (
	"cmp"
	"errors"
	"iter"
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A receiver holds each entry in memory from the pull that asks for it until a segment takes it. An entry cannot be
// taken before every other range has been received up to its time, so while one range is slow, the entries of all the
// others pile up. This file bounds that memory for the whole node, however many streams and ranges there are.
//
// Every pull reserves the memory for its answer before it is sent, and the home sends no more than that. The node's
// limit, Config.Memory, is divided equally among its receivers, so that a stream on a dead link cannot starve the
// others. Half of a receiver's part is divided equally among the home's ranges. The other half is a pool for the
// ranges that are being written to. The range that is furthest behind draws on it first, but one pull takes no more than
// an equal share among the ranges that are behind, because the watermark moves at the pace of the slowest.
//
// A receiver that will not soon use its memory gives it back. A broken one drops its entries. One that is stalled with
// more than its part, which it took when the node had fewer receivers, starts again from its head.
//
// A hard limit alone could deadlock: memory could be full of later entries, while the watermark waits for an entry that
// does not fit. So a receiver has an overdraft for the entries that hold its watermark back, once it has taken everything
// before them. The overdraft is a quarter of its part, or one entry if that is more. When it is full, the receiver
// spills those entries to make room for the next; see spill.go. The overdraft and the segment
// that it is applying are all that a receiver holds beyond its part. See journal/511-limits-for-the-whole-node.md.

// overdraftDivisor gives a receiver's overdraft as a fraction of its part. It was not tuned: with the default limit it
// leaves room for over a hundred full batches, so spilling should be rare.
const overdraftDivisor = 4

// defaultMemory is the limit of a ReceiverSet that is given none. It equals that of a node with the default --memory.
const defaultMemory = 256 << 20

// memoryPlan hands out a receiver's memory during one round of pulls.
type memoryPlan struct {
	perFeed int // What each feed may hold without drawing on the pool.
	pool    int // What is left of the pool. Negative after the receiver's part has shrunk.
	node    int // What is left of the node's limit. Negative after an entry was let through to avoid a deadlock.

	perPull int // What one pull may ask for, unless its next entry is larger.

	overdraftLimit int
	overdraftUsed  int // By entries that are waiting, and by pulls that are on their way.
}

// A memberFeed is a feed together with the member that it belongs to.
type memberFeed struct {
	*feed
	member *member
}

// held returns the memory that the feed's entries take, and that its pulls have reserved.
func (f *feed) held() int { return f.size + f.reserved }

// feedsOldestFirst returns every feed, beginning with the one that is furthest behind.
func (r *receiver) feedsOldestFirst() (feeds []memberFeed) {
	for _, m := range r.members {
		for _, f := range m.feeds {
			feeds = append(feeds, memberFeed{f, m})
		}
	}
	slices.SortStableFunc(feeds, func(a, b memberFeed) int { return cmp.Compare(a.closed, b.closed) })
	return feeds
}

// planMemory works out what is free at the start of a round.
func (r *receiver) planMemory(feeds []memberFeed) memoryPlan {
	part := r.receiverSet.memoryPart()
	r.largestPart = max(r.largestPart, part)
	plan := memoryPlan{perFeed: part / 2 / max(1, len(feeds)), pool: part / 2, node: r.receiverSet.config.Memory}
	plan.overdraftLimit = part / overdraftDivisor
	plan.overdraftUsed = r.overdraftWaiting()
	r.held = 0
	behind := 0
	for _, f := range feeds {
		if f.nextSize > 0 {
			behind++
		}
	}
	plan.perPull = plan.perFeed + plan.pool/max(1, behind)
	for _, f := range feeds {
		plan.overdraftUsed += f.overdraftReserved
		r.held += f.held()
		plan.pool -= max(0, f.held()-plan.perFeed)
	}
	for _, p := range r.receiverSet.posts {
		if other, running := p.Agent(); running && other != r {
			plan.node -= other.held
		}
	}
	for _, w := range r.receiverSet.workers {
		if w.receiver != r {
			plan.node -= w.held
		}
	}
	plan.node -= r.held
	return plan
}

// memoryPart returns each receiver's part of the node's limit.
func (d *ReceiverSet) memoryPart() int { return d.config.Memory / max(1, len(d.posts)+len(d.workers)) }

var errOverItsPart = errors.New("the stream is stalled, and holds memory that other streams need")

// hoards reports whether the receiver is stalled with memory that it took when its part was larger. The overdraft is
// always allowed. A receiver that starts again has its present part as the largest, so this cannot repeat.
func (r *receiver) hoards(t *actor.Task) bool {
	part := r.receiverSet.memoryPart()
	return part < r.largestPart && r.held-r.overdraftWaiting() > part && !r.advancing(t)
}

// releaseMemory gives up all that a broken stream holds. Such a stream applies nothing more, and plans no further round
// of pulls. Its receiver lasts until the replacement has been backfilled, and the replacement may run on the same node.
func (r *receiver) releaseMemory() {
	for _, m := range r.members {
		for _, f := range m.feeds {
			f.waiting, f.size = nil, 0
		}
	}
	r.held, r.overdraftFull = 0, false
}

// ownRoom returns what is left of a feed's equal share.
func (p *memoryPlan) ownRoom(f *feed) int { return max(0, min(p.perFeed-f.held(), p.node)) }

// anyRoom returns all that a feed could have, with the pool.
func (p *memoryPlan) anyRoom(f *feed) int { return max(0, min(p.ownRoom(f)+max(0, p.pool), p.node)) }

// reserve sets memory aside for the answer to a pull. The caller takes it off f.reserved when the answer has come.
func (r *receiver) reserve(plan *memoryPlan, f *feed, size int) {
	plan.pool -= max(0, size-plan.ownRoom(f))
	plan.node -= size
	f.reserved += size
	r.held += size
}

// roomForEntries returns how many bytes of entries a feed may ask for now, or zero if it must wait. With zero, it also
// reports whether the feed waits for nothing but memory for its next entry.
func (p *memoryPlan) roomForEntries(f *feed, limit int) (room int, starved bool) {
	wanted := max(limit, 2*f.largest, f.nextSize, p.perFeed/maxAsking)
	available := p.ownRoom(f)
	if f.largest > 0 || f.nextSize > 0 {
		available = p.anyRoom(f)
	}
	room = min(wanted, max(p.perPull, f.nextSize), available, eval.MaxEntrySize)
	switch {
	case room > 0 && room >= f.nextSize:
		return room, false
	case f.asking > 0:
		return 0, false
	case f.nextSize == 0:
		return 1, false // The answer will have no entry, but it closes an idle range, or tells the next entry's size.
	}
	p.pool = min(p.pool, 0) // Feeds that are further ahead must not keep taking what this one is waiting for.
	return 0, true
}

// overdraw takes room for one entry from the overdraft, and reports whether there was any.
func (p *memoryPlan) overdraw(size int) bool {
	if p.overdraftUsed > 0 && p.overdraftUsed+size > p.overdraftLimit {
		return false
	}
	p.overdraftUsed += size
	return true
}

// waiting returns every shipment that has been received, and is not yet in a segment.
func (r *receiver) waiting() iter.Seq[*shipment] {
	return func(yield func(*shipment) bool) {
		for _, m := range r.members {
			for _, f := range m.feeds {
				for i := range f.waiting {
					if !yield(&f.waiting[i]) {
						return
					}
				}
			}
		}
	}
}

// overdraftWaiting returns the bytes of the waiting entries that are held in the overdraft.
func (r *receiver) overdraftWaiting() (size int) {
	for s := range r.waiting() {
		if s.overdrawn {
			size += len(s.effects)
		}
	}
	return size
}

// buffered returns the bytes of the entries that have been received, and are not yet in a segment.
func (r *receiver) buffered() (size int) {
	for _, m := range r.members {
		for _, f := range m.feeds {
			size += f.size
		}
	}
	return size
}

// buffered adds up what a stream's receiver and its workers have buffered on this node.
func (d *ReceiverSet) buffered(id fleet.StreamID) (size int) {
	if p := d.posts[id]; p != nil {
		if r, running := p.Agent(); running {
			size = r.buffered()
		}
	}
	for _, w := range d.workers {
		if w.receiver.id == id {
			size += w.buffered()
		}
	}
	return size
}

// mostBuffered returns the most that the stream has buffered on any one node, since the limit is each node's.
func (r *receiver) mostBuffered() int {
	most := r.receiverSet.buffered(r.id)
	for _, m := range r.members {
		for _, p := range m.partitions {
			most = max(most, p.buffered)
		}
	}
	return most
}
