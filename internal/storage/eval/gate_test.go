package eval_test

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

var firstHome = eval.Role{Epoch: 1, Revision: 1, Mode: eval.Home}

// restartCold elects a new leader, for whom only disks vouch.
func (r copyRig) restartCold() {
	r.wait(time.Second)
	r.elect()
	r.leader.SetCold(true)
}

func (r copyRig) confirmRole(role eval.Role, leadership time.Duration) eval.Assigned {
	answer, _ := control[eval.Assigned](r, eval.Control{Assign: &eval.Assign{Bounds: wholeCopy, Role: role, Confirms: leadership}})
	return answer
}

// rigOver returns a rig whose range is all of a table.
func rigOver(t *testing.T, id keyspace.TableID) copyRig {
	r := newCopyRig(t)
	r.state.Range.Bounds = keyspace.Whole(id)
	r.elect()
	return r
}

func TestOnlyAConfirmationThatNamesTheLeaderClearsAColdRange(t *testing.T) {
	r := newHome(t)
	r.restartCold()
	earlier := r.assign(firstHome).Leadership
	r.restartCold()
	for _, stale := range []time.Duration{0, earlier} {
		if answer := r.confirmRole(firstHome, stale); r.leader.Cleared() || answer.Leadership == 0 || answer.Leadership == earlier {
			t.Fatalf("a confirmation for the leader %v cleared the range, or was answered %+v", stale, answer)
		}
	}
	answer := r.confirmRole(firstHome, r.assign(firstHome).Leadership)
	if !r.leader.Cleared() || answer.Leadership != 0 {
		t.Errorf("the range was not cleared, and answered %+v", answer)
	}
	if !r.leader.Closed() || !answer.Cold {
		t.Error("the range opened before its replica had stored the count of its reopenings")
	}
}

func TestAConfirmationOfAnotherRoleClearsNothing(t *testing.T) {
	later := eval.Role{Epoch: 1, Revision: 2, Mode: eval.Home}
	r := newHome(t)
	r.assign(later)
	r.restartCold()
	leadership := r.assign(later).Leadership
	for _, role := range []eval.Role{firstHome, {}} {
		if r.confirmRole(role, leadership); r.leader.Cleared() {
			t.Errorf("a confirmation of %+v cleared the range", role)
		}
	}
	if control[eval.Warmth](r, eval.Control{Warmth: &eval.Warmth{Leadership: leadership}}); r.leader.Cleared() {
		t.Error("a request for the metadata range cleared a home")
	}
}

func TestAColdHomeNamesTheStandbyThatItWaitsFor(t *testing.T) {
	r := newHome(t, standbyCopy)
	if closure := r.assign(firstHome).Closure; closure != (eval.Closure{}) {
		t.Errorf("a warm home waits for %+v", closure)
	}
	r.restartCold()
	answer := r.confirmRole(firstHome, r.assign(firstHome).Leadership)
	if r.leader.Cleared() || answer.Closure != (eval.Closure{Follower: standbyCopy}) {
		t.Errorf("cleared: %v, with %+v", r.leader.Cleared(), answer.Closure)
	}
}

func TestAColdMetadataRangeSaysSoUntilItsLeaderIsConfirmed(t *testing.T) {
	r := rigOver(t, cell.GroupTable)
	ask := func(w eval.Warmth) eval.Warmth {
		answer, _ := control[eval.Warmth](r, eval.Control{Warmth: &w})
		return answer
	}
	r.restartCold()
	earlier := ask(eval.Warmth{})
	r.restartCold()
	present := ask(eval.Warmth{Leadership: earlier.Leadership})
	if !present.Cold || r.leader.Cleared() || !r.batch(command(get("k")))[0].Cold {
		t.Fatalf("an earlier leader's confirmation was answered %+v", present)
	}
	if ask(eval.Warmth{Leadership: present.Leadership}); !r.leader.Cleared() {
		t.Fatal("the range was not cleared")
	}
	if r.leader.SetCold(false); ask(eval.Warmth{}).Cold || r.batch(command(get("k")))[0].Cold {
		t.Error("a warm range says that it is cold")
	}
}

// Released clients cannot decode a result that has the count, so only the table of jobs gives it.
func TestTheCountOfReopeningsOutlastsLeadersAndEpochs(t *testing.T) {
	for id, want := range map[keyspace.TableID]uint32{fleet.FirstSystemCopy: 2, ownCopy: 0} {
		r := rigOver(t, id)
		for epoch := range fleet.Epoch(2) {
			r.leader.CountReopening()
			role := eval.Role{Epoch: epoch + 1, Revision: 1, Mode: eval.Home}
			control[eval.Assigned](r, eval.Control{Assign: &eval.Assign{Bounds: keyspace.Whole(id), Role: role}})
			r.elect()
		}
		r.leader.SetCold(true)
		result := r.write("k", "v")
		if stored := r.state.Meta.Span.Reopenings; stored != 2 || result.Code != kv.OK || result.Reopenings != want || result.Cold {
			t.Errorf("table %d has stored %d, and answered %+v", id, stored, result)
		}
	}
}

func TestOnlyDisksOfFormat7AreBelowTheMarkOfAnUnwrittenRange(t *testing.T) {
	inFormat7 := func() copyRig {
		r := newHome(t)
		r.state.Meta.Span.LastWrite = 0
		r.elect()
		return r
	}
	check := func(r copyRig, marks ...fleet.Mark) eval.Assigned {
		answer, _ := control[eval.Assigned](r, eval.Control{Assign: &eval.Assign{Bounds: wholeCopy, Role: firstHome, Marks: marks, AllMarks: true}})
		return answer
	}
	mark := check(inFormat7()).Mark
	restored := inFormat7()
	restored.assign(firstHome) // The directory's marks come late.
	if !check(restored, mark).Closure.BelowMark {
		t.Errorf("disks from before the upgrade passed the mark %+v", mark)
	}
	if check(newHome(t), mark).Closure.BelowMark {
		t.Error("a range that was never written is below its mark")
	}
}
