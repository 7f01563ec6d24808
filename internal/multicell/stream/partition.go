package stream

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// A receiver does not carry a large or busy span itself. It divides the copy into partitions, each of whole ranges, and
// the node that leads a partition's first range pulls, stores and applies that partition's entries; see partitionworker.go.
// The receiver still decides every segment, as the coordinator of a two-phase commit.
//
//  1. The workers say how far they have received, and the receiver takes the least as the watermark.
//  2. Each worker stores its entries up to the watermark, in rows of its own.
//  3. The receiver stores the head, which names those partitions. That commits the segment.
//  4. The workers apply their entries. If one cannot, the receiver or its successor reads its rows, and applies them.
//
// A worker fails whenever its range changes leader. Nothing is cut until another has taken its partition over, from the last
// segment on, and the other workers keep what they have received. See journal/6522. If it is the receiver that is
// replaced, they all do; see adoption.go.
//
// Workers are only for a stream that flows. Whenever one finds anything else, or a partition stays stuck, the receiver goes
// back to pulling the span itself, from the last segment on. See journal/3452.

const (
	// A link that carries wideWindow in one period is not narrow, however late some answers are.
	wideWindow = 1 << 20

	// stuckAfter is how long a partition's workers may keep failing.
	stuckAfter = 2 * actor.Timeout

	// restingPoll is how often the workers of a stream at rest are asked for news.
	restingPoll = 100 * time.Millisecond
)

// A partition is the receiver's end of a worker.
type partition struct {
	storedPartition

	all      feed // It has what the worker's feeds have in common.
	ranges   int
	buffered int
	clock    clockLog
	backlog  moment // Since when it has had more than a segment waiting.

	failed bool
	stuck  moment // When a worker was first to be replaced, since the partition last came further.
}

func (r *receiver) newPartition(m *member, slot int, bounds keyspace.Bounds) *partition {
	stored := storedPartition{Slot: slot, Worker: r.receiverSet.config.Rand.Uint64(), Bounds: bounds, Epoch: m.Epoch}
	return stored.begin(m.progress)
}

func (p storedPartition) begin(member progress) *partition {
	return &partition{storedPartition: p, ranges: 1, all: feed{closed: member.Through}}
}

// A storedPartition is what a head says of a partition that holds some of its segment.
type storedPartition struct {
	Slot   int             `json:"slot"`   // From 1 on. It names the partition's rows.
	Worker uint64          `json:"worker"` // Random.
	Bounds keyspace.Bounds `json:"bounds"`
	Epoch  fleet.Epoch     `json:"epoch"`
}

// A clockLog turns a moment of this process into one that is no later, on the clock of another. It goes only by the order
// of their messages, so it holds even if a clock drifts or stands still. Each sample has the other's time as askedAt.
type clockLog struct{ samples feed }

func (c *clockLog) hear(theirs, now time.Duration) {
	c.samples.note(sample{askedAt: theirs, last: kv.Timestamp(now + 1)})
}

func (c *clockLog) translate(own moment) moment {
	if own.known {
		c.samples.confirm(kv.Timestamp(own.at))
	}
	return c.samples.fresh
}

// reviewPartitions runs between two segments.
func (r *receiver) reviewPartitions(t *actor.Task) {
	for _, m := range r.members {
		m.notePeakRate(t.Now())
	}
	for _, m := range r.members {
		wanted, present := r.partitionsFor(m, t.Now()), len(m.partitions)
		if wanted > 0 {
			m.busyAt = t.Now()
		} else {
			m.division = nil
		}
		switch {
		case present > 0 && (r.mustUnite(m, t.Now()) || t.Now()-m.busyAt > idleAfter):
			r.unite(t, m)
		case m.division != nil:
			r.divideMember(t, m)
		case m.hasFailedWorker():
			r.replaceWorkers(t, m)
		case r.gainsBy(m, wanted, t.Now()) && t.Now()-m.dividedAt >= divideAfter && r.advancing(t):
			r.planDivision(t, m)
		}
	}
}

// mustReviewPartitions reports whether that cannot wait for a segment.
func (r *receiver) mustReviewPartitions(now time.Duration) bool {
	return slices.ContainsFunc(r.members, func(m *member) bool {
		return m.division != nil || m.hasFailedWorker() || len(m.partitions) > 0 && r.mustUnite(m, now)
	})
}

// linkIsSlow reports whether the link is narrow or long. New workers would take long to open their windows there.
func (r *receiver) linkIsSlow(now time.Duration) bool {
	return r.pace.path.Estimate() != 0 || r.pace.latelySlow(now) && r.pace.window(now) < wideWindow
}

func (r *receiver) mustUnite(m *member, now time.Duration) bool {
	stuck := slices.ContainsFunc(m.partitions, func(p *partition) bool { return p.failed && p.stuck.known && now-p.stuck.at > stuckAfter })
	return stuck || m.needsReceiver || r.broken || m.Lost || m.Frozen || now < m.unwatchedTo
}

// unite has the receiver pull a member's span itself again.
func (r *receiver) unite(t *actor.Task, m *member) {
	r.log.Info("the receiver takes a span back from its workers", "span", m.Span, "needed", m.needsReceiver, "failed", m.hasFailedWorker())
	r.stopMember(m)
	r.startMember(t, m)
}

// startWorkers starts all of some workers, or none. They are among so many that share the member.
func (r *receiver) startWorkers(t *actor.Task, m *member, partitions []*partition, among int) bool {
	err := tryEach(t, partitions, func(t *actor.Task, p *partition) error {
		start := r.assignment(m, p)
		start.Received = int(2*float64(m.peakRate)*flightTime.Seconds()) / among // It begins with a backlog.
		_, err := r.call(t, p.storedPartition, workerRequest{Start: start}, time.Second)
		return err
	})
	// The workers have claimed their rows. A receiver that has been replaced must not have them store anything there.
	if err != nil || r.record.Confirm(t) != nil {
		r.stopWorkers(partitions)
		return false
	}
	return true
}

func (r *receiver) startPolling(m *member, partitions []*partition) {
	for _, p := range partitions {
		m.task.Go(func(t *actor.Task) { r.keepPolling(t, m, p) })
	}
}

func (r *receiver) failWorker(m *member, p *partition, cause error) {
	if p.failed {
		return
	}
	r.log.Info("a worker of the stream has failed", "bounds", p.Bounds, "error", cause)
	p.failed = true
	r.stopWorker(p.storedPartition)
	m.task.Go(func(t *actor.Task) { r.connect(t, m, p.Bounds) }) // Its rows may first have to be applied.
}

func (m *member) hasFailedWorker() bool {
	return slices.ContainsFunc(m.partitions, func(p *partition) bool { return p.failed })
}

func (r *receiver) hasFailedWorker() bool {
	return slices.ContainsFunc(r.members, (*member).hasFailedWorker)
}

// replaceWorkers tries once to start a worker for each partition whose own has failed. Each gets a new slot, because the head
// may name the old one.
func (r *receiver) replaceWorkers(t *actor.Task, m *member) {
	failed := slices.DeleteFunc(slices.Clone(m.partitions), func(p *partition) bool { return !p.failed })
	for _, p := range failed {
		p.stuck = cmp.Or(p.stuck, moment{at: t.Now(), known: true})
	}
	slots := r.freeSlots(len(failed))
	actor.Each(t, failed[:len(slots)], func(t *actor.Task, old *partition) {
		p := r.newPartition(m, slots[slices.Index(failed, old)], old.Bounds)
		p.ranges, p.stuck, p.all.fresh, p.all.served = old.ranges, old.stuck, old.all.fresh, old.all.served
		if started := []*partition{p}; r.startWorkers(t, m, started, len(m.partitions)) {
			m.partitions[slices.Index(m.partitions, old)] = p
			r.startPolling(m, started)
		}
	})
	if m.hasFailedWorker() {
		t.Sleep(retryAfter)
	}
}

// freeSlots returns up to count slots that no partition has, nor had in the last segment. The head must count a slot
// first, or a crash could leave rows that nobody deletes.
func (r *receiver) freeSlots(count int) (free []int) {
	for slot := 1; slot <= r.applied.PartitionSlots && len(free) < count; slot++ {
		named := slices.ContainsFunc(r.applied.Partitions, func(p storedPartition) bool { return p.Slot == slot })
		if !named && !slices.ContainsFunc(r.members, func(m *member) bool {
			return slices.ContainsFunc(m.partitions, func(p *partition) bool { return p.Slot == slot })
		}) {
			free = append(free, slot)
		}
	}
	return free
}

func (r *receiver) assignment(m *member, p *partition) *assignment {
	return &assignment{
		storedPartition: p.storedPartition, Stream: r.id, Home: r.home, Member: m.progress,
		Serial: r.applied.Serial, Number: r.applied.Number, Watermark: r.applied.Watermark,
		Landmarks:   r.landmarks.byRange.within(p.Epoch, p.Bounds).encode(),
		Receipts:    r.receipts.within(p.Epoch, p.Bounds).encode(),
		FirstWrites: receipts(r.firstWrites.latest).encode(), ForgottenWrite: r.firstWrites.forgotten,
	}
}

func (r *receiver) call(t *actor.Task, p storedPartition, req workerRequest, timeout time.Duration) (workerNews, error) {
	req.Worker, req.Owner, req.Now = p.Worker, r.owner, t.Now()
	at := actor.Address{Cell: r.receiverSet.config.Cell, Table: p.Bounds.Table, Position: p.Bounds.First}
	return actor.Call[workerNews](t, at, methodWork, req, timeout)
}

// stopWorkers does not wait, since workers also stop when they are no longer polled.
func (r *receiver) stopWorkers(partitions []*partition) {
	for _, p := range partitions {
		r.stopWorker(p.storedPartition)
	}
}

func (r *receiver) stopWorker(p storedPartition) {
	r.receiverSet.task.Go(func(t *actor.Task) { r.call(t, p, workerRequest{Stop: true}, time.Second) })
}

// tryEach is actor.Each, and returns the first error.
func tryEach[T any](t *actor.Task, items []T, f func(*actor.Task, T) error) (first error) {
	actor.Each(t, items, func(t *actor.Task, item T) {
		err := f(t, item)
		first = cmp.Or(first, err)
	})
	return first
}

func (r *receiver) keepPolling(t *actor.Task, m *member, p *partition) {
	for !p.failed {
		busy, fresh := r.busy(t.Now()), p.clock.translate(r.fresh)
		terms := &workerTerms{Busy: busy, AtLeast: max(r.need, r.highest), Fresh: fresh.encode()}
		news, err := r.call(t, p.storedPartition, workerRequest{Terms: terms}, actor.Timeout)
		if err != nil || p.failed {
			r.failWorker(m, p, err)
			return
		}
		r.hearWorker(t, m, p, &news)
		if t.Sleep(r.receiverSet.config.Interval / 3); !busy {
			t.Until(restingPoll, func() bool { return r.busy(t.Now()) })
		}
	}
}

func (r *receiver) hearWorker(t *actor.Task, m *member, p *partition, news *workerNews) {
	for _, found := range news.Losses {
		r.noteDifference(found)
	}
	if news.Broken {
		r.lose(m)
	}
	m.needsReceiver = m.needsReceiver || news.Unfit
	p.clock.hear(news.Now, t.Now())
	if news.Written > 0 {
		m.written.Add(t.Now(), news.Written)
		r.pace.inherit(news.Written, t.Now()) // It may have to take the span back at any moment.
		r.rouse(t)
	}
	// A worker with few ranges cannot tell a narrow link from a slow node of the home. What they all receive tells.
	m.needsReceiver = m.needsReceiver || news.Narrow && r.pace.window(t.Now()) < wideWindow
	r.received, p.buffered = r.received+news.Received, news.Buffered
	if !r.knows(news.EpochSum) {
		return // Its entries may have come after some to a member that is not known here yet.
	}
	p.ranges, p.all.closed = max(p.ranges, news.Ranges), max(p.all.closed, news.Closed)
	r.need, r.highest = max(r.need, news.Need), max(r.highest, news.Highest)
	if news.Served != nil {
		p.all.served = p.all.served.orLater(*news.Served)
	}
	if news.Fresh != nil && (!p.all.fresh.known || *news.Fresh > p.all.fresh.at) {
		p.all.fresh = moment{at: *news.Fresh, known: true}
		r.refresh()
	}
}
