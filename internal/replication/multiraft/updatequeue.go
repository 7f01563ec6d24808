package multiraft

import (
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// An updateQueue has what waits for the store, oldest first. It is taken in order, except that a split holds up only
// the updates for its own keys.
//
// The store can take hundreds of milliseconds over a split, and a busy node's ranges tend to split together. A new range
// serves no client until the store has its parent's writes, so those must not wait for the other ranges' splits.
type updateQueue []pendingUpdate

type pendingUpdate struct {
	update *store.Update    // Nil for a mere place in the queue.
	within *keyspace.Bounds // If such a place has these, it need only follow the updates for their keys.
	pause  bool             // The store must stay as it is until then has run.
	then   func()

	// queuedAt is when the iteration of the event loop that queued it ended. It is zero until then.
	queuedAt time.Duration
}

func (p pendingUpdate) quick() bool { return p.update == nil || p.update.Quick() && !p.pause }

func (p pendingUpdate) isSplit() bool { return p.update != nil && p.update.Right != nil && !p.pause }

// bounds returns the keys that p is for, or false if it must follow all that was queued before it.
func (p pendingUpdate) bounds() (_ keyspace.Bounds, ok bool) {
	switch {
	case p.update != nil:
		bounds := p.update.State.Range.Bounds
		if right := p.update.Right; right != nil {
			bounds.Last = right.Range.Bounds.Last
		}
		return bounds, true
	case p.within != nil:
		return *p.within, true
	}
	return keyspace.Bounds{}, false
}

// nextQuick returns the place of the first update that only fills memory, and that may be applied now. The store is busy
// with underWay, unless that is zero.
func (q updateQueue) nextQuick(underWay pendingUpdate) (place int, ok bool) {
	var splitting []keyspace.Bounds
	if underWay.isSplit() {
		bounds, _ := underWay.bounds()
		splitting = append(splitting, bounds)
	} else if underWay.update != nil {
		return 0, false
	}
	for i, p := range q {
		switch bounds, bounded := p.bounds(); {
		case p.isSplit():
			splitting = append(splitting, bounds)
		case !p.quick() || !bounded && len(splitting) > 0:
			return 0, false
		case !slices.ContainsFunc(splitting, bounds.Overlaps):
			return i, true
		}
	}
	return 0, false
}

func (q *updateQueue) take(place int) pendingUpdate {
	p := (*q)[place]
	copy((*q)[1:], (*q)[:place])
	(*q)[0], *q = pendingUpdate{}, (*q)[1:]
	return p
}
