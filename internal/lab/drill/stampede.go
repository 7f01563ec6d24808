package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/lab/workload/overload"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// The checks of a stampede.
const (
	NeighborStarved history.Check = "neighbor_starved" // A cell kept less of its own traffic than P16 promises.
	PremiseUnmet    history.Check = "premise_unmet"    // The cells' own peak did not fit, or the flood did, so P16 could not be judged.
)

const (
	peakShare    = 2.0 / 3
	busiestShare = 0.75
	rudePart     = 0.1

	// A peak that does not fit is lowered by this factor, and tried so many times in all.
	lowerPeakBy = 0.75
	peakTries   = 4

	// floodShare is what the lost cell's shoppers ask of each new home, as a share of its capacity and on top of its own peak.
	floodShare = 1.0

	promisedPercent    = 90.0 // Of its own traffic, for each neighbor.
	leastExcessPercent = 25.0 // Of the flood. If the new homes have room for more of it, they are hardly overloaded.

	adoptionTarget = 30 * time.Second
	darkFor        = 4 * time.Second
)

// The second scene goes on from the first, in a fleet that is a cell short.
var stampede = Drill{
	Name: "stampede", Summary: "Lose the busiest cell at peak, and then a whole region",
	Defaults: crowded(Options{Cells: 6, Batch: 2, Duration: 30 * time.Second, Patience: 3 * time.Minute}), crowd: true, jobs: true, once: true,
	Scenes: []Scene{{Name: "cell", play: loseTheBusiestCell}, {Name: "region", play: loseARegion}},
}

// loseTheBusiestCell floods the new homes until every span has a standby again. The lost cell's shoppers then go back to
// their peak, and the fleet must settle under the planned peak, even if the neighbors were judged under a lower one.
func loseTheBusiestCell(s *stage) {
	busiest := pick(s.dice, s.cellsIn(s.fullestRegion()))
	newHomes := s.divideAmongNewHomes(busiest)
	others, newHome, usual := s.cellsBut(busiest), s.standbyOf(busiest), s.offerThePeak(busiest)
	s.measureForecast(busiest, busiest)
	s.offer(floodShare*float64(len(newHomes)), rudePart, busiest)
	struck, tasks := time.Now(), s.aboutToLose(s.workers(busiest)...)
	calm := s.expectCalm(s.workers(others...)...)
	defer calm()
	s.destroy(busiest)
	adopted := s.adopt(struck, usual, others, busiest)
	s.measureFlood(usual, adopted, busiest)
	s.expectNoneDead()
	calm()

	rack := s.darkenARack(newHome, others)
	s.expectAnswers(s.surge.Groups(), adopted.from)
	s.expectReruns(tasks)
	backfilling := timeOf(func() { s.awaitStandbysAmong(others) })
	s.measureIn("seconds from the promotion until every span was seen with a standby, under the flood", time.Since(adopted.from).Seconds(), nil)
	s.measureNeighbors("until every span had a standby", usual, phase{from: adopted.from, to: time.Now()}, others)

	s.offerPeakTimes(1, busiest)
	ebb := phase{from: time.Now()}
	if waited := backfilling + timeOf(s.settle); waited > s.Patience { // The two waits share one patience.
		s.fail(history.NoProgress, "the fleet took %v to seed its standbys and settle, and may take %v", waited.Round(time.Second), s.Patience)
	}
	s.expectNoneDead(rack...)
	s.measureIn("seconds from the promotion until the fleet was seen whole, under load", time.Since(adopted.from).Seconds(), nil)
	s.measureEbb(ebb.from, busiest)
}

func timeOf(f func()) time.Duration {
	began := time.Now()
	f()
	return time.Since(began)
}

// measureFlood reports how soon each new home served as much of a flood as its part of the lost cell's planned peak, and demands that
// they had no room for all of it. Whoever gives a low capacity may want no overload, and only misses a target.
func (s *stage) measureFlood(usual, adopted phase, lost string) {
	before := usual.of(s.shoppersOf(lost))
	servesThePeak := func(t *overload.Tally) bool { return servesEachPart(t, before, busiestShare*s.Capacity) }
	reached := s.shoppersOf(lost).GoodFrom(adopted.from, adopted.to, time.Second, servesThePeak)
	s.measureUntil("the promotion until the new homes served as much as the lost cell's peak", adopted, reached, adoptionTarget)

	excess := 100 * max(1-adopted.of(s.shoppersOf(lost)).Served(), 0)
	s.measureInAtLeast("% of the lost cell's traffic that there was no room for", excess, leastExcessPercent)
	if excess < leastExcessPercent && !s.surge.capacityGiven {
		s.fail(PremiseUnmet, "the new homes had room for %.1f%% of the flood, so they were hardly overloaded; the search underestimated the capacity", 100-excess)
	}
}

// servesEachPart reports whether a rate was served in full, in all and in each part. The parts share it as they shared
// the usual traffic.
func servesEachPart(t, usual *overload.Tally, rate float64) bool {
	for name, part := range usual.Parts {
		if t.CompletedIn(name) < overload.InFull*rate*float64(part.OK)/float64(usual.OK) {
			return false
		}
	}
	return t.Completed() >= overload.InFull*rate
}

// measureEbb reports how soon a lost cell's shoppers were all served, once their flood had ended.
func (s *stage) measureEbb(from time.Time, lost string) {
	ebb := phase{from: from}
	var inFull time.Time
	for {
		ebb.to = time.Now()
		inFull = s.shoppersOf(lost).GoodFrom(ebb.from, ebb.to, time.Second, servedInFull)
		if inFull.Before(ebb.to) || ebb.to.Sub(ebb.from) >= s.Duration {
			break
		}
		s.hold(time.Second)
	}
	s.tabulate("after the flood", ebb)
	s.measureUntil("the flood's end until the lost cell's traffic was served in full", ebb, inFull, adoptionTarget)
}

// divideAmongNewHomes has the answers to a cell's shoppers counted by the cell that will take their keys over.
func (s *stage) divideAmongNewHomes(home string) (newHomes map[string][]adminapi.RangeStatus) {
	newHomes = map[string][]adminapi.RangeStatus{}
	for _, span := range s.spans() {
		if span.Home == home {
			newHomes[span.Standby] = append(newHomes[span.Standby], adminapi.RangeStatus{First: span.First, Last: span.Last})
		}
	}
	for _, g := range s.shoppersOf(home) {
		g.Divide(func(key string) string {
			for newHome, spans := range newHomes {
				if slices.ContainsFunc(spans, func(r adminapi.RangeStatus) bool { return contains(r, key) }) {
					return newHome
				}
			}
			return ""
		})
	}
	return newHomes
}

// awaitStandbysAmong demands that every span of the table under load has a standby in one of some cells.
func (s *stage) awaitStandbysAmong(cells []string) {
	s.until(func() string {
		bare := slices.DeleteFunc(s.spans(), func(span adminapi.SpanStatus) bool { return slices.Contains(cells, span.Standby) })
		return unless(len(bare) == 0, fmt.Sprintf("a standby for each of %+v", bare))
	})
}

func loseARegion(s *stage) {
	region := s.fullestRegion()
	lost := s.cellsIn(region)
	others, usual := without(s.cells(), lost...), s.offerThePeak(lost...)
	s.measureForecast(region, lost...)
	// If the peak was lowered, the lost cells' shoppers make up for it, so that the new homes are offered no less in all.
	// They do so until the region has returned. The fleet must then serve the planned peak, and settle under it.
	takenOff := (1 - s.surge.peakScale) * peakShare * float64(len(s.surge.Groups().Names())-len(lost))
	s.offer(busiestShare+takenOff/float64(len(lost)), rudePart, lost...)
	struck, tasks, calm := time.Now(), s.aboutToLose(s.workers(region)...), s.expectCalm(s.workers(others...)...)
	defer calm()
	s.killMachines(s.nodesOf(region)...)
	adopted := s.adopt(struck, usual, others, lost...)
	excess := phase{from: adopted.from.Add(2 * overload.Timeout), to: adopted.to}.of(s.surge.Groups()) // Those that waited for the promotion are over.
	s.measureIn("% of all traffic that there was no room for", 100*max(1-excess.Served(), 0), nil)
	s.measureIn("ms of p99 to refuse it", excess.Failures.P99Ms(), new(overload.AdmittedP99Ms))
	s.expectNoneDead(s.nodesOf(region)...)
	calm()

	back := phase{from: time.Now()}
	s.failBackTogether(lost)
	for _, name := range lost {
		s.bringBack(name)
	}
	s.measureIn("seconds from the return until every span was back, under load", time.Since(back.from).Seconds(), nil)
	s.expectAnswers(s.surge.Groups(), time.Now())
	s.expectReruns(tasks)
	after := s.observe(s.Duration / 3)
	back.to = after.to
	s.tabulate("return", phase{from: back.from, to: after.from})
	s.measureNeighbors("as the region returned", usual, back, others)
	if s.surge.peakScale < 1 {
		s.offerPeakTimes(1, lost...)
		after = s.observe(s.Duration / 3)
		back.to = after.to
	}
	s.tabulate("after", after)
	s.measureUntil("the return until all traffic was served in full", back, s.surge.Groups().GoodFrom(back.from, back.to, time.Second, servedInFull), 0)
	s.measureInAtLeast("% of all traffic that was served in the end", 100*after.of(s.surge.Groups()).Served(), 100*overload.InFull)
}

// failBackTogether brings cells back all at once, and begins to give them their spans.
func (s *stage) failBackTogether(lost []string) {
	defer s.note("begin to fail back to", lost)()
	s.liftAll()
	for _, name := range lost {
		s.salvage(name)
		s.insist("begin to fail back to "+name, s.cells(), func(ctx context.Context, node adminapi.Client) error {
			_, err := node.Failback(ctx, adminapi.CellRequest{Cell: name})
			return err
		})
	}
}

// offerThePeak finds a peak that every cell serves in full, for as long as its neighbors will be watched, and leaves it
// on. P16 assumes such a peak. The capacity alone does not give one, since it was held for only seconds, on young stores.
// The peak includes the shoppers of a cell that is gone, who have not gone.
func (s *stage) offerThePeak(busiest ...string) (usual phase) {
	names := s.surge.Groups().Names()
	s.surge.peakScale = 1
	for try := 1; ; try++ {
		s.offerPeakTimes(s.surge.peakScale, busiest...)
		s.hold(overload.Timeout)
		usual = s.observe(s.Duration)
		served := 1.0
		for _, name := range names {
			served = min(served, usual.of(s.shoppersOf(name)).Served())
		}
		rate := s.surge.peakScale * peakShare * s.Capacity
		s.say("  at a peak of %.0f writes/s, the worst cell served %.1f%% of its traffic", rate, 100*served)
		if fits := served >= overload.InFull; fits || try == peakTries || s.NoOverload {
			s.tabulate("before", usual)
			s.measureInAtLeast("% of the planned peak that was offered", 100*s.surge.peakScale, 100)
			s.measureInAtLeast("% of its traffic that the worst cell served before the fault", 100*served, 100*overload.InFull)
			if !fits && !s.NoOverload {
				s.fail(PremiseUnmet, "with no fault, a cell served only %.1f%% of %.0f writes/s; give a lower --capacity, or more cores", 100*served, rate)
				s.must(errors.New("no peak was found that fits"))
			}
			return usual
		}
		s.surge.peakScale *= lowerPeakBy
	}
}

// offerPeakTimes gives all shoppers a multiple of their planned peak.
func (s *stage) offerPeakTimes(scale float64, busiest ...string) {
	s.offer(scale*peakShare, rudePart, s.surge.Groups().Names()...)
	s.offer(scale*busiestShare, rudePart, busiest...)
}

// adopt fails over cells that were struck, and watches the others bear their load.
func (s *stage) adopt(struck time.Time, usual phase, others []string, lost ...string) (adopted phase) {
	s.surge.lost = append(s.surge.lost, lost...)
	s.failOverTogether(lost, others)
	adopted = s.observe(s.Duration)
	whole := phase{from: struck, to: adopted.to}
	s.tabulate("outage", phase{from: struck, to: adopted.from})
	s.tabulate("adopted", adopted)
	s.measureGenerator(whole, s.offered())
	s.measureIn("seconds from the fault until the promotion", adopted.from.Sub(struck).Seconds(), nil)
	s.measureNeighbors("from the fault on", usual, whole, others)
	s.measureMemory(usual, adopted)
	s.surge.notePromoted(s.spans())
	return adopted
}

// failOverTogether returns once every new home serves. Each failover waits out a lease.
func (s *stage) failOverTogether(lost, others []string) {
	defer s.note("fail over", lost)()
	s.failedOver = true
	ctx, cancel := s.patiently()
	defer cancel()
	var asking sync.WaitGroup
	defer asking.Wait()
	for _, name := range lost[1:] {
		node := s.listenerIn(others...)
		asking.Go(func() { _ = s.askFailover(ctx, node, name) }) // It is insisted on below.
	}
	for _, name := range lost {
		s.insist("fail over "+name, others, func(ctx context.Context, node adminapi.Client) error { return s.askFailover(ctx, node, name) })
		asking.Wait()
	}
}

// darkenARack strikes a cell that has a lost one's traffic, tasks and copying to bear.
func (s *stage) darkenARack(name string, cells []string) (rack []string) {
	rack = s.domainOf(pick(s.dice, s.nodesOf(name)))
	s.isolate(rack...)
	dark := s.observe(darkFor)
	s.heal()
	s.tabulate("dark rack", dark)
	s.measureInAtLeast("% of its own traffic that "+name+" kept with a rack dark", 100*dark.of(s.shoppersOf(name)).Served(), 90)
	s.measureLeases(dark, without(cells, name)...)
	return rack
}

// measureNeighbors reports the worst that any of some cells did for its own shoppers, and fails the drill if that breaks P16.
func (s *stage) measureNeighbors(when string, usual, during phase, cells []string) {
	var kept, slowed []float64
	worstSecond := 1.0
	for _, name := range cells {
		was, is := usual.of(s.shoppersOf(name)), during.of(s.shoppersOf(name))
		kept = append(kept, 100*is.Served()/max(was.Served(), overload.InFull))
		slowed = append(slowed, is.Answers.P99Ms()/max(was.Answers.P99Ms(), 1))
		for at := during.from; at.Add(time.Second).Before(during.to); at = at.Add(time.Second) {
			worstSecond = min(worstSecond, s.shoppersOf(name).Between(at, at.Add(time.Second)).Served())
		}
	}
	s.measureIn("% of its own traffic that any neighbor kept in its worst second, "+when, 100*worstSecond, nil)
	s.measureInAtLeast("% of its own traffic that the worst neighbor kept, "+when, slices.Min(kept), keepsTarget)
	if worst := slices.Min(kept); worst < promisedPercent && !s.NoOverload {
		s.fail(NeighborStarved, "%s kept %.1f%% of its own traffic, %s", cells[slices.Index(kept, worst)], worst, when)
	}
	s.measureIn("times its usual p99, for the worst neighbor, "+when, slices.Max(slowed), new(2.0))
	s.measureLeases(during, cells...)
}

func servedInFull(t *overload.Tally) bool {
	return t.Served() >= overload.InFull && t.Errors() <= t.Offered/100
}

// measureUntil misses its target, if it has one, when the phase ended first.
func (s *stage) measureUntil(what string, p phase, until time.Time, target time.Duration) {
	switch took := until.Sub(p.from).Seconds(); {
	case !until.Before(p.to):
		s.measureIn("seconds from "+what+": it never was, in", took, new(0.0))
	case target == 0:
		s.measureIn("seconds from "+what, took, nil)
	default:
		s.measureIn("seconds from "+what, took, new(target.Seconds()))
	}
}

func (s *stage) cellsIn(region string) []string {
	return slices.DeleteFunc(s.cells(), func(name string) bool { return s.regionOf(name) != region })
}

func (s *stage) fullestRegion() string {
	return slices.MaxFunc(shuffled(s.dice, regions), func(a, b string) int { return len(s.cellsIn(a)) - len(s.cellsIn(b)) })
}
