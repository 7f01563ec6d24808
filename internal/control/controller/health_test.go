package controller

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/control/placement"
	"github.com/cellstone/cellstone/internal/model/cell"
)

func TestOnlyACellThatStartedTogetherIsSteadyAtOnce(t *testing.T) {
	const s = time.Second
	now := time.Unix(1e9, 0)
	for _, test := range []struct {
		ages []time.Duration
		want placement.Health
	}{
		{[]time.Duration{s, s, 2 * s}, placement.Steady},
		{[]time.Duration{s, s, time.Hour}, placement.Recovering},
		{[]time.Duration{s, 8 * s, 8 * s}, placement.Recovering},
		{[]time.Duration{time.Hour, time.Hour, time.Hour}, placement.Recovering}, // Only the controller is new.
	} {
		m := &cell.Map{Version: 9}
		for i, age := range test.ages {
			m.Nodes = append(m.Nodes, cell.Node{ID: cell.NodeID(i + 1), Boot: cell.Boot(now.Add(-age).UnixMicro())})
		}
		h := newHealth(now, m, placement.Policy{RangesPerNode: 2}.WithDefaults())
		if h.review(now, now, m, slog.New(slog.DiscardHandler)); h.of(now, 1) != test.want {
			t.Errorf("among nodes aged %v the first is %v, want %v", test.ages, h.of(now, 1), test.want)
		}
	}
}

func TestANodeThatIsWarmingUpIsNotSteady(t *testing.T) {
	policy, now := placement.Policy{RangesPerNode: 2}.WithDefaults(), time.Unix(1e9, 0)
	m := &cell.Map{Version: 9, Nodes: []cell.Node{{ID: 1, Boot: 1}}}
	h := newHealth(now, m, policy)
	reportFor := func(d time.Duration, statusReport cell.StatusReport) placement.Health {
		for end := now.Add(d); now.Before(end); now = now.Add(policy.ReportInterval) {
			h.observe(now, &Report{Node: 1, Boot: 1, StatusReport: statusReport}, policy.ReportInterval)
		}
		return h.of(now, 1)
	}
	if got := reportFor(3*policy.SteadyAfter, cell.StatusReport{WarmingUp: true}); got != placement.Recovering {
		t.Errorf("a node that is warming up is %v, want %v", got, placement.Recovering)
	}
	if got := reportFor(policy.SteadyAfter, cell.StatusReport{}); got != placement.Steady {
		t.Errorf("a node that has warmed up is %v, want %v", got, placement.Steady)
	}
}

func TestTheNodesOfOneMachineAreOneAccuser(t *testing.T) {
	policy, now := placement.Policy{RangesPerNode: 2}.WithDefaults(), time.Unix(1e9, 0)
	m := &cell.Map{Version: 9, Nodes: []cell.Node{{ID: 1, Name: "a"}, {ID: 2, Name: "b"}, {ID: 3, Name: "b.2", Machine: "b"}, {ID: 4, Name: "c"}}}
	h := newHealth(now, m, policy)
	for _, accuser := range []cell.NodeID{2, 3, 4} {
		h.observe(now, &Report{Node: accuser, StatusReport: cell.StatusReport{Silent: []cell.NodeID{1}}}, policy.ReportInterval)
		if got := h.of(now, 1); (got == placement.Suspect) != (accuser == 4) {
			t.Errorf("once node %d cannot hear it either, a node is %v", accuser, got)
		}
	}
}
