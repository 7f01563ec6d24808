package spanmanager

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A verdict says what may be done with an unplaced copy. That of a whole is the greatest of its parts'.
type verdict int

const (
	spare       verdict = iota // Its home has all that it has, or an operator has given up the rest.
	overtook                   // It may have writes that a failover dropped, and is kept for a salvage.
	mayHaveMore                // It may have writes of any age that its home lacks, and is kept too.
	undecided
)

func (e *Manager) judge(t *actor.Task, old fleet.Span) (whole verdict) {
	for _, p := range e.partsOf(old) {
		whole = max(whole, e.judgePart(t, old, p))
	}
	return whole
}

// judgePart goes by the home's record of the followers that it has dropped. If that should have the copy, and does not, the
// home has gone back to before it had it. For any other copy, only the map can tell what the span may have lost since.
func (e *Manager) judgePart(t *actor.Task, old fleet.Span, p unplacedPart) verdict {
	placed := slices.ContainsFunc(e.config.Cell.CellMap().Ranges, func(r cell.Placement) bool { return r.Bounds.Overlaps(p.bounds) })
	reached, known := kv.Timestamp(kv.MaxTimestamp), false
	if placed { // The cell may have had no room for it.
		reached, known = e.reachOf(t, p)
	}
	if known && reached == 0 {
		return spare
	}
	s, has := p.span, kv.Timestamp(kv.MaxTimestamp)
	awaitsCut := slices.ContainsFunc(s.RetiredCopies, func(r fleet.RetiredCopy) bool { return !r.CutKnown })
	answered := !awaitsCut && eachAccount(t, s.Home.Cell, s.Bounds(s.Home), p.copy, func(a eval.Account) bool {
		has = min(has, a.Has)
		return a.Open && a.Role.Epoch == s.Epoch
	})
	found := judgeReach(s, old, reached, has)
	switch {
	case !answered, placed && !known && found != spare:
		return undecided
	case !placed:
		return spare
	}
	return found
}

// judgeReach compares how far an unplaced copy has come with the home's eval.Account.Has, and with the span's record.
func judgeReach(s, old fleet.Span, reached, has kv.Timestamp) verdict {
	cut, failedOver := s.FirstCutSince(old.Epoch)
	switch recorded := old.Unproven && !failedOver && (has != 0 || s.Epoch == old.Epoch); {
	case recorded && reached <= has:
		return spare
	case recorded, s.WentBackIn > old.Epoch, slices.Contains(s.Uncompared, old.Home.Table):
		return mayHaveMore
	case !old.Unproven, s.LossEpoch <= old.Epoch, failedOver && cut.KeepsAllUpTo(reached):
		return spare
	case failedOver:
		return overtook
	}
	return mayHaveMore
}

// reachOf returns the latest eval.Account.Reached of a part, once it is retired. Until then it returns kv.MaxTimestamp.
func (e *Manager) reachOf(t *actor.Task, p unplacedPart) (reached kv.Timestamp, known bool) {
	if !eachAccount(t, e.config.Name, p.bounds, p.copy, func(a eval.Account) bool {
		reached = max(reached, a.Reached)
		return a.Role.Mode == eval.Retired
	}) {
		return kv.MaxTimestamp, false
	}
	return reached, true
}

// eachAccount asks every range within some bounds about a copy. It reports whether all answered, and accept took each answer.
func eachAccount(t *actor.Task, cellName string, bounds keyspace.Bounds, c fleet.Copy, accept func(eval.Account) bool) bool {
	all := true
	actor.Each(t, t.Pieces(cellName, bounds), func(t *actor.Task, piece keyspace.Bounds) {
		for ask := (eval.Control{Dropped: &eval.Dropped{Copy: c.Table}}); all; {
			var answer eval.Account
			_, err := eval.ParseAnswer(t.Exec(cellName, ask.Command(piece, nil), actor.Timeout), &answer)
			if all = all && err == nil && accept(answer); answer.Bounds.Last >= piece.Last {
				return
			}
			piece.First = answer.Bounds.Last + 1
		}
	})
	return all
}

// attest serves fleet.MethodAttest. A report would not do, since a range can have gone back after it last answered.
func (e *Manager) attest(t *actor.Task, homes []fleet.Span) (none struct{}, _ error) {
	e.attestations++
	asked := e.attestations
	for _, s := range homes {
		if d := e.duties[s.ID]; d != nil {
			d.hurried = true
		}
	}
	unproven := func(s fleet.Span) bool { return !e.duties[s.ID].isFor(s) || e.duties[s.ID].attests < asked }
	if !t.Until(fleet.ProbeTimeout, func() bool { return !slices.ContainsFunc(homes, unproven) }) {
		return none, adminapi.Errorf(adminapi.Refused, adminapi.CodeNotReady, "a range of %s is closed, or does not answer", e.config.Name)
	}
	return none, nil
}
