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
		switch m := &candidates[i]; {
		case m.isRow() && s.lacksRow(m.key, false):
			s.absent.add(m.name, commits)
		case m.key.isUndated() && s.lacksUndated(m.key):
			s.absent.add(m.name, m.spills)
		default:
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
			group = append(group, lookup{Miss{k.Request, k, k.nameIn(h), h.spilled.Spills()}, h})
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

// absences has recent names that the tree was shown to lack, so that the event loop need not look again. Each note is for a
// count from before the look: of the store's commits for a row, and of its replica's spills for a record. It is safe for
// concurrent use.
type absences [1 << 11]absenceSet

// An absenceSet fills one line of the processor's cache. A new note replaces its oldest, so that those of requests in flight stay.
type absenceSet struct {
	added atomic.Uint64
	notes [7]atomic.Uint64
}

func (a *absences) place(name counterName, count uint64) (_ *absenceSet, note uint64) {
	return &a[name[0]%uint64(len(a))], maphash.Comparable(seeds[0], [...]uint64{name[0], name[1], count})
}

func (a *absences) add(name counterName, count uint64) {
	set, note := a.place(name, count)
	set.notes[set.added.Add(1)%uint64(len(set.notes))].Store(note)
}

func (a *absences) has(name counterName, count uint64) bool {
	set, note := a.place(name, count)
	for i := range set.notes {
		if set.notes[i].Load() == note {
			return true
		}
	}
	return false
}
