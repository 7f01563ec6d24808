// Package reproduce holds the tests of known bugs that are shown by a script with real processes. Each script stays until
// the fix of its bug brings a Go test. They are built with the tag e2e, and need root:
//
//	CELLSTONE_SOAK=1 go test -tags e2e -v ./internal/lab/knownbug/reproduce -run /BUG-ID
//
// A few scripts have stayed after their fixes, because no Go test has their faults. They must pass, and run only if CELLSTONE_SOAK is set.
package reproduce
