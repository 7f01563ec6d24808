package engine

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
)

// A cell passes a queued task to another that has room, when it has none itself.
// The task then belongs to a shard there, and no longer depends on the cell that
// it came from. Only a head gives tasks to other shards, which give them back.

const (
	maxWants      = 64     // From the front of the queue.
	maxSmallWants = 2048   // From the rest of it. That keeps a question under about 500 KB.
	maxPassed     = 10_000 // At one offer of room.
	maxKept       = 1000   // Tasks of a line that cannot go, before the rest are not tried.
)

// A Want is some tasks that have found no room.
type Want struct {
	Demand
	Count int  `json:"count"`
	Ready bool `json:"ready,omitempty"` // They could take the room at once.

	Rerun    bool `json:"rerun,omitempty"`    // They have run before.
	Preempts bool `json:"preempts,omitempty"` // They may take the room of preemptible tasks, and their own cell has none.
}

// kind is the same for wants that may be added up.
func (w Want) kind() lineKey { return lineKey{Demand: w.Demand, rerun: w.Rerun} }

// Room is a cell's answer to a Want.
type Room struct {
	Count   int           `json:"count"`   // How many it could start now.
	Fits    bool          `json:"fits"`    // Some node is, or may be, large enough.
	Largest job.Resources `json:"largest"` // Of the nodes that could serve the pool, by CPU and by memory.

	// Preempting is the part of Count for which it would have to stop preemptible tasks.
	Preempting int `json:"preempting,omitempty"`

	// TrustedOnly is set if some node is large enough, but runs only the jobs of admins.
	TrustedOnly bool `json:"trusted_only,omitempty"`

	// NoImages is set if some node is large enough, but cannot run the job's image. It names one, and says why.
	NoImages string `json:"no_images,omitempty"`

	// Unreported is set if some node that could serve the pool has not been heard from.
	Unreported bool `json:"unreported,omitempty"`

	// Assumed is set if Fits rests only on such nodes.
	Assumed bool `json:"assumed,omitempty"`
}

// Jams counts the times that Place has found a new want.
func (b *Board) Jams() int { return b.jams }

// Wants returns what to ask another cell for. The tasks that could go there at once come first, so that its room is
// not counted for those that must wait for a standby.
func (b *Board) Wants(to string, routes Routes) []Want {
	var ready, delayed []Want
	for _, l := range b.queue.inOrder() {
		if l.stuck {
			count, preempts := l.readyFor(to, routes), l.short && b.now >= b.preemptsFrom(l)
			ready = append(ready, Want{Demand: l.Demand, Count: count, Ready: true, Rerun: l.rerun, Preempts: preempts})
			delayed = append(delayed, Want{Demand: l.Demand, Count: len(l.tasks) - count, Rerun: l.rerun, Preempts: preempts})
		}
	}
	return append(b.chooseWants(ready), b.chooseWants(delayed)...)
}

// readyFor counts the tasks that could go to a cell at once. A lost task can, on a remote lease.
// A long line is judged by its front.
func (l *line) readyFor(to string, routes Routes) (count int) {
	front, passable := l.tasks[:min(len(l.tasks), maxKept)], map[*part]bool{}
	for _, t := range front {
		if _, known := passable[t.part]; !known {
			d := t.part.shard
			passable[t.part] = (d.sendBy == 0 || d.board.now < d.sendBy) && t.part.routeTo(to, routes) != 0
		}
		count += oneIf(t.lost() || passable[t.part])
	}
	if count == len(front) {
		return len(l.tasks)
	}
	return count
}

// chooseWants sums up wants by demand, and returns some in the same order. Those are the first few, and the smallest of
// the rest. So if another cell has room for any task here, it has room for a want, whatever larger jobs are waiting.
func (b *Board) chooseWants(wants []Want) []Want {
	var all []Want
	places := map[lineKey]int{}
	for _, w := range wants {
		if i, listed := places[w.kind()]; listed {
			all[i].Count += w.Count
		} else if w.Count > 0 {
			places[w.kind()] = len(all)
			all = append(all, w)
		}
	}
	if len(all) <= maxWants {
		return all
	}
	small := smallestOf(all[maxWants:])
	// Only sizes that were chosen to differ are so many. They take turns.
	if turns := (len(small) + maxSmallWants - 1) / maxSmallWants; turns > 1 {
		first := int(b.now/time.Second) % turns * maxSmallWants
		small = small[first:min(first+maxSmallWants, len(small))]
	}
	slices.SortFunc(small, func(a, b Want) int { return places[a.kind()] - places[b.kind()] })
	return slices.Concat(all[:maxWants], small)
}

// WithExpected adds wants for the tasks whose leases will run out within some time, unless their nodes check in. A slow
// cell's answer is then of use if it arrives after that. They come last, so that they take no room from stuck tasks.
func (b *Board) WithExpected(wants []Want, within time.Duration) []Want {
	stuck := len(wants)
	for _, n := range b.nodes {
		for _, l := range n.leases {
			if l.offered || b.now+within < l.renewed+job.LeaseWait {
				continue
			}
			demand := l.task.demand()
			i := slices.IndexFunc(wants, func(w Want) bool { return w.Demand == demand })
			if i >= stuck {
				wants[i].Count++
			} else if i < 0 && len(wants) < stuck+maxWants {
				wants = append(wants, Want{Demand: demand, Count: 1, Rerun: true})
			}
		}
	}
	return wants
}

// smallestOf returns each want that exceeds no other of its pool and region, which is their Pareto front. It adds the
// front of those that are left, and so on, until it has maxWants, so that tasks of many sizes need not leave one by one.
func smallestOf(wants []Want) (smallest []Want) {
	left := slices.SortedFunc(slices.Values(wants), func(a, b Want) int {
		return cmp.Or(cmp.Compare(a.Pool, b.Pool), cmp.Compare(a.Region, b.Region), oneIf(a.Untrusted)-oneIf(b.Untrusted), oneIf(a.Image)-oneIf(b.Image),
			oneIf(a.Preemptible)-oneIf(b.Preemptible), oneIf(a.AnyPool)-oneIf(b.AnyPool),
			cmp.Compare(a.Needs.CPU, b.Needs.CPU), cmp.Compare(a.Needs.Memory, b.Needs.Memory))
	})
	for len(left) > 0 && len(smallest) < maxWants {
		smallest = append(smallest, left[0])
		larger := left[:0]
		for _, w := range left[1:] {
			// In this order, the last on the front has the least memory so far.
			if last := smallest[len(smallest)-1]; w.Region == last.Region && w.exceeds(last.Demand) {
				larger = append(larger, w)
			} else {
				smallest = append(smallest, w)
			}
		}
		left = larger
	}
	return smallest
}

// Rooms answers each want, as if those before it had been met.
func (b *Board) Rooms(wants []Want) []Room {
	rooms, room := make([]Room, len(wants)), b.roomForGuests()
	room.dropClaims(func(d Demand) bool { return slices.ContainsFunc(wants, func(w Want) bool { return w.Demand == d }) })
	full, least, searches := b.closedToGuests(), b.leastYielding(), 0
	for i, w := range wants {
		if !b.couldServe(w.Demand) {
			continue
		}
		rooms[i] = b.measure(w.Demand)
		if full {
			continue
		}
		r := &rooms[i]
		for _, pool := range w.pools() {
			r.Count += fill(room.openTo(w.in(pool), w.Rerun), w.Demand, w.Count-r.Count)
		}
		if w.Preempts && r.Count < w.Count && w.urgency() >= least && searches < maxWants {
			searches++
			r.Preempting = b.fillByPreempting(w.Demand, w.Count-r.Count)
			r.Count += r.Preempting
		}
	}
	return rooms
}

func (b *Board) closedToGuests() bool {
	// A shard that is given one task of a job has records for all the tasks before that one too.
	overfull := b.held() >= 2*maxRecords
	return overfull || b.reopening()
}

// measure counts the nodes that could be lent, and those not yet heard from, unless their peers refuse the job's submitter.
func (b *Board) measure(d Demand) (r Room) {
	for _, n := range b.nodes {
		if all := n.fitness.Capacity; !n.remote() && (n.ownPool == d.Pool || n.pool == d.poolOn(n) || n.ownPool == cell.PoolBatch) {
			r.Fits = r.Fits || covers(all, d.Needs) && (n.admits(d) || b.admitsOnceReturned(n, d))
			r.Unreported = r.Unreported || n.fitness == job.Fitness{}
			r.TrustedOnly = r.TrustedOnly || covers(all, d.Needs) && n.refusal(d) == trustedOnly
			if covers(all, d.Needs) && n.refusal(d) == noImages {
				r.NoImages = n.name + ": " + n.fitness.NoImages
			}
			r.Largest = job.Resources{CPU: max(r.Largest.CPU, all.CPU), Memory: max(r.Largest.Memory, all.Memory)}
		}
	}
	r.Assumed = !r.Fits && r.Unreported && !r.TrustedOnly
	r.Fits = r.Fits || r.Assumed
	return r
}

// admitsOnceReturned reports whether a node refuses a preemptible task only because it has been lent to a closed pool.
func (b *Board) admitsOnceReturned(n *node, d Demand) bool {
	return n.refusal(d) == closed && !n.holdsReplicas() && slices.Contains(d.pools(), n.ownPool) && b.policy.IsOpen(n.ownPool)
}

// Routes say where a cell's tasks can go.
type Routes interface {
	// Into returns the shard in a cell that takes another's tasks, or zero.
	Into(cell string, from ShardID) ShardID

	// Reachable reports whether a shard's home and standby have answered lately. A task
	// that was passed on without them would wait for them, and not for room.
	Reachable(ShardID) bool

	// RoundTrip returns how long a cell takes to answer.
	RoundTrip(cell string) time.Duration
}

// Share passes on as many stuck tasks as another cell has room for.
func (b *Board) Share(to string, wants []Want, rooms []Room, routes Routes) {
	left, preempting := map[Demand]int{}, map[Demand]int{}
	for i, w := range wants[:min(len(wants), len(rooms))] {
		left[w.Demand] = min(left[w.Demand]+rooms[i].Count, maxPassed)
		preempting[w.Demand] += rooms[i].Preempting
	}
	for _, l := range b.queue.inOrder() {
		var kept []*task
		for l.stuck && left[l.Demand] > 0 && len(l.tasks) > 0 && len(kept) < maxKept {
			l.tasks[0].mustPreempt = l.inAHurry() && left[l.Demand]-len(kept) <= preempting[l.Demand] && preempting[l.Demand] > 0
			if l.tasks[0].passToward(to, routes) {
				left[l.Demand]--
			} else {
				kept = append(kept, heap.Pop(l).(*task))
			}
		}
		for _, t := range kept {
			heap.Push(l, t)
			b.queue.lines[l.lineKey] = l
		}
	}
}

// routeTo returns the shard in a cell that a part's tasks can be passed to, or zero.
func (p *part) routeTo(cellName string, routes Routes) ShardID {
	if !routes.Reachable(p.Head) {
		return 0
	}
	return routes.Into(cellName, p.shard.ID)
}

func (t *task) passToward(cellName string, routes Routes) bool {
	t.noteRoomElsewhere(routes.RoundTrip(cellName))
	into := t.part.routeTo(cellName, routes)
	if into == 0 {
		return false
	}
	if !t.part.isHead() {
		into = 0
	}
	t.pass(into)
	return true
}

// Deal spreads the queued tasks of a job's head evenly over some cells, which may
// include this one. Those that then find no room are shared like any others.
func (d *Shard) Deal(name string, cells []string, routes Routes) {
	p, held := d.parts[name], map[ShardID]int{}
	var places []ShardID
	for _, c := range cells {
		if into := routes.Into(c, d.ID); c == d.board.cell {
			places = append(places, 0)
		} else if into != 0 {
			places = append(places, into)
		}
	}
	// A shard that is waiting has no task in line. Those of a new job can be dealt all the same, and are sent after the wait.
	isNew := d.Waiting() && p.Serial > d.lastAtOpen
	free := func(t *task) bool {
		// A task may be waiting for its last permits, and takes that wait with it. It could not take a backoff, nor the wait for a
		// last run, which this shard keeps extending.
		awaitsPermits := t.line != nil && !d.Waiting() && t.retryAt <= d.board.now && !t.Stopping
		return t.ready() || awaitsPermits || isNew && t.here() && t.State == queued && t.wanted()
	}
	for _, t := range p.tasks {
		held[t.In] += oneIf(!free(t) && !t.State.ended())
	}
	for _, t := range p.tasks {
		if free(t) && len(places) > 0 {
			to := slices.MinFunc(places, func(a, b ShardID) int { return cmp.Compare(held[a], held[b]) })
			if held[to]++; to != 0 {
				t.pass(to)
			}
		}
	}
}

// pass gives a task that has no lease to another shard.
func (t *task) pass(to ShardID) {
	if t.Stopping {
		panic("engine: a task is passed on while its last run may still be going")
	}
	t.board().dequeue(t)
	if to != 0 {
		t.part.addGuest(to)
	}
	next := t.Task
	next.In, next.Hops, next.Owed = to, t.Hops+1, true
	t.set(next)
	t.markUnsent()
	t.noteRoomElsewhere(0)
}
