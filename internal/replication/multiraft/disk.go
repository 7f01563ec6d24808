package multiraft

import (
	"errors"
	"maps"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/stats"
	"github.com/cellstone/cellstone/internal/replication/replica"
	"github.com/cellstone/cellstone/internal/replication/sickness"
	"github.com/cellstone/cellstone/internal/storage/raftlog"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// disk drives the log and the store. Each has one write under way at a time,
// and what gathers meanwhile goes in the next: that is the group commit.
type disk struct {
	shell Shell
	log   *raftlog.Log
	store *store.Store

	stopwatch func() time.Duration
	stages    *stats.Stages
	detector  *sickness.Detector // It is told how long each sync of the log takes.

	syncing   time.Duration // Since when, or replica.Never.
	afterThis []func()      // Waiting for the write that is under way.
	afterNext []func()

	hasRoom    bool // The disk's space is Roomy.
	quickSyncs int  // See noteSyncTime.

	applying time.Duration
	spilling time.Duration
	underWay pendingUpdate // What is being applied.
	queue    updateQueue
	applied  map[cell.RangeID]uint64 // How far the store has each range.
	trimming bool
	mustTrim bool     // Some erased replica's log is in the way.
	trimmed  []func() // See afterTrim.
	extraLog uint64   // See snapshot.Sender.ExtraLog.

	// An erased replica's log stays until the erasure is on disk: it may hold a
	// split that is not. The value says whether the store shows the erasure yet.
	erased map[cell.RangeID]bool
}

func newDisk(config Config, detector *sickness.Detector) disk {
	return disk{
		shell: config.Shell, log: config.Log, store: config.Store, stopwatch: config.Stopwatch, stages: config.Stages, detector: detector,
		syncing: replica.Never, applying: replica.Never, spilling: replica.Never,
		applied: map[cell.RangeID]uint64{}, erased: map[cell.RangeID]bool{},
	}
}

// afterSync calls then once all that is in the log now is on disk. Calls run in order.
func (d *disk) afterSync(then func()) {
	switch {
	case d.log.Dirty():
		d.afterNext = append(d.afterNext, then)
	case d.syncing != replica.Never:
		d.afterThis = append(d.afterThis, then)
	default:
		then()
	}
}

func (d *disk) apply(update store.Update, pause bool, then func()) {
	d.queue = append(d.queue, pendingUpdate{update: &update, pause: pause, then: then})
}

func (d *disk) erase(r cell.Range, tombstone *cell.Range) {
	d.erased[r.ID] = false
	d.apply(store.Update{State: store.State{Range: r}, Erase: true, Tombstone: tombstone}, false, func() { d.erased[r.ID] = true })
}

// afterApplied calls then once every update queued so far is in the store.
func (d *disk) afterApplied(then func()) { d.queue = append(d.queue, pendingUpdate{then: then}) }

// afterAppliedWithin is afterApplied for a caller that needs only the keys within some bounds.
func (d *disk) afterAppliedWithin(bounds keyspace.Bounds, then func()) {
	d.queue = append(d.queue, pendingUpdate{within: &bounds, then: then})
}

// behindSince returns when the oldest update that waits for the store was queued, if the write buffers are too full to
// take it. Otherwise it returns replica.Never.
func (d *disk) behindSince() time.Duration {
	if len(d.queue) == 0 || d.queue[0].queuedAt == 0 || d.store.Fullness() < store.Brimful {
		return replica.Never
	}
	return d.queue[0].queuedAt
}

// pressedSince returns when the spill under way began, if the write buffers are filling up behind it. Otherwise it returns
// replica.Never: a large spill writes a file, which may take a slow disk seconds, and delays nobody.
func (d *disk) pressedSince() time.Duration {
	if d.spilling == replica.Never || d.store.Fullness() < store.Pressed {
		return replica.Never
	}
	return d.spilling
}

// flush starts whatever writes it can. If keepLog is set, the log is trimmed
// only when it must be.
//
// The writes are timed from this moment, and not from the start of the iteration. A restarted node's first iteration
// can spend over a second on replaying its log, which would otherwise look like a hung disk.
func (d *disk) flush(keepLog bool) {
	now := d.stopwatch()
	for i := len(d.queue) - 1; i >= 0 && d.queue[i].queuedAt == 0; i-- {
		d.queue[i].queuedAt = now
	}
	if d.syncing == replica.Never && d.log.Dirty() {
		d.sync(now)
	}
	if d.applying == replica.Never && len(d.queue) > 0 && !d.queue[0].quick() {
		d.applySlowly(now)
	}
	if d.spilling == replica.Never && d.store.SpillDue() {
		d.spill(now)
	}
	keepLog = keepLog || len(d.applied) == 0 // A store that was set aside may yet be taken back, and needs its log.
	if !d.trimming && (d.mustTrim || d.log.Overgrown() && !keepLog || d.log.Overstretched(d.extraLog)) {
		d.trim()
	}
}

func (d *disk) sync(now time.Duration) {
	write := d.log.Take()
	if d.hasRoom && d.quickSyncs >= enoughQuickSyncs {
		write.ExtendAhead()
	}
	d.syncing, d.afterThis, d.afterNext = now, d.afterNext, nil

	// The end is timed in the background, because the wait for the event loop is not the disk's doing.
	var took time.Duration
	perform := func() error {
		err := write.Perform()
		took = d.stopwatch() - now
		return err
	}
	d.shell.Background(perform, func() {
		d.detector.NoteSync(took, write.Size())
		d.noteSyncTime(took)
		d.stages[stats.Sync].Note(took)
		d.log.Synced(write)
		waiting := d.afterThis
		d.syncing, d.afterThis = replica.Never, nil
		for _, then := range waiting {
			then()
		}
	})
}

// The log is extended ahead only on a disk with time to spare: one on which fewer than one sync in 32 is slow.
const (
	slowSync         = 8 * time.Millisecond
	enoughQuickSyncs = 64
)

func (d *disk) noteSyncTime(took time.Duration) {
	if took < slowSync {
		d.quickSyncs = min(d.quickSyncs+1, 2*enoughQuickSyncs)
	} else {
		d.quickSyncs = max(d.quickSyncs-enoughQuickSyncs/2, 0)
	}
}

// applyQuickly applies, here and now, the updates that only fill memory and need wait for no other. It stops
// once their entries have come to limit bytes.
func (d *disk) applyQuickly(limit int) (any bool) {
	for limit > 0 {
		i, ok := d.nextQuick()
		if !ok {
			break
		}
		p := d.queue.take(i)
		any = true
		if p.update != nil {
			if err := d.store.Apply([]store.Update{*p.update}); err != nil {
				d.shell.Halt(err)
			}
			for _, effects := range p.update.Effects {
				limit -= len(effects)
			}
		}
		d.finish(p)
	}
	return any
}

func (d *disk) ready() bool {
	_, ok := d.nextQuick()
	return ok
}

func (d *disk) nextQuick() (place int, ok bool) {
	place, ok = d.queue.nextQuick(d.underWay)
	return place, ok && d.store.Fullness() < store.Brimful
}

func (d *disk) applySlowly(now time.Duration) {
	p := d.queue.take(0)
	d.applying, d.underWay = now, p
	d.shell.Background(func() error { return d.write(p) }, func() {
		d.applying, d.underWay = replica.Never, pendingUpdate{}
		d.finish(p)
	})
}

func (d *disk) finish(p pendingUpdate) {
	if u := p.update; u != nil && u.Erase {
		delete(d.applied, u.State.Range.ID)
	} else if u != nil {
		d.applied[u.State.Range.ID] = u.State.Index
	}
	p.then()
}

func (d *disk) spill(now time.Duration) {
	d.spilling = now
	d.shell.Background(d.store.Spill, func() {
		d.spilling = replica.Never
		d.stages[stats.Spill].Note(d.stopwatch() - now)
	})
}

// write flushes a change of the metadata range's members while its founder is the only voter, or the only old one. A founder
// that lost its log would otherwise start again as the only voter, and need ask nobody.
//
// Other changes are not flushed, because a flush waits for disk space, and every later update would wait behind it.
func (d *disk) write(p pendingUpdate) error {
	switch u, err := p.update, d.store.Apply([]store.Update{*p.update}); {
	case err != nil:
		return err
	case u.Reshaped && u.State.Range.ID == cell.GroupRange && len(u.State.Range.With(cell.Voter, cell.Outgoing)) == 1:
		return d.store.Flush()
	case u.Checked != (keyspace.Bounds{}):
		return errors.Join(d.store.Settle(u.State.Range.Bounds), d.store.DrainFor(u.Checked.Table))
	default:
		return d.store.Settle(u.State.Range.Bounds) // So that a consistency check need not, on the host's goroutine.
	}
}

// afterTrim calls then once the logs have gone of the replicas that the store now shows to be erased.
func (d *disk) afterTrim(then func()) { d.mustTrim, d.trimmed = true, append(d.trimmed, then) }

// trim flushes the store, after which the log need not keep what that holds.
func (d *disk) trim() {
	d.trimming, d.mustTrim = true, false
	durable, erased := maps.Clone(d.applied), maps.Clone(d.erased)
	waiting := d.trimmed
	d.trimmed = nil
	d.shell.Background(d.store.Flush, func() {
		d.trimming = false
		d.log.Prune(func(id cell.RangeID) bool { return !erased[id] || !d.erased[id] })
		maps.DeleteFunc(d.erased, func(id cell.RangeID, shown bool) bool { return shown && erased[id] })
		for _, then := range waiting {
			then()
		}
		if !d.log.Overgrown() {
			return // It was asked only to forget erased replicas.
		}
		if err := d.log.Trim(durable); err != nil {
			d.shell.Halt(err)
		}
	})
}
