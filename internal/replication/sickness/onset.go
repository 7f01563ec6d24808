package sickness

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// onsetTime is how long a peer may need to learn that its own links lose packets. A heartbeat and its echo may each wait
// 200 ms for TCP's timer, and the rest is for the gaps between heartbeats, of which not every one is lost.
const onsetTime = 480 * time.Millisecond

// An onset is the beginning of a spell of slow round trips.
//
// The loss that makes round trips slow also holds up the peers' measurements and reports. When it begins on all links
// at once, the peers therefore look healthy for a while. So a full bucket is a verdict only once most peers have been
// heard from after onsetTime, and still report fast links. See journal/bugs/852-packet-loss-that-begins-everywhere.md.
type onset struct {
	began        time.Duration // When the first slow round trip of the spell began.
	awaitsReport bool          // The bucket has filled.
}

// judgeOnset gives the verdict on a full bucket, if the peers' reports are late enough.
func (d *Detector) judgeOnset(now time.Duration) {
	if !d.onset.awaitsReport || !d.mostPeersHeardSince(d.onset.began+onsetTime) {
		return
	}
	d.onset.awaitsReport = false
	peersDelay, hasPeers := d.peersDelay(Network)
	if hasPeers && d.networkDelay > max(slowFactor*peersDelay, harmless[Network]) {
		d.probation.restart(now, cell.SlowNetwork)
	}
}

func (d *Detector) mostPeersHeardSince(since time.Duration) bool {
	heard := 0
	for _, p := range d.peers {
		if p.heardAt >= since {
			heard++
		}
	}
	return heard > len(d.peers)/2
}
