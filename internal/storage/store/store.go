// Package store keeps the applied state of all of a node's replicas in one
// Pebble database.
//
// Pebble's own log is off, because the Raft log already holds every update.
// Updates gather in a buffer for each replica, and are spilled into the tree in
// sorted batches. After a crash each replica has a prefix of its updates, with its
// applied index, and no update is there without every earlier change of shape of its keys.
// The rest is replayed.
package store

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	iofs "io/fs"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/retries"
	"github.com/cellstone/cellstone/internal/storage/store/tablefilter"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

var (
	// ErrCorrupt marks an error after which the store's files cannot be trusted.
	ErrCorrupt = tree.ErrCorrupt

	// ErrFormat marks sound files that this build cannot read.
	ErrFormat = errors.New("the store is in a format that this version does not know")

	// ErrFailed marks one after which Pebble will not go on, though its files are sound.
	ErrFailed = errors.New("the store has failed")
)

// Options configure a Store.
type Options struct {
	FS           vfs.FS
	Dir          string
	CacheSize    int64
	MemTableSize uint64
	BufferSize   int // Zero for half a memtable.
	BulkSize     int // Spills of so many bytes write files of their own. Zero for the default. It is for tests.
	FetchMemory  int // Zero for DefaultFetchMemory.
	MaxOpenFiles int
	ReadOnly     bool
	Logger       *slog.Logger

	// Failed is called, on any goroutine, when a flush, a compaction, a rewrite or a read of a filter
	// fails or finds corruption. The node must stop: Pebble would only try again.
	Failed func(error)

	// Sleep pauses the calling goroutine. If it is nil, a flush does not wait for a memtable that it could reuse.
	Sleep func(time.Duration)

	// CompactionFloor is the free space that compactions must leave on the disk. If it is zero, they are never
	// cancelled. Otherwise Sleep must be set. See space.go.
	CompactionFloor uint64

	// Interleaver is nil except in tests and in the simulation.
	Interleaver Interleaver
}

// The rest of CacheSize is for Pebble's blocks and memtables.
func (o Options) rowCacheMemory() int64 { return o.CacheSize / 5 }
func (o Options) filterMemory() int64   { return o.CacheSize / 5 }

// The rest of MaxOpenFiles is for Pebble.
func (o Options) openRetryFiles() int { return cmp.Or(o.MaxOpenFiles, defaultMaxOpenFiles) / 4 }

// A Store is safe for concurrent use, but calls to Apply must not overlap.
type Store struct {
	db        *pebble.DB
	scheduler *scheduler
	options   *pebble.Options
	staging   string // Where snapshots gather before they are installed.
	sleep     func(time.Duration)
	guard     *spaceGuard

	writing Interleaver   // Held to write to the tree. It comes before mu.
	batch   *pebble.Batch // Kept for its memory.
	key     []byte        // Scratch.
	value   []byte
	deletes bool  // Whether it deletes anything.
	broken  error // Once a spill has failed, the tree has a gap.

	retries *retries.Keeper

	tended  int   // Only Tend touches these two.
	flushes int64 // As of its last look for garbage.

	filters      *tablefilter.Set
	vainSearches atomic.Int64 // Of Pebble, for keys that the filters let through.
	warmingUp    atomic.Bool

	garbage garbage

	inMemtables    atomic.Int64 // About how many bytes Pebble has yet to flush.
	rangeDeletions atomic.Int64 // Since startFlush last began one.

	// The event loop needs these all the time, so they do not depend on mu.
	buffered   atomic.Int64 // The size of all write buffers.
	bufferSize int
	spillSize  int
	cache      rowCache
	sessions   retries.Sessions
	absent     *absences

	mu       sync.Mutex // The event loop waits for this, so nothing may hold it for long.
	holdings holdings
	lives    uint64
	seeker   seeker
	erased   []keyspace.Bounds // The latest few, until they are reclaimed.
	parsed   []parsedEntry     // Scratch.
	group    [prefetchGroup]lookup

	// A new leader with a cold cache has dozens of prefetches under way, so they have a lock of their own.
	prefetching    sync.Mutex // It comes after mu.
	spareSeekers   []*seeker
	retiredSeekers []*seeker // They may be out of date, so they are never used again.
	fetched        fetched
	commits        uint64 // Changing it needs mu too.

	fetching   atomic.Int64 // The bytes of the values that all calls of Fetch under way have read.
	maxFetched int
}

// State is how far a replica has applied its log, and what it found there.
type State struct {
	Range cell.Range
	Index uint64
	Term  uint64
	Meta  eval.Meta
}

// Open opens the store in a folder, or creates it.
func Open(o Options) (*Store, error) {
	s := &Store{options: pebbleOptions(o), staging: o.FS.PathJoin(o.Dir, "staging"), sleep: o.Sleep}
	s.options.Experimental.ValueSeparationPolicy = s.garbage.separationPolicy
	s.options.Experimental.SpanPolicyFunc = s.garbage.cutPolicy
	s.options.AddEventListener(pebble.EventListener{FlushEnd: s.noteFlush, FlushBegin: func(pebble.FlushInfo) { lowerPriority() }})
	s.scheduler = attachScheduler(s.options)
	if o.CompactionFloor > 0 {
		s.guard = &spaceGuard{fs: o.FS, dir: o.Dir, floor: o.CompactionFloor, sleep: o.Sleep}
		s.guard.attach(s.options)
	}
	s.writing = cmp.Or[Interleaver](o.Interleaver, new(goroutines))
	s.bufferSize = cmp.Or(o.BufferSize, int(s.options.MemTableSize/2))
	s.spillSize = min(s.bufferSize, s.bufferSize/4+4<<20+rand.N(24<<20))
	s.maxFetched = cmp.Or(o.FetchMemory, DefaultFetchMemory)
	s.cache = newRowCache(o.rowCacheMemory())
	s.absent = new(absences)
	s.sessions = make(retries.Sessions, 1+o.CacheSize/256/8)
	names, err := o.FS.List(o.Dir)
	if err != nil && !errors.Is(err, iofs.ErrNotExist) {
		return nil, err
	}
	if err := removeUnusedLogs(o.FS, o.Dir, names, s.options.FormatMajorVersion); err != nil {
		return nil, err
	}
	if s.db, err = pebble.Open(o.Dir, s.options); err != nil {
		return nil, classifyOpen(err)
	}
	s.batch = s.db.NewBatch(pebble.WithMaxRetainedSizeBytes(s.bufferSize / 4))
	s.filters, err = openFilters(s.db, o)
	if err == nil {
		s.retries, err = s.openRetries(o)
	}
	if err := errors.Join(err, checkBlobCount(s.metrics, names), emptyFolder(o.FS, s.staging)); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// maxGarbage is the share of the blob files that may be dead values.
const maxGarbage = 0.3

// maxBlobDepth is how many blob files may overlap before a compaction copies their values into new ones. Each flush
// adds one. The copying is slow, because Pebble keeps only five of the files open and so reads two blocks for each
// value. Level 0 fills up meanwhile, and writers are slowed. So the limit is high: a busy node reaches it in hours, and
// not in minutes. With no limit, a node that writes few large values would gather small files for ever. See journal/670.
const maxBlobDepth = 1000

// separateValues puts large values in blob files. An order is written once, and only its key is rewritten by compactions.
func separateValues(garbageLimit float64) pebble.ValueSeparationPolicy {
	return pebble.ValueSeparationPolicy{
		Enabled:               true,
		MinimumSize:           128,
		MaxBlobReferenceDepth: maxBlobDepth,
		RewriteMinimumAge:     30 * time.Second,
		TargetGarbageRatio:    garbageLimit,
	}
}

func pebbleOptions(o Options) *pebble.Options {
	fs := &orderedFS{FS: o.FS, failed: o.Failed}
	jobEnded := func(err error) {
		if err != nil && !errors.Is(err, pebble.ErrCancelledCompaction) {
			fs.jobFailed.Store(true)
			o.Failed(tree.Classify(err))
		}
	}
	options := &pebble.Options{
		FS:                          fs,
		FormatMajorVersion:          pebble.FormatValueSeparation,
		ReadOnly:                    o.ReadOnly,
		DisableWAL:                  true,
		CacheSize:                   o.CacheSize - o.rowCacheMemory() - o.filterMemory(),
		MemTableSize:                o.MemTableSize,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       10, // Which is five layers.
		L0StopWritesThreshold:       80,
		LBaseMaxBytes:               5 * max(int64(o.MemTableSize), 4<<20),
		CompactionConcurrencyRange:  func() (int, int) { return 1, max(1, runtime.GOMAXPROCS(0)/3) },
		Logger:                      pebbleLogger{o.Logger, o.Failed},
		EventListener: &pebble.EventListener{
			BackgroundError:      jobEnded,
			BlobFileRewriteEnd:   func(info pebble.BlobFileRewriteInfo) { jobEnded(info.Err) }, // It is no BackgroundError.
			BlobFileRewriteBegin: fs.noteRewrite,
			DataCorruption:       func(info pebble.DataCorruptionInfo) { o.Failed(tree.Corrupt(info.Details)) },
		},
	}
	limitOpenFiles(options, cmp.Or(o.MaxOpenFiles, defaultMaxOpenFiles)-o.openRetryFiles())
	options.Experimental.LevelMultiplier = 5
	options.TargetFileSizes = [...]int64{16 << 20, 32 << 20, 64 << 20, 64 << 20, 64 << 20, 64 << 20, 64 << 20}
	// A new key must pass a dozen filters. Only one is of the last level, which has most of the keys.
	options.Levels[0].FilterPolicy = tablefilter.Policy(32)
	options.Levels[len(options.Levels)-1].FilterPolicy = tablefilter.Policy(44)
	options.Filters = map[string]pebble.FilterPolicy{tablefilter.Format6Policy.Name(): tablefilter.Format6Policy}
	options.BlockPropertyCollectors = []func() pebble.BlockPropertyCollector{tablefilter.NewNamer}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy { return separateValues(maxGarbage) }
	options.Experimental.SpanPolicyFunc = policyFrom
	options.FlushSplitBytes = 64 << 20
	// A flushable ingest relies on the log that we have turned off.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// A snapshot falls between the keys of files that are there. Unless those may be
	// split, it lands on top of them, and compaction rewrites it several times over.
	options.Experimental.IngestSplit = func() bool { return true }
	options.EnsureDefaults()
	return options
}

const defaultMaxOpenFiles = 1000

// closingFiles is how many files each shard of Pebble's file cache may have evicted, and not yet closed.
const closingFiles = 100

// limitOpenFiles keeps the files that Pebble has open, and that nothing is reading, within a limit. Pebble's own does not
// count those that it has yet to close, which with a shard for each core could be thousands.
func limitOpenFiles(options *pebble.Options, limit int) {
	shards := min(max(limit/(10*closingFiles), 1), runtime.GOMAXPROCS(0))
	options.Experimental.FileCacheShards = shards
	options.MaxOpenFiles = max(limit-shards*closingFiles, 1) // Pebble caches 64 in any case.
}

// policyFrom gives each short-lived section files of its own, so that dropping it frees whole ones. A lookup of an
// undated ID then also asks only the filters of tables that have such IDs.
func policyFrom(start []byte) (policy pebble.SpanPolicy, end []byte, _ error) {
	switch {
	case len(start) == 0 || tree.Section(start[0]) < tree.Retries:
		return policy, []byte{byte(tree.Retries)}, nil
	case tree.Section(start[0]) < tree.Backlog:
		return policy, []byte{start[0] + 1}, nil
	}
	// Pebble sees no gain in compacting away keys whose values are elsewhere, and a backlog would stay on the disk.
	policy.ValueStoragePolicy = pebble.ValueStorageLowReadLatency
	return policy, nil, nil
}

// Close closes the store without flushing it.
func (s *Store) Close() error {
	if s.guard != nil {
		s.guard.closing.Store(true)
	}
	if s.retries != nil {
		s.retries.Files.Close()
	}
	return errors.Join(s.changed(), s.db.Close())
}

// Flush makes every update applied so far durable.
func (s *Store) Flush() error {
	if err := s.Spill(); err != nil {
		return err
	}
	return s.flushMemtable()
}

// FlushWithin is Flush for the ranges within some bounds. The others keep their buffers,
// which would take a busy node's processor to spill all at once, and again to read back.
func (s *Store) FlushWithin(bounds keyspace.Bounds) error {
	if err := s.Settle(bounds); err != nil {
		return err
	}
	return s.flushMemtable()
}

// flushMemtable makes all that Pebble has been given durable.
func (s *Store) flushMemtable() error {
	s.yield(BuffersFlushed)
	if err := s.awaitReusableMemtable(); err != nil {
		return err
	}
	ended := s.retries.BeginFlush()
	flushed, err := s.filters.Flush()
	if err != nil {
		return tree.Classify(err)
	}
	<-flushed
	ended()
	s.yield(MemtableFlushed)
	return tree.Classify(s.filters.Refresh())
}

// startFlush begins a flush, unless one is under way. A second would take a third memtable; see awaitReusableMemtable.
func (s *Store) startFlush() (err error) {
	if s.metrics().Flush.NumInProgress == 0 {
		s.rangeDeletions.Store(0)
		_, err = s.filters.Flush()
	}
	return tree.Classify(err)
}

// awaitReusableMemtable waits for the end of the flush that Pebble is running, if there is one.
//
// Pebble normally alternates between two memtables. If it is told to flush one while it is still flushing the other, it
// allocates a third. It evicts as many bytes from the block cache to make room, and later frees the memtable again, and
// each step holds up reads for tens of milliseconds. The wait costs little, because Pebble runs one flush at a time.
// No answer depends on it. See journal/671.
func (s *Store) awaitReusableMemtable() error {
	const poll = 20 * time.Millisecond // A flush of a full memtable takes most of a second.
	if s.sleep == nil {
		return nil
	}
	before := s.metrics().Flush
	if before.NumInProgress == 0 {
		return nil
	}
	for now := before; now.NumInProgress > 0 && now.Count == before.Count; now = s.metrics().Flush {
		s.sleep(poll)
	}
	// Pebble reuses a memtable only when no iterator refers to it. A prefetch, or a scan for a filter, that is under
	// way lets go of its iterator during the pause.
	err := s.changed()
	s.sleep(poll)
	return errors.Join(err, s.changed())
}

// Debt says how far flushes and compactions are behind. It is at most 0 while they
// keep up, and 1 a little before Pebble would stall, or when the buffers are Brimful.
func (s *Store) Debt() float64 {
	m, o := s.metrics(), s.options
	between := func(now, easy, hard float64) float64 { return (now - easy) / (hard - easy) }
	layers := between(float64(m.Levels[0].Sublevels)/float64(o.L0StopWritesThreshold), 0.25, 0.75)
	return max(layers, between(s.Fullness(), Pressed, Brimful))
}

// Replicas returns the state of every replica, and for each range that has
// left this node, the generation that dropped it.
func (s *Store) Replicas() (states []State, tombstones []cell.Range, err error) {
	if err := s.Spill(); err != nil {
		return nil, nil, err
	}
	for pair, err := range s.pairs(tree.Extent{Start: []byte{byte(tree.Range)}, End: []byte{byte(tree.Range + 1)}}) {
		if err != nil {
			return nil, nil, err
		}
		id := cell.RangeID(codec.NewReader(pair.key[1:]).Word())
		switch state, held, err := readState(s.db, id); {
		case err != nil:
			return nil, nil, err
		case held:
			states = append(states, state)
		default:
			tombstones = append(tombstones, state.Range)
		}
	}
	return states, tombstones, nil
}

// Whole reports whether MarkWhole has ever been called on these files.
func (s *Store) Whole() (bool, error) {
	_, found, err := tree.Get(s.db, []byte{byte(tree.Whole)})
	return found, err
}

// MarkWhole records that the store has, at one time, held every replica that
// belonged in it. That sets it apart from one that has replaced a lost disk.
func (s *Store) MarkWhole() error {
	if err := s.db.Set([]byte{byte(tree.Whole)}, nil, pebble.NoSync); err != nil {
		return tree.Classify(err)
	}
	return s.Flush()
}

func readState(r pebble.Reader, id cell.RangeID) (state State, held bool, err error) {
	described, found, err := tree.Get(r, tree.RangeKey(tree.Range, id))
	if !found {
		return state, false, err
	}
	if err := json.Unmarshal(described, &state.Range); err != nil {
		return state, false, tree.Corrupt(err)
	}
	applied, found, err := tree.Get(r, tree.RangeKey(tree.Applied, id))
	if !found {
		return state, false, err
	}
	fields := codec.NewReader(applied)
	state.Index, state.Term, state.Meta = fields.Uint(), fields.Uint(), eval.ReadMeta(fields)
	if writers := fields.Uint(); writers > 0 { // Earlier versions named the leaders that had written.
		fields.Uint()
		fields.Bytes()
	}
	return state, true, tree.Corrupt(fields.Finish())
}

func encodeApplied(state *State) []byte {
	b := eval.AppendMeta(codec.AppendUint(codec.AppendUint(nil, state.Index), state.Term), state.Meta)
	return codec.AppendUint(b, 0) // See readState.
}

func encodeRange(r cell.Range) []byte {
	b, err := json.Marshal(r)
	if err != nil {
		panic(fmt.Sprintf("store: a range is plain data: %v", err))
	}
	return b
}
