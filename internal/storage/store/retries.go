package store

import (
	"bytes"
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

// slotRecords is what each slot holds for one ID. Within a slot the latest record replaces the others, as it does in the
// tree, so no answer depends on when a replica has spilled.
type slotRecords struct {
	records [eval.AllSlots][]byte
	settled [eval.AllSlots]bool // A buffer has the slot's record, or has cleared the slot.
}

// best returns nil if there is no record.
func (f *slotRecords) best() (best []byte) {
	for _, record := range f.records {
		if record != nil {
			best = eval.BetterRecord(best, record)
		}
	}
	return best
}

// Retry implements eval.Reader.
func (s *Store) Retry(table keyspace.TableID, p keyspace.Position, id kv.RequestID) (record []byte, _ bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var found slotRecords
	h, sought := s.holdings.at(table, p), Key{Table: table, Position: p, ID: id}
	inTree := true
	if h != nil {
		for _, b := range h.buffers {
			if b != nil {
				b.findRetry(p, id, &found)
			}
		}
		inTree = !(id.Dated() && h.records.lack(p, id, s.sessions)) && !s.absent.has(sought.nameIn(h), s.commits)
	}
	if inTree {
		if err := s.seeker.findRetry(s, sought, &found); err != nil {
			return nil, false, err
		}
	}
	record = found.best()
	return record, record != nil, nil
}

// findRetry looks for an ID's records in the tree, in the slots that are not settled.
func (k *seeker) findRetry(s *Store, sought Key, found *slotRecords) error {
	if sought.ID.Dated() {
		return k.findDated(s, sought, found)
	}
	return k.findUndated(s, sought, found)
}

// findDated stops at the first record, because a dated ID is used only once.
func (k *seeker) findDated(s *Store, sought Key, found *slotRecords) error {
	for slot := 0; slot < eval.Slots && found.best() == nil; slot++ {
		if found.settled[slot] {
			continue
		}
		record, exists, err := k.packedRetry(s, slot, sought.Table, sought.Position, sought.ID)
		if err != nil {
			return err
		}
		if found.records[slot] = record; !exists {
			s.vainSearches.Add(1)
		}
	}
	return nil
}

// findUndated looks in every slot, because each may have a record of another use of the ID.
func (k *seeker) findUndated(s *Store, sought Key, found *slotRecords) (err error) {
	var scratch [64]byte
	key := retryKey(scratch[:0], 0, sought.Table, sought.Position, sought.ID)
	runs := s.ownIDs.runs.View()
	key[0] = byte(retrySection(eval.Slots))
	mayBeInRuns := !runs.Lacks(key, eval.Slots)
	for slot := range eval.AllSlots {
		if found.settled[slot] {
			continue
		}
		key[0] = byte(retrySection(slot))
		var exists bool
		if slot >= eval.Slots && mayBeInRuns {
			if found.records[slot], exists, err = runs.Get(key); err != nil {
				return classify(err)
			}
		}
		if exists || s.filters.Lacks(key, true) {
			continue
		}
		if found.records[slot], exists, err = k.get(s, retrySection(slot), sought.Table, sought.Position, key[dataPrefixSize:]); err != nil {
			return err
		} else if !exists {
			s.vainSearches.Add(1)
		}
	}
	return nil
}

// writeRetries clears slots, packs the records of dated IDs, and gives each other record of the first ring a key of its own.
// It leaves those of the second for writeLasting.
func (s *Store) writeRetries(batch *pebble.Batch, bounds keyspace.Bounds, b *buffer) (lasting [eval.Slots][]place) {
	for slot, at := range b.clearedAt {
		if at > 0 {
			s.deleteExtent(batch, extentOf(retrySection(slot), bounds))
		}
		if at > 0 && slot < eval.Slots {
			s.deleteExtent(batch, extentOf(packSection(slot), bounds))
		}
	}
	dated, undated := b.placesOfRetries()
	for slot, places := range undated[:eval.Slots] {
		for retry := range b.retriesAt(places) {
			s.key = retryKey(s.key[:0], slot, bounds.Table, retry.Position, retry.ID)
			batch.Set(s.key, retry.Record, nil)
		}
	}
	for slot, places := range dated {
		packs := packer{store: s, batch: batch, slot: slot, table: bounds.Table}
		for retry := range b.retriesAt(places) {
			packs.add(retry)
		}
		packs.finish()
	}
	return [eval.Slots][]place(undated[eval.Slots:])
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
			// In order of birth, each of a hot tag's packs covers a moment, and a lookup reads few.
			places, rank = &dated[b.slotOf(*it)], uint32(id.Born>>16)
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

func (b *buffer) retriesAt(places []place) iter.Seq[eval.Retry] {
	return func(yield func(eval.Retry) bool) {
		b.inOrder(&b.retries, places)(func(it item) bool { return yield(b.retryOf(it)) })
	}
}
