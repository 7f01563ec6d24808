package directory

import (
	"testing"
	"time"
)

func TestWitnessesCountOnlyIfTheyHeldAMapTogether(t *testing.T) {
	type answer struct {
		cell            string
		run             uint64
		asked, answered time.Duration
	}
	for name, c := range map[string]struct {
		answers []answer
		want    int
	}{
		"each answers once":  {[]answer{{"a", 1, 0, 2}, {"b", 2, 0, 2}}, 0},
		"each answers twice": {[]answer{{"a", 1, 0, 2}, {"b", 2, 0, 2}, {"a", 1, 2, 4}, {"b", 2, 2, 4}}, 2},
		"one has restarted":  {[]answer{{"a", 1, 0, 2}, {"b", 2, 0, 2}, {"a", 3, 2, 4}, {"b", 2, 2, 4}}, 1},
		"one was last asked before the other had answered": {
			[]answer{{"a", 1, 0, 2}, {"a", 1, 2, 6}, {"b", 2, 0, 5}, {"b", 2, 5, 9}}, 1,
		},
	} {
		held := holdings{}
		for _, a := range c.answers {
			held.note(a.cell, a.run, a.asked, a.answered)
		}
		if got := held.mostAtOnce(); got != c.want {
			t.Errorf("%s: %d witnesses count, and %d should", name, got, c.want)
		}
	}
}
