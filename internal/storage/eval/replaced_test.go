package eval_test

import (
	"testing"

	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// The home has begun another backfill when it is failed over. See journal/2903-a-failover-erased-a-final-figure.md.
func TestARetiredHomeKeepsTheFinalFigureThatIsStillAwaited(t *testing.T) {
	const successor, incoming keyspace.TableID = standbyCopy + 100, standbyCopy + 101
	r := newHome(t, standbyCopy, successor)
	r.write("k", "v")
	r.pull(eval.Pull{Follower: standbyCopy, Close: true})
	want := r.assign(eval.Role{Epoch: 1, Revision: 5, Mode: eval.Home}, successor).Replaced
	r.assign(eval.Role{Epoch: 1, Revision: 6, Mode: eval.Home}, successor, incoming)

	retire := &eval.Assign{Bounds: wholeCopy, Role: eval.Role{Epoch: 2, Revision: 9, Mode: eval.Retired}}
	retire.Reporters = map[keyspace.TableID][]uint32{standbyCopy: nil}
	answer, _ := control[eval.Assigned](r, eval.Control{Assign: retire})
	if want.Copy != standbyCopy || want.Sent == 0 || answer.Replaced != want {
		t.Errorf("the figure is now %+v, and was %+v", answer.Replaced, want)
	}
}
