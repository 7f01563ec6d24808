package client

import (
	"testing"
	"time"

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
