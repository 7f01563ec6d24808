package sim

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/sim/fleetcheck"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/multicell/directory"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	quickFleetSeeds  = 12
	enoughFleetSeeds = 100 // For everything in a Tally to happen.
)

func TestFleetSeeds(t *testing.T) {
	leaveToFullRun(t)
	sweep(t, RunFleet, seedsToRun(quickFleetSeeds), enoughFleetSeeds, fleetHappenings)
}

// With this seed a silent standby is replaced, and its home is failed over before it says how much it had sent there.
func TestAReplacedStandbyListsNoKeptWriteThoughItsHomeWasFailedOver(t *testing.T) {
	leaveToFullRun(t)
	t.Parallel()
	if outcome := RunFleet(1196, openTrace(t)); outcome.Failure != nil {
		t.Fatal(outcome.Failure)
	}
}

func TestAFleetSeedAlwaysGivesTheSameRun(t *testing.T) {
	leaveToFullRun(t)
	compareRuns(t, RunFleet, 2)
}

// A scene is a settled fleet under load, with one list to watch. Every check of a
// seeded run is at work in it, and it ends the same way.
type scene struct {
	*globe
	list *fleetcheck.List

	// The cells as the watched span had them at the start.
	home, standby, third *site
}

// toldOnAllSettings holds the names of the tests that have called tellOnAllStreamSettings.
var toldOnAllSettings sync.Map

// tellOnAllStreamSettings has a story, and its subtests, told with and without both watches and workers. See newWorld.
func tellOnAllStreamSettings(t *testing.T) { toldOnAllSettings.Store(t.Name(), true) }

// fleetTellings returns how many seeds a fleet's story is told with.
func fleetTellings(t *testing.T) uint64 {
	story, _, _ := strings.Cut(t.Name(), "/")
	if _, all := toldOnAllSettings.Load(story); all {
		return 4
	}
	return 1
}

func tellOfFleet(t *testing.T, settings fleetSettings, story func(*scene)) {
	leaveToFullRun(t)
	t.Parallel()
	tellSeedsOfFleet(t, *firstSeed, seedsToRun(fleetTellings(t)), settings, story)
}

func tellSeedsOfFleet(t *testing.T, first, count uint64, settings fleetSettings, story func(*scene)) {
	for seed := first; seed < first+count; seed++ {
		outcome := playFleet(newWorld(seed, openTrace(t)), settings, func(g *globe) {
			sc := &scene{globe: g, list: g.chronicle.NewList(plainTable.Name)}
			sc.home, sc.standby = g.site(sc.span().Home.Cell), g.site(sc.span().Standby.Cell)
			sc.third = slices.DeleteFunc(g.sites(), func(s *site) bool { return s == sc.home || s == sc.standby })[0]
			g.shoppers.start()
			g.wait(2 * time.Second)
			story(sc)
		})
		if outcome.Failure != nil {
			t.Fatalf("seed %d failed %v\n%s", seed, outcome.Failure, replay(t, seed))
		}
	}
}

func withShortBacklog() fleetSettings {
	s := plainFleet()
	s.backlog, s.padding = 32<<10, 1000
	return s
}

func (sc *scene) span() fleet.Span {
	s, _ := spanOf(sc.chronicle.Map, sc.list)
	return s
}

func (sc *scene) expect(what string, done func() bool) {
	sc.must(sc.until(fleetPatience, done), "the story waited in vain until %s", what)
}

func (sc *scene) expectPhase(phase fleet.Phase) {
	sc.expect("the span was "+string(phase), func() bool { return sc.span().Phase == phase })
}

// expectMore runs until something has happened once more.
func (sc *scene) expectMore(what Happening) {
	before := sc.tally[what]
	sc.expect(string(what), func() bool { return sc.tally[what] > before })
}

func (sc *scene) write() *purchase { return sc.shoppers.newShopper(nil).write(sc.list, false) }

func (sc *scene) read(remote bool) *purchase {
	return sc.shoppers.newShopper(nil).read(sc.list, remote)
}

// answerTo tries a request for a few seconds, by the newest map.
func (sc *scene) answerTo(p *purchase) (answer kv.Result) {
	p.fleet = sc.chronicle.Map
	p.begin(4*time.Second, func(result kv.Result) { answer = result })
	sc.expect("a shopper gave up", func() bool { return p.then == nil })
	return answer
}

func (sc *scene) serve(p *purchase) kv.Result {
	answer := sc.answerTo(p)
	sc.must(answer.Code == kv.OK, "a request for the span ended in %v", answer.Code)
	return answer
}

// mustNotServe offers writes and reads to every node of a copy's cell for a while.
func (sc *scene) mustNotServe(c fleet.Copy) {
	for range 10 {
		sc.site(c.Cell).each(func(m *machine) {
			for _, p := range []*purchase{sc.write(), sc.read(false)} {
				p.present(c, m, func(result kv.Result) {
					if result.Code == kv.OK {
						sc.failf("%v served, and should not have", m)
					}
				})
			}
		})
		sc.wait(400 * ms)
	}
}

func (sc *scene) part(s *site, others ...*site) []*route {
	return sc.routes.cut(sc.routes.bothWays(s, others...))
}

func (sc *scene) isolate(s *site) []*route { return sc.part(s, sc.sites()...) }

func (sc *scene) failOver(s *site, maxLoss time.Duration) adminapi.Failover {
	f, err := sc.operator.failOverNow(s, maxLoss)
	sc.must(err == nil, "the failover of %s failed: %v", s.name, err)
	return f
}

func (sc *scene) beginFailover(s *site) {
	sc.operator.failOver(adminapi.FailoverRequest{Cell: s.name, MaxLoss: anyLoss}, func(adminapi.Failover, error) {})
}

func (sc *scene) drain(s *site) { sc.insist(directory.MethodDrain, adminapi.CellRequest{Cell: s.name}) }

func (sc *scene) failBack(s *site) {
	sc.insist(directory.MethodFailback, adminapi.CellRequest{Cell: s.name})
}

func powerCycle(s *site) {
	s.each((*machine).cutPower)
	s.each((*machine).start)
}
