package node

import (
	"testing"
	"time"
)

func TestANodeReportsOftenOnlyAtTheStartOfASurge(t *testing.T) {
	w := surgeWatch{rate: 1000}
	var now time.Duration
	for _, c := range []struct{ rate, reports int }{{900, 0}, {2000, surgeReports}, {2000, 0}, {100, 0}, {1100, surgeReports}} {
		reports := 0
		for end := now + 10*time.Second; now < end; now += 10 * time.Millisecond {
			if w.note(now, c.rate/100) {
				reports++
			}
		}
		if reports != c.reports {
			t.Errorf("%+v: it made %d", c, reports)
		}
	}
}
