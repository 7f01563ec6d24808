package store

import "sync"

// An Interleaver lets a test decide how the store's operations overlap. A real node has none: there, operations run
// on several goroutines, and the Go runtime decides. Package interleave has the implementation that tests use.
//
// The store calls Yield between the steps of each operation that another goroutine could observe half done. The
// number of calls must not depend on a cache or a Bloom filter, because their hashes differ from one process to the
// next, and a simulation must repeat exactly. See journal/501.
type Interleaver interface {
	// The Locker takes the place of the mutex that orders writes to Pebble, which is held across calls of Yield.
	sync.Locker

	// Yield may let other operations run before it returns. The store holds no other lock meanwhile.
	Yield(Point)
}

// A Point names a place between two steps of an operation.
type Point string

// These are all the points at which the store yields.
const (
	BufferFrozen    Point = "buffer frozen"    // A flush has taken a write buffer, and Pebble lacks its contents.
	BatchCommitted  Point = "batch committed"  // Pebble has a write, and long-lived iterators do not show it yet.
	IteratorsClosed Point = "iterators closed" // Every read of Pebble shows the write. The row cache does not yet.
	CacheUpdated    Point = "cache updated"    // Only the release of the write buffer is left.
	BuffersFlushed  Point = "buffers flushed"  // Pebble has the buffers' contents, and has not synced them.
	SplitCommitted  Point = "split committed"  // Pebble has both sides of a split. Memory still has one replica.
	ReplicaDropped  Point = "replica dropped"  // Memory has nothing of a replica. Pebble still has its old data.
	SnapshotAdded   Point = "snapshot added"   // Pebble has a snapshot, and long-lived iterators do not show it yet.
	ExportBegun     Point = "export begun"     // An export has flushed its replica's buffers, and has read nothing.
	MemtableFlushed Point = "memtable flushed" // Tables have what was in the memtable. The filters do not know them yet.
	PrefetchBegun   Point = "prefetch begun"   // A prefetch has borrowed an iterator, and has read nothing.
	PrefetchRead    Point = "prefetch read"    // A prefetch has read its rows, and has not cached them.
	PartCompacted   Point = "part compacted"   // A compaction has finished one section of its range.
	BuffersRead     Point = "buffers read"     // An ordered read has copied from the buffers, and will read Pebble.

	RetryFilesCounted Point = "retry files counted" // A collection knows which are unused, and has deleted none.
	OwnIDsMerged      Point = "own IDs merged"      // A merge has written a table, which has yet to replace its inputs.
)

// goroutines is the Interleaver of a real node.
type goroutines struct{ sync.Mutex }

func (*goroutines) Yield(Point) {}

// yield marks a Point. The caller must not hold s.mu.
func (s *Store) yield(p Point) { s.writing.Yield(p) }
