package directory

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// A closure is the state of a model cell whose homes wait for their standbys.
type closure struct {
	standbys map[keyspace.TableID]bool
	behind   bool
	since    time.Duration

	uncompared string // The standbys in this cell never compare, even if the others have found more.
}

func (c *closure) hasLost(f fleet.Follower) bool {
	return c != nil && c.behind && c.standbys[f.Table] && f.Cell != c.uncompared
}

// close has a cell's homes wait for their present standbys, which either have more, or never compare.
func (c *modelCell) close(behind bool) {
	c.closed = &closure{standbys: map[keyspace.TableID]bool{}, behind: behind, since: c.w.now}
	for _, s := range c.homes {
		c.closed.standbys[s.Standby.Table] = true
		c.w.cell(s.Standby.Cell).broken[s.Standby.Stream] = behind
	}
}

func newPair(t *testing.T) (w *world, home, standby *modelCell) { return foundPair(t, false) }

func foundPair(t *testing.T, jobs bool) (w *world, home, standby *modelCell) {
	w = newWorld(1, t.Fatalf)
	w.jobs = jobs
	t.Cleanup(w.scheduler.Close)
	home, standby = w.addCell("east-1", 6), w.addCell("west-1", 6)
	if w.run(2 * time.Second); !w.until(10*time.Minute, w.settled) {
		t.Fatal("the fleet did not settle")
	}
	return w, home, standby
}

func (w *world) adopt(cellName string) (adminapi.Adopted, error) {
	return perform[adminapi.Adopted](w, MethodAdopt, adminapi.AdoptRequest{Cell: cellName})
}

func (w *world) span(id fleet.SpanID) fleet.Span {
	s, _ := w.stored.Span(id)
	return s
}

func TestAHomeThatWentBackIsLeftAloneUntilItIsAdopted(t *testing.T) {
	w, home, standby := newPair(t)
	before := home.homes[0]
	home.close(true)
	w.run(time.Minute)
	if s := w.span(before.ID); s.Revision != before.Revision || w.settled() {
		t.Fatalf("with no command, the span became %+v", s)
	}
	for _, repeat := range []bool{false, true} {
		reply, err := w.adopt(home.name)
		if err != nil || reply.Repeat != repeat || !reply.Serving || len(reply.Spans) != len(home.homes) || !slices.Equal(reply.KeptIn, []string{standby.name}) {
			t.Fatalf("the reply is %+v: %v", reply, err)
		}
		w.until(10*time.Minute, w.settled)
	}
	s := w.span(before.ID)
	kept := len(s.RetiredCopies) == 1 && s.RetiredCopies[0].Copy == before.Standby.Copy && s.RetiredCopies[0].Ahead && s.RetiredCopies[0].Unchecked == 0
	if s.Epoch != before.Epoch+1 || s.LossEpoch != s.Epoch || s.Home != before.Home || s.Standby == nil || !kept {
		t.Errorf("the span is now %+v", s)
	}
}

func TestAnAdoptionIsRefusedUnlessTheCellIsKnownToBeBehind(t *testing.T) {
	for code, scene := range map[string]func(home, standby *modelCell){
		"unknown_cell":               func(home, _ *modelCell) { home.name, home.down = "nowhere", true },
		adminapi.CodeNotBehind:       func(_, _ *modelCell) {},
		adminapi.CodeNotReady:        func(home, standby *modelCell) { home.close(false); standby.down = true },
		adminapi.CodeCellUnreachable: func(home, _ *modelCell) { home.close(true); home.down = true },
	} {
		w, home, standby := newPair(t)
		scene(home, standby)
		w.run(5 * time.Second)
		before := w.stored.Digest()
		_, err := w.adopt(home.name)
		if refusal, _ := errors.AsType[*adminapi.Error](err); refusal == nil || refusal.Code != code || w.stored.Digest() != before {
			t.Errorf("in place of %s, it ended in %v", code, err)
		}
	}
}

func TestAColdHomeIsAdoptedOnceItsStandbyIsFailedOver(t *testing.T) {
	for name, coldFirst := range map[string]bool{"it is cold first": true, "it is cold afterwards": false} {
		w, home, standby := newPair(t)
		w.addCell("north-1", 6).nodes = 0 // It witnesses the fence, and has no room for a standby.
		w.run(3 * time.Second)
		before := home.homes[0]
		standby.down = true
		if coldFirst {
			home.close(false)
		}
		w.run(5 * time.Second)
		if _, err := perform[adminapi.Failover](w, MethodFailover, adminapi.FailoverRequest{Cell: standby.name, MaxLoss: time.Hour}); err != nil {
			t.Fatal(err)
		}
		if !coldFirst {
			w.run(5 * time.Second)
			home.closed = &closure{standbys: map[keyspace.TableID]bool{before.Standby.Table: true}, since: w.now}
		}
		w.run(2 * time.Second)
		s := w.span(before.ID)
		if s.Epoch != before.Epoch+1 || s.Home != before.Home || s.Standby != nil || !slices.Contains(s.Copies(), before.Standby.Copy) {
			t.Errorf("%s: the span is %+v", name, s)
		}
	}
}

func TestAnAdoptedCellIsNotServingWhileAStandbyHasYetToCompare(t *testing.T) {
	w := settledWorld(t, 1)
	home, dead := w.cell("east-1"), w.cell("west-1")
	home.close(true)
	home.closed.uncompared, dead.down = dead.name, true
	w.run(10 * time.Second)
	reply, err := w.adopt(home.name)
	if err != nil || reply.Serving || len(reply.Spans) == 0 || !strings.Contains(reply.WaitsFor, dead.name) {
		t.Errorf("the reply is %+v: %v", reply, err)
	}
}

func TestAFailbackIsNotDoneWhileItsCellIsClosed(t *testing.T) {
	w, home, _ := newPair(t)
	home.close(true)
	w.run(5 * time.Second)
	p, err := perform[adminapi.Progress](w, MethodFailback, adminapi.CellRequest{Cell: home.name})
	if err != nil || !strings.Contains(p.WaitsFor, "is closed") {
		t.Errorf("the failback says %+v: %v", p, err)
	}
}

func TestASecondFailoverWritesOffOnlyTheStandbysThatCannotReachTheirHomes(t *testing.T) {
	for name, coldFirst := range map[string]bool{"the home is cold first": true, "the home is cold afterwards": false} {
		w, home, standby := newPair(t)
		failOver := func() {
			if _, err := perform[adminapi.Failover](w, MethodFailover, adminapi.FailoverRequest{Cell: standby.name, MaxLoss: time.Hour}); err != nil {
				t.Fatal(err)
			}
		}
		id := home.homes[0].ID
		failOver()
		w.run(time.Minute)
		id = w.current.record.Value.spans(func(s fleet.Span) bool { return s.ID != id })[0].ID // It was promoted.
		before, digest := w.span(id), w.stored.Digest()
		if failOver(); w.stored.Digest() != digest || w.current.record.Value.Notes[id].Condemned {
			t.Errorf("%s: a mere repeat wrote off a standby that works", name)
		}

		standby.cutFromCells = true
		if coldFirst {
			home.close(false)
		}
		w.run(5 * time.Second)
		if failOver(); !coldFirst {
			home.close(false)
		}
		w.run(10 * time.Second)
		if s := w.span(id); s.Epoch != before.Epoch+1 || !slices.Contains(s.Copies(), before.Standby.Copy) {
			t.Errorf("%s: the span is %+v", name, s)
		}
	}
}

func TestAStandbyThatFollowsAgainCountsBeforeItsFailback(t *testing.T) {
	for name, fault := range map[string]func(home, standby *modelCell){
		"it is down for a while": func(_, standby *modelCell) { standby.down = true },
		"its home goes back":     func(home, _ *modelCell) { home.close(true) },
	} {
		w, home, standby := foundPair(t, true)
		if _, err := perform[adminapi.Failover](w, MethodFailover, adminapi.FailoverRequest{Cell: standby.name, MaxLoss: time.Hour}); err != nil {
			t.Fatal(err)
		}
		w.run(time.Minute)
		before := slices.Clone(home.homes)
		fault(home, standby)
		w.run(time.Minute)
		for _, old := range before {
			if s := w.span(old.ID); s.Home == old.Home && (s.Standby == nil || s.Epoch != old.Epoch) {
				t.Errorf("%s: with no command, a span of %s went on without its standby: %+v", name, s.Table, s)
			}
		}
	}
}

// A drained cell has no span to promote, so its failover ends while its last report is still fresh.
func TestAReportFromBeforeAFailoverKeepsNoStandby(t *testing.T) {
	w, home, standby := foundPair(t, true)
	if _, err := perform[json.RawMessage](w, MethodDrain, adminapi.CellRequest{Cell: standby.name}); err != nil {
		t.Fatal(err)
	}
	w.run(time.Minute)
	standby.down = true
	if _, err := perform[adminapi.Failover](w, MethodFailover, adminapi.FailoverRequest{Cell: standby.name, MaxLoss: time.Hour}); err != nil {
		t.Fatal(err)
	}
	w.run(time.Minute)
	if !slices.ContainsFunc(home.homes, fleet.Span.System) || slices.ContainsFunc(home.homes, func(s fleet.Span) bool { return s.System() && s.Standby != nil }) {
		t.Errorf("the jobs still wait for the lost cell: %+v", home.homes)
	}
}

func TestStatusNamesTheSecondFailoverOfACellThatHadReturned(t *testing.T) {
	w, _, standby := foundPair(t, true)
	for _, want := range []bool{true, false} { // Only after the first failover does the cell stand by again.
		if _, err := perform[adminapi.Failover](w, MethodFailover, adminapi.FailoverRequest{Cell: standby.name, MaxLoss: time.Hour}); err != nil {
			t.Fatal(err)
		}
		w.run(time.Minute)
		standby.down = true
		w.run(time.Minute)
		o, _ := perform[Overview](w, MethodOverview, nil)
		advises := func(p adminapi.Problem) bool { return strings.Contains(p.Message, "cell failover "+standby.name) }
		if slices.ContainsFunc(o.Problems, advises) != want {
			t.Errorf("a failover is needed: %v; the problems are %+v", want, o.Problems)
		}
	}
}

func TestNobodyIsToldToWaitForAHomeThatWentBack(t *testing.T) {
	unverified := []adminapi.StreamStatus{{Home: "east-1", Standby: "west-1", Spans: 1, Unverified: true}}
	for _, wentBack := range []bool{false, true} {
		_, err := terms{HomeWentBack: wentBack}.allow(unverified)
		refusal, _ := errors.AsType[*adminapi.Error](err)
		if strings.Contains(refusal.Advice, "Wait for") == wentBack || !strings.Contains(refusal.Advice, "--accept-unknown-loss") {
			t.Errorf("if the home went back (%v), the advice is %q", wentBack, refusal.Advice)
		}
	}
}
