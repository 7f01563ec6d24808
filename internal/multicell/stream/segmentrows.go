package stream

import (
	"fmt"
	"slices"

	"github.com/golang/snappy"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// rows are the last segment of a stream or of a partition, and the record that commits it.
type rows struct {
	cell   string
	tag    string
	record *actor.Record[head]
}

func (d *ReceiverSet) claim(t *actor.Task, tag string) (rows, error) {
	record, err := actor.Claim[head](t, d.config.Cell, fleet.StreamTable, tag+"head", headFormat, d.config.Rand.Uint64())
	return rows{cell: d.config.Cell, tag: tag, record: record}, err
}

func partitionTag(id fleet.StreamID, slot int) string { return fmt.Sprintf("{stream-%d.%d}", id, slot) }

func (r rows) partKey(i int) []byte { return fmt.Appendf(nil, "%spart-%d", r.tag, i) }

func encodeSegment(shipments []shipment) []byte {
	if len(shipments) == 0 {
		return nil
	}
	return snappy.Encode(nil, encodeShipments(shipments))
}

// storesInSteps reports whether storing a segment would change rows of the last one before the head. A successor could
// then no longer get that one's receipts by applying it again, so the caller must store them first.
func (r rows) storesInSteps(segment []byte) bool {
	return len(segment) > partSize || r.record.Value.Parts > spareOps
}

// spareOps is what the head and the last part leave of a command's operations.
const spareOps = kv.MaxOps - 2

// store writes over the last segment's rows, which have been applied. The head goes last.
func (r rows) store(t *actor.Task, next *head, segment []byte, atOnce int) error {
	var parts []kv.Op
	for part := range slices.Chunk(segment, partSize) {
		parts = append(parts, kv.Op{Kind: kv.Put, Key: r.partKey(len(parts)), Value: append(codec.AppendWord(nil, next.Segment), part...)})
	}
	next.Parts = len(parts)
	last := max(0, len(parts)-1)
	for some := range slices.Chunk(parts[:last], atOnce) {
		if err := tryEach(t, some, func(t *actor.Task, part kv.Op) error { return r.record.Beside(t, part) }); err != nil {
			return err
		}
	}
	deletes, err := r.deleteParts(t, next.Parts, r.record.Value.Parts, spareOps)
	if err != nil {
		return err
	}
	return r.record.Save(t, *next, append(parts[last:], deletes...)...)
}

// deleteParts deletes the rows of the parts in [first, end), except for up to spare of them. It returns the operations
// that delete those, so that the caller can add them to a command of its own.
func (r rows) deleteParts(t *actor.Task, first, end, spare int) ([]kv.Op, error) {
	var deletes []kv.Op
	for i := first; i < end; i++ {
		if len(deletes) == spare {
			if err := r.record.Beside(t, deletes...); err != nil {
				return nil, err
			}
			deletes = nil
		}
		deletes = append(deletes, kv.Op{Kind: kv.Delete, Key: r.partKey(i)})
	}
	return deletes, nil
}

// delete removes the parts and the head.
func (r rows) delete(t *actor.Task) error {
	// The head does not count the parts of a segment that was half stored, so more are deleted than it has.
	const spare = kv.MaxOps - 1
	deletes, err := r.deleteParts(t, 0, max(r.record.Value.Parts, spare), spare)
	if err != nil {
		return err
	}
	return r.record.Delete(t, deletes...)
}

// load reads the last segment, unless the next had begun to replace it.
func (r rows) load(t *actor.Task, atOnce int) ([]shipment, error) {
	var deflated []byte
	for first := 0; first < r.record.Value.Parts; first += atOnce {
		for _, result := range r.readParts(t, first, min(first+atOnce, r.record.Value.Parts)) {
			if result.Code != kv.OK {
				return nil, fmt.Errorf("reading the last segment: %v", result.Code)
			}
			part := codec.NewReader(result.Items[0].Value)
			if part.Word() != r.record.Value.Segment {
				return nil, nil
			}
			deflated = append(deflated, part.Rest()...)
		}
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

// readParts reads the rows of the parts in [first, end), all at once.
func (r rows) readParts(t *actor.Task, first, end int) []kv.Result {
	var numbers []int
	for i := first; i < end; i++ {
		numbers = append(numbers, i)
	}
	results := make([]kv.Result, len(numbers))
	actor.Each(t, numbers, func(t *actor.Task, i int) {
		get := kv.Command{Table: fleet.StreamTable, Ops: []kv.Op{{Kind: kv.Get, Key: r.partKey(i)}}}
		results[i-first] = t.Exec(r.cell, get, actor.Timeout)
	})
	return results
}

func encodeShipments(shipments []shipment) []byte {
	const usualHeader = 48
	b := make([]byte, 0, entryBytes(shipments)+usualHeader*len(shipments))
	for _, s := range shipments {
		b = codec.AppendUint(codec.AppendInt(codec.AppendUint(b, s.number), s.at), s.epoch)
		b = codec.AppendWord(codec.AppendWord(codec.AppendUint(b, s.bounds.Table), s.bounds.First), s.bounds.Last)
		b = codec.AppendUint(b, codec.Flag(s.page, shipmentIsPage)|codec.Flag(s.spilled(), shipmentIsSpilled)|codec.Flag(s.seals, shipmentSeals))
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
		flags := r.UintUpTo(shipmentIsPage | shipmentIsSpilled | shipmentSeals)
		s.seals = flags&shipmentSeals != 0
		s.page = flags&shipmentIsPage != 0
		s.effects = r.Bytes()
		if flags&shipmentIsSpilled != 0 {
			s.spill = spillRef{slot: int(r.Uint()), rows: int(r.Uint()), segment: r.Uint()}
		}
		shipments = append(shipments, s)
	}
	return shipments, r.Err()
}
