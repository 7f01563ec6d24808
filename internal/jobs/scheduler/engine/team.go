package engine

import (
	"fmt"
	"maps"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A team's quota holds for the whole fleet, and no cell owns it. A cell that has tasks to start bids for their share, and
// only then asks the others what they hold or have bid for. It may use its bid as far as the sum is within the quota. Of two
// cells that bid at once, at least one hears of the other. What a cell has not used after a pass is free again.
// See journal/6601-teams.md.

// A team is what one cell knows of one. The jobs that name none are a team too, with no quota.
type team struct {
	used, services job.Resources // By its leases and offers, and the part that services have.
	share          float64       // Of the cell. It changes only in a pass, since the order of the lines rests on it.

	quota          job.Quota
	elsewhere      Holding       // The sum over the other cells, when they were last asked.
	bid, allowance job.Resources // Both include used.

	// These are from the last pass.
	kept    job.Resources // For tasks that wait for a timer.
	waits   int           // As in a Holding.
	atQuota bool          // That line waits for more than a bid.
}

// A Holding is what one cell has of a team's quota.
type Holding struct {
	Used     job.Resources `json:"used"`
	Services job.Resources `json:"services"` // A part of Used.
	Kept     job.Resources `json:"kept"`     // Used, and what is kept for tasks that wait for a timer.
	Claimed  job.Resources `json:"claimed"`  // Kept, and what the cell has bid for.

	// Waits is one more than the urgency of the first task that waits for quota, or zero.
	Waits int `json:"waits,omitempty"`
}

// Plus sums up two cells' holdings.
func (h Holding) Plus(other Holding) Holding {
	return Holding{plus(h.Used, other.Used), plus(h.Services, other.Services), plus(h.Kept, other.Kept), plus(h.Claimed, other.Claimed), max(h.Waits, other.Waits)}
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
			t.allowance, b.stirred = job.Resources{}, true
		}
		t.quota = quota
	}
}

func (b *Board) forgetIdleTeams() {
	queued := map[*team]bool{}
	for _, l := range b.queue.lines {
		queued[l.team] = true
	}
	maps.DeleteFunc(b.teams, func(_ string, t *team) bool { return !queued[t] && t.used == job.Resources{} })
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

// keepQuota is for a line whose tasks wait for a timer.
func (t *team) keepQuota(l *line) {
	if t.limited() {
		t.kept = plus(t.kept, times(l.Needs, min(len(l.tasks), timesIn(t.left(), l.Needs))))
	}
}

// WaitsForQuota reports whether any task does, so that the other cells should be asked now and then.
func (b *Board) WaitsForQuota() bool { return b.waitsForQuota }

// CanBid reports whether a task waits only for that.
func (b *Board) CanBid() bool { return b.canBid }

// Bid claims quota for the tasks that could start. The caller then asks the other cells for their Holdings, and calls
// Settle if it can. In any case it calls EndBid.
func (b *Board) Bid() {
	wanted := map[*team]job.Resources{}
	for _, l := range b.queue.lines {
		if t := l.team; t.waits > 0 && !t.atQuota && !l.resting {
			wanted[t] = plus(wanted[t], times(l.Needs, min(len(l.tasks), timesIn(t.left(), l.Needs))))
			wanted[t] = lesser(wanted[t], t.left())
		}
	}
	for t, more := range wanted {
		t.bid = plus(plus(t.used, t.kept), more)
	}
}

// Settle takes the sums of the other cells' Holdings. It reports whether their bids have cut one of this cell's short.
func (b *Board) Settle(elsewhere map[string]Holding) (contended bool) {
	for name, t := range b.teams {
		t.elsewhere = elsewhere[name]
		t.allowance = lesser(t.bid, minus(t.quota.Limit(), t.elsewhere.Claimed))
		contended = contended || t.bid != job.Resources{} && t.allowance != t.bid
	}
	b.stirred = true
	return contended
}

// EndBid gives up what has not been used.
func (b *Board) EndBid() {
	for _, t := range b.teams {
		t.bid, t.allowance = job.Resources{}, job.Resources{}
	}
}

// Holdings returns the cell's, by team.
func (b *Board) Holdings() map[string]Holding {
	holdings := map[string]Holding{}
	for name, t := range b.teams {
		kept := plus(t.used, t.kept)
		holdings[name] = Holding{Used: t.used, Services: t.services, Kept: kept, Claimed: greater(kept, t.bid), Waits: t.waits}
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
