package check

import (
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/cellstone/checker/internal/history"
)

// Main checks the record in a folder, and prints a report whose last line is the verdict.
// It exits 1 if a promise was broken, and 3 if it is unsure.
func Main(args []string) error {
	h, err := history.Load(args[0])
	if err != nil {
		return err
	}
	c := check(h)
	printOutcomes(h)
	printTimeline(h)
	c.fact("the recorder waited %.1fs for a core, and %.1fs for slow syncs",
		overlap(h.Pauses, h.Begin, h.End).Seconds(), overlap(h.SlowSyncs, h.Begin, h.End).Seconds())
	fmt.Println(strings.Join(c.facts, "\n"))
	c.printRules()
	c.printTotals()
	if len(c.broken) > 0 {
		fmt.Println("BROKEN", strings.Join(slices.Sorted(maps.Keys(c.broken)), " "))
		os.Exit(1)
	}
	if len(c.unsure) > 0 {
		fmt.Println("UNSURE", strings.Join(slices.Sorted(maps.Keys(c.unsure)), " "))
		os.Exit(3)
	}
	fmt.Println("ok")
	return nil
}

func printOutcomes(h *history.History) {
	fmt.Printf("%d calls and %d steps from %v to %v\n", len(h.Calls), len(h.Steps), h.Begin, h.End)
	outcomes := map[string]int{}
	for _, call := range h.Calls {
		outcomes[strings.TrimSpace(fmt.Sprint(call.Kind, " ", call.Outcome, " ", call.Code))]++
	}
	for _, s := range h.Steps {
		outcomes[strings.TrimSpace(fmt.Sprint("step ", s.Outcome, " ", s.Code))]++
	}
	for _, k := range slices.Sorted(maps.Keys(outcomes)) {
		if strings.HasPrefix(k, "write") || strings.HasPrefix(k, "re") || strings.HasPrefix(k, "step") {
			fmt.Printf("%s=%d; ", k, outcomes[k])
		}
	}
	fmt.Println()
}

func (c *checker) printRules() {
	for _, r := range rules {
		verdict := "ok"
		if n := len(c.broken[r[0]]); n > 0 {
			verdict = fmt.Sprintf("BROKEN %d times: %s", n, r[1])
		} else if n := c.unsure[r[0]]; n > 0 {
			verdict = fmt.Sprintf("UNSURE %d times, while the machine was starved: %s", n, r[1])
		} else if c.checked[r[0]] == 0 {
			verdict = "not exercised"
		}
		fmt.Printf("%-16s %8d  %s\n", r[0], c.checked[r[0]], verdict)
		for _, text := range c.broken[r[0]][:min(4, len(c.broken[r[0]]))] {
			fmt.Println("    ", text)
		}
	}
}

var anyFault = regexp.MustCompile(` dev (kill|stop|pause|restart|cut|link|disk|slow|clock|wipe|restore-disk) |power-cut|checker flip|^echo fault:`)

func (c *checker) printTotals() {
	faults := 0
	for _, n := range c.Notes {
		if anyFault.MatchString(n.Command) {
			faults++
		}
	}
	calls := len(c.Calls) + len(c.Steps)
	for _, cart := range c.Carts {
		calls += len(cart.Calls)
	}
	fmt.Printf("%d calls, %d faults, %d failovers, %d restores: ", calls, faults, c.promotions, len(c.Restores))
}
