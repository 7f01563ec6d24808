package eval

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/model/sharedtable"
)

// A backup holds the lasting records of callers' own IDs, so that a restored fleet answers a repeat of a write that it has. It
// must hold no record from beyond its cut, which would swallow the retry of a write that it lacks. So a record that is made while
// a cut has passed notes the range's clock. See journal/6011-own-ids-in-backups.md.
//
// In a backup, a record is a row with no key. Its value is the Retry, with its ends as a stream has them.
//
// The records of dated IDs would be most of a busy fleet's backup. So it holds only the latest of their dates, and a restored
// range answers that the outcome of any ID up to that date is unknown.

// IsOwnID reports whether a row of a backup stands for the record of a caller's own ID.
func (k Keyed) IsOwnID() bool { return len(k.Key) == 0 }

// parseOwnID refuses any record that no range could have made.
func parseOwnID(value []byte) (Retry, error) {
	r := codec.NewReader(value)
	retry := ReadRetry(r)
	retry.Lasting = true
	rec, err := parseRecord(retry.Record)
	if err != nil || r.Finish() != nil || retry.ID.IsZero() || retry.ID.Dated() || rec.expires == 0 || len(retry.Record) > maxLastingRecord {
		return retry, codec.ErrMalformed
	}
	return retry, nil
}

// markedForBackups returns a lasting record as it must be stored.
func (e *Evaluator) markedForBackups(encoded []byte, sharedTable string) []byte {
	meta := &e.batch.Meta
	pastCut := meta.Span.Cut.At != 0 && meta.Clock > meta.Span.Cut.At
	if !pastCut && sharedTable == "" {
		return encoded
	}
	h, answer := splitRecord(encoded)
	if h.salt = sharedtable.Salt(sharedTable); pastCut {
		h.clock = meta.Clock
	}
	return append(h.append(make([]byte, 0, len(encoded)+16)), answer.Rest()...)
}

// OwnIDSalt returns the sharedtable.Salt of the table whose ID a row stands for.
func (k Keyed) OwnIDSalt() uint64 {
	retry, _ := parseOwnID(k.Value) // ParseBackedUp has checked it.
	h, _ := splitRecord(retry.Record)
	return h.salt
}

// WithOwnIDMoved returns the row of one table's ID as another table stores it. Under another name the keys are stored differently,
// and the fingerprint would not match a repeat. The record then lapses, so that a repeat is answered unknown.
func (k Keyed) WithOwnIDMoved(from, to sharedtable.Owner) Keyed {
	if from == to {
		return k
	}
	retry, _ := parseOwnID(k.Value)
	h, answer := splitRecord(retry.Record)
	retry.ID.Session = to.Stored(from.Given(retry.ID.Session))
	if from.Name != to.Name {
		h.salt, h.lapses = sharedtable.Salt(to.Name), 1
	}
	retry.Record = append(h.append(nil), answer.Rest()...)
	k.Value = AppendRetry(nil, &retry)
	return k
}

// WithOwnIDLapsed returns the row of an ID as one whose repeat is answered unknown.
func (k Keyed) WithOwnIDLapsed() Keyed {
	retry, _ := parseOwnID(k.Value)
	h, answer := splitRecord(retry.Record)
	h.lapses = 1
	retry.Record = append(h.append(nil), answer.Rest()...)
	k.Value = AppendRetry(nil, &retry)
	return k
}

// newestID returns a date that no dated ID which the range has applied is later than.
func (e backupServer) newestID() kv.Timestamp {
	w := &e.batch.Meta.Window
	return max(e.fresh.newest, w.Forgotten, slices.Max(w.Newest[:]))
}

// forgetIDs has the range treat the dated IDs up to newest as if it had dropped their records.
func (e backupServer) forgetIDs(newest kv.Timestamp, at keyspace.Position) {
	if newest > e.now.Wall.Add(maxSkew) {
		newest = e.now.Wall // The backup's clocks were ahead. Such IDs are refused anyway, and honest ones must not be.
	}
	if w := &e.batch.Meta.Window; newest > w.Forgotten {
		w.Forgotten = newest
		e.keepNoAnswer(newest, at)
	}
}

// keepNoAnswer stores a record that no request has, because a stream skips an entry with no contents.
func (e backupServer) keepNoAnswer(born kv.Timestamp, at keyspace.Position) {
	unknown := record{answer: kv.Result{Code: kv.TooOld}}
	e.keep(Retry{Position: at, ID: kv.RequestID{Born: born}, Record: unknown.encode()})
}

// readOwnIDs returns a page of the records that the range had at a cut. The step's key is a place in the store.
func (e backupServer) readOwnIDs(s Step, bounds keyspace.Bounds, report *Report) (rows []byte, _ error) {
	if report.Verdict = e.passedCut(s); report.Verdict != Done || !e.batch.Meta.Window.hasOwnIDs() {
		return nil, nil
	}
	retries, next, err := e.view.reader.LastingRetries(bounds, s.Key, pageSize)
	if err == nil {
		retries, err = e.withoutStaleRetries(retries)
	}
	for _, retry := range retries {
		if h, _ := splitRecord(retry.Record); h.clock <= s.At && !h.isDisowned() {
			retry = e.shiftIntoStream(s.Now).apply(retry)
			rows = AppendBackedUp(rows, Keyed{Row: Row{Value: AppendRetry(nil, &retry)}})
		}
	}
	if next != nil {
		report.Next = &Place{Position: bounds.First, Key: next}
	}
	return rows, err
}

// loadOwnID stores a record from a backup, unless a client has used its ID for another request here. A repeat stores it again,
// so that all the records of one step are in one entry, and a single sample shows whether they have been lost.
func (e backupServer) loadOwnID(row Keyed) error {
	retry, _ := parseOwnID(row.Value) // ParseBackedUp has checked it.
	loaded, answer := splitRecord(retry.Record)
	present, found, err := e.findRecord(retry.Position, retry.ID)
	if err == nil && (!found || present.print == loaded.print || present.isDisowned()) {
		loaded.restores = present.restores + present.restores%2
		retry.Record = append(loaded.append(nil), answer.Rest()...)
		e.keep(e.shiftOutOfStream().apply(retry))
	}
	return err
}

// hasLoaded reports whether the range has a backup's key or own ID, even if that has expired.
func (e backupServer) hasLoaded(row Keyed) (found bool, err error) {
	if row.IsOwnID() {
		retry, _ := parseOwnID(row.Value)
		_, found, err = e.view.retry(retry.Position, retry.ID)
	} else {
		_, found, err = e.view.row(row.Position, row.Key)
	}
	return found, err
}
