package spanmanager

import (
	"bytes"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A span manager begins with the marks that the directory has stored for its cell. Each assignment of a home has its ranges
// check those, and their answers are the next marks, which go back to the directory. See fleet.Mark.

const (
	// marksPatience leaves the time to get the directory's marks by way of another cell.
	marksPatience = 2 * overdue

	// exactMarks is shared among a cell's homes. See fleet.Condense.
	exactMarks = 256

	// timePerMark bounds the ranges that a large cell asks for their marks in a second.
	timePerMark = 2 * time.Millisecond
)

type marks struct {
	all     []fleet.Mark
	fetched bool // They include the directory's.

	directoryUpUntil time.Duration // Another cell has said that the directory answers it.
}

// of returns the marks of a span's home.
func (m *marks) of(s fleet.Span) []fleet.Mark {
	return selectMarks(m.all, func(mark fleet.Mark) bool { return mark.IsOf(s) })
}

func marksWithin(all []fleet.Mark, bounds keyspace.Bounds) []fleet.Mark {
	return selectMarks(all, func(mark fleet.Mark) bool { return mark.Bounds.Overlaps(bounds) })
}

func selectMarks(all []fleet.Mark, match func(fleet.Mark) bool) (selected []fleet.Mark) {
	for _, mark := range all {
		if match(mark) {
			selected = append(selected, mark)
		}
	}
	return selected
}

// takeStoredMarks takes the first marks that come with an answer of the directory's, and has them checked at once.
func (e *Manager) takeStoredMarks(t *actor.Task, answer fleet.Renewal) {
	if answer.HearsDirectory {
		e.marks.directoryUpUntil = t.Now() + overdue
	}
	if answer.Marks == nil || e.marks.fetched {
		return
	}
	decoded, err := answer.Marks.Decode()
	if err != nil {
		e.config.Logger.Error("the directory's marks cannot be read, so a restore of this cell may go unnoticed", "error", err)
	}
	e.marks = marks{all: append(e.marks.all, decoded...), fetched: true}
	for _, d := range e.duties {
		d.hurried = true
	}
}

// awaitsMarks reports whether cold homes should still wait for the directory's marks. They then open without, or a power
// cut would need the directory. Marks that come later are still checked.
func (e *Manager) awaitsMarks(t *actor.Task) bool {
	patience := fleet.SlowRoundTrip
	if t.Now() < e.marks.directoryUpUntil {
		patience = marksPatience
	}
	return !e.marks.fetched && t.Now()-e.started < patience
}

// assignHome is assignAll for a span's home. It replaces the span's marks only if every range has passed them, and is open.
func (e *Manager) assignHome(t *actor.Task, s fleet.Span, d *duty) *copySummary {
	a, fetched, attestations := e.assignment(s, s.Home), e.marks.fetched, e.attestations
	marks, awaitsMarks := e.marks.of(s), e.awaitsMarks(t)
	a.Marks, a.AwaitsMarks, a.AllMarks = append(marks, s.OwnMarks()...), awaitsMarks || e.awaitsSurvey(t, s), fetched
	a.Hold = e.hold(t, s)
	a.Shipped, a.Promoted = d.promotion.shipped, max(a.Promoted, d.promotion.epoch)
	sum := e.assignAll(t, a, &joinBarrier{span: s})
	e.noteClosure(t, s, d, sum.closure)
	e.noteDisks(s, sum, marks, !awaitsMarks)
	if held := sum.held && s.Uncounted == 0; held != d.report.Held {
		d.report.Held = held
		e.news++
	}
	d.began, d.report.MarksUnchecked = sum.began, !fetched
	if d.attests = 0; fetched && !sum.cold && sum.closure == (eval.Closure{}) {
		d.attests = attestations
	}
	if fetched == e.marks.fetched && !sum.cold && !sum.closure.BelowMark {
		next := fleet.Condense(sum.marks, max(1, exactMarks/max(1, len(e.spans))))
		isOfOtherEpoch := func(mark fleet.Mark) bool { return mark.Epoch != s.Epoch }
		if !slices.Equal(next, a.Marks) && !slices.ContainsFunc(sum.marks, isOfOtherEpoch) {
			e.marks.all = append(slices.DeleteFunc(e.marks.all, func(mark fleet.Mark) bool { return mark.IsOf(s) }), next...)
		}
	}
	return sum
}

// isOldShardHome reports whether a copy is one from which a shard or some items may be reopened. Its marks outlive its epoch, since
// nothing else shows that it still has its last writes.
func (e *Manager) isOldShardHome(s fleet.Span, r fleet.RetiredCopy) bool {
	table, _ := e.fleet.Table(s.Table)
	return (table.Shards > 0 || s.CountsUnits()) && r.Failover != 0 && r.Cell == e.config.Name
}

// markOldShardHome covers the writes that such a copy took while it was cut off from the directory.
func (e *Manager) markOldShardHome(s fleet.Span, c fleet.Copy, sum *copySummary) {
	i := slices.IndexFunc(s.RetiredCopies, func(r fleet.RetiredCopy) bool { return r.Copy == c && e.isOldShardHome(s, r) })
	if i < 0 || sum.ranges != 1 {
		return
	}
	last := fleet.Mark{Bounds: s.Bounds(c), Version: sum.lastWrite, Epoch: s.RetiredCopies[i].Epoch}
	if !slices.ContainsFunc(marksWithin(e.marks.all, last.Bounds), func(m fleet.Mark) bool { return m.Version >= last.Version }) {
		e.marks.all = append(e.marks.all, last)
	}
}

// dropOutdatedMarks keeps those of the cell's present homes, and of its shards' old ones.
func (e *Manager) dropOutdatedMarks() {
	homes := e.homes()
	for _, s := range e.spans {
		for _, r := range s.RetiredCopies {
			if e.isOldShardHome(s, r) {
				homes = append(homes, fleet.Span{First: s.First, Last: s.Last, Home: r.Copy, Epoch: r.Epoch})
			}
		}
	}
	e.marks.all = slices.DeleteFunc(e.marks.all, func(mark fleet.Mark) bool { return !slices.ContainsFunc(homes, mark.IsOf) })
}

// markEvery returns the pause between two assignments of a home. The writes of that time can be lost unnoticed.
func (e *Manager) markEvery(s fleet.Span) time.Duration {
	if table, _ := e.fleet.Table(s.Table); table.Shards > 0 {
		return fleet.RenewEvery // For a fresh LastWrite in each report.
	}
	return min(max(fleet.RenewEvery, time.Duration(len(e.config.Cell.CellMap().Ranges))*timePerMark), reassignEvery)
}

// keepStoringMarks gives the directory the cell's marks whenever they have changed, or it may have lost them.
func (e *Manager) keepStoringMarks(t *actor.Task) {
	var stored []byte
	var era fleet.Era
	for ; ; t.Sleep(fleet.RenewEvery / 2) {
		e.dropOutdatedMarks()
		next, nextEra := fleet.CellMarks{Cell: e.config.Name, Encoded: fleet.EncodeMarks(e.marks.all)}, e.fleet.Era
		if !e.marks.fetched || len(e.marks.all) == 0 || nextEra == era && bytes.Equal(next.Encoded, stored) {
			continue
		}
		if _, err := actor.Call[struct{}](t, actor.CellLeader(fleet.DirectoryCell), fleet.MethodStoreMarks, next, fleet.LeaseTerm); err == nil {
			stored, era = next.Encoded, nextEra
		}
		t.Sleep(fleet.RenewEvery / 2)
	}
}
