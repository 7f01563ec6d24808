package eval

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// Slots is how many sets of retry records a range keeps. One fills while the
// others age, and the oldest is dropped whole, so a record lives for between
// one retry window and one and a half.
const Slots = 3

// maxSkew is how far ahead of a leader's clock a request ID may be born.
const maxSkew = time.Minute

// A Window says which retry records a range still has.
//
// Safety rests on no wall clock. Slots age by time that a leader has watched
// pass, and Forgotten comes from the IDs themselves.
type Window struct {
	Slot      int                 // The one that is filling.
	Age       time.Duration       // For how long it has been.
	Newest    [Slots]kv.Timestamp // The latest birth in each slot.
	Forgotten kv.Timestamp        // The latest birth among the records dropped.
}

// dueToTurn reports whether the oldest slot should be dropped.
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
}

func (w *Window) note(id kv.RequestID) { w.Newest[w.Slot] = max(w.Newest[w.Slot], id.Born) }

// freshness proves most IDs new without reading the store: an ID is new if it
// was born after every record from earlier terms, and is the highest of its
// session in this one.
type freshness struct {
	floor   kv.Timestamp
	newest  kv.Timestamp
	highest map[uint64]uint64 // Session to Seq.
}

// maxSessions bounds freshness. At the bound it starts again, as in a new term.
const maxSessions = 1 << 14

func newFreshness(w Window) freshness {
	floor := max(w.Forgotten, slices.Max(w.Newest[:]))
	return freshness{floor: floor, newest: floor, highest: map[uint64]uint64{}}
}

func (f *freshness) surelyNew(id kv.RequestID) bool {
	highest, seen := f.highest[id.Session]
	return id.Dated() && id.Born > f.floor && (!seen || id.Seq > highest)
}

func (f *freshness) note(id kv.RequestID) {
	if !id.Dated() {
		return
	}
	if len(f.highest) == maxSessions {
		f.floor = f.newest
		clear(f.highest)
	}
	f.newest = max(f.newest, id.Born)
	f.highest[id.Session] = max(f.highest[id.Session], id.Seq)
}

// A fingerprint tells a retry from a different request with the same ID.
type fingerprint uint64

func (e *Evaluator) fingerprint(cmd *kv.Command) fingerprint {
	e.scratch = kv.AppendOps(e.scratch[:0], cmd.Ops)
	return fingerprint(xxhash.Sum64(e.scratch))
}

// recall settles a request that has been answered before, or might have been.
func (e *Evaluator) recall(id kv.RequestID, p keyspace.Position, print fingerprint) (_ kv.Result, settled bool, err error) {
	if !e.fresh.surelyNew(id) {
		record, found := e.view.retries[retryKey{p, id}]
		if !found {
			record, found, err = e.view.reader.Retry(e.bounds.Table, p, id)
		}
		if err != nil {
			return kv.Result{}, false, err
		}
		if found {
			result, err := firstAnswer(record, print)
			return result, true, err
		}
	}
	result := e.checkBirth(id)
	return result, result.Code != kv.OK, nil
}

// Refuse is Run for a write that may no longer take effect. If it already has, the
// retry still gets the first answer. An error is as from Run.
func (e *Evaluator) Refuse(cmd *kv.Command, p keyspace.Position, code kv.Code) (result kv.Result, err error) {
	result.Code = e.refusal(cmd)
	settled := result.Code != kv.OK
	if !settled && !cmd.ID.IsZero() {
		result, settled, err = e.recall(cmd.ID, p, e.fingerprint(cmd))
	}
	if !settled {
		result.Code = code
	}
	result.Epoch = uint64(e.batch.Meta.Span.Role.Epoch)
	return result, err
}

func firstAnswer(record []byte, print fingerprint) (kv.Result, error) {
	r := codec.NewReader(record)
	first, result := fingerprint(r.Word()), kv.ReadResult(r)
	if first != print {
		return kv.Failure(kv.IDReused, "the request id was first used for a different request"), r.Finish()
	}
	result.Duplicate = true
	return result, r.Finish()
}

// checkBirth turns away an ID without a record that is too old to be sure of,
// or so far ahead that forgetting it would make honest IDs look old.
func (e *Evaluator) checkBirth(id kv.RequestID) (result kv.Result) {
	forgotten := e.batch.Meta.Window.Forgotten
	now := max(e.now.Wall, forgotten+1)
	switch {
	case !id.Dated():
		return result
	case id.Born <= forgotten || id.Born < now.Add(-e.limits.RetryWindow*Slots/(Slots-1)):
		result = kv.Failure(kv.TooOld, "the request id is too old to tell whether it was applied; it will not be applied now")
	case id.Born > now.Add(maxSkew):
		result = kv.Failure(kv.ClockSkew, "the request id was made more than %v ahead of the server's clock", maxSkew)
	default:
		return result
	}
	result.Now = now
	return result
}

func (e *Evaluator) remember(id kv.RequestID, p keyspace.Position, print fingerprint, result *kv.Result) {
	e.keep(Retry{Position: p, ID: id, Record: kv.AppendResult(codec.AppendWord(make([]byte, 0, 32), print), result)})
}

func (e *Evaluator) keep(retry Retry) {
	e.grow(retrySize(retry.Record))
	e.batch.Retries = append(e.batch.Retries, retry)
	e.view.remember(retry)
	e.fresh.note(retry.ID)
}
