package placement_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
)

// A machines is a copyset whose loops take some percent of their time for each 1,000 commands a second.
type machines struct {
	placement.View
	costs     [3]float64
	handovers int
}

// busy has a fixed cost for leading at all, and another share for following than the planner assumes.
func (m *machines) busy(id cell.NodeID) float64 {
	led, held := 0, 0
	for _, r := range m.Ranges {
		if held += r.Load; r.Leader == id && r.Streamed {
			led += r.Load / 4
		} else if r.Leader == id {
			led += r.Load
		}
	}
	return m.costs[id-1] * float64(min(led, 8000)+led+held/5) / 1000
}

// run makes a plan each second. Every measurement is up to a fifth off.
func (m *machines) run(planner *placement.Planner, random *rand.Rand, from, to int) {
	noise := func() float64 { return 0.8 + 0.4*random.Float64() }
	for second := from; second < to; second++ {
		for i := range m.Ranges {
			r := &m.Ranges[i]
			r.Age += time.Second
			if r.HasRecentLoad, r.RecentLoad = r.Age >= 2*time.Second, 0; r.HasRecentLoad {
				r.RecentLoad = int(float64(r.Load) * (1 + noise()) / 2)
			}
		}
		for i := range m.Nodes {
			m.Nodes[i].LoopPercent = int(min(m.busy(m.Nodes[i].ID)*noise(), 92))
		}
		for _, order := range planner.Plan(time.Time{}.Add(time.Duration(second)*time.Second), m.View).Orders {
			r := &m.Ranges[order.Range-2]
			r.Leader, r.Age = order.Lead, 0
			m.handovers++
		}
	}
}

func TestLeadersLeaveASlowMachineAndStayAway(t *testing.T) {
	for seed := range uint64(100) {
		m := machines{View: ledByOne(30_000, 25_000, 25_000, 20_000, 20_000), costs: [3]float64{1.3, 0.5, 0.55}}
		for i, leader := range []cell.NodeID{1, 2, 3, 2, 3} {
			m.Ranges[i].Leader = leader
		}
		planner, random := newPlanner(), rand.New(rand.NewPCG(seed, 0))
		m.run(planner, random, 0, 20)
		if most := max(m.busy(1), m.busy(2), m.busy(3)); most > 70 {
			t.Fatalf("with seed %d, a loop is still %.0f%% busy", seed, most)
		}
		if m.run(planner, random, 20, 600); m.handovers > 3 {
			t.Fatalf("with seed %d, there were %d hand-overs", seed, m.handovers)
		}
	}
}

func TestLeadersStayOnEqualMachinesThatAreAllBusy(t *testing.T) {
	for seed := range uint64(100) {
		m := machines{View: ledByOne(30_000, 25_000, 25_000, 20_000, 20_000), costs: [3]float64{1, 1, 1}}
		for i, leader := range []cell.NodeID{1, 2, 3, 2, 3} {
			m.Ranges[i].Leader = leader
		}
		if m.run(newPlanner(), rand.New(rand.NewPCG(seed, 0)), 0, 600); m.handovers > 2 {
			t.Fatalf("with seed %d, there were %d hand-overs", seed, m.handovers)
		}
	}
}

func TestAHotTagLeavesOnlyAFullLoopForAMuchFasterOne(t *testing.T) {
	for _, c := range []struct {
		costs [3]float64
		moves bool
	}{{[3]float64{0.6, 0.6, 0.6}, false}, {[3]float64{0.35, 0.15, 0.15}, false}, {[3]float64{0.65, 0.25, 0.6}, true}} {
		m := machines{View: ledByOne(120_000), costs: c.costs}
		m.Ranges[0].LoadMiddle = 0
		if m.run(newPlanner(), rand.New(rand.NewPCG(1, 0)), 0, 300); (m.handovers > 0) != c.moves || m.handovers > 1 {
			t.Errorf("with %+v, there were %d hand-overs", c, m.handovers)
		}
	}
}

func TestFewLeadersAndFewerStandbysMoveWhileMachinesSpeedsWander(t *testing.T) {
	const seeds = 100
	handovers, ofStandbys := 0, 0
	for seed := range uint64(seeds) {
		planner, random := newPlanner(), rand.New(rand.NewPCG(seed, 0))
		m := machines{View: ledByOne(27_000, 27_000, 26_000, 40_000)}
		for i, leader := range []cell.NodeID{1, 2, 2, 3} {
			m.Ranges[i].Leader = leader
		}
		standby := &m.Ranges[3]
		standby.Streamed = true
		var usual [3]float64
		for i := range usual {
			usual[i] = 0.55 + 0.6*random.Float64()
		}
		for second := range 180 {
			for i := 0; second%15 == 0 && i < len(usual); i++ {
				m.costs[i] = usual[i] * (0.85 + 0.3*random.Float64())
			}
			leader := standby.Leader
			if m.run(planner, random, second, second+1); standby.Leader != leader {
				ofStandbys++
			}
		}
		handovers += m.handovers
	}
	if handovers > seeds || ofStandbys > seeds/10 {
		t.Errorf("%d runs had %d hand-overs, and %d were of standbys", seeds, handovers, ofStandbys)
	}
}
