package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// A report prints failures and progress as they come, and in the end writes these files in its folder:
//
//	results.tsv       the result and the seconds of every test and subtest
//	jobs.tsv          when each job started, and what it reserved and used
//	times.txt         the recorded times, brought up to date
//	known-bugs.txt    how each test of a known bug ended
//	failures/         the whole output of each job that failed
type report struct {
	out     io.Writer
	dir     string
	verbose bool

	results  map[jobKey]result
	costs    times // Of the jobs that passed.
	jobs     bytes.Buffer
	finished int
	failures []string
	leftOut  map[string]int // By suite.
}

func newReport(out io.Writer, dir string, verbose bool) (*report, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	r := &report{out: out, dir: dir, verbose: verbose, results: map[jobKey]result{}, costs: times{}, leftOut: map[string]int{}}
	r.jobs.WriteString("package\tbuild\ttest\tstart\tseconds\tcpu_seconds\tmemory_mib\treserved_cores\tclass\n")
	for _, old := range []string{"results.tsv", "jobs.tsv", "times.txt", "failures"} {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, old)))
	}
	return r, errors.Join(err, os.MkdirAll(r.failuresDir(), 0o755), os.WriteFile(r.knownBugsFile(), nil, 0o644))
}

func (r *report) knownBugsFile() string { return filepath.Join(r.dir, "known-bugs.txt") }
func (r *report) failuresDir() string   { return filepath.Join(r.dir, "failures") }

// expect makes the run fail unless the job's test reports a result.
func (r *report) expect(j *job) { r.note(j.suite, result{test: j.test, verdict: missing}) }

func (r *report) note(s *suite, got result) {
	key := jobKey{suite: s.name(), test: got.test}
	had := r.results[key]
	r.results[key] = result{got.test, max(had.verdict, got.verdict), max(had.seconds, got.seconds)}
}

func (r *report) leaveOut(jobs []*job) {
	for _, j := range jobs {
		delete(r.results, jobKey{suite: j.suite.name(), test: j.test})
		r.leftOut[j.suite.name()]++
	}
}

func (r *report) add(j *job, started float64, used cost, o outcome, output []byte) {
	r.finished++
	for _, got := range o.results {
		r.note(j.suite, got)
	}
	fmt.Fprintf(&r.jobs, "%s\t%s\t%s\t%.1f\t%.1f\t%.1f\t%d\t%.2f\t%s\n", j.suite.Dir, j.suite.kind(), j.test,
		started, used.wall, used.cpu, used.memoryMiB, j.cores, [classes]string{"real-time", "idle", "alone"}[j.class])
	output = bytes.ReplaceAll(output, []byte(marker), nil)
	if o.problem == "" {
		if j.below == "" {
			r.costs[j.key()] = used
		}
		if r.verbose {
			fmt.Fprintf(r.out, "== ok: %s in %s\n%s", j.test, j.suite.name(), output)
		}
		return
	}
	fmt.Fprintf(r.out, "== FAILED: %s in %s, because %s\n%s== end of %s\n", j.test, j.suite.name(), o.problem, output, j.test)
	os.WriteFile(filepath.Join(r.failuresDir(), fileName(j)), output, 0o644) // It has been printed too.
	r.failures = append(r.failures, fmt.Sprintf("scripts/test -run '%s' ./%s", j.pattern(), j.suite.Dir))
}

func (r *report) progress(now float64, q *queue, secondsLeft float64, p *pace) {
	var oldest *job
	for j, started := range q.running {
		if oldest == nil || started < q.running[oldest] {
			oldest = j
		}
	}
	fmt.Fprintf(r.out, "== %v: %d of %d jobs done, %d failed, about %s left; %v; %d running, the longest %s for %v\n", duration(now),
		r.finished, r.finished+q.left(), len(r.failures), roughly(secondsLeft), p, len(q.running), oldest.test, duration(now-q.running[oldest]))
}

func duration(seconds float64) time.Duration { return time.Duration(seconds) * time.Second }

func roughly(seconds float64) string {
	switch {
	case seconds < 100:
		return fmt.Sprintf("%.0f seconds", seconds)
	case seconds < 100*60:
		return fmt.Sprintf("%.0f minutes", seconds/60)
	}
	return fmt.Sprintf("%.1f hours", seconds/3600)
}

// writeTimes records the costs of this run's jobs. The others keep their old costs, unless all the tests were run.
func (r *report) writeTimes(recorded times, wholeRun bool) error {
	all := maps.Clone(recorded)
	if wholeRun {
		maps.DeleteFunc(all, func(key jobKey, _ cost) bool {
			_, exists := r.results[jobKey{suite: key.suite, test: key.test}]
			return !exists
		})
	}
	maps.Copy(all, r.costs)
	return os.WriteFile(filepath.Join(r.dir, "times.txt"), all.text(), 0o644)
}

// finish writes the files and the summary, and reports whether all is well.
func (r *report) finish(seconds float64) (ok bool, err error) {
	var count [failed + 1]int
	var unreported []string
	table := bytes.NewBufferString("package\tbuild\ttest\tresult\tseconds\n")
	for _, key := range slices.SortedFunc(maps.Keys(r.results), jobKey.compare) {
		got := r.results[key]
		count[got.verdict]++
		fmt.Fprintf(table, "%s\t%s\t%v\t%.2f\n", strings.Replace(key.suite, " ", "\t", 1), key.test, got.verdict, got.seconds)
		if got.verdict == missing {
			unreported = append(unreported, key.test+" in "+key.suite)
		}
	}
	knownBugs, err := os.ReadFile(r.knownBugsFile())
	err = errors.Join(err, os.WriteFile(filepath.Join(r.dir, "results.tsv"), table.Bytes(), 0o644),
		os.WriteFile(filepath.Join(r.dir, "jobs.tsv"), r.jobs.Bytes(), 0o644))

	const asExpected = "showed as expected"
	fmt.Fprintf(r.out, "== %d tests of known bugs failed as expected\n", bytes.Count(knownBugs, []byte(asExpected)))
	for _, line := range slices.Sorted(strings.Lines(string(knownBugs))) {
		if !strings.Contains(line, asExpected) {
			fmt.Fprint(r.out, line)
		}
	}
	var leftOut []string
	for _, suite := range slices.Sorted(maps.Keys(r.leftOut)) {
		leftOut = append(leftOut, fmt.Sprintf("%d of %s", r.leftOut[suite], suite))
	}
	r.list("these tests did not fit in the time, and are left to the full run", leftOut)
	r.list("FAILED, because they never reported a result", unreported)
	r.list("FAILED; these commands run them again", r.failures)
	fmt.Fprintf(r.out, "== it took %v; the results are in %s\n", duration(seconds), r.dir)
	fmt.Fprintf(r.out, "%d passed, %d failed, %d skipped\n", count[passed], count[failed]+count[missing], count[skipped])
	return count[failed]+count[missing] == 0, err
}

func (r *report) list(heading string, lines []string) {
	const most = 100
	if len(lines) > most {
		lines = append(lines[:most:most], fmt.Sprintf("and %d more", len(lines)-most))
	}
	if len(lines) > 0 {
		fmt.Fprintf(r.out, "== %s:\n  %s\n", heading, strings.Join(lines, "\n  "))
	}
}
