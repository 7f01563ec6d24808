package celltime_test

import (
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/replication/celltime"
)

const firstStep = 45 * time.Second

// cells are a fleet whose nodes ask each other's first nodes for the time.
type cells []*network

// ask runs some rounds among these cells, which are the whole fleet if there are three.
func (f cells) ask() {
	for range 4 {
		for _, n := range f {
			for _, at := range n.nodes {
				round := celltime.Round{Complete: len(f) == 3}
				for _, other := range f {
					if first := other.nodes[0]; other != n {
						answer := first.Testify(first.Now(other.read(first)).Add(n.now - other.now))
						answer.Sent, answer.Arrived = n.read(at).Mono, n.read(at).Mono
						round.Answers = append(round.Answers, answer)
					}
				}
				at.Judge(round)
			}
			n.run(time.Second)
		}
	}
}

func (f cells) expect(skew, doubt time.Duration) {
	f[0].t.Helper()
	for _, n := range f {
		n.expect(skew, 10*ms)
		n.expectDoubt(doubt)
	}
}

// fleetInDoubt has started with its first cell behind. That has been put right, so all have taken its time, and doubt it.
func fleetInDoubt(t *testing.T) cells {
	f := cells{startInFleet(t, -firstStep), startInFleet(t, 0), startInFleet(t, 0)}
	f.ask()
	f[0].stepAll(0)
	f.ask()
	f.expect(-firstStep, firstStep)
	return f
}

func TestADoubtOutlastsClocksThatGoBack(t *testing.T) {
	for _, back := range []time.Duration{firstStep, time.Hour} {
		f := fleetInDoubt(t)
		for _, n := range f[1:] {
			n.stepAll(-back)
			f.expect(-firstStep, firstStep)
			f.ask()
			f.expect(-firstStep, firstStep)
		}
		f[0].nodes[0].Accept()
		f[0].run(time.Second)
		f.ask()
		f.expect(0, 0)
	}
}

func TestADoubtOutlastsACutAndARestart(t *testing.T) {
	f := fleetInDoubt(t)
	f[1].stepAll(-firstStep)
	f[2].stepAll(-firstStep)
	f[1:].ask()
	f.expect(-firstStep, firstStep)
	for _, each := range f[1].nodes {
		f[1].start(each)
		f[1].run(2 * time.Second)
	}
	f.expect(-firstStep, firstStep)
}

func TestADoubtEndsOnceNoClocksShowALaterTime(t *testing.T) {
	f := fleetInDoubt(t)
	for _, n := range f {
		n.stepAll(-firstStep)
	}
	f.ask()
	f.expect(-firstStep, 0)
	for _, n := range f {
		if n.nodes[0].WantsWitnesses() {
			t.Error("a cell goes on asking")
		}
	}
}
