package store

import (
	"hash/maphash"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/cellstone/cellstone/internal/storage/store/retries"
)

// A lookup is a key that may turn out to be a Miss, with its replica.
type lookup struct {
	Miss
	*holding
}

var candidateLists = sync.Pool{New: func() any { return new([]Miss) }}

// Misses returns the keys for which the event loop would now have to read the tree. It also does what it can of the loop's
// lookups for the other keys, at far less cost than the loop would one key at a time.
func (s *Store) Misses(keys iter.Seq[Key]) (misses []Miss) {
	list := candidateLists.Get().(*[]Miss)
	candidates, commits := s.appendUncached((*list)[:0], keys)
	for i := range candidates {
		if m := &candidates[i]; m.isRow() && s.lacksRow(m.key, false) || m.key.isUndated() && s.lacksUndated(m.key) {
			s.absent.add(m.name, commits)
		} else {
			misses = append(misses, *m)
		}
	}
	clear(candidates)
	*list = candidates
	candidateLists.Put(list)
	return misses
}

// appendUncached appends the keys that neither the cache nor a buffer answers for. It also returns the count of commits.
func (s *Store) appendUncached(uncached []Miss, keys iter.Seq[Key]) (_ []Miss, commits uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	group := s.group[:0]
	for k := range keys {
		if h := s.holdings.at(k.Table, k.Position); h != nil {
			group = append(group, lookup{Miss{k.Request, k, k.nameIn(h)}, h})
		}
		if len(group) == prefetchGroup {
			uncached, group = s.appendUncachedOf(uncached, group), group[:0]
		}
	}
	return s.appendUncachedOf(uncached, group), s.commits
}

func (s *Store) appendUncachedOf(uncached []Miss, group []lookup) []Miss {
	defer clear(group)
	probes := make([]probe, 0, 2*prefetchGroup)
	for i := range group {
		l := &group[i]
		if l.isRow() {
			s.cache.prefetch(l.name)
		}
		for _, b := range l.buffers {
			if b != nil && l.isRow() {
				probes = append(probes, probe{b, l.name[0]})
			} else if b != nil && l.key.isUndated() {
				b.byID.prefetch(l.name[0])
			}
		}
	}
	prefetchChanges(probes)
	for i := range group {
		if s.isUncached(&group[i]) {
			uncached = append(uncached, group[i].Miss)
		}
	}
	return uncached
}

func (s *Store) isUncached(l *lookup) bool {
	switch id := l.key.ID; {
	case l.IsScan():
		return !l.key.Scan.Feed || s.feedIsInTree(l.key)
	case !id.IsZero():
		return !l.spilled.LacksDated(l.key.Position, id, s.sessions)
	case s.cache.has(l.name): // If it has a row, it does not matter who else does.
		return false
	}
	b, _ := l.buffers.find(l.name[0], l.key.Position, l.key.Key)
	return b == nil
}

// nameIn returns the name of a row or a record. Its first word is the hash by which a buffer knows that.
func (k *Key) nameIn(h *holding) counterName {
	if k.ID.IsZero() {
		return nameOf(h.life, k.Position, k.Key)
	}
	return counterName{retries.Hash(k.Position, k.ID), k.ID.Seq + h.life}
}

func (k *Key) isUndated() bool { return !k.ID.IsZero() && !k.ID.Dated() }

// absences has recent names that the filters showed the tree to lack, so that the event loop need not ask them again. A note
// holds only until the next commit. It is safe for concurrent use.
type absences [1 << 13]atomic.Uint64

func (a *absences) place(name counterName, commits uint64) (_ *atomic.Uint64, note uint64) {
	return &a[name[1]%uint64(len(a))], maphash.Comparable(seeds[0], [...]uint64{name[0], name[1], commits})
}

// add takes the count of commits from before the filters were asked.
func (a *absences) add(name counterName, commits uint64) {
	at, note := a.place(name, commits)
	at.Store(note)
}

func (a *absences) has(name counterName, commits uint64) bool {
	at, note := a.place(name, commits)
	return at.Load() == note
}
