package retries

import (
	"hash/maphash"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store/tablefilter"
)

// seed keeps clients from choosing IDs that collide. It affects no order.
var seed = maphash.MakeSeed()

// Hash returns the hash by which memory knows a record.
func Hash(p keyspace.Position, id kv.RequestID) uint64 {
	return maphash.Comparable(seed, id) ^ uint64(p)
}

// A Summary is what memory knows of the records that one replica has spilled. The ID of a request
// that was refused comes back within seconds, and under overload thousands do.
type Summary struct {
	spills uint64       // How many have had records.
	recent []spilledIDs // The latest few spills. It is never changed in place.
	newest kv.Timestamp // No other has an ID born later.
	found  kv.Timestamp // No ID born later was there when the Summary was begun.
}

// NewSummary begins one, for a replica whose records are of IDs born no later than some time.
func NewSummary(newest kv.Timestamp) Summary { return Summary{newest: newest, found: newest} }

// Sessions has the latest birth among the IDs of each session that the store has spilled. Sessions whose hashes
// collide share a place. It shows that an ID is new even if its client's clock is minutes behind all the others.
type Sessions []atomic.Int64

// Of returns the place of an ID's session.
func (ss Sessions) Of(id kv.RequestID) *atomic.Int64 {
	return &ss[maphash.Comparable(seed, id.Session)>>32*uint64(len(ss))>>32]
}

func (ss Sessions) lack(id kv.RequestID) bool { return int64(id.Born) > ss.Of(id).Load() }

func (ss Sessions) add(id kv.RequestID) {
	if latest := ss.Of(id); int64(id.Born) > latest.Load() {
		latest.Store(int64(id.Born))
	}
}

type spilledIDs struct {
	filter tablefilter.Bloom
	newest kv.Timestamp
}

// RecentSpills is how many a Summary has filters for.
const RecentSpills = 32

// idsPerLine is low because an ID is asked about in many spills, and a wrong yes can cost a millisecond on a hot tag.
const idsPerLine = 16

// With returns the summary after a spill of so many records, and adds those to the sessions. It needs Config.Writing.
func (s Summary) With(count int, records iter.Seq[eval.Retry], ss Sessions) Summary {
	if count == 0 {
		return s
	}
	ids := spilledIDs{filter: tablefilter.NewBloom(count, idsPerLine)}
	for retry := range records {
		ids.filter.Add(Hash(retry.Position, retry.ID))
		if retry.ID.Dated() {
			ss.add(retry.ID)
			ids.newest = max(ids.newest, retry.ID.Born)
		}
	}
	if len(s.recent) == RecentSpills {
		s.newest, s.recent = max(s.newest, s.recent[0].newest), s.recent[1:]
	}
	s.spills, s.recent = s.spills+1, append(slices.Clip(s.recent), ids)
	return s
}

// LacksDated reports whether an ID is dated, and has surely not been spilled.
func (s *Summary) LacksDated(p keyspace.Position, id kv.RequestID, ss Sessions) bool {
	if !id.Dated() {
		return false
	}
	if id.Born > s.found && ss.lack(id) {
		return true
	}
	hash := Hash(p, id)
	mayHave := func(ids spilledIDs) bool {
		return id.Born <= ids.newest && !ids.filter.Lacks(hash)
	}
	return id.Born > s.newest && !slices.ContainsFunc(s.recent, mayHave)
}

// Spills counts those that the summary has.
func (s *Summary) Spills() uint64 { return s.spills }

// StillLacks reports whether the tree lacked an ID after one of the last few spills, and no later one has brought it. So a
// lookup that was made ahead of need outlives a spill, and the event loop does not read the disk again for every ID in flight.
func (s *Summary) StillLacks(hash uint64, lackedAfter func(spills uint64) bool) bool {
	const few = 3
	for back := 0; !lackedAfter(s.spills - uint64(back)); back++ {
		if back == min(few, len(s.recent)) || !s.recent[len(s.recent)-1-back].filter.Lacks(hash) {
			return false
		}
	}
	return true
}
