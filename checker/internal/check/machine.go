package check

import (
	"github.com/cellstone/checker/internal/history"
)

// Some checks rest on time, and a machine that is short of cores or of disk would break them by itself. So the recorder
// measures both, and a violation of such a check at a time when the machine was starved makes a scene UNSURE, and not BROKEN.

func overlap(periods [][2]history.Time, from, to history.Time) (sum history.Time) {
	for _, p := range periods {
		sum += max(0, min(p[1], to)-max(p[0], from))
	}
	return sum
}

// starved reports whether the recorder was held up for over a tenth of a period, or of the two seconds before it too.
func (c *checker) starved(from, to history.Time) bool {
	from -= 2 * history.Second
	return max(overlap(c.Pauses, from, to), overlap(c.SlowSyncs, from, to)) > (to-from)/10
}

// late is fail, for what should have happened between two times.
func (c *checker) late(rule string, from, to history.Time, format string, args ...any) {
	if c.starved(from, to) {
		c.unsure[rule]++
	} else {
		c.fail(rule, format, args...)
	}
}
