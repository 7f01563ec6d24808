package directory

import (
	"cmp"
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A cell runs tasks only if it is home to a job shard. Tables are shared out by position, and in a fleet of very many cells
// all of one cell's spans can fall between job shards. So balancing gives such a cell a job shard, and takes no cell's
// last. See journal/bugs/1312.

// jobShardsByHome counts the job shards that each cell is home to in some spans.
func jobShardsByHome(spans []fleet.Span) map[string]int {
	counts := map[string]int{}
	for _, s := range spans {
		counts[s.Home.Cell] += s.JobShards()
	}
	return counts
}

// shareOutWithJobShards returns the next step toward fair shares of a table. Once it has those, job shards come next.
func (d *draft) shareOutWithJobShards(table fleet.Table, homes []string) (chore, bool) {
	c, needed := d.shareOut(table, homes)
	if needed || table.Name != fleet.JobsTable {
		return c, needed
	}
	return d.giveJobShard(homes)
}

// giveJobShard moves a job shard to a home that has none, from the home that has the most.
func (d *draft) giveJobShard(homes []string) (chore, bool) {
	spans := d.spans(fleet.Span.System)
	counts := jobShardsByHome(spans)
	byCount := func(a, b string) int { return cmp.Compare(counts[a], counts[b]) }
	poor, rich := slices.MinFunc(homes, byCount), slices.MaxFunc(homes, byCount)
	if counts[poor] > 0 || counts[rich] < 2 {
		return chore{}, false
	}
	offered := slices.DeleteFunc(spans, func(s fleet.Span) bool { return s.Home.Cell != rich || s.JobShards() == 0 })
	s, what := slices.MinFunc(offered, byShare), poor+" has no part of the table of jobs"
	if len(offered) == 1 {
		return chore{s, func() { d.split(s) }, what}, true
	}
	return chore{s, func() { d.move(s, poor) }, what}, true
}

// holdsAllJobShards reports whether a span has all of the job shards that some spans have, if they have any.
func holdsAllJobShards(s fleet.Span, spans []fleet.Span) bool {
	return s.JobShards() > 0 && s.JobShards() == jobShardsByHome(spans)[s.Home.Cell]
}

// checkJobShardFor refuses to make a cell active if there would be more active cells than job shards.
func (d *draft) checkJobShardFor(cellName string) error {
	others := 0
	for _, c := range d.Map.Cells {
		if c.Duty == fleet.Active && c.Name != cellName {
			others++
		}
	}
	if others < fleet.JobShards {
		return nil
	}
	return adminapi.Errorf(adminapi.Refused, "too_many_cells", "a fleet has at most %d active cells, so %s cannot be one; nothing was changed", fleet.JobShards, cellName).
		Advise("Add its nodes to other cells, or drain a cell first.")
}
