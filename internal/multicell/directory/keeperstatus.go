package directory

import (
	"fmt"
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// The problems of keepers.
const (
	CodeNoKeeper   = "no_keeper"   // Writes that wait would stall if the standby were lost.
	CodeKeeperFull = "keeper_full" // A log has reached its bound.
)

// leastCellsForKeepers is the size of a fleet in which a span without a keeper is a problem.
const leastCellsForKeepers = 3

// problems lists, for each table, the spans whose writes cannot count on a keeper.
func (k keeperRules) problems() (problems []adminapi.Problem) {
	for _, table := range k.Map.Tables {
		if !table.WantsKeeper() {
			continue
		}
		spans := k.spans(ofTable(table.Name))
		if full := slices.DeleteFunc(slices.Clone(spans), func(s fleet.Span) bool { return !k.report(s).Full }); len(full) > 0 {
			const format = "the keeper in %s has no room for spans of table %s (%d), so writes that wait need the standby; the log shrinks once that has caught up"
			problems = append(problems, problem(CodeKeeperFull, format, full[0].Keeper.Cell, table.Name, len(full)))
		}
		bare := slices.DeleteFunc(spans, func(s fleet.Span) bool {
			return s.Keeper != nil && !s.Keeper.Candidate && !s.Keeper.IsLost() && k.silence(s.Keeper.Cell) < liveFor
		})
		if len(bare) > 0 && k.hasCellsFor(table) {
			problems = append(problems, problem(CodeNoKeeper, "table %s has spans with no keeper that answers (%d); one %s", table.Name, len(bare), k.holdUp(bare[0])))
		}
	}
	return problems
}

// hasCellsFor reports whether the fleet is meant to give a table keepers, if all its cells were up.
func (k keeperRules) hasCellsFor(table fleet.Table) bool {
	unfit := func(c fleet.Cell) bool { return !k.fits(table, c) || c.Duty == fleet.Draining }
	return len(slices.DeleteFunc(k.Map.Members(), unfit)) >= leastCellsForKeepers
}

// report returns what a span's keeper last said of its log.
func (k keeperRules) report(s fleet.Span) (report fleet.LogReport) {
	if s.Keeper != nil {
		report, _ = k.cells[s.Keeper.Cell].log(s, *s.Keeper)
	}
	return report
}

// logBytes returns what all the logs of each span take, where that is anything.
func (k keeperRules) logBytes() map[fleet.SpanID]uint64 {
	bytes := map[fleet.SpanID]uint64{}
	for _, s := range k.Map.Spans {
		for _, log := range s.Logs() {
			if report, _ := k.cells[log.Cell].log(s, log); report.Bytes > 0 {
				bytes[s.ID] += report.Bytes
			}
		}
	}
	return bytes
}

// fillByCell returns Overview.LogFill.
func (k keeperRules) fillByCell() map[string]int {
	fills := map[string]int{}
	for _, s := range k.Map.Spans {
		if fill := k.report(s).Fill; fill > 0 {
			fills[s.Keeper.Cell] = max(fills[s.Keeper.Cell], fill)
		}
	}
	return fills
}

// stalled returns Overview.StalledLogs.
func (k keeperRules) stalled() (ids []fleet.SpanID) {
	for _, s := range k.Map.Spans {
		if k.report(s).Stalled {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// closure says why a log keeps a span's home closed, as the end of a sentence, or "".
func (k keeperRules) closure(s fleet.Span) string {
	if log, waits := k.unreadLog(s); waits {
		return k.waitsOn(log.Cell, "to send the tail of its log")
	}
	if log, ahead := k.ahead(s); ahead && !k.wentBack(s) {
		return fmt.Sprintf("is closed, because %s lacks writes that its keeper in %s has", s.Home.Cell, log.Cell)
	}
	switch log, waits := k.awaited(s); {
	case !waits:
		return ""
	case log.IsLost():
		return "is closed, because its keeper has been forgotten"
	default:
		return k.waitsOn(log.Cell, "to compare its log with the home")
	}
}

// holdUp says what a span's keepers wait for, as the end of a sentence.
func (k keeperRules) holdUp(s fleet.Span) string {
	switch {
	case s.State() != fleet.Steady || !k.mayRevise(s) || !k.reportsOpen(s):
		return k.draft.holdUp(s)
	case hasCandidate(s) && !k.mustGo(s):
		return k.waitsOn(s.Keeper.Cell, "to begin its log")
	case s.OldKeeper != nil:
		return "waits for its standby to have all that its old keeper has"
	case s.Keeper != nil && !k.mustGo(s):
		return k.waitsOn(s.Keeper.Cell, "to report its log")
	case s.Keeper == nil && !k.due(s):
		return "waits for a live cell that may keep its log"
	}
	return "waits its turn"
}
