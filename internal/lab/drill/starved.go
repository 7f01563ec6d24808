package drill

import (
	"context"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/jobhistory"
)

// starvedAfter is how late the drill's own timer must be to show that the machine is short of CPU. The nodes are then
// held up too, which is a fault that no scene asked for.
const starvedAfter = 500 * time.Millisecond

// watchOwnTimer notes the times for which this process could not run.
func (s *stage) watchOwnTimer(ctx context.Context) {
	for ctx.Err() == nil {
		due := time.Now().Add(pollEvery)
		if time.Sleep(pollEvery); time.Since(due) > starvedAfter {
			s.mu.Lock()
			s.starved = append(s.starved, phase{from: due, to: time.Now()})
			s.mu.Unlock()
		}
	}
}

// starvedSince is always false without Options.SharedMachine.
func (s *stage) starvedSince(t time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.starved, func(p phase) bool { return p.to.After(t) })
}

// starvedPeriods returns those times on the clock of the jobs' record.
func (s *stage) starvedPeriods() (periods []*jobhistory.Period) {
	s.mu.Lock()
	defer s.mu.Unlock()
	zero := time.Now().Add(-s.jobs.Now())
	for _, p := range s.starved {
		periods = append(periods, &jobhistory.Period{Kind: jobhistory.Starved, Start: p.from.Sub(zero), End: p.to.Sub(zero)})
	}
	return periods
}
