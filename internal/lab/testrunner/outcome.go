package main

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/cellstone/cellstone/internal/lab/testjob"
)

// A verdict is how a test ended. If a test reports more than once, the greatest counts.
type verdict int

const (
	missing verdict = iota // It asked for another job, which has not reported.
	skipped
	passed
	failed
)

func (v verdict) String() string { return [...]string{"missing", "skip", "pass", "fail"}[v] }

type result struct {
	test    string
	verdict verdict
	seconds float64
}

// A request asks for another job. See package testjob.
type request struct {
	test  string
	alone bool
}

// An outcome is what a job's process reported.
type outcome struct {
	results  []result
	requests []request
	problem  string // Why the job failed, if it did.
}

// With -test.v=test2json, package testing puts this byte before its own lines, so a test's output cannot pass for one.
const marker = "\x16"

var (
	resultLine  = regexp.MustCompile(marker + ` *--- (PASS|FAIL|SKIP): (\S+) \(([\d.]+)s\)`)
	requestLine = regexp.MustCompile(`(?m): (` + testjob.SeparateRequest + `|` + testjob.AloneRequest + `)(\S+)$`)
	verdicts    = map[string]verdict{"PASS": passed, "FAIL": failed, "SKIP": skipped}
)

// readOutcome judges the job of a test by its output, and by how its process ended.
func readOutcome(test string, output []byte, exit error) (o outcome) {
	for _, match := range requestLine.FindAllSubmatch(output, -1) {
		o.requests = append(o.requests, request{string(match[2]), string(match[1]) == testjob.AloneRequest})
	}
	for _, match := range resultLine.FindAllSubmatch(output, -1) {
		r := result{test: string(match[2]), verdict: verdicts[string(match[1])]}
		r.seconds, _ = strconv.ParseFloat(string(match[3]), 64) // It matched a number.
		if r.verdict == skipped && slices.ContainsFunc(o.requests, func(q request) bool { return q.test == r.test }) {
			r.verdict = missing
		}
		o.results = append(o.results, r)
	}
	switch {
	case slices.ContainsFunc(o.results, func(r result) bool { return r.verdict == failed }):
		o.problem = "it failed"
	case exit != nil:
		o.problem = fmt.Sprint("its process failed: ", exit)
	case !slices.ContainsFunc(o.results, func(r result) bool { return r.test == test }):
		o.problem = "it reported no result"
	}
	if o.problem != "" {
		o.results = append(o.results, result{test: test, verdict: failed})
	}
	return o
}
