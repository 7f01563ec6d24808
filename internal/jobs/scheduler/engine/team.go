package engine

import (
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A team's quota holds for the whole fleet, and no cell owns it. A cell that has tasks to start bids for their share, and
// only then asks the others what they hold or have bid for. It may use its bid as far as the sum is within the quota. Of two
// cells that bid at once, at least one hears of the other. A cell needs no bid to use again what its tasks have just had.
// It gives back what it does not use, unless it is cut off and could not get that again. See journal/6601-teams.md.

// A team is what one cell knows of one. The jobs that name none are a team too, with no quota.
type team struct {
	used, services job.Resources // By its leases and offers, and the part that services have.
	preemptible    byPriority    // Another part of used.
	share          float64       // Of the cell. It changes only in a pass, since the order of the lines rests on it.

	quota          job.Quota
	elsewhere      Holding       // The sum over the other cells, when they were last asked.
	bid, allowance job.Resources // Both include used. The other cells count this one with its allowance at least.

	// These are from the last pass.
	kept    job.Resources // See Holding.
	waits   int           // As in a Holding.
	atQuota bool          // That line waits for more than a bid.

	// The tasks that preemptible ones are to give their quota to need wanted. Shortfall is the part that other cells must free.
	wanted    job.Resources
	shortfall Shortfall
}

// A Holding is what one cell has of a team's quota.
type Holding struct {
	Used     job.Resources `json:"used"`
	Services job.Resources `json:"services,omitzero"` // A part of Used.
	Kept     job.Resources `json:"kept"`              // Used, and what is kept for tasks that wait for a timer, or have lost their node.
	Claimed  job.Resources `json:"claimed"`           // Kept, and what the cell is allowed or has bid for.

	// Waits is one more than the urgency of the first task that waits for quota, or zero.
	Waits int `json:"waits,omitempty"`

	Preemptible byPriority `json:"preemptible,omitempty"` // A part of Used.
}

// Claims are the most that one cell may have of each team's quota.
type Claims map[string]job.Resources

// Cover reports whether no team has more in some other claims.
func (c Claims) Cover(other Claims) bool {
	for name, claim := range other {
		if !covers(c[name], claim) {
			return false
		}
	}
	return true
}

// HoldingsBehind returns the most that a cell can hold, of which others have noted some claims.
func HoldingsBehind(noted []Claims) map[string]Holding {
	holdings := map[string]Holding{}
	for _, claims := range noted {
		for name, claim := range claims {
			most := greater(holdings[name].Claimed, claim)
			holdings[name] = Holding{Used: most, Kept: most, Claimed: most}
		}
	}
	return holdings
}

// Plus sums up two cells' holdings.
func (h Holding) Plus(other Holding) Holding {
	preemptible := maps.Clone(h.Preemptible)
	for priority, used := range other.Preemptible {
		preemptible.add(priority, used)
	}
	return Holding{
		plus(h.Used, other.Used), plus(h.Services, other.Services), plus(h.Kept, other.Kept), plus(h.Claimed, other.Claimed),
		max(h.Waits, other.Waits), preemptible,
	}
}

func (b *Board) team(name string) *team {
	if b.teams[name] == nil {
		b.teams[name] = &team{quota: b.policy.Quotas[name]}
	}
	return b.teams[name]
}

func (b *Board) learnQuotas() {
	for name, t := range b.teams {
		quota := b.policy.Quotas[name]
		if quota.Limit() != t.quota.Limit() {
			t.allowance, b.stirred = t.used, true
		}
		t.quota = quota
	}
}

func (b *Board) forgetIdleTeams() {
	queued := map[*team]bool{}
	for _, l := range b.queue.lines {
		queued[l.team] = true
	}
	maps.DeleteFunc(b.teams, func(_ string, t *team) bool { return !queued[t] && plus(t.used, t.kept) == job.Resources{} })
}

// CheckPriority refuses a job that is above what its team may ask for.
func (b *Board) CheckPriority(spec job.Spec) error {
	if most := b.policy.Quotas[spec.Team].MaxPriority; most != nil && spec.Priority > *most {
		return adminapi.Errorf(adminapi.Refused, adminapi.CodePriorityTooHigh, "the jobs of team %s have priorities up to %d, and %s has %d", spec.Team, *most, spec.Name, spec.Priority).
			Advise("Give it a lower priority. The default is %d.", job.Defaults().Priority)
	}
	return nil
}

// resetTeams begins a pass.
func (b *Board) resetTeams() {
	b.capacity, b.waitsForQuota, b.canBid = job.Resources{}, false, false
	for _, n := range b.nodes {
		b.capacity = plus(b.capacity, times(n.fitness.Capacity, oneIf(n.live)))
	}
	for _, t := range b.teams {
		t.share, t.kept, t.waits, t.atQuota = shareOf(t.used, b.capacity), job.Resources{}, 0, false
		t.wanted, t.shortfall = job.Resources{}, Shortfall{}
	}
	if b.HasQuotas() {
		b.keepQuotaOfUnsent()
	}
}

// keepQuotaOfUnsent is for the lost tasks that have been passed on, but may yet be taken back for a remote lease.
func (b *Board) keepQuotaOfUnsent() {
	for _, d := range b.shards {
		for _, name := range slices.Sorted(maps.Keys(d.owing)) {
			p := d.parts[name]
			if team := b.team(p.Spec.Team); team.limited() {
				for _, t := range p.tasks {
					if t.recallable() && t.lost() {
						team.keep(t.demand().Needs, 1)
					}
				}
			}
		}
	}
}

func (t *team) limited() bool { return t.quota.CPU != nil || t.quota.Memory != nil }

// left returns what the team may still take, as far as the cell knows.
func (t *team) left() job.Resources {
	return minus(t.quota.Limit(), plus(t.elsewhere.Kept, plus(t.used, t.kept)))
}

// outOfQuota reports whether a line must wait, whatever room there is. The team's later lines then wait behind it, so that
// small tasks cannot keep it out. They do not if it could fit only once one of the team's services has shrunk.
func (b *Board) outOfQuota(l *line) bool {
	t := l.team
	switch {
	case !t.limited():
		return false
	case t.atQuota:
	case !covers(minus(t.quota.Limit(), plus(t.services, t.elsewhere.Services)), l.Needs):
		b.waitsForQuota = true
	case t.waits == 0 && (!covers(t.left(), l.Needs) || l.urgency()+1 < t.elsewhere.Waits):
		t.waits, t.atQuota, b.waitsForQuota = l.urgency()+1, true, true
	default:
		return false
	}
	return true
}

// needsBid is for a line whose first task has found a node.
func (b *Board) needsBid(l *line) bool {
	t := l.team
	if !t.limited() || covers(minus(t.allowance, plus(t.used, t.kept)), l.Needs) {
		return false
	}
	t.waits, b.waitsForQuota, b.canBid = l.urgency()+1, true, true
	return true
}

// keepQuota is for a line whose tasks wait for a timer, or have run and find no room.
func (t *team) keepQuota(l *line) {
	if t.limited() {
		t.keep(l.Needs, len(l.tasks))
	}
}

func (t *team) keep(needs job.Resources, tasks int) {
	t.kept = plus(t.kept, times(needs, min(tasks, timesIn(t.left(), needs))))
}

// allows reports whether the team's lost tasks may take that much more, with no further bid.
func (t *team) allows(more job.Resources) bool {
	return !t.limited() || covers(lesser(t.allowance, minus(t.quota.Limit(), t.elsewhere.Kept)), plus(t.used, more))
}

// HasQuotas reports whether any team has one.
func (b *Board) HasQuotas() bool { return len(b.policy.Quotas) > 0 }

// WaitsForQuota reports whether any task does, so that the other cells should be asked now and then.
func (b *Board) WaitsForQuota() bool { return b.waitsForQuota }

// CanBid reports whether a task waits only for that.
func (b *Board) CanBid() bool { return b.canBid }

// Bid claims quota for the tasks that could start and for those that it is kept for, and returns all the cell's claims. The caller then tells the other
// cells of those, asks for their Holdings, and calls Settle if it can. In any case it calls EndBid.
func (b *Board) Bid() Claims {
	wanted := map[*team]job.Resources{}
	for _, l := range b.queue.lines {
		if t := l.team; t.waits > 0 && !t.atQuota && !l.resting {
			wanted[t] = plus(wanted[t], times(l.Needs, min(len(l.tasks), timesIn(t.left(), l.Needs))))
			wanted[t] = lesser(wanted[t], t.left())
		}
	}
	claims := Claims{}
	for name, t := range b.teams {
		if more, kept := wanted[t], plus(t.used, t.kept); more != (job.Resources{}) || t.limited() && !covers(t.allowance, kept) {
			t.bid = plus(kept, more)
		}
		if claim := t.holding().Claimed; t.limited() && claim != (job.Resources{}) {
			claims[name] = claim
		}
	}
	return claims
}

// Settle takes the sums of the other cells' Holdings, and whether a majority has heard of the bid. It reports whether the
// cell has got less than it bid for.
func (b *Board) Settle(elsewhere map[string]Holding, heard bool) (contended bool) {
	for name, t := range b.teams {
		b.stirred = b.stirred || t.limited() && (!reflect.DeepEqual(t.elsewhere, elsewhere[name]) || t.bid != job.Resources{})
		if t.elsewhere = elsewhere[name]; heard {
			t.allowance = greater(t.allowance, lesser(t.bid, minus(t.quota.Limit(), t.elsewhere.Claimed)))
		}
		contended = contended || !covers(t.allowance, t.bid)
	}
	b.unheard = !heard
	return contended
}

// EndBid may give back what is not used.
func (b *Board) EndBid(giveBack bool) {
	for _, t := range b.teams {
		if t.bid = (job.Resources{}); giveBack {
			t.allowance = lesser(t.allowance, plus(t.used, t.kept))
		}
	}
}

func (t *team) holding() Holding {
	kept := plus(t.used, t.kept)
	return Holding{
		Used: t.used, Services: t.services, Kept: kept, Claimed: greater(kept, greater(t.bid, t.allowance)), Waits: t.waits,
		Preemptible: maps.Clone(t.preemptible),
	}
}

// Holdings returns the cell's, by team.
func (b *Board) Holdings() map[string]Holding {
	holdings := map[string]Holding{}
	for name, t := range b.teams {
		holdings[name] = t.holding()
	}
	delete(holdings, "")
	return holdings
}

func (l *line) explainQuota() string {
	used, quota := plus(l.team.used, l.team.elsewhere.Used), job.Quota{CPU: l.team.quota.CPU, Memory: l.team.quota.Memory}
	if !covers(quota.Limit(), l.Needs) {
		return fmt.Sprintf("a task of %v CPU and %v is larger than the whole quota of team %s (%v)", l.Needs.CPU, l.Needs.Memory, l.Team, quota)
	}
	return fmt.Sprintf("it waits for the quota of team %s (%v), whose tasks have %v CPU and %v", l.Team, quota, used.CPU, used.Memory)
}
