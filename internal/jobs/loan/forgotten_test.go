package loan

import (
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/lab/knownbug"
)

// A cell that was switched off still has an old loan as granted. The loan is returned meanwhile, and so are
// more loans than a list keeps. When the cell is started again, the loan must stay returned.
func TestAReturnedLoanStaysReturnedWhenACellComesBackAfterManyOtherLoans(t *testing.T) {
	bug := knownbug.Bug{ID: "aging-5", Symptom: `every loan was returned, but \d+ nodes are lent`, Soak: true}
	if knownbug.Expect(t, bug) {
		return
	}
	r := newRig(t)
	do := func(line string) string {
		words := strings.Fields(line)
		return r.tell(t, words[0], words[1:])
	}
	for _, line := range []string{"cell a 9", "cell b 9", "cell c 9", "wait 5s", "create season 18 2160h", "wait 30s"} {
		do(line)
	}
	for _, line := range []string{"down c", "fail-over c", "wait 30s", "return season", "wait 60s"} {
		do(line)
	}
	if got := do("status season"); !strings.HasPrefix(got, "season is returned") {
		t.Fatalf("before the cell comes back: %s", got)
	}
	for range keptReturned {
		do("create nightly 2 1m")
		do("wait 2m")
	}
	do("up c")
	do("wait 2m")
	if lent := r.lent(); len(lent) > 0 {
		t.Errorf("every loan was returned, but %d nodes are lent: %v (%s)", len(lent), lent, do("status season"))
	}
}
