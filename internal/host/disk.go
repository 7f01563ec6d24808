package host

import (
	"maps"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/cell"
	"github.com/cellstone/cellstone/internal/raftlog"
	"github.com/cellstone/cellstone/internal/replica"
	"github.com/cellstone/cellstone/internal/store"
)

// disk drives the log and the store. Each has one write under way at a time,
// and what gathers meanwhile goes in the next: that is the group commit.
type disk struct {
	shell Shell
	log   *raftlog.Log
	store *store.Store

	syncing   time.Duration // Since when, or replica.Never.
	afterThis []func()      // Waiting for the write that is under way.
	afterNext []func()

	applying time.Duration
	queue    []pendingUpdate
	applied  map[cell.RangeID]uint64 // How far the store has each range.
	trimming bool

	// An erased replica's log stays until the erasure is on disk: it may hold a
	// split that is not. The value says whether the store shows the erasure yet.
	erased map[cell.RangeID]bool
}

type pendingUpdate struct {
	update *store.Update // Nil for a mere place in the queue.
	pause  bool          // The store must stay as it is until then has run.
	then   func()
}

func newDisk(config Config) disk {
	return disk{
		shell: config.Shell, log: config.Log, store: config.Store,
		syncing: replica.Never, applying: replica.Never, applied: map[cell.RangeID]uint64{}, erased: map[cell.RangeID]bool{},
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

// stuckSince returns when the oldest write that is under way began.
func (d *disk) stuckSince() time.Duration { return min(d.syncing, d.applying) }

// flush starts whatever writes it can. If keepLog is set, the log is trimmed
// only when it must be.
func (d *disk) flush(now time.Duration, keepLog bool) {
	if d.syncing == replica.Never && d.log.Dirty() {
		d.sync(now)
	}
	if d.applying == replica.Never && len(d.queue) > 0 {
		d.applyQueue(now)
	}
	if !d.trimming && (d.log.Overgrown() && !keepLog || d.log.Overstretched()) {
		d.trim()
	}
}

func (d *disk) sync(now time.Duration) {
	write := d.log.Take()
	d.syncing, d.afterThis, d.afterNext = now, d.afterNext, nil
	d.shell.Background(write.Perform, func() {
		d.log.Synced(write)
		waiting := d.afterThis
		d.syncing, d.afterThis = replica.Never, nil
		for _, then := range waiting {
			then()
		}
	})
}

func (d *disk) applyQueue(now time.Duration) {
	count := len(d.queue)
	if i := slices.IndexFunc(d.queue, func(p pendingUpdate) bool { return p.pause }); i >= 0 {
		count = i + 1
	}
	batch := d.queue[:count]
	d.applying, d.queue = now, slices.Clone(d.queue[count:])
	updates := make([]store.Update, 0, count)
	for _, p := range batch {
		if p.update != nil {
			updates = append(updates, *p.update)
		}
	}
	d.shell.Background(func() error { return d.write(updates) }, func() {
		d.applying = replica.Never
		for _, u := range updates {
			if d.applied[u.State.Range.ID] = u.State.Index; u.Erase {
				delete(d.applied, u.State.Range.ID)
			}
		}
		for _, p := range batch {
			p.then()
		}
	})
}

// write flushes any change of the cell group's members. A founder that lost its
// log would otherwise start again as the only voter, and need ask nobody.
func (d *disk) write(updates []store.Update) error {
	regroups := func(u store.Update) bool { return u.Reshaped && u.State.Range.ID == cell.GroupRange }
	if err := d.store.Apply(updates); err != nil || !slices.ContainsFunc(updates, regroups) {
		return err
	}
	return d.store.Flush()
}

// trim flushes the store, after which the log need not keep what that holds.
func (d *disk) trim() {
	d.trimming = true
	durable, erased := maps.Clone(d.applied), maps.Clone(d.erased)
	d.shell.Background(d.store.Flush, func() {
		d.trimming = false
		d.log.Prune(func(id cell.RangeID) bool { return !erased[id] || !d.erased[id] })
		maps.DeleteFunc(d.erased, func(id cell.RangeID, shown bool) bool { return shown && erased[id] })
		if err := d.log.Trim(durable); err != nil {
			d.shell.Halt(err)
		}
	})
}
