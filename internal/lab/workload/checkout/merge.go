package checkout

import (
	"cmp"
	"fmt"
	"slices"
)

// Merge joins the results of all the copies of a run, and checks that stock was
// conserved across them.
//
// Rates, counts and histograms add up exactly. Stalls, and the percentiles in
// the timeline, are the worst that any copy saw, which can only overstate them.
func Merge(copies []*Result) (*Result, error) {
	copies = slices.SortedFunc(slices.Values(copies), func(a, b *Result) int { return cmp.Compare(a.Copy, b.Copy) })
	if err := checkWhole(copies); err != nil {
		return nil, err
	}
	first := copies[0]
	m := &Result{Report: Report{Run: first.Run, Seed: first.Seed, Copies: first.Copies, Start: first.Start, Held: true}}
	m.Mode, m.IDs = first.Mode, first.IDs
	m.ErrorsByKind, m.RefusedBy = map[string]int64{}, map[string]int64{}
	total, found := newTally(), new(findings)
	for _, r := range copies {
		m.addReport(&r.Report)
		m.addTimeline(r.Timeline)
		m.Stalls = append(m.Stalls, r.Stalls...)
		total.add(&tally{Counts: r.Counts, Latencies: r.Latencies})
		for _, f := range r.Findings {
			found.merge(f)
		}
	}
	m.Counts, m.Latencies = total.Counts, total.Latencies
	m.Ranges, m.Stalls = longestOfEach(m.Ranges), inOrder(m.Stalls)
	m.derive()
	m.Ledger = balance(copies, found)
	m.conclude(found)
	return m, nil
}

// checkWhole takes results in order of their copy numbers.
func checkWhole(copies []*Result) error {
	if len(copies) == 0 {
		return fmt.Errorf("%w: there are no results to merge", ErrBadConfig)
	}
	run := copies[0].Run
	for i, r := range copies {
		switch histograms := r.Latencies.each(); {
		case slices.Contains(histograms[:], Histogram{}):
			return fmt.Errorf("%w: a result has no histograms; merge the files that --out wrote", ErrBadConfig)
		case r.Run != run:
			return fmt.Errorf("%w: the results are of different runs, %q and %q", ErrBadConfig, run, r.Run)
		case r.Copies != len(copies):
			return fmt.Errorf("%w: run %q had %d copies, but there are %d results", ErrBadConfig, run, r.Copies, len(copies))
		case r.Copy != i+1:
			return fmt.Errorf("%w: the results do not hold each copy of run %q once", ErrBadConfig, run)
		}
	}
	return nil
}

func (m *Result) addReport(r *Report) {
	m.OfferedPerS += r.OfferedPerS
	m.WritesPerS += r.WritesPerS
	m.TakesPerS += r.TakesPerS
	m.ReadsPerS += r.ReadsPerS
	m.FinalFailures += r.FinalFailures
	for kind, count := range r.ErrorsByKind {
		m.ErrorsByKind[kind] += count
	}
	for by, count := range r.RefusedBy {
		m.RefusedBy[by] += count
	}
	m.LoadCores += r.LoadCores
	m.ServerStolen, m.LoadStolen = max(m.ServerStolen, r.ServerStolen), max(m.LoadStolen, r.LoadStolen)
	m.ServerCores = max(m.ServerCores, r.ServerCores)
	m.DurationS = max(m.DurationS, r.DurationS)
	m.Ranges = append(m.Ranges, r.Ranges...)
	m.Books = Books{m.Books.Orders + r.Books.Orders, m.Books.Loaded + r.Books.Loaded, m.Books.Sold + r.Books.Sold, m.Books.Left + r.Books.Left}
	if m.Held && !r.Held {
		m.Held, m.NotHeld = false, fmt.Sprintf("in copy %d, %s", r.Copy, r.NotHeld)
	}
}

// addTimeline lines samples up by their place, not by their time: the copies
// started together, which their machines' clocks need not show.
func (m *Result) addTimeline(timeline []Sample) {
	for i, s := range timeline {
		if i == len(m.Timeline) {
			m.Timeline = append(m.Timeline, Sample{End: s.End})
		}
		sum := &m.Timeline[i]
		sum.WritesPerS, sum.ReadsPerS = sum.WritesPerS+s.WritesPerS, sum.ReadsPerS+s.ReadsPerS
		sum.Failed, sum.Backlog = sum.Failed+s.Failed, sum.Backlog+s.Backlog
		sum.P50Ms, sum.P99Ms = max(sum.P50Ms, s.P50Ms), max(sum.P99Ms, s.P99Ms)
		sum.MaxMs, sum.ReadP99Ms = max(sum.MaxMs, s.MaxMs), max(sum.ReadP99Ms, s.ReadP99Ms)
		sum.LagMaxMs = max(sum.LagMaxMs, s.LagMaxMs)
		sum.TakesPerS += s.TakesPerS
		sum.CallerErrors += s.CallerErrors
		sum.FinalFailures += s.FinalFailures
	}
}

func longestOfEach(stalls []Stall) []Stall {
	seen := map[uint64]bool{}
	return slices.DeleteFunc(longestFirst(stalls), func(s Stall) bool {
		again := seen[s.Range]
		seen[s.Range] = true
		return again
	})
}

// balance adds up the copies' ledgers, and judges the sum.
func balance(copies []*Result, found *findings) Ledger {
	sum := make(Ledger, len(copies[0].Ledger))
	for _, r := range copies {
		if len(r.Ledger) == 0 || len(r.Ledger) != len(sum) {
			found.add(Unverified, "copy %d has no whole ledger", r.Copy)
			return nil
		}
		for it, entry := range r.Ledger {
			sum[it] += entry
		}
	}
	sum.judge(found)
	return sum
}
