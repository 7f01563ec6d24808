package client

import (
	"container/heap"
	"iter"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/routecache"
	"github.com/cellstone/cellstone/internal/platform/wire"
)

// A requestKind says which cells a call depends on. Each kind has its own queues, so that a standby which is out of
// reach delays only the calls that need it.
type requestKind uint8

const (
	homeRequest requestKind = iota
	waitRemoteWrite
	remoteRead

	// These are the first two with kv.Command.Finishes. Their own queues keep them clear of the throttle on new carts.
	finishingRequest
	finishingWaitRemoteWrite

	requestKinds
)

func (k requestKind) waitsRemote() bool { return k == waitRemoteWrite || k == finishingWaitRemoteWrite }
func (k requestKind) finishes() bool    { return k == finishingRequest || k == finishingWaitRemoteWrite }

// A tableKey names a table as it is seen from anywhere or, for calls with InCell, from one cell.
type tableKey struct{ name, onlyCell string }

// A target is where the calls for a run of positions go: the part of one range that lies in one span, in the copy that
// serves them. If no copy is known to serve them, its cell is the seeds.
type target struct {
	routecache.Stretch
	place
	span   span
	remote bool // The place is the standby.
}

// served reports whether some copy is known to serve the target's calls.
func (t *target) served() bool { return t.place == t.span.home || t.remote }

// exact reports whether the target is all that its span has of a range.
func (t *target) exact() bool {
	bounds := t.Route.Bounds
	return t.Known() && t.First == max(bounds.First, t.span.first) && t.Last == min(bounds.Last, t.span.last)
}

func (t *target) sameBounds(other *target) bool {
	return t.First == other.First && t.Last == other.Last
}

// sameTerm reports whether two targets are the same version of a range, under the same election.
func (t *target) sameTerm(other *target) bool {
	a, b := &t.Route, &other.Route
	return t.place == other.place && a.Range == b.Range && a.Generation == b.Generation && a.Term == b.Term
}

func (t *target) equal(other *target) bool {
	a, b := &t.Route, &other.Route
	return t.sameBounds(other) && t.sameTerm(other) && t.span == other.span && t.remote == other.remote &&
		a.Bounds == b.Bounds && a.Leader == b.Leader && slices.Equal(a.Replicas, b.Replicas)
}

// A queueList has a queue for every position, in order. A list that has been published is never changed.
type queueList []*rangeQueue

func (l queueList) index(p keyspace.Position) int {
	return sort.Search(len(l), func(i int) bool { return l[i].Last >= p })
}

func (l queueList) find(p keyspace.Position) *rangeQueue { return l[l.index(p)] }

// A tableState is one table's routes and queues. Callers read queues without a lock. Everything else needs the
// router's lock.
type tableState struct {
	tableKey
	routeTable
	router *router
	queues [requestKinds]atomic.Pointer[queueList] // Nil until there is a call of that kind.

	trimFrom keyspace.Position // See trimRoutes.

	spanLookedUpAt map[spanInCell]time.Time
	inventory      *wire.Inventory // Of the table of an inventory's carts, once a node has been asked for it.
}

// A spanInCell names a cell's copy of the span that starts at a position.
type spanInCell struct {
	cell  *cellState
	first keyspace.Position
}

func newTableState(key tableKey, r *router) *tableState {
	return &tableState{tableKey: key, routeTable: newRouteTable(), router: r, spanLookedUpAt: map[spanInCell]time.Time{}}
}

// mayUse reports whether the table's calls may go to a cell, and whether its routes may come from there.
func (t *tableState) mayUse(c *cellState) bool {
	return c != nil && (t.onlyCell == "" || c.name == t.onlyCell)
}

// cellToAsk returns the cell that knows most about a target, or else the seeds.
func (t *tableState) cellToAsk(about *target) *cellState {
	switch {
	case about.served():
		return about.cell
	case t.onlyCell == "" && about.span.known():
		return about.span.home.cell
	}
	return t.router.nodes.cellNamed(t.onlyCell)
}

// targets yields the targets of one kind of call that overlap some bounds, in order.
func (t *tableState) targets(kind requestKind, within keyspace.Bounds) iter.Seq[target] {
	return func(yield func(target) bool) {
		for _, s := range t.spans[t.findSpan(within.First) : t.findSpan(within.Last)+1] {
			next := target{place: place{cell: t.router.nodes.seeds}, span: s}
			if kind == remoteRead && t.mayUse(s.standby.cell) {
				next.place = s.standby
				next.remote = true
			} else if t.mayUse(s.home.cell) && (kind != remoteRead || t.onlyCell != "") {
				next.place = s.home
			}
			for stretch := range t.stretches(next.place, max(s.first, within.First), min(s.last, within.Last)) {
				next.Stretch = stretch
				next.First = max(stretch.First, s.first)
				next.Last = min(stretch.Last, s.last)
				if !yield(next) {
					return
				}
			}
		}
	}
}

func (t *tableState) targetAt(kind requestKind, p keyspace.Position) (found target) {
	for found = range t.targets(kind, keyspace.Bounds{First: p, Last: p}) {
	}
	return found
}

func (t *tableState) allQueues(yield func(*rangeQueue) bool) {
	for kind := range t.queues {
		queues := t.queues[kind].Load()
		if queues == nil {
			continue
		}
		for _, q := range *queues {
			if !yield(q) {
				return
			}
		}
	}
}

// ensureQueues returns the queues for one kind of call, which it creates if there are none.
func (t *tableState) ensureQueues(kind requestKind) *queueList {
	if queues := t.queues[kind].Load(); queues != nil {
		return queues
	}
	var queues queueList
	for next := range t.targets(kind, keyspace.Whole(0)) {
		queues = append(queues, t.newQueue(kind, next))
	}
	t.queues[kind].Store(&queues)
	return &queues
}

func (t *tableState) newQueue(kind requestKind, to target) *rangeQueue {
	return &rangeQueue{
		target:  to,
		router:  t.router,
		table:   t,
		kind:    kind,
		leader:  to.cell.node(to.LeaderAddr()),
		account: &memoryAccount{cell: to.cell, client: t.router},
	}
}

// retireIdleQueues drops the idle queues of a table that is not known, and reports whether it has none left. Such a
// table has at most one queue of each kind.
func (t *tableState) retireIdleQueues() (noneLeft bool) {
	noneLeft = true
	for q := range t.allQueues {
		q.mu.Lock()
		if q.idle() {
			t.queues[q.kind].Store(nil)
			q.retire()
		} else {
			noneLeft = false
		}
		q.mu.Unlock()
	}
	return noneLeft
}

// learn takes in a node's answer, and replaces the queues whose routes it changes.
func (t *tableState) learn(from *cellState, routes *wire.Routes, now time.Time) {
	if !t.mayUse(from) {
		return
	}
	t.learnInventory(routes.Inventory)
	for _, route := range routes.Ranges {
		if t.mayHaveGoneBack(from, route, now) {
			t.forget(place{from, route.Bounds.Table}, route.Bounds.First, route.Bounds.Last)
		}
	}
	spans := spansOf(routes, t.router.nodes)
	for i := range spans {
		t.router.watermarks.learn(t.name, &spans[i])
	}
	if bounds, changed := t.merge(from, spans, routes.Ranges); changed {
		t.followRoutes(bounds, now)
	}
}

// followRoutes replaces the queues whose routes have changed within some bounds.
func (t *tableState) followRoutes(bounds keyspace.Bounds, now time.Time) {
	for kind := range requestKinds {
		if t.queues[kind].Load() != nil {
			t.replaceQueues(kind, bounds, now)
		}
	}
}

// goneBackAfter is how long a range must have failed before a route from an earlier term may replace its own. Any
// election is over long before, and a route that was merely stale is put right by the next answer.
const goneBackAfter = 5 * time.Second

// mayHaveGoneBack reports whether a route contradicts the one that the client has, and yet is the better guess because
// that one has long led nowhere. A cell that is restored from old disks goes back to earlier terms.
func (t *tableState) mayHaveGoneBack(from *cellState, route wire.Route, now time.Time) bool {
	if route.Leader == "" || len(route.Replicas) == 0 || route.Bounds.First > route.Bounds.Last {
		return false
	}
	for kind := range t.queues {
		queues := t.queues[kind].Load()
		if queues == nil {
			continue
		}
		for _, q := range (*queues)[queues.index(route.Bounds.First) : queues.index(route.Bounds.Last)+1] {
			if contradicts(&route, &q.Route) && q.place == (place{from, route.Bounds.Table}) && q.hasFailedFor(goneBackAfter, now) {
				return true
			}
		}
	}
	return false
}

// contradicts reports whether a route that was heard is older than one that overlaps it, or differs from it within one
// generation. A restored cell uses its generations and terms a second time, for other replicas and leaders.
func contradicts(heard, have *wire.Route) bool {
	if heard.Generation < have.Generation || heard.Range == have.Range && heard.Term < have.Term {
		return true
	}
	return heard.Generation == have.Generation &&
		(heard.Range != have.Range || heard.Leader != have.Leader || !slices.Equal(heard.Replicas, have.Replicas))
}

// hasFailedFor reports whether the range has left calls without an answer for so long. A queue that has been busy ever
// since its last answer or its last new route is waiting too, although awaitingAnswer is not set. A route has also
// failed if its leader serves only some of its keys.
func (q *rangeQueue) hasFailedFor(d time.Duration, now time.Time) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return (q.watch.awaitingAnswer || !q.idle()) && now.Sub(q.watch.progressAt) >= d || q.watch.hasMisledFor(d, now)
}

// replaceQueues gives each target within some bounds a new queue, unless the target has not changed. It then retires
// the old queues, and moves their calls to the new ones. Elections, splits and moves between cells work this way.
//
// The new queues are locked from before they are published until the old ones have been emptied into them, so that
// nobody sees a queue that lacks some of its calls.
func (t *tableState) replaceQueues(kind requestKind, changed keyspace.Bounds, now time.Time) {
	old := *t.queues[kind].Load()
	first, last := old.index(changed.First), old.index(changed.Last)
	// A target may reach beyond the change, if stretches have been joined.
	for t.targetAt(kind, old[first].First).First < old[first].First {
		first--
	}
	for t.targetAt(kind, old[last].Last).Last > old[last].Last {
		last++
	}
	var replacements, created queueList
	for next := range t.targets(kind, keyspace.Bounds{First: old[first].First, Last: old[last].Last}) {
		previous := old.find(next.First)
		if previous.equal(&next) {
			replacements = append(replacements, previous)
			continue
		}
		q := t.newQueue(kind, next)
		if previous.sameBounds(&next) && previous.cell == next.cell {
			q.account = previous.account
		}
		q.mu.Lock()
		replacements = append(replacements, q)
		created = append(created, q)
	}
	if len(created) == 0 {
		return
	}
	t.queues[kind].Store(new(slices.Concat(old[:first], replacements, old[last+1:])))

	for _, q := range old[first : last+1] {
		successors := replacements[replacements.index(q.First) : replacements.index(q.Last)+1]
		if successors[0] != q {
			q.handOver(successors, now)
		}
	}
	for _, q := range created {
		t.router.reachLeader(q, now)
		q.mu.Unlock()
	}
}

// handOver retires a queue, and passes its state and its calls to the queues that now cover its positions. The caller
// holds the router's lock and those of the successors.
func (q *rangeQueue) handOver(successors queueList, now time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.emptyInbox(now)
	for _, next := range successors {
		next.inherit(q, now)
	}
	for i, list := range q.lists() {
		for c := range list.all {
			next := successors.find(c.position)
			q.remove(c)
			c.moveTo(next)
			// A leader that is still there will answer all that it was sent, so its calls stay as they are.
			if list != &q.unsent && !next.sameLeader(q) {
				c.needsPlace = false // A new leader is not held to the window of the old.
				next.resend.push(c)
				continue
			}
			next.lists()[i].push(c)
			if list == &q.backingOff {
				heap.Push(&next.backoffs, c)
			}
		}
	}
	q.retire()
}

func (q *rangeQueue) sameLeader(other *rangeQueue) bool {
	return q.leader == other.leader && q.place == other.place
}

// inherit takes over whatever still applies of the state of a queue that q replaces, wholly or in part.
func (q *rangeQueue) inherit(old *rangeQueue, now time.Time) {
	if q.sameLeader(old) && old.conn != nil {
		q.attach(old.conn)
	}
	if q.First < old.First {
		return // q replaces several queues, and takes the rest from the first of them.
	}

	q.lastFailure = old.lastFailure
	q.watch = old.watch
	if !q.sameLeader(old) || q.leader != nil && !q.sameTerm(&old.target) {
		q.watch.newRoute(now)
	}
	if !q.sameBounds(&old.target) {
		q.watch.newBounds()
		if !q.Known() && q.span.known() { // The answer was about other keys, so there is no reason to wait before asking.
			q.watch = leaderWatch{progressAt: now}
		}
	}
	if q.leader != nil && old.Known() && !q.sameLeader(old) {
		q.leader.redialAt = time.Time{} // It is evidently up.
	}
	if q.place != old.place {
		return
	}
	if q.sameBounds(&old.target) && q.sameLeader(old) {
		q.admission.window.Store(old.admission.window.Load())
	}
	if q.First == old.First && q.Route.Range == old.Route.Range {
		// Keeping the IDs means that a node which is still holding a lookup is not sent another.
		q.rangeLookup = old.rangeLookup
		q.spanLookup = old.spanLookup
	}
}
