//go:build e2e

package reproduce

import (
	"os"
	"testing"
)

// These scripts showed bugs that are now fixed. They stay because the kernel itself fails or delays the reads, of a store that
// is under load. The Go tests of those fixes have an idle cell, whose node imitates the fault.
func TestACellOutlivesADiskThatReadsBadly(t *testing.T) {
	if os.Getenv("CELLSTONE_SOAK") == "" {
		t.Skip("too heavy for CI: set CELLSTONE_SOAK=1")
	}
	buildProgram(t)
	for _, fault := range []string{"sector", "slow"} {
		t.Run(fault, script{command: "disk-reads-badly.py " + fault, realDisk: true, fixed: true}.run)
	}
}
