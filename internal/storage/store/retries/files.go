package retries

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/retryfile"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// A large spill puts its packs in a retry file, and gives Pebble only their keys, each with a retryfile.Ref at its end.
// Those keys are the whole index. Collect finds the files that are left with no key. See journal/3400.

var allPacks = tree.Extent{Start: []byte{byte(tree.Packs)}, End: []byte{byte(tree.Packs + eval.Slots)}}

const (
	// CollectEvery is in how many calls Tend collects once. A collection reads the key of every pack, of which a busy node has millions.
	CollectEvery          = 60
	collectEveryWhenShort = 5

	// A file is sparse if less than one part in sparseShare is in use. Ranges clear their slots at different times, so
	// every file is sparse for a while. One that stays so for MaxSparse collections has the last records of a range that
	// has gone idle, and those are moved into Pebble. A node that is short of space does not wait for that.
	sparseShare = 2

	// DefaultMaxSparse is the MaxSparse of any but a test's Keeper.
	DefaultMaxSparse = 10

	// packsPerBatch bounds how long such a move holds up spills.
	packsPerBatch = 1024
)

type collector struct {
	MaxSparse int // A test may change it.

	mayHaveGarbage atomic.Bool              // A file may have lost its use since the last collection began.
	sparse         map[retryfile.Number]int // For how many collections each file has been so.
	tended         int
}

// refIn returns where a pack is, if it is in a retry file.
func refIn(key []byte) (ref retryfile.Ref, inFile bool, err error) {
	if len(key) <= packKeySize {
		return ref, false, nil
	}
	ref, err = retryfile.ParseRef(key[packKeySize:])
	return ref, err == nil, tree.Corrupt(err)
}

// LoadPack returns a pack's key and records as they would be if the records were in Pebble.
func (k *Keeper) LoadPack(key, value []byte) (_, records []byte, err error) {
	ref, inFile, err := refIn(key)
	if !inFile {
		return key, value, err
	}
	records, err = k.Files.Read(ref)
	return key[:packKeySize], records, tree.Classify(err)
}

// Collect deletes the retry files that hold no record any longer. Tend calls it. Calls must not overlap with
// each other, or with Tend.
func (k *Keeper) Collect(ctx context.Context) error {
	k.config.Writing.Lock() // No spill is between finishing its file and committing its keys.
	k.mayHaveGarbage.Store(false)
	sizes, snapshot, runs := k.Files.Sizes(), k.config.DB.NewSnapshot(), k.ownIDs.runs.View()
	k.config.Writing.Unlock()
	used, err := usedBytes(ctx, snapshot, sizes)
	if err = errors.Join(err, snapshot.Close()); err != nil {
		return err
	}
	for n, size := range runs.Files() {
		if used[n] = size; sizes[n] < size {
			return errMissing(n)
		}
	}
	k.config.FilesCounted()

	var unused []retryfile.Number
	sparse := map[retryfile.Number]int{}
	for n, size := range sizes {
		if used[n] == 0 {
			unused = append(unused, n)
		} else if used[n] < size/sparseShare {
			sparse[n] = k.sparse[n] + 1
		}
	}
	k.sparse = sparse
	overdue := k.overdueFiles(used)
	for rest := allPacks; len(overdue) > 0 && rest.Start != nil; {
		if rest.Start, err = k.emptyFiles(overdue, rest); err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
	}
	if len(unused) > 0 {
		// Until the deletions of their keys are durable, a crash would bring those back.
		if err := k.config.Flush(); err != nil {
			return err
		}
	}
	return k.Files.Retire(unused...)
}

func errMissing(n retryfile.Number) error {
	return tree.Corrupt(fmt.Errorf("retry file %d is missing, or too short", n))
}

// overdueFiles chooses the sparse files to empty, as far as the disk has room for a copy of what is in use.
func (k *Keeper) overdueFiles(used map[retryfile.Number]int64) map[retryfile.Number]bool {
	overdue, moved := map[retryfile.Number]bool{}, int64(0)
	for _, n := range slices.Sorted(maps.Keys(k.sparse)) {
		if (k.sparse[n] > k.MaxSparse || k.config.ShortOfSpace()) && k.config.HasRoom(k.config.Unflushed()+uint64(moved+used[n])) {
			overdue[n] = true
			moved += used[n]
		}
	}
	return overdue
}

// usedBytes returns how much of each file the keys name, and checks that the files reach that far.
func usedBytes(ctx context.Context, r pebble.Reader, sizes map[retryfile.Number]int64) (used map[retryfile.Number]int64, err error) {
	used = map[retryfile.Number]int64{}
	walked := tree.WalkKeys(r, allPacks, func(key []byte) bool {
		ref, inFile, malformed := refIn(key)
		if err = malformed; inFile {
			used[ref.File] += ref.Length
			if ref.Offset+ref.Length > sizes[ref.File] {
				err = errMissing(ref.File)
			}
		}
		return err == nil && ctx.Err() == nil
	})
	return used, errors.Join(walked, err, ctx.Err())
}

// emptyFiles moves the packs of some files into Pebble, among the first keys of an extent. It
// returns the key at which to go on, or nil at the end.
func (k *Keeper) emptyFiles(files map[retryfile.Number]bool, e tree.Extent) (next []byte, err error) {
	k.config.Writing.Lock()
	defer k.config.Writing.Unlock()
	batch := k.config.DB.NewBatch()
	defer batch.Close()
	seen := 0
	walked := tree.WalkKeys(k.config.DB, e, func(key []byte) bool {
		ref, inFile, _ := refIn(key)
		if seen++; seen > packsPerBatch || batch.Len() > 1<<20 {
			next = bytes.Clone(key)
		} else if inFile && files[ref.File] {
			var plain, records []byte
			plain, records, err = k.LoadPack(key, nil)
			batch.Delete(key, nil)
			batch.Set(plain, records, nil)
		}
		return next == nil && err == nil
	})
	if err = errors.Join(walked, err); err != nil || batch.Empty() {
		return next, err
	}
	return next, k.config.Commit(batch)
}

// tendFiles collects if that may find something, and deletes the files that an export has now let go.
func (k *Keeper) tendFiles(ctx context.Context) error {
	k.tended++
	every := CollectEvery
	if k.config.ShortOfSpace() {
		every = collectEveryWhenShort
	}
	unused, awaitFlush := k.ownIDs.takeUnused()
	if err := k.Files.Retire(unused...); err != nil {
		return err
	}
	if k.tended%every == 1 && (k.mayHaveGarbage.Load() || len(k.sparse) > 0 || awaitFlush) {
		return k.Collect(ctx)
	}
	return nil
}
