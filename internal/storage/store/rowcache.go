package store

import (
	"sync"

	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/cpucache"
)

// A rowCache holds small rows as Pebble has them. It is safe for concurrent use.
//
// It has a lock for each shard, and does not rely on the store's. A flush updates the cache for every key in its write
// buffer, which takes tens of milliseconds, and the event loop must not wait for that. See journal/640.
type rowCache []cacheShard

type cacheShard struct {
	mu   sync.Mutex
	rows counters
}

// cacheShardSize is small enough that a shard grows in a fraction of a millisecond.
const cacheShardSize = 512 << 10

func newRowCache(size int64) rowCache {
	shards := 1 + size/cacheShardSize
	cache := make(rowCache, shards)
	for i := range cache {
		cache[i].rows = newCounters(size / shards)
	}
	return cache
}

// lock returns a row's shard, which the caller must unlock.
func (c rowCache) lock(name counterName) *cacheShard {
	shard := &c[name[1]>>32*uint64(len(c))>>32]
	shard.mu.Lock()
	return shard
}

// prefetch starts to fetch the memory in which a row would be.
func (c rowCache) prefetch(name counterName) {
	shard := c.lock(name)
	sets := shard.rows.sets
	shard.mu.Unlock()
	cpucache.Prefetch(setOf(sets, name))
}

func (c rowCache) has(name counterName) bool {
	shard := c.lock(name)
	defer shard.mu.Unlock()
	return shard.rows.has(name)
}

func (c rowCache) get(name counterName) (eval.Row, bool) {
	shard := c.lock(name)
	defer shard.mu.Unlock()
	return shard.rows.get(name)
}

// note says what Pebble holds for a key, and reports whether the cache has taken the row.
//
// A note must never overwrite a newer one. Readers call it while they hold one of the locks that Store.changed takes,
// and only if that has not been called since they began to read. A flush calls it after Store.changed, while its write
// buffer still hides those keys from readers.
func (c rowCache) note(name counterName, row eval.Row, exists bool) bool {
	shard := c.lock(name)
	defer shard.mu.Unlock()
	return shard.rows.note(name, row, exists)
}
