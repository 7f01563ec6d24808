package main

import (
	"fmt"

	"github.com/cellstone/cellstone/internal/platform/proc"
)

// A pace measures how fast the machine is, compared with the one on which the costs of the jobs were recorded. A virtual
// machine can lose half of its speed to its neighbors in the middle of a run, and the same fleets would then starve.
type pace struct {
	last proc.ProcessorTimes

	// These are the recent seconds of an average processor. Older seconds count for less.
	busy, stolen   float64
	used, reserved float64 // At normal priority, by our jobs or by anything else; and what our jobs were expected to use.
}

// observe takes a new reading. Since the last one, a share of the cores was reserved for work at normal priority.
func (p *pace) observe(now proc.ProcessorTimes, reservedShare float64) {
	busy := (now.Busy() - p.last.Busy()).Seconds()
	passed := busy + (now.Idle - p.last.Idle).Seconds()
	kept := max(1-passed/paceMemory.Seconds(), 0)
	p.busy = kept*p.busy + busy
	p.stolen = kept*p.stolen + (now.Stolen - p.last.Stolen).Seconds()
	p.used = kept*p.used + (now.Normal - p.last.Normal).Seconds()
	p.reserved = kept*p.reserved + reservedShare*passed
	p.last = now
}

// stolenShare is how much of the time that the machine wanted it did not get.
func (p *pace) stolenShare() float64 {
	if p.stolen <= 0 {
		return 0
	}
	return p.stolen / p.busy
}

// speed is the share of their usual reservations that the tests with real clocks can have now. It falls if the host
// withholds time, and if more is used than was reserved, because the cores are slow or have other work.
func (p *pace) speed() float64 {
	speed := 1 - p.stolenShare()
	if p.used > p.reserved {
		speed *= p.reserved / p.used
	}
	return max(speed, leastSpeed)
}

func (p *pace) String() string {
	return fmt.Sprintf("pace %.0f%%, steal time %.0f%%", 100*p.speed(), 100*p.stolenShare())
}
