package drill

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cellstone/cellstone/internal/lab/fault"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// moveTarget is the longest that a planned move should stall a key's writes.
const moveTarget = time.Second

var cellDrain = Drill{
	Name: "cell-drain", Summary: "Move spans between cells under load, and kill each party in mid move",
	Defaults: manyCells(Options{}), hurried: true,
	Scenes: []Scene{
		{Name: "drain", target: moveTarget, play: func(s *stage) {
			home := s.anyHome()
			s.drainCell(home)
			s.failBack(home)
		}},
		{Name: "kill-source", play: killInMidMove(func(span adminapi.SpanStatus) string { return span.Home })},
		{Name: "kill-target", play: killInMidMove(func(span adminapi.SpanStatus) string { return span.Standby })},
		{Name: "kill-directory", play: killInMidMove(func(adminapi.SpanStatus) string { return directory })},
		{Name: "slower-standby", play: handToASlowerStandby},
		{Name: "add-cell", target: moveTarget, play: func(s *stage) {
			before := s.cells()
			s.addCell("")
			s.awaitSpan("a span in the new cell", before, func(span adminapi.SpanStatus) bool { return !slices.Contains(before, span.Home) })
			s.settle()
		}},
	},
}

// killInMidMove kills a whole cell at about the moment when a span is frozen.
func killInMidMove(victim func(adminapi.SpanStatus) string) func(*stage) {
	return func(s *stage) {
		home := s.anyHome()
		spans := slices.DeleteFunc(s.spans(), func(span adminapi.SpanStatus) bool { return span.Home != home })
		nodes := s.nodesOf(victim(pick(s.dice, spans)))
		s.beginDrain(home)
		// A move takes a few round trips, and begins as the drain is stored.
		s.holdUpTo(12*s.Link.Delay + 50*time.Millisecond)
		s.kill(nodes...)
		s.hold(s.Duration)
		s.restart(nodes...)
		s.drainCell(home)
		s.failBack(home)
	}
}

// handToASlowerStandby drains a standby whose successor is far from the home, so
// that readers move to a copy that is further behind.
func handToASlowerStandby(s *stage) {
	home := s.anyHome()
	standby := s.standbyOf(home)
	for _, other := range without(s.cells(), home, standby) {
		s.strike("lengthen the link from "+home+" to", []string{other}, healing)
		s.setLink(home, other, fault.Link{Delay: 400 * time.Millisecond})
	}
	s.beginDrain(standby)
	s.insist("see the standby replaced", []string{home}, func(ctx context.Context, node adminapi.Client) error {
		spans, err := node.Spans(ctx)
		if slices.ContainsFunc(spans, func(span adminapi.SpanStatus) bool { return span.Home == home && span.Standby == standby }) {
			return errors.New("it is still there")
		}
		return err
	})
	s.hold(s.Duration)
	s.heal()
	s.failBack(standby)
}

func (s *stage) beginDrain(name string) {
	defer s.note("begin to drain", []string{name})()
	s.insist("begin a drain", s.cells(), func(ctx context.Context, node adminapi.Client) error {
		_, err := node.DrainCell(ctx, adminapi.CellRequest{Cell: name})
		return err
	})
}

var cellChaos = Drill{
	Name: "cell-chaos", Summary: "Mix faults of nodes, cells, links and the directory with failovers and drains",
	Defaults: manyCells(Options{Duration: time.Minute, NodeFlags: append([]string{"--split-size=1MiB", "--backlog-size=2MiB"}, smallLog...)}),
	hurried:  true,
	Scenes:   []Scene{{Name: "chaos", play: mixCellFaults}},
}

func mixCellFaults(s *stage) {
	ctx, cancel := context.WithCancel(s.ctx)
	var operators sync.WaitGroup
	defer operators.Wait()
	defer cancel()
	for end := time.Now().Add(s.Duration); time.Now().Before(end); {
		for range 1 + s.dice.IntN(2) {
			// Only the failover of a cell that is in trouble drops much.
			cells := shuffled(s.dice, s.cells())
			pick(s.dice, s.cellFaultsAtRandom(cells[0], cells[1]))()
			operators.Go(s.operationAtRandom(ctx, cells[max(s.dice.IntN(4)-2, 0)]))
			s.holdUpTo(pick(s.dice, []time.Duration{300 * time.Millisecond, 2 * time.Second, fleet.LeaseWait + 3*time.Second}))
		}
		s.liftAll()
		s.holdUpTo(4 * time.Second)
	}
	operators.Wait()
	for _, name := range s.cells() {
		s.failBack(name)
	}
	for _, name := range s.cells() {
		s.salvage(name)
	}
}

func (s *stage) cellFaultsAtRandom(one, other string) []func() {
	node, victim := pick(s.dice, s.nodes()), pick(s.dice, []string{one, one, one, directory})
	return []func(){
		func() { s.kill(node) },
		func() { s.pause(node) },
		func() { s.kill(s.nodesOf(victim)...) },
		func() { s.pause(s.nodesOf(victim)...) },
		func() { s.isolate(victim) },
		func() { s.isolate(s.regionOf(one)) },
		func() { s.sever(one, other) },
		func() { s.sever(one, s.cellsBut(one)...) },
		func() { s.sever(one, directory) },
		func() { s.cut("mute", fault.Cut{Nodes: s.nodesOf(victim), OneWay: true}) },
		func() { s.narrow(one, narrowRate/4) },
	}
}

// operationAtRandom returns one try at an operator's command, which may well be refused.
func (s *stage) operationAtRandom(ctx context.Context, name string) func() {
	node, kind := s.listenerIn(s.cells()...), s.dice.IntN(5)
	s.note("ask to "+[]string{"fail over", "fail over", "drain", "fail back to", "fail back to"}[kind], []string{name})()
	if s.failedOver = s.failedOver || kind < 2; kind < 2 {
		node = s.listenerIn(s.cellsBut(name)...)
	}
	return func() {
		ctx, cancel := context.WithTimeout(ctx, failoverTarget)
		defer cancel()
		switch kind {
		case 0, 1:
			_ = s.askFailover(ctx, node, name) // The record has the outcome.
		case 2:
			_, _ = node.DrainCell(ctx, adminapi.CellRequest{Cell: name})
		default:
			_, _ = node.Failback(ctx, adminapi.CellRequest{Cell: name})
		}
	}
}
