package client

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/changefeed"
)

func TestAPartReadsAheadOnlyAsFarAsItsLinkNeedsAndBears(t *testing.T) {
	var a readAhead
	behind := &changefeed.Page{Parts: make([]changefeed.Part, 1), Backlog: changefeed.Backlog{End: 1000, RecordsPerPage: 1}}
	for _, step := range []struct {
		what, cell   string
		took         time.Duration
		pages, depth int
	}{
		{"near", "east", time.Millisecond, 100, 0},
		{"moved far away", "west", 80 * time.Millisecond, 100, maxExcerpts},
		{"queueing", "west", 200 * time.Millisecond, maxExcerpts, 0},
	} {
		for range step.pages {
			a.note(behind, &feedAnswer{result: Result{Cell: step.cell}, took: step.took})
		}
		if a.depth() != step.depth {
			t.Errorf("%s: it may have %d excerpts, not %d", step.what, a.depth(), step.depth)
		}
	}
}

func TestAPartHasCaughtUpOnlyOnceItIsPastWhatWasFirstWithheld(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f, p := &Feed{table: &Table{name: "carts"}}, new(feedPart)
		take := func(withheld uint64) {
			f.take(p, &changefeed.Page{Parts: []changefeed.Part{p.Part}, CaughtUp: true, Withheld: withheld}, nil, new(ChangeBatch))
		}
		if take(2); p.caughtUp || p.stalled != nil {
			t.Errorf("with records withheld, it has caught up: %v, and is stalled by %v", p.caughtUp, p.stalled)
		}
		time.Sleep(2 * withheldPatience)
		if take(3); p.caughtUp || p.stalled == nil {
			t.Errorf("much later, it has caught up: %v, and is stalled by %v", p.caughtUp, p.stalled)
		}
		p.withheld.end = p.NextRecord() // As if it had read the first two.
		if take(5); !p.caughtUp || p.stalled != nil {
			t.Errorf("with only later records withheld, it has caught up: %v, and is stalled by %v", p.caughtUp, p.stalled)
		}
	})
}
