package history

import (
	"slices"
	"testing"
)

// A lateArrival is one of a family of records. In each, a failover with no reply drops a write from list A, and the
// span of list C leaves the same cell for the same new home only later.
type lateArrival struct {
	epochBefore      uint64 // C's epoch in a status from before the failover. It is 2 in the failed cell, and 0 if unseen.
	phase            string // C's phase once A has been promoted.
	losesWrite       bool   // C's second entry is gone.
	sameClient       bool   // The client that lost a write from A also wrote C's first entry, so one cut would be torn.
	retiredCopyEpoch uint64 // The first epoch in which status shows a retired copy of C, or 0. C's next epoch is 3.
	soleOperator     bool
}

func everyLateArrival() (all []lateArrival) {
	for _, epochBefore := range []uint64{0, 1, 2} {
		for _, phase := range []string{"serving", "fenced"} {
			for _, retiredCopyEpoch := range []uint64{0, 3, 4} {
				for bits := range 8 {
					all = append(all, lateArrival{
						epochBefore: epochBefore, phase: phase, retiredCopyEpoch: retiredCopyEpoch,
						losesWrite: bits&1 != 0, sameClient: bits&2 != 0, soleOperator: bits&4 != 0,
					})
				}
			}
		}
	}
	return all
}

func (a lateArrival) passes() bool {
	s := newSaga()
	s.SoleOperator = a.soleOperator
	story := straggle{before: a.epochBefore, phase: a.phase, kept: 2, retiredCopy: a.retiredCopyEpoch == 3}
	if a.losesWrite {
		story.kept = 1
	}
	story.tell(s)
	if a.retiredCopyEpoch == 4 {
		s.show(withRetiredCopy(spanOf(listC, "north", 4, "serving")))
	}
	for i := range s.Calls {
		if !a.sameClient && isOnListC(s.Calls[i]) {
			s.Calls[i].Caller = "other"
		}
	}
	s.readBack()
	return !slices.ContainsFunc(s.Check().Findings, func(f Finding) bool { return f.Check != NoProgress })
}

// mayPass states the rule apart from the checker.
func (a lateArrival) mayPass() bool {
	mayHaveMoved := a.phase == "serving" && a.epochBefore != 2
	if a.losesWrite && mayHaveMoved && a.retiredCopyEpoch != 3 {
		return false // Nothing proves that a failover ended its epoch.
	}
	failedOverByAnother := !a.soleOperator && a.retiredCopyEpoch == 3
	outsideTheCut := mayHaveMoved && a.epochBefore == 1 && (a.retiredCopyEpoch == 0 || failedOverByAnother)
	return outsideTheCut || !a.sameClient
}

func TestADoubtAboutALateArrivalExcusesNothing(t *testing.T) {
	for _, a := range everyLateArrival() {
		passed := a.passes()
		t.Logf("%+v %v", a, passed)
		if passed != a.mayPass() {
			t.Errorf("%+v: the record passed: %v", a, passed)
		}
	}
}
