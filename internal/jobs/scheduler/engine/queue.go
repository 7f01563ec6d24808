package engine

import (
	"cmp"
	"container/heap"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/job"
)

// A Demand is what a task asks of a node, and how urgently.
type Demand struct {
	Pool   string        `json:"pool"`
	Region string        `json:"region,omitempty"`
	Needs  job.Resources `json:"needs"`

	Team      string `json:"team,omitempty"`
	Priority  int    `json:"priority,omitempty"`
	Untrusted bool   `json:"untrusted,omitempty"` // See job.Delegation.
	Image     bool   `json:"image,omitempty"`     // The node must be able to run images.

	Preemptible bool `json:"preemptible,omitempty"`
	AnyPool     bool `json:"any_pool,omitempty"` // It is preemptible, and may use other pools than Pool.
}

// checkoutUrgency is above every priority.
const checkoutUrgency = 1000

// ForCheckout is as for a job.Spec.
func (d Demand) ForCheckout() bool { return d.Pool == cell.PoolCheckout && !d.Preemptible }

// urgency puts checkout before all other work, and then goes by priority.
func (d Demand) urgency() int { return d.Priority + checkoutUrgency*oneIf(d.ForCheckout()) }

// DemandOf returns the demand of a job's tasks.
func DemandOf(spec job.Spec) Demand {
	return demandOf(&spec, &spec.Template, spec.Needs())
}

func (t *task) demand() Demand {
	v := t.part.versionFor(t.index)
	return demandOf(&t.part.Spec, v.Template, v.needs)
}

// demandOf is for one version of a job.
func demandOf(spec *job.Spec, t *job.Template, needs job.Resources) Demand {
	return Demand{
		Pool: spec.Pool, Region: spec.Region, Needs: needs, Priority: spec.Priority, Untrusted: t.Delegation.Untrusted, Image: t.Image != "",
		Team: spec.Team, Preemptible: spec.Preemptible, AnyPool: spec.Preemptible && !spec.Delegation.OwnPool,
	}
}

// A queue is the tasks that wait for room or for a timer, in lines of those that ask the same.
// When there is no room for the first of a line, the rest need not be looked at.
type queue struct {
	lines map[lineKey]*line
}

type lineKey struct {
	Demand
	rerun   bool // Its tasks have run before.
	adopted bool
	resting bool // Its tasks wait for a timer.
}

// keepsRoom reports whether a line's tasks may have to wait although there is room for them.
func (k lineKey) keepsRoom() bool { return k.resting || k.adopted }

// needsMoreThan reports whether a line can find no room where another, whose turn came before, has found none.
func (k *lineKey) needsMoreThan(other lineKey) bool {
	return k.exceeds(other.Demand) && (other.rerun || !k.rerun)
}

// ready reports whether a task waits only for room.
func (t *task) ready() bool { return t.line != nil && !t.line.resting }

// A line is a heap, whose first task is the next to start.
type line struct {
	lineKey
	team      *team
	tasks     []*task
	stuck     bool // The cell had no room for it, when it was last tried.
	overQuota bool // It was not tried, for that reason.

	short      bool // It has found no free room, at some time.
	shortSince time.Duration
}

func (l *line) noteShortage(now time.Duration) {
	if !l.short {
		l.short, l.shortSince = true, now
	}
}

func newQueue() queue { return queue{lines: map[lineKey]*line{}} }

func (q queue) add(t *task, resting bool) {
	key := lineKey{t.demand(), t.Runs > 0, t.adopted, resting}
	if q.lines[key] == nil {
		q.lines[key] = &line{lineKey: key, team: t.board().team(key.Team)}
	}
	heap.Push(q.lines[key], t)
}

func (q queue) remove(t *task) {
	if l := t.line; l != nil {
		if heap.Remove(l, t.slot); len(l.tasks) == 0 {
			delete(q.lines, l.lineKey)
		}
	}
}

// dequeue takes a task out of its line, and frees any room that was kept for it.
func (b *Board) dequeue(t *task) {
	b.stirred = b.stirred || t.line != nil && t.line.keepsRoom()
	b.queue.remove(t)
}

// inOrder returns the lines in the order of their first tasks.
func (q queue) inOrder() []*line { return slices.SortedFunc(maps.Values(q.lines), compareLines) }

// byTeam returns each team's lines in order, and the teams in the order of their first lines. An offer changes its team's
// share, and so the turn of all its lines.
func (q queue) byTeam() [][]*line {
	teams := map[*team][]*line{}
	for _, l := range q.lines {
		teams[l.team] = append(teams[l.team], l)
	}
	for _, lines := range teams {
		slices.SortFunc(lines, compareLines)
	}
	return slices.SortedFunc(maps.Values(teams), compareTeams)
}

func compareTeams(a, b []*line) int { return compareLines(a[0], b[0]) }

// compareLines goes by urgency. Among equals, tasks that have run before are first, and then the team that has the least
// of the cell, by the resource of which it has the most. That is dominant resource fairness.
func compareLines(a, b *line) int {
	if order := cmp.Or(b.urgency()-a.urgency(), oneIf(b.rerun)-oneIf(a.rerun), cmp.Compare(a.team.share, b.team.share)); order != 0 {
		return order
	}
	return compareTurns(a.tasks[0], b.tasks[0])
}

// reorderFirst puts some items in order again, after a change to the first. It drops that one if it is done.
func reorderFirst[T any](items []T, done bool, compare func(a, b T) int) []T {
	first, rest := items[0], items[1:]
	if done {
		return rest
	}
	ahead, _ := slices.BinarySearchFunc(rest, first, compare)
	copy(items, rest[:ahead])
	items[ahead] = first
	return items
}

// compareTurns puts a task that has lost its place before one that never had any.
func compareTurns(a, b *task) int {
	if order := cmp.Or(oneIf(b.Runs > 0)-oneIf(a.Runs > 0), cmp.Compare(a.part.Submitted, b.part.Submitted)); order != 0 {
		return order
	}
	return cmp.Or(strings.Compare(a.part.name(), b.part.name()), a.index-b.index)
}

func (l *line) Len() int           { return len(l.tasks) }
func (l *line) Less(i, j int) bool { return compareTurns(l.tasks[i], l.tasks[j]) < 0 }

func (l *line) Swap(i, j int) {
	l.tasks[i], l.tasks[j] = l.tasks[j], l.tasks[i]
	l.tasks[i].slot, l.tasks[j].slot = i, j
}

func (l *line) Push(item any) {
	t := item.(*task)
	t.line, t.slot, l.tasks = l, len(l.tasks), append(l.tasks, t)
}

func (l *line) Pop() any {
	t := l.tasks[len(l.tasks)-1]
	t.line, l.tasks = nil, l.tasks[:len(l.tasks)-1]
	return t
}
