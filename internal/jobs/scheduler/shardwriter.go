package scheduler

import (
	"cmp"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/scheduler/engine"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// A shardWriter keeps one shard open and stored, for one epoch of its span.
type shardWriter struct {
	*Scheduler
	id    engine.ShardID
	home  fleet.Copy
	epoch fleet.Epoch

	retries   *openRetries
	file      *file // Nil unless it is open.
	dismissed bool
}

// reviewShardWriters follows the map.
func (s *Scheduler) reviewShardWriters(t *actor.Task) {
	retries := map[fleet.SpanID]*openRetries{}
	for id := engine.ShardID(1); id <= engine.Shards; id++ {
		span := s.shardRoutes.spans[id]
		if c := s.shardWriters[id]; c != nil && (c.home != span.Home || c.epoch != span.Epoch) {
			c.dismissed, s.shardWriters[id] = true, nil
		}
		if s.shardWriters[id] == nil && span.Home.Cell == s.config.Name {
			s.shardWriters[id] = &shardWriter{Scheduler: s, id: id, home: span.Home, epoch: span.Epoch, retries: cmp.Or(retries[span.ID], new(openRetries))}
			retries[span.ID] = s.shardWriters[id].retries
			t.Go(s.shardWriters[id].run)
		}
	}
}

func (c *shardWriter) run(t *actor.Task) {
	work := t.Go(c.keepOpen)
	t.Until(actor.Forever, func() bool { return c.dismissed })
	if work.Stop(); c.file != nil {
		c.handOver(t, c.file)
	}
}

func (c *shardWriter) keepOpen(t *actor.Task) {
	for pause := retryAfter; ; pause = min(2*pause, 500*time.Millisecond) {
		f, err := c.open(t)
		if err == nil {
			c.file, pause = f, retryAfter
			c.retries.noteOpened()
			err = c.keepStored(t, f)
			c.file = nil
			f.Close()
		}
		c.config.Logger.Debug("a shard is not open", "shard", c.id, "error", err)
		c.retries.await(t, pause)
	}
}

// openRetries paces the attempts to open the shards of one span. A span can stay closed for hours, and its shards
// usually open together. So they take turns to try, and all try once one has opened.
type openRetries struct {
	lastTurn time.Duration
	opened   int
}

func (r *openRetries) noteOpened() { r.opened, r.lastTurn = r.opened+1, 0 }

func (r *openRetries) await(t *actor.Task, pause time.Duration) {
	opened := r.opened
	r.lastTurn = max(t.Now()+pause, r.lastTurn+retryAfter)
	t.Until(r.lastTurn-t.Now(), func() bool { return r.opened != opened })
}

// open confirms the record after the claim. A deposed scheduler can then still
// take a shard from its successor, but can write nothing that the successor lacks.
func (c *shardWriter) open(t *actor.Task) (*file, error) {
	f := &file{home: c.home, epoch: c.epoch, opened: t.Now(), nonce: c.config.Rand.Uint64()}
	askedAt := t.Now()
	rows, err := f.claim(t, c.id)
	if err == nil {
		err = c.record.Confirm(t)
	}
	if err != nil {
		return nil, err
	}
	if f.Shard, err = c.board(t).Open(c.id, c.epoch, f.reopenings, rows); err != nil {
		c.config.Logger.Error("cannot read a shard, so its jobs do not run", "error", err)
		t.Sleep(time.Minute)
		return nil, err
	}
	f.Confirm(askedAt)
	return f, nil
}

func (c *shardWriter) keepStored(t *actor.Task, f *file) error {
	posting := t.Go(func(t *actor.Task) { c.keepPosting(t, f) })
	defer posting.Stop()
	if f.Waiting() {
		asking := c.beginInquiry(t, f)
		defer asking.Stop()
	}
	for {
		if t.Until(actor.Forever, func() bool { return f.dirty() || f.lost }); f.lost {
			return errLost
		}
		if err := f.flush(t); err != nil {
			return err
		}
	}
}

// await reports whether a seal's changes would survive the loss of the cell.
func (s *Scheduler) await(t *actor.Task, f *file, pending *seal) bool {
	mayBeFollowed := func() bool {
		return s.shardRoutes.stale() || len(s.shardRoutes.spans[f.ID].Followers()) > 0
	}
	sealed := f.await(t, pending, mayBeFollowed)
	s.board(t)
	return sealed && !f.lost
}

// postPause gathers what a shard owes into fewer handoffs.
const postPause = 20 * time.Millisecond

// keepPosting gives each creditor a task of its own, so that a cell that is down
// holds up no other.
func (c *shardWriter) keepPosting(t *actor.Task, f *file) {
	carriers := map[engine.ShardID]*actor.Task{}
	for pause := postPause; ; t.Sleep(pause) {
		t.Until(actor.Forever, f.Owing)
		pause = 5 * postPause
		for _, to := range f.Creditors() {
			if carriers[to] == nil || carriers[to].Ended() {
				carriers[to], pause = t.Go(func(t *actor.Task) { c.post(t, f, to) }), postPause
			}
		}
	}
}

// handOver stops the tasks of a shard that has left, and then tells its new home,
// which would otherwise wait their leases out.
func (c *shardWriter) handOver(t *actor.Task, f *file) {
	defer f.Close()
	c.board(t)
	f.lost = true
	f.Leave()
	planned := c.shardRoutes.spans[c.id].Handover != 0 // A failover waits for no grace.
	for !t.Until(confirmEvery, func() bool { return !f.Busy() }) {
		if planned {
			c.extendLeases(t, f)
		}
	}
	for giveUp := t.Now() + job.LeaseWait; t.Now() < giveUp && c.record.Confirm(t) == nil; t.Sleep(2 * retryAfter) {
		c.board(t)
		if _, err := c.callRelease(t, f.Release()); err == nil {
			return
		}
	}
}

// extendLeases asks a shard's new home to go on waiting for the tasks that are still stopping here.
func (c *shardWriter) extendLeases(t *actor.Task, f *file) {
	askedAt := t.Now()
	if !f.MayExtend() || c.record.Confirm(t) != nil {
		return
	}
	c.board(t)
	if accepted, err := c.callRelease(t, f.Release()); err == nil && accepted {
		f.Confirm(askedAt)
	}
}

func (c *shardWriter) callRelease(t *actor.Task, r engine.Release) (accepted bool, err error) {
	return actor.Call[bool](t, actor.CellLeader(c.shardRoutes.home(c.id)), methodRelease, r, actor.Timeout)
}

// fileOf waits a little for a shard to be open here.
func (s *Scheduler) fileOf(t *actor.Task, id engine.ShardID) (*file, error) {
	isOpen := func() bool { c := s.shardWriters[id]; return c != nil && c.file != nil && !c.file.lost }
	if id < 1 || id > engine.Shards || !t.Until(time.Second, isOpen) {
		return nil, s.unavailable()
	}
	s.board(t)
	return s.shardWriters[id].file, nil
}

// files returns the shards that are open, in order.
func (s *Scheduler) files() (files []*file) {
	for _, c := range s.shardWriters {
		if c != nil && c.file != nil {
			files = append(files, c.file)
		}
	}
	return files
}
