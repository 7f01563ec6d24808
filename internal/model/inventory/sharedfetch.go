package inventory

import (
	"sync"
	"sync/atomic"
)

// fetches lets one process run one fetch at a time for an item and a shard, on behalf of all its waiting carts.
// Its mutex is never held across a wait, so an actor's tasks can use it too.
type fetches struct {
	mu      sync.Mutex
	demand  map[shareID]int64 // The needs of the carts that have found the share too low, and have not finished.
	waiting map[Shard]int     // How many carts those are.
	running map[shareID]*runningFetch
}

type shareID struct {
	shard Shard
	item  string
}

type runningFetch struct {
	need     int64 // Of the cart that runs it.
	done     chan struct{}
	followed atomic.Bool // Another cart waits for it.
	err      error       // It is set before done is closed.
}

// join returns the running fetch, or else begins one, which the caller must run and then finish.
func (f *fetches) join(id shareID, need int64) (_ *runningFetch, began bool, demand int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if running := f.running[id]; running != nil {
		return running, false, 0
	}
	if f.running == nil {
		f.running = map[shareID]*runningFetch{}
	}
	f.running[id] = &runningFetch{need: need, done: make(chan struct{})}
	return f.running[id], true, max(need, f.demand[id])
}

func (f *fetches) demandFor(id shareID) int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.demand[id]
}

func (f *fetches) finish(id shareID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	close(f.running[id].done)
	delete(f.running, id)
}

// follow returns the running fetch, if there is one. Its runner then delivers the units for the caller.
func (f *fetches) follow(id shareID) *runningFetch {
	f.mu.Lock()
	defer f.mu.Unlock()
	running := f.running[id]
	if running != nil {
		running.followed.Store(true)
	}
	return running
}

// shareFetch runs a fetch for the demand of all waiting carts, or waits for the one that is running. It returns a total only
// if that has yet to be delivered. A cart that is alone does that within its own write.
func (c call) shareFetch(shard Shard, need Line, have share, fetch func(demand int64) (safeTotal, error)) (granted safeTotal, _ error) {
	id := shareID{shard, need.Item}
	running, began, demand := c.inventory.fetches.join(id, need.Quantity)
	if !began {
		running.followed.Store(true)
		return safeTotal{}, c.awaitFetch(running, need)
	}
	defer c.inventory.fetches.finish(id)
	granted, running.err = fetch(demand)
	if running.followed.Load() && c.receive(shard, []credit{receiveCredit(shard, need.Item, have.received, granted)}) == nil {
		granted = safeTotal{}
	}
	return granted, running.err
}

func (c call) awaitFetch(running *runningFetch, need Line) error {
	c.Wait(running.done, c.Remaining())
	select {
	case <-running.done:
	default:
		return errDeadline
	}
	if CodeOf(running.err) == Unavailable && need.Quantity >= running.need {
		return running.err // Otherwise each waiter would find that out in turn.
	}
	return nil
}

// A demand is one cart's part of fetches.demand.
type demand struct {
	fetches *fetches
	shard   Shard
	needs   []Line
}

func (d *demand) set(needs []Line) {
	if len(needs) == 0 && len(d.needs) == 0 {
		return
	}
	f := d.fetches
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.demand == nil {
		f.demand, f.waiting = map[shareID]int64{}, map[Shard]int{}
	}
	f.waiting[d.shard] += min(len(needs), 1) - min(len(d.needs), 1)
	for _, need := range needs {
		f.demand[shareID{d.shard, need.Item}] += need.Quantity
	}
	for _, need := range d.needs {
		id := shareID{d.shard, need.Item}
		if f.demand[id] -= need.Quantity; f.demand[id] == 0 {
			delete(f.demand, id)
		}
	}
	d.needs = needs
}
