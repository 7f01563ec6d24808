package carts

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// A Result is what a run measured and found.
type Result struct {
	Seed      uint64  `json:"seed"`
	Cells     int     `json:"cells"`             // That had callers.
	Seconds   float64 `json:"seconds"`           // Until the last order.
	PerSecond float64 `json:"placed_per_second"` // Within that time.

	All       Group          `json:"all"`
	DeepStock Group          `json:"deep_stock"`
	Held      Group          `json:"held"` // Those whose hold succeeded.
	Failures  map[string]int `json:"failures"`

	// These run from the moment when a cart was due, or had been held.
	Local   Latency `json:"local"`
	Fetched Latency `json:"fetched"`
	Failed  Latency `json:"failed"`

	// LongestStall is the longest that one cell's callers placed no order, in any cell, while they had carts to begin.
	LongestStall float64 `json:"longest_stall_ms"`

	FlashStock   int64   `json:"flash_stock"`
	FlashSold    int64   `json:"flash_sold"`
	FlashSeconds float64 `json:"flash_seconds"` // Until its last order.

	CPUSeconds float64 `json:"server_cpu_seconds"` // The caller of Run may fill it in.

	Start    time.Time `json:"start"`
	Timeline []Second  `json:"timeline,omitempty"`

	Correct  bool     `json:"correct"`
	Findings []string `json:"findings"`
}

// A Group counts some of the carts.
type Group struct {
	Carts  int `json:"carts"`
	Placed int `json:"placed"`
	Local  int `json:"local"` // Placed in the caller's own cell, with no fetch.
}

// A Second sums up the carts that were due in one second of the sale.
type Second struct {
	Group
	Latency Latency `json:"latency"` // Of those that were placed, anywhere.
}

// A Latency is in milliseconds.
type Latency struct {
	P50 float64 `json:"p50_ms"`
	P99 float64 `json:"p99_ms"`
	Max float64 `json:"max_ms"`
}

func millis(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func latencyOf(times []time.Duration) Latency {
	if len(times) == 0 {
		return Latency{}
	}
	slices.Sort(times)
	return Latency{millis(times[len(times)/2]), millis(times[len(times)*99/100]), millis(times[len(times)-1])}
}

func (g *Group) add(placed, local bool) {
	if g.Carts++; placed {
		g.Placed++
	}
	if local {
		g.Local++
	}
}

func (s *sale) measure() *Result {
	r := &Result{Seed: s.Seed, Cells: len(s.Cells), Failures: map[string]int{}, Findings: []string{}, Start: s.began, Timeline: s.timeline()}
	var local, fetched, failed []time.Duration
	var lastOrder time.Duration
	orders := make([][]time.Duration, len(s.Cells))
	lastBegun := make([]time.Duration, len(s.Cells))
	for i := range s.carts {
		c := &s.carts[i]
		lastBegun[c.cell] = max(lastBegun[c.cell], c.began)
		placed, took := c.failure == nil, c.ended-c.placing
		isLocal := s.isLocal(c)
		if r.All.add(placed, isLocal); c.deep {
			r.DeepStock.add(placed, isLocal)
		}
		if c.held {
			r.Held.add(placed, isLocal)
		}
		switch {
		case !placed:
			r.Failures[c.failure.Code]++
			failed = append(failed, took)
			continue
		case isLocal:
			local = append(local, took)
		case c.fetched:
			fetched = append(fetched, took)
		}
		orders[c.cell], lastOrder = append(orders[c.cell], c.ended), max(lastOrder, c.ended)
		if c.lines[0].Item == s.flashItem {
			r.FlashSeconds = max(r.FlashSeconds, c.ended.Seconds())
		}
	}
	r.Local, r.Fetched, r.Failed = latencyOf(local), latencyOf(fetched), latencyOf(failed)
	if r.Seconds = lastOrder.Seconds(); lastOrder > 0 {
		r.PerSecond = float64(r.All.Placed) / r.Seconds
	}
	for cell, times := range orders {
		r.LongestStall = max(r.LongestStall, millis(longestGap(times, min(lastBegun[cell], lastOrder))))
	}
	return r
}

func (s *sale) isLocal(c *cart) bool {
	return c.failure == nil && !c.fetched && strings.HasPrefix(c.id, s.Cells[c.cell].Name+"/")
}

func (s *sale) timeline() (seconds []Second) {
	times := map[int][]time.Duration{}
	for i := range s.carts {
		c := &s.carts[i]
		at := int(c.began / time.Second)
		seconds = append(seconds, make([]Second, max(at+1-len(seconds), 0))...)
		if seconds[at].add(c.failure == nil, s.isLocal(c)); c.failure == nil {
			times[at] = append(times[at], c.ended-c.placing)
		}
	}
	for at := range seconds {
		seconds[at].Latency = latencyOf(times[at])
	}
	return seconds
}

// longestGap returns the longest time with no order, of those that begin before an end. After the last cart has begun, a
// gap shows only how long some slow cart took.
func longestGap(orders []time.Duration, end time.Duration) (longest time.Duration) {
	orders = append(orders, 0)
	slices.Sort(orders)
	orders = append(orders, end)
	for i := 0; orders[i] < end; i++ {
		longest = max(longest, orders[i+1]-orders[i])
	}
	return longest
}

// Percent returns a part's share of the group's carts.
func (g Group) Percent(part int) float64 { return 100 * float64(part) / float64(max(1, g.Carts)) }

func (r *Result) String() string {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "Placed\t%.0f carts a second for %.1f s, with seed %d\n", r.PerSecond, r.Seconds, r.Seed)
	fmt.Fprintf(w, "Cells with callers\t%d\n", r.Cells)
	group := func(name string, g Group) {
		if g.Carts > 0 {
			fmt.Fprintf(w, "%s\t%d: %.2f%% placed, %.2f%% inside their cell\n", name, g.Carts, g.Percent(g.Placed), g.Percent(g.Local))
		}
	}
	group("All carts", r.All)
	group("With deep stock", r.DeepStock)
	group("Held first", r.Held)
	latency := func(name string, l Latency) {
		if l.Max > 0 {
			fmt.Fprintf(w, "%s\tp50 %.1f ms, p99 %.1f ms, at most %.1f ms\n", name, l.P50, l.P99, l.Max)
		}
	}
	latency("Inside their cell", r.Local)
	latency("With a fetch", r.Fetched)
	latency("Not placed", r.Failed)
	for _, code := range slices.Sorted(maps.Keys(r.Failures)) {
		fmt.Fprintf(w, "  %s\t%d\n", code, r.Failures[code])
	}
	fmt.Fprintf(w, "Longest stall\t%.0f ms, for the callers of one cell\n", r.LongestStall)
	if r.FlashStock > 0 {
		fmt.Fprintf(w, "Flash item\t%d of %d units sold in %.2f s, or %.0f a second\n", r.FlashSold, r.FlashStock, r.FlashSeconds, float64(r.FlashSold)/max(r.FlashSeconds, 1e-3))
	}
	if r.CPUSeconds > 0 {
		fmt.Fprintf(w, "Servers' CPU\t%.1f s, or %.0f µs a cart\n", r.CPUSeconds, 1e6*r.CPUSeconds/float64(r.All.Carts))
	}
	for _, finding := range r.Findings {
		fmt.Fprintf(w, "WRONG\t%s\n", finding)
	}
	if r.Correct {
		fmt.Fprintln(w, "Books\tevery answer was right, and every item balances")
	}
	w.Flush()
	return text.String()
}
