package eval_test

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// reportLag has a follower acknowledge every entry, and confirm that its stream is so far behind.
func (r copyRig) reportLag(follower keyspace.TableID, lag time.Duration) eval.Pulled {
	heard, _ := r.pull(eval.Pull{Follower: follower, Close: true})
	answer, _ := r.pull(eval.Pull{
		Follower: follower, After: heard.To, Copied: heard.To, Confirmed: heard.Time.Add(-lag), Leadership: heard.Leadership,
	})
	return answer
}

func TestAnIncomingCopyCountsInTheLagOnceItHasBeenCloseBehind(t *testing.T) {
	const limit = 4 * time.Second
	r := newCopyRig(t)
	r.assign(eval.Role{Epoch: 1, Revision: 1, Mode: eval.Home, LagLimit: limit}, standbyCopy, incomingCopy)
	writeAfterStall := func() kv.Result {
		r.write("k", "only the standby gets this")
		r.wait(limit + time.Second)
		r.reportLag(standbyCopy, 0)
		return r.write("k", "later")
	}
	r.reportLag(standbyCopy, 0)
	counted := r.reportLag(incomingCopy, time.Minute).CountedIn != 0
	if result := writeAfterStall(); counted || result.Code != kv.OK || result.Lag > time.Second {
		t.Errorf("a copy that is far behind is counted: %t, and a write got %+v", counted, result)
	}

	if r.reportLag(incomingCopy, time.Second).CountedIn == 0 || r.write("k", "v").Lag < time.Second {
		t.Error("a copy that is close behind is not counted")
	}
	r.elect()
	r.reportLag(standbyCopy, 0)
	if lag := r.write("k", "v").Lag; lag != kv.LagUnknown {
		t.Errorf("a leader that has not heard from the copy states a lag of %v", lag)
	}
	if result := writeAfterStall(); result.Code != kv.Lagging {
		t.Errorf("with that copy beyond the limit, a write got %v", result.Code)
	}
}

func TestAWriteWaitsForAnIncomingCopyFromItsFirstAnswer(t *testing.T) {
	r := newHome(t, standbyCopy, incomingCopy)
	for _, answered := range []bool{false, true} {
		clock := r.write("k", "v").Clock
		r.copyAll(standbyCopy)
		if r.leader.Copied(clock) == answered {
			t.Errorf("the copy has been answered: %t, and the write counts as copied: %[1]t", answered)
		}
		if first, _ := r.pull(eval.Pull{Follower: incomingCopy}); first.Last < clock {
			t.Errorf("the copy could be complete at %d, without the write at %d", first.Last, clock)
		}
	}
}

func TestNothingDependsOnACandidateThoughItWasOnceNominated(t *testing.T) {
	r := newCopyRig(t)
	for i, candidate := range []bool{true, false, true, false} {
		role := eval.Role{Epoch: 1, Revision: fleet.Revision(i + 1), Mode: eval.Home, HasCandidate: candidate}
		r.assign(role, standbyCopy, incomingCopy)
		r.elect()
		r.reportLag(standbyCopy, 0)
		counted := r.reportLag(incomingCopy, time.Second).CountedIn == role.Revision
		result := r.write("k", "v")
		r.copyAll(standbyCopy)
		need, _ := r.leader.Leased()
		for what, depends := range map[string]bool{
			"the count": counted, "the stated lag": result.Lag >= time.Second,
			"a write that waits": !r.leader.Copied(result.Clock), "the lease": need.Secondaries[1] != 0,
		} {
			if depends == candidate {
				t.Errorf("with the role %+v, %s depends on the incoming copy: %t", role, what, depends)
			}
		}
	}
}
