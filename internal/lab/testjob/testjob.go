// Package testjob lets a test tell scripts/test how to schedule it.
//
// scripts/test runs each test as a job: a process of its own, which starts when the machine has room for it. A test that
// asks for another job is skipped with a request as its message, and the runner then queues that job and demands a result
// from it. Under a plain `go test`, the functions of this package do nothing.
package testjob

import (
	"os"
	"testing"
)

// The runner sets these environment variables.
const (
	// NameVariable holds the full name of the test or subtest that this process is to run.
	NameVariable = "CELLSTONE_TEST_JOB"

	// AloneVariable is set if no other job runs.
	AloneVariable = "CELLSTONE_TEST_JOB_ALONE"
)

// These are the requests. The name of a test follows each.
const (
	SeparateRequest = "testjob: run separately: "
	AloneRequest    = "testjob: run alone: "
)

var name, alone = take(NameVariable), take(AloneVariable) != ""

// take removes a variable, because the runner would not hear the requests of a test program that this one starts.
func take(variable string) string {
	defer os.Unsetenv(variable)
	return os.Getenv(variable)
}

// Separate makes a subtest a job of its own. Call it first, in subtests that take long and share nothing. The parent
// runs once for each such subtest, so it should do little but call t.Run.
func Separate(t *testing.T) {
	if name != "" && name != t.Name() {
		t.Skip(SeparateRequest + t.Name())
	}
}

// Alone gives a test the whole machine. Call it first, in a test that is not parallel. Every second of such a test is
// added to the whole run, so it is only for those that assert speed.
func Alone(t *testing.T) {
	if name != "" && !alone {
		t.Skip(AloneRequest + t.Name())
	}
}

// SharesMachine reports whether the runner may have other jobs running beside this one.
func SharesMachine() bool { return name != "" && !alone }
