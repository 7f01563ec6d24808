package changefeed

import (
	"errors"
	"time"

	"github.com/cellstone/cellstone/internal/model/kv"
)

const (
	// DefaultLogSize is the size beyond which a log loses its oldest records, however young they are.
	DefaultLogSize = 4 << 30

	// trimStep bounds the records that one entry deletes.
	trimStep = 512

	// A log is trimmed in steps of about one part in trimSlack, because each takes a few reads of old records.
	trimSlack    = 16
	maxTrimDelay = time.Minute
)

// errMissingRow reports a log that lacks a record. A standby with a gap can be promoted, so this must not stop the node.
var errMissingRow = errors.New("a row of the change feed is missing")

// TrimDue reports whether Trim has work at a time of the range's. Limit is the size that each log may have.
func (ls *Logs) TrimDue(now kv.Timestamp, limit uint64) bool { return ls.dueForTrim(now, limit) != nil }

func (ls *Logs) dueForTrim(now kv.Timestamp, limit uint64) *log {
	delay := min(ls.settings.Retention/trimSlack, maxTrimDelay)
	for _, l := range ls.logs {
		if l.stored < l.next && (l.written-l.trimmed > limit || l.oldest.Add(ls.settings.Retention+delay) <= now) {
			return l
		}
	}
	return nil
}

// Trim deletes some of the records that are too old, or for which there is no room. Call Save afterwards.
func (ls *Logs) Trim(now kv.Timestamp, limit uint64) error {
	l := ls.dueForTrim(now, limit)
	if l == nil {
		return nil
	}
	l.oldest = 0
	trimmed, overfull := l.trimmed, l.written-l.trimmed > limit
	kept, err := firstWhere(l.stored, min(l.next, l.stored+trimStep), func(number uint64) (bool, error) {
		r, err := l.record(number)
		if err != nil {
			return false, ignoreMissing(err)
		}
		sizeFromHere := l.written - r.end + uint64(len(r.block)+MaxRecordOverhead)
		keep := r.time.Add(ls.settings.Retention) > now && (!overfull || sizeFromHere <= limit-limit/trimSlack)
		if keep {
			l.oldest = r.time
		} else {
			trimmed = r.end
		}
		return keep, nil
	})
	if err != nil {
		return err
	}
	if overfull && kept == l.stored { // The records that made up its size were missing.
		trimmed = l.written - limit
	}
	if kept > l.stored || trimmed != l.trimmed {
		ls.touch(l)
	}
	for ; l.stored < kept; l.stored++ {
		l.rows.Delete(l.position, recordKey(l.position, l.stored))
	}
	l.first, l.trimmed = max(l.first, l.stored), trimmed
	return nil
}

func ignoreMissing(err error) error {
	if errors.Is(err, errMissingRow) {
		return nil
	}
	return err
}

// firstWhere is a binary search of the numbers from low up to high. It returns high if the test holds for none. The last
// number is tried first, since that often settles it.
func firstWhere(low, high uint64, test func(uint64) (bool, error)) (uint64, error) {
	for probe := high - 1; low < high; probe = low + (high-low)/2 {
		holds, err := test(probe)
		if err != nil {
			return 0, err
		}
		if holds {
			high = probe
		} else {
			low = probe + 1
		}
	}
	return low, nil
}
