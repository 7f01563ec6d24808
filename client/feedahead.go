package client

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/model/changefeed"
)

const (
	// maxExcerpts bounds those of a whole Feed. They carry about 65 MB/s across 80 ms, and hold 8 MiB at most.
	maxExcerpts = 32

	// A part has one excerpt on its way for each excerptTime of its round trip at most, so a near one has none.
	excerptTime = 2 * time.Millisecond

	// pagesBeforeExcerpts spares the nodes those of a Feed that is dropped after its first MiB, as the gateway's are.
	pagesBeforeExcerpts = 6
)

// readAhead keeps several pages on their way for a part that is far from its range, and behind. See journal/6521.
type readAhead struct {
	excerpts []*excerptRequest // In the order of their records.
	backlog  changefeed.Backlog

	// firstEnd is where the log ended when the present backlog began. A part that has read past that has caught up.
	firstEnd uint64

	// credit rises with each timely page and falls with each late one. So a narrow link's queue at most doubles the round trip.
	credit   int
	cell     string
	quickest time.Duration // Of that cell's answers.
}

// An excerptRequest is handed to the Feed once it has been answered, and its part has come to it.
type excerptRequest struct {
	changefeed.Excerpt
	feedAnswer
	conditions atomic.Int32 // How many of those two hold.
}

func (e *excerptRequest) meetCondition(f *Feed, p *feedPart) {
	if e.conditions.Add(1) == 2 {
		p.feedAnswer = e.feedAnswer
		f.answers <- p
	}
}

func (a *readAhead) depth() int { return a.credit - pagesBeforeExcerpts }

// note takes a part's page, and reports whether the part has caught up by way of excerpts.
func (a *readAhead) note(page *changefeed.Page, answer *feedAnswer) (caughtUp bool) {
	if answer.result.Cell != a.cell || a.quickest == 0 || answer.took < a.quickest {
		a.cell, a.quickest = answer.result.Cell, answer.took
	}
	if page.Backlog.End == 0 {
		a.drop()
		return false
	}
	if a.credit++; answer.took > 2*a.quickest {
		a.credit -= 2
	}
	a.credit = max(0, min(a.credit, pagesBeforeExcerpts+min(maxExcerpts, int(a.quickest/excerptTime))))
	if a.backlog.End == 0 {
		a.firstEnd = page.Backlog.End
	}
	// One page of small records must not make the next excerpts too long, since each that falls short costs a round trip.
	before := cmp.Or(a.backlog.RecordsPerPage, page.Backlog.RecordsPerPage)
	a.backlog = page.Backlog
	a.backlog.RecordsPerPage = min(a.backlog.RecordsPerPage, before+1)
	return page.Parts[0].NextRecord() > a.firstEnd
}

// drop forgets the backlog. The answers to its excerpts are ignored.
func (a *readAhead) drop() { a.excerpts, a.backlog = nil, changefeed.Backlog{} }

// awaitExcerpt asks for as many excerpts as the part may have, and makes the first of them its request. It reports false if
// the part must send one of its own.
func (f *Feed) awaitExcerpt(p *feedPart) bool {
	a, next := &p.ahead, p.NextRecord()
	if len(a.excerpts) == 0 && (a.depth() < 2 || a.backlog.End <= next+a.backlog.RecordsPerPage) {
		return false
	}
	room := maxExcerpts
	for _, other := range f.parts {
		room -= len(other.ahead.excerpts)
	}
	if len(a.excerpts) > 0 && next < a.excerpts[0].First() { // The last one did not fit in its page.
		a.excerpts = slices.Insert(a.excerpts, 0, f.askForExcerpt(p, next, a.excerpts[0].First()))
	}
	for ; room > 0 && len(a.excerpts) < a.depth(); room-- {
		if len(a.excerpts) > 0 {
			next = a.excerpts[len(a.excerpts)-1].End()
		}
		if next+a.backlog.RecordsPerPage > a.backlog.End {
			break
		}
		a.excerpts = append(a.excerpts, f.askForExcerpt(p, next, next+a.backlog.RecordsPerPage))
	}
	if len(a.excerpts) == 0 {
		return false
	}
	p.excerpt, a.excerpts[0], a.excerpts = a.excerpts[0], nil, a.excerpts[1:]
	p.excerpt.meetCondition(f, p)
	return true
}

func (f *Feed) askForExcerpt(p *feedPart, first, end uint64) *excerptRequest {
	e, sent := &excerptRequest{Excerpt: p.Excerpt(first, end)}, time.Now()
	f.table.Start(context.Background(), []Op{{op: e.Request()}}, []Option{Batch()}, func(result Result, err error) {
		e.feedAnswer = feedAnswer{result, err, time.Since(sent)}
		e.meetCondition(f, p)
	})
	return e
}
