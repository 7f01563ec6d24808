package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
)

func jobsOf(s *suite, b budget, costs map[string]cost) (*queue, times) {
	recorded := times{}
	for test, c := range costs {
		recorded[jobKey{suite: s.name(), test: test}] = c
	}
	q := newQueue(b)
	for test := range costs {
		q.add(newJob(s, test, false, recorded, b))
	}
	return q, recorded
}

func TestUnknownJobsStartFirstAndThenTheQuickOnes(t *testing.T) {
	s := &suite{pkg: &pkg{Dir: "x"}}
	q, recorded := jobsOf(s, budgetFor(32, 100<<10), map[string]cost{"Short": {1, 1, 1}, "Long": {100, 1, 1}, "Middle": {10, 1, 1}})
	q.add(newJob(s, "New", false, recorded, q.budget))
	var order []string
	for j := q.start(0); j != nil; j = q.start(0) {
		order = append(order, j.test)
	}
	if want := []string{"New", "Middle", "Short", "Long"}; !reflect.DeepEqual(order, want) {
		t.Errorf("got %v, want %v", order, want)
	}
}

func TestALaterJobTakesTheCoresThatALargeOneCannotUse(t *testing.T) {
	s := &suite{pkg: &pkg{Dir: "x"}}
	q, _ := jobsOf(s, budgetFor(32, 100<<10), map[string]cost{"First": {300, 3000, 1}, "Large": {200, 2000, 1}, "Small": {100, 500, 1}, "Last": {50, 250, 1}})
	first, small := q.start(0), q.start(0)
	if first.test != "First" || small == nil || small.test != "Small" || q.start(0) != nil {
		t.Fatalf("these have started: %v", q.running)
	}
	q.finish(first)
	if next := q.start(0); next.test != "Large" {
		t.Errorf("%s started, though the large job fits", next.test)
	}
}

func TestEveryJobRunsOnceAndWithinTheBudget(t *testing.T) {
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 0))
		b := budgetFor([]int{1, 2, 4, 8, 32}[seed%5], 24<<10)
		q, toRun := newQueue(b), map[*job]bool{}
		for i := range 100 {
			s := &suite{pkg: &pkg{Dir: "x"}, simulated: dice.IntN(2) == 0}
			key := jobKey{s.name(), fmt.Sprint("Test", i), i < 3}
			j := newJob(s, key.test, key.alone, times{key: {1 + 100*dice.Float64(), 300 * dice.Float64(), dice.IntN(200) * dice.IntN(100)}}, b)
			q.add(j)
			toRun[j] = true
		}
		for q.left() > 0 {
			for j := q.start(0); j != nil; j = q.start(0) {
				if !toRun[j] {
					t.Fatalf("seed %d: %s started twice", seed, j.test)
				}
				delete(toRun, j)
				if broken := brokenLimit(q); broken != "" {
					t.Fatalf("seed %d: %s", seed, broken)
				}
			}
			if len(q.running) == 0 {
				t.Fatalf("seed %d: the queue is stuck", seed)
			}
			var shortest *job
			for j := range q.running {
				if shortest == nil || j.seconds() < shortest.seconds() {
					shortest = j
				}
			}
			q.finish(shortest)
		}
		if len(toRun) > 0 {
			t.Fatalf("seed %d: %d jobs never ran", seed, len(toRun))
		}
	}
}

func brokenLimit(q *queue) string {
	var cores, count [classes]float64
	memory := 0
	for j := range q.running {
		cores[j.class] += j.cores
		count[j.class]++
		memory += j.memoryMiB
	}
	const rounding = 1e-9
	switch {
	case len(q.running) == 1:
		return ""
	case count[alone] > 0:
		return "a job did not have the machine to itself"
	case memory > q.budget.memoryMiB:
		return "too much memory is reserved"
	case count[realTime] > 1 && cores[realTime] > q.budget.realTime+rounding:
		return "the tests with real clocks have too many cores"
	case cores[idle] > q.budget.total+rounding:
		return "the simulations have too many cores"
	case q.budget.cores < leastCoresToOverlap && cores[idle]+cores[realTime] > q.budget.cores+rounding:
		return "a small machine is overbooked"
	}
	return ""
}

func TestTheEstimateCountsTheJobsThatWillBeAskedFor(t *testing.T) {
	s, b := &suite{pkg: &pkg{Dir: "x"}}, budgetFor(4, 24<<10)
	recorded := times{
		{s.name(), "Test", false}:   {1, 1, 1},
		{s.name(), "Test/a", false}: {100, 200, 1},
		{s.name(), "Test/b", false}: {100, 200, 1}, // Only one of these two fits at a time.
		{s.name(), "Test", true}:    {30, 1, 1},
	}
	q := newQueue(b)
	q.add(newJob(s, "Test", false, recorded, b))
	if got := q.estimate(0); math.Abs(got-231) > 0.01 || q.left() != 1 {
		t.Errorf("got %v seconds, and %d jobs are left", got, q.left())
	}
}

func TestTheRecordedTimesCanBeReadAndWrittenBack(t *testing.T) {
	recorded, err := parseTimes(recordedTimes)
	if err != nil {
		t.Fatal(err)
	}
	recorded[jobKey{"x race", "TestQuiet", true}] = cost{1.5, 2.5, 3}
	if again, err := parseTimes(string(recorded.text())); err != nil || !reflect.DeepEqual(again, recorded) {
		t.Errorf("the times changed (%v)", err)
	}
}

func TestAPatternForSubtestsStaysWithinItsTest(t *testing.T) {
	j := job{test: "TestA/b+", below: "c|d/e"}
	if got, want := j.pattern(), `^TestA$/^b\+$/(c|d)/(e)`; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
