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

// rows are the last segment of a stream or of a partition, and the record that commits it. There are two sets of them.
// The head names one, which changes only together with the head. A large segment is first staged in the spare set.
type rows struct {
	cell   string
	tag    string
	record *actor.Record[head]
	spare  int // The rows in the spare set, apart from any that an earlier owner has left.
}

func (d *ReceiverSet) claim(t *actor.Task, tag string) (rows, error) {
	record, err := actor.Claim[head](t, d.config.Cell, fleet.StreamTable, tag+"head", headFormat, d.config.Rand.Uint64())
	return rows{cell: d.config.Cell, tag: tag, record: record}, err
}

func partitionTag(id fleet.StreamID, slot int) string { return fmt.Sprintf("{stream-%d.%d}", id, slot) }

func (r *rows) partKey(secondSet bool, i int) []byte {
	if secondSet {
		return fmt.Appendf(nil, "%spart-b-%d", r.tag, i)
	}
	return fmt.Appendf(nil, "%spart-%d", r.tag, i)
}

func encodeSegment(shipments []shipment) []byte {
	if len(shipments) == 0 {
		return nil
	}
	return snappy.Encode(nil, encodeShipments(shipments))
}

// putParts returns the operations that store a segment in one of the sets.
func (r *rows) putParts(secondSet bool, number uint64, segment []byte) (puts []kv.Op) {
	for part := range slices.Chunk(segment, partSize) {
		puts = append(puts, kv.Op{Kind: kv.Put, Key: r.partKey(secondSet, len(puts)), Value: append(codec.AppendWord(nil, number), part...)})
	}
	return puts
}

// deleteParts returns the operations that delete the parts in [first, end) of one of the sets.
func (r *rows) deleteParts(secondSet bool, first, end int) (deletes []kv.Op) {
	for i := first; i < end; i++ {
		deletes = append(deletes, kv.Op{Kind: kv.Delete, Key: r.partKey(secondSet, i)})
	}
	return deletes
}

// replace stores a head together with its segment, which has one part at most.
func (r *rows) replace(t *actor.Task, next *head, segment []byte) error {
	last := r.record.Value
	puts := r.putParts(last.SecondSet, next.Segment, segment)
	next.SecondSet, next.Parts = last.SecondSet, len(puts)
	return r.save(t, next, slices.Concat(puts, r.deleteParts(last.SecondSet, len(puts), last.Parts), r.deleteParts(!last.SecondSet, 0, r.spare)))
}

// stage stores a segment in the spare set.
func (r *rows) stage(t *actor.Task, number uint64, segment []byte, atOnce int) (parts int, _ error) {
	puts := r.putParts(!r.record.Value.SecondSet, number, segment)
	r.spare = max(r.spare, len(puts))
	for some := range slices.Chunk(puts, atOnce) {
		if err := tryEach(t, some, func(t *actor.Task, put kv.Op) error { return r.record.Beside(t, put) }); err != nil {
			return 0, err
		}
	}
	return len(puts), nil
}

// commit stores a head whose segment has been staged.
func (r *rows) commit(t *actor.Task, next *head, parts int) error {
	last := r.record.Value
	next.SecondSet, next.Parts = !last.SecondSet, parts
	return r.save(t, next, slices.Concat(r.deleteParts(last.SecondSet, 0, last.Parts), r.deleteParts(next.SecondSet, parts, r.spare)))
}

// besideHead is what the head leaves of a command's operations.
const besideHead = kv.MaxOps - 1

// save stores a head with the first of some operations. The rest, which must be deletes, follow it.
func (r *rows) save(t *actor.Task, next *head, ops []kv.Op) error {
	together := min(len(ops), besideHead)
	r.spare = 0
	if err := r.record.Save(t, *next, ops[:together]...); err != nil {
		return err
	}
	return r.runBeside(t, ops[together:])
}

func (r *rows) runBeside(t *actor.Task, ops []kv.Op) error {
	for some := range slices.Chunk(ops, besideHead) {
		if err := r.record.Beside(t, some...); err != nil {
			return err
		}
	}
	return nil
}

// delete removes the parts and the head.
func (r *rows) delete(t *actor.Task) error {
	// The head does not count the parts that were only staged, so more are deleted than it has.
	parts := max(r.record.Value.Parts, besideHead/2)
	if err := r.runBeside(t, slices.Concat(r.deleteParts(false, 0, parts), r.deleteParts(true, 0, parts))); err != nil {
		return err
	}
	return r.record.Delete(t)
}

// load reads the last segment. In folder formats 6 to 8, the next may have begun to replace it, and there is then none.
func (r *rows) load(t *actor.Task, atOnce int) ([]shipment, error) {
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
func (r *rows) readParts(t *actor.Task, first, end int) []kv.Result {
	var numbers []int
	for i := first; i < end; i++ {
		numbers = append(numbers, i)
	}
	results := make([]kv.Result, len(numbers))
	actor.Each(t, numbers, func(t *actor.Task, i int) {
		get := kv.Command{Table: fleet.StreamTable, Ops: []kv.Op{{Kind: kv.Get, Key: r.partKey(r.record.Value.SecondSet, i)}}}
		results[i-first] = t.Exec(r.cell, get, actor.Timeout)
	})
	return results
}

// usualHeader is about what a shipment takes beside its effects.
const usualHeader = 48

func encodeShipments(shipments []shipment) []byte {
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
