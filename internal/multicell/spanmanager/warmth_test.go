package spanmanager

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/model/codec"
	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/model/kv"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/actor/actortest"
	"github.com/cellstone/cellstone/internal/storage/eval"
)

// A metadataRange holds the span manager's record. It stays cold, or warm, whatever it is told.
type metadataRange struct {
	actortest.Cell
	leadership time.Duration
}

func (r *metadataRange) answerWarmth(kv.Command) kv.Result {
	answer, _ := json.Marshal(eval.Warmth{Cold: r.Cold, Leadership: r.leadership})
	return kv.Result{Items: []kv.Item{{Value: codec.AppendBytes(nil, answer)}}}
}

func coldRange() *metadataRange {
	return &metadataRange{Cell: actortest.Cell{Cold: true}, leadership: 1}
}

// hear has a grantor with the same map answer one renewal request. Meanwhile runs before it does.
func hear(task *actor.Task, e *Manager, grantor string, warm bool, meanwhile func()) {
	e.ask(task, &renewer{grantor: grantor}, func(p fleet.RenewRequest) (fleet.Renewal, error) {
		meanwhile()
		return fleet.Renewal{Digest: p.Digest, Warm: warm}, nil
	})
}

// The disks were copied while this span manager owned the record, and no successor has yet claimed the restored one.
func TestASpanManagerThatFindsItsRangeColdConfirmsAndRenewsNothing(t *testing.T) {
	r, m := new(metadataRange), mapInEra(1)
	withManagerOn(t, r, m, func(task *actor.Task, e *Manager) {
		s := m.Spans[0]
		role := eval.Role{Epoch: s.Epoch, Revision: s.Revision}
		if !e.mayConfirm(task, role, s.ID) || e.mayConfirm(task, eval.Role{Epoch: s.Epoch, Revision: s.Revision - 1}, s.ID) {
			t.Error("a warm span manager must confirm the present role, and no other")
		}
		r.Cold = true
		if e.mayConfirm(task, role, s.ID) {
			t.Error("it confirmed a role from old disks")
		}
		r.Cold = false
		if answer, err := e.renew(task, fleet.RenewRequest{Cell: "west"}); !errors.Is(err, actor.ErrDeposed) {
			t.Errorf("it answered a renewal request with %+v and %v", answer, err)
		}
	})
}

func TestWhoseWordConfirmsAColdCell(t *testing.T) {
	west, north := fleet.Cell{Name: "west"}, fleet.Cell{Name: "north"}
	for name, c := range map[string]struct {
		others []fleet.Cell
		warm   map[string]bool // By who answers.
		want   bool
	}{
		"a warm directory":      {[]fleet.Cell{west}, map[string]bool{fleet.DirectoryCell: true}, true},
		"a cold directory":      {[]fleet.Cell{west}, map[string]bool{fleet.DirectoryCell: false}, false},
		"the only other cell":   {[]fleet.Cell{west}, map[string]bool{"west": true}, false},
		"both other cells":      {[]fleet.Cell{west, north}, map[string]bool{"west": true, "north": true}, true},
		"one of two":            {[]fleet.Cell{west, north}, map[string]bool{"west": true}, false},
		"two, and one is cold":  {[]fleet.Cell{west, north}, map[string]bool{"west": true, "north": false}, false},
		"all but a failed one":  {[]fleet.Cell{west, north, {Name: "south", Duty: fleet.Failed}}, map[string]bool{"west": true, "north": true}, false},
		"all but a retired one": {[]fleet.Cell{west, north, {Name: "south", Retired: true}}, map[string]bool{"west": true, "north": true}, true},
		"one and a retired one": {[]fleet.Cell{west, {Name: "south", Retired: true}}, map[string]bool{"west": true, "south": true}, false},
	} {
		m := mapInEra(1)
		m.Cells = append(m.Cells, c.others...)
		withManagerOn(t, coldRange(), m, func(task *actor.Task, e *Manager) {
			for grantor, warm := range c.warm {
				hear(task, e, grantor, warm, func() {})
			}
			if e.isWitnessed() != c.want || e.Warm() {
				t.Errorf("%s: confirmed: %v, and warm before its range: %v", name, e.isWitnessed(), e.Warm())
			}
		})
	}
}

// The range may have been restored again between two leaders.
func TestAWitnessCountsOnlyForTheLeaderThatWasKnownBeforeItWasAsked(t *testing.T) {
	r := coldRange()
	withManagerOn(t, r, mapInEra(1), func(task *actor.Task, e *Manager) {
		elect := func() {
			r.leadership++
			e.checkWarmth(task, eval.Warmth{})
		}
		hear(task, e, fleet.DirectoryCell, true, func() {})
		if elect(); e.isWitnessed() {
			t.Error("an answer from before the election counts")
		}
		if hear(task, e, fleet.DirectoryCell, true, elect); e.isWitnessed() {
			t.Error("an answer to a renewal request from before the election counts")
		}
		if hear(task, e, fleet.DirectoryCell, true, func() {}); !e.isWitnessed() || e.warmth.leadership != r.leadership {
			t.Error("a later answer does not count")
		}
	})
}
