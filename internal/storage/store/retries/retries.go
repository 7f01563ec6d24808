// Package retries keeps the retry records that have left the store's write buffers. It knows all their forms on the disk:
//
//   - Those of dated IDs are in packs, which are values of Pebble or parts of a retry file.
//   - The lasting ones of callers' own IDs are in the runs of package idrun, or have a key of Pebble each.
//   - Every other record has a key of Pebble.
//
// Keys of Pebble always say which records exist. So whatever deletes, moves or replaces a range's data does so to keys,
// within the store's own batch, and a crash leaves a range's records just as it leaves its rows.
package retries

import (
	"cmp"
	"context"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/idrun"
	"github.com/cellstone/cellstone/internal/storage/store/retryfile"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// Config is what a Keeper is made from.
type Config struct {
	DB           *pebble.DB
	FS           vfs.FS
	Dir          string
	OpenFiles    int
	FilterMemory int64
	BulkSize     int // Spills of so many bytes write files. Zero for defaultBulkSize. Any other is for tests.

	VainSearches *atomic.Int64 // Counts searches of Pebble that find nothing.

	Writing      sync.Locker               // Held to write to the tree.
	Commit       func(*pebble.Batch) error // It needs Writing.
	Flush        func() error              // Makes all that has been committed durable.
	HasRoom      func(size uint64) bool    // On the disk.
	Unflushed    func() uint64             // The room that a flush would take.
	ShortOfSpace func() bool

	// Each is called between two steps of some work, where a test may let other work run.
	FilesCounted, RunsMerged func()
}

// defaultBulkSize is where a file of its own begins to cost a spill less than Pebble's memtable does, for all its syncs.
const defaultBulkSize = 2 << 20

// A Keeper is a store's retry records. Any goroutine may read. Methods that take a batch need Config.Writing, and so do
// NoteDeleted, TakeEdit and DropEdit.
type Keeper struct {
	Files *retryfile.Folder

	config Config
	ownIDs ownIDs
	collector
	packing packing
}

// Open opens the records of a store whose Pebble is open.
func Open(config Config) (*Keeper, error) {
	isTest := config.BulkSize > 0
	config.BulkSize = cmp.Or(config.BulkSize, defaultBulkSize)
	files, err := retryfile.Open(config.FS, config.Dir, config.OpenFiles)
	if err != nil {
		return nil, err
	}
	runs, err := readRuns(config.DB, files)
	if err != nil {
		return nil, err
	}
	k := &Keeper{Files: files, config: config}
	k.ownIDs.runs = idrun.New(runs, idrun.Options{Memory: config.FilterMemory, Tiny: isTest})
	k.mayHaveGarbage.Store(true)
	if !isTest { // A test is too short to wait.
		k.MaxSparse = DefaultMaxSparse
	}
	return k, nil
}

// A Spill is the records of one replica's write buffer that have outlived the clearings of their slots.
type Spill struct {
	Bounds keyspace.Bounds
	Index  uint64 // Of the buffer's last entry.

	Dated   [eval.Slots]Sorted    // By position, and roughly by birth.
	Undated [eval.AllSlots]Sorted // By key. Those of one ID are in the order of their entries.
}

// Sorted is one slot's records. All may be used more than once.
type Sorted struct {
	Count int
	All   iter.Seq[eval.Retry]
}

// SlotExtents returns what to delete to clear a slot.
func SlotExtents(slot int, bounds keyspace.Bounds) []tree.Extent {
	extents := []tree.Extent{tree.ExtentOf(tree.RetrySection(slot), bounds)}
	if slot < eval.Slots {
		extents = append(extents, tree.ExtentOf(tree.PackSection(slot), bounds))
	}
	return extents
}

// Write adds some spills, in order of their bounds, to a batch that has already cleared their slots. Packs go in a file
// only if size, which is that of their buffers, is large. It needs no space on the disk: with none, it writes no file.
func (k *Keeper) Write(batch *pebble.Batch, spills []Spill, size int) error {
	var key []byte
	for i := range spills {
		for slot, records := range spills[i].Undated[:eval.Slots] {
			for retry := range records.All {
				key = tree.RetryKey(key[:0], slot, spills[i].Bounds.Table, retry.Position, retry.ID)
				batch.Set(key, retry.Record, nil)
			}
		}
	}
	if err := k.writePacks(batch, spills, size); err != nil {
		return err
	}
	return k.writeLasting(batch, spills)
}

// NoteDeleted must be told of each extent that a batch or an ingestion is to delete.
func (k *Keeper) NoteDeleted(e tree.Extent) {
	switch sec := e.Section(); {
	case sec.HoldsPacks():
		k.mayHaveGarbage.Store(true)
	case sec.HoldsLastingRetries():
		k.ownIDs.editing().Delete(idrun.Span(e))
	}
}

// Size estimates the bytes that are in files for an extent, which has so many in Pebble. Estimate gives the latter for another.
func (k *Keeper) Size(e tree.Extent, inPebble uint64, estimate func(start, end []byte) (uint64, error)) (uint64, error) {
	switch sec := e.Section(); {
	case sec.HoldsLastingRetries():
		return k.ownIDs.runs.View().Size(idrun.Span(e)), nil
	case !sec.HoldsPacks() || inPebble == 0:
		return 0, nil
	}
	sizes := k.Files.Sizes()
	for n := range k.ownIDs.runs.View().Files() {
		delete(sizes, n)
	}
	if len(sizes) == 0 {
		return 0, nil
	}
	var total int64
	for _, size := range sizes {
		total += size
	}
	all, err := estimate(allPacks.Start, allPacks.End)
	return uint64(float64(total) * float64(inPebble) / float64(max(all, inPebble, 1))), err
}

// Tend merges runs, and deletes the files that are no longer needed. Call it about once a second, from one goroutine.
func (k *Keeper) Tend(ctx context.Context) error {
	if err := k.Merge(ctx); err != nil {
		return err
	}
	return k.tendFiles(ctx)
}
