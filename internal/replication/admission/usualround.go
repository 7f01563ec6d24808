package admission

import "time"

// A runningMedian steps toward each sample by a small part of itself. So a stall counts no more than any other slow round.
type runningMedian time.Duration

func (m *runningMedian) note(sample time.Duration) {
	const leastStep = runningMedian(50 * time.Microsecond)
	step := max(*m/32, leastStep)
	*m = min(max(runningMedian(sample), *m-step), *m+step)
}

// UsualRound returns how long clients' writes have lately taken, from the start of their batch to its answer.
func (g *Gate) UsualRound() time.Duration { return time.Duration(g.usualRound) }
