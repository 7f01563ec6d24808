package spanmanager

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/actor/actortest"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// rangesWithRoles answers for ranges of 25 positions each. A range with no role does not answer.
func rangesWithRoles(roles [4]eval.Role) func(kv.Command) kv.Result {
	return func(cmd kv.Command) kv.Result {
		i := cmd.Position() / 25
		if roles[i] == (eval.Role{}) {
			return kv.Result{Code: kv.NoQuorum}
		}
		bounds := keyspace.Bounds{Table: cmd.Table, First: 25 * i, Last: 25*i + 24}
		text, _ := json.Marshal(eval.Assigned{Bounds: bounds, Role: roles[i]})
		return kv.Result{Items: []kv.Item{{Value: codec.AppendBytes(nil, text)}}}
	}
}

// The stored map makes the cell a home with no follower. The span has since split, and both halves have moved.
func TestAFormerHomeIsAStrayUnlessAllItsRangesFollow(t *testing.T) {
	before := mapInEra(1)
	before.Spans[0] = followed()
	left := followed()
	left.ID, left.Last, left.Epoch, left.Revision = 2, 49, 3, 9
	left.Standby = &fleet.Follower{Copy: left.Home, Stream: 7}
	left.Home.Cell = "west"
	right := left
	right.ID, right.First, right.Last = 3, 50, 99
	after := &fleet.Map{Era: 1, Spans: []fleet.Span{left, right}}

	follows := eval.Role{Epoch: 3, Revision: 9, Mode: eval.Following, Source: 7}
	restored := eval.Role{Epoch: 2, Revision: 5, Mode: eval.Home}
	retired := eval.Role{Epoch: 3, Revision: 9, Mode: eval.Retired}
	for name, c := range map[string]struct {
		roles    [4]eval.Role
		setAside []fleet.SpanID
	}{
		"all follow":            {[4]eval.Role{follows, follows, follows, follows}, nil},
		"all were restored":     {[4]eval.Role{restored, restored, restored, restored}, []fleet.SpanID{2, 3}},
		"one was restored":      {[4]eval.Role{follows, restored, follows, follows}, []fleet.SpanID{2}},
		"one is silent":         {[4]eval.Role{follows, follows, follows, {}}, []fleet.SpanID{3}},
		"one was set aside too": {[4]eval.Role{retired, follows, follows, follows}, []fleet.SpanID{2}},
	} {
		withManager(t, before, func(task *actor.Task, e *Envoy) {
			task.World().(*actortest.World).Cells["home"].Control = rangesWithRoles(c.roles)
			err := e.learn(task, after, fleet.DirectoryCell)
			var setAside []fleet.SpanID
			for _, s := range e.spans {
				if s.Standby == nil {
					setAside = append(setAside, s.ID)
				}
			}
			if err != nil || len(e.spans) != 2 || !slices.Equal(setAside, c.setAside) {
				t.Errorf("%s: spans %v of %d were set aside, with error %v", name, setAside, len(e.spans), err)
			}
		})
	}
}
