package drill

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/lab/fault"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// This file has what can be done to whole cells, by chance or by an operator.

var regions = []string{"east", "west", "north"}

const (
	failoverTarget = 20 * time.Second

	// lossAllowance is added to what a dry run states, since the loss grows meanwhile.
	lossAllowance = 2 * time.Second

	// pastEveryLease is long enough for a home that nobody renews to have stopped.
	pastEveryLease = fleet.LeaseWait + 2*fleet.RenewEvery
)

// restoreLinks gives every pair of regions the drill's usual network.
func (s *stage) restoreLinks() {
	for i, a := range regions {
		for _, b := range regions[:i] {
			s.setLink(a, b, *s.Link)
		}
	}
}

func (s *stage) setLink(a, b string, link fault.Link) {
	_, err := s.fleet.SetLink(a, b, link)
	s.must(err)
}

// narrow caps the links of a cell's region, which its leases and the directory's
// own log must share with the streams.
func (s *stage) narrow(name string, rate fault.Rate) { s.narrowWithQueue(name, rate, 0) }

// narrowWithQueue is narrow for links whose queues hold so much of their time.
func (s *stage) narrowWithQueue(name string, rate fault.Rate, queue time.Duration) {
	link, region := *s.Link, s.regionOf(name)
	link.Rate = rate
	link.Queue = queue
	s.strike(fmt.Sprintf("cap at %v the links of", rate), []string{region}, healing)
	for _, other := range without(regions, region) {
		s.setLink(region, other, link)
	}
}

// isolate cuts cells or regions off from everything else, with their callers.
func (s *stage) isolate(targets ...string) { s.cut("cut off", fault.Cut{Nodes: s.nodesOf(targets...)}) }

// sever cuts only the way between a cell and some others.
func (s *stage) sever(name string, from ...string) {
	s.cut("cut from "+strings.Join(from, ", ")+":", fault.Cut{Nodes: s.nodesOf(name), From: s.nodesOf(from...)})
}

// destroy kills a cell for good, disks and all.
func (s *stage) destroy(name string) {
	s.findCrashed()
	defer s.note("destroy", []string{name})()
	s.must(s.fleet.Kill(name))
	s.must(s.fleet.Wipe(name))
	s.must(s.fleet.Retire(name))
}

func (s *stage) addCell(region string) {
	defer s.note("add a cell", nil)()
	ctx, cancel := s.patiently()
	defer cancel()
	_, err := s.fleet.AddCell(ctx, region, func(string) {})
	s.must(err)
}

// insist repeats an operator's call, through nodes of some cells, until it
// succeeds. Unlike operate, it gives one call all the time that there is.
func (s *stage) insist(what string, cells []string, call func(context.Context, adminapi.Client) error) {
	ctx, cancel := s.patiently()
	defer cancel()
	for last := error(nil); ; s.hold(pollEvery) {
		err := call(ctx, s.listenerIn(cells...))
		if err == nil {
			return
		}
		if ctx.Err() != nil {
			s.must(fmt.Errorf("cannot %s: %w; last seen: %v", what, context.Cause(ctx), last))
		}
		last = err
	}
}

// askFailover allows little more than a dry run states, as an operator would. It
// may run beside the scene.
func (s *stage) askFailover(ctx context.Context, node adminapi.Client, name string) error {
	return s.askFailoverAllowing(ctx, node, name, lossAllowance)
}

// askFailoverAllowing asks for a failover that may lose so much more than a dry run states.
func (s *stage) askFailoverAllowing(ctx context.Context, node adminapi.Client, name string, more time.Duration) error {
	plan, err := s.recorder.Failover(ctx, node, adminapi.FailoverRequest{Cell: name, MaxLoss: math.MaxInt64, DryRun: true})
	if err == nil {
		_, err = s.recorder.Failover(ctx, node, adminapi.FailoverRequest{Cell: name, MaxLoss: plan.Loss.Duration() + more})
	}
	return err
}

// failOver returns once the cell's keys take writes elsewhere.
func (s *stage) failOver(name string) { s.finishFailover(name, time.Now()) }

// failOverToColdStandby demands that the failover is refused until it accepts an unknown loss. It still allows little more
// than the lag that a dry run states.
func (s *stage) failOverToColdStandby(name string) {
	s.expectRefusalAs(adminapi.CodeUnknownLoss, name, time.Hour)
	s.finishFailoverBy(name, time.Now(), func(ctx context.Context, node adminapi.Client, name string) error {
		req := adminapi.FailoverRequest{Cell: name, MaxLoss: math.MaxInt64, AcceptUnknown: true, DryRun: true}
		plan, err := s.recorder.Failover(ctx, node, req)
		if err != nil {
			return err
		}
		req.MaxLoss, req.DryRun = 0, false
		for _, stream := range slices.DeleteFunc(slices.Clone(plan.Streams), adminapi.StreamStatus.OfJobs) {
			if stream.Lag == nil {
				return fmt.Errorf("the dry run states no lag for %s", stream.Standby)
			}
			req.MaxLoss = max(req.MaxLoss, stream.Lag.Duration()+fleet.LeaseWait+lossAllowance)
		}
		_, err = s.recorder.Failover(ctx, node, req)
		return err
	})
}

// finishFailover is failOver, for one that may have been asked for before.
func (s *stage) finishFailover(name string, began time.Time) {
	s.finishFailoverBy(name, began, s.askFailover)
}

func (s *stage) finishFailoverBy(name string, began time.Time, ask func(context.Context, adminapi.Client, string) error) {
	end := s.note("fail over", []string{name})
	s.failedOver = true
	s.insist("fail over "+name, s.cellsBut(name), func(ctx context.Context, node adminapi.Client) error { return ask(ctx, node, name) })
	s.expectAppends(s.callers[slices.Index(s.callerNames(), outside)], s.listsOf(name))
	end()
	s.measureIn("seconds from the failover command until every key took a write", time.Since(began).Seconds(), new(failoverTarget.Seconds()))
}

// expectRefusal asks for a failover that allows less loss than there could be.
func (s *stage) expectRefusal(name string, maxLoss time.Duration) {
	s.expectRefusalAs(adminapi.CodeTooMuchLoss, name, maxLoss)
}

func (s *stage) expectRefusalAs(code, name string, maxLoss time.Duration) {
	defer s.note(fmt.Sprintf("with --max-loss=%v, try to fail over", maxLoss), []string{name})()
	s.insist("have a failover refused", s.cellsBut(name), func(ctx context.Context, node adminapi.Client) error {
		_, err := s.recorder.Failover(ctx, node, adminapi.FailoverRequest{Cell: name, MaxLoss: maxLoss})
		if failure, ok := errors.AsType[*adminapi.Error](err); ok && failure.Code == code {
			return nil
		} else if err == nil {
			s.must(fmt.Errorf("a failover of %s went ahead with --max-loss=%v", name, maxLoss))
		}
		return err
	})
	if slices.ContainsFunc(s.spans(), func(span adminapi.SpanStatus) bool { return span.Phase == string(fleet.Fenced) }) {
		s.fail(RefusalChangedSpans, "a span was fenced after a failover of %s was refused", name)
	}
}

// bringBack lifts every fault, and sees an old home through to having spans again.
func (s *stage) bringBack(name string) {
	s.liftAll()
	s.salvage(name)
	s.failBack(name)
	s.insist("forget what was salvaged", s.cells(), func(ctx context.Context, node adminapi.Client) error {
		_, err := node.Forget(ctx, adminapi.ForgetRequest{Cell: name, All: true})
		return err
	})
}

func (s *stage) salvage(name string) {
	defer s.note("salvage", []string{name})()
	s.insist("salvage "+name, s.cells(), func(ctx context.Context, node adminapi.Client) error { return s.recorder.Salvage(ctx, node, name) })
}

func (s *stage) drainCell(name string) { s.seeThrough("drain", name, adminapi.Client.DrainCell) }

func (s *stage) failBack(name string) { s.seeThrough("fail back to", name, adminapi.Client.Failback) }

func (s *stage) seeThrough(what, name string, call func(adminapi.Client, context.Context, adminapi.CellRequest) (adminapi.Progress, error)) {
	defer s.note(what, []string{name})()
	s.insist(what+" "+name, s.cells(), func(ctx context.Context, node adminapi.Client) error {
		progress, err := call(node, ctx, adminapi.CellRequest{Cell: name})
		if err == nil && !progress.Done() {
			return errors.New(progress.WaitsFor)
		}
		return err
	})
}

// awaitSpan waits for any span to pass a test, as some cells' nodes see it.
func (s *stage) awaitSpan(what string, cells []string, test func(adminapi.SpanStatus) bool) (found adminapi.SpanStatus) {
	s.insist("see "+what, cells, func(ctx context.Context, node adminapi.Client) error {
		spans, err := node.Spans(ctx)
		i := slices.IndexFunc(spans, test)
		if i < 0 {
			return errors.Join(err, errors.New("there is none"))
		}
		found = spans[i]
		return nil
	})
	return found
}

// directoryLeader returns the node that runs the directory.
func (s *stage) directoryLeader() string { return s.cellLeaderAmong(directory) }

// cellLeaderAmong waits for one of some nodes of a cell to lead its metadata range.
func (s *stage) cellLeaderAmong(targets ...string) (leader string) {
	s.insist("find the leader of a metadata range", targets, func(ctx context.Context, node adminapi.Client) error {
		ranges, err := node.Ranges(ctx)
		i := slices.IndexFunc(ranges, func(r adminapi.RangeStatus) bool {
			return r.Table == "" && slices.Contains(s.nodesOf(targets...), r.Leader)
		})
		if i < 0 {
			return errors.Join(err, errors.New("there is none"))
		}
		leader = ranges[i].Leader
		return nil
	})
	return leader
}
