package sickness

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// harmlessRead is the wait for one read that is never held against a node. A node reads less at a time once its reads
// take 50 ms, so its own load does not explain five times that.
const harmlessRead = 250 * time.Millisecond

// judgeReads applies the rule of the windows to the oldest read that was under way. Peers that read nothing count as quick.
//
// A follower hardly reads, so it soon looks well again. The growing probation keeps it from leading for long.
func (d *Detector) judgeReads(now time.Duration) {
	wait := d.window.longestRead
	peersWait, _ := d.peersDelay(StoreWait)
	if wait <= max(harmlessRead, slowFactor*peersWait, slowFactor*d.stalls.value()) {
		d.slowReads = max(0, d.slowReads-1)
		return
	}
	if d.slowReads = min(d.slowReads+slowWeight, bucketSize); d.slowReads == bucketSize {
		d.probation.restart(now, cell.SlowDisk)
	}
}
