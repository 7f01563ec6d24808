package drill

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// ColdHomeServed is a write that a restarted home took although its standby could not have compared their copies.
const ColdHomeServed history.Check = "cold_home_served"

// restartWithout restarts a cell that another, cutOff, cannot reach. All the keys of some cells must then take writes, except
// for the restarted cell's spans whose standby is cutOff. Those are offered writes too. The function that it returns
// demands that they have taken none, ends their wait, and demands that they take them all.
func (s *stage) restartWithout(name, cutOff string, serving ...string) (reopen func(endWait func())) {
	var waiting []string
	for _, span := range s.spans() {
		outside := func(tag string) bool { return !contains(adminapi.RangeStatus{First: span.First, Last: span.Last}, tag) }
		if span.Home == name && span.Standby == cutOff {
			waiting = append(waiting, slices.DeleteFunc(s.recorder.ListTags(), outside)...)
		}
	}
	s.kill(s.nodesOf(name)...)
	s.restart(s.nodesOf(name)...)

	caller := s.callers[slices.Index(s.callerNames(), everywhere)]
	ctx, cancel := context.WithCancel(s.ctx)
	var offering sync.WaitGroup
	var taken atomic.Int64
	for _, tag := range waiting {
		offering.Go(func() {
			if s.recorder.Append(ctx, caller, history.Manner{}, []string{tag}) == nil {
				taken.Add(1)
			}
		})
	}
	s.expectAppends(caller, slices.DeleteFunc(s.listsOf(serving...), func(tag string) bool { return slices.Contains(waiting, tag) }))

	return func(endWait func()) {
		defer cancel()
		if n := taken.Load(); n > 0 {
			s.fail(ColdHomeServed, "%d lists took a write in %s, which had restarted and could not reach their standby, %s", n, name, cutOff)
		}
		endWait()
		patience, stop := s.patiently()
		defer stop()
		context.AfterFunc(patience, cancel)
		if offering.Wait(); int(taken.Load()) < len(waiting) {
			s.must(fmt.Errorf("lists in %s took no write once their wait for %s was over: %w", name, cutOff, context.Cause(patience)))
		}
	}
}
