package engine

import (
	"cmp"
	"slices"

	"github.com/cellstone/cellstone/internal/model/job"
)

// If both copies of a job shard have gone back, only other shards know which tasks it has passed to them, or been
// passed by them. So while it waits (see wait.go), it asks every cell for those records, and takes the ones that are later
// than its own. If nothing has gone back, it takes none.

const (
	// One page of Records has no more than this.
	maxRecordsJobs  = 64
	maxRecordsTasks = 1000

	// maxQueryJobs bounds the names in one RecordsQuery.
	maxQueryJobs = 500
)

// A RecordsQuery asks a cell what its other shards know of one shard's tasks.
type RecordsQuery struct {
	Shard ShardID `json:"shard"`

	// Jobs are some of those that the shard shares with others, and has not seen end. Without any, the query is for the
	// jobs that the other shards share with it, and have not seen end.
	Jobs []string `json:"jobs,omitempty"`

	From RecordsCursor `json:"from,omitzero"`
}

// A RecordsCursor is a place in a cell's records, which are in order of shard, job and task.
type RecordsCursor struct {
	Shard ShardID `json:"shard"`
	Job   string  `json:"job"`
	Task  int     `json:"task"`
}

// Records are one page of the answer to a RecordsQuery.
type Records struct {
	Jobs []JobRecords  `json:"jobs,omitempty"`
	Next RecordsCursor `json:"next,omitzero"` // Zero on the last page.
}

// JobRecords are what one shard has of a job, with those tasks that have ever been passed on.
type JobRecords struct {
	Item
	Shard ShardID        `json:"shard"`
	Last  job.LeaseEpoch `json:"last"`

	// Undelivered says that the head has yet to deliver this revision of the job, which a failover could still undo.
	Undelivered bool `json:"undelivered,omitempty"`
}

// Queries returns what to ask each cell. It may return more after a Merge.
func (d *Shard) Queries() []RecordsQuery {
	var names []string
	for _, p := range d.inOrder() {
		if len(p.peers()) > 0 && p.Ended == 0 {
			names = append(names, p.name())
		}
	}
	queries := []RecordsQuery{{Shard: d.ID}}
	for some := range slices.Chunk(names, maxQueryJobs) {
		queries = append(queries, RecordsQuery{Shard: d.ID, Jobs: some})
	}
	return queries
}

// Records answers a query from the shards that are open.
func (b *Board) Records(q RecordsQuery) (page Records) {
	room := maxRecordsTasks
	for _, p := range b.partsFor(q) {
		at := p.cursor()
		if at == (RecordsCursor{Shard: q.From.Shard, Job: q.From.Job}) {
			at.Task = min(max(q.From.Task, 0), len(p.tasks))
		}
		// A template weighs as much as the task records that would fill its space.
		if room -= p.held - len(p.tasks); len(page.Jobs) == maxRecordsJobs || len(page.Jobs) > 0 && room <= 0 {
			page.Next = at
			return page
		}
		records := JobRecords{Item: Item{Job: p.Job}, Shard: p.shard.ID, Last: p.shard.header.Last}
		records.Undelivered = p.isHead() && !slices.Contains(p.Guests, guest{Shard: q.Shard, Told: p.Revision})
		for ; at.Task < len(p.tasks) && len(records.Tasks) < max(room, maxRecordsTasks/2); at.Task++ {
			if passed := p.tasks[at.Task].recordFor(q.Shard); passed.Hops > 0 {
				records.Tasks = append(records.Tasks, passed)
			}
		}
		page.Jobs, room = append(page.Jobs, records), room-len(records.Tasks)
		if at.Task < len(p.tasks) {
			page.Next = at
			return page
		}
	}
	return page
}

// partsFor returns the parts that a query is about, in order, from its cursor on.
func (b *Board) partsFor(q RecordsQuery) (parts []*part) {
	consider := func(p *part) {
		if p != nil && p.shard.ID != q.Shard && !p.shard.left && compareCursors(p.cursor(), q.From) >= 0 {
			parts = append(parts, p)
		}
	}
	for _, name := range q.Jobs {
		for _, p := range b.parts[name] {
			consider(p)
		}
	}
	if len(q.Jobs) == 0 {
		for _, d := range b.shards {
			for name := range d.sharedWith[q.Shard] { // They are sorted below.
				if p := d.parts[name]; p.Ended == 0 {
					consider(p)
				}
			}
		}
	}
	slices.SortFunc(parts, func(a, b *part) int { return compareCursors(a.cursor(), b.cursor()) })
	return parts
}

// peers returns the shards that a part exchanges tasks with.
func (p *part) peers() (peers []ShardID) {
	if !p.isHead() {
		return []ShardID{p.Head}
	}
	for _, g := range p.Guests {
		peers = append(peers, g.Shard)
	}
	return peers
}

// notePeers keeps Shard.sharedWith up to date. A part only gains peers, until it is forgotten.
func (p *part) notePeers() {
	shared := p.shard.sharedWith
	for _, id := range p.peers() {
		if shared[id] == nil {
			shared[id] = map[string]bool{}
		}
		shared[id][p.name()] = true
	}
}

func (p *part) cursor() RecordsCursor { return RecordsCursor{Shard: p.shard.ID, Job: p.name()} }

// compareCursors leaves the tasks out.
func compareCursors(a, b RecordsCursor) int {
	return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Job, b.Job))
}

// recordFor returns a task as another shard may store it.
func (t *task) recordFor(asker ShardID) Passed {
	passed := Passed{Task: t.Task, Index: t.index}
	passed.Stopping = false
	if t.Owed { // It may yet be taken back, so it counts as here. Its delivery has more hops, and so overrules this.
		passed.In, passed.Hops, passed.Owed = t.part.place(), t.Hops-1, false
		passed.clearMarks()
	}
	if passed.In == t.part.place() { // A failover may undo its recalls, and the asker would then ignore its next delivery.
		passed.Hops -= t.Recalled
	}
	if passed.State == leased { // Only its own shard has the lease.
		passed.State = queued
	}
	if asker != t.part.Head && passed.In != asker { // A remote shard needs to know only that the task is not its own.
		passed.In = 0
	}
	return passed
}

// Merge takes whatever is later in a page than in the shard's own records, and reports whether anything was. The shard must be Waiting.
func (d *Shard) Merge(page Records) (changed bool) {
	first := d.changed
	for _, records := range page.Jobs {
		before := d.changed
		if p := d.mergeJob(records); p != nil && p.Serial == records.Job.Serial && p.Final == nil {
			p.mergeTasks(records.Tasks)
		}
		if d.changed != before {
			d.raise(records.Last)
		}
	}
	return d.changed != first
}

func (d *Shard) mergeJob(records JobRecords) *part {
	j, p := records.Job, d.parts[records.Job.Spec.Name]
	switch {
	case records.Undelivered:
	case p == nil && j.Ended == 0: // One that has ended may have been swept here.
		p = d.add(j)
	case p != nil && j.laterThan(p.Job):
		if j.Serial != p.Serial {
			for _, t := range p.tasks {
				t.dropLease()
			}
		}
		p.follow(j)
	}
	if p != nil && p.isHead() && j.Ended == 0 {
		p.addGuest(records.Shard) // If it runs an earlier job of this name, it is told to stop.
	}
	return p
}

func (p *part) mergeTasks(tasks []Passed) {
	var later []Passed
	for _, passed := range tasks {
		p.grow(passed.Index + 1)
		// Its hops do not matter while it is in the same other place.
		t := p.tasks[passed.Index]
		if passed.Hops > t.Hops && (passed.In != t.In || t.here()) {
			t.dropLease()
			later = append(later, passed)
		}
	}
	p.receive(later)
}

// dropLease is for a task that has a later record. Its lease had ended by then.
func (t *task) dropLease() {
	if t.lease != nil {
		t.board().release(t.lease)
	}
}
