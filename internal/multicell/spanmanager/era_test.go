package spanmanager

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cellstone/cellstone/internal/model/fleet"
	"github.com/cellstone/cellstone/internal/platform/actor"
	"github.com/cellstone/cellstone/internal/platform/actor/actortest"
)

// withManager runs a test beside the span manager of the cell "home", which has stored a map and does nothing by itself.
func withManager(t *testing.T, m *fleet.Map, test func(*actor.Task, *Envoy)) {
	w := actortest.New()
	defer w.Close()
	w.Cells["home"] = new(actortest.Cell)
	w.Do(func(task *actor.Task) {
		e, err := Open(task, Config{
			Name: "home", CellID: "id", Rand: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
			Stored: func(uint64, *fleet.Map) {},
		})
		if err == nil {
			err = e.learn(task, m, fleet.DirectoryCell)
		}
		if err != nil {
			t.Error(err)
			return
		}
		test(task, e)
	})
}

func mapInEra(era fleet.Era) *fleet.Map {
	return &fleet.Map{Era: era, Cells: []fleet.Cell{{Name: "home", CellID: "id"}}, Spans: []fleet.Span{followed("west")}}
}

// renewFrom has a directory with some map answer one request, and returns the leases that a node then gets.
func renewFrom(task *actor.Task, e *Envoy, m *fleet.Map, req fleet.BriefRequest) fleet.Leases {
	e.ask(task, &petitioner{grantor: fleet.DirectoryCell}, func(fleet.Petition) (fleet.Renewal, error) {
		return fleet.Renewal{Map: m, Digest: m.Digest(), Grants: m.Grants("home", func(fleet.Span) bool { return true })}, nil
	})
	brief, _ := e.brief(task, req)
	return brief.Leases
}

func TestACellTakesNoLeaseFromADirectoryOfAnEarlierEra(t *testing.T) {
	withManager(t, mapInEra(2), func(task *actor.Task, e *Envoy) {
		if leases := renewFrom(task, e, mapInEra(1), fleet.BriefRequest{}); len(leases) != 0 {
			t.Errorf("a directory that has been replaced gave the cell %+v", leases)
		}
		if leases := renewFrom(task, e, mapInEra(2), fleet.BriefRequest{}); len(leases) != 1 {
			t.Errorf("the present directory gave the cell %+v", leases)
		}
	})
}

func TestASpanManagerWhoseClocksHaveStoodStillPassesOnNoOldLease(t *testing.T) {
	withManager(t, mapInEra(1), func(task *actor.Task, e *Envoy) {
		later := fleet.BriefRequest{CellTime: task.Wall().Add(fleet.LeaseWait)}
		if leases := renewFrom(task, e, mapInEra(1), later); len(leases) != 0 {
			t.Errorf("a node whose time is a whole lease later was given %+v", leases)
		}
	})
}

func TestACellHoldsNoCopyOfItsNamesake(t *testing.T) {
	m := mapInEra(1)
	m.Spans[0].Holders = map[string]string{"home": "another"}
	withManager(t, m, func(_ *actor.Task, e *Envoy) {
		if len(e.spans) != 0 {
			t.Errorf("the cell has taken up %+v", e.spans)
		}
	})
}
