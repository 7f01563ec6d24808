package main

import (
	"fmt"
	"math"
	"testing"
	"time"
)

// A coreUse says how many of 32 cores are used in each way.
type coreUse struct{ normal, nice, stolen, idle time.Duration }

// play shows a pace the same second of a machine with 32 cores, many times.
func (p *pace) play(seconds int, second coreUse, reservedCores float64) {
	for range seconds {
		const oneCore = time.Second / 32
		now := p.last
		now.Normal += second.normal * oneCore
		now.Nice += second.nice * oneCore
		now.Stolen += second.stolen * oneCore
		now.Idle += second.idle * oneCore
		p.observe(now, reservedCores/32)
	}
}

func TestThePaceFollowsWhatTheMachineGives(t *testing.T) {
	quiet := coreUse{normal: 16, nice: 16}
	for name, c := range map[string]struct {
		second coreUse
		want   float64
	}{
		"as recorded":            {quiet, 1},
		"faster than recorded":   {coreUse{normal: 8, idle: 24}, 1},
		"a quarter is stolen":    {coreUse{normal: 16, nice: 8, stolen: 8}, 0.75},
		"slow or shared cores":   {coreUse{normal: 20, nice: 12}, 0.8},
		"both":                   {coreUse{normal: 20, nice: 8, stolen: 4}, 0.7},
		"nearly all is withheld": {coreUse{normal: 2, stolen: 30}, leastSpeed},
	} {
		var p pace
		p.play(600, quiet, 16)
		if p.play(120, c.second, 16); math.Abs(p.speed()-c.want) > 0.02 {
			t.Errorf("%s: the speed is %.2f, and not %.2f", name, p.speed(), c.want)
		}
		if p.play(120, quiet, 16); p.speed() < 0.98 {
			t.Errorf("%s: the speed stays at %.2f afterward", name, p.speed())
		}
	}
}

func TestASlowMachineStartsFewerFleets(t *testing.T) {
	started := func(second coreUse) (count int) {
		costs := map[string]cost{}
		for i := range 20 {
			costs[fmt.Sprint("Test", i)] = cost{100, 200, 1}
		}
		q, _ := jobsOf(&suite{pkg: &pkg{Dir: "x"}}, budgetFor(32, 100<<10), costs)
		var p pace
		p.play(60, second, 16)
		q.budget = q.budget.atSpeed(p.speed())
		for q.start(0) != nil {
			count++
		}
		return count
	}
	if quiet, slow := started(coreUse{normal: 16, nice: 16}), started(coreUse{normal: 16, nice: 8, stolen: 8}); slow != quiet*3/4 || slow == 0 {
		t.Errorf("%d jobs start on a quiet machine, and %d if a quarter of its time is stolen", quiet, slow)
	}
}
