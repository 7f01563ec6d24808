package directory

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
)

// A cold home is compared with its keepers as with its standby, because either may be alone in having a write that was
// acknowledged. It goes on without one only in a new epoch; see adopt.go.

// logNamed returns the log that has a name.
func logNamed(logs []fleet.Keeper, name keyspace.TableID) (fleet.Keeper, bool) {
	if i := slices.IndexFunc(logs, func(log fleet.Keeper) bool { return log.Table == name }); i >= 0 {
		return logs[i], true
	}
	return fleet.Keeper{}, false
}

// awaited returns the keeper that has yet to compare itself with a span's cold home, if the home waits for one.
func (k keeperRules) awaited(s fleet.Span) (fleet.Keeper, bool) {
	home := k.account(s, s.Home.Cell)
	log, waits := logNamed(s.Keepers(), home.WaitsFor)
	return log, waits && !home.Behind
}

// ahead returns a keeper that has writes which a span's closed home has lost, if there is one.
func (k keeperRules) ahead(s fleet.Span) (fleet.Keeper, bool) {
	home := k.account(s, s.Home.Cell)
	for _, log := range s.Keepers() {
		report, _ := k.cells[log.Cell].log(s, log)
		if home.WaitsFor == log.Table && home.Behind || home.WaitsFor != 0 && report.Ahead {
			return log, true
		}
	}
	return fleet.Keeper{}, false
}

// keepsClosed reports whether a keeper keeps a span's home closed, and an operator may end that. NotRestored is the operator's
// word that the home has only restarted.
func (k keeperRules) keepsClosed(s fleet.Span, notRestored bool) bool {
	home := k.account(s, s.Home.Cell)
	log, waits := logNamed(s.Keepers(), home.WaitsFor)
	c, _ := k.Map.Cell(log.Cell)
	return waits && (home.Behind || notRestored || log.IsLost() || c.Duty == fleet.Failed && home.Waited >= comparisonTime)
}

// writtenOff reports whether an operator has given a keeper up, and the span's home has run since.
func (k keeperRules) writtenOff(s fleet.Span, log fleet.Keeper) bool {
	return log.IsLost() || k.Notes[s.ID].Keepers.WrittenOff == log.Cell && k.knowsOfFailover(s.Home.Cell, log.Cell)
}

// outlived reports whether a span's home is closed only for a keeper that is written off.
func (k keeperRules) outlived(s fleet.Span) bool {
	log, waits := k.awaited(s)
	return waits && k.writtenOff(s, log)
}

// allowOpening reports whether a span's keepers let its cold home be adopted with no command. None may be ahead. Each must
// have had the time to say so, unless it is written off.
func (k keeperRules) allowOpening(s fleet.Span) bool {
	home := k.account(s, s.Home.Cell)
	if len(s.Keepers()) == 0 || home.LogsCompared {
		return true
	}
	_, ahead := k.ahead(s)
	unheard := func(log fleet.Keeper) bool { return !k.live(log.Cell) && !k.writtenOff(s, log) }
	return !ahead && home.Waited >= comparisonTime && !slices.ContainsFunc(s.Keepers(), unheard)
}
