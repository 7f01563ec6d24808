package eval_test

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// It is TestALagLimitHoldsWhileARangesTimeIsSlowed, with an election just before the last write.
func TestALagLimitHoldsUnderTheSuccessorOfALeaderThatSlowedItsTime(t *testing.T) {
	if knownbug.Expect(t, knownbug.Bug{ID: "suspects-16", Symptom: `a write got ok, though another has waited`}) {
		return
	}
	const limit = 10 * time.Second
	r := newCopyRig(t)
	r.assign(eval.Role{Epoch: 1, Revision: 1, Mode: eval.Home, LagLimit: limit}, standbyCopy)
	r.pull(eval.Pull{Follower: standbyCopy, Copied: r.write("k", "copied").Clock})
	r.write("k", "waiting")
	r.now.Wall = r.now.Wall.Add(-900 * time.Millisecond)
	r.wait(limit * 95 / 100)
	r.write("k", "in time")
	r.catchUp()
	r.elect()
	r.wait(limit / 10)
	if result := r.write("k", "too late"); result.Code != kv.Lagging {
		t.Errorf("a write got %v, though another has waited for 10.5 s, and the limit is 10 s", result.Code)
	}
}
