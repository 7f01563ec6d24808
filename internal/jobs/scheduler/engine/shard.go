package engine

import (
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A Shard is the jobs that are stored under one tag, so it is read, written,
// copied and moved as one. The cell that is home to the tag runs its tasks.
type Shard struct {
	ID    ShardID
	board *Board

	header   header
	parts    map[string]*part
	leases   int
	held     int // See Board.held.
	updating map[string]bool
	scaling  map[string]bool // Services that have had a job.Scale.
	timed    map[string]bool // Jobs that KeepTime may have to look at.
	owing    map[string]bool // Jobs that may have something for another shard.

	sharedWith map[ShardID]map[string]bool // The names of jobs, by peer, so that no RecordsQuery looks at every job.

	dirty          map[row]bool
	changed, saved Change
	confirmed      time.Duration // Its range last answered as the home no earlier than this.
	sendBy         time.Duration // When the tasks that it has passed on should have been sent, or zero.

	adoptAt    time.Duration  // When Adopting is over.
	reopenAt   time.Duration  // When Reopening is over.
	adopted    bool           // See Adopted.
	asking     bool           // See SetAsking.
	lastAtOpen job.LeaseEpoch // Jobs with a higher Serial were submitted to this opener.
	left       bool           // Its span has another home now.
	announced  []Run          // That home may have been told that these are stopping.
}

// A Change counts the changes to a shard since it was opened.
type Change uint64

type header struct {
	Format    int         `json:"format"`
	SpanEpoch fleet.Epoch `json:"span_epoch"`

	// Last is the highest lease epoch so far. The standby has heard of its reign, or
	// of a later Reserved, or else can tell it from SpanEpoch.
	Last     job.LeaseEpoch `json:"last"`
	Reserved reign          `json:"reserved,omitempty"`

	// Adopting is no less than the time for which the last home's tasks may still run.
	Adopting time.Duration `json:"adopting_ns,omitempty"`

	// Reopenings is the range's count of them, as last seen. Reopening is no less than the time for which leases may still
	// run that the shard forgot before the last one, and LastBeforeReopening is what Last was then. See wait.go.
	Reopenings          uint32         `json:"reopenings,omitempty"`
	Reopening           time.Duration  `json:"reopening_ns,omitempty"`
	LastBeforeReopening job.LeaseEpoch `json:"last_before_reopening,omitempty"`

	// Receipts are for provisional requests, the latest last. DroppedReceipt bounds those that there was no room for.
	Receipts       []receipt    `json:"receipts,omitempty"`
	DroppedReceipt kv.Timestamp `json:"dropped_receipt,omitempty"`
}

// A lease epoch is a reign and a count. The reign rises with the epoch of the shard's
// span, so the leases that a failover has forgotten are not repeated. The count is
// at least the time, for the day when every disk of a cell is restored from a backup.
type reign uint64

const (
	countBits = job.EpochCountBits
	countUnit = job.EpochCountUnit
	countFrom = kv.Timestamp(job.EpochCountFrom)
	maxByTime = 1<<countBits - 1<<32 // A wild clock still leaves room.
)

func reignOf(e job.LeaseEpoch) reign  { return reign(e >> countBits) }
func (e reign) first() job.LeaseEpoch { return job.LeaseEpoch(e) << countBits }

// epochAfter returns an epoch above last, and no lower than any so far.
func (d *Shard) epochAfter(last job.LeaseEpoch) job.LeaseEpoch {
	ticks := min(max(int64(d.board.wall-countFrom)/countUnit.Microseconds(), 0), maxByTime)
	d.raise(max(last+1, reignOf(d.header.Last).first()+job.LeaseEpoch(ticks)))
	return d.header.Last
}

func (d *Shard) raise(last job.LeaseEpoch) {
	if last > d.header.Last {
		d.header.Last = last
		d.touch(headerRow)
	}
}

// Open takes up a shard from its rows, which were read after all earlier writers
// had been fenced off. In a cell that stands alone, the span's epoch and the range's count of reopenings are zero.
func (b *Board) Open(id ShardID, spanEpoch fleet.Epoch, reopenings uint32, rows []kv.Item) (*Shard, error) {
	d := &Shard{
		ID: id, board: b, confirmed: never,
		parts: map[string]*part{}, owing: map[string]bool{}, updating: map[string]bool{}, dirty: map[row]bool{},
		scaling: map[string]bool{}, timed: map[string]bool{}, sharedWith: map[ShardID]map[string]bool{},
	}
	if err := d.decode(rows); err != nil {
		return nil, err
	}
	b.shards = append(b.shards, d)
	d.noteReopenings(reopenings, d.header.SpanEpoch == spanEpoch)
	if d.header.SpanEpoch != spanEpoch {
		d.adopt(spanEpoch)
	}
	d.adoptAt, d.reopenAt = b.now+d.header.Adopting, b.now+d.header.Reopening
	d.lastAtOpen = d.header.Last
	for _, p := range d.inOrder() {
		b.parts[p.name()] = append(b.parts[p.name()], p)
		for _, t := range p.tasks {
			t.resume()
			t.resumeLost()
		}
		p.reconcile()
	}
	return d, nil
}

func (d *Shard) inOrder() []*part {
	parts := make([]*part, 0, len(d.parts))
	for _, name := range slices.Sorted(maps.Keys(d.parts)) {
		parts = append(parts, d.parts[name])
	}
	return parts
}

// namesOf returns, in order, those of some jobs that pass a test. It strikes the others off. It returns none while no task can start.
func (d *Shard) namesOf(jobs map[string]bool, test func(*part) bool) []string {
	maps.DeleteFunc(jobs, func(name string, _ bool) bool { return d.parts[name] == nil || !test(d.parts[name]) })
	if len(jobs) == 0 || !d.active() {
		return nil
	}
	return slices.Sorted(maps.Keys(jobs))
}

func (d *Shard) newPart() *part {
	return &part{shard: d, onNode: map[*node]int{}}
}

// add starts a part.
func (d *Shard) add(j Job) *part {
	p, name := d.newPart(), j.Spec.Name
	d.parts[name], d.board.parts[name] = p, append(d.board.parts[name], p)
	p.follow(j)
	return p
}

// Confirm says that the shard was still this leader's, and its span this cell's,
// at some moment after at. For a shard that has left, it says that the new home has accepted a Release since.
func (d *Shard) Confirm(at time.Duration) { d.confirmed = max(d.confirmed, at) }

// active reports whether no other cell may be running the shard's tasks.
func (d *Shard) active() bool { return !d.left && !d.Waiting() }

// Busy reports whether the shard has a lease, or an offer of one.
func (d *Shard) Busy() bool { return d.leases > 0 }

// Close forgets a shard. Its tasks' leases are no longer renewed.
func (d *Shard) Close() {
	d.left = true
	for _, p := range d.inOrder() {
		d.forget(p)
	}
	d.board.shards = slices.DeleteFunc(d.board.shards, func(other *Shard) bool { return other == d })
}

func (d *Shard) forget(p *part) {
	b, name := d.board, p.name()
	for _, t := range p.tasks {
		if b.dequeue(t); t.lease != nil {
			b.release(t.lease)
		}
	}
	if b.parts[name] = slices.DeleteFunc(b.parts[name], func(other *part) bool { return other == p }); len(b.parts[name]) == 0 {
		delete(b.parts, name)
	}
	for _, id := range p.peers() {
		delete(d.sharedWith[id], name)
	}
	d.held -= p.held
	delete(d.parts, name)
	delete(d.owing, name)
}

const (
	sweepEvery = 10 * time.Second

	// An ended job is kept for keepEnded, or for keepCrowded in a shard of more
	// than crowded jobs, or in a cell whose ended jobs have very large templates.
	// A shard that has maxJobs takes no more.
	keepEnded   = 24 * time.Hour
	keepCrowded = 10 * time.Minute
	crowded     = 10_000
	maxJobs     = 200_000
)

// sweep deletes the jobs that ended long ago.
func (b *Board) sweep() {
	b.dropEndedTasks()
	// The templates of ended jobs count too, and must not keep new jobs out for a day.
	templates := 0
	for _, d := range b.shards {
		for _, p := range d.parts {
			templates += oneIf(p.Ended != 0) * (p.held - len(p.tasks))
		}
	}
	for _, d := range b.shards {
		keep := keepEnded
		if len(d.parts) > crowded || templates > maxEndedRecords {
			keep = keepCrowded
		}
		for name, p := range d.parts { // The order leaves no trace.
			if p.Ended == 0 || b.wall.Sub(p.Ended) < keep || d.owing[name] || d.left || p.isTimed() {
				continue
			}
			d.forget(p)
			for page := jobRow; page*pageSize < len(p.tasks); page++ {
				d.touch(row{name, page})
			}
		}
	}
}
