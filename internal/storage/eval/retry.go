package eval

import (
	"bytes"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/sharedtable"
)

// maxSkew is how far ahead of a leader's clock a request ID may be born.
const maxSkew = time.Minute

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

func (f *freshness) restart() { f.floor, f.highest = f.newest, map[uint64]uint64{} }

func (f *freshness) note(id kv.RequestID) {
	if !id.Dated() {
		return
	}
	if len(f.highest) == maxSessions {
		f.restart()
	}
	f.newest = max(f.newest, id.Born)
	f.highest[id.Session] = max(f.highest[id.Session], id.Seq)
}

// A fingerprint tells a retry from a different request with the same ID.
type fingerprint uint64

func (e *Evaluator) fingerprint(cmd *kv.Command) (print fingerprint) {
	withScratch(func(b []byte) []byte { return sharedtable.AppendOps(b, cmd) }, func(ops []byte) { print = fingerprint(xxhash.Sum64(ops)) })
	return print
}

// recall settles a request that has been answered before, or might have been.
func (e *Evaluator) recall(cmd *kv.Command, p keyspace.Position, print fingerprint) (_ kv.Result, settled bool, err error) {
	if !e.fresh.surelyNew(cmd.ID) {
		first, found, err := e.findRecord(p, cmd.ID)
		if err != nil {
			return kv.Result{}, false, err
		}
		if found && (e.hasLapsed(first.recordHeader) || e.isDisowned(cmd.ID, first.recordHeader)) {
			return lapsedID, true, nil
		}
		if found && first.print != print {
			return kv.Failure(kv.IDReused, "the request id was first used for a different request"), true, nil
		}
		if found {
			result, err := e.answerAgain(first, cmd.Ops, p)
			return result, true, err
		}
	}
	result := e.checkBirth(cmd.ID)
	return result, result.Code != kv.OK, nil
}

// Refuse is Run for a write that may no longer take effect. If it already has, the
// retry still gets the first answer. An error is as from Run.
func (e *Evaluator) Refuse(cmd *kv.Command, p keyspace.Position, code kv.Code) (result kv.Result, err error) {
	result.Code = e.refusal(cmd)
	settled := result.Code != kv.OK
	if !settled && !cmd.ID.IsZero() {
		cmd.WaitRemote = e.WaitsForStandby(cmd)
		result, settled, err = e.recall(cmd, p, e.fingerprint(cmd))
	}
	if !settled {
		result.Code = code
	}
	result.Epoch = uint64(e.batch.Meta.Span.Role.Epoch)
	return result, err
}

func (e *Evaluator) findRecord(p keyspace.Position, id kv.RequestID) (_ record, found bool, err error) {
	encoded, found, err := e.view.retry(p, id)
	if !found || err != nil {
		return record{}, false, err
	}
	rec, err := parseRecord(encoded)
	return rec, !e.hasExpired(rec.recordHeader), err
}

// answerAgain answers a repeat of ops, and changes nothing.
func (e *Evaluator) answerAgain(first record, ops []kv.Op, p keyspace.Position) (kv.Result, error) {
	answer := first.answer
	if answer.Code == kv.TooOld {
		return first.outcomeOnly(), nil
	}
	if first.mayLackItsValue() {
		if same, err := e.readLackingValue(&first, ops, p); !same {
			return first.outcomeOnly(), err
		}
	}
	for i := range answer.Items {
		if err := e.restoreValue(&answer.Items[i], ops[:answer.FailedOp+i+1], p); err != nil {
			return kv.Result{}, err
		}
	}
	if slices.ContainsFunc(answer.Items, isAbridged) {
		return first.outcomeOnly(), nil
	}
	answer.Duplicate = true
	return answer, nil
}

// restoreValue looks for the value that the last of ops found, if its item is abridged. An earlier one may have put it.
func (e *Evaluator) restoreValue(item *kv.Item, ops []kv.Op, p keyspace.Position) error {
	if restore(item, nil); !isAbridged(*item) {
		return nil
	}
	if err := e.restoreShared(item, p); err != nil {
		return err
	}
	key := ops[len(ops)-1].Key
	row, _, err := e.view.row(p, key)
	restore(item, row.Value)
	for i := range ops {
		if bytes.Equal(ops[i].Key, key) {
			restore(item, ops[i].Value)
		}
	}
	return err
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

// remember records the result of the write that has just been run.
func (e *Evaluator) remember(cmd *kv.Command, p keyspace.Position, print fingerprint, result *kv.Result) {
	id := cmd.ID
	rec := record{recordHeader{print: print, changed: e.changes(result)}, *result}
	if !rec.changed && valueBytes(result.Items) > maxUnchangedValues {
		e.shareValues(&rec, p)
	}
	if id.Dated() || fleet.IsSystem(e.bounds.Table) { // The scheduler's writes are undated, and guard themselves.
		rec.markEmptyValue()
		e.keep(Retry{Position: p, ID: id, Record: rec.encode()})
		return
	}
	e.dateRecord(&rec.recordHeader)
	encoded := rec.encode()
	if len(encoded) > maxShortRecord {
		e.keep(Retry{Position: p, ID: id, Record: encoded})
		encoded = rec.shortened()
	}
	e.keep(Retry{Position: p, ID: id, Record: e.markedForBackups(encoded, cmd.SharedTable), Lasting: true})
}

func (e *Evaluator) keep(retry Retry) {
	e.grow(retrySize(retry.Record))
	e.batch.Retries = append(e.batch.Retries, retry)
	e.view.remember(retry)
	e.fresh.note(retry.ID)
}
