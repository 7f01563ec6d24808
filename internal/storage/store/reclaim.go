package store

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble frees the space of deleted and replaced data as a side effect of later writes. A node that is short of space
// refuses those, so it calls Reclaim instead. See journal/5123.

const (
	// maxGarbageWhenShort replaces maxGarbage while the disk is short of space.
	maxGarbageWhenShort = 0.05

	// worthReclaiming is how many bytes of writes, none of them a delete, may have replaced enough for a compaction.
	worthReclaiming = 1 << 20

	// compactionPatience is how long Reclaim waits for one table. Pebble repeats for ever a compaction that does not fit,
	// and the next table's may make room for it.
	compactionPatience = time.Minute
)

// garbage tells whether Reclaim has anything to do.
type garbage struct {
	short   atomic.Bool  // See SetShortOfSpace.
	clean   atomic.Bool  // Nothing has been deleted since Reclaim last compacted. That is unknown after a start.
	erased  atomic.Bool  // A whole replica has been erased or replaced since then.
	written atomic.Int64 // The bytes that Pebble has been given since then.
}

func (g *garbage) limit() float64 {
	if g.short.Load() {
		return maxGarbageWhenShort
	}
	return maxGarbage
}

// SetShortOfSpace says whether blob files should be rewritten for less gain than usual.
func (s *Store) SetShortOfSpace(short bool) { s.garbage.short.Store(short) }

// HasErasedReplicas reports whether the next Reclaim would free the space of a whole replica.
func (s *Store) HasErasedReplicas() bool { return s.garbage.erased.Load() }

// Reclaim frees the space of all that has been deleted or replaced. It may take minutes, and Pebble goes on rewriting blob
// files afterwards. It begins with a flush, so it does nothing unless that fits in room bytes.
func (s *Store) Reclaim(ctx context.Context, room uint64) error {
	if s.unflushed() >= room {
		return nil
	}
	if err := s.settleAll(); err != nil {
		return err
	}
	if wasClean := s.garbage.clean.Swap(true); !wasClean || s.garbage.written.Load() >= worthReclaiming {
		s.garbage.written.Store(0)
		s.garbage.erased.Store(false)
		if err := s.flushMemtable(); err != nil {
			return err
		}
		if err := s.compactToBottom(ctx); err != nil {
			return err
		}
	}
	// An idle iterator would keep the old files.
	return errors.Join(s.changed(), s.startBlobRewrites(s.db.Metrics()))
}

// startBlobRewrites flushes an empty memtable if the blob files have too much garbage. Pebble looks for that only after a
// flush or a compaction, when the files may have been too young.
func (s *Store) startBlobRewrites(m *pebble.Metrics) error {
	if float64(m.BlobFiles.ReferencedValueSize) >= (1-s.garbage.limit())*float64(m.BlobFiles.ValueSize) {
		return nil
	}
	_, err := s.db.AsyncFlush()
	return classify(err)
}

// compactToBottom moves every table to the last level, where nothing is hidden beneath it. It moves one at a time, because
// a compaction needs room for all of its output. Each round takes each table down by at least one level.
func (s *Store) compactToBottom(ctx context.Context) error {
	for range len(s.options.Levels) - 1 {
		levels, err := s.db.SSTables()
		if err != nil {
			return classify(err)
		}
		for _, tables := range levels[:len(levels)-1] {
			for i := range tables {
				if err := s.compactTableAt(ctx, tables[i].Smallest.UserKey); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (s *Store) compactTableAt(ctx context.Context, key []byte) error {
	ctx, cancel := context.WithTimeout(ctx, compactionPatience)
	defer cancel()
	err := s.db.Compact(ctx, key, append(bytes.Clone(key), 0), false)
	if errors.Is(err, context.DeadlineExceeded) {
		s.garbage.clean.Store(false)
		return nil
	}
	return errors.Join(classify(err), s.changed())
}
