package loan

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/model/kv"
)

// A cell that was switched off still has an old loan as granted. The loan is returned meanwhile, and so are
// more loans than a list keeps. When the cell is started again, the loan must stay returned.
func TestAReturnedLoanStaysReturnedWhenACellComesBackAfterManyOtherLoans(t *testing.T) {
	if os.Getenv("CELLSTONE_SOAK") == "" {
		t.Skip("this test is too slow for CI; set CELLSTONE_SOAK=1")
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

func TestAFullListDropsOnlyTheOpenLoansThatItHasForgotten(t *testing.T) {
	var full list
	for i := range uint64(keptReturned) {
		full = full.merge(loan{ID: fmt.Sprint(i), Stage: returned, Began: 1000, Closed: kv.Timestamp(2000 + i), ReturnNumber: 50 + i})
	}
	for _, c := range []struct {
		loan loan
		kept bool
	}{
		{loan{ID: "forgotten", Began: 500, ReturnsBefore: 10}, false},
		{loan{ID: "new", Began: 3000, ReturnsBefore: full.lastReturnNumber()}, true},
		{loan{ID: "new, after clocks were put back", Began: 500, ReturnsBefore: full.lastReturnNumber()}, true},
		{loan{ID: "new, from a restored broker", Began: 3000, ReturnsBefore: 10}, true},
	} {
		for _, joined := range []list{full.join(list{c.loan}), list{c.loan}.join(full)} {
			if _, kept := joined.find(c.loan.ID); kept != c.kept {
				t.Errorf("%s: kept is %v", c.loan.ID, kept)
			}
		}
	}
}
