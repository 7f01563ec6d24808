package capacity

import (
	"time"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/stats"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

const (
	// leastBusy keeps a trickle from being scaled up without limit.
	leastBusy = 0.05

	// memory is how long evidence counts, at least. It covers a daily peak.
	memory = 25 * time.Hour

	// near is how close to its capacity a cell must be refusing, for that to be the
	// reason. Below it, the cause is one hot range, or a passing fault.
	near = 0.7
)

// An Estimate is what is known of a cell's capacity. The zero value knows nothing.
//
// It scales the load by how busy the busiest node is, and remembers the best. That
// errs low, and far: a node with time to spare spends it on small batches, so it looks
// busy long before it is full. It is right only once the cell has been near its limit.
type Estimate struct {
	best     [2]evidence // In this span of memory, and the last.
	forgetAt time.Time
}

type evidence struct {
	capacity float64
	nodes    int
	reached  bool
}

// among allows for nodes that have since been lost, and gives no credit for new ones.
func (e evidence) among(nodes int) evidence {
	if nodes < e.nodes {
		e.capacity *= float64(nodes) / float64(e.nodes)
	}
	return evidence{e.capacity, nodes, e.reached && nodes <= e.nodes}
}

// Note takes the latest from each live storage node.
func (e *Estimate) Note(now time.Time, uses []cell.Use) {
	if !now.Before(e.forgetAt) {
		e.best, e.forgetAt = [2]evidence{1: e.best[0]}, now.Add(memory)
	}
	load, best := sum(uses), &e.best[0]
	seen := float64(load.RequestsPerS)
	if !load.Refusing {
		seen /= max(load.Busy, leastBusy)
	}
	known := best.among(len(uses))
	switch {
	case seen > known.capacity:
		*best = evidence{seen, len(uses), load.Refusing || known.reached && near*seen < known.capacity}
	case load.Refusing && seen >= near*known.capacity:
		*best = evidence{known.capacity, len(uses), true}
	}
}

// Load describes the cell.
func (e *Estimate) Load(uses []cell.Use) *adminapi.Load {
	load, best := sum(uses), e.best[0].among(len(uses))
	if earlier := e.best[1].among(len(uses)); earlier.capacity > best.capacity {
		best = earlier
	}
	load.CapacityPerS, load.Reached = max(int(best.capacity), load.RequestsPerS), best.reached
	return &load
}

func sum(uses []cell.Use) adminapi.Load {
	load := adminapi.Load{Copies: map[uint32]int{}}
	var latency stats.Histogram
	for _, use := range uses {
		for table, rate := range use.Requests {
			load.Copies[uint32(table)] += rate
			load.RequestsPerS += rate
		}
		load.Busy, load.Refusing = max(load.Busy, float64(use.BusyPercent)/100), load.Refusing || use.Refusing
		load.FreeBytes += use.FreeBytes
		load.AnsweredPerS, load.RefusedPerS = load.AnsweredPerS+use.AnsweredPerS, load.RefusedPerS+use.RefusedPerS
		latency = latency.Plus(use.Latency)
	}
	load.P50Ms, load.P99Ms = millis(latency.Quantile(0.5)), millis(latency.Quantile(0.99))
	return load
}

func millis(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
