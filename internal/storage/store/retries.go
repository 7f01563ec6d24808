package store

import (
	"cmp"
	"hash/maphash"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/tablefilter"
)

// records is what memory knows of the retry records in the tree. The ID of a request
// that was refused comes back within seconds, and under overload thousands do.
type records struct {
	recent []spilledIDs // The latest few spills. It is never changed in place.
	newest kv.Timestamp // No other has an ID born later.
	found  kv.Timestamp // No ID born later was there when the holding was made.
}

// sessions has the latest birth among the IDs of each session that the store has spilled. Sessions whose hashes
// collide share a place. It shows that an ID is new even if its client's clock is minutes behind all the others.
type sessions []atomic.Int64

func (ss sessions) of(id kv.RequestID) *atomic.Int64 {
	return &ss[maphash.Comparable(seeds[0], id.Session)>>32*uint64(len(ss))>>32]
}

func (ss sessions) lack(id kv.RequestID) bool { return int64(id.Born) > ss.of(id).Load() }

// add needs the store's writing.
func (ss sessions) add(id kv.RequestID) {
	if latest := ss.of(id); int64(id.Born) > latest.Load() {
		latest.Store(int64(id.Born))
	}
}

type spilledIDs struct {
	filter tablefilter.Bloom
	newest kv.Timestamp
}

const recentSpills = 32

// idsPerLine is low because an ID is asked about in many spills, and a wrong yes can cost a millisecond on a hot tag.
const idsPerLine = 16

func (r records) with(b *buffer, ss sessions) records {
	if b.retries.length == 0 {
		return r
	}
	ids := spilledIDs{filter: tablefilter.NewBloom(b.retries.length, idsPerLine)}
	for _, it := range b.retries.all() {
		retry := b.retryOf(*it)
		if !retry.ID.Dated() {
			continue
		}
		ids.filter.Add(hashOfID(retry.Position, retry.ID))
		ss.add(retry.ID)
		ids.newest = max(ids.newest, retry.ID.Born)
	}
	if len(r.recent) == recentSpills {
		r.newest, r.recent = max(r.newest, r.recent[0].newest), r.recent[1:]
	}
	r.recent = append(slices.Clip(r.recent), ids)
	return r
}

// lack reports whether the tree surely has no record of a dated ID.
func (r records) lack(p keyspace.Position, id kv.RequestID, ss sessions) bool {
	if id.Born > r.found && ss.lack(id) {
		return true
	}
	hash := hashOfID(p, id)
	mayHave := func(ids spilledIDs) bool {
		return id.Born <= ids.newest && !ids.filter.Lacks(hash)
	}
	return id.Born > r.newest && !slices.ContainsFunc(r.recent, mayHave)
}

// Retry implements eval.Reader.
func (s *Store) Retry(table keyspace.TableID, p keyspace.Position, id kv.RequestID) ([]byte, bool, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
<<<<<<< HEAD
	var best []byte
	var cleared [eval.AllSlots]bool
	h := s.holdings.at(table, p)
||||||| 413acc76 (Return to the tree of 8ccf7e51)
	var cleared [eval.Slots]bool
	h := s.holdings.at(table, p)
=======
	var cleared [eval.Slots]bool
	h, sought := s.holdings.at(table, p), Key{Table: table, Position: p, ID: id}
>>>>>>> parent of 413acc76 (Return to the tree of 8ccf7e51)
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
<<<<<<< HEAD
		if best != nil && id.Dated() || h.lacksRecord(p, id) {
			return best, best != nil, nil
||||||| 413acc76 (Return to the tree of 8ccf7e51)
		if h.lacksRecord(p, id) {
			return nil, false, nil
=======
		if id.Dated() && h.records.lack(p, id, s.sessions) || s.absent.has(sought.nameIn(h), s.commits) {
			return nil, false, nil
>>>>>>> parent of 413acc76 (Return to the tree of 8ccf7e51)
		}
	}
<<<<<<< HEAD
	if id.Dated() {
		return s.datedRetry(table, p, id, cleared)
||||||| 413acc76 (Return to the tree of 8ccf7e51)
	var file *filterFile
	if h != nil && !id.Dated() {
		file = h.fileToAsk(hashOfUndated(p, id))
=======
	return s.seeker.retry(s, sought, cleared)
}

// retry looks for an ID's record in the tree, in the slots that have not been cleared.
func (k *seeker) retry(s *Store, sought Key, cleared [eval.Slots]bool) (record []byte, found bool, err error) {
	if !sought.ID.Dated() {
		return k.undatedRetry(s, sought, cleared, 0)
>>>>>>> parent of 413acc76 (Return to the tree of 8ccf7e51)
	}
<<<<<<< HEAD
	stored, err := s.undatedRetry(h, table, p, id, cleared)
	best = eval.BetterRecord(best, stored)
	return best, best != nil && err == nil, err
}

// datedRetry looks in Pebble. A dated ID is used only once, so any of its records will do.
func (s *Store) datedRetry(table keyspace.TableID, p keyspace.Position, id kv.RequestID, cleared [eval.AllSlots]bool) ([]byte, bool, error) {
	for slot := range eval.Slots {
||||||| 413acc76 (Return to the tree of 8ccf7e51)
	searched := false
	for slot := range eval.Slots {
		if cleared[slot] || file != nil && file.lacks(retryKey(nil, slot, table, p, id)) {
=======
	for slot := 0; slot < eval.Slots && !found && err == nil; slot++ {
>>>>>>> parent of 413acc76 (Return to the tree of 8ccf7e51)
		if cleared[slot] {
			continue
		}
<<<<<<< HEAD
		if record, found, err := s.packedRetry(slot, table, p, id); found || err != nil {
			return record, found, err
||||||| 413acc76 (Return to the tree of 8ccf7e51)
		searched = true
		if record, found, err := s.storedRetry(slot, table, p, id); found || err != nil {
			return record, found, err
=======
		if record, found, err = k.packedRetry(s, slot, sought.Table, sought.Position, sought.ID); !found {
			s.vainSearches.Add(1)
>>>>>>> parent of 413acc76 (Return to the tree of 8ccf7e51)
		}
	}
<<<<<<< HEAD
	return nil, false, nil
||||||| 413acc76 (Return to the tree of 8ccf7e51)
	if h != nil && !id.Dated() && searched {
		h.wasted.Add(1)
	}
	return nil, false, nil
=======
	return record, found, err
>>>>>>> parent of 413acc76 (Return to the tree of 8ccf7e51)
}

<<<<<<< HEAD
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
||||||| 413acc76 (Return to the tree of 8ccf7e51)
func (s *Store) storedRetry(slot int, table keyspace.TableID, p keyspace.Position, id kv.RequestID) ([]byte, bool, error) {
	if id.Dated() {
		return s.packedRetry(slot, table, p, id)
	}
	return s.seeker.get(s.db, retrySection(slot), table, p, kv.AppendRequestID(nil, id))
}

func (s *Store) writeRetries(batch *pebble.Batch, bounds keyspace.Bounds, b *buffer) {
=======
func (s *Store) writeRetries(batch *pebble.Batch, bounds keyspace.Bounds, b *buffer) error {
>>>>>>> parent of 413acc76 (Return to the tree of 8ccf7e51)
	for slot, at := range b.clearedAt {
<<<<<<< HEAD
		if at == 0 {
			continue
		}
		s.deleteExtent(batch, extentOf(retrySection(slot), bounds))
		if slot < eval.Slots {
			s.deleteExtent(batch, extentOf(packSection(slot), bounds))
||||||| 413acc76 (Return to the tree of 8ccf7e51)
		for _, sec := range [...]section{retrySection(slot), packSection(slot)} {
			if e := extentOf(sec, bounds); at > 0 {
				s.deleteExtent(batch, e)
			}
=======
		for _, sec := range [...]section{retrySection(slot), packSection(slot), sortedPackSection(slot)} {
			if e := extentOf(sec, bounds); at > 0 {
				s.deleteExtent(batch, e)
			}
>>>>>>> parent of 413acc76 (Return to the tree of 8ccf7e51)
		}
	}
	var dated, undated [eval.Slots][]place
	for i, it := range b.retries.all() {
		if !b.keeps(i) {
			continue
		}
		id := b.retryOf(*it).ID
		// In order of birth, each of a hot tag's packs covers a moment, and a lookup reads few.
		places, rank := &dated[b.slotOf(*it)], uint32(id.Born>>16)
		if !id.Dated() {
			places, rank = &undated[b.slotOf(*it)], uint32(id.Session>>32)
		}
		if *places == nil {
			*places = make([]place, 0, b.retries.length-i)
		}
		*places = append(*places, place{it.position, uint32(i), rank})
	}
	byRank := func(p, q place) int {
		return cmp.Compare(uint64(p.rank)<<32|uint64(p.index), uint64(q.rank)<<32|uint64(q.index))
	}
	sessionAt := func(p place) uint64 { return b.retryOf(*b.retries.at(int(p.index))).ID.Session }
	bySession := func(p, q place) int {
		if p.rank != q.rank {
			return cmp.Compare(p.rank, q.rank)
		}
		return cmp.Or(cmp.Compare(sessionAt(p), sessionAt(q)), byRank(p, q))
	}
	for slot := range eval.Slots {
		packs := packer{store: s, batch: batch, slot: slot, table: bounds.Table}
		for retry := range b.retriesAt(sortPlaces(dated[slot], byRank)) {
			packs.add(retry)
		}
		packs.finish()
		if err := s.writeUndated(batch, slot, bounds, b.retriesAt(sortPlaces(undated[slot], bySession))); err != nil {
			return err
		}
	}
	return nil
}

func (b *buffer) retriesAt(places []place) iter.Seq[eval.Retry] {
	return func(yield func(eval.Retry) bool) {
		b.inOrder(&b.retries, places)(func(it item) bool { return yield(b.retryOf(it)) })
	}
}
