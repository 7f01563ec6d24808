package keepermodel

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/lab/statesearch"
)

type scenario struct {
	from start
	world
}

func (sc scenario) String() string {
	return fmt.Sprintf("%s, %+v, moves %v, adoptions %v, candidates %v", sc.from.name, sc.bounds, sc.moves, sc.adoptions, sc.candidates)
}

func within(from start, bounds budget) scenario { return scenario{from, world{bounds: bounds}} }

func (sc scenario) withMoves() scenario      { sc.moves = true; return sc }
func (sc scenario) withAdoptions() scenario  { sc.adoptions = true; return sc }
func (sc scenario) withCandidates() scenario { sc.candidates = true; return sc }

func expect(t *testing.T, found statesearch.Finding[string], want string) {
	t.Helper()
	t.Logf("%d states. %s", found.States, strings.Join(found.Path, "; "))
	if found.Violation != want {
		t.Errorf("got %q, want %q", found.Violation, want)
	}
}

func expectNoViolation(t *testing.T, scenarios ...scenario) {
	for _, sc := range scenarios {
		t.Run(sc.String(), func(t *testing.T) { expect(t, sc.search(sc.from), "") })
	}
}

func TestTheRulesHold(t *testing.T) {
	expectNoViolation(t,
		within(steady, budget{decisions: 2, writes: 1, overflows: 1}).withMoves(),
		within(steady, budget{decisions: 1, writes: 1, restores: 1}).withAdoptions(),
		within(replacing, budget{decisions: 2, writes: 1}),
		within(unkept, budget{decisions: 3, writes: 1}).withCandidates(),
		within(failedOver, budget{decisions: 2, writes: 1, overflows: 1}),
		within(adopted, budget{decisions: 2, writes: 3}).withAdoptions(),
	)
	t.Run("two ranges", func(t *testing.T) { expect(t, rangeVariant{}.search(2), "") })
}

func soakOnly(t *testing.T) {
	if os.Getenv("CELLSTONE_SOAK") == "" {
		t.Skip("the searches are too slow for CI; set CELLSTONE_SOAK=1")
	}
}

func TestTheRulesHoldInLargerSearches(t *testing.T) {
	soakOnly(t)
	expectNoViolation(t,
		within(steady, budget{decisions: 3, writes: 1, restores: 1}),
		within(steady, budget{decisions: 3, writes: 1, delays: 1, overflows: 1}),
		within(steady, budget{decisions: 2, writes: 2, delays: 1, overflows: 1}),
		within(steady, budget{decisions: 4, writes: 1}).withMoves(),
		within(steady, budget{decisions: 3, writes: 2}).withMoves(),
		within(steady, budget{decisions: 2, writes: 2, restores: 1}).withMoves().withAdoptions(),
		within(unkept, budget{decisions: 3, writes: 2, overflows: 1}),
		within(replacing, budget{decisions: 3, writes: 1}),
		within(steady, budget{decisions: 4, writes: 1}).withCandidates(),
		within(unkept, budget{decisions: 4, writes: 1, overflows: 1}).withCandidates(),
		within(unkept, budget{decisions: 3, writes: 1, restores: 1}).withCandidates(),
		within(failedOver, budget{decisions: 3, writes: 1}).withCandidates(),
		within(failedOver, budget{decisions: 3, writes: 2, overflows: 1}),
		within(failedOver, budget{decisions: 3, writes: 1, restores: 1}).withAdoptions(),
		within(adopted, budget{decisions: 3, writes: 3, restores: 1}).withAdoptions(),
	)
	t.Run("two ranges", func(t *testing.T) { expect(t, rangeVariant{}.search(4), "") })
}

func TestEachRuleIsNeeded(t *testing.T) {
	once := func(from start, decisions uint8) scenario {
		return within(from, budget{decisions: decisions, writes: 1})
	}
	restored := func(decisions uint8) scenario {
		return within(steady, budget{decisions: decisions, writes: 1, restores: 1})
	}
	for _, c := range []struct {
		name string
		variant
		in   scenario
		want string
	}{
		{"only the standby counts", variant{keeperNeverCounts: true}, once(steady, 0), stallsAfterFailover},
		{"a failover ignores the keeper", variant{noTail: true}, once(steady, 2), lacksWrite},
		{"the tail ends where it was at the fence", variant{tailAsPolled: true}, once(steady, 1), dropsWrite},
		{"a keeper's word needs no lease", variant{noLeaseCheck: true}, once(steady, 2), lacksWrite},
		{"a new keeper starts now, like an incoming copy", variant{keeperStartsNow: true}, once(steady, 1), inOneCell},
		{"a keeper is dropped before the home has heard", variant{dropUnheard: true}, once(steady, 2), inOneCell},
		{"a keeper is dropped before the standby has caught up", variant{dropUncopied: true}, once(steady, 2), inOneCell},
		{"a keeper trims past the next standby", variant{trimPastIncoming: true}, once(replacing, 1), needsOperator},
		{"a keeper trims with the home's backlog", variant{trimWithBacklog: true}, within(steady, budget{writes: 1, overflows: 1}), inOneCell},
		{"a tail is applied across a gap", variant{noGapCheck: true}, within(unkept, budget{decisions: 3, writes: 2, overflows: 1}), noPrefix},
		{"an unfinished standby counts", variant{incomingCounts: true}, once(failedOver, 1), inOneCell},
		{"a cold home asks only its standby", variant{compareStandbyOnly: true}, restored(0), lacksWrite},
		{"a cold home skips its old keeper", variant{skipOldKeeper: true}, restored(1), lacksWrite},
		{"a cold keeper is proof", variant{trustColdKeeper: true}, restored(2), lacksWrite},
		{"a cold standby is proof", variant{trustColdStandby: true}, restored(2), lacksWrite},
		{"a new keeper counts at once", variant{noCandidates: true}, once(unkept, 1).withCandidates(), needsOperator},
		{"a candidate counts before it is verified", variant{countUnverified: true}, once(unkept, 2).withCandidates(), needsOperator},
		{"a candidate confirms", variant{candidateConfirms: true}, once(unkept, 1).withCandidates(), dropsWrite},
		{"a keeper that has counted is dropped like a candidate", variant{dropCountedKeeper: true}, once(unkept, 3).withCandidates(), inOneCell},
		{"a move goes by the keeper's word", variant{moveOnKeepersWord: true}, once(steady, 2).withMoves(), lacksWrite},
		{"a cold home moves once its standby is compared", variant{moveWhileCold: true}, restored(2).withMoves(), freedEarly},
		{"an adoption drops the logs", variant{adoptionDropsLogs: true}, restored(1).withAdoptions(), freedEarly},
		{"an operator's opening frees the tails", variant{freeUnreadTails: true}, once(steady, 3), freedEarly},
		{"a fallback takes a tail", variant{fallbackTakesTail: true}, within(adopted, budget{decisions: 1, writes: 2}).withAdoptions(), noPrefix},
		{"a fallback is whole", variant{fallbackIsWhole: true}, within(adopted, budget{decisions: 1, writes: 2}).withAdoptions(), lacksWrite},
	} {
		t.Run(c.name, func(t *testing.T) {
			c.in.variant = c.variant
			expect(t, c.in.search(c.in.from), c.want)
		})
	}
}

func TestEachRuleForRangesIsNeeded(t *testing.T) {
	for variant, want := range map[rangeVariant]string{
		{confirmByRange: true}: dropsWrite,
		{trimByRange: true}:    needsOperator,
		{tailByRange: true}:    noPrefix,
		{dropByRange: true}:    dropsWrite,
	} {
		t.Run(fmt.Sprintf("%+v", variant), func(t *testing.T) { expect(t, variant.search(2), want) })
	}
}
