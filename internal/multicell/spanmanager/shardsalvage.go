package spanmanager

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// shardPageSize is that of every page but the first. Each costs a round trip between regions, and must fit in a frame as JSON.
const shardPageSize = 3 << 20

// salvageShard serves fleet.MethodSalvageShard. Its list is replayed with nobody to check it, so it refuses unless the
// backlog has exactly the writes that were dropped. Rows that stand in for lost entries would show no deletes.
func (e *Manager) salvageShard(t *actor.Task, req fleet.ShardSalvageRequest) (page fleet.ShardSalvagePage, _ error) {
	parts := e.retiredPartsFrom(fleet.SalvageCursor{Table: req.Copy, From: req.Position})
	i := slices.IndexFunc(parts, func(w retiredPart) bool {
		return w.Failover == req.Failover && w.bounds.Contains(req.Copy, req.Position)
	})
	if i < 0 || !parts[i].CutKnown {
		return page, adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "%s does not know yet which of its writes were dropped", e.config.Name)
	}
	if !e.marks.fetched { // A home opens without them, but it can still close when they come. A shard could not.
		return page, adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "%s has yet to hear from the directory whether its disks are old", e.config.Name)
	}
	w := parts[i]
	w.bounds.First, w.bounds.Last = req.Position, req.Position
	size := 0
	if len(req.Place) > 0 {
		size = shardPageSize
	}
	answer, uncertain, err := e.readRetired(t, w, req.Place, size)
	if err != nil {
		return page, err
	}
	if uncertain || answer.Partial || answer.LacksDeletes || w.unrecordedDeletes || w.Stray || w.HomeWentBack || answer.WentBack {
		return page, adminapi.Errorf(adminapi.Refused, fleet.CodePartialSalvage,
			"%s cannot list exactly what was dropped, because its backlog overflowed or it went back to older data", e.config.Name)
	}
	page = fleet.ShardSalvagePage{Writes: answer.Writes, Next: answer.Place, Torn: answer.Torn}
	if n := len(page.Writes); n > 0 {
		page.Left = answer.Last.Sub(page.Writes[n-1].Version)
	}
	return page, nil
}
