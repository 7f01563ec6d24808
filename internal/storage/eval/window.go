package eval

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/kv"
)

const (
	// Slots is how many sets of retry records make a ring. One fills while the others age, and the oldest is dropped
	// whole, so a record stays for between one window and one and a half.
	Slots = 3

	// AllSlots counts those of both rings. The first ring turns with Limits.RetryWindow. The second turns with
	// Limits.OwnIDWindow, and has the records that are Lasting.
	AllSlots = 2 * Slots

	// worthAnEntry is the size of a ring's records from which a range with no writes makes entries to drop them.
	worthAnEntry = 16 << 10
)

// A Window says which retry records a range still has.
//
// For dated IDs, safety rests on no wall clock. Their slots age by time that a leader has watched
// pass, and Forgotten comes from the IDs themselves.
type Window struct {
	Slot      int                 // The one that is filling.
	Age       time.Duration       // For how long it has been.
	Newest    [Slots]kv.Timestamp // The latest birth in each slot.
	Forgotten kv.Timestamp        // The latest birth among the records dropped.
	Disowned  kv.Timestamp        // The latest birth among those that a restore has disowned. See disown.go.

	// Extended says that the rest is there. Folder format 7 did not store it.
	Extended bool

	OwnIDSlot int // The one that is filling in the second ring, counted within that ring.
	OwnIDAge  time.Duration
	Unwatched kv.Timestamp     // See Meta.watchedTime.
	Steps     kv.Timestamp     // See Evaluator.recordDate.
	Bytes     [AllSlots]uint32 // The size of each slot's records, counted up to worthAnEntry.
}

// extend prepares the window of a range that is new, or has made no entry since folder format 7.
func (w *Window) extend(isNew bool) {
	if !w.Extended && !isNew {
		for slot := range Slots {
			w.Bytes[slot] = worthAnEntry // Its records do not expire, so their slots must go on time.
		}
	}
	w.Extended = true
}

// SlotFor returns the slot that is filling, among AllSlots, for records that are Lasting or are not.
func (w *Window) SlotFor(lasting bool) int {
	if lasting {
		return Slots + w.OwnIDSlot
	}
	return w.Slot
}

// dueToTurn reports whether the oldest slot of the first ring should be dropped.
//
// Dropping it makes every ID that is no newer than the slot's newest too old. That newest ID may come from a client
// whose clock is up to maxSkew ahead, and would then take that much off the window of every other client. So the slot
// is kept until its newest ID is a whole window old, though never for more than maxSkew longer.
func (w *Window) dueToTurn(now kv.Timestamp, window time.Duration) bool {
	period := window / (Slots - 1)
	if w.Age < period {
		return false
	}
	newestToDrop := w.Newest[(w.Slot+1)%Slots]
	return newestToDrop <= now.Add(-window) || w.Age >= period+maxSkew
}

func (w *Window) turn() {
	w.Slot, w.Age = (w.Slot+1)%Slots, 0
	w.Forgotten, w.Newest[w.Slot] = max(w.Forgotten, w.Newest[w.Slot]), 0
	w.Bytes[w.Slot] = 0
}

func (w *Window) turnOwnIDs() {
	w.OwnIDSlot, w.OwnIDAge = (w.OwnIDSlot+1)%Slots, 0
	w.Bytes[w.SlotFor(true)] = 0
}

func (w *Window) note(retry *Retry) {
	w.Newest[w.Slot] = max(w.Newest[w.Slot], retry.ID.Born)
	size := &w.Bytes[w.SlotFor(retry.Lasting)]
	*size = uint32(min(int(*size)+retrySize(retry.Record), worthAnEntry))
}

func (w *Window) hasOwnIDs() bool { return sum(w.Bytes[Slots:]) > 0 }

func sum(sizes []uint32) (total uint32) {
	for _, size := range sizes {
		total += size
	}
	return total
}

// ringsDue reports for each ring whether its oldest slot should be dropped.
func (e *Evaluator) ringsDue() (first, second bool) {
	w := &e.batch.Meta.Window
	window := e.limits.RetryWindow
	if e.Following() {
		window += window / sharingsPerWindow // A record that shares a value may be that much younger, and its stream may have stopped.
	}
	return w.dueToTurn(e.now.Wall, window), w.OwnIDAge >= e.limits.ownIDLife()/(Slots-1)
}

// windowNeedsEntry reports whether the window should change even if nothing is written.
func (e *Evaluator) windowNeedsEntry() bool {
	if mode := e.batch.Meta.Span.Role.Mode; mode == Frozen || mode == Retired || e.Closed() {
		return false // It is being compared or salvaged as it stands.
	}
	sizes := &e.batch.Meta.Window.Bytes
	first, second := e.ringsDue()
	return e.ownIDsNeedEntry() || first && sum(sizes[:Slots]) >= worthAnEntry || second && sum(sizes[Slots:]) >= worthAnEntry
}

// sealWindow turns the rings that are due, and notes the batch's records.
func (e *Evaluator) sealWindow() {
	w := &e.batch.Meta.Window
	e.batch.ClearSlot, e.batch.ClearOwnIDSlot = e.ringsDue()
	if e.batch.ClearSlot {
		w.turn()
		e.sharedValues = nil
	}
	if e.batch.ClearOwnIDSlot {
		w.turnOwnIDs()
	}
	for i := range e.batch.Retries {
		w.note(&e.batch.Retries[i])
	}
	e.stepUnlogged = false
	e.watchedUnlogged = 0
}

// These are added to an encoded Slot.
const (
	windowExtended    = 4
	windowHasSteps    = 8 // Otherwise Steps equals Unwatched, as it always did in folder format 8.
	windowHasDisowned = 16
)

func appendWindow(b []byte, w *Window) []byte {
	hasSteps := w.Extended && w.Steps != w.Unwatched
	b = codec.AppendUint(b, uint64(w.Slot)|codec.Flag(w.Extended, windowExtended)|codec.Flag(hasSteps, windowHasSteps)|
		codec.Flag(w.Disowned != 0, windowHasDisowned))
	b = codec.AppendInt(codec.AppendInt(b, w.Age), w.Forgotten)
	for _, born := range w.Newest {
		b = codec.AppendInt(b, born)
	}
	if w.Disowned != 0 {
		b = codec.AppendInt(b, w.Disowned)
	}
	if !w.Extended {
		return b
	}
	b = codec.AppendInt(codec.AppendInt(codec.AppendUint(b, w.OwnIDSlot), w.OwnIDAge), w.Unwatched)
	for _, size := range w.Bytes {
		b = codec.AppendUint(b, size)
	}
	if hasSteps {
		b = codec.AppendInt(b, w.Steps)
	}
	return b
}

func readWindow(r *codec.Reader) Window {
	bits := r.UintUpTo(windowHasDisowned | windowHasSteps | windowExtended | (Slots - 1))
	w := Window{Slot: int(bits &^ (windowExtended | windowHasSteps | windowHasDisowned)), Extended: bits&windowExtended != 0}
	if w.Slot >= Slots || bits&windowHasSteps != 0 && !w.Extended {
		r.Fail()
		return Window{}
	}
	w.Age, w.Forgotten = time.Duration(r.Int()), kv.Timestamp(r.Int())
	for i := range w.Newest {
		w.Newest[i] = kv.Timestamp(r.Int())
	}
	if bits&windowHasDisowned != 0 {
		w.Disowned = kv.Timestamp(r.Int())
	}
	if !w.Extended {
		return w
	}
	w.OwnIDSlot, w.OwnIDAge, w.Unwatched = int(r.UintUpTo(Slots-1)), time.Duration(r.Int()), kv.Timestamp(r.Int())
	for i := range w.Bytes {
		w.Bytes[i] = uint32(r.UintUpTo(worthAnEntry))
	}
	w.Steps = w.Unwatched
	if bits&windowHasSteps != 0 {
		w.Steps = kv.Timestamp(r.Int())
	}
	return w
}
