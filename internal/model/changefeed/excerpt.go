package changefeed

import (
	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// An Excerpt is a run of records in a part's log, which can be asked for before the part has come that far. So a distant
// consumer can have many pages on their way.
//
// The consumer cannot know the stamp before the first record. The range takes it from its log, and names it in its answer.
// That answer counts only if the part later reaches exactly the place that the range assumed. It is then what the part's own
// Request would have brought.
type Excerpt struct {
	place   place
	records uint64
}

// A Backlog is what a log had beyond a page. It is zero if the part cannot take excerpts.
type Backlog struct {
	End            uint64 // The number of the log's next record.
	RecordsPerPage uint64 // So many will probably fit in an excerpt.
}

// backlogAfter returns what an answer says of the records beyond it.
func (p Part) backlogAfter(a *answer) Backlog {
	last := a.places[len(a.places)-1]
	scans := p.scan.state != noScan && p.scan.state != scanConfirmed // A scan goes by the order of its answers.
	if a.left == 0 || scans || a.dropped != nil || len(a.places) > 1 || last.log != p.log {
		return Backlog{}
	}
	const aim = MaxPageSize * 2 / 3 // An excerpt that does not fit costs a round trip.
	return Backlog{End: last.next + a.left, RecordsPerPage: min(max(1, aim/max(1, a.recordSize)), maxPageRecords)}
}

// NextRecord returns the number of the first record that the part has yet to read.
func (p Part) NextRecord() uint64 { return p.next }

// Excerpt returns the records in [first, end) of the log that the part's last page, which had a Backlog, came from.
func (p Part) Excerpt(first, end uint64) Excerpt {
	p.next = first
	return Excerpt{place: p.place, records: end - first}
}

// First returns the number of the excerpt's first record.
func (e Excerpt) First() uint64 { return e.place.next }

// End returns the number of the record after its last.
func (e Excerpt) End() uint64 { return e.place.next + e.records }

// Request returns the read that brings the excerpt, or as much of it as fits in a page.
func (e Excerpt) Request() kv.Op {
	op := Part{place: e.place}.Request(MaxPageSize)
	op.After = codec.AppendUint(op.After, e.records)
	return op
}

// AdvanceBy is Advance for the successful result of an excerpt's Request. It reports false if that does not continue from
// the part's place, and the part must then send its own Request. The page is never CaughtUp, since it may be old.
func (p Part) AdvanceBy(e Excerpt, result *kv.Result) (page Page, ok bool) {
	a, err := answerIn(result)
	if err != nil || a.assumed == nil || e.place.following(*a.assumed) != p.place {
		return Page{}, false
	}
	a.caughtUp = false
	page, err = p.advance(&a)
	return page, err == nil
}

// following returns the place as it is just after a record with some stamp has been read.
func (p place) following(record Stamp) place {
	p.after, p.coveredIn = record, record.Epoch
	return p
}

// readExcerpt answers with no assumed stamp if the log does not have the excerpt.
func (r *reader) readExcerpt() error {
	l := r.current
	r.answer.verdict = trimmed
	if r.step != reading || l.position != r.log || r.next < l.first || r.next > l.next {
		return nil
	}
	before, err := l.stampBefore(r.next)
	if err != nil || l.born.After(before) {
		return err
	}
	r.place, r.answer.assumed, r.answer.verdict = r.following(before), &before, goesOn
	return r.readPage()
}
