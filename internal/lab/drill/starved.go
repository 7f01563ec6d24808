package drill

import (
	"context"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/jobhistory"
	"github.com/cellstone/cellstone/internal/platform/proc"
)

// A machine that other work has filled holds up the nodes, which is a fault that no scene asked for. The client and
// the nodes must not be able to earn that excuse, so the evidence is about time that they did not use.
const (
	// starvedAfter is how late the drill's own timer must be, on a crowded machine, for that time to count as starved.
	starvedAfter = 500 * time.Millisecond

	machineLookEvery = time.Second

	// starvingLingers is how long the elections and the delays of a starved moment may last.
	starvingLingers = 3 * time.Second
)

// A machineLook says how much CPU time has been used so far.
type machineLook struct {
	average proc.ProcessorTimes
	own     map[proc.Process]time.Duration // By the drill and what it started, for each core.
}

func lookAtMachine() machineLook {
	look := machineLook{average: proc.OwnProcessors(), own: map[proc.Process]time.Duration{}}
	for _, p := range append(proc.Descendants(), proc.Of(os.Getpid())) {
		look.own[p] = p.Usage().CPU / time.Duration(runtime.NumCPU())
	}
	return look
}

// crowdedSince reports whether under a tenth of the cores' time was to be had, and over half of it went to other
// programs or to other virtual machines.
func (l machineLook) crowdedSince(earlier machineLook) bool {
	now, then := l.average, earlier.average
	spare := now.Idle + now.Nice - then.Idle - then.Nice
	others := now.Normal + now.Stolen - then.Normal - then.Stolen
	all := spare + others
	for p, used := range l.own {
		others -= max(used-earlier.own[p], 0)
	}
	return spare < all/10 && others > all/2
}

// watchMachine notes when the machine was crowded, and for which of that time this process could not run.
func (s *stage) watchMachine(ctx context.Context) {
	for last := lookAtMachine(); ctx.Err() == nil; {
		var delays []phase
		for began := time.Now(); time.Since(began) < machineLookEvery; {
			due := time.Now().Add(pollEvery)
			if time.Sleep(pollEvery); time.Since(due) > starvedAfter {
				delays = append(delays, phase{from: due, to: time.Now()})
			}
		}
		look := lookAtMachine()
		crowded := look.crowdedSince(last)
		last = look
		s.mu.Lock()
		if s.crowded = crowded; crowded {
			s.starved = append(s.starved, delays...)
		}
		s.mu.Unlock()
	}
}

func (s *stage) machineIsCrowded() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.crowded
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
