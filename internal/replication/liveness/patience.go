package liveness

import "time"

const (
	// A delay this long, out of the blue, is a pause of this node alone, and says
	// nothing of how busy the machine is.
	pause = time.Second

	// Extra patience falls to about a third in this much time without a delay. A crowded
	// machine has little of that. On any other, a hiccup must not slow the next failover.
	patienceFades = 2 * time.Second
)

// patience is how long a peer may be silent. A node that is itself kept
// waiting for a processor expects as much of its peers, which is what keeps a
// crowded machine from an election storm.
type patience struct {
	base  time.Duration
	worst time.Duration // This node's own recent lateness.
}

func (p *patience) note(elapsed, late time.Duration) {
	p.worst -= time.Duration(float64(p.worst) * min(1, float64(max(0, elapsed-late))/float64(patienceFades)))
	if late < pause || p.crowding() > 0 {
		p.worst = max(p.worst, min(late, pause))
	}
}

// crowding is the part of the lateness that is beyond a whole silence.
func (p *patience) crowding() time.Duration { return max(0, p.worst-p.base) }

// limit allows for a heartbeat's interval, and for delays on both sides.
func (p *patience) limit() time.Duration { return max(p.base, p.base/3+3*p.worst) }
