package node

import (
	"cmp"
	"runtime/debug"
	"slices"

	"github.com/cellstone/cellstone/internal/bytesize"
)

func (c Config) cacheSize() bytesize.Size { return cmp.Or(c.CacheSize, c.Memory/3) }

// memTableSize stops growing where a restart would have too much log to replay.
func (c Config) memTableSize() bytesize.Size {
	return cmp.Or(c.MemTableSize, min(c.Memory/16, 256<<20))
}

// HeapLimit returns the limit to give Go's collector, in a process that is this node alone.
func (c Config) HeapLimit() int64 {
	c = c.withDefaults()
	limit := c.Memory * 7 / 8
	// With cgo, Pebble keeps its part of the cache, memtables included, off the heap.
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "CGO_ENABLED", Value: "1"}) {
		limit -= min(c.cacheSize(), limit/2)
	}
	return int64(limit)
}
