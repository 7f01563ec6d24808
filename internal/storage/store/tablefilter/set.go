// Package tablefilter shows that Pebble lacks a key, for a fiftieth of what it costs to ask Pebble. Every new order must
// be shown to be new.
//
// Pebble writes a Bloom filter into each table. A Set keeps those in memory, as far as they fit, and reads single lines of
// the rest. So nothing is ever built from the keys a second time: filters survive a restart, arrive with a snapshot, and
// know nothing of ranges. See journal/3401.
package tablefilter

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

// Config is what a Set is made from.
type Config struct {
	DB     *pebble.DB
	FS     vfs.FS
	Dir    string
	Memory int64

	// Failed is told, on any goroutine, of a filter that cannot be read or is damaged.
	Failed func(error)

	// Priority says how much the filter of a table with these bounds is wanted in memory. It depends only on their
	// first bytes. If it is zero, the Set keeps no filter, and says that any key within them may be there.
	Priority func(smallest, largest []byte) int
}

// A Set has a filter for every key in a database. It is safe for concurrent use.
//
// It knows the tables that Pebble had at one moment, and the keys that were in memtables then or have been committed
// since. A compaction adds no key, so an old list of tables gives right answers. Its owner must call Add after each
// commit and Refresh after each ingestion, and until then must not rely on answers about those keys.
type Set struct {
	config   Config
	filtered Sections // Those that have a priority.

	outdated atomic.Bool // A table that was asked about has been deleted.
	byName   atomic.Pointer[map[tableName]*file]

	listing sync.Mutex // It comes before mu.
	files   map[string]*file

	mu        sync.Mutex
	runs      [][]table // In each, the tables are in order and do not overlap. It is never changed in place.
	unflushed []*unflushed
	sections  atomic.Uint64 // Those that any of them may have. It is read without the lock.
}

// Sections is a set of the first bytes of keys.
type Sections uint64

// SectionOf returns the set of one first byte.
func SectionOf(first byte) Sections { return 1 << min(first, 63) }

type table struct {
	smallest, largest []byte
	*file
}

// unflushed is a filter of keys that were committed to a memtable.
type unflushed struct {
	Bloom
	sections   Sections
	keys, room int
	flushed    <-chan struct{} // Closed once tables have them all. It is nil until such a flush has begun.
}

// New returns the Set of a database whose memtable is empty. No filter is in memory until Load.
func New(config Config) (*Set, error) {
	s := &Set{config: config}
	for first := range byte(63) {
		if key := []byte{first}; config.Priority(key, key) > 0 {
			s.filtered |= SectionOf(first)
		}
	}
	return s, s.publish()
}

// Lacks reports whether Pebble surely lacks a key. If mayRead is set, it reads a line of each filter that is not in memory.
func (s *Set) Lacks(key []byte, mayRead bool) bool {
	section := SectionOf(key[0])
	if s.filtered&section == 0 {
		return false
	}
	if Sections(s.sections.Load())&section == 0 {
		return true
	}
	hash := Hash(key)
	s.mu.Lock()
	runs, unflushed := s.runs, slices.ContainsFunc(s.unflushed, func(u *unflushed) bool { return u.sections&section != 0 && !u.Lacks(hash) })
	s.mu.Unlock()
	if unflushed {
		return false
	}

	inMemory, others := make([]Bloom, 0, 32), make([]*file, 0, 8)
	for _, run := range runs {
		i := sort.Search(len(run), func(i int) bool { return bytes.Compare(run[i].largest, key) >= 0 })
		if i == len(run) || bytes.Compare(run[i].smallest, key) > 0 {
			continue
		}
		if resident := run[i].resident.Load(); resident != nil && !run[i].place.Load().format6 {
			resident.Prefetch(hash)
			inMemory = append(inMemory, *resident)
		} else {
			others = append(others, run[i].file)
		}
	}
	return !slices.ContainsFunc(inMemory, func(f Bloom) bool { return !f.Lacks(hash) }) &&
		!slices.ContainsFunc(others, func(f *file) bool { return !f.lacks(key, hash, mayRead) })
}

// Add takes the hashes of keys that have been committed, and their sections.
func (s *Set) Add(hashes []uint64, sections Sections) {
	const atOnce, keysPerLine = 1024, 24 // Readers wait for so many.
	for some := range slices.Chunk(hashes, atOnce) {
		s.mu.Lock()
		if n := len(s.unflushed); n == 0 || s.unflushed[n-1].room < len(some) {
			room := max(atOnce, len(hashes), s.unflushedKeys())
			s.unflushed = append(s.unflushed, &unflushed{Bloom: NewBloom(room, keysPerLine), room: room})
		}
		last := s.unflushed[len(s.unflushed)-1]
		for _, hash := range some {
			last.Add(hash)
		}
		last.keys, last.room = last.keys+len(some), last.room-len(some)
		last.sections |= sections
		s.sections.Or(uint64(sections))
		s.mu.Unlock()
	}
}

// Unflushed returns how many keys the Set holds until its next Flush. It is not told of Pebble's own flushes.
func (s *Set) Unflushed() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unflushedKeys()
}

func (s *Set) unflushedKeys() (keys int) {
	for _, u := range s.unflushed {
		if u.flushed == nil {
			keys += u.keys
		}
	}
	return keys
}

// Flush is Pebble's AsyncFlush. A Refresh after its end forgets the keys that were added before it.
func (s *Set) Flush() (<-chan struct{}, error) {
	s.mu.Lock()
	covered := slices.Clone(s.unflushed)
	for _, u := range covered {
		u.room = 0
	}
	s.mu.Unlock()
	flushed, err := s.config.DB.AsyncFlush()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, u := range covered {
		if u.flushed == nil {
			u.flushed = flushed
		}
	}
	return flushed, err
}

// Refresh takes in the tables that Pebble has now. It loads only a few filters, of the newest tables, so it is quick.
func (s *Set) Refresh() error {
	const mostFiles = 8
	tables, err := s.list()
	room, files := s.config.Memory/8, 0
	for _, t := range tables {
		if files < mostFiles && t.place.Load() == nil {
			files++
			if at := t.locate(); at != nil && int64(at.Length) <= room {
				room -= int64(at.Length)
				t.load(at)
			}
		}
	}
	if err != nil {
		return err
	}
	return s.publish()
}

// Repair takes in Pebble's tables if a compaction has deleted one whose filter was needed from the disk. Until then, every
// key of that table's span may be there. Otherwise it costs nothing.
func (s *Set) Repair() error {
	if s.outdated.Load() && s.outdated.Swap(false) {
		return s.publish()
	}
	return nil
}

// Load is Refresh, but gives the memory to the filters that are wanted most, and among equals to those of the upper levels,
// which are asked about more keys for their size. The first call reads as many bytes as the memory holds.
// So many bytes of the memory are lent to others for now.
func (s *Set) Load(ctx context.Context, lent int64) error {
	tables, err := s.list()
	if err != nil {
		return err
	}
	priority := func(t table) int { return s.config.Priority(t.smallest, t.largest) }
	slices.SortStableFunc(tables, func(a, b table) int { return priority(b) - priority(a) })
	inParallel(ctx, slices.DeleteFunc(slices.Clone(tables), func(t table) bool { return t.place.Load() != nil }), func(t table) { t.locate() })

	var wanted []table
	room, seen := s.config.Memory-lent, map[*file]bool{} // Tables that Pebble has split share a file.
	for _, t := range tables {
		at := t.place.Load()
		if at == nil || seen[t.file] {
			continue
		}
		size := int64(at.Length)
		if size > room {
			t.resident.Store(nil)
		} else if room -= size; t.resident.Load() == nil {
			wanted = append(wanted, t)
		}
		seen[t.file] = true
	}
	inParallel(ctx, wanted, func(t table) { t.load(t.place.Load()) })
	return s.publish()
}

// inParallel keeps a cold disk busy.
func inParallel(ctx context.Context, tables []table, work func(table)) {
	var group errgroup.Group
	group.SetLimit(4)
	for i := 0; i < len(tables) && ctx.Err() == nil; i++ {
		group.Go(func() error {
			work(tables[i])
			return nil
		})
	}
	group.Wait()
}

// Memory returns the bytes of the tables' filters that are in memory.
func (s *Set) Memory() (size int64) {
	s.listing.Lock()
	defer s.listing.Unlock()
	for _, f := range s.files {
		if resident := f.resident.Load(); resident != nil {
			size += int64(len(*resident))
		}
	}
	return size
}

// list returns the tables that may be asked about, from the top level down.
func (s *Set) list() ([]table, error) {
	s.listing.Lock()
	defer s.listing.Unlock()
	return s.listLocked()
}

func (s *Set) listLocked() (tables []table, err error) {
	levels, err := s.config.DB.SSTables()
	files := map[string]*file{}
	for _, level := range levels {
		for i := range level {
			t := table{smallest: level[i].Smallest.UserKey, largest: level[i].Largest.UserKey}
			if s.config.Priority(t.smallest, t.largest) == 0 {
				continue
			}
			name := level[i].BackingSSTNum.String()
			if t.file = cmp.Or(files[name], s.files[name]); t.file == nil {
				t.file = &file{set: s, path: s.config.FS.PathJoin(s.config.Dir, name+".sst")}
			}
			files[name] = t.file
			tables = append(tables, t)
		}
	}
	s.files = files
	return tables, err
}

// publish has Lacks use the tables that Pebble has now.
func (s *Set) publish() error {
	s.listing.Lock()
	defer s.listing.Unlock()
	// Only a flush that has ended before the tables are listed is sure to be in them.
	flushed := map[*unflushed]bool{}
	s.mu.Lock()
	for _, u := range s.unflushed {
		select {
		case <-u.flushed:
			flushed[u] = true
		default:
		}
	}
	s.mu.Unlock()
	tables, err := s.listLocked()
	if err != nil {
		return err
	}
	byName, sections := map[tableName]*file{}, Sections(0)
	for _, t := range tables {
		sections |= SectionOf(t.largest[0])<<1 - SectionOf(t.smallest[0])
		if at := t.place.Load(); at != nil && at.table != (tableName{}) {
			byName[at.table] = t.file
		}
	}
	s.byName.Store(&byName)
	runs := intoRuns(tables)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.runs = runs
	s.unflushed = slices.DeleteFunc(s.unflushed, func(u *unflushed) bool { return flushed[u] })
	for _, u := range s.unflushed {
		sections |= u.sections
	}
	s.sections.Store(uint64(sections))
	return nil
}

// intoRuns arranges tables in as few sorted runs as they allow.
func intoRuns(tables []table) (runs [][]table) {
	slices.SortFunc(tables, func(a, b table) int { return bytes.Compare(a.smallest, b.smallest) })
	for _, t := range tables {
		i := slices.IndexFunc(runs, func(run []table) bool { return bytes.Compare(run[len(run)-1].largest, t.smallest) < 0 })
		if i < 0 {
			i, runs = len(runs), append(runs, nil)
		}
		runs[i] = append(runs[i], t)
	}
	return runs
}
