package engine

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/internal/model/job"
)

// maxOffers bounds one call of Place, for the sake of whatever shares its thread.
const maxOffers = 1000

// maxSearches does the same for the demands that preempt, each of which takes a look at every preemptible task.
const maxSearches = 128

// maxUnmet bounds the stuck sizes that each line is compared with, or a pass would be quadratic in the number of sizes.
// The comparison only saves a look at the nodes.
const maxUnmet = 64

// Stirred reports whether anything has happened since Place last did all it could.
func (b *Board) Stirred() bool { return b.stirred }

// Place offers queued tasks to nodes, and returns how many.
func (b *Board) Place() (offers int) {
	b.resetTeams()
	if b.stirred, b.revisitAt, b.holds = false, forever, nil; len(b.queue.lines) == 0 {
		return 0
	}
	teams, p := b.queue.byTeam(), b.newPass(b.queue.least())
	for len(teams) > 0 {
		if offers == maxOffers || len(p.planner.plans) == maxSearches {
			b.stirred = true
			return offers
		}
		l := teams[0][0]
		offered := p.serve(l)
		offers += oneIf(offered)
		teams[0] = reorderFirst(teams[0], !offered || len(l.tasks) == 0, compareLines)
		teams = reorderFirst(teams, len(teams[0]) == 0, compareTeams)
	}
	return offers
}

// A pass goes once through the queue, in order.
type pass struct {
	board       *Board
	room        *spareRoom
	planner     planner
	unmet       []lineKey // The last few that found no free room.
	holdsSought int
}

func (b *Board) newPass(least job.Resources) *pass {
	room := b.spareRoom(least)
	return &pass{board: b, room: room, planner: b.newPlanner(room)}
}

// serve offers a node to a line's first task, and reports whether it could. If not, the line's turn is over.
func (p *pass) serve(l *line) (offered bool) {
	b, stuck := p.board, false
	l.overQuota = b.inRegion(l.Demand) && b.outOfQuota(l)
	switch {
	case !b.inRegion(l.Demand):
		stuck = !l.resting
		l.noteShortage(b.now)
	case l.overQuota:
		stuck = p.freeQuota(l)
	case l.resting, l.adopted && b.adoptions < 1 && !p.isUnmet(l): // Its tasks wait for a timer.
		keep(p.room.openTo(l.Demand, l.rerun), l.Demand, len(l.tasks))
		l.team.keepQuota(l)
	case l.adopted && b.adoptions < 1:
		stuck = true
	case l.team.waits > 0: // It gets its turn once the cell has bid for quota.
		stuck = l.stuck
		p.keepFor(l)
	default:
		if offered, stuck = p.place(l); offered {
			return true
		}
	}
	b.jams += oneIf(stuck && !l.stuck)
	l.stuck = stuck
	return false
}

// place takes free room if there is any, and otherwise that of preemptible tasks.
func (p *pass) place(l *line) (offered, stuck bool) {
	b, t := p.board, l.tasks[0]
	var preemption *plan
	c := p.freeRoomFor(l)
	if c == nil {
		l.noteShortage(b.now)
		preemption = p.planner.choose(l)
	}
	switch {
	case c == nil && preemption == nil:
		if p.holdOpen(l); l.rerun && !l.Preemptible {
			l.team.keepQuota(l)
		}
		return false, true
	case b.needsBid(l):
		p.keepFor(l)
		return false, false
	case c != nil:
		c.take(l.Needs, 1)
		b.offer(t, c.node)
	default:
		b.makeRoom(preemption, t.part.name(), l.inAHurry())
		b.offer(t, preemption.node)
		p.room.measure(preemption.node)
	}
	l.team.share = shareOf(l.team.used, b.capacity)
	return true, false
}

// keepFor keeps room for a line until the cell has bid, or the teams that need no bid would always take it first.
func (p *pass) keepFor(l *line) {
	if p.isUnmet(l) {
		return
	}
	tasks := min(len(l.tasks), timesIn(l.team.left(), l.Needs))
	for _, pool := range l.pools() {
		tasks -= fill(p.room.openTo(l.in(pool), l.rerun), l.Demand, tasks)
	}
	if tasks > 0 {
		p.unmet = appendRecent(p.unmet, l.lineKey)
	}
}

func (p *pass) freeRoomFor(l *line) *candidate {
	if p.isUnmet(l) {
		return nil
	}
	for _, pool := range l.pools() {
		if c := best(p.room.openTo(l.in(pool), l.rerun), l.tasks[0].part, l.Demand); c != nil {
			return c
		}
	}
	p.unmet = appendRecent(p.unmet, l.lineKey)
	return nil
}

func (p *pass) isUnmet(l *line) bool { return slices.ContainsFunc(p.unmet, l.needsMoreThan) }

func appendRecent[T any](recent []T, item T) []T {
	return append(recent[max(0, len(recent)+1-maxUnmet):], item)
}

func (b *Board) offer(t *task, n *node) {
	b.adoptions -= float64(oneIf(t.adopted))
	b.hold(t, n, t.line.Needs).offered = true
	b.queue.remove(t)
}

func (b *Board) inRegion(d Demand) bool { return d.Region == "" || d.Region == b.region }

// couldServe checks a demand that has come from another cell.
func (b *Board) couldServe(d Demand) bool {
	return b.inRegion(d) && d.Needs.CPU > 0 && d.Needs.Memory > 0
}

// exceeds reports whether any node that can take d could take the other.
func (d Demand) exceeds(other Demand) bool {
	return covers(d.Needs, other.Needs) && d.Pool == other.Pool && d.Preemptible == other.Preemptible && d.AnyPool == other.AnyPool &&
		(d.Untrusted || !other.Untrusted) && (d.Image || !other.Image)
}

// A rejection is the first reason that a node cannot take a task.
type rejection int

const (
	accepted rejection = iota
	otherPool
	silent
	draining
	unfit
	shunned
	clearing
	trustedOnly
	noImages
	closed
	unconfined
	tooSmall
	shortOfCPU
	shortOfMemory
)

var rejections = [...]string{
	otherPool: "in another pool", silent: "silent", draining: "draining", unfit: "unfit", shunned: "failing to start tasks",
	clearing: "still stopping other work", tooSmall: "too small", shortOfCPU: "short of CPU", shortOfMemory: "short of memory",
	trustedOnly: "unable to hide their keys and so only for the jobs of admins",
	noImages:    "unable to run images",
	closed:      "closed to preemptible work",
	unconfined:  "storage nodes that cannot limit a task's CPU, memory and I/O",
}

// rejection filters a node by all but its room.
func (b *Board) rejection(n *node, pool string) rejection {
	switch {
	case n.pool != pool || pool == "":
		return otherPool
	case !n.live:
		return silent
	case n.draining || n.paused:
		return draining
	case n.fitness.Problem != "":
		return unfit
	case b.now < n.shunned:
		return shunned
	case n.leaving() > 0:
		return clearing
	}
	return accepted
}

// refusal says why the node would not run a task, however much room it had.
func (n *node) refusal(d Demand) rejection {
	switch {
	case d.Untrusted && n.fitness.TrustedOnly:
		return trustedOnly
	case d.Image && n.fitness.NoImages != "":
		return noImages
	case d.Preemptible && n.closed:
		return closed
	case d.Preemptible && n.holdsReplicas() && !n.fitness.Confines:
		return unconfined
	}
	return accepted
}

func (n *node) admits(d Demand) bool { return n.refusal(d) == accepted }

// takes reports whether one of the cell's own nodes would start a task now, if it had the room.
func (b *Board) takes(n *node, d Demand) bool {
	return !n.remote() && b.rejection(n, d.poolOn(n)) == accepted && n.admits(d)
}

func (n *node) shortage(d Demand) rejection {
	switch free, needs := n.free(), d.Needs; {
	case !n.admits(d):
		return n.refusal(d)
	case !covers(n.fitness.Capacity, needs):
		return tooSmall
	case free.CPU < needs.CPU:
		return shortOfCPU
	case free.Memory < needs.Memory:
		return shortOfMemory
	}
	return accepted
}

// candidates returns, by pool, the nodes that take tasks and have at least some room.
// In a full cell they are few, however long the queue.
func (b *Board) candidates(least job.Resources) map[string][]candidate {
	pools := map[string][]candidate{}
	for _, n := range b.nodes {
		n.kept, n.heldOpen = job.Resources{}, false
		if !n.remote() && covers(n.free(), least) && b.rejection(n, n.pool) == accepted {
			pools[n.pool] = append(pools[n.pool], newCandidate(n))
		}
	}
	return pools
}

func (q queue) least() job.Resources {
	least := job.Quota{}.Limit()
	for _, l := range q.lines {
		least = lesser(least, l.Needs)
	}
	return least
}

// explain says why no node takes a line's tasks.
func (b *Board) explain(l *line) string {
	d := l.Demand
	if !b.inRegion(d) {
		return fmt.Sprintf("no cell in region %s has room for it", d.Region)
	}
	if l.overQuota {
		return l.explainQuota()
	}
	if b.unheard && l.team.waits > 0 && !l.stuck {
		return fmt.Sprintf("%s can get no more of the quota of team %s while most cells do not answer", b.cell, l.Team)
	}
	var counts [len(rejections)]int
	var why []string
	example := ""
	for _, n := range b.nodes {
		r := b.rejection(n, d.poolOn(n))
		if r == accepted {
			r = n.shortage(d)
		}
		if counts[r] += oneIf(n.ownPool != ""); r == unfit {
			example = fmt.Sprintf(" (%s: %s)", n.name, n.fitness.Problem)
		} else if r == noImages {
			example = fmt.Sprintf(" (%s: %s)", n.name, n.fitness.NoImages)
		}
	}
	if counts[accepted] > 0 && l.stuck && !b.stirred {
		return "the free room is kept for tasks that are ahead of it"
	}
	if counts[accepted] > 0 {
		return "it is about to be placed"
	}
	for r, count := range slices.Backward(counts[:]) {
		if count > 0 {
			why = append(why, fmt.Sprintf("%d %s", count, rejections[r]))
		}
	}
	where := "pool " + d.Pool
	if d.AnyPool {
		where = "any pool that is open"
	}
	return fmt.Sprintf("no room for %v CPU and %v in %s; the nodes of %s: %s%s", d.Needs.CPU, d.Needs.Memory, where, b.cell, strings.Join(why, ", "), example)
}
