package overload

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/cellstone/cellstone/internal/model/kv"
)

const (
	// Tick is the finest stretch of time that is tallied.
	Tick = 100 * time.Millisecond

	// LateAfter is how long after it was due a write may be sent, before the
	// generator is to blame.
	LateAfter = 20 * time.Millisecond
)

// A Tally counts the writes that fell due in a stretch of time, and the requests
// that ended in it.
type Tally struct {
	Seconds float64

	Offered int64
	Late    int64 // Of those offered.
	Dropped int64 // Of those offered: never sent, because too many were unanswered.

	OK, Refused, Unknown int64 // Writes. An invalid one counts as refused, and fails the audit.
	Reads, LostReads     int64
	Retries              int64 // By rude clients and blocking callers.
	NoLease              int64 // Requests of rude clients that met a home without its write lease.

	// Of reads and writes alike. A rude client's retry is due when it is refused.
	Answers, Failures Latencies

	Parts map[string]Part // The answers again, by the part that their key is in. See Group.Divide.
}

// A Part counts the answered writes and reads of some of a group's keys.
type Part struct{ OK, Reads int64 }

var noRequests Tally

func (t *Tally) count(e ending, write bool, took time.Duration) {
	switch answered := e.Outcome == kv.Answered; {
	case answered && write:
		t.OK++
	case answered:
		t.Reads++
	case !write:
		t.LostReads++
	case e.Outcome == kv.Unknown:
		t.Unknown++
	default:
		t.Refused++
	}
	if t.Retries += int64(e.Retries); e.NoLease {
		t.NoLease++
	}
	if e.Outcome == kv.Answered {
		t.Answers.record(took)
	} else {
		t.Failures.record(took)
	}
}

func (t *Tally) addPart(name string, p Part) {
	if t.Parts == nil {
		t.Parts = map[string]Part{}
	}
	sum := t.Parts[name]
	t.Parts[name] = Part{OK: sum.OK + p.OK, Reads: sum.Reads + p.Reads}
}

func (t *Tally) add(o *Tally) {
	for name, p := range o.Parts {
		t.addPart(name, p)
	}
	t.Offered, t.Late, t.Dropped = t.Offered+o.Offered, t.Late+o.Late, t.Dropped+o.Dropped
	t.OK, t.Refused, t.Unknown = t.OK+o.OK, t.Refused+o.Refused, t.Unknown+o.Unknown
	t.Reads, t.LostReads = t.Reads+o.Reads, t.LostReads+o.LostReads
	t.Retries, t.NoLease = t.Retries+o.Retries, t.NoLease+o.NoLease
	t.Answers.add(o.Answers)
	t.Failures.add(o.Failures)
}

// PerS turns a count into a rate.
func (t *Tally) PerS(count int64) float64 { return float64(count) / max(t.Seconds, Tick.Seconds()) }

// Completed is the rate of writes, or of reads if fewer of those were answered: a
// cell cannot do well by serving only the cheaper kind.
func (t *Tally) Completed() float64 { return t.PerS(min(t.OK, t.Reads)) }

// CompletedIn is Completed for one part.
func (t *Tally) CompletedIn(part string) float64 {
	return t.PerS(min(t.Parts[part].OK, t.Parts[part].Reads))
}

// Served is the share of what was offered that was completed.
func (t *Tally) Served() float64 { return float64(min(t.OK, t.Reads)) / float64(max(t.Offered, 1)) }

// Errors counts the requests that got no answer.
func (t *Tally) Errors() int64 { return t.Refused + t.Unknown + t.LostReads + t.Dropped }

// Latencies holds times of up to a minute, to within 7%. The zero value is empty.
type Latencies struct{ micros *hdrhistogram.Histogram }

func (l *Latencies) histogram() *hdrhistogram.Histogram {
	if l.micros == nil {
		l.micros = hdrhistogram.New(32, time.Minute.Microseconds(), 1)
	}
	return l.micros
}

func (l *Latencies) record(d time.Duration) {
	_ = l.histogram().RecordValue(min(max(d, 0), time.Minute).Microseconds()) // It fails only out of range.
}

func (l *Latencies) add(other Latencies) {
	if other.micros != nil {
		l.histogram().Merge(other.micros)
	}
}

// P99Ms errs upward. It is zero if there are no times.
func (l *Latencies) P99Ms() float64 {
	if l.micros == nil {
		return 0
	}
	return float64(l.micros.ValueAtPercentile(99)) / 1000
}
