package directory

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// The halves of a split span share a copy and an epoch. If one half is failed over after the other's dropped writes
// were listed, forgetting the listed ones must leave the later ones.
func TestForgettingASalvageKeepsWhatALaterFailoverDropped(t *testing.T) {
	w := newWorld(1, t.Fatalf)
	defer w.scheduler.Close()
	settle := func() {
		if w.run(2 * time.Second); !w.until(10*time.Minute, w.settled) {
			t.Fatal("the fleet did not settle")
		}
	}
	w.addCell("east-1", 6)
	w.addCell("west-1", 6)
	settle()
	w.addCell("north-1", 3) // The spans are split, so that each home uses both of the other cells.
	settle()

	spans := w.stored.Spans
	i := slices.IndexFunc(spans, func(a fleet.Span) bool {
		return slices.ContainsFunc(spans, func(b fleet.Span) bool {
			return a.Home == b.Home && a.Epoch == b.Epoch && a.Standby.Cell != b.Standby.Cell
		})
	})
	if i < 0 {
		t.Fatal("the story needs two spans with one home copy and different standbys")
	}
	home, lateStandby := spans[i].Home.Cell, spans[i].Standby.Cell
	failOver := func() {
		req := adminapi.FailoverRequest{Cell: home, MaxLoss: time.Hour, Partial: true}
		if _, err := perform[adminapi.Failover](w, MethodFailover, req); err != nil {
			t.Fatal(err)
		}
		w.run(10 * time.Second)
	}
	kept := func() []fleet.Span { return w.current.record.Value.spans(retiredCopyIn(home)) }

	w.cell(lateStandby).down = true
	failOver()
	listed, forget := kept(), adminapi.ForgetRequest{Cell: home}
	for _, s := range listed {
		forget.RetiredCopies = append(forget.RetiredCopies, adminapi.NameRetiredCopy(s, s.RetiredCopies[0]))
	}

	w.cell(lateStandby).down = false
	w.cell(home).down = true
	w.run(2 * time.Second)
	failOver()
	unlisted := len(kept()) - len(listed)
	if unlisted == 0 {
		t.Fatal("the story needs a second failover that promotes a span")
	}

	if _, err := perform[struct{}](w, MethodForget, forget); err != nil {
		t.Fatal(err)
	}
	if len(kept()) != unlisted {
		t.Fatalf("%d spans were failed over after the listing, and the dropped writes of %d are kept", unlisted, len(kept()))
	}
}

// Once a span has been given up, its retired copy has the last of keys that an earlier salvage did not list.
func TestForgettingASalvageKeepsACopyThatHasSinceBecomeTheLast(t *testing.T) {
	w := settledWorld(t, 1)
	span := w.stored.Spans[0]
	oldHome, newHome := span.Home.Cell, span.Standby.Cell
	failOver := func(name string) {
		req := adminapi.FailoverRequest{Cell: name, MaxLoss: time.Hour, Partial: true}
		if _, err := perform[adminapi.Failover](w, MethodFailover, req); err != nil {
			t.Fatal(err)
		}
	}
	forget := func(req adminapi.ForgetRequest) {
		if _, err := perform[adminapi.Forgotten](w, MethodForget, req); err != nil {
			t.Fatal(err)
		}
		span, _ = w.stored.Span(span.ID)
	}
	failOver(oldHome)
	w.cell(newHome).down = true
	span, _ = w.stored.Span(span.ID)
	listed := adminapi.NameRetiredCopy(span, span.RetiredCopies[0])
	w.run(10 * time.Second)
	failOver(newHome)
	forget(adminapi.ForgetRequest{Cell: newHome, All: true})
	if span.Home.Cell == newHome {
		t.Fatal("the story needs the span to be given up")
	}
	if span.LossEpoch != span.Emptied {
		t.Errorf("the span was emptied in epoch %d, and its loss epoch is %d", span.Emptied, span.LossEpoch)
	}

	forget(adminapi.ForgetRequest{Cell: oldHome, RetiredCopies: []adminapi.RetiredCopy{listed}})
	if len(span.RetiredCopies) != 1 {
		t.Fatal("the last copy was deleted")
	}
	forget(adminapi.ForgetRequest{Cell: oldHome, RetiredCopies: []adminapi.RetiredCopy{adminapi.NameRetiredCopy(span, span.RetiredCopies[0])}})
	if len(span.RetiredCopies) != 0 {
		t.Fatal("the copy cannot be forgotten")
	}
}

// Seed 685118 of TestHastyKeeperSeeds showed this: the old home had the last copy of writes from before its cut.
func TestAnOldHomeIsNotForgottenByItsCutOnceItsSuccessorHasGoneBack(t *testing.T) {
	old := fleet.RetiredCopy{Copy: fleet.Copy{Cell: "east-1", Table: 1}, Epoch: 1, Failover: 1, Cut: 100, CutKnown: true, DoubtKnown: true}
	s := fleet.Span{ID: 1, Last: 9, Epoch: 2, Phase: fleet.Serving, Home: fleet.Copy{Cell: "west-1", Table: 2}, RetiredCopies: []fleet.RetiredCopy{old}}
	for _, wentBack := range []bool{false, true} {
		v := newView(0, fleet.Reading{}, 0)
		v.observe(fleet.Report{RenewRequest: fleet.RenewRequest{Cell: "west-1"}, Spans: []fleet.SpanReport{{Span: s.ID, Enacted: true, BelowMark: wentBack}}})
		d := newDraft(ledger{Map: &fleet.Map{Cells: []fleet.Cell{{Name: "east-1"}, {Name: "west-1"}}, Spans: []fleet.Span{s}}}, v, Pace{Silence: time.Second, Rest: time.Second}, nil)
		d.allCellsInOrder = true
		_, err := d.forget(adminapi.ForgetRequest{Cell: "east-1", RetiredCopies: []adminapi.RetiredCopy{adminapi.NameRetiredCopy(s, old)}}, attestations{s.ID: s.Revision})
		if kept := len(d.Map.Spans[0].RetiredCopies) > 0; kept != wentBack || (err != nil) != wentBack {
			t.Errorf("the home went back: %v, and the old one is kept: %v, %v", wentBack, kept, err)
		}
	}
}

// Such a list comes from a comparison with the home, whose disks were then put back.
func TestAListFromBeforeAHomeWentBackAgainFreesNothing(t *testing.T) {
	standby, log := fleet.RetiredCopy{Epoch: 1, CutKnown: true, Ahead: true}, fleet.RetiredLog{Epoch: 1}
	before, after := fleet.Span{Epoch: 2, WentBackIn: 2}, fleet.Span{Epoch: 3, WentBackIn: 3}
	req := adminapi.ForgetRequest{RetiredCopies: []adminapi.RetiredCopy{adminapi.NameRetiredCopy(before, standby), adminapi.NameRetiredLog(before, log)}}
	if !forgottenBy(req, before)(standby) || !logForgottenBy(req, before)(log) {
		t.Error("a list does not cover what it was made from")
	}
	if forgottenBy(req, after)(standby) || logForgottenBy(req, after)(log) {
		t.Error("a list covers a copy of which the home has since lost more")
	}
}
