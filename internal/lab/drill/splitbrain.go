package drill

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

var splitBrain = Drill{
	Name: "split-brain", Summary: "Fail over a home that is alive, and has clients of its own",
	Defaults: manyCells(Options{}), hurried: true,
	Scenes: []Scene{
		{Name: "cut-off", play: replacing(func(s *stage, home string) {
			s.isolate(home)
			s.expectRefusal(home, time.Second)
		})},
		{Name: "region", play: replacing(func(s *stage, home string) { s.isolate(s.regionOf(home)) })},
		{Name: "standbys-only", play: replacing(func(s *stage, home string) { s.sever(home, directory) })},
		{Name: "directory-only", play: replacing(func(s *stage, home string) {
			s.sever(home, s.cellsBut(home)...)
			s.hold(s.Duration)
		})},
		{Name: "healthy", play: replacing(func(*stage, string) {})},
		{Name: "heir-restarts", play: func(s *stage) {
			home := s.anyHome()
			newHome := s.standbyOf(home)
			s.isolate(home)
			reopen := s.restartWithout(newHome, home, s.cellsBut(home)...)
			reopen(func() { s.failOverToColdStandby(home) })
			s.expectKeysOf(s.cells()...)
			s.hold(s.Duration)
			s.bringBack(home)
		}},
		{Name: "sleeper", play: sleepThroughAFailover},
		{Name: "race", play: func(s *stage) {
			home := s.anyHome()
			s.finishFailover(home, raceFailovers(s, home))
			s.hold(s.Duration)
			s.bringBack(home)
		}},
		{Name: "return-alone", play: returnWithoutTheDirectory},
		{Name: "command-node-dies", play: killTheCommandsNode},
	},
}

// replacing returns a scene that strikes a home, and then fails it over with the
// fault in force.
func replacing(strike func(s *stage, home string)) func(*stage) {
	return func(s *stage) {
		home := s.anyHome()
		strike(s, home)
		s.failOver(home)
		s.expectKeysOf(s.cells()...)
		s.hold(s.Duration)
		s.bringBack(home)
	}
}

// sleepThroughAFailover wakes a home that has seen no time pass, with calls waiting.
func sleepThroughAFailover(s *stage) {
	home := s.anyHome()
	s.isolate(home)
	s.pause(s.nodesOf(home)...)
	s.failOver(home)
	s.resume(s.nodesOf(home)...)
	s.hold(s.Duration)
	s.bringBack(home)
}

// raceFailovers asks twice at once, and kills the directory's leader after the fence.
func raceFailovers(s *stage, home string) (began time.Time) {
	leader, others := s.directoryLeader(), s.cellsBut(home)
	s.isolate(home)
	defer s.note("race two failovers of", []string{home})()
	ctx, cancel := s.patiently()
	var racing sync.WaitGroup
	defer racing.Wait()
	defer cancel()
	began = time.Now()
	for _, other := range others[:2] {
		node := s.listenerIn(other)
		racing.Go(func() {
			for s.askFailover(ctx, node, home) != nil && ctx.Err() == nil {
				time.Sleep(pollEvery)
			}
		})
	}
	s.awaitSpan("a fence", others, func(span adminapi.SpanStatus) bool {
		return span.Phase == string(fleet.Fenced) || span.RetiredCopies != nil
	})
	s.holdUpTo(fleet.LeaseWait)
	s.kill(leader)
	return began
}

// returnWithoutTheDirectory restarts an old home where nobody can tell it the
// news, and then where only its new homes can.
func returnWithoutTheDirectory(s *stage) {
	home := s.anyHome()
	s.kill(s.nodesOf(home)...)
	s.expectKeysOf(s.cellsBut(home)...)
	s.failOver(home)
	s.kill(s.nodesOf(directory)...)
	s.isolate(home)
	s.restart(s.nodesOf(home)...)
	s.hold(2 * s.Duration)
	s.heal()
	s.hold(s.Duration)
	s.expectKeysOf(s.cells()...)
	s.bringBack(home)
}

var directoryDown = Drill{
	Name: "directory-down", Summary: "Do without the directory, or a neighbor, for longer than every lease",
	Defaults: manyCells(Options{Duration: 2 * pastEveryLease}), hurried: true,
	Scenes: []Scene{
		{Name: "killed", target: 300 * time.Millisecond, play: func(s *stage) {
			s.kill(s.nodesOf(directory)...)
			s.hold(max(s.Duration, pastEveryLease))
			s.expectNewcomers()
		}},
		{Name: "cell-restarts", play: func(s *stage) {
			nodes := s.nodesOf(s.anyHome())
			s.isolate(directory)
			s.hold(pastEveryLease)
			s.kill(nodes...)
			s.restart(nodes...)
			s.expectNewcomers()
		}},
		{Name: "neighbor", play: func(s *stage) {
			dead := s.anyHome()
			s.kill(s.nodesOf(dead)...)
			s.hold(max(s.Duration, pastEveryLease))
			s.expectKeysOf(s.cellsBut(dead)...)
		}},
		{Name: "old-disk", play: func(s *stage) { restoreTheDirectory(s, true) }},
		{Name: "old-disk-at-once", play: func(s *stage) { restoreTheDirectory(s, false) }},
	},
}

// expectNewcomers demands that clients which know one node each can write to every list.
func (s *stage) expectNewcomers() {
	for _, name := range s.cells() {
		s.expectAppends(s.newCaller("new in "+name, everywhere, s.listenerIn(name).Addr), s.recorder.ListTags())
	}
}

// restoreTheDirectory takes it back to before a failover, and leaves it alone with
// the old home. Each then believes what the other does.
func restoreTheDirectory(s *stage, onceSettled bool) {
	home, nodes, served := s.anyHome(), s.nodesOf(directory), s.recorder.ListTags()
	s.must(s.fleet.SaveDisk(savedDisk, nodes...))
	s.kill(s.nodesOf(home)...)
	s.failOver(home)
	if onceSettled {
		s.await(func(status adminapi.Status) string { return unless(status.Settled, "waiting for new standbys") })
	}
	if s.kill(nodes...); !onceSettled {
		served = s.listsThatDoWithout(home)
	}
	for _, node := range nodes {
		s.restoreDisk(node)
	}
	s.isolate(home, directory)
	s.restart(s.awaiting(restarting)...)
	s.hold(pastEveryLease)
	s.expectAppends(s.callers[slices.Index(s.callerNames(), everywhere)], served)
	s.heal()
	s.awaitSpan("the directory learn of the failover", []string{directory}, func(span adminapi.SpanStatus) bool { return span.RetiredCopies != nil })
	s.bringBack(home)
}

// listsThatDoWithout leaves out those whose standby is still in a lost cell. Only
// they may stop when the directory is lost too.
func (s *stage) listsThatDoWithout(lost string) []string {
	var spans []adminapi.SpanStatus
	s.insist("list the spans", s.cellsBut(lost), func(ctx context.Context, node adminapi.Client) (err error) {
		spans, err = node.Spans(ctx)
		return err
	})
	return slices.DeleteFunc(s.recorder.ListTags(), func(tag string) bool {
		return slices.ContainsFunc(spans, func(span adminapi.SpanStatus) bool {
			return span.Table == s.table && span.Standby == lost && contains(adminapi.RangeStatus{First: span.First, Last: span.Last}, tag)
		})
	})
}
