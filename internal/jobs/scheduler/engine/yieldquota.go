package engine

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/release"
)

// A preemptible task gives up its team's quota to a more urgent task of that team, as it would give up its room. The urgent
// task's cell stops its own first, and asks other cells for the rest. The quota then passes like any other, since the team's
// later lines wait behind that task in every cell. See journal/9303-preempting-for-quota.md.

// byPriority is what a team's preemptible tasks have.
type byPriority map[int]job.Resources

func (m *byPriority) add(priority int, more job.Resources) {
	if *m == nil {
		*m = byPriority{}
	}
	if (*m)[priority] = plus((*m)[priority], more); (*m)[priority] == (job.Resources{}) {
		delete(*m, priority)
	}
}

func (m byPriority) below(urgency int) (sum job.Resources) {
	for priority, used := range m {
		sum = plus(sum, times(used, oneIf(priority < urgency)))
	}
	return sum
}

// within returns how much of the quota a line could have, if the team's less urgent preemptible tasks were stopped.
func (t *team) within(l *line) job.Resources {
	within := plus(t.left(), t.preemptible.below(l.urgency()))
	if release.IsActive(release.Protocol15) { // Till then, no other cell can be asked.
		within = plus(within, t.elsewhere.Preemptible.below(l.urgency()))
	}
	return within
}

// A Shortfall is quota that a job needs of its team's preemptible tasks below an urgency.
type Shortfall struct {
	Team    string `json:"team"`
	Job     string `json:"job"`
	Below   int    `json:"below"`
	Hurried bool   `json:"hurried,omitempty"` // They get the short grace.

	lacks job.Resources
}

// freeQuota is for a line that is over its quota. It stops no task for one that would then find no room, and reports that as stuck,
// so that it may go to a cell that has some. Of the team's lines it serves the first, and all those of checkout.
func (p *pass) freeQuota(l *line) (stuck bool) {
	b, t := p.board, l.team
	// With no line waiting yet, this one is kept out by services. It holds up later lines only once tasks are stopped for it.
	inTurn := t.waits == 0 || t.atQuota && (l.ForCheckout() || t.waits == l.urgency()+1 && t.shortfall.Team == "")
	outranked := l.urgency()+1 < t.elsewhere.Waits // Whatever it freed would go to another cell.
	if !inTurn || l.resting || outranked || t.within(l) == t.left() {
		return false
	}
	tasks := min(len(l.tasks), timesIn(minus(t.within(l), t.wanted), l.Needs))
	if from := b.started + SilentAfter; tasks <= 0 || b.now < from { // Till then, a task that has ended may only be unreported.
		if tasks > 0 {
			b.revisitAt = min(b.revisitAt, from)
		}
		return false
	}
	fitted := 0
	for _, pool := range l.pools() {
		fitted += fill(p.room.openTo(l.in(pool), l.rerun), l.Demand, tasks-fitted)
	}
	if fitted += b.fillByPreempting(l.Demand, tasks-fitted); fitted == 0 {
		l.noteShortage(b.now)
		return true
	}
	t.waits, t.atQuota = max(t.waits, l.urgency()+1), true
	t.wanted = plus(t.wanted, times(l.Needs, fitted))
	t.shortfall = Shortfall{Team: l.Team, Job: l.tasks[0].part.name(), Below: l.urgency(), Hurried: l.inAHurry()}
	t.shortfall.lacks = b.shed(t.shortfall, minus(t.wanted, t.left()))
	return false
}

// shed frees some of a team's quota, and returns what it could not. The tasks that are stopping already count first.
func (b *Board) shed(s Shortfall, lacks job.Resources) job.Resources {
	var leases []*lease
	if len(b.team(s.Team).preemptible) > 0 {
		for _, n := range b.nodes {
			for _, l := range n.leases {
				if l.team == s.Team && l.yieldsBelow(s.Below) {
					leases = append(leases, l)
				}
			}
		}
	}
	slices.SortStableFunc(leases, func(a, b *lease) int {
		return cmp.Or(oneIf(b.notice != "")-oneIf(a.notice != ""), compareWorth(b, a))
	})
	for _, l := range leases {
		if covers(job.Resources{}, lacks) {
			break
		}
		lacks = minus(lacks, l.needs)
		b.displace(l, s.Job, s.Hurried)
	}
	return greater(lacks, job.Resources{})
}

// A Yield asks a cell to stop preemptible tasks until their team uses no more than DownTo there. It is safe to repeat.
type Yield struct {
	Shortfall
	DownTo job.Resources `json:"down_to"`
}

// Yields shares the last pass's shortfalls out among other cells, given their Holdings. It returns what to ask of each.
func (b *Board) Yields(holdings map[string]map[string]Holding) map[string][]Yield {
	yields := map[string][]Yield{}
	for _, name := range slices.Sorted(maps.Keys(b.teams)) {
		s := b.teams[name].shortfall
		for _, cellName := range slices.Sorted(maps.Keys(holdings)) {
			h := holdings[cellName][name]
			if share := lesser(s.lacks, h.Preemptible.below(s.Below)); share != (job.Resources{}) {
				yields[cellName], s.lacks = append(yields[cellName], Yield{s, minus(h.Used, share)}), minus(s.lacks, share)
			}
		}
	}
	return yields
}

// Yield does what another cell has asked.
func (b *Board) Yield(y Yield) {
	t := b.team(y.Team)
	t.elsewhere.Waits = max(t.elsewhere.Waits, y.Below+1) // Or the tasks would start again before this cell next bids.
	b.shed(y.Shortfall, minus(t.used, y.DownTo))
}
