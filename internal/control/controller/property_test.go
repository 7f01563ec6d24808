package controller_test

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/cellstone/cellstone/internal/control/controller"
	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// Short timers make for more deaths and fewer steps.
var hasty = placement.Policy{RangesPerNode: 2, SplitSize: 1 << 30, DeadAfter: 12 * time.Second, SteadyAfter: 4 * time.Second}

func drawWorld(t *rapid.T, policy placement.Policy) (w *world, domain *rapid.Generator[string]) {
	w = newWorld(t.Fatalf, policy)
	domains := []string{"a", "b", "c", "d", "e", "f"}[:rapid.IntRange(3, 6).Draw(t, "domains")]
	domain = rapid.SampledFrom(domains)
	w.processes = rapid.SampledFrom([]int{1, 1, 2, 3}).Draw(t, "processes")
	for _, d := range slices.Concat(domains[:3], rapid.SliceOfN(domain, 0, 9).Draw(t, "nodes")) {
		w.must(w.join(d, cell.PoolCheckout))
	}
	w.mustSettle()
	if rapid.Bool().Draw(t, "five replicas") {
		w.request(func(c *controller.Core) (*cell.Delta, error) {
			return c.CreateTable(w.now, adminapi.TableSpec{Name: "five", Replicas: 5})
		})
	}
	return w, domain
}

func (w *world) mustSettle() {
	if !w.settle(20 * time.Minute) {
		log := w.log.String()
		w.fatalf("the cell did not settle: %+v\n%s", w.status(), log[max(0, len(log)-1000):])
	}
}

// Whatever happens, the world's invariants hold at every step. Once it stops
// happening, the cell settles, its map is true, and then nothing moves.
func TestAnyHistoryConverges(t *testing.T) { checkConvergence(t, hasty) }

func TestAnyHistoryConvergesWhenRangesFollowTheLoad(t *testing.T) {
	policy := hasty
	policy.RangesPerNode = 0
	checkConvergence(t, policy)
}

func checkConvergence(t *testing.T, policy placement.Policy) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w, domain := drawWorld(t, policy)
		for range rapid.IntRange(1, 25).Draw(t, "events") {
			w.misfortune(t, domain)
			if policy.RangesPerNode == 0 {
				loaded := w.model.Ranges[rapid.IntRange(1, len(w.model.Ranges)-1).Draw(t, "loaded range")]
				loaded.Load = rapid.SampledFrom([]int{0, 0, 10_000, 40_000, 60_000, 300_000}).Draw(t, "load")
			}
			w.run(time.Duration(rapid.IntRange(0, 150).Draw(t, "ticks")) * tick)
		}
		w.heal()
		if policy.RangesPerNode == 0 {
			w.run(2 * time.Minute) // A status cannot foresee a load that has yet to be measured.
		}
		w.mustSettle()
		w.checkMapIsTrue()
		w.log.Reset()
		if w.run(30 * time.Second); w.log.Len() > 0 || !w.status().Settled {
			t.Fatalf("a settled cell stirred:\n%s", w.log.String())
		}
	})
}

func (w *world) misfortune(t *rapid.T, domain *rapid.Generator[string]) {
	n := w.nodes[rapid.IntRange(0, len(w.nodes)-1).Draw(t, "node")]
	state := w.model.Node(n.ID)
	ask := func(decide func(*controller.Core) (*cell.Delta, error)) { t.Log(w.request(decide)) }
	switch rapid.SampledFrom([]string{"kill", "kill", "restart", "restart", "depose", "cut", "hang", "fill", "join", "grow", "drain", "remove", "maintain"}).Draw(t, "event") {
	case "kill":
		state.Up = false
	case "restart":
		w.restart(n)
	case "depose":
		w.model.Range(cell.GroupRange).Term++
	case "cut":
		n.cut = !n.cut
	case "hang":
		state.Stuck = !state.Stuck
	case "fill":
		state.DiskFull = !state.DiskFull
	case "join":
		t.Log(w.join(domain.Draw(t, "domain"), rapid.SampledFrom([]string{cell.PoolCheckout, cell.PoolBatch}).Draw(t, "pool")))
	case "grow":
		w.model.Ranges[rapid.IntRange(1, len(w.model.Ranges)-1).Draw(t, "range")].Bytes = 3 << 30
	case "drain":
		ask(func(c *controller.Core) (*cell.Delta, error) { return c.Drain(adminapi.DrainRequest{Node: n.Name}) })
	case "remove":
		ask(func(c *controller.Core) (*cell.Delta, error) {
			return c.Remove(w.now, adminapi.RemoveRequest{Node: n.Name})
		})
	case "maintain":
		ask(func(c *controller.Core) (*cell.Delta, error) {
			return c.Maintain(w.now, adminapi.MaintenanceRequest{Domain: n.Domain, For: 20 * time.Second})
		})
	}
}

func (w *world) heal() {
	for _, n := range w.nodes {
		w.restart(n)
		n.cut, w.model.Node(n.ID).DiskFull = false, false
	}
	w.run(20 * time.Second) // Any maintenance ends.
	for _, n := range w.core.Map().Nodes {
		w.must(w.request(func(c *controller.Core) (*cell.Delta, error) {
			return c.Drain(adminapi.DrainRequest{Node: n.Name, Cancel: true})
		}))
	}
}

func (w *world) checkMapIsTrue() {
	w.run(3 * time.Second)
	m := w.core.Map()
	if len(m.Ranges) != len(w.model.Ranges) {
		w.fatalf("the map has %d ranges of %d", len(m.Ranges), len(w.model.Ranges))
	}
	for _, p := range m.Ranges {
		if truth := w.model.Range(p.ID); !reflect.DeepEqual(p.Range, truth.Range) || p.Leader != truth.Leader || !p.Started {
			w.fatalf("the map has %+v for %+v", p, truth)
		}
	}
	stored, err := controller.Load(context.Background(), w.exec)
	w.must(err)
	copies := []*cell.Map{stored}
	for _, n := range m.Nodes {
		copies = append(copies, w.node(n.ID).m)
	}
	for _, c := range copies {
		if fmt.Sprint(c) != fmt.Sprint(m) {
			w.fatalf("a copy of the map is\n%+v\nand the controller's is\n%+v", c, m)
		}
	}
}

func TestPausesMoveNothing(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w, _ := drawWorld(t, placement.Policy{RangesPerNode: 2, SplitSize: 1 << 30})
		w.mustSettle()
		copies := w.model.Copies
		for range rapid.IntRange(1, 12).Draw(t, "pauses") {
			var paused []*node
			for _, i := range rapid.SliceOfN(rapid.IntRange(0, len(w.nodes)-1), 1, 3).Draw(t, "nodes") {
				paused = append(paused, w.nodes[i])
			}
			w.pause(paused, 4*time.Second)
			w.run(time.Duration(rapid.IntRange(5, 150).Draw(t, "ticks")) * tick)
		}
		if w.mustSettle(); w.model.Copies != copies {
			t.Fatalf("pauses copied %d replicas:\n%s", w.model.Copies-copies, w.log.String())
		}
	})
}

func TestRepairKeepsToItsBudget(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		policy := hasty
		policy.MovesPerCell = rapid.IntRange(1, 4).Draw(t, "budget")
		w, _ := drawWorld(t, policy)
		w.mustSettle()
		victim := w.nodes[rapid.IntRange(0, len(w.nodes)-1).Draw(t, "victim")]
		w.model.Node(victim.ID).Up = false
		for range 900 {
			if w.run(tick); w.copying() > policy.MovesPerCell {
				t.Fatalf("%d replicas are being copied:\n%s", w.copying(), w.log.String())
			}
		}
		w.run(2 * time.Minute)
		status := w.status()
		short := slices.ContainsFunc(status.Problems, func(p adminapi.Problem) bool { return p.Code == string(placement.NoSpareDomain) })
		if !status.Settled && !short {
			t.Fatalf("the cell is neither repaired nor short of a domain: %+v", status)
		}
	})
}
