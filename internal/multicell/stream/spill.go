package stream

import (
	"fmt"
	"slices"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// The watermark cannot pass an instant until the receiver has every entry that was being written at that instant, and
// there may be one from each range. If they do not fit in memory, the receiver spills them: it stores each in rows
// beside its head, and keeps only a stub in its place. The stub goes into a segment as the entry would have, and the
// entry is read back when its turn comes to be applied. So the standby's prefix and a failover's cut-off are the same
// with and without spilling. See journal/598-spilling-a-streams-entries.md.
//
// The rows are grouped in slots, one for each entry. A slot is reused or deleted only after the segment that has its
// stub has been applied, and its receipts stored. A receiver that applies that segment again may therefore find other
// contents there, or none, and then skips the entry.

// rowsPerSlot is enough for the largest entry.
const rowsPerSlot = eval.MaxEntrySize/partSize + 1

// A spillRef says where a spilled entry is stored.
type spillRef struct {
	slot int
	rows int // Zero if the entry has not been spilled.

	// segment is the number of the segment that was next when the entry was spilled, and every row begins with it. If a
	// stored segment has the stub, whatever reuses the slot has a higher number.
	segment uint64
}

func (s *shipment) spilled() bool { return s.spill.rows > 0 }

func spillKey(id fleet.StreamID, row int) []byte {
	return fmt.Appendf(nil, "%sspill-%d", tag(id), row)
}

// mustSpill reports whether the watermark waits for an entry that can be pulled only after others have been spilled.
func (r *receiver) mustSpill() bool { return r.overdraftFull && r.overdraftWaiting() > 0 }

// spillOverdraft spills every waiting entry that was pulled beyond the receiver's part of the memory. It runs on the
// task that cuts segments, so entries may be added to a feed meanwhile, but none is removed.
func (r *receiver) spillOverdraft(t *actor.Task) error {
	r.overdraftFull = false
	if r.applied.Slots > 0 {
		if err := r.storeReceipts(t); err != nil {
			return err
		}
	}
	used := r.slotsInUse()
	slot := 0
	for _, f := range r.feedsOldestFirst() {
		for i := range len(f.waiting) {
			if !f.waiting[i].overdrawn {
				continue
			}
			for used[slot] {
				slot++
			}
			used[slot] = true
			stub, err := r.spill(t, f.waiting[i], slot)
			if err != nil {
				return err
			}
			f.size += len(stub.effects) - len(f.waiting[i].effects)
			f.waiting[i] = stub
		}
	}
	return nil
}

// slotsInUse returns the slots whose stubs are waiting for a segment.
func (r *receiver) slotsInUse() map[int]bool {
	used := map[int]bool{}
	for s := range r.waiting() {
		if s.spilled() {
			used[s.spill.slot] = true
		}
	}
	return used
}

// spill stores an entry in a slot, and returns its stub.
func (r *receiver) spill(t *actor.Task, s shipment, slot int) (shipment, error) {
	summary, err := summarize(s.effects)
	if err != nil {
		return shipment{}, fmt.Errorf("spilling an entry: %w", err)
	}
	if slot >= r.applied.Slots { // The head must count a slot first, or a crash could leave rows that nobody deletes.
		r.applied.Slots = slot + 1
		err := r.record.Save(t, r.applied)
		if err != nil {
			return shipment{}, err
		}
	}
	ref := spillRef{slot: slot, segment: r.applied.Segment + 1}
	for part := range slices.Chunk(s.effects, partSize) {
		value := append(codec.AppendWord(nil, ref.segment), part...)
		err := r.record.Beside(t, kv.Op{Kind: kv.Put, Key: spillKey(r.id, slot*rowsPerSlot+ref.rows), Value: value})
		if err != nil {
			return shipment{}, err
		}
		ref.rows++
	}
	s.effects = summary
	s.spill = ref
	s.overdrawn = false
	return s, nil
}

// summarize returns effects with only an entry's clock and its first version, which is all that cutting a segment needs.
func summarize(effects []byte) ([]byte, error) {
	var entry eval.Effects
	err := entry.Parse(effects)
	if err != nil {
		return nil, err
	}
	summary := eval.Effects{Meta: eval.Meta{Clock: entry.Meta.Clock, Time: entry.Meta.Time}}
	if len(entry.Changes) > 0 {
		summary.Changes = []eval.Change{{Row: eval.Row{Version: entry.Changes[0].Row.Version}}}
	}
	return eval.AppendEffects(nil, &summary), nil
}

// readSpilled returns a spilled entry, or nil if its slot shows that it has been applied. It tries until it can tell.
func (r *receiver) readSpilled(t *actor.Task, ref spillRef) (effects []byte) {
	for row := 0; row < ref.rows; {
		get := kv.Op{Kind: kv.Get, Key: spillKey(r.id, ref.slot*rowsPerSlot+row)}
		result := t.Exec(r.receiverSet.config.Cell, kv.Command{Table: fleet.StreamTable, Ops: []kv.Op{get}}, actor.Timeout)
		if result.Code != kv.OK {
			t.Sleep(retryAfter)
			continue
		}
		value := codec.NewReader(result.Items[0].Value)
		if !result.Items[0].Found || value.Word() != ref.segment {
			return nil
		}
		effects = append(effects, value.Rest()...)
		row++
	}
	return effects
}

// dropUnusedSlots deletes all the slots, unless a stub is waiting or is among the next segment's shipments.
func (r *receiver) dropUnusedSlots(t *actor.Task, next *head, shipments []shipment) error {
	isStub := func(s shipment) bool { return s.spilled() }
	if next.Slots == 0 || len(r.slotsInUse()) > 0 || slices.ContainsFunc(shipments, isStub) {
		return nil
	}
	next.Slots = 0
	return deleteSlots(t, &r.rows, r.id)
}

// deleteSlots deletes the rows of every slot that the stored head counts.
func deleteSlots(t *actor.Task, own *rows, id fleet.StreamID) error {
	var deletes []kv.Op
	for row := range own.record.Value.Slots * rowsPerSlot {
		deletes = append(deletes, kv.Op{Kind: kv.Delete, Key: spillKey(id, row)})
	}
	return own.runBeside(t, deletes)
}
