package engine

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/fence"
	"github.com/cellstone/cellstone/internal/model/job"
)

// One Handoff carries no more than this.
const (
	maxHandoffJobs  = 4
	maxHandoffTasks = 2000
)

// A Handoff is what one shard owes another. Handoffs may be lost, repeated and
// reordered. But one is sent only once the sender's standby has all that it says, and
// acknowledged only once the receiver's has, so no failover takes back either.
type Handoff struct {
	To    ShardID        `json:"to"`
	Last  job.LeaseEpoch `json:"last"`
	Items []Item         `json:"items"`

	Revocations map[string]int `json:"revocations,omitempty"` // By job, as in a job.Order. It is not stored.
}

// An Item is the part of a Handoff that is about one job.
type Item struct {
	Job   Job      `json:"job"`
	Tasks []Passed `json:"tasks,omitempty"`
}

// A Passed task may not start until Wait is over, since its permits outlive it.
type Passed struct {
	Task
	Index int           `json:"index"`
	Wait  time.Duration `json:"wait_ns,omitempty"`
}

// Digest identifies what a handoff says of its jobs and tasks. It leaves out Last and the waits, which change as time passes.
func (p Handoff) Digest() [sha256.Size]byte {
	hash := sha256.New()
	for _, item := range p.Items {
		item.Tasks = slices.Clone(item.Tasks)
		for i := range item.Tasks {
			item.Tasks[i].Wait = 0
		}
		json.NewEncoder(hash).Encode(item) // It is plain data.
	}
	return [sha256.Size]byte(hash.Sum(nil))
}

// Owing reports whether Creditors may return owes.
func (d *Shard) Owing() bool { return len(d.owing) > 0 }

// Creditors returns the shards that this one has something for, in order.
func (d *Shard) Creditors() []ShardID {
	all := map[ShardID]bool{}
	for name := range d.owing {
		if !d.parts[name].creditors(all) {
			delete(d.owing, name)
		}
	}
	return slices.Sorted(maps.Keys(all))
}

func (p *part) creditors(into map[ShardID]bool) (owes bool) {
	for _, g := range p.Guests {
		if g.Told != p.Revision {
			into[g.Shard], owes = true, true
		}
	}
	for _, t := range p.tasks {
		if owes = owes || t.Owed; t.owedTo() != 0 {
			into[t.owedTo()] = true
		}
	}
	return owes
}

// owedTo returns the shard that a task should be sent to now, or zero. A new home
// sends none at first: the last may have recalled it, and be running it.
func (t *task) owedTo() ShardID {
	if !t.Owed || !t.part.shard.active() {
		return 0
	}
	return cmp.Or(t.In, t.part.Head)
}

// HandoffFor returns some of what is owed to a shard. It has no items if nothing is.
func (d *Shard) HandoffFor(to ShardID) Handoff { return d.pack(to, false) }

// RepeatFor returns the lost tasks that may be sent to a shard again without a wait for the standby.
func (d *Shard) RepeatFor(to ShardID) Handoff { return d.pack(to, true) }

func (d *Shard) pack(to ShardID, onlyRepeats bool) Handoff {
	handoff, room := Handoff{To: to}, maxHandoffTasks
	if !onlyRepeats {
		handoff.Last = d.header.Last
	}
	for _, name := range slices.Sorted(maps.Keys(d.owing)) {
		p := d.parts[name]
		item := Item{Job: p.Job}
		for _, t := range p.tasks {
			if t.owedTo() == to && room > 0 && (!onlyRepeats || t.Sent.Revision == p.Revision) {
				handoff.Last = max(handoff.Last, t.Sent.Last)
				passed := Passed{t.Task, t.index, min(t.mustWait(), fence.Wait)}
				passed.clearMarks()
				item.Tasks = append(item.Tasks, passed)
				room--
			}
		}
		if len(item.Tasks) > 0 || !onlyRepeats && slices.ContainsFunc(p.Guests, func(g guest) bool { return g.Shard == to && g.Told != p.Revision }) {
			handoff.Items = append(handoff.Items, item)
		}
		if len(handoff.Items) == maxHandoffJobs {
			break
		}
	}
	return handoff
}

// passed yields the tasks of one of the shard's own handoffs that are still as it says.
func (d *Shard) passed(handoff Handoff) iter.Seq[*task] {
	return func(yield func(*task) bool) {
		for _, item := range handoff.Items {
			p := d.parts[item.Job.Spec.Name]
			for _, passed := range item.Tasks {
				if p == nil || p.Serial != item.Job.Serial || p.Final != nil {
					continue
				}
				if p.tasks[passed.Index].Hops == passed.Hops && !yield(p.tasks[passed.Index]) {
					return
				}
			}
		}
	}
}

// Sending must be called before a handoff is sent. The handoff may leave once the change that it returns is stored.
func (d *Shard) Sending(handoff Handoff) (through Change) {
	d.sendBy = 0
	for t := range d.passed(handoff) {
		d.board.stirred = d.board.stirred || t.recallable() && t.lost() // Its quota goes with it.
		t.unsent = false
		t.inherited = false
		t.passBy = 0
		if t.Unsent != (UnsentMark{}) {
			t.markSent(handoff)
		}
		through = max(through, t.changed)
	}
	return through
}

// Recall takes back the queued tasks of a handoff that cannot be sent, unless their
// new shard may have heard of them.
func (d *Shard) Recall(handoff Handoff) {
	d.sendBy = 0
	for t := range d.passed(handoff) {
		if next := t.Task; t.recallable() {
			next.In, next.Hops, next.Owed = t.part.place(), t.Hops+1, false
			next.Recalled += 2
			t.set(next)
			t.reconcile()
			t.part.conclude() // A job that is stopping may have been waiting for this task alone.
		}
	}
}

func (t *task) recallable() bool { return t.unsent && t.State == queued }

// WorthRecalling reports whether Recall would take back a task that could start in this cell, or is no longer wanted.
func (d *Shard) WorthRecalling(handoff Handoff) bool {
	measured := map[Demand]bool{}
	for t := range d.passed(handoff) {
		if !t.recallable() {
			continue
		}
		demand := t.demand()
		if !t.wanted() || !measured[demand] && d.board.Rooms([]Want{{Demand: demand, Count: 1, Rerun: t.Runs > 0}})[0].Count > 0 {
			return true
		}
		measured[demand] = true
	}
	return false
}

// Delivered says that a handoff of this shard's has been acknowledged.
func (d *Shard) Delivered(handoff Handoff) {
	for _, item := range handoff.Items {
		p := d.parts[item.Job.Spec.Name]
		if p == nil || p.Serial != item.Job.Serial {
			continue
		}
		if i := slices.IndexFunc(p.Guests, func(g guest) bool { return g.Shard == handoff.To }); i >= 0 {
			p.Guests[i].Told = item.Job.Revision
			p.save()
		}
	}
	for t := range d.passed(handoff) {
		next := t.Task
		next.Owed = false
		t.set(next)
	}
}

// Reserve reports whether a handoff comes from a later reign. If so, the standby must
// hear of that before Receive, or a failover could take the shard's epochs back.
func (d *Shard) Reserve(handoff Handoff) (later bool) {
	if e := reignOf(handoff.Last); e > reignOf(d.header.Last) {
		d.header.Reserved = max(d.header.Reserved, e)
		d.touch(headerRow)
		return true
	}
	return false
}

// Receive takes in whatever is news in a handoff.
func (d *Shard) Receive(handoff Handoff) {
	d.raise(handoff.Last)
	for _, item := range handoff.Items {
		j, p := item.Job, d.parts[item.Job.Spec.Name]
		switch {
		case j.Head == d.ID:
		case p == nil:
			p = d.add(j)
		case j.laterThan(p.Job):
			p.follow(j)
		}
		if p != nil && p.Serial == j.Serial && p.Final == nil {
			p.receive(item.Tasks)
		}
	}
}

func (p *part) receive(tasks []Passed) {
	for _, passed := range tasks {
		p.grow(passed.Index + 1)
		if t := p.tasks[passed.Index]; passed.Hops > t.Hops {
			passed.Recalled = 0
			passed.Owed, t.notBefore = false, p.shard.board.now+passed.Wait+passed.Wait/10
			// The wait is not stored, and the ledger outlasts a shard that is closed and opened again.
			t.board().permits.Note(t.id(), passed.Wait, t.board().now)
			t.set(passed.Task)
			if t.Stopping { // An earlier release has passed it on. That shard then stops consenting to its last lease.
				t.stoppedAt = t.board().now + job.LeaseWait
			}
			if t.State == queued {
				t.board().meetClaim(t.demand())
			}
			t.reconcile()
		}
	}
	p.conclude()
}
