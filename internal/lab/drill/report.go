package drill

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/lab/check/jobhistory"
	"github.com/cellstone/cellstone/internal/lab/workload/checkout"
	"github.com/cellstone/cellstone/internal/lab/workload/overload"
)

// A Report is the outcome of a drill. Scripts rely on its JSON names.
type Report struct {
	Drill    string           `json:"drill"`
	Seed     uint64           `json:"seed"`
	Passed   bool             `json:"passed"` // Safety and progress: there are no Findings.
	Findings history.Findings `json:"findings"`

	TargetsMet     bool          `json:"targets_met"`    // Speed: no scene or figure missed its target.
	MissedTargets  []string      `json:"missed_targets"` // Each miss in words, whether or not it is a known one.
	LongestStallMs float64       `json:"longest_stall_ms"`
	Scenes         []SceneReport `json:"scenes"`
	Figures        []Figure      `json:"figures"`

	Losses []history.Loss `json:"losses,omitempty"` // Of each stream in each failover.
	lags   []history.LagSample

	Jobs      *jobhistory.Counts `json:"jobs,omitempty"` // Only in a drill with jobs.
	jobRecord *jobhistory.Record

	NoContainers string `json:"no_containers,omitempty"` // Why this machine could play only plain tasks.

	// Only in a drill with a crowd. CoresPerCell is 0 if the cells' CPU was not fixed.
	Traffic      []Traffic `json:"traffic,omitempty"`
	CoresPerCell int       `json:"cores_per_cell,omitempty"`
	crowd        overload.Groups

	Cells     int             `json:"cells"`
	Nodes     int             `json:"nodes"`
	Domains   int             `json:"domains"`
	NodeFlags []string        `json:"node_flags"`
	Recorded  history.Counts  `json:"recorded"`
	Checkout  checkout.Report `json:"checkout"`

	Dir      string `json:"dir"`
	Record   string `json:"record"`
	Timeline string `json:"timeline"`
}

func (s *stage) judge(record *history.Record, result *checkout.Result) *Report {
	s.say("checking the record")
	s.readLogs()
	verdict := record.Check()
	s.measureLags(record, verdict.Lags)
	if last := len(s.rounds) - 1; last >= 0 && s.rounds[last].ended.After(result.Timeline[len(result.Timeline)-1].End) {
		s.fail(history.Unverified, "the checkout load ended before the last scene did")
	}
	r := &Report{
		Drill: s.drill.Name, Seed: s.Seed, Findings: append(verdict.Findings, s.findings...),
		LongestStallMs: result.LongestStallMs, Scenes: sumUp(s.rounds, record, result), Figures: append([]Figure{}, s.figures...),
		Nodes: s.Nodes + s.Batch, Domains: s.Domains, NodeFlags: append([]string{}, s.NodeFlags...), Recorded: verdict.Counts, Checkout: result.Report,
		Dir: s.Dir, Record: filepath.Join(s.Dir, "record.jsonl"), Timeline: filepath.Join(s.Dir, "timeline.html"),
	}
	for _, f := range result.Findings {
		if !s.excuses(f) {
			r.Findings = append(r.Findings, history.Finding{Check: history.Check("checkout_" + f.Check), Count: f.Count, Examples: f.Examples})
		}
	}
	r.Cells, r.Losses, r.lags = s.Cells, verdict.Losses, verdict.Lags
	if s.surge != nil {
		r.Traffic, r.crowd, r.CoresPerCell = s.traffic, s.surge.Groups(), len(slices.Concat(s.cellCores...))/s.Cells
	}
	if s.jobs != nil {
		s.judgeJobs(r)
	}
	markKnownMisses(r.Drill, r.Figures)
	r.Passed = len(r.Findings) == 0
	r.MissedTargets = r.listMisses()
	r.TargetsMet = len(r.MissedTargets) == 0
	return r
}

func (r *Report) listMisses() []string {
	var figures []Figure
	for _, scene := range r.Scenes {
		figures = append(figures, scene.figuresWithTargets()...)
	}
	misses := []string{}
	for _, f := range append(figures, r.Figures...) {
		if f.Missed() {
			misses = append(misses, fmt.Sprintf("%s: %s (target %s)", f.Name, figureText(f.Value), f.targetText()))
		}
	}
	return misses
}

func (r *Report) save(record *history.Record, result *checkout.Result) error {
	text, err := json.MarshalIndent(r, "", "  ")
	if r.jobRecord != nil {
		err = errors.Join(err, r.jobRecord.Save(filepath.Join(r.Dir, "jobs.jsonl")))
	}
	return errors.Join(err,
		os.WriteFile(filepath.Join(r.Dir, "report.json"), text, 0o644),
		record.Save(r.Record),
		writeTimeline(r, record, result))
}

// Verdict is the report in one line.
func (r *Report) Verdict() string {
	verdict := "PASSED: no wrong answer, no lost write, and the cell came back unaided."
	if !r.Passed {
		verdict = "FAILED."
	}
	if r.hasNewMiss() {
		verdict += " A target for speed was missed."
	}
	if r.hasKnownMiss() {
		verdict += " It has known misses of its targets: see docs/reference/performance.md#known-misses."
	}
	return fmt.Sprintf("Drill %s, seed %d, %s", r.Drill, r.Seed, verdict)
}

// Summary is what was measured and checked, for a terminal.
func (r *Report) Summary() string {
	var b strings.Builder
	r.writeScenes(&b)
	r.writeTraffic(&b)
	for _, f := range r.Figures {
		fmt.Fprintf(&b, "%s: %s", f.Name, figureText(f.Value))
		if f.KnownMiss {
			fmt.Fprintf(&b, " (target %s: MISSED, a known miss)", f.targetText())
		} else if f.Target != nil {
			fmt.Fprintf(&b, " (target %s: %s)", f.targetText(), metOrMissed(f.Missed()))
		}
		b.WriteString("\n")
	}
	for _, loss := range r.Losses {
		fmt.Fprintln(&b, loss)
	}
	c := r.Checkout
	fmt.Fprintf(&b, "\ncheckout  %.0f writes/s for %.0f s on %d nodes, p50 %.1f ms, p99 %.1f ms; %d orders read back\n",
		c.WritesPerS, c.DurationS, r.Cells*r.Nodes, c.P50Ms, c.P99Ms, c.Books.Orders)
	fmt.Fprintf(&b, "errors    %s\n", c.DescribeErrors())
	if c.Counts.Paced > 0 {
		fmt.Fprintf(&b, "starved   the load fell behind its schedule, paced %d retries and dropped %d carts\n", c.Counts.Paced, c.Counts.Dropped)
	}
	if r.Jobs != nil {
		fmt.Fprintf(&b, "jobs      %v\n", r.Jobs)
	}
	if r.NoContainers != "" {
		fmt.Fprintf(&b, "          only plain tasks were played: %s\n", r.NoContainers)
	}
	fmt.Fprintf(&b, "recorded  %v\n%v", r.Recorded, r.Findings)
	return b.String()
}

func (r *Report) writeScenes(b *strings.Builder) {
	table := tabwriter.NewWriter(b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SCENE (times in ms)\tROUNDS\tWORST STALL\tMEDIAN\tON RETURN\tMEDIAN\t"+
		"UNTIL P99 IS NORMAL\tERRORS\tELECTIONS\tBYSTANDERS' P99")
	for _, s := range r.Scenes {
		w := s.Worst
		errorCount := fmt.Sprint(s.CallerErrors)
		if s.ErrorFree {
			errorCount += fmt.Sprintf(" (%s 0)", metOrMissed(s.CallerErrors > 0))
		}
		fmt.Fprintf(table, "%s\t%d\t%s%s\t%s\t%s%s\t%s\t%.0f%s\t%s\t%d\t%.1f\n", s.Name, len(s.Rounds),
			stallText(w.StallMs), against(w.StallMs, s.StallTargetMs), stallText(s.MedianStallMs),
			stallText(w.ReturnStallMs), against(w.ReturnStallMs, s.ReturnTargetMs), stallText(s.MedianReturnStallMs),
			w.CalmMs, against(w.CalmMs, s.CalmTargetMs), errorCount, s.Elections, w.BystanderP99Ms)
	}
	table.Flush()
}

// targetText describes the target of a figure that has one. A bare number is an upper limit.
func (f Figure) targetText() string {
	if f.AtLeast {
		return "at least " + figureText(*f.Target)
	}
	return figureText(*f.Target)
}

func figureText(value float64) string {
	if value >= 1000 {
		return fmt.Sprintf("%.0f", value)
	}
	return fmt.Sprintf("%.4g", value)
}

func against(ms, target float64) string {
	if target == 0 {
		return ""
	}
	return fmt.Sprintf(" (%s %.0f)", metOrMissed(ms > target), target)
}

func stallText(ms float64) string {
	if ms == 0 {
		return fmt.Sprintf("<%.0f", millis(checkout.NotableStall))
	}
	return fmt.Sprintf("%.0f", ms)
}

func metOrMissed(missed bool) string {
	if missed {
		return "MISSED"
	}
	return "met"
}

// String returns the whole report, for a terminal.
func (r *Report) String() string {
	return fmt.Sprintf("%skept      %s, %s\n\n%s\n", r.Summary(), r.Timeline, r.Record, r.Verdict())
}
