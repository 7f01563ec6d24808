package backup

import (
	"context"
	"time"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A Cursor is what is left to read of one part of a cut. Any machine can go on from it.
type Cursor struct {
	Backup uint64       `json:"backup"`
	At     kv.Timestamp `json:"at"`
	Part   Part         `json:"part"`
	Key    []byte       `json:"key,omitempty"` // Within the part's first position.
	Done   bool         `json:"done,omitempty"`

	// If a range has callers' own IDs, the part is read a second time for those, from First.
	First     keyspace.Position `json:"first,omitempty"`
	HasOwnIDs bool              `json:"has_own_ids,omitempty"`
	InOwnIDs  bool              `json:"in_own_ids,omitempty"`
}

// next reads a page, and returns once the pacer allows another. It is given the time on the machine that runs the
// command, since the clocks of a whole cell may be wrong together.
func (c *Cursor) next(ctx context.Context, f Fleet, pacer *pacer, now time.Time) (StepReply, error) {
	s := eval.Step{Verb: eval.Read, Backup: c.Backup, At: c.At, Key: c.Key, OwnIDs: c.InOwnIDs, Now: kv.TimestampOf(now)}
	page, err := insist(ctx, f, c.Part, s)
	if err == nil {
		err = refusal(c.Part, page.Verdict)
	}
	if err != nil {
		return page, err
	}
	next := eval.Place{Position: page.Last + 1}
	if page.Next != nil {
		next = *page.Next
	}
	c.Done = page.Next == nil && page.Last >= c.Part.Bounds.Last
	if c.HasOwnIDs = c.HasOwnIDs || page.OwnIDs; c.Done && c.HasOwnIDs && !c.InOwnIDs {
		c.Done, c.InOwnIDs, next = false, true, eval.Place{Position: c.First}
	}
	c.Part.Bounds.First, c.Key = next.Position, next.Key
	return page, sleep(ctx, pacer.charge(time.Now(), c.Part.Cell, len(page.Data), page.Crowded))
}
