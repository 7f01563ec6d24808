package store

import (
	"iter"

	"github.com/cellstone/cellstone/internal/storage/store/cpucache"
)

// An index finds the items of a list by their hashes. It uses open addressing in flat arrays, because a Go map took
// three cache misses for a lookup, and that was a fifth of the event loop's time.
//
// It is divided into shards that grow separately, so that no one call of add has to rehash more than a small part.
type index struct {
	shards [indexShards]indexShard // The low bits of a hash choose one.
	count  int
}

// indexShards keeps each shard of a busy replica's index to about 64 KB.
const indexShards = 32

type indexShard struct {
	slots []uint64 // Each has the top half of an item's hash, and one more than its place. At most half are in use.
	count int
}

// add takes the hash of the list's next item.
func (x *index) add(hash uint64) {
	x.count++
	shard := &x.shards[hash%indexShards]
	shard.count++
	if 2*shard.count > len(shard.slots) {
		shard.grow()
	}
	shard.put(hash>>32<<32 | uint64(x.count))
}

// candidates yields the places of the items that may have a hash.
func (x *index) candidates(hash uint64) iter.Seq[int] {
	return func(yield func(int) bool) {
		shard := &x.shards[hash%indexShards]
		for i := shard.home(hash); shard.count > 0 && shard.slots[i] != 0; i = shard.next(i) {
			if shard.slots[i]>>32 == hash>>32 && !yield(int(uint32(shard.slots[i]))-1) {
				return
			}
		}
	}
}

// prefetch starts to fetch a hash's slot.
func (x *index) prefetch(hash uint64) {
	if shard := &x.shards[hash%indexShards]; shard.count > 0 {
		cpucache.Prefetch(&shard.slots[shard.home(hash)])
	}
}

func (s *indexShard) grow() {
	old := s.slots
	s.slots = make([]uint64, max(8, 2*len(old)))
	for _, slot := range old {
		if slot != 0 {
			s.put(slot)
		}
	}
}

func (s *indexShard) put(slot uint64) {
	i := s.home(slot)
	for s.slots[i] != 0 {
		i = s.next(i)
	}
	s.slots[i] = slot
}

func (s *indexShard) home(hash uint64) int { return int(hash >> 32 * uint64(len(s.slots)) >> 32) }

func (s *indexShard) next(i int) int { return (i + 1) & (len(s.slots) - 1) }
