package directory

import (
	"slices"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestADraftThatBreaksARuleIsDroppedAndReported(t *testing.T) {
	w := worldWithOrders(t)
	w.unchecked = true
	leader, before := w.current, w.stored
	var err error
	w.scheduler.Go(func(task *actor.Task) {
		err = leader.change(task, func(d *draft) error {
			s := d.Map.Spans[0]
			d.put(s, "is revised soundly")
			s.Epoch--
			d.put(s, "goes back")
			return nil
		})
	})
	w.run(time.Second)
	if codeOf(err) != codeBrokenRule || w.current != leader || w.stored != before {
		t.Fatalf("the change got %v; the map is the same: %v", err, w.stored == before)
	}
	overview, err := perform[Overview](w, MethodOverview, nil)
	if !slices.ContainsFunc(overview.Problems, func(p adminapi.Problem) bool { return p.Code == codeBrokenRule }) {
		t.Errorf("status has %v, %v", overview.Problems, err)
	}
	w.mustAsk(MethodCreateTable, adminapi.TableSpec{Name: "later", Replicas: 3})
}
