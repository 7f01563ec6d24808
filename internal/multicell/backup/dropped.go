package backup

import (
	"context"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A backup reads the homes, so it may hold writes that a failover then drops. A feed names those in the next increment. Where
// there is no feed, or it has a gap, a copy is known to have none only if its standbys had all of it.

const (
	// lagPatience is how long a backup that has been read waits for one standby. A healthy one is a few round trips behind.
	lagPatience = 400 * time.Millisecond

	confirmTimeout = 3 * time.Second
	confirmsAtOnce = 8 * visitsAtOnce // A dead cell makes many parts wait.
)

// noteUnconfirmed marks the files whose parts could lose writes of the cut in a failover.
func (r *reader) noteUnconfirmed(ctx context.Context, files []File) error {
	copied := map[string]bool{}
	for _, spec := range r.tables {
		copied[spec.StoredIn()] = !spec.NoStandby && !r.feeds.layout.Alone
	}
	return inEachCell(ctx, r.parts, confirmsAtOnce, func(ctx context.Context, i int) error {
		p := r.parts[i]
		files[i].Unconfirmed = copied[p.Table] && !p.NoStandbyCell && !r.awaitStandby(ctx, p)
		return nil
	})
}

// awaitStandby reports whether a part's standby has all of the cut.
func (c *cut) awaitStandby(ctx context.Context, p Part) bool {
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	for began := time.Now(); ; {
		reply, err := step(ctx, c.fleet, p, eval.Step{Verb: eval.Confirm, At: c.at}, nil)
		switch {
		case err == nil && reply.Verdict == eval.Done && reply.Last >= p.Bounds.Last:
			return true
		case err == nil && reply.Verdict == eval.Done:
			p.Bounds.First = reply.Last + 1
		case err == nil && time.Since(began) >= lagPatience, sleep(ctx, retryAfter) != nil:
			return false
		}
	}
}

// doubter returns the first later backup which shows that a failover may have dropped writes that the chain's first has of a
// stored table, and cannot say which. It returns nil if there is none.
func (c chain) doubter(table string) *Manifest {
	exposed := slices.DeleteFunc(slices.Clone(c[0].Files), func(f File) bool { return f.Table != table || !f.Unconfirmed })
	for i := 1; i < len(c) && len(exposed) > 0; i++ {
		doubts := false
		exposed = slices.DeleteFunc(exposed, func(was File) bool {
			lost, unconfirmed := c[i].fateOf(was)
			doubts = doubts || lost && slices.ContainsFunc(c[1:i+1], func(m *Manifest) bool { return !m.continues(table) })
			return lost || !unconfirmed
		})
		if doubts {
			return c[i]
		}
	}
	return nil
}

// fateOf reports whether any position of an earlier backup's file has been failed over since, and whether any is still unconfirmed.
func (m *Manifest) fateOf(was File) (lost, unconfirmed bool) {
	for _, now := range m.Files {
		if now.Table == was.Table && now.First <= was.Last && was.First <= now.Last {
			lost, unconfirmed = lost || now.LossEpoch > was.LossEpoch, unconfirmed || now.Unconfirmed
		}
	}
	return lost, unconfirmed
}
