package restoremodel

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

var (
	threeCells = setOf(cellA, cellB, cellC)
	protected  = record{home: cellA, standby: cellB, homeCopy: 1, standbyCopy: 2, members: threeCells}

	withStandby   = start{"B is the standby", 3, protected}
	alone         = start{"there is no standby", 3, record{home: cellA, standby: nobody, homeCopy: 1, members: threeCells}}
	thirdFailed   = start{"C is failed", 3, protected.with(func(r *record) { r.failed = setOf(cellC) })}
	thirdJoins    = start{"C has yet to join", 3, protected.with(func(r *record) { r.members = setOf(cellA, cellB) })}
	thirdRetired  = start{"C is retired", 3, thirdJoins.first.with(func(r *record) { r.retired = setOf(cellC) })}
	fourthJoins   = start{"E has yet to join", 4, protected}
	fourthRetired = start{"E is retired", 4, protected.with(func(r *record) { r.retired = setOf(cellE) })}
)

func (r record) with(change func(*record)) record {
	change(&r)
	return r
}

// String names a scenario's subtest.
func (sc scenario) String() string {
	parts := []string{sc.start.name}
	for p := range parties {
		if sc.restored.has(p) {
			parts = append(parts, fmt.Sprint("restore ", p))
		}
		if sc.destroyed.has(p) {
			parts = append(parts, fmt.Sprint("destroy ", p))
		}
	}
	for _, option := range []struct {
		name string
		on   bool
	}{
		{"power cuts", sc.powerCuts > 0}, {"pauses", sc.pauses}, {"failed standbys", sc.failsStandbys},
		{"forgetting", sc.forgets}, {"excuses", sc.excuses}, {"vouches", sc.vouches}, {"standing words", sc.givesWords},
	} {
		if option.on {
			parts = append(parts, option.name)
		}
	}
	return fmt.Sprintf("%s, %d decisions", strings.Join(parts, ", "), sc.decisions)
}

func mustHold(t *testing.T, sc scenario) {
	t.Run(sc.String(), func(t *testing.T) {
		found := sc.search()
		if t.Logf("%d states", found.States); found.Violation != noViolation {
			t.Errorf("%s:\n%s", found.Violation, strings.Join(found.Path, "\n"))
		}
	})
}

func mustBreak(t *testing.T, sc scenario, want violation) {
	found := sc.search()
	t.Logf("%d states; %s: %s", found.States, found.Violation, strings.Join(found.Path, "; "))
	if found.Violation != want {
		t.Errorf("the search found %q, and should have found %q", found.Violation, want)
	}
}

// Each variant must break an invariant, in a scenario where the whole design breaks none.
func TestEveryRuleIsNeeded(t *testing.T) {
	a, b, c, d := setOf(cellA), setOf(cellB), setOf(cellC), setOf(directory)
	for _, each := range []struct {
		off    variant
		breaks violation
		in     scenario
	}{
		{soleCopyUngated, lostWrite, scenario{start: alone, restored: a, decisions: 1}},
		{standbyConfirms, lostWrite, scenario{start: withStandby, restored: a, decisions: 1}},
		{coldWitnesses, oldHome, scenario{start: withStandby, restored: a | b, decisions: 2}},
		{cellsSkipFailed, lostWrite, scenario{start: thirdFailed, restored: a, decisions: 1}},
		{staleAssignmentOpen, lostWrite, scenario{start: alone, restored: a, decisions: 1, pauses: true}},
		{noHandoverCheck, lostWrite, scenario{start: withStandby, restored: b, decisions: 2}},

		{coldDirectoryConfirms, lostWrite, scenario{start: withStandby, restored: a | d, decisions: 1}},
		{directorySkipsFailed, lostWrite, scenario{start: thirdFailed, restored: a | d, decisions: 1}},
		{vouchOutlastsEra, lostWrite, scenario{start: thirdFailed, restored: a | d, decisions: 1, powerCuts: 1, vouches: true}},
		{excuseIsVouch, oldHome, scenario{start: withStandby, restored: d, decisions: 3, excuses: true}},
		{retiredAwaited, outage, scenario{start: thirdFailed, destroyed: c, decisions: 1, powerCuts: 1, forgets: true}},

		{oneCellFence, oldHome, scenario{start: withStandby, restored: b, decisions: 2}},
		{witnessesAskedOnce, oldHome, scenario{start: withStandby, restored: b | c, decisions: 2}},
		{vouchIsWitness, oldHome, scenario{start: withStandby, restored: b, decisions: 2, powerCuts: 1, vouches: true}},
		{retiredIsWitness, oldHome, scenario{start: fourthRetired, restored: b, decisions: 2}},
		{noAdmission, lostWrite, scenario{start: fourthJoins, restored: a, decisions: 2}},
		{noAdmission, lostWrite, scenario{start: thirdJoins, restored: a | d, decisions: 2}},
		{noReadmission, lostWrite, scenario{start: thirdRetired, restored: a | d, decisions: 2}},

		{noComparison, lostWrite, scenario{start: withStandby, restored: a}},
		{failedStandbyWaived, lostWrite, scenario{start: withStandby, restored: a, decisions: 2, failsStandbys: true}},
		{wordOpensAnyHome, lostWrite, scenario{start: withStandby, restored: a, decisions: 1, powerCuts: 1, givesWords: true}},
		{endedWordCounts, lostWrite, scenario{start: withStandby, restored: a, givesWords: true}},
		{noAdoption, outage, scenario{start: withStandby, destroyed: b, decisions: 2, powerCuts: 1, failsStandbys: true}},
		{adoptionAtFailover, outage, scenario{start: withStandby, destroyed: b, decisions: 2, powerCuts: 1, failsStandbys: true}},
	} {
		t.Run(string(each.off), func(t *testing.T) {
			t.Parallel()
			mustHold(t, each.in)
			each.in.off = each.off
			mustBreak(t, each.in, each.breaks)
		})
	}
}

// anyTwoFaults returns a scenario once for each two parties that are restored, or of which one cell is destroyed. A fault
// need not strike, so those cover single faults too.
func anyTwoFaults(sc scenario) (all []scenario) {
	for p := range parties {
		for c := range sc.start.cells {
			if p == c || p != directory && p >= sc.start.cells {
				continue
			}
			sc.restored, sc.destroyed = setOf(p), setOf(c)
			all = append(all, sc)
			if c < p {
				sc.restored, sc.destroyed = setOf(p, c), 0
				all = append(all, sc)
			}
		}
	}
	return all
}

func mustHoldForAnyTwoFaults(t *testing.T, scenarios ...scenario) {
	for _, sc := range scenarios {
		t.Run(sc.String(), func(t *testing.T) {
			t.Parallel()
			for _, faulty := range anyTwoFaults(sc) {
				mustHold(t, faulty)
			}
		})
	}
}

func TestTheRulesSurviveAnyTwoFaults(t *testing.T) {
	if testing.Short() { // The full searches take most of a minute.
		mustHoldForAnyTwoFaults(t, scenario{start: withStandby, decisions: 1})
		return
	}
	mustHoldForAnyTwoFaults(t,
		scenario{start: withStandby, decisions: 3},
		scenario{start: withStandby, decisions: 2, failsStandbys: true},
		scenario{start: alone, decisions: 2, pauses: true},
		scenario{start: thirdFailed, decisions: 2, forgets: true},
		scenario{start: thirdJoins, decisions: 3},
	)
}

func TestTheRulesSurviveAnyTwoFaultsInLargerSearches(t *testing.T) {
	if os.Getenv("CELLSTONE_SOAK") == "" {
		t.Skip("the searches are too slow for CI; set CELLSTONE_SOAK=1")
	}
	mustHoldForAnyTwoFaults(t,
		scenario{start: withStandby, decisions: 4},
		scenario{start: withStandby, decisions: 3, failsStandbys: true, forgets: true},
		scenario{start: withStandby, decisions: 2, powerCuts: 1, failsStandbys: true},
		scenario{start: thirdFailed, decisions: 2, powerCuts: 1, vouches: true},
		scenario{start: alone, decisions: 3, pauses: true},
		scenario{start: withStandby, decisions: 1, powerCuts: 1, givesWords: true},
		scenario{start: thirdFailed, decisions: 4, forgets: true},
		scenario{start: thirdRetired, decisions: 4},
		scenario{start: fourthJoins, decisions: 2},
	)
	mustHold(t, scenario{start: withStandby, restored: threeCells, decisions: 3}) // The directory alone is enough.
}

// These are the assumptions in docs/promises/assumptions.md. The search shows that each is needed.
func TestWhatNoRuleCanPrevent(t *testing.T) {
	oneCell := start{"A is the only cell", 3, alone.first.with(func(r *record) { r.members = setOf(cellA) })}
	for name, each := range map[string]struct {
		breaks violation
		in     scenario
	}{
		"the directory and both cells that stored a decision are restored": {
			lostWrite, scenario{start: withStandby, restored: setOf(cellA, cellB, directory), decisions: 2},
		},
		"the directory and its only cell are restored": {
			lostWrite, scenario{start: oneCell, restored: setOf(cellA, directory), decisions: 2},
		},
		"a live cell is vouched for after a restore of the directory": {
			oldHome, scenario{start: withStandby, restored: setOf(directory), decisions: 3, vouches: true, vouchesAnyway: true},
		},
		"a live cell is failed over unheard after a restore of the directory and of another cell": {
			lostWrite, scenario{start: withStandby, restored: setOf(cellA, directory), decisions: 1, excuses: true},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mustBreak(t, each.in, each.breaks)
		})
	}
}
