package sickness

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// BenchmarkLossyLinks gives the figures of journal/621. They are in scripted time, so they are the same on any machine.
func BenchmarkLossyLinks(b *testing.B) {
	const runs = 40
	lossyRig := func(b *testing.B, nodes, seed int, chance float64, lossy func(*connection) bool) *rig {
		r := newRig(b, nodes)
		r.random = rand.New(rand.NewPCG(uint64(seed), 0))
		for _, c := range r.connections {
			if lossy(c) {
				c.stallChance = chance
			}
		}
		return r
	}
	for _, nodes := range []int{3, 9} {
		for _, chance := range []float64{0.003, 0.01, 0.03, 0.1} {
			b.Run(fmt.Sprintf("nodes=%d/stalls=%g", nodes, chance), func(b *testing.B) {
				var noticed []time.Duration
				var sick, samples float64
				for seed := range runs {
					r := lossyRig(b, nodes, seed, chance, func(c *connection) bool { return c.from.id == 1 || c.to.id == 1 })
					began := r.now
					for r.machines[0].wasSick == "" && r.now-began < time.Minute {
						r.run(step)
					}
					noticed = append(noticed, r.now-began)

					r = lossyRig(b, nodes, seed, chance, func(*connection) bool { return true })
					for range 60 {
						r.run(time.Second)
						for _, m := range r.machines {
							samples++
							if m.Sickness(r.now) != "" {
								sick++
							}
						}
					}
				}
				slices.Sort(noticed)
				b.ReportMetric(noticed[runs/2].Seconds(), "s-to-notice-one")
				b.ReportMetric(100*sick/samples, "%-sick-if-all")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

// One link alone does not say which end is to blame. But the node was found sick while it had two.
func TestALossyNodeStaysSickWhenItHasOnlyOnePeerLeft(t *testing.T) {
	r := newRig(t, 3)
	lossy := r.machines[0]
	for _, c := range r.connections {
		if c.from == lossy || c.to == lossy {
			c.stallChance = 0.1
		}
	}
	r.run(5 * time.Second)
	r.machines[2].paused = true
	for range 60 {
		if r.run(time.Second); lossy.Sickness(r.now) == "" || r.machines[1].wasSick != "" {
			t.Fatalf("at %v the lossy node is %q, and its peer has been %q", r.now, lossy.Sickness(r.now), r.machines[1].wasSick)
		}
	}
	for _, c := range r.connections {
		c.stallChance = 0
	}
	if r.run(2 * firstProbation); lossy.Sickness(r.now) != "" {
		t.Error("it is still sick after the loss has ended")
	}
}
