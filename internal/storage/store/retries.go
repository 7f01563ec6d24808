package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/retries"
	"github.com/cellstone/cellstone/internal/storage/store/tree"
)

// This is where the write buffers meet package retries, which has the records that have left them.

func (s *Store) openRetries(o Options) (*retries.Keeper, error) {
	return retries.Open(retries.Config{
		DB: s.db, FS: o.FS, Dir: o.FS.PathJoin(o.Dir, "retries"),
		OpenFiles: o.openRetryFiles(), FilterMemory: o.filterMemory() / 2, BulkSize: o.BulkSize, VainSearches: &s.vainSearches,
		Writing: s.writing, Commit: s.commit, Flush: s.flushMemtable,
		HasRoom: s.guard.hasRoom, Unflushed: s.unflushed, ShortOfSpace: s.ShortOfSpace,
		FilesCounted: func() { s.yield(RetryFilesCounted) },
		RunsMerged:   func() { s.yield(OwnIDsMerged) },
	})
}

// CollectRetryFiles deletes the retry files that hold no record any longer. Tend does so too, and must not overlap with it.
func (s *Store) CollectRetryFiles(ctx context.Context) error { return s.retries.Collect(ctx) }

// MergeOwnIDs merges runs of callers' own IDs. Tend does so too. Neither that nor a collection may overlap with it.
func (s *Store) MergeOwnIDs(ctx context.Context) error { return s.retries.Merge(ctx) }

// Retry implements eval.Reader.
func (s *Store) Retry(table keyspace.TableID, p keyspace.Position, id kv.RequestID) (record []byte, _ bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := retries.Lookup{Table: table, Position: p, ID: id}
	inTree := true
	if h := s.holdings.at(table, p); h != nil {
		for _, b := range h.buffers {
			if b != nil {
				b.findRetry(&l)
			}
		}
		name := (&Key{Position: p, ID: id}).nameIn(h)
		inTree = !h.spilled.LacksDated(p, id, s.sessions) &&
			!h.spilled.StillLacks(name[0], func(spills uint64) bool { return s.absent.has(name, spills) }) &&
			!s.reuseFetched(name, &l)
	}
	if inTree {
		if err := s.seeker.findRetry(s, &l); err != nil {
			return nil, false, err
		}
	}
	record = l.Best()
	return record, record != nil, nil
}

// reuseFetched reports whether a prefetch has made the search. One in the packs of a hot tag takes as long as evaluating
// dozens of requests, and after a stall most requests are repeats.
func (s *Store) reuseFetched(name counterName, l *retries.Lookup) bool {
	ahead, _ := s.takeFetched(name)
	return ahead.records != nil && l.Reuse(ahead.records)
}

func (k *seeker) findRetry(s *Store, l *retries.Lookup) error {
	return s.retries.Find(l, &k.finder, s.filters, func(key []byte) ([]byte, bool, error) { return k.get(s, key) })
}

// retryPairs is pairs for an extent of the records of undated IDs.
func (s *Store) retryPairs(e tree.Extent) iter.Seq2[pair, error] {
	return pairsOf(func(visit func(key, value []byte) bool) error {
		snapshot, unpin := s.retries.Snapshot()
		defer unpin()
		return errors.Join(s.retries.Walk(snapshot, e, visit), snapshot.Close())
	})
}

// writeRetries clears the slots that some buffers have cleared, and then writes their records.
func (s *Store) writeRetries(batch *pebble.Batch, all []frozen, size int) error {
	spills := make([]retries.Spill, len(all))
	for i, f := range all {
		for slot, at := range f.clearedAt {
			if at == 0 {
				continue
			}
			for _, e := range retries.SlotExtents(slot, f.bounds) {
				s.deleteExtent(batch, e)
			}
		}
		spills[i] = retries.Spill{Bounds: f.bounds, Index: f.state.Index}
		dated, undated := f.placesOfRetries()
		for slot, places := range dated {
			spills[i].Dated[slot] = f.retriesAt(places)
		}
		for slot, places := range undated {
			spills[i].Undated[slot] = f.retriesAt(places)
		}
	}
	return s.retries.Write(batch, spills, size)
}

// placesOfRetries returns the records that each slot keeps, sorted. Undated ones are in order of key.
// Those of one ID stay in the order of their entries.
func (b *buffer) placesOfRetries() (dated [eval.Slots][]place, undated [eval.AllSlots][]place) {
	for i, it := range b.retries.all() {
		if !b.keeps(i) {
			continue
		}
		id := b.retryOf(*it).ID
		places, rank := &undated[b.slotOf(*it)], uint32(id.Session>>32)
		if id.Dated() {
			// In order of birth, each of a hot tag's packs covers a moment, and a lookup reads few. The rank wraps
			// around every three days, which only widens a pack.
			places, rank = &dated[b.slotOf(*it)], uint32(id.Born>>6)
		}
		if *places == nil {
			*places = make([]place, 0, b.retries.length-i)
		}
		*places = append(*places, place{it.position, uint32(i), rank})
	}
	byRank := func(p, q place) int {
		return cmp.Compare(uint64(p.rank)<<32|uint64(p.index), uint64(q.rank)<<32|uint64(q.index))
	}
	byKey := func(p, q place) int {
		if p.rank != q.rank {
			return cmp.Compare(p.rank, q.rank)
		}
		var first, second [32]byte
		idAt := func(at place, into []byte) []byte {
			return kv.AppendRequestID(into, b.retryOf(*b.retries.at(int(at.index))).ID)
		}
		return cmp.Or(bytes.Compare(idAt(p, first[:0]), idAt(q, second[:0])), cmp.Compare(p.index, q.index))
	}
	for slot := range dated {
		dated[slot] = sortPlaces(dated[slot], byRank)
	}
	for slot := range undated {
		undated[slot] = sortPlaces(undated[slot], byKey)
	}
	return dated, undated
}

func (b *buffer) retriesAt(places []place) retries.Sorted {
	return retries.Sorted{Count: len(places), All: func(yield func(eval.Retry) bool) {
		b.inOrder(&b.retries, places)(func(it item) bool { return yield(b.retryOf(it)) })
	}}
}

func (b *buffer) allRetries(yield func(eval.Retry) bool) {
	for _, it := range b.retries.all() {
		if !yield(b.retryOf(*it)) {
			return
		}
	}
}
