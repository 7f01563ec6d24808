package spanmanager

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// suspectHomes returns the stored records that make this cell a home, less the parts whose copies have since become
// followers in a new map. The rest become strays if that map strands them.
//
// The stored map can be older than the copies, because an operator can take the metadata range back alone. To set such a
// copy aside would cost its span a good standby. See journal/2521-a-good-standby-is-taken-for-a-restored-home.md.
func (e *Envoy) suspectHomes(t *actor.Task, m *fleet.Map) (suspects []fleet.Span) {
	homes := e.homes()
	following := map[keyspace.Bounds]bool{} // By the bounds of a span of m, in the old home's copy.
	actor.Each(t, homes, func(t *actor.Task, old fleet.Span) {
		actor.Each(t, stranding(m, old), func(t *actor.Task, s fleet.Span) {
			following[s.Bounds(old.Home)] = e.hasBecomeFollower(t, old, s)
		})
	})
	for _, old := range homes {
		successors := stranding(m, old)
		cleared := func(s fleet.Span) bool { return following[s.Bounds(old.Home)] }
		if !slices.ContainsFunc(successors, cleared) {
			suspects = append(suspects, old)
			continue
		}
		for _, s := range slices.DeleteFunc(successors, cleared) { // The span has split, and its parts differ.
			part := old
			part.First, part.Last = max(old.First, s.First), min(old.Last, s.Last)
			suspects = append(suspects, part)
		}
	}
	return suspects
}

// stranding returns the spans of a map that strand an older record.
func stranding(m *fleet.Map, old fleet.Span) (spans []fleet.Span) {
	for _, s := range m.Spans {
		if s.Strands(old) {
			spans = append(spans, s)
		}
	}
	return spans
}

// hasBecomeFollower reports whether s has the home of an old record as its standby, and every range of that copy
// already follows the stream and epoch that s names. Such ranges have taken no write under the old record since.
//
// It reports false if any range has another role, or does not answer in time. That range may be from old disks.
func (e *Envoy) hasBecomeFollower(t *actor.Task, old, s fleet.Span) bool {
	if s.Standby == nil || s.Standby.Copy != old.Home {
		return false
	}
	// The stored record is still being assigned, so it must not be able to replace a role that was found here.
	stored := eval.Role{Epoch: old.Epoch, Revision: old.Revision}
	differs := false
	asking := t.Go(func(t *actor.Task) {
		actor.Each(t, t.Pieces(e.config.Name, s.Bounds(old.Home)), func(t *actor.Task, piece keyspace.Bounds) {
			for {
				answer := e.askRole(t, piece)
				differs = differs || !answer.Role.Follows(s.Epoch, s.Standby.Stream) || answer.Role.Compare(stored) <= 0
				if differs || answer.Bounds.Last >= piece.Last {
					return
				}
				piece.First = answer.Bounds.Last + 1
			}
		})
	})
	defer asking.Stop()
	return t.Until(fleet.ProbeTimeout, func() bool { return differs || asking.Ended() }) && !differs
}

// askRole returns once the first range within some bounds has answered. An assignment with no role changes nothing.
func (e *Envoy) askRole(t *actor.Task, bounds keyspace.Bounds) (answer eval.Assigned) {
	for ; ; t.Sleep(retryAfter) {
		cmd := eval.Control{Assign: &eval.Assign{Bounds: bounds}}.Command(bounds, nil)
		if _, err := eval.ParseAnswer(t.Exec(e.config.Name, cmd, actor.Timeout), &answer); err == nil {
			return answer
		}
	}
}

// noteLoneHome stores that a range of a span's standby was found in an old role, as a home with no follower. That range
// may have acknowledged writes, so the copy must be kept for a salvage when it is replaced. Until then it remains the
// standby, with a gap, and can be promoted. See journal/2820-a-standbys-range-goes-back-to-being-a-home.md.
func (e *Envoy) noteLoneHome(t *actor.Task, s fleet.Span, found eval.Role) {
	defer e.learning.Enter(t)()
	old := fleet.Span{
		ID: s.ID, Table: s.Table, First: s.First, Last: s.Last,
		Epoch: found.Epoch, Revision: found.Revision, Phase: fleet.Serving, Home: s.Standby.Copy,
	}
	// The new role also discards the range's record of its deletes. A follower that no span has makes the remnant
	// Streamed, so that a salvage finds them by comparing the copy with the home.
	old.Standby = &fleet.Follower{Copy: fleet.Copy{Cell: e.config.Name}}
	next := e.record.Value
	next.LoneHomes = append(slices.Clone(next.LoneHomes), old)
	for e.record.Save(t, next) != nil {
		t.Sleep(retryAfter) // The envoy is deposed, and its successor finds the range as it is.
	}
}

// servedPastMove returns records for the homes on which this span manager has held a lease, although a new map shows
// that they had frozen and moved. Their followers went back with them, and granted it. They are kept like lone homes.
// See journal/2920-both-ends-of-a-move-are-restored.md.
func (e *Envoy) servedPastMove(m *fleet.Map) (served []fleet.Span) {
	for _, old := range fleet.OfUsers(e.homes()) {
		leased := func(l fleet.Lease) bool {
			return l.Until > 0 && l.Epoch == old.Epoch && l.Bounds == old.Bounds(old.Home)
		}
		if old.Phase != fleet.Serving || !slices.ContainsFunc(e.leases.held, leased) {
			continue
		}
		for _, s := range m.Spans {
			part := old
			part.First, part.Last = max(old.First, s.First), min(old.Last, s.Last)
			// As in noteLoneHome, a follower that no span has makes the record a restored home's.
			part.Standby, part.Incoming = &fleet.Follower{Copy: fleet.Copy{Cell: e.config.Name}}, nil
			overlaps := s.Table == old.Table && part.First <= part.Last
			if overlaps && s.Epoch == old.Epoch+1 && s.Handover != 0 && !s.Strands(old) {
				served = append(served, part)
			}
		}
	}
	return served
}

// reviewLoneHomes divides the noted copies into those that a new map still has as standbys, and those that it has
// replaced. It leaves out one that has been promoted, and so keeps its writes.
func (e *Envoy) reviewLoneHomes(m *fleet.Map) (standbys, replaced []fleet.Span) {
	for _, old := range slices.Concat(e.record.Value.LoneHomes, e.servedPastMove(m)) {
		successors := stranding(m, old)
		dropsIt := func(s fleet.Span) bool { return s.Standby == nil || s.Standby.Copy != old.Home }
		if slices.ContainsFunc(successors, dropsIt) {
			replaced = append(replaced, old)
		} else if len(successors) > 0 {
			standbys = append(standbys, old)
		}
	}
	return standbys, replaced
}
