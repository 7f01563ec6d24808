package eval_test

import (
	"testing"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

const thirdCopy = incomingCopy + 1

// figures gives a home a role with one follower, and asks about standbys that were replaced in its first epoch.
func (r copyRig) figures(role eval.Role, successor keyspace.TableID, replaced ...keyspace.TableID) []fleet.FinalFigure {
	a := &eval.Assign{Bounds: wholeCopy, Role: role, Followers: [2]keyspace.TableID{successor}, Successor: successor}
	for _, standby := range replaced {
		a.Outgoing = append(a.Outgoing, eval.Outgoing{Copy: standby, Epoch: 1})
	}
	answer, _ := control[eval.Assigned](r, eval.Control{Assign: a})
	return answer.Figures
}

func homeIn(epoch fleet.Epoch, revision fleet.Revision) eval.Role {
	return eval.Role{Epoch: epoch, Revision: revision, Mode: eval.Home}
}

// copyAll has a follower take every entry, and acknowledge that.
func (r copyRig) copyAll(follower keyspace.TableID) {
	answer, _ := r.pull(eval.Pull{Follower: follower, Close: true})
	r.pull(eval.Pull{Follower: follower, After: answer.To, Copied: answer.To})
}

// newHomeWithLaggard returns a home whose standby has a write that its incoming copy lacks.
func newHomeWithLaggard(t *testing.T) copyRig {
	r := newHome(t, standbyCopy, incomingCopy)
	r.write("k", "v")
	r.pull(eval.Pull{Follower: standbyCopy, Close: true})
	return r
}

func isProof(f fleet.FinalFigure) bool {
	return !f.Unknown && !f.AwaitsSuccessor && len(f.History) == 0
}

func TestAWarmHomeVouchesForAReplacedStandbyOnceItsSuccessorHasCaughtUp(t *testing.T) {
	r := newHomeWithLaggard(t)
	if f := r.figures(homeIn(1, 2), incomingCopy, standbyCopy)[0]; f.Unknown || !f.AwaitsSuccessor {
		t.Errorf("before the successor has the write, the figure is %+v", f)
	}
	r.copyAll(incomingCopy)
	r.elect()
	r.leader.SetCold(true) // The proof is in the log, and a restart takes nothing from it.
	if f := r.figures(homeIn(1, 2), incomingCopy, standbyCopy)[0]; !isProof(f) {
		t.Errorf("afterwards it is %+v", f)
	}
}

func TestAColdHomeLeavesItToAReplacedStandbyToCheckItself(t *testing.T) {
	r := newHomeWithLaggard(t)
	r.elect()
	r.leader.SetCold(true)
	r.figures(homeIn(1, 2), incomingCopy, standbyCopy)
	r.leader.SetCold(false)
	later := r.write("k", "later").Items[0].Version
	r.copyAll(incomingCopy)
	f := r.figures(homeIn(1, 2), incomingCopy, standbyCopy)[0]
	if f.Unknown || f.AwaitsSuccessor || len(f.History.Tails()) != 1 || f.History.Sent() > f.Clock || later <= f.Clock {
		t.Errorf("the figure is %+v, and a later write has version %d", f, later)
	}
}

func TestAHomeVouchesOnlyForAStandbyThatItHadInThatEpoch(t *testing.T) {
	r := newHome(t)
	if f := r.figures(homeIn(1, 5), incomingCopy, standbyCopy)[0]; !f.Unknown {
		t.Errorf("for a standby that it never had, the figure is %+v", f)
	}

	// These disks are from before the span moved away and back, and the same copy stood by again.
	r = newHome(t, standbyCopy)
	a := &eval.Assign{Bounds: wholeCopy, Role: homeIn(3, 9), Outgoing: []eval.Outgoing{{Copy: standbyCopy, Epoch: 3}}}
	if answer, _ := control[eval.Assigned](r, eval.Control{Assign: a}); !answer.Figures[0].Unknown {
		t.Errorf("for a standby of a later epoch, the figure is %+v", answer.Figures[0])
	}
}

func TestAThirdCopyFreesTwoReplacedStandbys(t *testing.T) {
	r := newHomeWithLaggard(t)
	r.figures(homeIn(1, 2), incomingCopy, standbyCopy)
	r.figures(homeIn(1, 3), thirdCopy, standbyCopy, incomingCopy)
	r.copyAll(thirdCopy)
	for _, f := range r.figures(homeIn(1, 3), thirdCopy, standbyCopy, incomingCopy) {
		if !isProof(f) {
			t.Errorf("the figure is %+v", f)
		}
	}
}

func TestAnAdoptedHomeVouchesForNothingBeforeItHasAnotherStandby(t *testing.T) {
	r := newHome(t, standbyCopy)
	r.write("k", "v")
	r.copyAll(standbyCopy)
	r.leader.SetCold(true)
	if f := r.figures(homeIn(2, 2), 0, standbyCopy)[0]; f.Unknown || !f.AwaitsSuccessor {
		t.Errorf("with no standby, the figure is %+v", f)
	}
	if f := r.figures(homeIn(2, 3), thirdCopy, standbyCopy)[0]; !f.AwaitsSuccessor {
		t.Errorf("with a standby that may be from other disks, the figure is %+v", f)
	}
	r.leader.SetCold(false)
	if f := r.figures(homeIn(2, 3), thirdCopy, standbyCopy)[0]; f.AwaitsSuccessor || len(f.History) == 0 {
		t.Errorf("in the end it is %+v", f)
	}
}

// See journal/bugs/2903-a-failover-erased-a-final-figure.md.
func TestARetiredHomeStillGivesItsFigure(t *testing.T) {
	for name, hearsFirst := range map[string]bool{"it had dropped the standby": true, "it hears of both at once": false} {
		r := newHomeWithLaggard(t)
		r.copyAll(incomingCopy)
		if hearsFirst {
			r.figures(homeIn(1, 2), incomingCopy, standbyCopy)
		}
		for revision := range fleet.Revision(2) {
			if f := r.figures(eval.Role{Epoch: 2, Revision: 9 + revision, Mode: eval.Retired}, incomingCopy, standbyCopy)[0]; !isProof(f) {
				t.Errorf("%s: the figure is %+v", name, f)
			}
		}
	}
}

// These disks never hear from the successor, which has been backfilled from older ones that lack the write.
func TestARetiredHomeCountsNoSuccessorThatHasAcknowledgedNothing(t *testing.T) {
	r := newHome(t, standbyCopy)
	r.write("k", "v")
	r.copyAll(standbyCopy)
	backfill := &eval.Assign{Bounds: wholeCopy, Role: homeIn(1, 5), Followers: [2]keyspace.TableID{standbyCopy, incomingCopy}}
	control[eval.Assigned](r, eval.Control{Assign: backfill})
	if f := r.figures(eval.Role{Epoch: 2, Revision: 9, Mode: eval.Retired}, incomingCopy, standbyCopy)[0]; !f.AwaitsSuccessor {
		t.Errorf("the figure is %+v", f)
	}
}
