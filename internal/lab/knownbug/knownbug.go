// Package knownbug marks a test as expected to fail, because it shows a bug that is still open:
//
//	func TestAScanOmitsExpiredKeys(t *testing.T) {
//		if knownbug.Expect(t, knownbug.Bug{ID: "example-1", Symptom: `the scan listed \d+ expired keys`}) {
//			return
//		}
//		... the test, written as if the bug were fixed ...
//	}
//
// A marked test still runs, in a second copy of the test program, so it may fail in any way: by t.Fatal, in a subtest,
// in a simulation, or by a panic. The first copy judges the result. The suite passes if the test failed with the stated
// symptom. It fails if the test passed, so that the mark comes off with the fix, or if it failed for another reason.
// A test that cannot set its scene, for example because it is not run as root, calls t.Skip.
//
// Every marked bug has a section in docs/known-issues.md, and a test of this package checks that.
package knownbug

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// A Bug says which open bug a test shows, and how.
type Bug struct {
	// ID is the bug's id among the known issues, written as a string literal and as the first field. Bugs that share a cause may
	// share a mark, as in "jobs-4, aging-3".
	ID string

	// Symptom is a regular expression that the output of the failed test must match.
	Symptom string

	// ByChance says that the result rests on timing, or on a simulation's schedule, which unrelated changes reshuffle.
	// Only a panic or a data race in such a test fails the suite. Any other unexpected result is only reported.
	ByChance bool

	// Soak leaves a test that is too slow or too heavy for CI to scripts/soak.
	Soak bool
}

// These environment variables control marked tests.
const (
	// If unmarkedVariable is set, marks are ignored, and marked tests fail like any other. It is set in the second
	// copy of the test program, and by a developer who works on a fix.
	unmarkedVariable = "CELLSTONE_UNMARKED"

	// If soakVariable is set, the tests that are left to the soak test run too.
	soakVariable = "CELLSTONE_SOAK"

	// ReportVariable names a file that gets one line for each result, because `go test` hides the log of a test that passes.
	ReportVariable = "CELLSTONE_KNOWN_BUGS_REPORT"
)

// timeLimit ends a marked test that hangs, well before it could use up the time of its whole package.
const timeLimit = 15 * time.Minute

// Expect runs the calling test or subtest in a second process, and judges the result. It returns true when it has done
// so, and the caller must then return. In the second process it returns false, and the caller goes on with the test.
func Expect(t *testing.T, bug Bug) (judged bool) {
	t.Helper()
	if os.Getenv(unmarkedVariable) != "" {
		return false
	}
	symptom, err := regexp.Compile(bug.Symptom)
	if err != nil || bug.ID == "" || symptom.MatchString("") {
		t.Fatalf("a mark needs an id, and a symptom that is a regular expression and does not match everything: %+v", bug)
	}
	if bug.Soak && os.Getenv(soakVariable) == "" {
		t.Skipf("known bug %s is left to scripts/soak; set %s=1 to run its test", bug.ID, soakVariable)
	}

	output, err := runUnmarked(t)
	got := classify(t.Name(), output, err, symptom)
	report(t, bug, got)
	switch {
	case got == showed:
		t.Logf("known bug %s %s: %s", bug.ID, got, lineOf(output, symptom))
	case got == skipped:
		t.Skipf("known bug %s %s:\n%s", bug.ID, got, quote(output))
	case bug.ByChance && got != crashed:
		t.Logf("known bug %s %s, which may be chance:\n%s", bug.ID, got, quote(output))
	case got == passed:
		t.Errorf("known bug %s %s. If it is fixed, remove this mark, its section in docs/known-issues.md and its line in README.md.",
			bug.ID, got)
	default:
		t.Errorf("known bug %s %s (%v). Its symptom is `%s`, and the output was:\n%s",
			bug.ID, got, err, bug.Symptom, quote(output))
	}
	return true
}

// A result is how a marked test ended. Its text follows the id of the bug in a sentence.
type result string

const (
	showed      result = "showed as expected"
	passed      result = "did not show: its test passed"
	skipped     result = "was not tested: its test could not set its scene"
	otherReason result = "did not show: its test failed for another reason"
	crashed     result = "may hide another: its test had a panic or a data race"
)

// crash matches the first line of what Go prints for a data race, a panic or a fatal error, in the test or in a program
// whose output it quotes.
var crash = regexp.MustCompile(`(?m)WARNING: DATA RACE|^[ \t]*(?:panic|fatal error): .*`)

// runUnmarked runs only the test t, in a second copy of the test program, with the package's own flags, such as -seed.
func runUnmarked(t *testing.T) (output []byte, err error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	levels := strings.Split(t.Name(), "/")
	for i, level := range levels {
		levels[i] = "^" + regexp.QuoteMeta(level) + "$"
	}
	args := []string{
		"-test.run=" + strings.Join(levels, "/"),
		"-test.v",
		"-test.timeout=" + timeLimit.String(),
		fmt.Sprint("-test.short=", testing.Short()),
	}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") {
			args = append(args, "-"+f.Name+"="+f.Value.String())
		}
	})

	ctx, cancel := context.WithTimeout(t.Context(), timeLimit+time.Minute)
	defer cancel()
	child := exec.CommandContext(ctx, program, args...)
	child.Env = append(os.Environ(), unmarkedVariable+"=1")
	child.WaitDelay = 10 * time.Second // A process that the test left behind may hold the output open.
	return child.CombinedOutput()
}

// classify reads the result of the named test from the output and the exit status of its process.
func classify(name string, output []byte, exit error, symptom *regexp.Regexp) result {
	ended := func(how string) bool { return bytes.Contains(output, []byte("--- "+how+": "+name+" (")) }
	unexpected := func(line []byte) bool { return !symptom.Match(line) }
	switch {
	case slices.ContainsFunc(crash.FindAll(output, -1), unexpected):
		return crashed // A known bug must not hide a new one.
	case exit != nil && symptom.Match(output):
		return showed
	case exit == nil && ended("SKIP"):
		return skipped
	case exit == nil && ended("PASS"):
		return passed
	}
	return otherReason
}

// report appends one line to the report, if there is one. Many test programs may append to it at once.
func report(t *testing.T, bug Bug, got result) {
	name := os.Getenv(ReportVariable)
	if name == "" {
		return
	}
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err == nil {
		defer file.Close()
		_, err = fmt.Fprintf(file, "%s %s (%s)\n", bug.ID, got, t.Name())
	}
	if err != nil {
		t.Errorf("cannot report the result: %v", err)
	}
}

// lineOf returns the whole line or lines of output in which the symptom first appears.
func lineOf(output []byte, symptom *regexp.Regexp) []byte {
	match := symptom.FindIndex(output)
	start := bytes.LastIndexByte(output[:match[0]], '\n') + 1
	rest, _, _ := bytes.Cut(output[match[1]:], []byte("\n"))
	return bytes.TrimSpace(output[start : match[1]+len(rest)])
}

// quote prefixes each line, so that no tool takes the second process's "--- FAIL" for a result of this one.
func quote(output []byte) string {
	return "| " + strings.ReplaceAll(strings.TrimSpace(string(output)), "\n", "\n| ")
}
