package directory

import (
	"cmp"
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
)

// A standby that is replaced may have writes that no other follower has, and its home may have lost them, or may yet. So it
// is kept until its home proves that the successor has them all; see fleet.FinalFigure. Without that proof it stays until an
// operator forgets it. See journal/3071-the-proof-that-frees-a-replaced-standby.md.

// keepReplaced returns a span with its standby as a retired copy, as the incoming copy is about to take its place.
func (d *draft) keepReplaced(s fleet.Span) fleet.Span {
	if kept := d.keepIfAhead(s, s.Standby); s.Standby == nil || len(kept.RetiredCopies) > len(s.RetiredCopies) {
		return kept
	}
	// A change to a job waits for both followers, and a broken stream had stopped before its replacement began.
	if s.System() || backfillingAgain(s) {
		return s
	}
	return keepUntilProven(s, d.standing(s, *s.Incoming).stream.Watermark)
}

// keepUntilProven returns a span with its standby as a Provisional retired copy. Another follower has every write up to copied.
func keepUntilProven(s fleet.Span, copied kv.Timestamp) fleet.Span {
	s.RetiredCopies = append(slices.Clone(s.RetiredCopies), fleet.RetiredCopy{
		Copy: s.Standby.Copy, Epoch: s.Epoch, CutKnown: true, Ahead: true, Unchecked: s.Standby.Stream, Provisional: true,
		BoundaryEntries: []fleet.BoundaryEntry{{First: s.First, Last: s.Last, From: copied + 1, At: kv.MaxTimestamp, Unseen: copied + 1}},
	})
	return s
}

// needsSuccessor reports whether a span keeps a replaced standby that only its present home can free, and only once
// another standby has caught up with it.
func needsSuccessor(s fleet.Span) bool {
	return slices.ContainsFunc(s.RetiredCopies, func(r fleet.RetiredCopy) bool {
		_, failedOver := s.FailoverSince(r)
		return r.Provisional && !failedOver
	})
}

// awaitsSuccessor reports whether the span has that standby too. It does not move meanwhile.
func awaitsSuccessor(s fleet.Span) bool { return s.Standby != nil && needsSuccessor(s) }

// settleReplaced takes one of a span's replaced standbys a step further.
func (d *draft) settleReplaced(s fleet.Span) {
	for i, r := range s.RetiredCopies {
		switch {
		case r.Unchecked == 0 || s.Phase != fleet.Serving || d.touched[s.ID]:
		case r.Provisional && d.waitsInVain(s, r):
			d.keepRetiredCopy(s, i, r.Checked(0))
		case r.Provisional:
			d.takeFigure(s, i)
		default:
			d.takeCheck(s, i)
		}
	}
}

// waitsInVain reports whether a replaced standby waits for a successor that its table's policy has since ruled out.
func (d *draft) waitsInVain(s fleet.Span, r fleet.RetiredCopy) bool {
	table := d.tableOf(s)
	mayHold := func(c fleet.Cell) bool { return c.Name != s.Home.Cell && allowsRegion(table, c.Region) }
	_, failedOver := s.FailoverSince(r)
	return !failedOver && s.Standby == nil && (table.NoStandby || len(table.Regions) > 0 && !slices.ContainsFunc(d.Map.Cells, mayHold))
}

// takeFigure acts on the home's word about a Provisional retired copy.
func (d *draft) takeFigure(s fleet.Span, i int) {
	r := s.RetiredCopies[i]
	home, _ := s.FormerHome(r)
	figures := d.account(s, home.Cell).Figures
	at := slices.IndexFunc(figures, func(f fleet.FinalFigure) bool { return f.Copy == r.Table })
	if at < 0 {
		return
	}
	figure := figures[at]
	failover, failedOver := s.FailoverSince(r)
	switch {
	case figure.Unknown:
		d.keepRetiredCopy(s, i, r.Checked(0))
	case !figure.AwaitsSuccessor && len(figure.History) == 0:
		d.freeRetiredCopy(s, i)
	case !figure.AwaitsSuccessor:
		d.orderCheck(s, i, r, figure)
	case !failedOver || !failover.CutKnown: // The successor may yet catch up, or say where it stopped.
	case cmp.Or(failover.StreamedTo, failover.Cut) > figure.SentToSuccessor: // The successor has followed other disks of the home.
		d.keepRetiredCopy(s, i, r.Checked(0))
	default:
		r.Certain = true
		d.orderCheck(s, i, r, figure)
	}
}

// orderCheck has a retired copy's own cell compare it with what the home had sent to it.
func (d *draft) orderCheck(s fleet.Span, i int, r fleet.RetiredCopy, figure fleet.FinalFigure) {
	r.Provisional = false
	r.BoundaryEntries = []fleet.BoundaryEntry{{First: s.First, Last: s.Last, From: figure.History.Sent() + 1, At: figure.Clock, Unseen: figure.Named + 1}}
	r.History, r.FirstWrites = d.fitHistory(figure.History), figure.History.FirstWrites()
	s.RetiredCopies = slices.Clone(s.RetiredCopies)
	s.RetiredCopies[i] = r
	d.put(s, "noted what its old standby was sent")
}

// takeCheck acts on the result of that check.
func (d *draft) takeCheck(s fleet.Span, i int) {
	r := s.RetiredCopies[i]
	report := d.account(s, r.Cell)
	switch ahead, checked := report.Ahead[r.Table]; {
	case !checked:
	case ahead && r.Certain && len(r.History) == 0: // Its end is unknown, but its home had all that it had.
		d.keepRetiredCopy(s, i, beyondCut(s, r))
	case ahead:
		d.keepRetiredCopy(s, i, r.Checked(report.Unseen[r.Table]))
	case r.Certain && !failoverKeptAll(s, r, report.Reached[r.Table]):
		d.keepRetiredCopy(s, i, beyondCut(s, r))
	case d.reportsOpen(s): // The check may come long after the figure, and the home may have gone back meanwhile.
		d.freeRetiredCopy(s, i)
	}
}

// failoverKeptAll reports whether a replaced standby, which had nothing but what its home had, ended within the cut-off of that
// home's failover.
func failoverKeptAll(s fleet.Span, r fleet.RetiredCopy, reached kv.Timestamp) bool {
	cut, known := s.FirstCutSince(r.Epoch)
	return known && s.WentBackIn <= r.Epoch && reached != 0 && cut.KeepsAllUpTo(reached)
}

// beyondCut is for a replaced standby that had nothing but what its home had, and whose successor was promoted before it had
// caught up. Its salvage lists what lies beyond that failover's cut-off.
func beyondCut(s fleet.Span, r fleet.RetiredCopy) fleet.RetiredCopy {
	r = r.Checked(0)
	if home, found := s.FailoverSince(r); found {
		r.BoundaryEntries = append([]fleet.BoundaryEntry{{First: s.First, Last: s.Last, From: home.Cut + 1, At: home.Cut}}, home.BoundaryEntries...)
	}
	return r
}

func (d *draft) keepRetiredCopy(s fleet.Span, i int, r fleet.RetiredCopy) {
	s.RetiredCopies = slices.Clone(s.RetiredCopies)
	s.RetiredCopies[i] = r
	d.put(s, "may lack writes of its old standby, which is kept in "+r.Cell)
}

func (d *draft) freeRetiredCopy(s fleet.Span, i int) {
	s.NoteLossless(s.RetiredCopies[i])
	what := "freed its old standby in " + s.RetiredCopies[i].Cell
	s.RetiredCopies = slices.Delete(slices.Clone(s.RetiredCopies), i, i+1)
	d.put(s, what)
}

// maxHistories bounds the bytes of all the retired copies' histories, which as JSON then take a third of the directory's row.
// That is enough for about 8,000 ranges.
const maxHistories = 256 << 10

// fitHistory returns a history for a retired copy. If the map has no room for it, it returns a coarse one, with which the copy
// is kept for a salvage if it has any entry that it had not acknowledged.
func (d *draft) fitHistory(h fleet.History) fleet.History {
	size := len(h)
	for _, s := range d.Map.Spans {
		for _, r := range s.RetiredCopies {
			size += len(r.History)
		}
	}
	if size > maxHistories {
		return h.Coarse()
	}
	return h
}
