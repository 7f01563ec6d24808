package node

import (
	"testing"

	"github.com/cellstone/cellstone/internal/model/bytesize"
	"github.com/cellstone/cellstone/internal/model/cell"
)

func TestNodesFlushAtDifferentTimesUnlessTold(t *testing.T) {
	const usual = 60 << 20
	var sizes []bytesize.Size
	for self := cell.NodeID(1); self <= 5; self++ {
		size := Config{Memory: 16 * usual}.staggered(self).memTableSize()
		for _, other := range sizes {
			if max(size, other)-min(size, other) < usual/25 || size < usual*5/6 || size > usual*7/6 {
				t.Errorf("node %d has memtables of %v, and those before it %v", self, size, sizes)
			}
		}
		sizes = append(sizes, size)
	}
	if size := (Config{MemTableSize: usual}).staggered(1).memTableSize(); size != usual {
		t.Errorf("a size that was given became %v", size)
	}
}

// One token can fill all of these at once. TestFloodsOnEveryListenerAtOnceFitInMemoryAndLeaveRoomForOthers shows that
// callerMemory bounds the listeners together.
func TestTheLimitsThatACallerCanFillFitInMemoryTogether(t *testing.T) {
	for _, memory := range []bytesize.Size{128 << 20, 512 << 20, 2 << 30} {
		c := Config{Memory: memory}
		total := c.callerMemory()/16*17 + c.requestMemory() + c.readQueueMemory() + maxHandOffMemory
		if left := memory - c.cacheSize(); total > left {
			t.Errorf("with --memory %v, a caller can fill limits of %d MiB, and the cache leaves %d MiB", memory, total>>20, left>>20)
		}
	}
}

// A flood can start so many before any account has them.
func TestTheHTTPRequestsThatMayHaveHandlersFitInMemory(t *testing.T) {
	for _, memory := range []bytesize.Size{256 << 20, 512 << 20, 2 << 30} {
		if held := newHall(Config{Memory: memory}).maxRequests * requestCost; held > int64(memory/3) {
			t.Errorf("with --memory %v, handlers may take %d MiB", memory, held>>20)
		}
	}
}
