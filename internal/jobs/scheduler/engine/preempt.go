package engine

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
)

// A task that finds no free room may take that of preemptible tasks which are less urgent. They get notice, and it gets an
// offer at the same moment, which overbooks their node. So nothing else can take the room as it comes free, and the offer
// becomes a lease at the first check-in that finds it free. See journal/6600-preemption.md.

const (
	// shortGrace is the most that a task gets when it yields to one in a hurry. That and a lost lease fit in half a minute.
	shortGrace = 10 * time.Second

	// sharePatience lets other cells offer free room before a task is stopped here. A task in a hurry has no time for that.
	sharePatience = 1500 * time.Millisecond

	// An offer that has waited for offerPatience is placed anew, since there may be free room by now.
	offerPatience = shortGrace + 2*time.Second
)

// A plan makes room for one task on one node.
type plan struct {
	node    *node
	edition int // Of the node.
	fits    bool
	victims []*lease

	highest, stops int     // Of the victims that run: the highest priority, or -1, and their number.
	left           float64 // The share of the node that would be freed for nothing.
}

func (p *plan) compareCost(other *plan) int {
	return cmp.Or(p.highest-other.highest, p.stops-other.stops)
}

// planFor stops the least important tasks that will do, and none that it can spare. It stops only those below an urgency.
func (n *node) planFor(needs job.Resources, below int) plan {
	p := plan{node: n, edition: n.edition, highest: -1}
	if !covers(plus(n.free(), n.preemptible), needs) {
		return p
	}
	spare := minus(n.roomBelow(below), needs)
	if p.fits = covers(spare, job.Resources{}); !p.fits {
		return p
	}
	yielding := slices.DeleteFunc(slices.Clone(n.leases), func(l *lease) bool { return !l.yieldsBelow(below) || l.notice != "" })
	slices.SortStableFunc(yielding, compareWorth)
	all := spare
	for _, l := range yielding {
		if covers(spare, l.needs) {
			spare = minus(spare, l.needs)
		} else {
			p.add(l)
		}
	}
	if p.stops > 0 { // A single task of no higher priority may do instead, or a smaller one.
		for _, l := range yielding {
			all = minus(all, l.needs)
		}
		if l := cheapestAlone(yielding, all); l != nil && l.priority <= p.highest {
			p.victims, p.highest, p.stops, spare = nil, -1, 0, plus(all, l.needs)
			p.add(l)
		}
	}
	p.left = shareOf(spare, n.fitness.Capacity)
	return p
}

func (p *plan) add(victim *lease) {
	if p.victims = append(p.victims, victim); !victim.offered {
		p.highest, p.stops = max(p.highest, victim.priority), p.stops+1
	}
}

// compareWorth puts first the tasks that should be spared first. The small come before the large, so that fewer are stopped.
func compareWorth(a, b *lease) int {
	return cmp.Or(b.priority-a.priority, oneIf(a.offered)-oneIf(b.offered), compareSizes(a.needs, b.needs), cmp.Compare(a.since, b.since))
}

func compareSizes(a, b job.Resources) int {
	return cmp.Or(cmp.Compare(a.CPU, b.CPU), cmp.Compare(a.Memory, b.Memory))
}

// cheapestAlone returns a lease whose room makes up a deficit: the least important, the smallest, and then the latest.
func cheapestAlone(leases []*lease, deficit job.Resources) (chosen *lease) {
	for _, l := range leases {
		if !covers(plus(deficit, l.needs), job.Resources{}) {
			continue
		}
		if chosen == nil || cmp.Or(l.priority-chosen.priority, oneIf(chosen.offered)-oneIf(l.offered), compareSizes(l.needs, chosen.needs)) <= 0 {
			chosen = l
		}
	}
	return chosen
}

func (l *lease) yieldsBelow(urgency int) bool { return l.preemptible && l.priority < urgency }

// roomBelow returns what a node would have without the preemptible tasks that are stopping, or are below an urgency.
func (n *node) roomBelow(urgency int) job.Resources { return minus(n.freeBelow(urgency), n.kept) }

func (n *node) freeBelow(urgency int) job.Resources {
	room := n.free()
	for _, l := range n.leases {
		if l.yieldsBelow(urgency) || l.preemptible && l.notice != "" {
			room = plus(room, l.needs)
		}
	}
	return room
}

// overbooked reports whether a node's offers would not fit even once the preemptible tasks that are stopping have gone.
func (n *node) overbooked() bool {
	return !covers(n.free(), job.Resources{}) && !covers(n.freeBelow(0), job.Resources{})
}

// hasRoomFor reports whether an offer fits beside the tasks that a node has now.
func (n *node) hasRoomFor(offer *lease) bool {
	room := minus(n.free(), n.hostLacks)
	if covers(room, job.Resources{}) {
		return true
	}
	for _, l := range n.leases {
		if l.offered {
			room = plus(room, l.needs)
		}
	}
	return covers(room, offer.needs)
}

// A planner chooses the preemptions of one pass over the queue.
type planner struct {
	board    *Board
	room     *spareRoom
	least    int               // See Board.leastYielding.
	plans    map[search][]plan // For the nodes on which each did fit, at first.
	hopeless []search
}

type search struct {
	lineKey
	below int
}

func (b *Board) newPlanner(room *spareRoom) planner {
	return planner{board: b, room: room, least: b.leastYielding(), plans: map[search][]plan{}}
}

// leastYielding returns the lowest urgency that can gain any room from preemptible tasks.
func (b *Board) leastYielding() int {
	least := math.MaxInt
	for priority := range b.preemptible {
		least = min(least, priority+1)
	}
	return least
}

// inAHurry reports whether a line's first task is checkout's, or has been lost.
func (l *line) inAHurry() bool { return l.ForCheckout() || l.tasks[0].lost() }

// preemptsFrom returns when tasks may be stopped for a line that has found no free room.
func (b *Board) preemptsFrom(l *line) time.Duration {
	informed := b.started + SilentAfter // Till then, free room may only be unreported.
	if l.inAHurry() {
		return informed
	}
	return max(informed, l.shortSince+sharePatience)
}

// choose returns the cheapest plan for a line's first task, or nil.
func (pl *planner) choose(l *line) *plan {
	b, s := pl.board, search{l.lineKey, l.urgency()}
	if s.Team = ""; s.below < pl.least { // All teams can share the plans.
		return nil
	}
	if from := b.preemptsFrom(l); b.now < from { // It may still take the room of tasks that are stopping anyway.
		s.below, b.revisitAt = 0, min(b.revisitAt, from)
	}
	if slices.ContainsFunc(pl.hopeless, func(other search) bool { return s.below <= other.below && s.needsMoreThan(other.lineKey) }) {
		return nil
	}
	chosen := cheapest(pl.plansFor(s), s, l.tasks[0].part)
	if chosen == nil {
		pl.hopeless = appendRecent(pl.hopeless, s)
		delete(pl.plans, s)
	}
	return chosen
}

// chooseForGuest is choose for a lost task of another cell.
func (pl *planner) chooseForGuest(d Demand, shunned []string) *plan {
	s := search{lineKey{Demand: d, rerun: true}, d.urgency()}
	plans := pl.plansFor(s)
	for i := range plans {
		plans[i].fits = plans[i].fits && !slices.Contains(shunned, plans[i].node.name)
	}
	return cheapest(plans, s, new(part))
}

func (pl *planner) plansFor(s search) []plan {
	for _, pool := range s.pools() {
		pl.room.openTo(s.in(pool), s.rerun) // It sets aside the room that is kept from the task.
	}
	plans, known := pl.plans[s]
	if known {
		return plans
	}
	for _, n := range pl.board.nodes {
		if n.preemptible != (job.Resources{}) && pl.board.takes(n, s.Demand) {
			if p := n.planFor(s.Needs, s.below); p.fits {
				plans = append(plans, p)
			}
		}
	}
	pl.plans[s] = plans
	return plans
}

// cheapest brings the plans up to date. Among those of equal cost, it ranks the nodes as best does.
func cheapest(plans []plan, s search, of *part) (chosen *plan) {
	apart := of.keepsApart()
	var top rank
	for i := range plans {
		p := &plans[i]
		if p.fits && p.edition != p.node.edition {
			*p = p.node.planFor(s.Needs, s.below)
		}
		order := -1
		if chosen != nil {
			order = p.compareCost(chosen)
		}
		if !p.fits || order > 0 || p.node.heldOpen && !s.rerun {
			continue
		}
		r := rank{spare: -p.left}
		if apart && int(p.node.domainID) < len(of.inDomain) {
			r.inDomain = of.inDomain[p.node.domainID]
		}
		if r.inDomain > 0 && (order < 0 || r.beats(top)) {
			r.onNode = of.onNode[p.node]
		}
		if order < 0 || r.beats(top) {
			chosen, top = p, r
		}
	}
	return chosen
}

// makeRoom gives notice to a plan's victims, for a task that is about to be offered their node.
func (b *Board) makeRoom(p *plan, jobName string, hurried bool) {
	for _, l := range p.victims {
		b.displace(l, jobName, hurried)
	}
	for _, l := range p.node.leases {
		if l.preemptible && l.notice != "" && hurried {
			b.giveNotice(l, l.notice, l.task.part.graceTo(true))
		}
	}
}

func (b *Board) displace(victim *lease, jobName string, hurried bool) {
	if victim.offered {
		victim.task.reconcile()
	} else {
		b.preempt(victim, "it gave way to job "+jobName, victim.task.part.graceTo(hurried))
	}
}

func (p *part) graceTo(hurried bool) time.Duration {
	if hurried {
		return min(time.Duration(p.Spec.Grace), shortGrace)
	}
	return time.Duration(p.Spec.Grace)
}

// preempt puts the notice on record, so that the next leader counts on this room, and stops no other task for it.
func (b *Board) preempt(l *lease, why string, grace time.Duration) {
	if next := l.task.Task; !next.Yielding && l.notice == "" {
		next.Yielding = true
		l.task.set(next)
	}
	b.giveNotice(l, why, grace)
}

// fillByPreempting is fill for the room of preemptible tasks. It stops none.
func (b *Board) fillByPreempting(d Demand, tasks int) (fitted int) {
	for _, n := range b.nodes {
		if fitted < tasks && n.preemptible != (job.Resources{}) && !n.heldOpen && b.takes(n, d) && covers(plus(n.free(), n.preemptible), d.Needs) {
			count := min(timesIn(n.roomBelow(d.urgency()), d.Needs), tasks-fitted)
			n.keep(d.Needs, count)
			fitted += count
		}
	}
	return fitted
}
