package celltime_test

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/replication/celltime"
)

// stepAll makes every wall clock wrong by skew, and lets the nodes see that.
func (n *network) stepAll(skew time.Duration) {
	for _, each := range n.nodes {
		each.skew = skew
	}
	n.run(time.Second)
}

func (n *network) expectDoubt(want time.Duration) {
	n.t.Helper()
	for _, each := range n.nodes {
		if got := each.Doubt(); (got-want).Abs() > celltime.Tolerance || each.IsInDoubt() != (want > 0) {
			n.t.Fatalf("node %d has a doubt of %v, not %v", each.id, got, want)
		}
	}
}

func steppedAhead(t *testing.T) *network {
	n := newNetwork(t, 0, 0, 0)
	n.run(10 * time.Second)
	n.stepAll(day)
	return n
}

func TestALargeStepForwardIsHeldOffUntilTheClocksArePutRight(t *testing.T) {
	n := steppedAhead(t)
	for _, each := range n.nodes {
		if missed := each.Missed(); (missed - day).Abs() > celltime.Tolerance {
			t.Errorf("lags on node %d allow for a freeze of %v", each.id, missed)
		}
	}
	for _, each := range n.nodes {
		n.start(each)
		n.run(time.Minute)
	}
	n.expect(0, 10*ms)
	n.expectDoubt(day)
	n.stepAll(0)
	n.expect(0, 10*ms)
	n.expectDoubt(0)
}

func TestANodeThatRestartsWhileItIsStarvedTakesNoStepThatItsPeersHoldOff(t *testing.T) {
	n := steppedAhead(t)
	n.delay = 100 * ms
	n.start(n.nodes[0])
	n.run(10 * time.Second)
	n.expect(0, 2*n.delay)
}

func TestSmallStepsForwardCountTogether(t *testing.T) {
	n := newNetwork(t, 0, 0, 0)
	n.run(10 * time.Second)
	for steps := range time.Duration(20) {
		n.stepAll((steps + 1) * 50 * time.Second)
	}
	n.expect(50*time.Second, 0)
	n.expectDoubt(950 * time.Second)

	n.stepAll(100 * time.Second)
	n.run(10 * time.Minute)
	n.expect(100*time.Second, 0) // Drift can explain that much by now.
}

func TestAnOperatorsWordAtOneNodeMovesItsCell(t *testing.T) {
	n := steppedAhead(t)
	if !n.nodes[1].Accept() {
		t.Fatal("the node did not take the operator's word")
	}
	n.run(time.Second)
	n.expect(day, 0)
	n.expectDoubt(0)
	if newNetwork(t, 0).nodes[0].Accept() {
		t.Error("a node with no peers took the operator's word")
	}
}

func TestNodesThatWereFrozenFollowAPeerThatWasNot(t *testing.T) {
	n := newNetwork(t, 0, 0, 0)
	n.run(10 * time.Second)
	n.now += day
	n.nodes[0].started += day
	n.nodes[1].started += day
	n.run(2 * time.Second)
	n.expect(0, 10*ms)
	n.expectDoubt(0)
}

func TestAReturnToATimeThatTheCellHasHadIsFollowed(t *testing.T) {
	n := newNetwork(t, 0, 0, 0)
	n.run(10 * time.Second)
	n.stepAll(-day)
	n.expect(-day, 0)
	n.stepAll(0)
	n.expect(0, 0)

	n.stepAll(-day)
	for _, each := range n.nodes {
		n.start(each)
		each.NoteStored(epoch.Add(n.now), n.read(each))
	}
	n.run(time.Second)
	n.stepAll(0)
	n.expect(0, 0)
}

// startInFleet starts a cell whose ranges stored their times an hour ago.
func startInFleet(t *testing.T, skew time.Duration) *network {
	n := newNetwork(t, skew, skew, skew)
	n.inFleet = true
	for _, each := range n.nodes {
		n.start(each)
		each.NoteStored(epoch.Add(-time.Hour), n.read(each))
	}
	n.run(time.Second)
	return n
}

type witness struct {
	skew    time.Duration
	steady  bool
	holding bool // Its time was witnessed, and its clocks have stepped since.
}

func (n *network) judge(at *node, witnesses ...witness) {
	var testimonies []celltime.Testimony
	for _, w := range witnesses {
		testimonies = append(testimonies, celltime.Testimony{
			Time: epoch.Add(n.now + w.skew), Witnessed: w.steady || w.holding, Steady: w.steady, Arrived: n.read(at).Mono,
		})
	}
	at.Judge(testimonies)
}

func TestOtherCellsSettleTheTimeOfACellThatStarts(t *testing.T) {
	right, steady := witness{}, witness{steady: true}
	for name, c := range map[string]struct {
		skew        time.Duration
		witnesses   []witness
		unconfirmed bool
		time, doubt time.Duration
	}{
		"nobody answers":                       {unconfirmed: true},
		"the whole fleet starts":               {witnesses: []witness{right}},
		"ahead of a running cell":              {skew: day, witnesses: []witness{steady}},
		"ahead of two that start":              {skew: day, witnesses: []witness{right, right}},
		"ahead, and so is another":             {skew: day, witnesses: []witness{{skew: day}, steady}},
		"ahead, with one, of one in doubt":     {skew: day, witnesses: []witness{{skew: day}, {holding: true}}, doubt: day},
		"ahead of the only other":              {skew: day, witnesses: []witness{right}, unconfirmed: true, time: day},
		"behind a running cell":                {skew: -day, witnesses: []witness{steady}, time: -day, doubt: day},
		"the only other is ahead":              {witnesses: []witness{{skew: day}}},
		"the only other is plainly behind":     {witnesses: []witness{{skew: -day}}},
		"one of two others is a little behind": {witnesses: []witness{{skew: -5 * time.Minute}, right}},
	} {
		t.Run(name, func(t *testing.T) {
			n := startInFleet(t, c.skew)
			n.judge(n.nodes[0], c.witnesses...)
			n.run(5 * time.Second)
			n.expect(c.time, 10*ms)
			for _, each := range n.nodes {
				if each.IsUnconfirmed() != c.unconfirmed {
					t.Errorf("whether the time of node %d is unconfirmed is %v", each.id, each.IsUnconfirmed())
				}
				n.judge(each, c.witnesses...)
			}
			if c.skew <= 0 || c.witnesses[len(c.witnesses)-1] != right {
				n.expectDoubt(c.doubt)
			}
			n.stepAll(0)
			for _, each := range n.nodes {
				n.judge(each, steady)
			}
			n.expect(0, 10*ms)
			n.expectDoubt(0)
			for _, each := range n.nodes {
				if each.WantsWitnesses() {
					t.Errorf("node %d goes on asking", each.id)
				}
			}
		})
	}
}

func TestOtherCellsSettleAStep(t *testing.T) {
	for name, c := range map[string]struct {
		witnesses   []witness
		time, doubt time.Duration
	}{
		"nobody answers":          {doubt: day},
		"all have stepped":        {witnesses: []witness{{holding: true}, {holding: true}}, doubt: day},
		"the others then started": {witnesses: []witness{{skew: day}, {skew: day}}, doubt: day},
		"it is false":             {witnesses: []witness{{steady: true}, {skew: day}}},
		"this cell was frozen":    {witnesses: []witness{{skew: day, steady: true}}, time: day},
	} {
		t.Run(name, func(t *testing.T) {
			n := startInFleet(t, 0)
			n.judge(n.nodes[0], witness{})
			n.run(time.Second)
			n.stepAll(day)
			for _, each := range n.nodes {
				if each.Testify(0).Steady {
					t.Errorf("node %d would vouch for its time", each.id)
				}
				n.judge(each, c.witnesses...)
			}
			n.run(time.Second)
			n.expect(c.time, 10*ms)
			n.expectDoubt(c.doubt)
		})
	}
}
