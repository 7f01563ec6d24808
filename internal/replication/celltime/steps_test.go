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
		n.stepAll((steps + 1) * 1500 * ms)
	}
	n.expect(1500*ms, 0)
	n.expectDoubt(28500 * ms)
}

func TestASmallStepIsFollowedOnceDriftCouldHaveGainedAsMuch(t *testing.T) {
	n := newNetwork(t, 0, 0, 0)
	n.run(time.Hour)
	n.stepAll(30 * time.Second)
	n.run(270 * time.Second)
	n.expect(0, 0)
	n.expectDoubt(30 * time.Second)
	n.run(20 * time.Second)
	n.expect(30*time.Second, 0)

	n.stepAll(2 * time.Minute)
	n.run(time.Hour)
	n.expect(30*time.Second, 0)
}

func TestASmallStepThatAnotherCellRefutesIsNeverFollowed(t *testing.T) {
	n := startInFleet(t, 0)
	n.judge(n.nodes[0], witness{})
	n.run(time.Second)
	n.stepAll(5 * time.Second)
	for range 600 {
		n.judge(n.nodes[0], witness{steady: true}) // The others are cut off, or are the directory's followers.
		n.run(time.Second)
	}
	n.expect(0, 10*ms)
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
	silent  bool
	took    time.Duration // For its answer to arrive.
}

func (n *network) judge(at *node, witnesses ...witness) {
	round := celltime.Round{Complete: true}
	for _, w := range witnesses {
		if w.silent {
			round.Complete = false
			continue
		}
		round.Answers = append(round.Answers, celltime.Testimony{
			Time: epoch.Add(n.now + w.skew - w.took), Watched: w.steady || w.holding, Steady: w.steady,
			Sent: n.read(at).Mono - w.took, Arrived: n.read(at).Mono,
		})
	}
	at.Judge(round)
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
		"behind a running cell":                {skew: -day, witnesses: []witness{steady}},
		"a little behind a running cell":       {skew: -5 * time.Second, witnesses: []witness{steady}},
		"behind two, beside a silent one":      {skew: -day, witnesses: []witness{{silent: true}, steady, steady}},
		"behind one, beside a silent one":      {skew: -day, witnesses: []witness{{silent: true}, steady}, time: -day, doubt: day},
		"a little behind two that start":       {skew: -5 * time.Second, witnesses: []witness{right, right}, time: -5 * time.Second, doubt: 5 * time.Second},
		"the only other is ahead":              {witnesses: []witness{{skew: day}}},
		"the only other is plainly behind":     {witnesses: []witness{{skew: -day}}},
		"ahead, with one, of another":          {skew: day, witnesses: []witness{{skew: day}, right}, unconfirmed: true, time: day},
		"ahead, with one, beside a silent one": {skew: day, witnesses: []witness{{skew: day}, {silent: true}}, unconfirmed: true, time: day},
		"beside a running and a silent one":    {witnesses: []witness{{silent: true}, steady}},
		"a little ahead of a running cell":     {skew: 5 * time.Second, witnesses: []witness{steady}},
		"the answer is slow":                   {witnesses: []witness{{steady: true, took: 7 * time.Second}}},
		"one of two others is plainly behind":  {witnesses: []witness{{skew: -day}, right}},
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

func witnessedAndSteppedBack(t *testing.T, step time.Duration) *network {
	n := startInFleet(t, 0)
	n.judge(n.nodes[0], witness{})
	n.run(time.Second)
	n.stepAll(-step)
	return n
}

func TestOtherCellsSettleAStepBack(t *testing.T) {
	for name, c := range map[string]struct {
		witnesses []witness
		time      time.Duration
	}{
		"nobody answers":           {},
		"it is false":              {witnesses: []witness{{steady: true}, {holding: true}}},
		"the others then started":  {witnesses: []witness{{}, {}}},
		"this cell had been ahead": {witnesses: []witness{{skew: -day, steady: true}}, time: -day},
		"all have stepped":         {witnesses: []witness{{holding: true}, {holding: true}}, time: -day},
	} {
		t.Run(name, func(t *testing.T) {
			n := witnessedAndSteppedBack(t, day)
			for _, each := range n.nodes {
				n.judge(each, c.witnesses...)
			}
			n.start(n.nodes[1])
			n.run(5 * time.Second)
			n.expect(c.time, 10*ms)
		})
	}
}

func TestSmallStepsBackCountTogether(t *testing.T) {
	n := witnessedAndSteppedBack(t, 0)
	for steps := range time.Duration(20) {
		n.stepAll(-(steps + 1) * 1500 * ms)
	}
	n.expect(-1500*ms, 0)
}

func TestAnOperatorsWordAtOneNodeMovesItsCellBack(t *testing.T) {
	n := witnessedAndSteppedBack(t, day)
	n.nodes[1].Accept()
	n.run(time.Second)
	n.expect(-day, 0)
}
