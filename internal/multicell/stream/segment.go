package stream

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/golang/snappy"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

const (
	maxSegment = 4 << 20 // Before it is deflated. Shipments of one time are never parted.
	partSize   = kv.MaxValueSize - 8
)

// A shipment is one of the home's entries, or a page of a backfill.
type shipment struct {
	number  uint64
	at      kv.Timestamp
	bounds  keyspace.Bounds // In the copy. What the effects hold beyond them is not this shipment's.
	epoch   fleet.Epoch
	page    bool
	effects []byte // Only a summary, if the entry has been spilled.

	overdrawn bool // It is in memory beyond the receiver's part; see memory.go.
	spill     spillRef
}

// The flags of a shipment in a stored segment.
const (
	shipmentIsPage = 1 << iota
	shipmentIsSpilled
)

// closed returns the time up to which every active member has been received.
func (r *receiver) closed() (closed kv.Timestamp, ok bool) {
	closed = math.MaxInt64
	for _, m := range r.members {
		if !m.active() {
			continue
		}
		if len(m.feeds) == 0 {
			return 0, false
		}
		for _, f := range m.feeds {
			closed, ok = min(closed, f.closed), true
		}
	}
	return closed, ok && !r.broken
}

// cut takes the next segment's shipments, in order, and moves the members on.
func (r *receiver) cut(next *head) (shipments []shipment) {
	through, ok := r.closed()
	if !ok {
		return nil
	}
	active := slices.DeleteFunc(slices.Clone(r.members), func(m *member) bool { return !m.active() })
	through = fit(active, through)
	for _, m := range active {
		shipments = append(shipments, m.take(through)...)
		m.noteBoundaryEntries()
	}
	slices.SortStableFunc(shipments, byTime)
	for i := range shipments {
		next.Number = max(next.Number, eval.Joined) + 1
		shipments[i].number = next.Number
	}
	next.Watermark, next.Complete = max(next.Watermark, through), max(next.Complete, complete(active, through))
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
	i := slices.IndexFunc(f.waiting, func(s shipment) bool { return !s.page })
	if i < 0 || first.Parse(f.waiting[i].effects) != nil || len(first.Changes) == 0 {
		return fleet.BoundaryEntry{}, false
	}
	s := f.waiting[i]
	return fleet.BoundaryEntry{First: s.bounds.First, Last: s.bounds.Last, From: first.Changes[0].Row.Version, At: s.at}, true
}

// noteBoundaryEntries keeps what a salvage will need, should the member be promoted.
func (m *member) noteBoundaryEntries() {
	m.BoundaryEntries = slices.DeleteFunc(slices.Clone(m.BoundaryEntries), func(s fleet.BoundaryEntry) bool { return s.At <= m.Through })
	for _, f := range m.feeds {
		if s, ok := f.nextEntry(); ok && s.From <= m.Through && !slices.Contains(m.BoundaryEntries, s) {
			m.BoundaryEntries = append(m.BoundaryEntries, s)
		}
	}
}

func byTime(a, b shipment) int { return cmp.Compare(a.at, b.at) }

// fit lowers a time until what lies below it makes one segment.
func fit(members []*member, through kv.Timestamp) kv.Timestamp {
	var waiting []shipment
	for _, m := range members {
		for _, f := range m.feeds {
			waiting = append(waiting, f.waiting...)
		}
	}
	slices.SortFunc(waiting, byTime)
	size := 0
	for _, s := range waiting {
		if size += len(s.effects); size >= maxSegment {
			return min(through, s.at)
		}
	}
	return through
}

// take removes the member's shipments up to a time.
func (m *member) take(through kv.Timestamp) (taken []shipment) {
	for _, f := range m.feeds {
		for ; len(f.waiting) > 0 && f.waiting[0].at <= through; f.waiting = f.waiting[1:] {
			taken, f.size = append(taken, f.waiting[0]), f.size-len(f.waiting[0].effects)
			f.waiting[0] = shipment{}
		}
	}
	// Pages from different ranges may be taken out of order, and the backfill has
	// come only as far as the first that has not been.
	for ; len(m.pages) > 0 && m.pages[0].at <= through; m.pages = m.pages[1:] {
		m.Backfilling, m.SoundAt = m.pages[0].next, max(m.SoundAt, m.pages[0].readAt)
	}
	m.Through = max(m.Through, through)
	return taken
}

func partKey(id fleet.StreamID, i int) []byte { return fmt.Appendf(nil, "%spart-%d", tag(id), i) }

// storeSegment makes a segment and its head durable. It writes over the last
// segment's rows, which have been applied, and the head goes last.
func (r *receiver) storeSegment(t *actor.Task, next *head, shipments []shipment) error {
	if err := r.storeLandmarks(t, next); err != nil {
		return err
	}
	var parts []kv.Op
	if len(shipments) > 0 {
		for part := range slices.Chunk(snappy.Encode(nil, encodeShipments(shipments)), partSize) {
			parts = append(parts, kv.Op{Kind: kv.Put, Key: partKey(r.id, len(parts)), Value: append(codec.AppendWord(nil, next.Segment), part...)})
		}
	}
	next.Parts = len(parts)
	for ; len(parts) > 1; parts = parts[1:] {
		if err := r.record.Beside(t, parts[0]); err != nil {
			return err
		}
	}
	// The head and the last part take two of the command's operations.
	deletes, err := deleteParts(t, r.record, r.id, next.Parts, r.applied.Parts, kv.MaxOps-2)
	if err != nil {
		return err
	}
	return r.record.Save(t, *next, append(parts, deletes...)...)
}

// deleteParts deletes the rows of the parts in [first, end), except for up to spare of them. It returns the operations
// that delete those, so that the caller can add them to a command of its own.
func deleteParts(t *actor.Task, record *actor.Record[head], id fleet.StreamID, first, end, spare int) ([]kv.Op, error) {
	var deletes []kv.Op
	for i := first; i < end; i++ {
		if len(deletes) == spare {
			if err := record.Beside(t, deletes...); err != nil {
				return nil, err
			}
			deletes = nil
		}
		deletes = append(deletes, kv.Op{Kind: kv.Delete, Key: partKey(id, i)})
	}
	return deletes, nil
}

// loadSegment reads the last segment, unless the next had begun to replace it.
func (r *receiver) loadSegment(t *actor.Task) ([]shipment, error) {
	var deflated []byte
	for i := range r.record.Value.Parts {
		get := kv.Command{Table: fleet.StreamTable, Ops: []kv.Op{{Kind: kv.Get, Key: partKey(r.id, i)}}}
		result := t.Exec(r.receiverSet.config.Cell, get, actor.Timeout)
		if result.Code != kv.OK {
			return nil, fmt.Errorf("reading the last segment: %v", result.Code)
		}
		part := codec.NewReader(result.Items[0].Value)
		if part.Word() != r.record.Value.Segment {
			return nil, nil
		}
		deflated = append(deflated, part.Rest()...)
	}
	if deflated == nil {
		return nil, nil
	}
	// Unlike eval.Inflate, this sets no limit. A segment holds every entry of one timestamp, however many ranges
	// have one, and a receiver that refused to read what its predecessor had stored could never start.
	encoded, err := snappy.Decode(nil, deflated)
	if err != nil {
		return nil, err
	}
	return decodeShipments(encoded)
}

func encodeShipments(shipments []shipment) (b []byte) {
	for _, s := range shipments {
		b = codec.AppendUint(codec.AppendInt(codec.AppendUint(b, s.number), s.at), s.epoch)
		b = codec.AppendWord(codec.AppendWord(codec.AppendUint(b, s.bounds.Table), s.bounds.First), s.bounds.Last)
		b = codec.AppendUint(b, codec.Flag(s.page, shipmentIsPage)|codec.Flag(s.spilled(), shipmentIsSpilled))
		b = codec.AppendBytes(b, s.effects)
		if s.spilled() {
			b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, s.spill.slot), s.spill.rows), s.spill.segment)
		}
	}
	return b
}

func decodeShipments(b []byte) (shipments []shipment, err error) {
	r := codec.NewReader(b)
	for r.More() {
		s := shipment{
			number: r.Uint(), at: kv.Timestamp(r.Int()), epoch: fleet.Epoch(r.Uint()),
			bounds: keyspace.Bounds{Table: keyspace.TableID(r.Uint()), First: keyspace.Position(r.Word()), Last: keyspace.Position(r.Word())},
		}
		flags := r.UintUpTo(shipmentIsPage | shipmentIsSpilled)
		s.page = flags&shipmentIsPage != 0
		s.effects = r.Bytes()
		if flags&shipmentIsSpilled != 0 {
			s.spill = spillRef{slot: int(r.Uint()), rows: int(r.Uint()), segment: r.Uint()}
		}
		shipments = append(shipments, s)
	}
	return shipments, r.Err()
}
