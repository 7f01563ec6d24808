package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// With nine nodes in a cell, some ranges share no node with a majority of the metadata range.
var metadataDown = Drill{
	Name: "metadata-down", Summary: "Kill a majority of one cell's metadata range, for longer than every lease",
	Defaults: manyCells(Options{Cells: 2, Nodes: 9}), hurried: true,
	Scenes: []Scene{
		{Name: "majority", needs: hasSpares, play: func(s *stage) {
			began := time.Now()
			outage := killMetadataMajority(s)
			outage.expectServingThroughALease()
			outage.expectStatus()
			outage.replaceLeader()
			if refused := s.recorder.CountCode(kv.NoLease.String(), began); refused > 0 {
				s.fail(LeaseLapsed, "without the metadata range, %d calls were refused for lack of a lease", refused)
			}
			outage.restartWholeRange()
			outage.expectServingThroughALease()
			outage.restartWholeRangeAtOnce()
		}},
		{Name: "no-directory", needs: hasSpares, play: func(s *stage) {
			outage := killMetadataMajority(s)
			s.kill(s.nodesOf(directory)...)
			outage.expectServingThroughALease()
			outage.restartWholeRange()
		}},
		{Name: "failover", needs: hasSpares, play: func(s *stage) {
			outage := killMetadataMajority(s)
			outage.expectServingThroughALease()
			s.failOver(outage.cell)
			s.hold(max(s.Duration, pastEveryLease)) // The caller that is pinned to the old home keeps trying it.
			s.bringBack(outage.cell)
		}},
	},
}

// A metadataOutage is a cell whose metadata range has lost its majority.
type metadataOutage struct {
	stage *stage
	cell  string

	serving []adminapi.RangeStatus // The cell's home ranges of the loaded table that have kept a majority.
	whole   adminapi.RangeStatus   // One of those that has lost no replica.
}

// killMetadataMajority strikes a home's metadata range, and spares all of one loaded range.
func killMetadataMajority(s *stage) *metadataOutage {
	o := &metadataOutage{stage: s, cell: s.anyHome()}
	ranges := o.ranges()
	voters := ranges[slices.IndexFunc(ranges, func(r adminapi.RangeStatus) bool { return r.Table == "" })].Replicas
	majority := len(voters)/2 + 1
	homes := slices.DeleteFunc(shuffled(s.dice, ranges), func(r adminapi.RangeStatus) bool { return !o.isHome(r) })
	canBeSpared := func(r adminapi.RangeStatus) bool { return len(without(voters, r.Replicas...)) >= majority }
	i := slices.IndexFunc(homes, canBeSpared)
	if i < 0 {
		s.must(fmt.Errorf("every range of %s shares a node with every majority of its metadata range", o.cell))
	}
	o.whole = homes[i]
	victims := shuffled(s.dice, without(voters, o.whole.Replicas...))[:majority]
	o.serving = slices.DeleteFunc(homes, func(r adminapi.RangeStatus) bool {
		return len(without(r.Replicas, victims...)) <= len(r.Replicas)/2
	})
	s.kill(victims...)
	return o
}

// ranges returns the cell's own ranges.
func (o *metadataOutage) ranges() (ranges []adminapi.RangeStatus) {
	own := []string{o.cell}
	o.stage.insist("list the ranges of "+o.cell, own, func(ctx context.Context, node adminapi.Client) (err error) {
		ranges, err = node.Ranges(ctx)
		return err
	})
	return ranges
}

// isHome tells a range that serves the loaded table from one of a standby.
func (o *metadataOutage) isHome(r adminapi.RangeStatus) bool {
	position, _ := boundsOf(r)
	return r.Table == o.stage.storedTable() && slices.ContainsFunc(o.stage.round.ranges, func(span adminapi.RangeStatus) bool {
		first, last := boundsOf(span)
		return span.Cell == o.cell && first <= position && position <= last
	})
}

// expectServingThroughALease keeps demanding a write of every range that has its majority, until
// any lease from before the call has ended.
func (o *metadataOutage) expectServingThroughALease() {
	s := o.stage
	var slowest time.Duration
	for end := time.Now().Add(max(s.Duration, pastEveryLease)); ; s.hold(pollEvery) {
		began := time.Now()
		s.probe(everywhere, o.serving)
		slowest = max(slowest, time.Since(began))
		if began.After(end) {
			break
		}
	}
	s.measureIn("ms of the slowest write to the ranges that kept their majority", float64(slowest.Milliseconds()), nil)
}

// expectStatus demands that another cell's status names the outage.
func (o *metadataOutage) expectStatus() {
	others := o.stage.cellsBut(o.cell)
	o.stage.insist("see the outage in the status", others, func(ctx context.Context, node adminapi.Client) error {
		status, err := node.Status(ctx)
		for _, p := range status.Problems {
			if p.Code == adminapi.CodeNoController && p.Cell == o.cell {
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("the problems are %v", status.Problems))
	})
}

// replaceLeader has one range elect a new leader, and then brings the old one back.
func (o *metadataOutage) replaceLeader() {
	s := o.stage
	var leader string
	s.insist("find a range's leader", o.whole.Replicas, func(ctx context.Context, node adminapi.Client) error {
		ranges, err := node.Ranges(ctx)
		for _, r := range ranges {
			if r.ID == o.whole.ID && r.Leader != "" {
				leader = r.Leader
				return nil
			}
		}
		return errors.Join(err, errors.New("there is none"))
	})
	s.kill(leader)
	s.expectServingOf(o.whole)
	s.restart(leader)
}

// restartWholeRange leaves one range with no lease and no map in any node's memory, by restarting its nodes in
// turn. Then a new client that knows only one of those nodes must be able to write to it.
//
// Other ranges may stop until the outage ends, because a restarted replica waits for its dead peer.
func (o *metadataOutage) restartWholeRange() {
	s := o.stage
	for _, node := range o.whole.Replicas {
		o.awaitRejoined()
		s.kill(node)
		s.restart(node)
	}
	o.serving = []adminapi.RangeStatus{o.whole}

	newcomer := s.newCaller("new in "+o.cell, everywhere, s.listenerIn(o.whole.Replicas...).Addr)
	o.expectWriteFrom(newcomer)
}

// restartWholeRangeAtOnce leaves a range that cannot tell whether it has moved to the dead nodes. Each of its nodes must
// say that it waits for the metadata range. The end of the scene shows that it then recovers unaided.
func (o *metadataOutage) restartWholeRangeAtOnce() {
	o.stage.kill(o.whole.Replicas...)
	o.stage.restart(o.whole.Replicas...)
	o.awaitWaits("wait for the metadata range", func(wait string) bool { return strings.Contains(wait, "metadata range") })
}

func (o *metadataOutage) awaitRejoined() {
	o.awaitWaits("rejoin", func(wait string) bool { return wait == "" })
}

// awaitWaits returns once what each replica of the whole range waits for, or "" for nothing, passes a test.
func (o *metadataOutage) awaitWaits(what string, test func(wait string) bool) {
	for _, name := range o.whole.Replicas {
		o.stage.insist("see "+name+" "+what, []string{name}, func(ctx context.Context, node adminapi.Client) error {
			waits, err := node.Waits(ctx, adminapi.TrustRequest{Node: name})
			if err != nil {
				return err
			}
			wait := ""
			for _, p := range waits {
				if p.Range == o.whole.ID {
					wait = p.Message
				}
			}
			if !test(wait) {
				return fmt.Errorf("its wait is %q", wait)
			}
			return nil
		})
	}
}

func (o *metadataOutage) expectWriteFrom(caller history.Caller) {
	s := o.stage
	ctx, cancel := s.patiently()
	defer cancel()
	if left := s.recorder.Probe(ctx, caller, s.table, []string{s.newKeyIn(o.whole)}); left != nil {
		s.must(fmt.Errorf("range %d took no write from the caller %s: %w", o.whole.ID, caller.Name, context.Cause(ctx)))
	}
}
