package node

import (
	"cmp"
	"math"
	"os"
	"runtime/debug"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/bytesize"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/server/gateway"
	"github.com/cellstone/cellstone/internal/server/redis"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// scalable is the part of --memory from which the cache is sized, and the limits on requests that have left the ledger.
// The program's file, and the limits that must hold one largest frame, do not shrink with a node. So it is all of
// 512 MiB or more, and half of 256 MiB. See journal/bugs/1491-floods-with-writes-pass-the-least-memory.md.
func (c Config) scalable() bytesize.Size { return min(max(c.Memory*3/2-256<<20, c.Memory/2), c.Memory) }

func (c Config) cacheSize() bytesize.Size { return cmp.Or(c.CacheSize, c.scalable()/3) }

// These limits hold for a whole node; docs/reference/limits.md says what happens at each. A healthy node uses a few megabytes
// of each, and different faults fill different ones. So each is as large as it can be while a node that has reached
// it stays well within --memory. They were not tuned.

func (c Config) unstoredMemory() bytesize.Size  { return c.Memory / 8 }
func (c Config) streamMemory() bytesize.Size    { return c.Memory / 8 }
func (c Config) replyMemory() bytesize.Size     { return c.Memory / 8 }
func (c Config) peerQueueMemory() bytesize.Size { return c.Memory / 8 }

// readQueueMemory is for the requests that wait for their rows to be read from the disk.
func (c Config) readQueueMemory() bytesize.Size { return c.scalable() / 32 }

// scheduleMemory is for the keys that expire soon, in the ranges that the node leads.
func (c Config) scheduleMemory() bytesize.Size { return c.scalable() / 32 }

// fetchMemory is for the rows that are being read ahead, and again for those that have been.
func (c Config) fetchMemory() bytesize.Size { return min(c.scalable()/32, store.DefaultFetchMemory) }

// readers allows for the largest value, and for its block in Pebble, which each reader may hold beyond fetchMemory.
func (c Config) readers() int {
	return min(maxReaders(fileLimit()), int(c.scalable()/(8*kv.MaxValueSize)))
}

func (c Config) handOffMemory() bytesize.Size { return min(c.scalable()/32, maxHandOffMemory) }
func (c Config) requestMemory() bytesize.Size { return c.scalable() / 8 }

// Arriving frames have three limits: one for clients, and one of nodeFrameMemory each for the Raft messages and for the
// commands of other nodes. A client's frame may wait beside a copy, and both together must leave room in callerMemory.

func (c Config) clientFrameMemory() bytesize.Size { return c.Memory / 16 }
func (c Config) nodeFrameMemory() bytesize.Size   { return c.Memory / 16 }

// callerMemory bounds the sum of clients' frames and replies, and of all the limits below but operatorMemory. See ledger.
// With the least --memory, it holds the largest call with its reply.
func (c Config) callerMemory() bytesize.Size { return c.Memory / 4 }

// connectionMemory and strangerMemory are for what connections take while they are idle, with and without a credential.

func (c Config) connectionMemory() bytesize.Size { return c.Memory / 16 * 3 }
func (c Config) strangerMemory() bytesize.Size   { return c.Memory / 8 }

// callMemory is for the gRPC and JSON calls of clients, again for those of tasks, and again for all other HTTP requests.
// Its floor holds the largest call with its reply.
func (c Config) callMemory() bytesize.Size { return min(max(c.Memory/16, 32<<20), gateway.MaxHeld) }

// operatorMemory is for the requests that only an admin may make. It holds the 16 steps that a restore sends at once,
// whatever --memory is. See journal/bugs/1184-a-restore-is-refused-as-overloaded.md.
const operatorMemory = 128 << 20

// redisMemory has a floor that holds a few of the largest transactions.
func (c Config) redisMemory() bytesize.Size { return min(max(c.Memory/8, 32<<20), redis.MaxMemory) }

// unrefusableMemory is connection limiter.maxHeld. It is above what the replies to admitted calls can take, so that callers who read
// their replies are refused long before they are disconnected.
func (c Config) unrefusableMemory() bytesize.Size { return 2 * c.callMemory() }

// maxRequests is connLimiter.maxRequests. The accounts can keep no more waiting than their own limits allow, nor than the ledger
// and an admin's requests do.
func (c Config) maxRequests() int64 {
	const ofAdmins = operatorMemory * 3 / 2 / (requestCost + statusReportCost)
	return min(int64(c.unrefusableMemory()+5*c.callMemory())/requestCost, int64(c.callerMemory()/16*17)/requestCost+ofAdmins)
}

// nodeBacklogSize leaves three quarters of the disk for rows, logs and compactions, unless the operator has chosen.
func (c Config) nodeBacklogSize(fs vfs.FS) bytesize.Size {
	const withoutDiskSize = 16 << 30
	usage, _ := fs.GetDiskUsage(c.DataDir) // After an error it is zero.
	return cmp.Or(c.NodeBacklogSize, bytesize.Size(c.shareOf(usage.TotalBytes)/4), withoutDiskSize)
}

// keeperLogSize allows for the replicas of as many logs again from each of two other leaders. Zero is the keepers' own default.
func (c Config) keeperLogSize(fs vfs.FS) bytesize.Size {
	usage, _ := fs.GetDiskUsage(c.DataDir) // After an error it is zero.
	return cmp.Or(c.KeeperLogSize, bytesize.Size(c.shareOf(usage.TotalBytes)/16))
}

// staggered gives each node memtables of its own size, within a sixth of the usual. Replicas
// take the same writes, so they would otherwise all flush, and compact, at the same moment.
func (c Config) staggered(self cell.NodeID) Config {
	if _, spread := math.Modf(float64(self) * math.Phi); c.MemTableSize == 0 {
		c.MemTableSize = bytesize.Size(float64(c.memTableSize()) * (5.0/6 + spread/3))
	}
	return c
}

// memTableSize stops growing where a restart would have too much log to replay.
func (c Config) memTableSize() bytesize.Size {
	return cmp.Or(c.MemTableSize, min(c.scalable()/16, 256<<20))
}

// TuneCollector sets Go's collector for a process that is this node alone, unless
// the environment has. Collections show in p99, so it spends memory on having few.
func (c Config) TuneCollector() {
	if os.Getenv("GOMEMLIMIT")+os.Getenv("GOGC") != "" {
		return
	}
	c = c.withDefaults()
	limit := c.Memory * 3 / 4
	if builtWith("CGO_ENABLED", "1") {
		limit -= min(c.cacheSize()*2/3, limit/2) // Pebble's part is then off the heap.
	}
	debug.SetMemoryLimit(int64(limit))
	if !builtWith("-race", "true") { // That multiplies memory already.
		debug.SetGCPercent(300)
	}
}

func builtWith(key, value string) bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: key, Value: value})
}
