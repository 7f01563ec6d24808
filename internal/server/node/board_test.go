package node

import (
	"context"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/poller"
	"github.com/cellstone/cellstone/internal/platform/wire"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
)

func TestAQuestionIsHeldUntilThereIsNews(t *testing.T) {
	lead := func(id cell.RangeID, generation cell.Generation, leader cell.NodeID, term uint64) multiraft.Lead {
		return multiraft.Lead{Range: cell.Range{ID: id, Generation: generation}, Leader: leader, Term: term}
	}
	for name, tc := range map[string]struct {
		next multiraft.Lead
		news bool
	}{
		"nothing":           {lead(7, 3, 1, 5), false},
		"a lost leader":     {lead(7, 3, 0, 5), false},
		"a campaign":        {lead(7, 3, 0, 6), false},
		"a new leader":      {lead(7, 3, 2, 6), true},
		"the same one anew": {lead(7, 3, 1, 6), true},
		"a split":           {lead(7, 4, 1, 5), true},
		"a replica gone":    {lead(8, 3, 1, 5), true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				var b board
				b.put([]multiraft.Lead{lead(7, 3, 1, 5), lead(9, 1, 1, 1)})
				time.AfterFunc(time.Millisecond, func() { b.put([]multiraft.Lead{tc.next, lead(9, 2, 2, 2)}) })
				ctx, cancel := context.WithTimeout(t.Context(), wire.MaxHold)
				defer cancel()
				began, want := time.Now(), wire.MaxHold
				if tc.news {
					want = time.Millisecond
				}
				if b.awaitNews(ctx, wire.Have{Range: 7, Generation: 3, Term: 5}, func(*notice) {}); time.Since(began) != want {
					t.Errorf("it was held for %v, want %v", time.Since(began), want)
				}
			})
		})
	}
}

// No goroutine serves this plane's events, as if its host were in an endless turn.
func TestQuestionsNeitherWaitForTheHostNorFloodIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := &plane{loop: newLoop(t.Context(), nil, new(poller.Poller)), self: 1}
		p.board.put([]multiraft.Lead{{Range: cell.Range{ID: 7}, Leader: 2, Term: 5}})
		for range 1000 {
			if leads := p.leads(cell.Range{}.Bounds); len(leads) != 1 || leads[0].Leader != 2 {
				t.Fatal(leads)
			}
			time.Sleep(time.Millisecond)
		}
		if got, want := len(p.events), int(time.Second/doubtEvery); got != want {
			t.Errorf("the host was told of %d doubts, want %d", got, want)
		}
	})
}
