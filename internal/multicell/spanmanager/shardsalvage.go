package spanmanager

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// Each page costs a round trip between regions, and must fit in a frame. The first is small, so that it soon shows whether
// the cell answers.
const firstShardPage, shardPage = 256 << 10, 6 << 20

// salvageShard serves fleet.MethodSalvageShard.
func (e *Manager) salvageShard(t *actor.Task, req fleet.ShardSalvageRequest) (*fleet.ShardSalvagePage, error) {
	w, err := e.oldHomeFor(req)
	if err != nil {
		return nil, err
	}
	w.bounds.Last = req.Position
	size := firstShardPage
	if len(req.Place) > 0 {
		size = shardPage
	}
	answer, writes, err := e.readExactly(t, w, req.Place, size)
	if err != nil {
		return nil, err
	}
	return &fleet.ShardSalvagePage{Writes: writes, Next: answer.Place, Torn: answer.Torn, Left: answer.Left}, nil
}

// checkKept serves fleet.MethodCheckKept.
func (e *Manager) checkKept(t *actor.Task, req fleet.ShardSalvageRequest) (fleet.KeptThrough, error) {
	w, err := e.oldHomeFor(req)
	for place := []byte(nil); err == nil; {
		var answer eval.Salvaged
		var writes []byte
		switch answer, writes, err = e.readExactly(t, w, place, firstShardPage); {
		case err != nil:
		case len(writes) > 0 || len(answer.Place) == 0 && answer.Bounds.Last >= w.bounds.Last:
			return fleet.KeptThrough{All: len(writes) == 0, Last: w.bounds.Last}, nil
		case len(answer.Place) == 0:
			w.bounds.First = answer.Bounds.Last + 1
		}
		place = answer.Place
	}
	return fleet.KeptThrough{}, err
}

// oldHomeFor returns the retired part that a request names, from its position on.
func (e *Manager) oldHomeFor(req fleet.ShardSalvageRequest) (w retiredPart, _ error) {
	parts := e.retiredPartsFrom(fleet.SalvageCursor{Table: req.Copy, From: req.Position})
	i := slices.IndexFunc(parts, func(w retiredPart) bool {
		return w.Failover == req.Failover && w.bounds.Contains(req.Copy, req.Position)
	})
	if i < 0 || !parts[i].CutKnown {
		return w, adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "%s does not know yet which of its writes were dropped", e.config.Name)
	}
	if !e.marks.fetched { // A home opens without them, but it can still close when they come. A shard could not.
		return w, adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "%s has yet to hear from the directory whether its disks are old", e.config.Name)
	}
	w = parts[i]
	w.bounds.First = req.Position
	return w, nil
}

// readExactly is readRetired for a list that is acted on with nobody to check it. It refuses unless the backlog has exactly the
// writes that were dropped. Rows that stand in for lost entries would show no deletes.
func (e *Manager) readExactly(t *actor.Task, w retiredPart, place []byte, pageSize int) (eval.Salvaged, []byte, error) {
	answer, writes, uncertain, err := e.readRetired(t, w, place, pageSize)
	if err == nil && (uncertain || answer.Partial || answer.LacksDeletes || w.unrecordedDeletes || w.Stray || w.HomeWentBack || answer.WentBack) {
		err = adminapi.Errorf(adminapi.Refused, fleet.CodePartialSalvage,
			"%s cannot list exactly what was dropped, because its backlog overflowed or it went back to older data", e.config.Name)
	}
	return answer, writes, err
}

// compareLog serves fleet.MethodCompareLog. A log is ahead if its salvage would list anything.
func (e *Manager) compareLog(t *actor.Task, c fleet.LogComparison) (fleet.LogComparison, error) {
	logs := e.retiredLogsFrom(fleet.SalvageCursor{Table: c.Log, From: c.Position})
	if len(logs) == 0 || logs[0].Table != c.Log || logs[0].span.First > c.Position {
		return c, adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "%s has yet to hear that its log is retired", e.config.Name)
	}
	page, next, err := logs[0].list(t, c.Place, false)
	c.Place, c.Ahead = next, len(page.Writes) > 0
	return c, err
}
