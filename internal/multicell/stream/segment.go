package stream

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

const (
	// These bound segmentLimit.
	leastSegmentLimit, greatestSegmentLimit = 4 << 20, 16 << 20

	partSize = kv.MaxValueSize - 8
)

// A shipment is one of the home's entries, or the seal of a backfill.
type shipment struct {
	number  uint64
	at      kv.Timestamp
	bounds  keyspace.Bounds // In the copy. What the effects hold beyond them is not this shipment's.
	epoch   fleet.Epoch
	page    bool   // It is no entry, and every range within its bounds takes it. In folder format 6, it could hold rows.
	seals   bool   // See eval.Apply.Seals.
	effects []byte // Only a summary, if the entry has been spilled.

	overdrawn bool // It is in memory beyond the receiver's part; see memory.go.
	spill     spillRef
}

// The flags of a shipment in a stored segment.
const (
	shipmentIsPage = 1 << iota
	shipmentIsSpilled
	shipmentSeals
)

// closed returns the time up to which every active member has been received.
func (r *receiver) closed() (closed kv.Timestamp, ok bool) {
	closed = math.MaxInt64
	for _, m := range r.members {
		if !m.active() {
			continue
		}
		if m.ranges() == 0 || m.hasFailedWorker() {
			return 0, false
		}
		for f := range m.sources {
			closed, ok = min(closed, f.closed), true
		}
	}
	return closed, ok && !r.broken
}

// A cut says how far the next segment goes. The zero value takes nothing.
type cut struct {
	members []*member // Those that are active.
	through kv.Timestamp
	full    bool // It leaves entries behind for want of room.
}

// planCut goes no further than a segment that has been staged, so that its rows can be used.
func (r *receiver) planCut(staged stagedSegment) cut {
	received, ok := r.closed()
	if !ok {
		return cut{}
	}
	c := cut{members: slices.DeleteFunc(slices.Clone(r.members), func(m *member) bool { return !m.active() })}
	c.through = fit(c.members, received, max(r.segmentLimit(), staged.limit))
	c.full = c.through < received
	if staged.through != 0 {
		c.through = min(c.through, staged.through)
	}
	return c
}

// takeCut takes the next segment's shipments, in order, and moves the members on.
func (r *receiver) takeCut(next *head, c cut, now time.Duration) (shipments []shipment) {
	if len(c.members) == 0 {
		return nil
	}
	r.pace.burden.noteCut(c.full, c.through.Sub(next.Watermark), now)
	for _, m := range c.members {
		shipments = append(shipments, m.take(c.through)...)
		shipments = append(shipments, m.advanceBackfill(now)...)
		m.noteBoundaryEntries()
	}
	next.Number = number(shipments, next.Number)
	next.Watermark, next.Complete = max(next.Watermark, c.through), max(next.Complete, complete(c.members, c.through))
	return shipments
}

// complete returns the version up to which every write has been taken. An entry
// is stamped after its writes, so one that is still waiting may hold a version
// from below the watermark. So may one that was waiting at an earlier receiver, and
// has not been pulled again. Only the member's BoundaryEntries tell of that one.
func complete(members []*member, through kv.Timestamp) kv.Timestamp {
	for _, m := range members {
		for _, s := range m.BoundaryEntries {
			through = min(through, s.From-1)
		}
		for _, f := range m.feeds {
			if s, ok := f.nextEntry(); ok {
				through = min(through, s.From-1)
			}
		}
	}
	return through
}

// nextEntry describes the first entry that is waiting, if it wrote anything.
func (f *feed) nextEntry() (fleet.BoundaryEntry, bool) {
	var first eval.Effects
	if len(f.waiting) == 0 || first.Parse(f.waiting[0].effects) != nil || len(first.Changes) == 0 {
		return fleet.BoundaryEntry{}, false
	}
	s := f.waiting[0]
	return fleet.BoundaryEntry{First: s.bounds.First, Last: s.bounds.Last, From: first.Changes[0].Row.Version, At: s.at}, true
}

// noteBoundaryEntries keeps what a salvage will need, should the member be promoted.
func (m *member) noteBoundaryEntries() {
	m.BoundaryEntries = slices.DeleteFunc(slices.Clone(m.BoundaryEntries), func(s fleet.BoundaryEntry) bool { return s.At <= m.Through })
	for _, f := range m.feeds {
		if s, ok := f.nextEntry(); ok && s.From <= m.Through {
			m.addBoundaryEntries(s)
		}
	}
}

func (m *member) addBoundaryEntries(entries ...fleet.BoundaryEntry) {
	for _, s := range entries {
		if !slices.Contains(m.BoundaryEntries, s) {
			m.BoundaryEntries = append(m.BoundaryEntries, s)
		}
	}
}

// number sorts shipments by time, and numbers them after the last that was given out. It returns the new last.
func number(shipments []shipment, last uint64) uint64 {
	for i := range shipments {
		shipments[i].number = uint64(i)
	}
	slices.SortFunc(shipments, func(a, b shipment) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.number, b.number)) })
	for i := range shipments {
		last = max(last, eval.Joined) + 1
		shipments[i].number = last
	}
	return last
}

// segmentLimit returns the size at which a segment is cut, before it is deflated. Shipments of one time are never parted.
// Each segment takes several rounds of Raft, so a cell whose rounds are slow keeps up only with large ones. One whose
// disks are slow must not get those, so the limit is what the last segment stored in a second.
func (r *receiver) segmentLimit() int {
	return max(leastSegmentLimit, min(r.pace.burden.rate, greatestSegmentLimit, r.largestPart/4))
}

// fit lowers a time until what lies below it makes one segment. Its work does not grow with what waits beyond that.
func fit(members []*member, through kv.Timestamp, limit int) kv.Timestamp {
	earliest := through
	fills := func(upTo kv.Timestamp) bool {
		size := 0
		for _, m := range members {
			for _, f := range m.feeds {
				if len(f.waiting) > 0 {
					earliest = min(earliest, f.waiting[0].at)
				}
				for i := 0; i < len(f.waiting) && f.waiting[i].at <= upTo && size < limit; i++ {
					size += len(f.waiting[i].effects)
				}
			}
		}
		return size >= limit
	}
	if !fills(through) {
		return through
	}
	return earliest + kv.Timestamp(sort.Search(int(through-earliest), func(i int) bool { return fills(earliest + kv.Timestamp(i)) }))
}

// take removes the member's shipments up to a time.
func (m *member) take(through kv.Timestamp) (taken []shipment) {
	for _, f := range m.feeds {
		for ; len(f.waiting) > 0 && f.waiting[0].at <= through; f.waiting = f.waiting[1:] {
			taken, f.size = append(taken, f.waiting[0]), f.size-len(f.waiting[0].effects)
			f.waiting[0] = shipment{}
		}
	}
	m.Through = max(m.Through, through)
	return taken
}

// preview returns what take would, and changes nothing. Rest has only the progress and the entries that would be left.
func (m *member) preview(through kv.Timestamp) (taken []shipment, rest *member) {
	rest = &member{progress: m.progress}
	rest.Through = through
	for _, f := range m.feeds {
		count := sort.Search(len(f.waiting), func(i int) bool { return f.waiting[i].at > through })
		if taken = append(taken, f.waiting[:count]...); count < len(f.waiting) {
			rest.feeds = append(rest.feeds, &feed{waiting: f.waiting[count:]})
		}
	}
	return taken, rest
}

// storeSegment makes a segment and its head durable.
func (r *receiver) storeSegment(t *actor.Task, next *head, shipments []shipment, staged stagedSegment) error {
	if err := r.storeTables(t, next, len(shipments)+len(next.Partitions) > 0); err != nil {
		return err
	}
	return r.storeRows(t, next, shipments, staged)
}

// storeRows stores a small segment together with its head, and a large one before it.
func (r *receiver) storeRows(t *actor.Task, next *head, shipments []shipment, staged stagedSegment) (err error) {
	began := t.Now()
	if staged.segment != next.Segment || !staged.is(shipments) {
		segment := encodeSegment(shipments)
		if len(segment) <= partSize {
			err = r.rows.replace(t, next, segment)
			if len(segment) < heavyEntries {
				r.pace.burden.noteHead(t.Now()-began, t.Now())
			}
			return err
		}
		if staged.parts, err = r.rows.stage(t, next.Segment, segment, r.pace.burden.partsAtOnce()); err != nil {
			return err
		}
		began = t.Now()
	}
	err = r.rows.commit(t, next, staged.parts)
	r.pace.burden.round = t.Now() - began
	r.pace.burden.noteHead(t.Now()-began, t.Now())
	return err
}

// storeReceipts stores the last head again, with the receipts of its own segment. Its spilled entries may then change.
func (r *receiver) storeReceipts(t *actor.Task) error {
	again := r.applied
	if err := r.storeTables(t, &again, false); err != nil {
		return err
	}
	r.applied = again
	return r.record.Save(t, again)
}
