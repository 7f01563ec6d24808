package multiraft

import (
	"strings"
	"testing"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/store"
)

func TestASplitHoldsUpOnlyTheUpdatesForItsOwnKeys(t *testing.T) {
	state := func(first, last keyspace.Position) store.State {
		return store.State{Range: cell.Range{Bounds: keyspace.Bounds{Table: 9, First: first, Last: last}}}
	}
	a, b := state(0, 9), state(10, 19)
	aLeft, aRight, bLeft, bRight := state(0, 4), state(5, 9), state(10, 14), state(15, 19)
	kinds := map[string]pendingUpdate{
		"a": {update: &store.Update{State: a}}, "a-left": {update: &store.Update{State: aLeft}}, "a-right": {update: &store.Update{State: aRight}},
		"b": {update: &store.Update{State: b}}, "b-right": {update: &store.Update{State: bRight}},
		"split-a":     {update: &store.Update{State: aLeft, Right: &aRight, Reshaped: true}},
		"split-b":     {update: &store.Update{State: bLeft, Right: &bRight, Reshaped: true}},
		"erase-a":     {update: &store.Update{State: a, Erase: true}},
		"check-a":     {update: &store.Update{State: a}, pause: true},
		"after-all":   {},
		"after-right": {within: &bRight.Range.Bounds},
	}
	for _, c := range []struct{ underWay, queued, want string }{
		{"", "a b after-all a", "a b after-all a"},
		{"split-a", "a-left b a-right after-right split-b b-right", "b after-right"},
		{"", "a split-a a-right b after-right", "a b after-right"},
		{"split-b", "after-right a", "a"},
		{"split-a", "after-all b", ""},
		{"split-a", "b erase-a b", "b"},
		{"", "check-a b", ""},
		{"check-a", "b", ""},
		{"erase-a", "b", ""},
	} {
		var queue updateQueue
		var applied []string
		for name := range strings.FieldsSeq(c.queued) {
			p := kinds[name]
			p.then = func() { applied = append(applied, name) }
			queue = append(queue, p)
		}
		for i, ok := queue.nextQuick(kinds[c.underWay]); ok; i, ok = queue.nextQuick(kinds[c.underWay]) {
			queue.take(i).then()
		}
		if got := strings.Join(applied, " "); got != c.want {
			t.Errorf("%+v: applied %q", c, got)
		}
	}
}
