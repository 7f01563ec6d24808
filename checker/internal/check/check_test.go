package check

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cellstone/checker/internal/history"
)

func TestEachRuleHasAFault(t *testing.T) {
	var names []string
	for _, r := range rules {
		names = append(names, r[0])
	}
	slices.Sort(names)
	if planted := slices.Sorted(maps.Keys(faults)); !slices.Equal(names, planted) {
		t.Errorf("the rules are %v, but there are faults for %v", names, planted)
	}
}

func TestARightRecordPasses(t *testing.T) {
	if c := check(rightRecord()); len(c.broken) > 0 || len(c.unsure) > 0 {
		t.Errorf("broken: %v; unsure: %v", c.broken, c.unsure)
	}
}

// The other rules need a real record, so a whole run plants their faults.
func TestChecksNoticePlantedFaults(t *testing.T) {
	for _, rule := range []string{
		"lost", "unreadable", "stale", "linearizable", "order", "books", "retry", "invalid", "clock", "keys",
		"backward", "watermark", "lag", "lag-moved", "fence", "dropped-safe", "dropped-more", "cut-off", "dropped-hole",
		"salvage", "salvage-deletes", "restore", "backup-rows", "backup-ids", "table-gone", "table-kept",
		"cart-units", "cart-whole", "cart-lost", "cart-cancel", "cart-durable", "cart-keys",
		"two-instances", "task-write", "rerun", "job-dropped", "timeout", "logs",
	} {
		t.Run(rule, func(t *testing.T) {
			h := rightRecord()
			faults[rule](h)
			if c := check(h); len(c.broken[rule]) == 0 {
				t.Errorf("it noticed nothing; broken: %v", slices.Collect(maps.Keys(c.broken)))
			}
		})
	}
}

func TestWholeIsWithdrawnOnlyAfterACauseAndForGood(t *testing.T) {
	for story, right := range map[string]bool{
		"whole adopt not": true, "whole adopt whole not not": true,
		"whole not": false, "whole not adopt": false, "not adopt whole": false, "whole adopt not whole": false,
	} {
		h := rightRecord()
		record := check(h).toldFailovers()[0].Promotion
		h.Notes = slices.DeleteFunc(h.Notes, func(n history.Note) bool { return strings.Contains(n.Command, "cell failover") })
		m := model{History: *h}
		for i, step := range strings.Fields(story) {
			at := promoted + history.Time(i)*tick
			if record.Whole = step == "whole"; step == "adopt" {
				m.note(at, at+1, "cellstone cell adopt west-1", nil)
			} else {
				m.note(at, at+1, "cellstone cell failover east-1 --max-loss 1m", map[string]any{"records": []any{record}})
			}
		}
		if broken := check(&m.History).broken["figures"]; len(broken) == 0 != right {
			t.Errorf("%s: got %v", story, broken)
		}
	}
}

func TestOnlyTimeLimitsAreExcusedOnAStarvedMachine(t *testing.T) {
	h := rightRecord()
	h.Pauses = [][2]history.Time{{h.Begin - 10*history.Second, h.End}}
	faults["timeout"](h)
	faults["lost"](h)
	if c := check(h); c.unsure["timeout"] == 0 || len(c.broken["timeout"]) > 0 || len(c.broken["lost"]) == 0 {
		t.Errorf("broken: %v; unsure: %v", c.broken, c.unsure)
	}
}
