package backup

import (
	"context"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/changefeed"
	"github.com/cellstone/cellstone/internal/model/keyspace"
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
			if !storedTables(c[i].Tables)[table] { // It has been dropped, so only the others can show a failover.
				lost, unconfirmed = c[i].showsLossSince(c[i-1]), false
			}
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

func (m *Manifest) showsLossSince(earlier *Manifest) bool {
	return slices.ContainsFunc(earlier.Files, func(was File) bool {
		lost, _ := m.fateOf(was)
		return lost
	})
}

// hadLossAfter reports whether the backup is from after a loss that came later than what a notice goes back to.
func (m *Manifest) hadLossAfter(table string, d *Dropped) bool {
	return slices.ContainsFunc(m.Files, func(f File) bool {
		return f.Table == table && f.First <= d.Last && d.First <= f.Last && f.LossEpoch > d.AfterEpoch
	})
}

// confirms reports whether no failover could drop the writes that the backup has of some positions. Those of a70e083e do not say.
func (m *Manifest) confirms(table string, first, last keyspace.Position) bool {
	_, unconfirmed := m.fateOf(File{Table: table, First: first, Last: last})
	return m.Fleet != "" && !unconfirmed
}

// confirms reports whether one of the backups has a change, and shows that no failover could drop it. If the fleet has lost it all
// the same, disks were put back, and the backups may have its only copy.
func (c chain) confirms(table string, change *changefeed.Change) bool {
	p := keyspace.PositionOf(change.Key)
	return slices.ContainsFunc(c, func(m *Manifest) bool { return change.Version <= m.Cut && m.confirms(table, p, p) })
}

// A lossNotice is a Dropped, with the place in a table's history of the backup that has it.
type lossNotice struct {
	*Dropped
	link int
}

func (c chain) notices(table string) (all []lossNotice) {
	for i, link := range c {
		for _, file := range link.changeFiles(table) {
			if file.Dropped != nil {
				all = append(all, lossNotice{file.Dropped, i})
			}
		}
	}
	return all
}
