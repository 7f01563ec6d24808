package directory

import (
	"slices"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/inventory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A failover's new home applies the tail of each keeper's log before it opens. The directory first checks that it will be
// able to, and refuses otherwise. The new home checks again, and stays closed if it cannot.

// A logFault is a reason for which a failover would not be whole. The worse ones come later.
type logFault int

const (
	logsSound     logFault = iota
	logUnverified          // It may have gone back. Its tail is applied all the same, if an operator accepts that.
	logDisjoint            // Its tail does not join on. No tail is applied then, and the logs are kept for a salvage.
	logSilent              // Likewise.
)

// log returns a keeper's account of one of a span's logs.
func (s sighting) log(span fleet.Span, k fleet.Keeper) (_ fleet.LogReport, heard bool) {
	logs := s.spans[span.ID].Logs
	if i := slices.IndexFunc(logs, func(r fleet.LogReport) bool { return r.Log == k.Table }); i >= 0 {
		return logs[i], true
	}
	return fleet.LogReport{}, false
}

// checkLogs returns the worst fault among the logs of a span that has a standby, and the keeper that has it.
//
// The reports are from different moments, and a log is trimmed as the standby goes on. So its Start shows a gap only beside a
// broken stream, which stands still. A standby that is cut off does not know that it is broken, but the log has then Missed entries.
func checkLogs(s fleet.Span, sightings map[string]sighting) (worst logFault, culprit fleet.Keeper) {
	if len(s.EarlierKeepers) > 0 {
		return logDisjoint, *s.OldKeeper
	}
	standby := sightings[s.Standby.Cell].standing(s, *s.Standby)
	reached := standby.stream.Watermark
	for _, k := range s.WithoutCandidate().Keepers() {
		report, heard := sightings[k.Cell].log(s, k)
		fault := logsSound
		switch {
		case !heard:
			fault = logSilent
		case standby.stream.Broken && report.Start > reached, standby.heard && min(report.Missed, report.Through) > reached:
			fault = logDisjoint
		case report.MayHaveGoneBack(s.Revision):
			fault = logUnverified
		}
		if reached = max(reached, report.Through); fault > worst {
			worst, culprit = fault, k
		}
	}
	return worst, culprit
}

// homesOfUnverifiedLogs returns Overview.UnverifiedLogs.
func homesOfUnverifiedLogs(m *fleet.Map, sightings map[string]sighting) (homes []string) {
	for _, s := range m.Spans {
		if s.Standby == nil || len(s.Keepers()) == 0 || slices.Contains(homes, s.Home.Cell) {
			continue
		}
		if fault, _ := checkLogs(s, sightings); fault == logUnverified || fault == logDisjoint {
			homes = append(homes, s.Home.Cell)
		}
	}
	return homes
}

// logObstacle refuses a failover that might drop an acknowledged write which waited, unless its terms accept an unknown loss.
func logObstacle(s fleet.Span, t terms, sightings map[string]sighting) *adminapi.Error {
	fault, k := checkLogs(s, sightings)
	if fault == logsSound || t.AcceptUnknown {
		return nil
	}
	code, who, why := adminapi.CodeUnknownLoss, k.Cell+", the keeper", ""
	switch {
	case k.IsLost():
		code, who, why = adminapi.CodeKeeperUnreachable, "the keeper", "has been forgotten"
	case fault == logSilent:
		code, why = adminapi.CodeKeeperUnreachable, "does not answer"
	case fault == logDisjoint:
		why = "lacks some of the writes that the standby lacks"
	default:
		why = "has yet to be compared with its home, and may have gone back to older data"
	}
	advice := "Accept that with --accept-unknown-loss."
	if fault == logSilent && !k.IsLost() {
		advice = "Bring " + k.Cell + " back, or accept that with --accept-unknown-loss."
	} else if !t.HomeWentBack {
		advice = "Wait for " + s.Home.Cell + " to return, or accept that with --accept-unknown-loss."
	}
	return adminapi.Errorf(adminapi.Refused, code, "%s for span %d of table %s, %s, so writes that waited could be lost", who, s.ID, s.Table, why).
		Advise("%s", advice)
}

// noteLogFaults makes the possible loss unknown for each promoted span whose logs are not sound.
func (a *assessment) noteLogFaults(sightings map[string]sighting) {
	a.logFaults = map[fleet.SpanID]logFault{}
	faulty := func(s fleet.Span) bool {
		a.logFaults[s.ID], _ = checkLogs(s, sightings)
		return a.logFaults[s.ID] != logsSound
	}
	a.reviseStreams(faulty, func(st *adminapi.StreamStatus, _ fleet.Span) { st.Loss = nil })
}

// provesWhole reports whether a promoted span's new home will be held to every acknowledged write that waited.
func (a assessment) provesWhole(s fleet.Span) bool {
	gap, unverified := a.accepted(s)
	return !fallsBack(s) && !gap && !unverified && !slices.Contains(a.unaudited, s.ID) && a.logFaults[s.ID] == logsSound
}

// isWhole reports whether that holds for them all.
func (a assessment) isWhole() bool {
	return !slices.ContainsFunc(a.promoted, func(s fleet.Span) bool { return !a.provesWhole(s) })
}

// passLogs gives a promoted span's logs to the copy that its failover retires, if the new home can apply them. Otherwise they
// stay with the span, whose next epoch retires them. The standby is then still a prefix, but an inventory's units need more
// than that, because a transfer may have counted on a log.
func (a assessment) passLogs(s *fleet.Span, retired *fleet.RetiredCopy) {
	_, _, ofInventory := inventory.SplitTableName(s.Table)
	switch *s = s.WithoutCandidate(); {
	case fallsBack(*s) || retired.Uncertain:
	case a.logFaults[s.ID] <= logUnverified && !slices.Contains(a.gapped, s.ID):
		retired.Keepers, s.Keeper, s.OldKeeper = s.Keepers(), nil, nil
	case ofInventory && len(s.Keepers()) > 0:
		retired.Uncertain = true
	}
}

// withoutTails returns a span whose new home does not wait for any log. Some of its ranges may have applied a part of one, so
// its cut is uncertain. The logs are kept for a salvage.
func withoutTails(s fleet.Span) fleet.Span {
	s.RetiredCopies = slices.Clone(s.RetiredCopies)
	for i, r := range s.RetiredCopies {
		if len(r.Keepers) > 0 {
			s = withRetiredLogs(s, r.Keepers, r.Epoch)
			s.RetiredCopies[i].Keepers, s.RetiredCopies[i].Uncertain = nil, true
		}
	}
	return s
}

// unreadLog returns the log for which a span's new home waits, if it does.
func (k keeperRules) unreadLog(s fleet.Span) (fleet.Keeper, bool) {
	return logNamed(s.Tails(), k.account(s, s.Home.Cell).AwaitsTail)
}

// stuckOnTail reports whether that log's cell is silent, or has had time enough.
func (k keeperRules) stuckOnTail(s fleet.Span) bool {
	log, waits := k.unreadLog(s)
	return waits && (k.silence(log.Cell) >= liveFor || k.age(s) >= k.pace.Silence)
}
