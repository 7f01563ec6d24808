package store

import (
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestFilesThatPebbleHasYetToCloseCountTowardItsLimit(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(32))
	for _, limit := range []int{164, 512, 8192, 1 << 15} {
		o := options(vfs.NewMem())
		o.MaxOpenFiles = limit
		p := pebbleOptions(o)
		if open := pebble.FileCacheSize(p.MaxOpenFiles) + closingFiles*p.Experimental.FileCacheShards; open > limit {
			t.Errorf("with a limit of %d, Pebble can have %d files open that nothing reads", limit, open)
		}
	}
}
