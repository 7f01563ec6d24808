package checkout

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// A Report is the summary of a run. Scripts rely on its JSON names. After a
// search, the measurements are those of the highest rate that was held, or
// if none was, of the last one tried.
type Report struct {
	WritesPerS     float64 `json:"writes_per_s"` // Applied for the first time.
	P50Ms          float64 `json:"p50_ms"`       // Of those writes, from when each was due.
	P99Ms          float64 `json:"p99_ms"`
	P999Ms         float64 `json:"p999_ms"`
	LongestStallMs float64 `json:"longest_stall_ms"`
	WritesPerCoreS float64 `json:"writes_per_core_s"` // Zero if no server reported its CPU.
	Correct        bool    `json:"correct"`           // There are no Findings.

	// Held is set if, for the whole duration, no request failed, p99 met its
	// limit and the backlog did not grow. Otherwise NotHeld says why not.
	Held    bool   `json:"held"`
	NotHeld string `json:"not_held,omitempty"`

	// CallerErrors counts the requests whose first attempt ended in an error, and
	// ErrorLatency says how long their callers waited for it. FinalFailures counts the
	// requests that no retry saved, and the carts that were dropped.
	CallerErrors  int64            `json:"caller_errors"`
	ErrorsByKind  map[string]int64 `json:"caller_errors_by_kind"` // With keys such as "refused/overloaded".
	RefusedBy     map[string]int64 `json:"refused_by"`            // Those of them that were refusals, by Answer.By.
	ErrorLatency  Spread           `json:"error_latency,omitzero"`
	FinalFailures int64            `json:"final_failures"`

	Mode          Mode    `json:"mode"`
	IDs           IDs     `json:"ids"`
	OfferedPerS   float64 `json:"offered_per_s"` // Zero in a closed loop.
	Clients       int     `json:"clients,omitempty"`
	ReadsPerS     float64 `json:"reads_per_s"`
	TakesPerS     float64 `json:"takes_per_s"` // Decrements, whether applied or sold out.
	MaxMs         float64 `json:"max_ms"`
	ReadP50Ms     float64 `json:"read_p50_ms"`
	ReadP99Ms     float64 `json:"read_p99_ms"`
	CheckoutP99Ms float64 `json:"checkout_p99_ms"`
	LateP99Ms     float64 `json:"late_p99_ms"` // If this nears P99Ms, the generator was the limit.
	ServerCores   float64 `json:"server_cores"`
	LoadCores     float64 `json:"load_cores"` // What the generator and its clients used.

	// These are the shares of processor time that a virtual machine's host withheld: from the server that lost most, and
	// from the generator.
	ServerStolen float64 `json:"server_stolen"`
	LoadStolen   float64 `json:"load_stolen"`

	// These are left out if nothing was measured, as in a cell that stands alone.
	Lag       Spread `json:"lag,omitzero"`        // As acknowledgments stated it.
	RemoteLag Spread `json:"remote_lag,omitzero"` // As remote reads did.
	Waited    Spread `json:"waited,omitzero"`     // The latency of orders that waited for the standby.

	Run       string    `json:"run"`
	Seed      uint64    `json:"seed"`
	Copy      int       `json:"copy"` // Zero once merged.
	Copies    int       `json:"copies"`
	Start     time.Time `json:"start"`
	DurationS float64   `json:"duration_s"`
	LoadS     float64   `json:"load_s"`  // Spent before the first sale.
	AuditS    float64   `json:"audit_s"` // Spent reading back.

	Counts   Counts    `json:"counts"`
	Books    Books     `json:"books"`
	Findings []Finding `json:"findings"`
	Ranges   []Stall   `json:"ranges"`          // Each range's longest stall, the longest first.
	Tries    []Try     `json:"tries,omitempty"` // Every rate that a search offered.
}

// A Spread sums up a histogram.
type Spread struct {
	Count int64   `json:"count"`
	P50Ms float64 `json:"p50_ms"`
	P99Ms float64 `json:"p99_ms"`
	MaxMs float64 `json:"max_ms"`
}

func spreadOf(h Histogram) Spread {
	return Spread{h.micros.TotalCount(), h.Ms(50), h.Ms(99), h.Ms(100)}
}

func (s Spread) String() string {
	show := func(ms float64) string {
		if ms >= float64(LagUnknown.Milliseconds()) {
			return "unknown"
		}
		return fmt.Sprintf("%.0f ms", ms)
	}
	return fmt.Sprintf("p50 %s, p99 %s, max %s, in %d", show(s.P50Ms), show(s.P99Ms), show(s.MaxMs), s.Count)
}

// A Try is one step of a search.
type Try struct {
	Stage       Stage   `json:"stage"`
	OfferedPerS float64 `json:"offered_per_s"`
	WritesPerS  float64 `json:"writes_per_s"`
	P50Ms       float64 `json:"p50_ms"`
	P99Ms       float64 `json:"p99_ms"`
	DurationS   float64 `json:"duration_s"`
	Held        bool    `json:"held"`
	NotHeld     string  `json:"not_held,omitempty"`
}

// A Result is a Report with the detail that a plot or a Merge needs.
type Result struct {
	Report
	Timeline  []Sample  `json:"timeline"` // One for each Tick, until the last answer.
	Stalls    []Stall   `json:"stalls"`   // All that reach NotableStall, in order of time.
	Latencies Latencies `json:"latencies"`
	Ledger    Ledger    `json:"ledger"` // Empty if the audit did not finish.
}

// derive fills in the figures that follow from others.
func (r *Result) derive() {
	l := &r.Latencies
	r.P50Ms, r.P99Ms, r.P999Ms, r.MaxMs = l.Write.Ms(50), l.Write.Ms(99), l.Write.Ms(99.9), l.Write.Ms(100)
	r.ReadP50Ms, r.ReadP99Ms = l.Read.Ms(50), l.Read.Ms(99)
	r.CheckoutP99Ms, r.LateP99Ms = l.Checkout.Ms(99), l.Late.Ms(99)
	r.Lag, r.RemoteLag, r.Waited = spreadOf(l.Lag), spreadOf(l.RemoteLag), spreadOf(l.Waited)
	r.CallerErrors = r.Counts.CallerErrors
	r.ErrorLatency = spreadOf(l.Error)
	if len(r.Ranges) > 0 {
		r.LongestStallMs = r.Ranges[0].Ms
	}
	if r.ServerCores > 0 {
		r.WritesPerCoreS = r.WritesPerS / r.ServerCores
	}
}

func (r *Report) conclude(found *findings) {
	r.Findings = found.all()
	r.Correct = len(r.Findings) == 0
}

// String returns the report as a few lines for a terminal.
func (r *Report) String() string {
	var b strings.Builder
	row := func(name, format string, args ...any) {
		fmt.Fprintf(&b, "%-9s"+format+"\n", append([]any{name}, args...)...)
	}
	c := r.Counts
	row("run", "%s, seed %d, %s mode, %s ids%s", r.Run, r.Seed, r.Mode, r.IDs, r.describeCopies())
	row("rate", "%.0f writes/s and %.0f reads/s for %.1f s, %s", r.WritesPerS, r.ReadsPerS, r.DurationS, r.describeOffer())
	if c.SoldOut > c.Writes/10 {
		row("", "%.0f decrements/s, with those that were sold out", r.TakesPerS)
	}
	row("writes", "p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms", r.P50Ms, r.P99Ms, r.P999Ms, r.MaxMs)
	row("reads", "p50 %.1f ms, p99 %.1f ms", r.ReadP50Ms, r.ReadP99Ms)
	row("stall", "%.0f ms, the longest of %d ranges", r.LongestStallMs, len(r.Ranges))
	if r.Lag.Count > 0 {
		row("lag", "%v acknowledgments", r.Lag)
	}
	if r.RemoteLag.Count > 0 {
		row("", "%v remote reads", r.RemoteLag)
	}
	if r.Waited.Count > 0 {
		row("waited", "%v orders that waited for the standby", r.Waited)
	}
	if r.ServerCores > 0 {
		row("cost", "%.0f writes per core-second, on %.2f server cores", r.WritesPerCoreS, r.ServerCores)
	}
	row("load", "sent %.1f ms late at p99, on %.2f cores", r.LateP99Ms, r.LoadCores)
	row("stolen", "the host withheld %.1f%% of a server's processor time, and %.1f%% of the load's", 100*r.ServerStolen, 100*r.LoadStolen)
	row("answers", "%d orders, %d sold out, %d released, %d duplicates, %d refused, %d unknown, %d carts dropped",
		c.Orders, c.SoldOut, c.Releases, c.Duplicates, c.Refused, c.Unknown, c.Dropped)
	row("errors", "%s", r.DescribeErrors())
	if len(r.RefusedBy) > 0 {
		row("", "refused by: %s", describeCounts(r.RefusedBy))
	}
	if r.ErrorLatency.Count > 0 {
		row("", "callers waited %v errors", r.ErrorLatency)
	}
	row("held", "%s", r.describeHeld())
	row("correct", "%s", r.describeVerdict())
	return b.String()
}

// DescribeErrors returns one line about the errors that callers saw, and the requests that failed for good.
func (r *Report) DescribeErrors() string {
	return fmt.Sprintf("%d seen by callers%s; %d final failures", r.CallerErrors, r.describeErrorKinds(), r.FinalFailures)
}

func (r *Report) describeErrorKinds() string {
	if len(r.ErrorsByKind) == 0 {
		return ""
	}
	return " (" + describeCounts(r.ErrorsByKind) + ")"
}

func describeCounts(counts map[string]int64) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[name], name))
	}
	return strings.Join(parts, ", ")
}

// TimelineTable returns the timeline for a terminal, with one line for each Tick.
func (r *Result) TimelineTable() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%8s %9s %9s %8s %8s %8s %8s %8s %8s\n",
		"time_s", "writes/s", "reads/s", "p50_ms", "p99_ms", "max_ms", "errors", "final", "backlog")
	for _, s := range r.Timeline {
		fmt.Fprintf(&b, "%8.1f %9.0f %9.0f %8.1f %8.1f %8.1f %8d %8d %8d\n",
			s.End.Sub(r.Start).Seconds(), s.WritesPerS, s.ReadsPerS, s.P50Ms, s.P99Ms, s.MaxMs,
			s.CallerErrors, s.FinalFailures, s.Backlog)
	}
	return b.String()
}

func (r *Report) describeOffer() string {
	if r.Clients > 0 {
		return fmt.Sprintf("from %d clients", r.Clients)
	}
	return fmt.Sprintf("of %.0f offered", r.OfferedPerS)
}

func (r *Report) describeCopies() string {
	switch {
	case r.Copies == 1:
		return ""
	case r.Copy == 0:
		return fmt.Sprintf(", %d copies merged", r.Copies)
	}
	return fmt.Sprintf(", copy %d of %d", r.Copy, r.Copies)
}

func (r *Report) describeHeld() string {
	if r.Held {
		return "yes"
	}
	return "no: " + r.NotHeld
}

func (r *Report) describeVerdict() string {
	switch {
	case r.Correct && r.Copy > 0 && r.Copies > 1:
		return fmt.Sprintf("so far: %d orders read back intact; merge the copies to balance the stock", r.Books.Orders)
	case r.Correct:
		return fmt.Sprintf("yes: %d orders read back intact, and their %d units are just what left the shelves", r.Books.Orders, r.Books.Sold)
	}
	text := "NO"
	for _, f := range r.Findings {
		text += fmt.Sprintf("\n  %s (%d): %s", f.Check, f.Count, strings.Join(f.Examples, "; "))
	}
	return text
}
