package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/cellstone/cellstone/internal/checkout"
)

// A measurement is one run of one system.
type measurement struct {
	System string `json:"system"`
	Fault  fault  `json:"fault,omitempty"`
	*checkout.Report
}

// An outcome is all that a comparison found.
type outcome struct {
	ServerCores int           `json:"server_cores"`
	LoadCores   int           `json:"load_cores"`
	Searched    bool          `json:"searched"`
	Summary     []summary     `json:"summary"`
	Runs        []measurement `json:"runs"`
}

// A summary describes the run of a system whose rate was the median, or the
// lower of the two in the middle.
type summary struct {
	System         string              `json:"system"`
	WritesPerS     float64             `json:"writes_per_s"`
	EveryRate      []float64           `json:"every_rate"` // From lowest to highest.
	P50Ms          float64             `json:"p50_ms"`
	P99Ms          float64             `json:"p99_ms"`
	P999Ms         float64             `json:"p999_ms"`
	WritesPerCoreS float64             `json:"writes_per_core_s"`
	ServerCores    float64             `json:"server_cores"`
	StallsMs       map[fault][]float64 `json:"stalls_ms,omitempty"`
	Held           bool                `json:"held"`    // In every run without a fault.
	Correct        bool                `json:"correct"` // In every run.
}

func (c *comparison) outcome() outcome {
	o := outcome{ServerCores: len(c.servers), LoadCores: len(c.load), Searched: c.workload.FindMax, Runs: c.runs}
	for _, s := range c.systems {
		runs := slices.DeleteFunc(slices.Clone(c.runs), func(m measurement) bool { return m.System != s.name })
		if len(runs) > 0 {
			o.Summary = append(o.Summary, summarize(runs))
		}
	}
	return o
}

// summarize takes the runs of one system, of which the first had no fault.
func summarize(runs []measurement) summary {
	s := summary{System: runs[0].System, StallsMs: map[fault][]float64{}, Held: true, Correct: true}
	for _, m := range runs {
		if s.Correct = s.Correct && m.Correct; m.Fault != "" {
			s.StallsMs[m.Fault] = append(s.StallsMs[m.Fault], m.LongestStallMs)
		} else {
			s.EveryRate, s.Held = append(s.EveryRate, m.WritesPerS), s.Held && m.Held
		}
	}
	slices.Sort(s.EveryRate)
	s.WritesPerS = s.EveryRate[(len(s.EveryRate)-1)/2]
	m := runs[slices.IndexFunc(runs, func(m measurement) bool { return m.Fault == "" && m.WritesPerS == s.WritesPerS })]
	s.P50Ms, s.P99Ms, s.P999Ms, s.WritesPerCoreS, s.ServerCores = m.P50Ms, m.P99Ms, m.P999Ms, m.WritesPerCoreS, m.ServerCores
	return s
}

func (o outcome) verdict() (err error) {
	for _, s := range o.Summary {
		if !s.Correct {
			err = errors.Join(err, fmt.Errorf("%s was not correct", s.System))
		} else if o.Searched && !s.Held {
			err = errors.Join(err, fmt.Errorf("%s held no rate in some run", s.System))
		}
	}
	return err
}

func (o outcome) writeTable(w io.Writer) {
	fmt.Fprintf(w, "Three servers on %d cores, the load on %d.\n", o.ServerCores, o.LoadCores)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "system\twrites/s\tevery run\tp50 ms\tp99 ms\tp99.9 ms\tcores\twrites/core-s\tkill ms\tpause ms\theld\tcorrect")
	for _, s := range o.Summary {
		fmt.Fprintf(table, "%s\t%.0f\t%s\t%.1f\t%.1f\t%.1f\t%.1f\t%.0f\t%s\t%s\t%v\t%v\n",
			s.System, s.WritesPerS, series(s.EveryRate), s.P50Ms, s.P99Ms, s.P999Ms, s.ServerCores, s.WritesPerCoreS,
			series(s.StallsMs["kill"]), series(s.StallsMs["pause"]), s.Held, s.Correct)
	}
	table.Flush()
	for i := 1; i < len(o.Summary); i++ {
		if first, s := o.Summary[0], o.Summary[i]; s.WritesPerS > 0 && s.WritesPerCoreS > 0 {
			fmt.Fprintf(w, "%s against %s: %.2f times the rate, %.2f times the writes per core-second.\n",
				first.System, s.System, first.WritesPerS/s.WritesPerS, first.WritesPerCoreS/s.WritesPerCoreS)
		}
	}
}

func series(values []float64) string {
	if len(values) == 0 {
		return "-"
	}
	return strings.ReplaceAll(strings.Trim(fmt.Sprintf("%.0f", values), "[]"), " ", "/")
}
