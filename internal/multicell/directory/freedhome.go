package directory

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// This file deals with a record that names a copy which its cell has freed. If that is the home, it reopens the span.
//
// That happens if an operator has a restored directory overrule a move that it had forgotten. The span's later home is
// then set aside as a stray, and the earlier one has nothing to serve. An empty copy would deny that the keys exist, so
// the stray becomes the home again. Nothing is lost by that, because a copy with no ranges has acknowledged nothing.
//
// It takes two records, like a move. The first freezes the span. See journal/bugs/2421-a-span-that-is-given-back-to-a-freed-copy.md.

// CodeCopyFreed is the problem of a span whose home has no copy of it.
const CodeCopyFreed = "copy_freed"

func (d *draft) freed(s fleet.Span, c fleet.Copy) bool {
	return slices.Contains(d.account(s, c.Cell).Freed, c.Table)
}

func (d *draft) partlyFreed(s fleet.Span, c fleet.Copy) bool {
	return slices.Contains(d.account(s, c.Cell).PartlyFreed, c.Table)
}

func (d *draft) homeIsFreed(s fleet.Span) bool { return d.freed(s, s.Home) }

// giveUpFreedCopies drops a follower that its cell has freed. It splits a span of which a copy is only partly left, as the
// forgotten history had, until each piece of that copy is wholly there or wholly gone.
func (d *draft) giveUpFreedCopies(s fleet.Span) {
	partly := func(c fleet.Copy) bool { return d.partlyFreed(s, c) }
	uneven := partly(s.Home) || s.Standby != nil && partly(s.Standby.Copy) || d.homeIsFreed(s) && slices.ContainsFunc(s.Copies(), partly)
	switch {
	case s.Phase != fleet.Serving:
	case s.Incoming != nil && (uneven || partly(s.Incoming.Copy) || d.freed(s, s.Incoming.Copy)):
		d.giveUp(s)
	case s.Standby != nil && d.freed(s, s.Standby.Copy):
		d.amend(s, func(n *note) { n.To = "" })
		d.dropStandby(s)
	case uneven:
		d.amend(s, func(n *note) { n.To = "" })
		d.split(s)
	}
}

// laterHome returns the index of the retired copy that should replace a span's freed home, or -1.
//
// The choice must be beyond doubt, and is otherwise left to an operator. So every cell must have had its chance to
// report a stray, there must be only one, and it must have ranges for the whole span.
func (d *draft) laterHome(s fleet.Span) int {
	unheard := func(c fleet.Cell) bool { return !d.live(c.Name) || !d.Map.Hears(c.Name) }
	if !d.homeIsFreed(s) || slices.ContainsFunc(d.Map.Members(), unheard) {
		return -1
	}
	isStray := func(r fleet.RetiredCopy) bool { return r.Stray && !d.freed(s, r.Copy) }
	i := slices.IndexFunc(s.RetiredCopies, isStray)
	if i < 0 || slices.ContainsFunc(s.RetiredCopies[i+1:], isStray) {
		return -1
	}
	r := s.RetiredCopies[i]
	if r.Epoch <= s.Epoch || r.Failover != 0 || r.Whole || !d.account(s, r.Cell).Enacted || d.partlyFreed(s, r.Copy) {
		return -1
	}
	return i
}

// beginReinstatement drops the followers too. They follow the freed copy, so the later home has gone on from them.
// The standby is kept, because it is the only other copy.
func (d *draft) beginReinstatement(s fleet.Span) {
	d.amend(s, func(n *note) { n.To, n.Condemned = "", false })
	if s.Standby != nil {
		kept := fleet.RetiredCopy{Copy: s.Standby.Copy, Epoch: s.Epoch, CutKnown: true, Ahead: true, Fallback: true}
		s.RetiredCopies = append(slices.Clone(s.RetiredCopies), kept)
	}
	s.Phase = fleet.Frozen
	s.Standby, s.Incoming = nil, nil
	d.put(s, "frozen, because its home has freed its copy")
}

func (d *draft) finishReinstatement(s fleet.Span) {
	i := d.laterHome(s)
	if i < 0 {
		if d.age(s) >= d.pace.Silence {
			d.resume(s, "move put off")
		}
		return
	}
	later := s.RetiredCopies[i]
	s.RetiredCopies = slices.Delete(slices.Clone(s.RetiredCopies), i, i+1)
	s = withRetiredLogs(s, slices.Concat(s.EarlierKeepers, s.Keepers()), s.Epoch)
	s.Epoch, s.Keeper, s.OldKeeper, s.EarlierKeepers = later.Epoch, nil, nil, nil
	d.put(d.beginEpoch(s, byReinstatement, later.Copy), "given back to its later home")
}

// freedHomes returns a problem for each cell that has freed the copy of a span whose home it is.
func (d *draft) freedHomes() (problems []adminapi.Problem) {
	const format = "%s has freed its copy of table %s, so spans are closed (%d); they reopen if a later home reports and " +
		"every cell is up, or else see `cellstone cell failover %[1]s --dry-run`"
	for _, c := range d.Map.Cells {
		if closed := d.spans(func(s fleet.Span) bool { return s.Home.Cell == c.Name && d.homeIsFreed(s) }); len(closed) > 0 {
			problems = append(problems, problem(CodeCopyFreed, format, c.Name, closed[0].Table, len(closed)))
		}
	}
	return problems
}
