package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/retryfile"
)

// A large spill puts its packs in a retry file, and gives Pebble only their keys, each with a retryfile.Ref at its end.
// Those keys are the whole index. Whatever deletes, moves or replaces a range's data does so to them, and no step needs
// to know about files. CollectRetryFiles finds the files that are left with no key. See journal/3400.

var allPacks = extent{[]byte{byte(sectionPacks)}, []byte{byte(sectionPacks + eval.Slots)}}

const (
	// Tend collects once in so many calls. A collection reads the key of every pack, of which a busy node has millions.
	collectEvery          = 60
	collectEveryWhenShort = 5

	// A file is sparse if less than one part in sparseShare is in use. Ranges clear their slots at different times, so
	// every file is sparse for a while. One that stays so for maxSparse collections has the last records of a range that
	// has gone idle, and those are moved into Pebble. A node that is short of space does not wait for that.
	sparseShare = 2
	maxSparse   = 10

	// packsPerBatch bounds how long such a move holds up spills.
	packsPerBatch = 1024
)

// refIn returns where a pack is, if it is in a retry file.
func refIn(key []byte) (ref retryfile.Ref, inFile bool, err error) {
	if len(key) <= packKeySize {
		return ref, false, nil
	}
	ref, err = retryfile.ParseRef(key[packKeySize:])
	return ref, err == nil, corrupt(err)
}

// loadPack returns a pack's key and records as they would be if the records were in Pebble.
func (s *Store) loadPack(key, value []byte) (_, records []byte, err error) {
	ref, inFile, err := refIn(key)
	if !inFile {
		return key, value, err
	}
	records, err = s.retryFiles.Read(ref)
	return key[:packKeySize], records, classify(err)
}

// CollectRetryFiles deletes the retry files that hold no record any longer. Tend calls it. Calls must not overlap with
// each other, or with Tend.
func (s *Store) CollectRetryFiles(ctx context.Context) error {
	s.writing.Lock() // No spill is between finishing its file and committing its keys.
	s.packsDeleted.Store(false)
	sizes, snapshot, runs := s.retryFiles.Sizes(), s.db.NewSnapshot(), s.ownIDs.runs.View()
	s.writing.Unlock()
	used, err := usedBytes(ctx, snapshot, sizes)
	if err = errors.Join(err, snapshot.Close()); err != nil {
		return err
	}
	for n, size := range runs.Files() {
		if used[n] = size; sizes[n] < size {
			return errMissing(n)
		}
	}
	s.yield(RetryFilesCounted)

	var unused []retryfile.Number
	sparse := map[retryfile.Number]int{}
	for n, size := range sizes {
		if used[n] == 0 {
			unused = append(unused, n)
		} else if used[n] < size/sparseShare {
			sparse[n] = s.sparse[n] + 1
		}
	}
	s.sparse = sparse
	overdue := s.overdueFiles(used)
	for rest := allPacks; len(overdue) > 0 && rest.start != nil; {
		if rest.start, err = s.emptyFiles(overdue, rest); err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
	}
	if len(unused) > 0 {
		// Until the deletions of their keys are durable, a crash would bring those back.
		if err := s.flushMemtable(); err != nil {
			return err
		}
	}
	return s.retryFiles.Retire(unused...)
}

func errMissing(n retryfile.Number) error {
	return corrupt(fmt.Errorf("retry file %d is missing, or too short", n))
}

// overdueFiles chooses the sparse files to empty, as far as the disk has room for a copy of what is in use.
func (s *Store) overdueFiles(used map[retryfile.Number]int64) map[retryfile.Number]bool {
	overdue, moved := map[retryfile.Number]bool{}, int64(0)
	for _, n := range slices.Sorted(maps.Keys(s.sparse)) {
		if (s.sparse[n] > s.maxSparse || s.ShortOfSpace()) && s.guard.hasRoom(s.unflushed()+uint64(moved+used[n])) {
			overdue[n] = true
			moved += used[n]
		}
	}
	return overdue
}

// usedBytes returns how much of each file the keys name, and checks that the files reach that far.
func usedBytes(ctx context.Context, r pebble.Reader, sizes map[retryfile.Number]int64) (used map[retryfile.Number]int64, err error) {
	used = map[retryfile.Number]int64{}
	walked := walkKeys(r, allPacks, func(key []byte) bool {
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
func (s *Store) emptyFiles(files map[retryfile.Number]bool, e extent) (next []byte, err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	batch := s.db.NewBatch()
	defer batch.Close()
	seen := 0
	walked := walkKeys(s.db, e, func(key []byte) bool {
		ref, inFile, _ := refIn(key)
		if seen++; seen > packsPerBatch || batch.Len() > 1<<20 {
			next = bytes.Clone(key)
		} else if inFile && files[ref.File] {
			var plain, records []byte
			plain, records, err = s.loadPack(key, nil)
			batch.Delete(key, nil)
			batch.Set(plain, records, nil)
		}
		return next == nil && err == nil
	})
	if err = errors.Join(walked, err); err != nil || batch.Empty() {
		return next, err
	}
	return next, s.commit(batch)
}

// tendRetryFiles collects if that may find something, and deletes the files that an export has now let go.
func (s *Store) tendRetryFiles(ctx context.Context) error {
	every := collectEvery
	if s.ShortOfSpace() {
		every = collectEveryWhenShort
	}
	unused, awaitFlush := s.ownIDs.takeUnused()
	if err := s.retryFiles.Retire(unused...); err != nil {
		return err
	}
	if s.tended%every == 1 && (s.packsDeleted.Load() || len(s.sparse) > 0 || awaitFlush) {
		return s.CollectRetryFiles(ctx)
	}
	return nil
}

// retryFileShare estimates the bytes that are in retry files for so many bytes of packs in Pebble.
func (s *Store) retryFileShare(packs uint64) (uint64, error) {
	var files int64
	sizes := s.retryFiles.Sizes()
	for n := range s.ownIDs.runs.View().Files() {
		delete(sizes, n)
	}
	for _, size := range sizes {
		files += size
	}
	if files == 0 {
		return 0, nil
	}
	all, err := s.estimateDiskUsage(allPacks.start, allPacks.end)
	return uint64(float64(files) * float64(packs) / float64(max(all, packs, 1))), err
}
