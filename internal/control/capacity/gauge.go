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
	"github.com/cellstone/cellstone/internal/model/stats"
)

// Window is long enough that the burst after a stall does not pass for capacity.
const Window = 2 * time.Second

// A Gauge measures one node. The zero value is ready.
type Gauge struct {
	opened   time.Duration
	commands map[leadership]uint64
	refused  uint64
	failed   uint64
	last     cell.Use
	timed    stats.Histogram
}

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
	use, commands, served := cell.Use{FreeBytes: roughly(freeBytes)}, map[leadership]uint64{}, uint64(0)
	byTable := map[keyspace.TableID]uint64{}
	for _, r := range statusReport.Replicas {
		t := leadership{r.Range.ID, r.Term}
		if commands[t] = r.Commands; r.Commands > g.commands[t] && r.Range.Bounds.Table != cell.GroupTable {
			byTable[r.Range.Bounds.Table] += r.Commands - g.commands[t]
			served += r.Commands - g.commands[t]
		}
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
	*g = Gauge{now, commands, statusReport.Counters.Refused, failed, use, timed}
}

// roughly rounds down, by at most a sixteenth.
func roughly(n uint64) uint64 {
	drop := max(bits.Len64(n)-5, 0)
	return n >> drop << drop
}
