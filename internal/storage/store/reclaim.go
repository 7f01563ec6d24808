package store

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// Pebble frees the space of deleted and replaced data as a side effect of later writes. A node that is short of space
// refuses those, so it calls Reclaim instead. See journal/bugs/5123.

const (
	// maxGarbageWhenShort replaces maxGarbage while the disk is short of space.
	maxGarbageWhenShort = 0.05

	// worthReclaiming is how many bytes of writes, none of them a delete, may have replaced enough for a compaction.
	worthReclaiming = 1 << 20

	// compactionPatience is how long Reclaim waits for one table. Pebble repeats for ever a compaction that does not fit,
	// and the next table's may make room for it.
	compactionPatience = 20 * time.Second

	// While Reclaim moves a table, new tables end where the nearest large ones begin: so many on either side.
	nearbyCuts = 32
	largeTable = 1 << 20
)

// garbage tells whether Reclaim has anything to do.
type garbage struct {
	short   atomic.Bool  // See SetShortOfSpace.
	clean   atomic.Bool  // Nothing has been deleted since Reclaim last compacted. That is unknown after a start.
	erased  atomic.Bool  // A whole replica has been erased or replaced since then.
	written atomic.Int64 // The bytes that Pebble has been given since then.

	cuts     atomic.Pointer[[][]byte] // In order. See cutPolicy.
	separate atomic.Bool              // See landsOnInlineValues.

	// heldBy is the oldest of Pebble's snapshots that was open when Reclaim last compacted, or zero. It kept what it could read.
	heldBy pebble.SeqNum
}

func (g *garbage) separationPolicy() pebble.ValueSeparationPolicy {
	policy := separateValues(g.limit())
	if g.separate.Load() {
		policy.MaxBlobReferenceDepth = 1
	}
	return policy
}

func (g *garbage) limit() float64 {
	if g.short.Load() {
		return maxGarbageWhenShort
	}
	return maxGarbage
}

// SetShortOfSpace says whether blob files and retry files should be rewritten sooner, and for less gain, than usual.
func (s *Store) SetShortOfSpace(short bool) { s.garbage.short.Store(short) }

// ShortOfSpace returns what SetShortOfSpace was last told.
func (s *Store) ShortOfSpace() bool { return s.garbage.short.Load() }

// HasErasedReplicas reports whether the next Reclaim would free the space of a whole replica.
func (s *Store) HasErasedReplicas() bool { return s.garbage.erased.Load() }

// Reclaim frees the space of all that has been deleted or replaced. It may take minutes, and Pebble goes on rewriting blob
// files afterwards, as Tend goes on to delete retry files.
// It begins with a flush, so it does nothing unless that fits in room bytes. Calls must not overlap.
func (s *Store) Reclaim(ctx context.Context, room uint64) error {
	if s.unflushed() >= room {
		return nil
	}
	if err := s.Spill(); err != nil {
		return err
	}
	oldest := s.metrics().Snapshots.EarliestSeqNum
	released := s.garbage.heldBy != 0 && s.garbage.heldBy != oldest
	if wasClean := s.garbage.clean.Swap(true); !wasClean || released || s.garbage.written.Load() >= worthReclaiming {
		s.garbage.written.Store(0)
		s.garbage.erased.Store(false)
		s.garbage.heldBy = oldest
		if err := s.stirLastLevel(); err != nil {
			return err
		}
		if err := s.flushInPieces(); err != nil {
			return err
		}
		if err := s.compactToBottom(ctx); err != nil {
			return err
		}
	}
	// An idle iterator would keep the old files.
	return errors.Join(s.changed(), s.startBlobRewrites(s.metrics()))
}

// stirLastLevel has compactToBottom rewrite the last level's tables that still have deleted rows, which a snapshot has kept there.
// Pebble compacts such a table only together with one above it, or if a tenth of its keys are deletions, however large their rows.
func (s *Store) stirLastLevel() error {
	levels, err := s.db.SSTables(pebble.WithProperties())
	for i := 0; err == nil && i < len(levels[len(levels)-1]); i++ {
		if table := &levels[len(levels)-1][i]; table.Properties.SnapshotPinnedKeys > 0 {
			err = s.writeAgain(table.Smallest.UserKey)
		}
	}
	return tree.Classify(err)
}

// writeAgain gives a key the value that it has, or deletes it if it has none.
func (s *Store) writeAgain(key []byte) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	value, found, err := tree.Get(s.db, key)
	if err != nil {
		return err
	}
	batch := s.db.NewBatch()
	defer batch.Close()
	if found {
		batch.Set(key, value, nil)
	} else {
		batch.Delete(key, nil)
	}
	return s.commit(batch)
}

// startBlobRewrites flushes an empty memtable if the blob files have too much garbage. Pebble looks for that only after a
// flush or a compaction, when the files may have been too young.
func (s *Store) startBlobRewrites(m *pebble.Metrics) error {
	if float64(m.BlobFiles.ReferencedValueSize) >= (1-s.garbage.limit())*float64(m.BlobFiles.ValueSize) {
		return nil
	}
	_, err := s.db.AsyncFlush()
	return tree.Classify(err)
}

// flushInPieces spreads its cuts over the whole store.
func (s *Store) flushInPieces() error {
	levels, err := s.db.SSTables()
	if err != nil {
		return tree.Classify(err)
	}
	var cuts [][]byte
	starts := startsOfLargeTables(levels)
	for group := range slices.Chunk(starts, 1+len(starts)/(2*nearbyCuts)) {
		cuts = append(cuts, group[0])
	}
	s.garbage.cuts.Store(&cuts)
	defer s.garbage.cuts.Store(nil)
	return s.flushMemtable()
}

// compactToBottom moves every table to the last level, where nothing is hidden beneath it. It moves one at a time, because
// a compaction needs room for all of its output. Each round takes each table down by at least one level.
func (s *Store) compactToBottom(ctx context.Context) error {
	defer s.garbage.cuts.Store(nil)
	defer s.garbage.separate.Store(false)
	for range len(s.options.Levels) - 1 {
		levels, err := s.db.SSTables()
		if err != nil {
			return tree.Classify(err)
		}
		starts := startsOfLargeTables(levels)
		for _, tables := range levels[:len(levels)-1] {
			for i := range tables {
				key := tables[i].Smallest.UserKey
				at, _ := slices.BinarySearchFunc(starts, key, bytes.Compare)
				s.garbage.cuts.Store(new(starts[max(0, at-nearbyCuts):min(at+nearbyCuts, len(starts))]))
				s.garbage.separate.Store(s.landsOnInlineValues(&tables[i], levels[len(levels)-1]))
				if err := s.compactTableAt(ctx, key); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// landsOnInlineValues reports whether the tables of the last level that a table overlaps are larger than their values in blob
// files. A snapshot's are, and Pebble leaves their values in them once they refer to any blob file. Each compaction would then
// copy those, and CompactionRoom would keep a disk full that had room before the snapshot. To write new blob files instead
// costs at most twice as much, once.
func (s *Store) landsOnInlineValues(table *pebble.SSTableInfo, last []pebble.SSTableInfo) bool {
	s.scheduler.takeTurn() // The tables share their blob references with Pebble.
	defer s.scheduler.endTurn()
	inline, separated := uint64(0), blobBytes(&table.TableInfo)
	for i := range last {
		if t := &last[i].TableInfo; bytes.Compare(t.Smallest.UserKey, table.Largest.UserKey) <= 0 && bytes.Compare(t.Largest.UserKey, table.Smallest.UserKey) >= 0 {
			inline, separated = inline+t.Size, separated+blobBytes(t)
		}
	}
	return inline > separated
}

func startsOfLargeTables(levels [][]pebble.SSTableInfo) (starts [][]byte) {
	for _, table := range slices.Concat(levels...) {
		if table.Size >= largeTable {
			starts = append(starts, table.Smallest.UserKey)
		}
	}
	slices.SortFunc(starts, bytes.Compare)
	return starts
}

// cutPolicy is policyFrom, with Reclaim's cuts. Without them, a few scattered writes make one small table that overlaps
// many large ones, and its compaction needs room for a copy of them all.
func (g *garbage) cutPolicy(start []byte) (pebble.SpanPolicy, []byte, error) {
	policy, end, err := policyFrom(start)
	if cuts := g.cuts.Load(); cuts != nil {
		i := slices.IndexFunc(*cuts, func(cut []byte) bool { return bytes.Compare(cut, start) > 0 })
		if i >= 0 && (end == nil || bytes.Compare((*cuts)[i], end) < 0) {
			end = (*cuts)[i]
		}
	}
	return policy, end, err
}

func (s *Store) compactTableAt(ctx context.Context, key []byte) error {
	ctx, cancel := context.WithTimeout(ctx, compactionPatience)
	defer cancel()
	err := s.db.Compact(ctx, key, append(bytes.Clone(key), 0), false)
	if errors.Is(err, context.DeadlineExceeded) {
		s.garbage.clean.Store(false)
		return nil
	}
	return errors.Join(tree.Classify(err), s.changed())
}
