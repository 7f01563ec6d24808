package store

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
)

// ownIDs keeps the lasting retry records. A spill that has many writes them as a run; see package idrun. Other spills,
// snapshots and earlier releases give Pebble a key for each, and a record in a run has the key that it would have there.
//
// A run's record hides Pebble's. So a spill that gives Pebble a key deletes that key from the runs.
type ownIDs struct {
	runs *idrun.Set
	edit *idrun.Edit // What the batch that is being written does to them, or nil. It needs the store's writing.

	mu      sync.Mutex
	dropped []retryfile.Number // No table names these files, but until a flush a crash could bring one back.
	unused  []retryfile.Number // No crash could.
}

var allRunTables = extent{[]byte{byte(sectionRunTables)}, []byte{byte(sectionRunTables + 1)}}

func (e extent) span() idrun.Span { return idrun.Span{Start: e.start, End: e.end} }

// readRuns returns the runs as a reader of Pebble has them.
func readRuns(r pebble.Reader, files *retryfile.Folder) (*idrun.View, error) {
	var descriptions [][]byte
	if err := walk(r, allRunTables, func(_, value []byte) bool {
		descriptions = append(descriptions, bytes.Clone(value))
		return true
	}); err != nil {
		return nil, err
	}
	view, err := idrun.ParseView(files, descriptions)
	return view, classify(err)
}

func (o *ownIDs) editing() *idrun.Edit {
	if o.edit == nil {
		o.edit = o.runs.Edit()
	}
	return o.edit
}

// delete has the edit follow a deletion from Pebble.
func (o *ownIDs) delete(e extent) {
	if e.section().holdsLastingRetries() {
		o.editing().Delete(e.span())
	}
}

// takeEdit ends the edit. It returns what Pebble must be given, and a function to call once Pebble has that.
func (o *ownIDs) takeEdit() (changes []idrun.Change, publish func()) {
	edit := o.edit
	if o.edit = nil; edit == nil {
		return nil, func() {}
	}
	changes = edit.Changes()
	return changes, func() {
		edit.Publish()
		o.mu.Lock()
		defer o.mu.Unlock()
		for _, c := range changes {
			if c.Description == nil {
				o.dropped = append(o.dropped, c.File)
			}
		}
	}
}

// writeRunTables gives changes to a batch, or to a file that is to be ingested.
func writeRunTables(changes []idrun.Change, set func(key, value []byte) error, remove func(key []byte) error) (err error) {
	for _, c := range changes {
		if key := codec.AppendWord([]byte{byte(sectionRunTables)}, c.File); c.Description == nil {
			err = errors.Join(err, remove(key))
		} else {
			err = errors.Join(err, set(key, c.Description))
		}
	}
	return err
}

// beginFlush returns a function to call once a flush that begins after it has ended.
func (o *ownIDs) beginFlush() (flushed func()) {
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

// lastingRecords are one buffer's, sorted, for each slot of the second ring.
type lastingRecords struct {
	frozen
	places [eval.Slots][]place
}

// recordOverhead is roughly what a lasting record takes.
const recordOverhead = 64

// writeLasting writes the lasting records of a spill, whose buffers are in order, once it has cleared its slots.
func (s *Store) writeLasting(batch *pebble.Batch, all []lastingRecords) error {
	var covered []idrun.Span
	count := 0
	for _, l := range all {
		for slot, places := range l.places {
			if count += len(places); len(places) > 0 {
				covered = append(covered, extentOf(retrySection(eval.Slots+slot), l.bounds).span())
			}
		}
	}
	// A run has one sync, and a key of Pebble costs as much as many bytes. So runs pay sooner than the files of packs do.
	if size := count * recordOverhead; size > s.bulkSize/16 && s.guard.hasRoom(uint64(size)) {
		w := s.ownIDs.runs.NewWriter(count)
		for key, record := range inKeyOrder(all) {
			w.Add(key, record)
		}
		table, err := w.Finish(covered)
		if err == nil {
			s.ownIDs.editing().Add(table)
		}
		if !IsNoSpace(err) {
			return err
		}
	}
	runs := s.ownIDs.runs.View()
	for key, record := range inKeyOrder(all) {
		if _, hides, err := runs.Get(key); err != nil {
			return classify(err)
		} else if hides {
			s.ownIDs.editing().Delete(idrun.SpanOf(key))
		}
		batch.Set(key, record, nil)
	}
	return nil
}

// inKeyOrder lends each key, with its last record.
func inKeyOrder(all []lastingRecords) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, record []byte) bool) {
		var key, next, record []byte
		for slot := range eval.Slots {
			for _, l := range all {
				for retry := range l.retriesAt(l.places[slot]) {
					next = retryKey(next[:0], eval.Slots+slot, l.bounds.Table, retry.Position, retry.ID)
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

// walkWithRuns is walk for an extent of lasting records. The reader must not change, and must have its files pinned.
func (s *Store) walkWithRuns(r pebble.Reader, e extent, visit func(key, value []byte) bool) error {
	runs, err := readRuns(r, s.retryFiles)
	if err != nil {
		return err
	}
	c, wanted := runs.Scan(e.span()), true
	visitRunsBefore := func(end []byte) {
		for ; wanted && c.Valid() && bytes.Compare(c.Key(), end) < 0; c.Next() {
			wanted = visit(c.Key(), c.Record())
		}
		wanted = wanted && c.Err() == nil
	}
	err = walk(r, e, func(key, value []byte) bool {
		if visitRunsBefore(key); wanted && !(c.Valid() && bytes.Equal(c.Key(), key)) {
			wanted = visit(key, value)
		}
		return wanted
	})
	if err == nil {
		visitRunsBefore(e.end)
	}
	return errors.Join(err, classify(c.Err()))
}

// retryPairs is pairs for an extent of the records of undated IDs.
func (s *Store) retryPairs(e extent) iter.Seq2[pair, error] {
	if !e.section().holdsLastingRetries() {
		return s.pairs(e)
	}
	return pairsOf(func(visit func(key, value []byte) bool) error {
		var snapshot *pebble.Snapshot
		defer s.retryFiles.Pin(func() { snapshot = s.db.NewSnapshot() })()
		return errors.Join(s.walkWithRuns(snapshot, e, visit), snapshot.Close())
	})
}

// MergeOwnIDs merges the runs of callers' own IDs for up to about half a second. Tend calls it. Calls must not overlap with
// each other, with CollectRetryFiles or with Tend.
func (s *Store) MergeOwnIDs(ctx context.Context) error {
	const mostRecords, mostSteps = 4 << 20, 64
	for records, steps := 0, 0; records < mostRecords && steps < mostSteps && ctx.Err() == nil; steps++ {
		step, err := s.ownIDs.runs.Merge(s.ShortOfSpace(), func(size uint64) bool { return s.guard.hasRoom(size + s.unflushed()) })
		if IsNoSpace(err) {
			return nil
		} else if step == nil || err != nil {
			return classify(err)
		}
		s.yield(OwnIDsMerged)
		if err := s.commitStep(step); err != nil {
			return err
		}
		records += step.Records()
	}
	return nil
}

func (s *Store) commitStep(step *idrun.Step) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.broken != nil {
		return s.broken
	}
	if isUsed := s.ownIDs.editing().Apply(step); !isUsed {
		s.packsDeleted.Store(true) // A collection finds its file.
	}
	batch := s.db.NewBatch()
	defer batch.Close()
	return s.commit(batch)
}
