package drill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// killTheCommandsNode fails over a home that goes on taking writes which its standbys never get, and kills the
// node that serves the command before it can reply. The operator retries after the failover has ended and the
// directory's leader has died too. The history checker holds that report against the writes that were really lost.
func killTheCommandsNode(s *stage) {
	home := s.anyHome()
	others := s.cellsBut(home)
	victim := pick(s.dice, s.nodesOf(others...))
	s.sever(home, others...)
	s.hold(s.Duration)

	endNote := s.note("fail over "+home+" through", []string{victim})
	s.failedOver = true
	managers := s.spanManagersOf(others)
	earlierCallOffs := s.loggedCallOffs()
	s.fenceThroughDyingNode(home, victim, lossAllowance)
	if !s.awaitEndOfFailover(home) {
		// The victim may have been a standby's span manager. Its successor must assume that it renewed the home to the
		// last, which can take the possible loss past so tight a --max-loss. The directory must then give the home
		// back. With an allowance that no delay within the patience can use up, it has no such reason.
		if !slices.Contains(managers, victim) && slices.Equal(managers, s.spanManagersOf(others)) {
			s.must(errors.New("the failover was called off, although no standby had a new span manager"))
		}
		s.expectCallOffForLoss(earlierCallOffs)
		s.note("the failover was called off; ask again through", []string{victim})()
		s.awaitSpansUnfenced(home)
		s.fenceThroughDyingNode(home, victim, s.Patience)
		s.awaitSpan("a promotion", others, promotedFrom(home))
	}
	s.expectKeysOf(home)
	endNote()

	s.kill(s.directoryLeader())
	retried := s.repeatFailover(home)
	if retried.Spans == 0 || len(retried.Records) == 0 || retried.Loss == nil || *retried.Loss == 0 {
		s.fail(history.LossUnderstated, "the retry of a failover that dropped writes reported %+v", retried)
	} else {
		s.expectSameRecords("a second repeat", retried.Records, s.repeatFailover(home).Records)
		for _, name := range others {
			s.expectRecordsThrough(name, retried.Records)
		}
	}
	s.bringBack(home)
}

// fenceThroughDyingNode asks one node to fail a home over, and kills and restarts that node once the home is fenced.
func (s *stage) fenceThroughDyingNode(home, victim string, allowance time.Duration) {
	ctx, cancel := s.patiently()
	defer cancel()
	listener := s.listenerIn(victim)
	gaveUp := make(chan struct{})
	go func() {
		defer close(gaveUp)
		for s.askFailoverAllowing(ctx, listener, home, allowance) != nil && ctx.Err() == nil {
			time.Sleep(pollEvery)
		}
	}()
	s.awaitSpan("a fence", s.cellsBut(home), fencedIn(home))
	s.kill(victim)
	cancel()
	<-gaveUp
	s.restart(victim)
}

// spanManagersOf returns the node that is the span manager of each cell, in the order of the cells.
func (s *stage) spanManagersOf(cells []string) (managers []string) {
	for _, name := range cells {
		managers = append(managers, s.cellLeaderAmong(name))
	}
	return managers
}

// loggedCallOffs returns the lines in which the directory's nodes have said why they called a failover off.
func (s *stage) loggedCallOffs() (lines []string) {
	for _, node := range s.fleetNodes(directory) {
		text, err := os.ReadFile(node.LogFile)
		s.must(err)
		for line := range strings.Lines(string(text)) {
			if strings.Contains(line, "the failover was called off") {
				lines = append(lines, line)
			}
		}
	}
	return lines
}

// expectCallOffForLoss demands that the directory has called a failover off since it logged some earlier lines, and
// only because the possible loss had passed --max-loss. One node's death is no excuse for any other reason.
func (s *stage) expectCallOffForLoss(earlier []string) {
	var reasons []string
	s.insist("find why the failover was called off", []string{directory}, func(context.Context, adminapi.Client) error {
		reasons = slices.DeleteFunc(s.loggedCallOffs(), func(line string) bool { return slices.Contains(earlier, line) })
		if len(reasons) == 0 {
			return errors.New("the directory has logged no reason")
		}
		return nil
	})
	for _, reason := range reasons {
		if !strings.Contains(reason, "--max-loss allows") {
			s.must(fmt.Errorf("a failover was called off for another reason than its loss: %s", reason))
		}
	}
}

func fencedIn(home string) func(adminapi.SpanStatus) bool {
	return func(span adminapi.SpanStatus) bool { return span.Home == home && span.Phase == string(fleet.Fenced) }
}

func promotedFrom(home string) func(adminapi.SpanStatus) bool {
	return func(span adminapi.SpanStatus) bool { return slices.Contains(span.RetiredCopies, home) }
}

// awaitEndOfFailover waits until the spans of a fenced home have been promoted or given back, and reports which.
func (s *stage) awaitEndOfFailover(home string) (promoted bool) {
	s.insist("see the failover of "+home+" end", s.cellsBut(home), func(ctx context.Context, node adminapi.Client) error {
		spans, err := node.Spans(ctx)
		if err != nil {
			return err
		}
		promoted = slices.ContainsFunc(spans, promotedFrom(home))
		if promoted {
			return nil
		}
		if slices.ContainsFunc(spans, fencedIn(home)) {
			return errors.New("its spans are fenced")
		}
		// The node's map may be older than the fence, so the directory has to confirm it. Only if no failover is under
		// way or done does it refuse a dry run for its loss.
		_, err = s.recorder.Failover(ctx, node, adminapi.FailoverRequest{Cell: home, DryRun: true})
		refusal, ok := errors.AsType[*adminapi.Error](err)
		if ok && refusal.Code == adminapi.CodeTooMuchLoss {
			return nil
		}
		return fmt.Errorf("its spans are not fenced, but a dry run that allows no loss gave: %v", err)
	})
	return promoted
}

// awaitSpansUnfenced waits until no node outside a home shows an earlier fence, which could be taken for a new one.
func (s *stage) awaitSpansUnfenced(home string) {
	for _, name := range s.nodesOf(s.cellsBut(home)...) {
		s.insist("see "+home+" given back", []string{name}, func(ctx context.Context, node adminapi.Client) error {
			spans, err := node.Spans(ctx)
			if slices.ContainsFunc(spans, fencedIn(home)) {
				return errors.New("its spans are fenced")
			}
			return err
		})
	}
}

// repeatFailover asks again for a failover that has been made, until the reply says that its spans serve.
func (s *stage) repeatFailover(home string) (reply adminapi.Failover) {
	s.insist("repeat the failover of "+home, s.cellsBut(home), func(ctx context.Context, node adminapi.Client) (err error) {
		reply, err = s.recorder.Failover(ctx, node, adminapi.FailoverRequest{Cell: home})
		if err == nil && len(reply.Opening) > 0 {
			return fmt.Errorf("%v do not serve yet", reply.Opening)
		}
		return err
	})
	return reply
}

// expectRecordsThrough demands that the status and the event log, as one cell gives them, have some records.
func (s *stage) expectRecordsThrough(name string, want []adminapi.FailoverRecord) {
	var status adminapi.Status
	var log adminapi.EventList
	s.insist("get the status and the events", []string{name}, func(ctx context.Context, node adminapi.Client) (err error) {
		status, err = node.Status(ctx)
		if err == nil {
			log, err = node.Events(ctx, adminapi.EventsRequest{})
		}
		return err
	})
	var logged []adminapi.FailoverRecord
	for _, e := range log.Events {
		if e.Failover != nil {
			logged = append(logged, *e.Failover)
		}
	}
	isAnother := func(record adminapi.FailoverRecord) bool { // From an earlier scenario.
		return !slices.ContainsFunc(want, func(wanted adminapi.FailoverRecord) bool { return wanted.ID == record.ID })
	}
	s.expectSameRecords("the status from "+name, want, slices.DeleteFunc(status.Failovers, isAnother))
	s.expectSameRecords("the event log from "+name, want, slices.DeleteFunc(logged, isAnother))
}

func (s *stage) expectSameRecords(source string, want, got []adminapi.FailoverRecord) {
	if !reflect.DeepEqual(got, want) {
		s.fail(history.ReportsDiffer, "%s has %+v, and the retry reported %+v", source, got, want)
	}
}
