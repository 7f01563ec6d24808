package spanmanager

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
)

// revokeAfter is how long the directory must have been silent before a move is called off. It outlasts an election.
const revokeAfter = 5 * fleet.RenewEvery

// endStalledMoves opens the spans that were frozen for a move to this cell when the directory fell silent.
func (e *Envoy) endStalledMoves(t *actor.Task) {
	if e.directorySilence(t) < revokeAfter {
		return
	}
	var homes []string
	for _, s := range e.spans {
		follows := slices.ContainsFunc(s.Followers(), func(f fleet.Follower) bool { return f.Cell == e.config.Name })
		if s.Phase == fleet.Frozen && follows && !slices.Contains(homes, s.Home.Cell) {
			homes = append(homes, s.Home.Cell)
		}
	}
	actor.Each(t, homes, func(t *actor.Task, home string) {
		// The home may be the only cell that has heard how the move ended. If it is down, the span would stay closed
		// anyway, and a move that the directory has stored is the better outcome.
		if e.exchangeMaps(t, home) && e.revokeMovesFrom(t, home) {
			e.exchangeMaps(t, home) // The sooner it hears, the less likely it is to act on a move that is void.
		}
	})
}

// exchangeMaps reports whether another cell now has the same map as this one.
func (e *Envoy) exchangeMaps(t *actor.Task, name string) bool {
	p := petitioner{grantor: name, behind: true}
	err := e.ask(t, &p, func(petition fleet.Petition) (fleet.Renewal, error) {
		return actor.Call[fleet.Renewal](t, actor.Chief(name), fleet.MethodRenew, petition, actor.Timeout)
	})
	return err == nil && !p.behind
}

// revokeMovesFrom goes by the stored map, so that this cell stores either a move or its revocation, and never both.
func (e *Envoy) revokeMovesFrom(t *actor.Task, home string) (stored bool) {
	defer e.learning.Enter(t)()
	var revoked fleet.Map
	for _, s := range e.spans {
		if s.Home.Cell == home && e.fleet.MayRevoke(s, e.config.Name) {
			revoked.Spans = append(revoked.Spans, s.Revoke())
		}
	}
	if len(revoked.Spans) == 0 || e.directorySilence(t) < revokeAfter || e.store(t, &revoked) != nil {
		return false
	}
	e.config.Logger.Warn("called off moves, because the directory does not answer", "from", home, "spans", len(revoked.Spans))
	return true
}
