//go:build e2e

package reproduce

import (
	"os"
	"testing"
)

// This script showed a bug that is now fixed. It stays because it has the kernel's own TCP lose packets, which the Go tests
// of the fix only imitate. It asserts speed, so it runs only in the soak test.
func TestAMajorityWithALossyLinkTakesWrites(t *testing.T) {
	prepareToSoak(t)
	script{command: "majority-with-a-lossy-link.sh", needs: "nft ss setpriv", fixed: true}.run(t)
}

// These scripts showed that handshakes fail calls. They need more connections and cores than CI can spare.
func TestHandshakesFailNoCall(t *testing.T) {
	prepareToSoak(t)
	for _, command := range []string{"a-rolling-restart-beside-a-crowd.py", "a-scrape-of-every-node.py"} {
		t.Run(command, script{command: command, load: "shoppers", fixed: true}.run)
	}
}

// This script showed a storm of refusals in the client. Only real callers are slowed by their own backlog.
func TestShortStallsFailNoCallOfCallersThatRetry(t *testing.T) {
	prepareToSoak(t)
	script{command: "short-stalls-beside-callers-that-retry.py", fixed: true}.run(t)
}

func prepareToSoak(t *testing.T) {
	if os.Getenv("CELLSTONE_SOAK") == "" {
		t.Skip("it needs a quiet machine: set CELLSTONE_SOAK=1")
	}
	buildProgram(t)
}

// P17, at half of the top rate. It asserts speed too.
func TestAFailureUnderLoadStallsNoLongerThanPromised(t *testing.T) {
	prepareToSoak(t)
	for _, fault := range []string{"kill", "stop", "pause", "cut", "hung-disk"} {
		for _, arguments := range []string{fault, fault + " --lossy"} {
			if arguments == "cut --lossy" {
				continue // TestScripts plays it, with a mark.
			}
			t.Run(arguments, script{command: "a-failure-under-load.py " + arguments, needs: "nft setpriv", load: "shoppers", fixed: true}.run)
		}
	}
}
