package store

import (
	"cmp"
	"hash/maphash"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// records is what memory knows of the retry records in the tree. The ID of a request
// that was refused comes back within seconds, and under overload thousands do.
type records struct {
	recent []spilledIDs // The latest few spills. It is never changed in place.
	newest kv.Timestamp // No other has an ID born later.
}

type spilledIDs struct {
	filter filter
	newest kv.Timestamp
}

const recentSpills = 32

// An ID is asked about in many spills, and a wrong yes can cost a millisecond on a hot
// tag. So it goes in two words of the filter.
func bothHashes(p keyspace.Position, id kv.RequestID) (uint64, uint64) {
	hash := hashOfID(p, id)
	return hash, maphash.Comparable(seeds[1], hash)
}

func (r records) with(b *buffer) records {
	if b.retries.length == 0 {
		return r
	}
	ids := spilledIDs{filter: make(filter, 1+2*b.retries.length/keysPerWord)}
	for _, retry := range b.retries.all() {
		if !retry.ID.Dated() {
			continue
		}
		one, other := bothHashes(retry.Position, retry.ID)
		ids.filter.add(one)
		ids.filter.add(other)
		ids.newest = max(ids.newest, retry.ID.Born)
	}
	if len(r.recent) == recentSpills {
		r.newest, r.recent = max(r.newest, r.recent[0].newest), r.recent[1:]
	}
	r.recent = append(slices.Clip(r.recent), ids)
	return r
}

// lack reports whether the tree surely has no record of a dated ID.
func (r records) lack(p keyspace.Position, id kv.RequestID) bool {
	one, other := bothHashes(p, id)
	mayHave := func(ids spilledIDs) bool {
		return id.Born <= ids.newest && !ids.filter.lacks(one) && !ids.filter.lacks(other)
	}
	return id.Born > r.newest && !slices.ContainsFunc(r.recent, mayHave)
}

// hashOfUndated returns the hash by which a replica's filter knows an undated ID. It is the hash of the ID's key in
// Pebble, as a row's is.
func hashOfUndated(p keyspace.Position, id kv.RequestID) uint64 {
	var scratch [32]byte
	return hashOf(p, kv.AppendRequestID(scratch[:0], id))
}

// lacksRecord reports whether Pebble surely has no record of an ID. The caller has s.mu.
func (h *holding) lacksRecord(p keyspace.Position, id kv.RequestID) bool {
	if id.Dated() {
		return h.records.lack(p, id)
	}
	return h.lacks(hashOfUndated(p, id))
}

// Retry implements eval.Reader.
func (s *Store) Retry(table keyspace.TableID, p keyspace.Position, id kv.RequestID) ([]byte, bool, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var best []byte
	var cleared [eval.AllSlots]bool
	h := s.holdings.at(table, p)
	if h != nil {
		for _, b := range h.buffers {
			if b == nil {
				continue
			}
			best = eval.BetterRecord(best, b.findRetry(p, id, cleared))
			for slot, at := range b.clearedAt {
				cleared[slot] = cleared[slot] || at > 0
			}
		}
		if best != nil && id.Dated() || h.lacksRecord(p, id) {
			return best, best != nil, nil
		}
	}
	if id.Dated() {
		return s.datedRetry(table, p, id, cleared)
	}
	stored, err := s.undatedRetry(h, table, p, id, cleared)
	best = eval.BetterRecord(best, stored)
	return best, best != nil && err == nil, err
}

// datedRetry looks in Pebble. A dated ID is used only once, so any of its records will do.
func (s *Store) datedRetry(table keyspace.TableID, p keyspace.Position, id kv.RequestID, cleared [eval.AllSlots]bool) ([]byte, bool, error) {
	for slot := range eval.Slots {
		if cleared[slot] {
			continue
		}
		if record, found, err := s.packedRetry(slot, table, p, id); found || err != nil {
			return record, found, err
		}
	}
	return nil, false, nil
}

// undatedRetry returns the best record that Pebble has, or nil. The holding may be nil.
func (s *Store) undatedRetry(h *holding, table keyspace.TableID, p keyspace.Position, id kv.RequestID, cleared [eval.AllSlots]bool) (best []byte, _ error) {
	var file *filterFile
	if h != nil {
		file = h.fileToAsk(hashOfUndated(p, id))
	}
	key := kv.AppendRequestID(nil, id)
	searched := false
	for slot := range eval.AllSlots {
		if cleared[slot] || file != nil && file.lacks(retryKey(nil, slot, table, p, id)) {
			continue
		}
		searched = true
		record, _, err := s.seeker.get(s.db, retrySection(slot), table, p, key)
		if err != nil {
			return nil, err
		}
		best = eval.BetterRecord(best, record)
	}
	if h != nil && searched {
		h.wasted.Add(1)
	}
	return best, nil
}

func (s *Store) writeRetries(batch *pebble.Batch, bounds keyspace.Bounds, b *buffer) {
	for slot, at := range b.clearedAt {
		if at == 0 {
			continue
		}
		s.deleteExtent(batch, extentOf(retrySection(slot), bounds))
		if slot < eval.Slots {
			s.deleteExtent(batch, extentOf(packSection(slot), bounds))
		}
	}
	places := make([]place, 0, b.retries.length)
	for i, retry := range b.retries.all() {
		if b.keeps(i) {
			places = append(places, place{retry.Position, i})
		}
	}
	// In order of birth, each of a hot tag's packs covers a moment, and a lookup reads few.
	sortPlaces(places, func(i, j int) int {
		return cmp.Or(cmp.Compare(b.retries.at(i).ID.Born, b.retries.at(j).ID.Born), i-j)
	})
	var dated [eval.Slots][]*eval.Retry
	for _, p := range places {
		if retry := b.retries.at(p.index); retry.ID.Dated() {
			dated[retry.slot] = append(dated[retry.slot], &retry.Retry)
		} else {
			s.key = retryKey(s.key[:0], retry.slot, bounds.Table, retry.Position, retry.ID)
			batch.Set(s.key, retry.Record, nil)
		}
	}
	for slot, records := range dated {
		s.writePacks(batch, slot, bounds.Table, records)
	}
}
