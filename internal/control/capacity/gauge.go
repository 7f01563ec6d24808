// Package capacity says how much more a cell could take, and whether there would be
// room for the load of a cell or a region that was lost.
//
// Each node has a Gauge, each cell's controller an Estimate, and whoever puts a status
// together calls Forecast. Only the standing order to fail over decides anything from it,
// and none of it is stored.
package capacity

import (
	"math"
	"math/bits"
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/model/stats"
)

// Window is long enough that the burst after a stall does not pass for capacity.
const Window = 2 * time.Second

// A Gauge measures one node. The zero value is ready.
type Gauge struct {
	opened  time.Duration
	counts  map[leadership]count
	refused uint64
	failed  uint64
	last    cell.Use
	timed   stats.Histogram

	work         int // A second, in the last window: commands, and their like for streams.
	loopCapacity int // By that window alone.
}

type count struct{ commands, work uint64 }

type leadership struct {
	id   cell.RangeID
	term uint64
}

// Due reports whether Read has a window to close.
func (g *Gauge) Due(now time.Duration) bool { return now-g.opened >= Window }

// Last returns what Read last did.
func (g *Gauge) Last() cell.Use { return g.last }

// Read closes a window, in which the node was some share busy. An idle node reads
// the same each time, so that it has nothing to report.
func (g *Gauge) Read(now time.Duration, statusReport *cell.StatusReport, timed stats.Histogram, failed uint64, busy float64, freeBytes uint64) {
	use, counts := cell.Use{FreeBytes: roughly(freeBytes)}, map[leadership]count{}
	var served, work uint64
	byTable := map[keyspace.TableID]uint64{}
	for _, r := range statusReport.Replicas {
		t := leadership{r.Range.ID, r.Term}
		was, is := g.counts[t], count{r.Commands, r.Commands + r.Streamed}
		if counts[t] = is; is.commands > was.commands && r.Range.Bounds.Table != cell.GroupTable {
			byTable[r.Range.Bounds.Table] += is.commands - was.commands
			served += is.commands - was.commands
		}
		work += is.work - min(is.work, was.work)
	}
	perSecond := func(n uint64) int { return int(math.Round(float64(n) / (now - g.opened).Seconds())) }
	if served > 0 {
		use.Requests, use.BusyPercent = map[keyspace.TableID]int{}, int(math.Ceil(100*min(busy, 1)))
		for table, n := range byTable {
			use.Requests[table] = perSecond(n)
		}
	}
	use.Refusing = statusReport.Counters.Refused-g.refused > served/100
	use.Latency = timed.Since(g.timed)
	use.AnsweredPerS, use.RefusedPerS = perSecond(use.Latency.Count()), perSecond(statusReport.Counters.Refused-g.refused)
	if failed > g.failed {
		use.FailedPerS = max(perSecond(failed-g.failed), 1)
	}
	*g = Gauge{now, counts, statusReport.Counters.Refused, failed, use, timed, perSecond(work), g.loopCapacity}
}

// busyLoop is the share of its time from which an event loop keeps requests waiting. Below it, a loop spends its spare time
// on smaller batches, so the share says little about what it could do.
const busyLoop = 0.6

// ReadLoop follows Read, with the share of that window in which the event loop was at work. It takes two busy windows to
// give a capacity, since one stall can fill a window.
func (g *Gauge) ReadLoop(busy float64) {
	const negligible = 0.05
	if busy >= negligible && release.IsActive(release.Protocol15) {
		g.last.LoopPercent = int(100 * min(busy, 1))
	}
	before := g.loopCapacity
	if g.loopCapacity = 0; busy >= busyLoop {
		g.loopCapacity = int(float64(g.work) / min(busy, 1))
	}
	if before > 0 && g.loopCapacity > 0 {
		g.last.LoopCapacity = max(before, g.loopCapacity)
	}
}

// roughly rounds down, by at most a sixteenth.
func roughly(n uint64) uint64 {
	drop := max(bits.Len64(n)-5, 0)
	return n >> drop << drop
}
