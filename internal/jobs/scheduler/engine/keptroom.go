package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/job"
)

// Only a preemptible task is ever stopped to make room, so room that is given away out of turn may be lost for good. It is
// kept for the tasks that are ahead and cannot take it just yet: those that wait for a timer, and those that another cell
// is about to pass on. Kept room belongs to no node, and is worked out anew for each decision.
// See journal/bugs/5380-room-is-kept-for-a-task-that-waits.md.

const (
	// claimTerm covers the next question about room, and the handoff that follows its answer.
	claimTerm = 3 * time.Second
	maxClaims = 4 * maxWants
)

// A claim is another cell's want. It keeps room from lower priorities.
type claim struct {
	Want
	until time.Duration
}

// NoteClaims takes in the wants that another cell has asked about.
func (b *Board) NoteClaims(wants []Want) {
	if b.closedToGuests() { // The room would be kept for tasks that are refused.
		return
	}
	counts := map[Demand]int{}
	for _, w := range wants[:min(len(wants), maxWants)] {
		if !w.Ready || !b.couldServe(w.Demand) {
			continue
		}
		counts[w.Demand] += w.Count
		w.Count = counts[w.Demand]
		if i := b.claimOf(w.Demand); i >= 0 {
			b.claims[i] = claim{w, b.now + claimTerm}
		} else if len(b.claims) < maxClaims {
			b.claims = append(b.claims, claim{w, b.now + claimTerm})
		}
	}
}

func (b *Board) claimOf(d Demand) int {
	return slices.IndexFunc(b.claims, func(c claim) bool { return c.Demand == d })
}

// meetClaim says that a task has come from another cell.
func (b *Board) meetClaim(d Demand) {
	if i := b.claimOf(d); i >= 0 && b.claims[i].Count > 0 {
		b.claims[i].Count--
	}
}

func (b *Board) expireClaims() {
	before := len(b.claims)
	b.claims = slices.DeleteFunc(b.claims, func(c claim) bool { return b.now >= c.until })
	b.stirred = b.stirred || len(b.claims) < before
}

// spareRoom is the cell's free room, as one decision uses it up.
type spareRoom struct {
	pools map[string][]candidate
	kept  []Want // Each is taken out before the first demand of a lower urgency is served.

	holds  []hold         // Likewise, or of the same.
	closed map[string]int // How many of each pool's candidates, at its end, are held open. See heldopen.go.
}

// spareRoom has the nodes with at least some room.
func (b *Board) spareRoom(least job.Resources) *spareRoom {
	s := &spareRoom{pools: b.candidates(least), closed: map[string]int{}}
	for _, c := range b.claims {
		s.kept = append(s.kept, c.Want)
	}
	return s
}

// roomForGuests is spareRoom for other cells' tasks. The cell's own go first among equals.
func (b *Board) roomForGuests() *spareRoom {
	s := b.spareRoom(job.Resources{})
	s.holds = slices.Clone(b.holds)
	for _, l := range b.queue.inOrder() {
		if l.keepsRoom() && b.inRegion(l.Demand) {
			w := Want{Demand: l.Demand, Count: len(l.tasks)}
			w.Priority++
			s.kept = append(s.kept, w)
		}
	}
	return s
}

// dropClaims is for the demands that the decision itself serves, which would otherwise count twice.
func (s *spareRoom) dropClaims(served func(Demand) bool) {
	s.kept = slices.DeleteFunc(s.kept, func(w Want) bool { return w.Ready && served(w.Demand) })
}

// openTo returns the nodes of a demand's pool, without the room that is kept from it. A rerun is of a task that has
// run before.
func (s *spareRoom) openTo(d Demand, rerun bool) []candidate {
	s.holds = slices.DeleteFunc(s.holds, func(h hold) bool {
		ahead := h.node.pool == d.Pool && h.urgency >= d.urgency()
		if ahead {
			s.close(h.node)
		}
		return ahead
	})
	s.kept = slices.DeleteFunc(s.kept, func(w Want) bool {
		ahead := w.Pool == d.Pool && w.urgency() > d.urgency()
		if ahead {
			keep(s.pools[w.Pool], w.Demand, w.Count)
		}
		return ahead
	})
	candidates := s.pools[d.Pool]
	return candidates[:len(candidates)-oneIf(!rerun)*s.closed[d.Pool]]
}

// measure takes in a change to a node that was not made through its candidate.
func (s *spareRoom) measure(n *node) {
	if i := s.indexOf(n); i >= 0 {
		s.pools[n.pool][i].free = minus(n.free(), n.kept)
	}
}

// keep sets room aside until the end of the present decision.
func (n *node) keep(needs job.Resources, tasks int) {
	n.kept = plus(n.kept, times(needs, tasks))
	n.edition++
}

// keep is fill for tasks that are not placed yet. It takes the tightest fits first, which leaves the most for larger tasks.
func keep(candidates []candidate, d Demand, tasks int) {
	var fitting []int
	for i := range candidates {
		if covers(candidates[i].free, d.Needs) {
			fitting = append(fitting, i)
		}
	}
	slices.SortFunc(fitting, func(i, j int) int {
		a, b := candidates[i].free, candidates[j].free
		return cmp.Or(cmp.Compare(a.CPU, b.CPU), cmp.Compare(a.Memory, b.Memory), i-j)
	})
	for _, i := range fitting {
		tasks -= fill(candidates[i:i+1], d, tasks)
	}
}

// fill takes the room for some tasks out of the candidates, and returns how many fit.
func fill(candidates []candidate, d Demand, tasks int) (fitted int) {
	for i := 0; i < len(candidates) && fitted < tasks; i++ {
		if c := &candidates[i]; c.node.admits(d) && covers(c.free, d.Needs) {
			count := min(timesIn(c.free, d.Needs), tasks-fitted)
			c.take(d.Needs, count)
			c.node.keep(d.Needs, count)
			fitted += count
		}
	}
	return fitted
}
