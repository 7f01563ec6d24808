package store

import (
	"errors"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/retries"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// A Key names a row, a retry record, or the page of a scan.
type Key struct {
	Table    keyspace.TableID
	Position keyspace.Position
	Key      []byte
	ID       kv.RequestID // If it is not zero, this is the record of that ID.
	Scan     *kv.Op

	Request int // The caller's own number for whatever needs the row.
}

// A Miss is a Key that only the tree can answer for.
type Miss struct {
	Request int // That of its Key.

	key    Key
	name   counterName
	spills uint64 // Of its replica, before anything was read.
}

// IsScan reports whether the miss is a whole page.
func (m *Miss) IsScan() bool { return m.key.Scan != nil }

func (m *Miss) isRow() bool { return !m.IsScan() && m.key.ID.IsZero() }

// fetched holds what the tree said about retry records, and about rows that are too large for the cache, or
// absent, from a Fetch until the Retry or the Row that it was made for.
type fetched struct {
	rows map[counterName]fetchedRow
	size int
}

type fetchedRow struct {
	eval.Row
	found    bool
	filtered bool            // The filters showed that it is absent, so Pebble was not searched.
	records  *retries.Lookup // In place of a row, what the tree has of a repeated ID.
}

// lookupOverhead is about the size of a retries.Lookup.
const lookupOverhead = 256

// size returns the bytes that were read.
func (r *fetchedRow) size() int {
	if r.records != nil {
		return r.records.Size() + lookupOverhead
	}
	return len(r.Value)
}

// DefaultFetchMemory bounds the rows that wait in fetched, and separately the values that fetches under way have read.
const DefaultFetchMemory = 16 << 20

// warm reads a page, whose blocks stay in Pebble's cache or the kernel's.
func (k *seeker) warm(s *Store, key Key) {
	if key.Scan.Feed {
		k.warmFeed(s, key)
	} else {
		eval.RehearseScan(treeRows{s}, key.Table, key.Position, key.Scan)
	}
}

// recordsOf returns what the tree has of an ID, or else notes its absence. If the read fails, either a file has gone
// meanwhile, or the real read will fail too.
func (k *seeker) recordsOf(s *Store, m *Miss) *retries.Lookup {
	l := retries.Lookup{Table: m.key.Table, Position: m.key.Position, ID: m.key.ID}
	if k.findRetry(s, &l) != nil {
		return nil
	}
	if l.Best() == nil {
		s.absent.add(m.name, m.spills)
		return nil
	}
	return new(l)
}

// Fetch reads rows ahead of need, on any goroutine, so that the one which runs
// commands need not wait for the disk. It changes no answer.
//
// It stops once all the fetches under way hold FetchMemory, because no limit on requests has applied yet. The other rows
// are read when they are needed, if their requests are admitted.
func (s *Store) Fetch(misses []Miss) (err error) {
	err = tree.Classify(s.filters.Repair())
	own, commits := s.borrowSeeker()
	s.yield(PrefetchBegun)
	rows := make([]fetchedRow, len(misses))
	var held int64
	defer func() { s.fetching.Add(-held) }()
	for i := 0; i < len(misses) && err == nil; i++ {
		if s.fetching.Load() >= int64(s.maxFetched) {
			misses = misses[:i]
			break
		}
		switch m := &misses[i]; {
		case m.IsScan():
			own.warm(s, m.key)
		case !m.isRow():
			rows[i].records = own.recordsOf(s, m)
		case s.lacksRow(m.key, true): // The seeker has been borrowed, so the filters have every key of so many commits.
			rows[i].filtered = true
		default:
			rows[i].Row, rows[i].found, err = own.row(s, m.key)
		}
		size := int64(rows[i].size())
		held += size
		s.fetching.Add(size)
	}
	s.yield(PrefetchRead)
	if err != nil {
		return errors.Join(err, closeSeekers(own))
	}

	s.prefetching.Lock()
	for i := 0; i < len(misses) && s.commits == commits; i++ {
		if rows[i].records != nil {
			s.fetched.put(misses[i].name, rows[i], s.maxFetched)
		}
		if !misses[i].isRow() {
			continue
		}
		if !rows[i].found && !rows[i].filtered {
			s.vainSearches.Add(1)
		}
		if !s.cache.note(misses[i].name, rows[i].Row, rows[i].found) {
			s.fetched.put(misses[i].name, rows[i], s.maxFetched)
		}
	}
	kept := s.keepSeeker(own, commits)
	s.prefetching.Unlock()
	if kept {
		return nil
	}
	return closeSeekers(own)
}

// keepSeeker takes back a borrowed seeker, and reports whether there was room for it. The caller has s.prefetching.
//
// A seeker that cannot be reused is retired, and the next write to Pebble or call of Tend closes it. Closing the last
// iterator over the inputs of a compaction evicts those files from the block cache, which can take over 100 ms, and
// requests wait for their prefetch. See journal/671.
func (s *Store) keepSeeker(k *seeker, commits uint64) bool {
	switch {
	case s.commits == commits && len(s.spareSeekers) < maxSpareSeekers:
		s.spareSeekers = append(s.spareSeekers, k)
	case len(s.retiredSeekers) < maxRetiredSeekers:
		s.retiredSeekers = append(s.retiredSeekers, k)
	default:
		return false
	}
	return true
}

// maxRetiredSeekers bounds the memory of those that wait to be closed. A busy node may use dozens at once.
const maxRetiredSeekers = 64

// maxSpareSeekers bounds those that are kept between fetches. A new one must open a
// file in every layer of the tree, which costs far more than finding a row.
const maxSpareSeekers = 16

// borrowSeeker returns one that sees all of so many commits.
func (s *Store) borrowSeeker() (k *seeker, commits uint64) {
	s.prefetching.Lock()
	defer s.prefetching.Unlock()
	if last := len(s.spareSeekers) - 1; last >= 0 {
		k, s.spareSeekers = s.spareSeekers[last], s.spareSeekers[:last]
		return k, s.commits
	}
	return new(seeker), s.commits
}

// takeSeekers returns every seeker that the store keeps, and leaves it none. The caller has s.mu and
// s.prefetching. It must release them before it closes the seekers, because closing the last iterator over a memtable
// frees that memory, which takes milliseconds.
func (s *Store) takeSeekers() []*seeker {
	taken := append(s.spareSeekers, new(s.seeker))
	taken = append(taken, s.retiredSeekers...)
	s.spareSeekers = nil
	s.retiredSeekers = nil
	s.seeker = seeker{}
	return taken
}

func closeSeekers(seekers ...*seeker) error {
	var err error
	for _, k := range seekers {
		err = errors.Join(err, k.close())
	}
	return tree.Classify(err)
}

func (f *fetched) put(name counterName, row fetchedRow, limit int) {
	if f.rows == nil || f.size > limit {
		*f = fetched{rows: map[counterName]fetchedRow{}} // Those left were for requests that never ran.
	}
	f.rows[name], f.size = row, f.size+row.size()+rowOverhead
}

// takeFetched returns what a prefetch has read, and forgets it.
func (s *Store) takeFetched(name counterName) (fetchedRow, bool) {
	s.prefetching.Lock()
	defer s.prefetching.Unlock()
	return s.fetched.take(name)
}

func (f *fetched) take(name counterName) (fetchedRow, bool) {
	row, ok := f.rows[name]
	if ok {
		delete(f.rows, name)
		f.size -= row.size() + rowOverhead
	}
	return row, ok
}

// changed forgets all that was read from the tree before a write to it, other
// than what is in the cache.
func (s *Store) changed() error {
	s.mu.Lock()
	s.prefetching.Lock()
	s.commits++
	s.fetched = fetched{}
	stale := s.takeSeekers()
	s.prefetching.Unlock()
	s.mu.Unlock()
	return closeSeekers(stale...)
}
