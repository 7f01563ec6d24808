package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// Only a node decides whether one of its copies may be erased; see multiraft/erase.go. But a removal takes all that it has
// out of reach, so that waits until the node has decided, and its checkpoints have been salvaged. See journal/bugs/5086.

// keptWrites is what a node's last report showed of writes that the cell may lack.
type keptWrites struct {
	checkpoints int
	undecided   cell.RangeID    // A copy that may yet need a checkpoint, or zero.
	asOf        cell.TrustEpoch // The map's latest when the report came.
}

// noteKeptWrites takes a whole report, before any learner has been set aside.
func (c *Core) noteKeptWrites(now time.Time, r *Report) {
	s := &r.StatusReport
	kept := keptWrites{
		checkpoints: len(s.Checkpoints), undecided: cmp.Or(slices.Concat(s.NoRoomToCheckpoint, s.Orphans)...), asOf: c.latestTrust,
	}
	for own := range copiesIn(s) {
		if c.predatesLoss(own) {
			kept.undecided = own.Range.ID
		}
	}
	if c.latestTrust > 0 {
		givenUp, _ := c.checkHistory(s) // It may be a part that the map never had.
		kept.undecided = cmp.Or(givenUp, kept.undecided)
	}
	for i := range s.FormerVoters {
		if own := &s.FormerVoters[i].Range; !c.isLedBeyond(now, own) {
			kept.undecided = own.ID
		}
	}
	c.kept[r.Node] = kept
}

// predatesLoss reports whether a copy is from before a trust of its range, or of a table that the map has lost.
func (c *Core) predatesLoss(own *cell.ReplicaStatusReport) bool {
	if w := c.ranges.byID[own.Range.ID]; w != nil {
		return own.AppliedEpoch < cmp.Or(w.trusted, &w.newest).TrustEpoch
	}
	table, known := c.m.TableByID(own.Range.Bounds.Table)
	return !known || own.AppliedEpoch < table.FreedEpoch(own.Range.Bounds)
}

// isLedBeyond reports whether a former voter's keys have a leader that has every move of their range, or have been freed.
// If not, the range may be waiting for an operator to choose a copy.
func (c *Core) isLedBeyond(now time.Time, former *cell.Range) bool {
	w := c.ranges.byID[former.ID]
	if w == nil {
		return c.m.Abandons(former.Bounds)
	}
	leader := c.leadersCopy(now, w)
	return leader != nil && leader.Range.Bounds == former.Bounds && leader.Range.Generation >= former.Generation && !leader.Stranded
}

// withKeptWrites brings a node's row up to date with its last report.
func (c *Core) withKeptWrites(n cell.Node) cell.Node {
	if kept, reported := c.kept[n.ID]; reported {
		n.KeepsWrites, n.TrustEpoch = kept.checkpoints > 0 || kept.undecided != 0, kept.asOf
	}
	return n
}

// checkNothingIsKept refuses the removal of a node that may have writes which no other has. Its ranges have left it.
func (c *Core) checkNothingIsKept(now time.Time, n cell.Node, acceptLoss bool) error {
	switch kept, reported := c.kept[n.ID]; {
	case !reported || !c.health.of(now, n.ID).Live():
		return c.checkAbsentNode(c.withKeptWrites(n), acceptLoss)
	case kept.checkpoints > 0:
		return adminapi.Errorf(adminapi.Refused, "node_has_checkpoints", "%s keeps %s; run `cellstone node salvage %[1]s --forget` first",
			n.Name, counted(kept.checkpoints, "checkpoint"))
	case kept.undecided != 0:
		return adminapi.Errorf(adminapi.Refused, "node_has_replicas",
			"%s has a copy of range %d that may have writes which the cell lacks, and no checkpoint of it; nothing was changed", n.Name, kept.undecided).
			Advise("`cellstone status` shows what that range waits for.")
	}
	return nil
}

func (c *Core) checkAbsentNode(n cell.Node, acceptLoss bool) error {
	var reason string
	switch {
	case acceptLoss:
		return nil
	case n.KeepsWrites:
		reason = "it last reported a checkpoint, or a copy that may need one"
	case n.TrustEpoch < c.latestTrust && n.Pool == cell.PoolCheckout:
		reason = "`cellstone node trust` has given up writes since it last ran"
	default:
		return nil
	}
	return adminapi.Errorf(adminapi.Refused, "loss_not_accepted",
		"%s is down, and may have writes that the cell lacks, because %s; nothing was changed", n.Name, reason).
		Advise("Start it, and run `cellstone node salvage %s`. If its disk is gone for good, add --accept-loss.", n.Name)
}
