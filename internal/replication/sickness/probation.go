package sickness

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

const (
	// firstProbation is how long a node must be well before it stops being sick. It spans the pauses between the
	// bursts of a noisy neighbor or of a compaction.
	firstProbation = 5 * time.Second

	// Each relapse doubles the probation, up to longestProbation. A relapse costs clients about half a second of slow
	// answers, so a node that flaps for ever spoils less than 1% of the time.
	longestProbation = 80 * time.Second

	// relapseWithin is how soon after its recovery a node must fall sick again for that to count as a relapse.
	relapseWithin = 2 * longestProbation
)

// probation keeps a node sick until it has been well for a while. This is the exponential backoff of BGP's route flap
// damping (RFC 2439).
type probation struct {
	reason cell.Sickness // Of the latest sickness, or "" if there has been none.
	length time.Duration
	end    time.Duration
}

// restart notes that the node is sick at this moment.
func (p *probation) restart(now time.Duration, reason cell.Sickness) {
	switch {
	case p.reason == "" || now-p.end > relapseWithin:
		p.length = firstProbation
	case now >= p.end:
		p.length = min(2*p.length, longestProbation)
	}
	p.reason = reason
	p.end = now + p.length
}

// forgetRelapses makes the latest probation as short as a first one.
func (p *probation) forgetRelapses() {
	if extra := p.length - firstProbation; extra > 0 {
		p.length, p.end = firstProbation, p.end-extra
	}
}
