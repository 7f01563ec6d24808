package store

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/storage/store/idindex"
	"github.com/cellstone/cellstone/internal/storage/store/retryfile"
)

// Pebble has a key for each run of the index of undated IDs. A spill commits it together with the keys of its packs, so
// after any crash the index covers every pack.

var allRuns = extent{[]byte{byte(sectionIDRuns)}, []byte{byte(sectionIDRuns + 1)}}

func runKey(r *idindex.Run) []byte { return codec.AppendWord([]byte{byte(sectionIDRuns)}, r.File()) }

func (s *Store) openIDIndex() error {
	s.ids = idindex.New(s.retryFiles)
	for pair, err := range s.pairs(allRuns) {
		if err == nil {
			err = classifyRetryFile(s.ids.Restore(pair.value))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// finishFiling ends the file of the spill under way, with the run of its undated IDs.
func (s *Store) finishFiling(batch *pebble.Batch) error {
	if len(s.filedIDs) == 0 {
		return s.filing.Finish()
	}
	w := s.ids.NewWriter(s.filing, len(s.filedIDs))
	for _, id := range sortPlaces(s.filedIDs, func(a, b place) int { return int(a.index) - int(b.index) }) {
		w.Add(uint64(id.position), int(id.index))
	}
	run := w.Finish()
	if err := s.filing.Finish(); err != nil {
		return err
	}
	s.ids.Replace(nil, run)
	return batch.Set(runKey(run), run.Append(nil), nil)
}

// mergeIDRuns does the merges that are due, unless the disk is nearly full.
func (s *Store) mergeIDRuns(ctx context.Context) error {
	for runs := s.ids.Due(); runs != nil && ctx.Err() == nil; runs = s.ids.Due() {
		var size int64
		for _, r := range runs {
			size += r.Size()
		}
		if s.guard != nil && !s.guard.hasRoom(uint64(size)) {
			return nil
		}
		merged, err := s.ids.Merge(runs)
		if IsNoSpace(err) {
			return nil
		} else if err != nil {
			return classifyRetryFile(err)
		}
		if err := s.replaceIDRuns(runs, merged); err != nil {
			return err
		}
	}
	return nil
}

// dropIDRuns drops the runs that name no file with a pack in use, and counts the others as being in use too.
func (s *Store) dropIDRuns(runs []*idindex.Run, used map[retryfile.Number]int64) error {
	dead := slices.DeleteFunc(slices.Clone(runs), func(r *idindex.Run) bool {
		for n := range used {
			if r.First <= n && n <= r.Last {
				return true
			}
		}
		return false
	})
	for _, r := range runs {
		if !slices.Contains(dead, r) {
			used[r.File()] += max(r.Size(), 1) // A run may be empty.
		}
	}
	if len(dead) == 0 {
		return nil
	}
	return s.replaceIDRuns(dead)
}

func (s *Store) replaceIDRuns(removed []*idindex.Run, added ...*idindex.Run) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	batch := s.db.NewBatch()
	defer batch.Close()
	for _, r := range removed {
		batch.Delete(runKey(r), nil)
	}
	for _, r := range added {
		batch.Set(runKey(r), r.Append(nil), nil)
	}
	s.ids.Replace(removed, added...)
	return s.commit(batch)
}
