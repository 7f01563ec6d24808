package engine

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// An Account is what one cell holds of a job, or what several do. Total says what that shows of the whole job.
type Account struct {
	Summary adminapi.JobSummary `json:"summary"` // Its counts are of the tasks that are there. It has a state only if it has ended.
	IsHead  bool                `json:"is_head,omitempty"`
	Shards  []ShardID           `json:"shards,omitempty"` // Those that it covers.

	// Passed is the head's word on the tasks that it does not hold, by their shard.
	Passed map[ShardID]PassedCounts `json:"passed,omitempty"`

	// Returning are the tasks that have ended in a remote shard, and that the head has not yet acknowledged.
	Returning adminapi.TaskCounts `json:"returning,omitzero"`

	// EndCounts are those of all the tasks, if the job has ended.
	EndCounts *adminapi.TaskCounts `json:"end_counts,omitempty"`

	Tasks []adminapi.TaskStatus `json:"tasks,omitempty"`
	Nodes []string              `json:"nodes,omitempty"`
}

// PassedCounts count the tasks that a head has passed to one shard.
type PassedCounts struct {
	Unsent    int `json:"unsent,omitempty"`
	Sent      int `json:"sent,omitempty"` // They may have arrived.
	Delivered int `json:"delivered,omitempty"`
}

// A Reach says which shards could be asked for their accounts. In the zero Reach, all could.
type Reach struct {
	Home   func(ShardID) string // It is set if any cell is Silent.
	Silent []string
}

func (r Reach) home(id ShardID) string {
	if r.Home == nil {
		return "another cell"
	}
	return r.Home(id)
}

func (r Reach) isSilent(id ShardID) bool {
	return len(r.Silent) > 0 && slices.Contains(r.Silent, r.Home(id))
}

// Account describes the cell's share of a job, with a page of tasks from an index on.
func (b *Board) Account(name string, from int) (a Account) {
	explained := map[Demand]string{}
	for _, p := range b.partsOf(name) {
		a.Merge(p.account())
		a.Nodes = append(a.Nodes, p.Nodes...)
		for _, t := range p.page(from) {
			if t.here() || t.returning() {
				a.Tasks = append(a.Tasks, t.status(explained))
			}
		}
	}
	return a
}

// Accounts sums up the cell's share of a page of jobs, in order of name.
func (b *Board) Accounts(after string) (accounts []Account) {
	for _, name := range slices.Sorted(maps.Keys(b.parts)) {
		if name > after && len(accounts) < PageSize && len(b.partsOf(name)) > 0 {
			var a Account
			for _, p := range b.partsOf(name) {
				a.Merge(p.account())
			}
			accounts = append(accounts, a)
		}
	}
	return accounts
}

func (t *task) returning() bool { return t.Owed && t.State.ended() && !t.part.isHead() }

func (p *part) account() Account {
	a := Account{IsHead: p.isHead(), Shards: []ShardID{p.shard.ID}, EndCounts: p.EndCounts}
	a.Summary = adminapi.JobSummary{
		Name: p.name(), Kind: p.Spec.Kind, Pool: p.Spec.Pool, Priority: p.Spec.Priority, Count: p.size(),
		Submitted: time.UnixMicro(int64(p.Submitted)).UTC(), FirstEpoch: p.Serial, Team: p.Spec.Team, Preemptible: p.Spec.Preemptible, NextRun: p.nextRun(),
	}
	if p.isHead() {
		a.Summary.Home = p.shard.board.cell
	}
	if p.Ended != 0 {
		a.Summary.State, a.Summary.Ended = p.Outcome, time.UnixMicro(int64(p.Ended)).UTC()
	}
	if p.Final != nil {
		a.Summary.Counts = *p.Final
	}
	if p.isHead() && p.Final == nil {
		a.Summary.Counts.Queued += max(0, p.size()-len(p.tasks))
	}
	for _, t := range p.tasks[:min(len(p.tasks), p.size())] {
		switch {
		case t.here():
			a.Summary.Counts.Add(t.counts())
		case t.returning():
			a.Returning.Add(t.counts())
		case p.isHead():
			a.notePassed(t)
		}
	}
	return a
}

func (t *task) counts() adminapi.TaskCounts {
	state := t.publicState()
	return adminapi.TaskCounts{
		Queued: oneIf(state == adminapi.Queued), Running: oneIf(state == adminapi.Running), Healthy: oneIf(t.lease != nil && t.lease.healthy()),
		Succeeded: oneIf(state == adminapi.Succeeded), Failed: oneIf(state == adminapi.Failed), Stopped: oneIf(state == adminapi.Stopped),
		Preemptions: t.Preemptions,
	}
}

func (a *Account) notePassed(t *task) {
	if a.Passed == nil {
		a.Passed = map[ShardID]PassedCounts{}
	}
	c := a.Passed[t.In]
	c.add(t)
	a.Passed[t.In] = c
}

func (c *PassedCounts) add(t *task) {
	switch {
	case !t.Owed:
		c.Delivered++
	case t.unsent:
		c.Unsent++
	default:
		c.Sent++
	}
}

// Merge adds another share of the job. A share of an earlier job is left out.
func (a *Account) Merge(other Account) {
	switch order := cmp.Compare(other.Summary.FirstEpoch, a.Summary.FirstEpoch); {
	case order < 0:
		return
	case order > 0:
		*a = Account{Summary: other.Summary}
		a.Summary.Counts = adminapi.TaskCounts{}
	}
	counts := a.Summary.Counts
	if other.IsHead || !a.IsHead && other.Summary.State.Ended() {
		a.Summary, a.IsHead, a.Passed, a.EndCounts = other.Summary, other.IsHead, other.Passed, other.EndCounts
	}
	counts.Add(other.Summary.Counts)
	a.Summary.Counts = counts
	a.Returning.Add(other.Returning)
	a.Shards = append(a.Shards, other.Shards...)
	a.Tasks, a.Nodes = append(a.Tasks, other.Tasks...), append(a.Nodes, other.Nodes...)
}

// unknown counts those of the tasks passed to a shard that may be running there, or have ended, unknown to the account.
func (a *Account) unknown(id ShardID, passed PassedCounts, reach Reach) int {
	switch {
	case slices.Contains(a.Shards, id):
		return 0
	case reach.isSilent(id):
		return passed.Delivered + passed.Sent
	}
	return passed.Delivered // Its cell has answered, but does not have that shard open.
}

// Total describes the whole job. A task that no share has is queued if it is between cells, and otherwise unknown.
func (a *Account) Total(reach Reach) adminapi.JobSummary {
	s := a.Summary
	c := &s.Counts
	if a.EndCounts != nil {
		*c = *a.EndCounts
		return s
	}
	missing, unsent, sent := s.Count-c.Queued-c.Running-c.Succeeded-c.Failed-c.Stopped, 0, 0
	for id, passed := range a.Passed {
		unknown := a.unknown(id, passed, reach)
		c.Unknown += unknown
		unsent += passed.Unsent
		sent += passed.Sent - max(0, unknown-passed.Delivered)
	}
	// The head may have a returning task already, and then it is not missing.
	unclaimed := max(0, missing-c.Unknown-unsent)
	left, unmatched := max(0, unclaimed-sent), 0
	take := func(n int) int {
		taken := min(n, left)
		left, unmatched = left-taken, unmatched+n-taken
		return taken
	}
	c.Add(adminapi.TaskCounts{Succeeded: take(a.Returning.Succeeded), Failed: take(a.Returning.Failed), Stopped: take(a.Returning.Stopped)})
	// Shares are counted at different moments. So what is left has moved in between, and a task that the head has sent may be
	// one that is returning.
	c.Unknown += left + min(unclaimed, sent, unmatched)
	c.Queued = max(0, s.Count-c.Running-c.Succeeded-c.Failed-c.Stopped-c.Unknown)
	switch {
	case s.State.Ended():
	case c.Running > 0:
		s.State = adminapi.Running
	case c.Unknown > 0 || !a.IsHead:
		s.State = adminapi.StateUnknown
	case c.Queued > 0:
		s.State = adminapi.Queued
	default:
		s.State = adminapi.Running
	}
	return s
}
