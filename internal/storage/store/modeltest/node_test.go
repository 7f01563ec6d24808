package modeltest

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/store"
	"github.com/cellstone/cellstone/internal/storage/store/interleave"
)

// A node is a store, used by the same rules as in package host.
type node struct {
	run    *run
	name   string
	disk   *vfs.MemFS
	store  *store.Store
	runner *interleave.Runner

	applied map[cell.RangeID]uint64 // The index of each replica. One that is being erased or replaced is not listed.
	jobs    []*job

	// At most one job of each of these kinds is under way. Nothing else is applied during a slow apply.
	slowApply, collection, install *job
	slowRange                      cell.RangeID // The range whose update slowApply is applying.
}

// A job is background work that has not finished.
type job struct {
	*interleave.Routine
	name string
	then func()
}

func newNode(r *run, name string, first store.Update) *node {
	n := &node{run: r, name: name, disk: vfs.NewCrashableMem()}
	n.open()
	r.must(n.store.Apply([]store.Update{first}))
	r.must(n.store.Flush())
	n.applied[first.State.Range.ID] = first.State.Index
	return n
}

func (n *node) open() {
	r := n.run
	*n = node{run: r, name: n.name, disk: n.disk, runner: new(interleave.Runner), applied: map[cell.RangeID]uint64{}}
	var err error
	n.store, err = store.Open(store.Options{
		FS: n.disk, Dir: "store", CacheSize: r.cacheSize, Logger: slog.New(slog.DiscardHandler),
		Failed:      func(err error) { panic(err) },
		Interleaver: n.runner,
		BulkSize:    pick(r, 1, 1, 2000, math.MaxInt),
	})
	r.must(err)
	states, _, err := n.store.Replicas()
	r.must(err)
	for _, state := range states {
		n.applied[state.Range.ID] = state.Index
	}
	// Background work also goes on in the middle of the foreground's reads and flushes.
	n.runner.ForegroundYield = func(store.Point) {
		for len(n.jobs) > 0 && r.IntN(3) == 0 {
			n.step(pick(r, n.jobs...))
		}
	}
}

func (n *node) holds(l *rangeLog) bool { return n.applied[l.id()] > 0 }

// entryOf returns the last entry of a range that the node has applied.
func (n *node) entryOf(l *rangeLog) *entry { return &l.entries[n.applied[l.id()]-1] }

// start begins a job, and runs it for a few steps. The function then runs once the job has ended and been collected.
func (n *node) start(name string, work func() error, then func()) *job {
	j := &job{Routine: n.runner.Start(work), name: name, then: then}
	n.jobs = append(n.jobs, j)
	for range pick(n.run, 0, 1, 1, 1, 2) {
		n.step(j)
	}
	return j
}

func (n *node) step(j *job) {
	j.Step()
	if j.Done() {
		n.run.log("%s: %s is done", n.name, j.name)
	} else {
		n.run.log("%s: %s is held at: %s", n.name, j.name, j.At())
	}
}

// hurry sometimes takes a long job straight to one of its last points, where it would otherwise rarely be held.
func (n *node) hurry(j *job, points ...store.Point) {
	if n.run.IntN(2) == 0 && j.RunTo(pick(n.run, points...)) {
		n.run.log("%s: %s is held at: %s", n.name, j.name, j.At())
	}
}

// finishJob runs a job to its end, if there is one, and collects it.
func (n *node) finishJob(j *job) {
	if j == nil {
		return
	}
	n.run.log("%s: %s ends", n.name, j.name)
	n.run.must(j.Finish())
	n.jobs = slices.DeleteFunc(n.jobs, func(other *job) bool { return other == j })
	j.then()
}

func (n *node) finishWork() {
	for len(n.jobs) > 0 {
		n.finishJob(n.jobs[0])
	}
}

func (r *run) anyNode() *node { return pick(r, r.nodes[:]...) }

func (r *run) continueWork() {
	for _, n := range r.nodes {
		ready := slices.DeleteFunc(slices.Clone(n.jobs), (*job).Blocked)
		if len(ready) == 0 {
			continue
		}
		j := pick(r, ready...)
		n.step(j)
		if j.Done() {
			n.finishJob(j)
		}
	}
}

// startIfIdle starts a job that nothing waits for, unless the node has so many that none would get far.
func (n *node) startIfIdle(name string, work func() error) {
	const mostJobs = 4
	if len(n.jobs) < mostJobs {
		n.start(name, work, func() {})
	}
}

func (r *run) startBufferFlush() {
	n := r.anyNode()
	n.startIfIdle("a flush of the buffers", n.store.Spill)
}

func (r *run) startSync() {
	n := r.anyNode()
	n.startIfIdle("a flush to the disk", n.store.Flush)
}

func (r *run) startCompaction() {
	n, bounds := r.anyNode(), pick(r, r.ranges...).bounds()
	s := n.store
	n.startIfIdle("a compaction", func() error { return s.Compact(context.Background(), bounds) })
}

func (r *run) startPrefetch() {
	n, tag := r.anyNode(), pick(r, r.tags...)
	s := n.store
	misses := s.Misses(func(yield func(store.Key) bool) {
		for i := range keysInATag {
			if !yield(store.Key{Table: r.table, Position: positionOf(tag), Key: keyOf(tag, i)}) {
				return
			}
		}
	})
	n.startIfIdle("a prefetch of "+tag, func() error { return s.Fetch(misses) })
}

func (r *run) startFilterLoad() {
	n := r.anyNode()
	s := n.store
	n.startIfIdle("a load of the filters", func() error { return s.LoadFilters(context.Background()) })
}

func (r *run) startCollection() {
	n := r.anyNode()
	s := n.store
	if n.collection == nil {
		work := func() error {
			return errors.Join(s.MergeOwnIDs(context.Background()), s.CollectRetryFiles(context.Background()))
		}
		n.collection = n.start("a merge and a collection of retry files", work, func() { n.collection = nil })
	}
}

func (r *run) applySome() {
	n, l := r.anyNode(), pick(r, r.ranges...)
	for range 1 + r.IntN(4) {
		n.applyNext(l)
	}
}

// applyNext applies a range's next entry, if the node can.
func (n *node) applyNext(l *rangeLog) {
	r, id := n.run, l.id()
	if !n.holds(l) || n.slowApply != nil || n.applied[id] == l.last().State.Index {
		return
	}
	update := l.entries[n.applied[id]].Update
	if r.IntN(30) == 0 {
		update.Reshaped = true // As when a change of members comes with the entry.
	}
	r.log("%s applies entry %d of range %d", n.name, update.State.Index, id)
	if update.Quick() {
		r.must(n.store.Apply([]store.Update{update}))
		n.applied[id]++
		return
	}
	n.applySlowly(update, func() {
		n.applied[id]++
		if update.Right != nil {
			n.applied[update.Right.Range.ID] = update.Right.Index
		}
	})
}

func (n *node) applySlowly(update store.Update, then func()) {
	s := n.store
	n.slowRange = update.State.Range.ID
	n.slowApply = n.start("a slow apply", func() error { return s.Apply([]store.Update{update}) }, func() {
		n.slowApply = nil
		n.slowRange = 0
		then()
	})
	if update.Right != nil {
		n.hurry(n.slowApply, store.SplitCommitted)
	}
}

// catchUp applies a range's whole log. If the node lacks the range, it first applies the logs that split it off.
func (n *node) catchUp(l *rangeLog) {
	for _, earlier := range n.run.ranges[:l.id()-1] {
		if !n.holds(l) {
			n.catchUp(earlier)
		}
	}
	if !n.holds(l) {
		n.run.failf("%s has lost range %d", n.name, l.id())
	}
	for n.applied[l.id()] < l.last().State.Index {
		if n.slowApply != nil {
			n.finishJob(n.slowApply)
		} else {
			n.applyNext(l)
		}
	}
}

func (r *run) startErase() {
	n, l := r.nodes[1], pick(r, r.ranges...)
	if !n.holds(l) || n.slowApply != nil {
		return
	}
	r.log("%s erases range %d", n.name, l.id())
	update := store.Update{State: n.entryOf(l).State, Erase: true}
	l.depose(n)
	delete(n.applied, l.id())
	n.applySlowly(update, func() {})
}

func (r *run) startSnapshot() {
	const mostJobs = 6
	if len(r.nodes[0].jobs) < mostJobs {
		r.sendSnapshot(pick(r, r.ranges...))
	}
}

// A snapshot is all that an export has returned.
type snapshot struct {
	state  store.State
	chunks [][]byte
	digest uint64
}

const chunkRead store.Point = "chunk read"

// sendSnapshot has the first node export a range, and then offers that to the second.
func (r *run) sendSnapshot(l *rangeLog) {
	from := r.nodes[0]
	if !from.holds(l) {
		return
	}
	s, runner, id := from.store, from.runner, l.id()
	var snap snapshot
	from.start("an export", func() error {
		export, err := s.Export(id)
		if err != nil {
			return err
		}
		defer export.Close()
		for !export.Done() {
			runner.Yield(chunkRead)
			chunk, err := export.Next(4 << 10)
			if err != nil {
				return err
			}
			snap.chunks = append(snap.chunks, chunk)
		}
		snap.state = export.State
		snap.digest = export.Digest()
		return nil
	}, func() { r.nodes[1].offer(l, snap) })
}

// offer installs a snapshot, if it is newer than the node's replica and overlaps no other.
func (n *node) offer(l *rangeLog, snap snapshot) {
	r := n.run
	n.finishJob(n.slowApply)
	if n.install != nil || n.applied[l.id()] >= snap.state.Index {
		return
	}
	replaces := snap.state.Range.Bounds
	for _, other := range r.ranges {
		if other != l && n.holds(other) && n.entryOf(other).State.Range.Bounds.Overlaps(replaces) {
			return
		}
	}
	if n.holds(l) {
		replaces = n.entryOf(l).State.Range.Bounds
	}
	r.log("%s installs range %d as of entry %d", n.name, l.id(), snap.state.Index)
	l.depose(n)
	delete(n.applied, l.id())
	staged := n.store.Import(r.Uint64(), snap.state)
	for _, chunk := range snap.chunks {
		r.must(staged.Add(chunk))
	}
	r.must(staged.Finish(snap.digest))
	n.install = n.start("an install", func() error { return staged.Install(replaces) }, func() {
		n.install = nil
		n.applied[l.id()] = snap.state.Index
	})
	n.hurry(n.install, store.ReplicaDropped, store.SnapshotAdded)
}

// crash keeps only what a node has synced, whatever its jobs are in the middle of, and starts it again.
func (r *run) crash() {
	n := r.anyNode()
	r.log("%s crashes", n.name)
	n.disk = n.disk.CrashClone(vfs.CrashCloneCfg{})
	n.runner.ForegroundYield = nil
	n.runner.FinishAll() // They write to the old disk, which is thrown away.
	r.must(n.store.Close())
	n.open()
	var held []keyspace.Bounds
	for _, l := range r.ranges {
		l.depose(n)
		if !n.holds(l) {
			continue
		}
		bounds := n.entryOf(l).State.Range.Bounds
		if slices.ContainsFunc(held, bounds.Overlaps) {
			r.failf("after a crash, range %d overlaps another on %s", l.id(), n.name)
		}
		held = append(held, bounds)
		n.check(l)
	}
}

// digest returns what a consistency check would compare, once the node has applied a range's whole log.
func (n *node) digest(l *rangeLog) uint64 {
	n.catchUp(l)
	export, err := n.store.Export(l.id())
	n.run.must(err)
	defer export.Close()
	_, err = export.Next(math.MaxInt)
	n.run.must(err)
	return export.Contents()
}
