package gateway

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cellstone/cellstone/client"
	"github.com/cellstone/cellstone/internal/lab/bubble"
)

// A quietFeed has no change of its own. It passes a page of others' changes in each step, and then catches up.
type quietFeed struct {
	step          time.Duration
	pages, passed int
	due           time.Time
}

func (f *quietFeed) Cursor() client.FeedCursor { return client.FeedCursor(fmt.Sprint(f.passed)) }

func (f *quietFeed) Next(ctx context.Context) (client.ChangeBatch, error) {
	for {
		select {
		case <-ctx.Done():
			return client.ChangeBatch{}, ctx.Err()
		case <-time.After(time.Until(f.due)):
			f.due = f.due.Add(f.step)
			if f.passed++; f.passed == f.pages {
				return client.ChangeBatch{CaughtUp: true}, nil
			}
		}
	}
}

func TestACallForChangesKeepsWhatItHasPassedByItsDeadline(t *testing.T) {
	const deadline = 4 * time.Second
	for name, each := range map[string]struct {
		feed   quietFeed
		cursor string // Empty if the call fails.
		more   bool
	}{
		"a large neighbor":               {feed: quietFeed{step: 700 * time.Millisecond, pages: 100}, cursor: "4", more: true},
		"a small one":                    {feed: quietFeed{step: 700 * time.Millisecond, pages: 2}, cursor: "2"},
		"an answer that is just in time": {feed: quietFeed{step: 3500 * time.Millisecond, pages: 1}, cursor: "1"},
		"no answer":                      {feed: quietFeed{step: time.Hour, pages: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				call, cancel := context.WithTimeout(t.Context(), deadline)
				defer cancel()
				each.feed.due = time.Now().Add(each.feed.step)
				resp, err := gatherChanges(call, &each.feed, time.Now())
				if resp.GetCursor() != each.cursor || resp.GetMore() != each.more || (err != nil) != (each.cursor == "") {
					t.Errorf("the call got %v, %v", resp, err)
				}
				if err == nil && call.Err() != nil {
					t.Error("the answer came too late")
				}
			})
		})
	}
}
