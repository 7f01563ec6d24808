package drill

import (
	"fmt"
	"math"
	"time"

	"github.com/cellstone/cellstone/internal/lab/workload/overload"
)

const (
	usualShare = 0.4 // Of capacity, before and after a surge. It is under a fair half.

	// sentries is the part of any load that is rude, in a fleet that has write leases.
	sentries = 0.01

	completesTarget = 85.0 // Percent of capacity.
	keepsTarget     = 95.0 // Percent of a bystander's traffic.
	midnightP99Ms   = 50.0
	calmWindow      = 500 * time.Millisecond
)

var overloadDrill = Drill{
	Name: "overload", Summary: "Offer a cell up to five times what it can take",
	Defaults: crowded(Options{Batch: 2, Duration: 10 * time.Second}), crowd: true, jobs: true,
	Scenes: []Scene{
		{Name: "twice", play: overwhelm(2, 0)},
		{Name: "five-times", play: overwhelm(5, 0)},
		{Name: "rude", play: overwhelm(5, 1)},
		{Name: "hot-item", play: func(s *stage) {
			crowdOut(s, overload.Kind{Name: "one hot item", Table: s.table, Hot: true})
		}},
		{Name: "greedy-table", play: func(s *stage) {
			table := fmt.Sprint("greedy-", len(s.rounds))
			s.createTable(table)
			s.settle()
			crowdOut(s, overload.Kind{Name: "a greedy table", Table: table, Rude: true})
		}},
	},
}

// overwhelm returns a scene that offers every cell some times its capacity.
func overwhelm(times, rudePart float64) func(*stage) {
	return func(s *stage) {
		begin := func() { s.offer(times, s.withSentries(rudePart), s.cells()...) }
		_, during := s.surgeOf(fmt.Sprintf("%g times the capacity", times), begin)
		t := during.of(s.surge.Groups())
		s.measureInAtLeast("% of its capacity that a cell completed", 100*t.Completed()/s.Capacity/float64(s.Cells), completesTarget)
		s.measureIn("ms of p99 for what was admitted", t.Answers.P99Ms(), new(overload.AdmittedP99Ms))
	}
}

// crowdOut adds five times a cell's capacity, all from one quarter, to the usual load.
func crowdOut(s *stage, kind overload.Kind) {
	hog := s.surge.Add(kind)
	_, p := s.surgeOf("5 times the capacity to "+kind.Name, func() { hog.Offer(5 * s.Capacity) })
	others := p.of(s.shoppersOf(s.cells()...))
	s.measureInAtLeast("% of the others' traffic that was served", 100*others.Served(), keepsTarget)
	s.measureIn("ms of the others' p99", others.Answers.P99Ms(), new(overload.AdmittedP99Ms))
	s.measureInAtLeast("% of its capacity that a cell completed", 100*p.of(s.surge.Groups()).Completed()/s.Capacity/float64(s.Cells), completesTarget)
}

func (s *stage) withSentries(rudePart float64) float64 {
	if s.Cells > 1 {
		return max(rudePart, sentries)
	}
	return rudePart
}

// surgeOf puts a surge between two stretches of the usual load, and reports what
// every surge is judged by.
func (s *stage) surgeOf(what string, begin func()) (before, during phase) {
	if s.jobs != nil {
		defer s.expectCalm(s.workers()...)() // No task may lose its lease.
	}
	before, was := s.offerTheUsual(s.Duration/3), s.status()
	end := s.note("offer "+what, nil)
	begin()
	during = s.observe(s.Duration)
	s.measureGenerator(during, s.offered())
	end()
	after := s.offerTheUsual(s.Duration / 2)
	s.expectAnswers(s.surge.Groups(), time.Now())
	s.disperse()

	s.tabulate("before", before)
	s.tabulate("surge begins", phase{from: during.from, to: during.from.Add(time.Second)})
	s.tabulate("surge goes on", phase{from: during.from.Add(time.Second), to: during.to})
	s.tabulate("after", after)
	s.measureMemory(before, during, after)
	s.measureRecovery(before, phase{from: during.to, to: after.to})
	s.measureLeases(phase{from: during.from, to: after.to}, s.cells()...)
	is := s.status()
	s.measureIn("elections", float64(is.Elections)-float64(was.Elections), nil)
	if len(s.rounds) == 1 {
		s.measureEstimate(was, "before")
		s.measureEstimate(is, "after")
	}
	s.expectNoneDead()
	return before, during
}

func (s *stage) offerTheUsual(d time.Duration) phase {
	for _, g := range s.surge.Groups() {
		if s.surge.polite[g.Name] == nil {
			g.Offer(0)
		}
	}
	s.offer(usualShare, s.withSentries(0), s.cells()...)
	s.hold(reactsWithin)
	return s.observe(d)
}

// measureRecovery calls p99 normal within twice what it was, or within the limit of
// a calm cell. Nothing may fail, either. With no such time, the figure is all of after.
func (s *stage) measureRecovery(before, after phase) {
	normal := math.Max(2*before.of(s.surge.Groups()).Answers.P99Ms(), calmP99Ms)
	calm := s.surge.Groups().GoodFrom(after.from, after.to, calmWindow, func(t *overload.Tally) bool {
		retried := s.drill.blockingCrowd && t.Retries > 0 // Each retry follows an error that a caller saw.
		return t.OK > 0 && t.Errors() == 0 && !retried && t.Answers.P99Ms() <= normal
	})
	target := calmTarget
	if s.drill.blockingCrowd {
		target = blockingRecoveryTarget
	}
	s.measureIn("seconds from the load falling until p99 was normal", calm.Sub(after.from).Seconds(), new(target.Seconds()))
}

var midnight = Drill{
	Name: "midnight", Summary: "Go from idle to 80% of capacity within a second",
	Defaults: crowded(Options{Duration: 10 * time.Second}), crowd: true,
	Scenes: []Scene{
		{Name: "ramp", play: openTheListeners(10)},
		{Name: "step", play: openTheListeners(1)},
	},
}

// openTheListeners returns a scene whose load rises in some steps, a tick apart. Its
// clients are new: they have no connection, and know no route.
func openTheListeners(steps int) func(*stage) {
	return func(s *stage) {
		shoppers := overload.Groups{s.surge.Add(overload.Kind{Name: "newcomers", Table: s.table, Newcomers: true})}
		rate, idle := 0.8*s.Capacity*float64(s.Cells), s.observe(s.Duration)
		end, opened := s.note("offer 80% of the capacity", nil), time.Now()
		for step := range steps {
			shoppers[0].Offer(rate * float64(step+1) / float64(steps))
			s.hold(overload.Tick)
		}
		peak := s.observe(s.Duration)
		s.expectAnswers(shoppers, opened)
		s.disperse()
		end()

		all, first := phase{from: opened, to: time.Now()}, phase{from: opened, to: opened.Add(2 * time.Second)}
		s.tabulate("first 2 s", first)
		s.tabulate("peak", peak)
		s.measureGenerator(peak, rate)
		s.measureIn("requests that failed", float64(all.of(shoppers).Errors()), new(0.0))
		s.measureIn("ms of p99, in the first 2 s", first.of(shoppers).Answers.P99Ms(), new(midnightP99Ms))
		s.measureIn("ms of p99, in all", all.of(shoppers).Answers.P99Ms(), new(midnightP99Ms))
		s.measureMemory(idle, peak)
		s.expectNoneDead()
	}
}
