package retries

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/idrun"
	"github.com/cellstone/cellstone/internal/storage/store/retryfile"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// ownIDs keeps the lasting retry records. A spill that has many writes them as a run; see package idrun. Other spills,
// snapshots and earlier releases give Pebble a key for each, and a record in a run has the key that it would have there.
//
// A run's record hides Pebble's. So a spill that gives Pebble a key deletes that key from the runs.
type ownIDs struct {
	runs *idrun.Set
	edit *idrun.Edit // What the batch that is being written does to them, or nil. It needs Config.Writing.

	mu      sync.Mutex
	dropped []retryfile.Number // No table names these files, but until a flush a crash could bring one back.
	unused  []retryfile.Number // No crash could.
}

var allRunTables = tree.Extent{Start: []byte{byte(tree.RunTables)}, End: []byte{byte(tree.RunTables + 1)}}

// readRuns returns the runs as a reader of Pebble has them.
func readRuns(r pebble.Reader, files *retryfile.Folder) (*idrun.View, error) {
	var descriptions [][]byte
	if err := tree.Walk(r, allRunTables, func(_, value []byte) bool {
		descriptions = append(descriptions, bytes.Clone(value))
		return true
	}); err != nil {
		return nil, err
	}
	view, err := idrun.ParseView(files, descriptions)
	return view, tree.Classify(err)
}

func (o *ownIDs) editing() *idrun.Edit {
	if o.edit == nil {
		o.edit = o.runs.Edit()
	}
	return o.edit
}

// An Edit is what a batch or an ingestion does to the runs.
type Edit struct {
	owner   *ownIDs
	edit    *idrun.Edit // Nil if it does nothing.
	changes []idrun.Change
}

// TakeEdit ends the edit that Write and NoteDeleted have made. Pebble must be given it together with their other effects.
func (k *Keeper) TakeEdit() Edit {
	e := Edit{owner: &k.ownIDs, edit: k.ownIDs.edit}
	if k.ownIDs.edit = nil; e.edit != nil {
		e.changes = e.edit.Changes()
	}
	return e
}

// DropEdit forgets the edit of a batch that has failed. After a commit it does nothing.
func (k *Keeper) DropEdit() { k.ownIDs.edit = nil }

// Empty reports whether Pebble need be given nothing.
func (e Edit) Empty() bool { return len(e.changes) == 0 }

// Write gives the edit to a batch, or to a file that is to be ingested, in order of key.
func (e Edit) Write(set func(key, value []byte) error, remove func(key []byte) error) (err error) {
	for _, c := range e.changes {
		if key := codec.AppendWord([]byte{byte(tree.RunTables)}, c.File); c.Description == nil {
			err = errors.Join(err, remove(key))
		} else {
			err = errors.Join(err, set(key, c.Description))
		}
	}
	return err
}

// Publish has lookups see an edit that Pebble now has.
func (e Edit) Publish() {
	if e.Empty() {
		return
	}
	e.edit.Publish()
	e.owner.mu.Lock()
	defer e.owner.mu.Unlock()
	for _, c := range e.changes {
		if c.Description == nil {
			e.owner.dropped = append(e.owner.dropped, c.File)
		}
	}
}

// LoadFilters brings the filters of the latest runs into memory, and returns how much of that they take.
func (k *Keeper) LoadFilters(ctx context.Context) (used int64, _ error) {
	return k.ownIDs.runs.LoadFilters(ctx)
}

// BeginFlush returns a function to call once a flush that begins after it has ended.
func (k *Keeper) BeginFlush() (flushed func()) {
	o := &k.ownIDs
	o.mu.Lock()
	defer o.mu.Unlock()
	dropped := o.dropped
	o.dropped = nil
	return func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.unused = append(o.unused, dropped...)
	}
}

// takeUnused returns the files that may be deleted, and whether others wait for a flush.
func (o *ownIDs) takeUnused() (unused []retryfile.Number, more bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	unused, o.unused = o.unused, nil
	return unused, len(o.dropped) > 0
}

// recordOverhead is roughly what a lasting record takes.
const recordOverhead = 64

func (k *Keeper) writeLasting(batch *pebble.Batch, spills []Spill) error {
	var covered []idrun.Span
	count := 0
	for i := range spills {
		for slot := eval.Slots; slot < eval.AllSlots; slot++ {
			if n := spills[i].Undated[slot].Count; n > 0 {
				count, covered = count+n, append(covered, idrun.Span(tree.ExtentOf(tree.RetrySection(slot), spills[i].Bounds)))
			}
		}
	}
	// A run has one sync, and a key of Pebble costs as much as many bytes. So runs pay sooner than the files of packs do.
	if size := count * recordOverhead; size > k.config.BulkSize/16 && k.config.HasRoom(uint64(size)) {
		w := k.ownIDs.runs.NewWriter(count)
		for key, record := range inKeyOrder(spills) {
			w.Add(key, record)
		}
		table, err := w.Finish(covered)
		if err == nil {
			k.ownIDs.editing().Add(table)
		}
		if !retryfile.IsNoSpace(err) {
			return err
		}
	}
	runs := k.ownIDs.runs.View()
	for key, record := range inKeyOrder(spills) {
		if _, hides, err := runs.Get(key); err != nil {
			return tree.Classify(err)
		} else if hides {
			k.ownIDs.editing().Delete(idrun.SpanOf(key))
		}
		batch.Set(key, record, nil)
	}
	return nil
}

// inKeyOrder lends each key, with its last record.
func inKeyOrder(spills []Spill) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, record []byte) bool) {
		var key, next, record []byte
		for slot := eval.Slots; slot < eval.AllSlots; slot++ {
			for i := range spills {
				for retry := range spills[i].Undated[slot].All {
					next = tree.RetryKey(next[:0], slot, spills[i].Bounds.Table, retry.Position, retry.ID)
					if key != nil && !bytes.Equal(key, next) && !yield(key, record) {
						return
					}
					key, next, record = next, key, retry.Record
				}
			}
		}
		if key != nil {
			yield(key, record)
		}
	}
}

// Snapshot returns the tree as it is now, and keeps the files that it names until unpin is called.
func (k *Keeper) Snapshot() (snapshot *pebble.Snapshot, unpin func()) {
	unpin = k.Files.Pin(func() { snapshot = k.config.DB.NewSnapshot() })
	return snapshot, unpin
}

// Walk is tree.Walk, but shows the records in runs as if they were keys of Pebble. It needs a Snapshot.
func (k *Keeper) Walk(r *pebble.Snapshot, e tree.Extent, visit func(key, value []byte) bool) error {
	if !e.Section().HoldsLastingRetries() {
		return tree.Walk(r, e, visit)
	}
	runs, err := readRuns(r, k.Files)
	if err != nil {
		return err
	}
	c, wanted := runs.Scan(idrun.Span(e)), true
	visitRunsBefore := func(end []byte) {
		for ; wanted && c.Valid() && bytes.Compare(c.Key(), end) < 0; c.Next() {
			wanted = visit(c.Key(), c.Record())
		}
		wanted = wanted && c.Err() == nil
	}
	err = tree.Walk(r, e, func(key, value []byte) bool {
		if visitRunsBefore(key); wanted && !(c.Valid() && bytes.Equal(c.Key(), key)) {
			wanted = visit(key, value)
		}
		return wanted
	})
	if err == nil {
		visitRunsBefore(e.End)
	}
	return errors.Join(err, tree.Classify(c.Err()))
}

// Merge merges runs for up to about half a second. Tend calls it. Calls must not overlap with each other, with Collect or
// with Tend.
func (k *Keeper) Merge(ctx context.Context) error {
	const mostRecords, mostSteps = 4 << 20, 64
	for records, steps := 0, 0; records < mostRecords && steps < mostSteps && ctx.Err() == nil; steps++ {
		step, err := k.ownIDs.runs.Merge(k.config.ShortOfSpace(), func(size uint64) bool { return k.config.HasRoom(size + k.config.Unflushed()) })
		if retryfile.IsNoSpace(err) {
			return nil
		} else if step == nil || err != nil {
			return tree.Classify(err)
		}
		k.config.RunsMerged()
		if err := k.commitStep(step); err != nil {
			return err
		}
		records += step.Records()
	}
	return nil
}

func (k *Keeper) commitStep(step *idrun.Step) error {
	k.config.Writing.Lock()
	defer k.config.Writing.Unlock()
	if isUsed := k.ownIDs.editing().Apply(step); !isUsed {
		k.mayHaveGarbage.Store(true) // A collection finds its file.
	}
	batch := k.config.DB.NewBatch()
	defer batch.Close()
	return k.config.Commit(batch)
}
