package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// No change to a service stops a healthy task that is still needed. A task is known by its index, so those beyond the count
// keep their indices and their versions until they are released. See journal/9300-a-release-is-the-whole-spec.md.

// shedAfter is how long a new version finds no room before some leftover tasks give up theirs. It is the default grace.
const shedAfter = 10 * time.Second

// Surplus is the tasks beyond a service's count, during an update. There may be gaps between them.
type Surplus struct {
	// Extra tasks run Spec's template while an update has a surge. They follow all the others, from ExtraFrom or else the count.
	Extra     int `json:"extra,omitempty"`
	ExtraFrom int `json:"extra_from,omitempty"`

	// An update that lowers the count leaves the tasks below Leftover running until it has ended.
	Leftover int `json:"leftover,omitempty"`

	// StandIns, in order, were serving when a change interrupted an update. They stay while tasks within the count are out of service.
	StandIns []int `json:"stand_ins,omitempty"`
}

func (s Surplus) equal(other Surplus) bool {
	return s.Extra == other.Extra && s.ExtraFrom == other.ExtraFrom && s.Leftover == other.Leftover && slices.Equal(s.StandIns, other.StandIns)
}

func (s *Surplus) standsIn(index int) bool {
	_, found := slices.BinarySearch(s.StandIns, index)
	return found
}

func (j *Job) firstExtra() int { return max(j.ExtraFrom, j.Spec.Count) }

func (j *Job) isExtra(index int) bool {
	return index >= j.firstExtra() && index < j.firstExtra()+j.Extra
}

// wants reports whether a task should run.
func (j *Job) wants(index int) bool {
	return index < max(j.Spec.Count, j.Leftover) || j.isExtra(index) || j.standsIn(index)
}

// size is above the index of every task that should run.
func (j *Job) size() int {
	size := max(j.firstExtra()+j.Extra, j.Leftover)
	if len(j.StandIns) > 0 {
		size = max(size, j.StandIns[len(j.StandIns)-1]+1)
	}
	return size
}

func (j *Job) setExtra(count int) {
	if count == 0 {
		j.ExtraFrom = 0
	} else if j.Extra == 0 && j.size() > j.Spec.Count {
		j.ExtraFrom = j.size()
	}
	j.Extra = count
}

// indices returns those from one up to another, but not so many that the job's record would be large.
func indices(from, below int) (some []int) {
	for i := from; i < min(below, from+maxEarly); i++ {
		some = append(some, i)
	}
	return some
}

// standIn adds some stand-ins, and strikes off those that are now within a count.
func (s *Surplus) standIn(more []int, count int) {
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.StandIns, more))))
	s.StandIns = slices.DeleteFunc(all, func(index int) bool { return index < count })
}

// keepSurplus is for a job that is about to get another template, and a count.
func (j *Job) keepSurplus(count int) {
	if !release.IsActive(release.Protocol15) {
		j.Surplus = Surplus{}
		return
	}
	if !j.gated() { // A canary stands in for no task.
		extra := indices(j.firstExtra(), j.firstExtra()+j.Extra)
		j.roll(j.Updated, extra)
		j.standIn(extra, count)
	}
	j.setExtra(0)
	j.standIn(nil, count)
	j.leaveOver(max(j.Leftover, j.Spec.Count), count)
}

// leaveOver keeps the tasks from a count up to an index.
func (s *Surplus) leaveOver(below, count int) { s.Leftover = below * oneIf(below > count) }

// recount changes only the count. During an update, the tasks below an index are left over.
func (j *Job) recount(count, keepBelow int) {
	if len(j.Older) > 0 && release.IsActive(release.Protocol15) {
		from := j.firstExtra()
		overtaken := min(max(count-from, 0), j.Extra)
		if !j.gated() { // Or each growth would add a canary.
			j.roll(j.Updated, indices(from, from+overtaken))
		}
		j.ExtraFrom = max(from, count)
		j.setExtra(j.Extra - overtaken)
		// Those that stay may be the very tasks that the update has taken out of service.
		j.standIn(indices(count, min(max(j.Spec.Count, j.Leftover), count+min(count, j.Spec.Update.Parallel))), count)
		j.leaveOver(keepBelow, count)
	}
	j.Spec.Count = count
}

// releaseSurplus stops the stand-ins that are no longer needed, and the surplus tasks that are in the new version's way.
func (p *part) releaseSurplus(j *Job, s survey) {
	// Without a surge, the update may take tasks out of service. But no stand-in gives way while no other task serves.
	standInsYield := len(s.standIns) > 0 && j.Spec.Update.Surge == 0 && slices.ContainsFunc(s.own, p.healthyForLong)
	waiting, yielding := countWithNoRoom(s.replacing)+countWithNoRoom(s.extra), 0
	switch {
	case !p.cramped.due(p.shard.board.now, waiting > 0 && (j.Leftover > 0 || standInsYield)):
	case j.Leftover > 0:
		each := (j.Leftover - 1) / max(j.Spec.Count, 1) // The leftover tasks for each that stays, rounded up.
		j.leaveOver(j.Leftover-waiting*each, j.Spec.Count)
	default:
		yielding = waiting
	}
	if idle := p.idleStandIns(s, yielding); len(idle) > 0 {
		isIdle := func(index int) bool { _, found := slices.BinarySearch(idle, index); return found }
		j.StandIns = slices.DeleteFunc(slices.Clone(j.StandIns), isIdle)
		j.Older = slices.Clone(j.Older)
		for i, stage := range j.Older {
			j.Older[i].Early = slices.DeleteFunc(slices.Clone(stage.Early), func(index int) bool { return isIdle(index) && !j.wants(index) })
		}
		j.roll(j.Updated, nil)
	}
}

// idleStandIns returns their indices in order, with some more that must yield their room. One whose state is unknown may be serving.
func (p *part) idleStandIns(s survey, yielding int) (idle []int) {
	needed := -yielding - len(slices.DeleteFunc(slices.Clone(s.extra), p.unsettled))
	for _, t := range s.own {
		needed += oneIf(!neverHadRoom(t) && (!p.healthyForLong(t) || t.Version != p.versionFor(t.Index).digest))
	}
	healthiestFirst := func(a, b adminapi.TaskStatus) int {
		return cmp.Or(oneIf(b.Healthy)-oneIf(a.Healthy), cmp.Compare(b.HealthyFor, a.HealthyFor))
	}
	for i, t := range slices.SortedStableFunc(slices.Values(s.standIns), healthiestFirst) {
		if i >= needed || t.State == adminapi.Queued && (t.NoRoom || t.FailedStarts > 0) {
			idle = append(idle, t.Index)
		}
	}
	slices.Sort(idle)
	return idle
}

// cramped is what the present leader has seen of an update that finds no room.
type cramped struct {
	is    bool
	since time.Duration
}

// due is true once in each shedAfter for which the update has had no room.
func (c *cramped) due(now time.Duration, is bool) bool {
	due := is && c.is && now-c.since >= shedAfter
	if due || !c.is {
		c.since = now
	}
	c.is = is
	return due
}
