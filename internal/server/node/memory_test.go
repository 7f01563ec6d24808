package node

import (
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/model/bytesize"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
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
		if held := newConnLimiter(Config{Memory: memory}).maxRequests * requestCost; held > int64(memory/3) {
			t.Errorf("with --memory %v, handlers may take %d MiB", memory, held>>20)
		}
	}
}

// The figures are those of journal/bugs/1491-floods-with-writes-pass-the-least-memory.md, whose own test is too heavy for CI.
func TestTheSmallestNodeLeavesRoomForWhatDoesNotShrinkWithIt(t *testing.T) {
	const programFile = 37 << 20
	c := Config{Memory: 256 << 20}
	forCallers := c.callerMemory()/16*17 + c.requestMemory() + c.readQueueMemory() + 2*c.handOffMemory()
	forRows := c.cacheSize() + 2*c.fetchMemory() + bytesize.Size(c.readers())*2*kv.MaxValueSize
	if total := programFile + forCallers + forRows + 2*c.nodeFrameMemory(); total > c.Memory {
		t.Errorf("the limits that floods fill come to %d MiB", total>>20)
	}
}

func TestOnlyNodesUnder512MiBHaveASmallerCacheAndQueues(t *testing.T) {
	for memory, base := range map[bytesize.Size]bytesize.Size{256 << 20: 128 << 20, 384 << 20: 320 << 20, 512 << 20: 512 << 20, 2 << 30: 2 << 30} {
		c := Config{Memory: memory}
		got := []bytesize.Size{c.cacheSize(), c.memTableSize(), c.requestMemory(), c.readQueueMemory(), c.fetchMemory(), c.handOffMemory()}
		want := []bytesize.Size{base / 3, base / 16, base / 8, base / 32, min(base/32, 16<<20), min(base/32, 16<<20)}
		if !slices.Equal(got, want) {
			t.Errorf("with --memory %v, the limits are %v, and should be %v", memory, got, want)
		}
	}
}
