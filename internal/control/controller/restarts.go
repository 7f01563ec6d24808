package controller

import (
	"time"

	"github.com/cellstone/cellstone/internal/control/placement"
)

// maxShortRuns is how many processes in a row may end before they are steady. An upgrade and a corrected setting make two.
const maxShortRuns = 2

// restarts tells whether a node is in a crash loop. Such a node reports during each short run, so it is never silent for long.
type restarts struct {
	began     time.Time // When the present process first reported. It is zero once that is steady, or if its start was not seen.
	shortRuns int
	since     time.Time // When the first of those began.
}

// observe takes a report, which may be the first of a new process.
func (r *restarts) observe(now time.Time, isNew bool, policy placement.Policy) {
	switch {
	case isNew && r.began.IsZero():
		r.began, r.since = now, now
	case isNew:
		r.began = now
		r.shortRuns++
	case now.Sub(r.began) >= policy.SteadyAfter:
		*r = restarts{}
	}
}

func (r *restarts) looping() bool { return r.shortRuns > maxShortRuns }

// failing reports whether the loop has gone on for as long as a silence would take to make the node dead.
func (r *restarts) failing(policy placement.Policy) bool {
	return r.looping() && r.began.Sub(r.since) >= policy.DeadAfter
}
