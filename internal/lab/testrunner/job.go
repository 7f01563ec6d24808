package main

import (
	"math"
	"regexp"
	"strings"
)

// A class says what may run beside a job.
type class int

const (
	realTime class = iota // It has real clocks, and needs its cores when it asks for them.
	idle                  // It runs at idle priority, on whatever the others leave.
	alone                 // Nothing else runs.
	classes
)

// A job is one process, which runs one test or subtest.
type job struct {
	suite *suite
	test  string
	below string // If it is set, only the subtests that match this part of a -run pattern are run.
	class class

	cores     float64 // What it reserves.
	memoryMiB int
	threads   int // The GOMAXPROCS of a simulation.

	expected cost
	priority float64 // The highest starts first.
	later    []*job  // The jobs that it is expected to ask for. They count only toward the estimate.
	optional bool    // It is left out if it would end after the run's deadline.
}

func (j *job) key() jobKey { return jobKey{j.suite.name(), j.test, j.class == alone} }

// newJob sizes a job from what it cost when it was recorded.
func newJob(s *suite, test string, runsAlone bool, recorded times, b budget) *job {
	j := &job{suite: s, test: test}
	switch {
	case runsAlone:
		j.class = alone
	case s.simulated:
		j.class = idle
	}
	expected, known := s.expectedCost(j.key(), recorded)
	j.expected, j.memoryMiB = expected, expected.memoryMiB
	j.cores = max(expected.cpu/max(expected.wall, 0.1), leastCores)
	switch {
	case s.simulated:
		j.threads = unknownThreads
		if known {
			j.threads = min(int(math.Ceil(expected.cpu/sweepTime.Seconds())), mostThreads)
		}
		j.threads = max(min(j.threads, int(b.cores)), leastThreads)
		j.cores = min(max(j.cores, 1), float64(j.threads))
	case s.fleets && expected.wall > unknownTest.wall:
		j.cores = max(j.cores, leastFleetCores)
	}
	j.cores = min(j.cores, b.cores)

	for _, key := range recorded.requestedBy(j.key()) {
		j.later = append(j.later, newJob(s, key.test, key.alone, recorded, b))
	}
	j.priority = j.seconds()
	if !known || len(j.later) > 0 {
		j.priority = math.Inf(1)
	} else if j.seconds() < quickSeconds {
		j.priority += timeout.Seconds()
	}
	return j
}

// seconds is how long the job should take with the cores that it reserves.
func (j *job) seconds() float64 {
	computing := j.expected.cpu / j.cores
	if j.class == idle {
		return computing // Its recorded time includes waiting for others.
	}
	return max(j.expected.wall, computing)
}

// pattern is the -run pattern of the job.
func (j *job) pattern() string {
	levels := strings.Split(j.test, "/")
	for i, level := range levels {
		levels[i] = "^" + regexp.QuoteMeta(level) + "$"
	}
	if j.below != "" {
		for level := range strings.SplitSeq(j.below, "/") {
			levels = append(levels, "("+level+")") // A bare | would begin another pattern, for the top level.
		}
	}
	return strings.Join(levels, "/")
}
