package directory

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor/actortest"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func settledWorld(t *testing.T, backfill uint64) *world {
	w := newWorld(backfill, t.Errorf)
	t.Cleanup(w.scheduler.Close)
	w.growTo(3)
	w.mustSettle(time.Minute)
	return w
}

func TestWhenADirectoryBeginsAnEra(t *testing.T) {
	for name, c := range map[string]struct {
		voters []Voter // At first they are the runs 11 to 14.
		newEra bool
	}{
		"nothing happens":                  {[]Voter{{Boot: 11}, {Boot: 12}, {Boot: 13}, {Boot: 14}}, false},
		"two restart":                      {[]Voter{{Boot: 11}, {Boot: 12}, {Boot: 23}, {Boot: 24}}, false},
		"one is dead and one restarts":     {[]Voter{{Boot: 11}, {Boot: 12}, {Boot: 13, Silent: true}, {Boot: 24}}, false},
		"three seem silent for a moment":   {[]Voter{{Boot: 11}, {Boot: 12, Silent: true}, {Boot: 13, Silent: true}, {Boot: 14, Silent: true}}, false},
		"three restart":                    {[]Voter{{Boot: 11}, {Boot: 22}, {Boot: 23}, {Boot: 24}}, true},
		"two are dead and one is replaced": {[]Voter{{Boot: 11}, {Boot: 12, Silent: true}, {Boot: 13, Silent: true}, {Boot: 24}}, true},
		"one is told to trust its disk":    {[]Voter{{Boot: 11}, {Boot: 12}, {Boot: 13}, {Boot: 14, Trust: 7}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			for _, elected := range []bool{false, true} {
				w := newWorld(1, t.Errorf)
				defer w.scheduler.Close()
				w.voters = []Voter{{Boot: 11}, {Boot: 12}, {Boot: 13}, {Boot: 14}}
				w.growTo(2)
				w.mustSettle(time.Minute)
				want := w.stored.Era
				if c.newEra {
					want = want.Next(0)
				}
				w.voters = c.voters
				if elected {
					w.elect()
				}
				w.run(5 * time.Second)
				if got := w.stored.Era; got.Next(0) != want.Next(0) {
					t.Errorf("the era is %x, and should count as much as %x; a new leader: %v", got, want, elected)
				}
			}
		})
	}
}

func TestAFailoverEndsWithItsEra(t *testing.T) {
	for name, loseState := range map[string]func(*world){
		"restart": (*world).restart,
		"trust":   func(w *world) { w.voters = []Voter{{Boot: 2, Trust: 7}} },
	} {
		t.Run(name, func(t *testing.T) {
			w := settledWorld(t, 1)
			w.cell("east-1").down = true
			request := adminapi.FailoverRequest{Cell: "east-1", MaxLoss: time.Hour}
			begin[adminapi.Failover](w, MethodFailover, request)
			w.run(3 * time.Second)
			loseState(w)
			w.run(30 * time.Second)
			if slices.ContainsFunc(w.stored.Spans, func(s fleet.Span) bool { return s.Epoch > 1 }) {
				t.Fatal("the failover was finished, though nobody asked again")
			}
			outcome, err := perform[adminapi.Failover](w, MethodFailover, request)
			if err != nil || outcome.Spans != 2 {
				t.Errorf("asking again gave %+v, %v", outcome, err)
			}
		})
	}
}

// Nothing else shows the loss here, since the row goes back under a process that it lists.
func TestNewsFromItsOwnEraMakesADirectoryBeginAnother(t *testing.T) {
	w := settledWorld(t, 1)
	old, era := w.rows, w.stored.Era
	perform[adminapi.Progress](w, MethodDrain, adminapi.CellRequest{Cell: "east-1"})
	w.mustSettle(time.Minute)
	w.halt()
	w.run(time.Second)
	w.rows = old
	w.elect()
	w.run(5 * time.Second)
	if w.stored.Era <= era {
		t.Error("the directory learned that it had forgotten its own decisions, and began no era")
	}
}

// The directory that was replaced may be alive beside that cell, and renewing its leases.
func TestANewDirectoryFailsOverNoCellThatItHasNeverHeard(t *testing.T) {
	for backfill := range uint64(4) {
		w := settledWorld(t, backfill)
		faults["cut"](w.cell("east-1"))
		w.boot += 10 << backfill // The new era's salt may be above or below the old one's.
		w.restore(actortest.Rows{})
		w.run(20 * time.Second)
		w.restart() // It must remember why it waits.
		w.run(10 * time.Second)
		w.mustFailOverOnlyAfterVouch(t, "east-1")
	}
}

func (w *world) mustFailOverOnlyAfterVouch(t *testing.T, cellName string) {
	t.Helper()
	request := adminapi.FailoverRequest{Cell: cellName, MaxLoss: time.Hour, AcceptUnknown: true}
	_, err := perform[adminapi.Failover](w, MethodFailover, request)
	if refusal, _ := errors.AsType[*adminapi.Error](err); refusal == nil || refusal.Code != "unconfirmed" {
		t.Fatalf("nobody had vouched that %s is gone, and its failover gave %v", cellName, err)
	}
	if _, err := perform[struct{}](w, MethodVouch, adminapi.CellRequest{Cell: cellName}); err != nil {
		t.Fatal(err)
	}
	if _, err := perform[adminapi.Failover](w, MethodFailover, request); err != nil {
		t.Fatalf("after a vouch, the failover gave %v", err)
	}
}

// A partition can leave a cell's span manager with the new directory, and some of its ranges with the old one. Those
// ranges renew their own leases there. A cell whose ranges have all heard of the new directory needs no vouch.
func TestANewDirectoryFailsOverNoCellWhoseRangesItHasNotReached(t *testing.T) {
	w := settledWorld(t, 1)
	w.cell("east-1").rangesCutOff = true
	w.restore(actortest.Rows{})
	w.run(20 * time.Second)
	w.elect()
	w.run(10 * time.Second)
	rehearsal := adminapi.FailoverRequest{Cell: "west-1", MaxLoss: time.Hour, DryRun: true}
	if _, err := perform[adminapi.Failover](w, MethodFailover, rehearsal); err != nil {
		t.Errorf("a failover of west-1 would give %v", err)
	}
	w.mustFailOverOnlyAfterVouch(t, "east-1")
}

// The era may begin at any moment after the fence, even before the promotion has started.
func TestAFailoverThatANewEraDropsIsAnsweredAtOnce(t *testing.T) {
	for delay := time.Duration(0); delay < time.Second; delay += hop {
		w := settledWorld(t, 1)
		call := begin[adminapi.Failover](w, MethodFailover, adminapi.FailoverRequest{Cell: "east-1", MaxLoss: time.Hour})
		w.until(time.Minute, func() bool { return w.current.storing.failingOver("east-1") })
		w.run(delay)
		w.voters = []Voter{{Boot: 2, Trust: 7}}
		w.run(2 * time.Second)
		if refusal, _ := errors.AsType[*adminapi.Error](call.err); refusal == nil || refusal.Code != adminapi.CodeNotReady {
			t.Fatalf("an era began %v after the fence. The call has ended: %v, with %v", delay, call.done, call.err)
		}
	}
}

// A node whose map is from before the replacement takes leases from either directory, and only its ranges can tell.
func TestTheLeasesOfAReplacedDirectoryCoverNoRange(t *testing.T) {
	w := settledWorld(t, 1)
	old := w.stored
	w.restore(actortest.Rows{})
	w.run(10 * time.Second)
	w.mustSettle(time.Minute)
	leases := old.DirectLeases(fleet.DirectoryCell, old.Grants("east-1", func(fleet.Span) bool { return true }))
	for _, s := range w.cell("east-1").homes {
		if leases.Cover(s.Home.Table, s.First, fleet.LeaseNeed{Epoch: s.Epoch, Revision: s.Revision}, 0) {
			t.Errorf("the old directory can still renew %+v", describeSpan(s))
		}
	}
}

// A cell that was founded again has none of the old one's data. The directory refuses it while the old one holds spans, and
// a directory that replaces that one must end up doing the same, whichever cell it hears first.
func TestACellThatWasFoundedAgainInheritsNoSpanThroughANewDirectory(t *testing.T) {
	for backfill := range uint64(8) {
		w := settledWorld(t, backfill)
		lost := w.cell("east-1")
		namesake := w.addCell("east-1", 6)
		w.run(5 * time.Second)
		if namesake.refusal == nil {
			t.Fatal("the first directory admitted the namesake")
		}
		w.restore(actortest.Rows{})
		w.run(20 * time.Second)
		if c, _ := w.stored.Cell("east-1"); c.CellID != lost.id || len(namesake.homes) > 0 {
			t.Fatalf("backfill %d: the empty cell is now home to %d spans of the one that was lost", backfill, len(namesake.homes))
		}
		if w.current.record.Value.Confirmed["east-1"] {
			t.Errorf("backfill %d: the empty cell's word was taken for the lost one's", backfill)
		}

		// The old cell may only be cut off, together with the old directory. The documented steps still pass the name on.
		w.mustFailOverOnlyAfterVouch(t, "east-1")
		w.run(2 * time.Second)
		perform[struct{}](w, MethodForget, adminapi.ForgetRequest{Cell: "east-1", All: true})
		w.run(10 * time.Second)
		if c, _ := w.stored.Cell("east-1"); c.CellID != namesake.id {
			t.Errorf("backfill %d: the new cell is still refused: %v", backfill, namesake.refusal)
		}
	}
}
