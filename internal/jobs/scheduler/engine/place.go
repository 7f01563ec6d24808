package engine

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/internal/model/job"
)

// maxOffers bounds one call of Place, for the sake of whatever shares its thread.
const maxOffers = 1000

// maxUnmet bounds the stuck sizes that each line is compared with, or a pass would be quadratic in the number of sizes.
// The comparison only saves a look at the nodes.
const maxUnmet = 64

// Stirred reports whether anything has happened since Place last did all it could.
func (b *Board) Stirred() bool { return b.stirred }

// Place offers queued tasks to nodes, and returns how many.
func (b *Board) Place() (offers int) {
	if b.stirred = false; len(b.queue.lines) == 0 {
		return 0
	}
	lines := b.queue.inOrder()
	room := b.spareRoom(leastOf(lines))
	var unmet []Demand
	for len(lines) > 0 {
		l := lines[0]
		open := room.openTo(l.Demand)
		stuck := !l.resting && (!b.inRegion(l.Demand) || slices.ContainsFunc(unmet, l.exceeds))
		if !stuck && !l.resting && (!l.adopted || b.adoptions >= 1) {
			if offers == maxOffers {
				b.stirred = true
				return offers
			}
			if c := best(open, l.tasks[0].part, l.Demand); c != nil {
				b.offer(l.tasks[0], c.node)
				c.take(l.Needs, 1)
				offers++
				lines = reorderFirst(lines)
				continue
			}
			stuck = true
			unmet = append(unmet[max(0, len(unmet)+1-maxUnmet):], l.Demand)
		}
		if !stuck && b.inRegion(l.Demand) { // Its tasks wait for a timer.
			keep(open, l.Demand, len(l.tasks))
		}
		b.jams += oneIf(stuck && !l.stuck)
		l.stuck, lines = stuck, lines[1:]
	}
	return offers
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

func (d Demand) exceeds(other Demand) bool {
	return d.Pool == other.Pool && covers(d.Needs, other.Needs) && (d.Untrusted || !other.Untrusted) && (d.Image || !other.Image)
}

func covers(have, needs job.Resources) bool {
	return have.CPU >= needs.CPU && have.Memory >= needs.Memory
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
	tooSmall
	shortOfCPU
	shortOfMemory
)

var rejections = [...]string{
	otherPool: "in another pool", silent: "silent", draining: "draining", unfit: "unfit", shunned: "failing to start tasks",
	clearing: "still stopping other work", tooSmall: "too small", shortOfCPU: "short of CPU", shortOfMemory: "short of memory",
	trustedOnly: "unable to hide their keys and so only for the jobs of admins",
	noImages:    "unable to run images",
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
	}
	return accepted
}

func (n *node) admits(d Demand) bool { return n.refusal(d) == accepted }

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
		if !n.remote() && covers(n.free(), least) && b.rejection(n, n.pool) == accepted {
			pools[n.pool] = append(pools[n.pool], newCandidate(n))
		}
	}
	return pools
}

func leastOf(lines []*line) job.Resources {
	least := lines[0].Needs
	for _, l := range lines {
		least = job.Resources{CPU: min(least.CPU, l.Needs.CPU), Memory: min(least.Memory, l.Needs.Memory)}
	}
	return least
}

// explain says why no node takes a line's tasks.
func (b *Board) explain(l *line) string {
	d := l.Demand
	if !b.inRegion(d) {
		return fmt.Sprintf("no cell in region %s has room for it", d.Region)
	}
	var counts [len(rejections)]int
	var why []string
	example := ""
	for _, n := range b.nodes {
		r := b.rejection(n, d.Pool)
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
	return fmt.Sprintf("no room for %v CPU and %v in pool %s; the nodes of %s: %s%s", d.Needs.CPU, d.Needs.Memory, d.Pool, b.cell, strings.Join(why, ", "), example)
}
