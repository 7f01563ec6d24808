package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/cellstone/cellstone/internal/lab/gocmd"
)

const (
	// changedSeconds is the time for a run with -changed. After a slow build, the tests still get leastTestSeconds.
	changedSeconds, leastTestSeconds = 170, 75

	// A test of a package that has changed goes before one of an importer, unless it costs this many times as much.
	changedWeight = 10

	// shortSpeedup is about how much less a test computes with -short and without the race detector.
	shortSpeedup = 4
)

// alwaysRun has the tests that read the whole source, by package. No import leads to them.
var alwaysRun = map[string][]string{
	"internal":             {"TestImportsPointDown", "TestSimulatedTimeGoesThroughPackageBubble"},
	"internal/lab/gocmd":   {"TestNoTestRunsTheGoCommandInAnotherWay"},
	"internal/lab/mutants": {"TestEveryBugStillFitsTheSource"},
	drills:                 {"TestThePromisesCiteTestsThatRun"},
}

// smokeTests says which drill to play on real processes, if the program has changed. The first folder with a change wins.
var smokeTests = []struct{ folder, test string }{
	{"internal/multicell/", "TestEverySceneBetweenCellsPasses/cell-drain/drain"},
	{"internal/jobs/", "TestALostTaskRunsAgainWithin30Seconds"},
	{"", "TestAMinorityRefusesWrites"},
}

// A change is a set of files, and the packages that they bear on.
type change struct {
	edited   []*pkg // Their own files, tests or test data have changed.
	affected []*pkg // Those, and the packages that import changed code, themselves or in their tests.
	smoke    string
}

func changeOf(files []string, packages []*pkg) (c change) {
	byDir, byPath := map[string]*pkg{}, map[string]*pkg{}
	for _, p := range packages {
		byDir[p.Dir], byPath[p.ImportPath] = p, p
	}
	changedCode := map[string]bool{}
	for _, file := range files {
		if name := path.Base(file); name == "go.mod" || name == "go.sum" {
			for _, p := range packages {
				changedCode[p.ImportPath] = changedCode[p.ImportPath] || path.Dir(file) == "." || strings.HasPrefix(p.Dir+"/", path.Dir(file)+"/")
			}
			continue
		}
		dir := path.Dir(file)
		for byDir[dir] == nil && dir != "." {
			dir = path.Dir(dir)
		}
		if p := byDir[dir]; p != nil {
			if !slices.Contains(c.edited, p) {
				c.edited = append(c.edited, p)
			}
			if !strings.HasSuffix(file, "_test.go") && !strings.Contains(file, "/testdata/") {
				changedCode[p.ImportPath] = true
			}
		}
	}
	usesChangedCode := func(importPath string) bool {
		p := byPath[importPath]
		return p != nil && (changedCode[importPath] || slices.ContainsFunc(p.Deps, func(dep string) bool { return changedCode[dep] }))
	}
	for _, p := range packages {
		if slices.Contains(c.edited, p) || usesChangedCode(p.ImportPath) || slices.ContainsFunc(p.testImports(), usesChangedCode) {
			c.affected = append(c.affected, p)
		}
	}
	if program := byDir["cmd/cellstone"]; program != nil && usesChangedCode(program.ImportPath) {
		for _, smoke := range slices.Backward(smokeTests) {
			if slices.ContainsFunc(packages, func(p *pkg) bool { return changedCode[p.ImportPath] && strings.HasPrefix(p.Dir, smoke.folder) }) {
				c.smoke = smoke.test
			}
		}
	}
	return c
}

// changedFiles lists the files that differ from where the branch base was left, committed or not.
func changedFiles(ctx context.Context, base string) ([]string, error) {
	tracked, err := output(exec.CommandContext(ctx, "git", "diff", "-z", "--name-only", "--no-renames", "--merge-base", base, "--"))
	if err != nil {
		return nil, err
	}
	untracked, err := output(exec.CommandContext(ctx, "git", "ls-files", "-z", "--others", "--exclude-standard"))
	return strings.FieldsFunc(string(tracked)+string(untracked), func(r rune) bool { return r == 0 }), err
}

// queueChanged checks a change's formatting, vets it, and queues its tests. The cheapest go first, so that most fit.
func (r *run) queueChanged(ctx context.Context, packages []*pkg, base string) error {
	files, err := changedFiles(ctx, base)
	if err != nil {
		return err
	}
	c := changeOf(files, packages)
	fmt.Printf("== %d files differ from %s, in %d packages, and %d packages are affected; this should take about 3 minutes\n",
		len(files), base, len(c.edited), len(c.affected))
	var suites []*suite
	for _, p := range packages {
		if p.hasTests() && (slices.Contains(c.affected, p) || alwaysRun[p.Dir] != nil) {
			suites = append(suites, &suite{pkg: p, short: true})
		}
		if p.hasTests() && slices.Contains(c.edited, p) && p.Dir != drills {
			suites = append(suites, fullSuites(p)...)
		}
		if p.Dir == drills && c.smoke != "" {
			suites = append(suites, &suite{pkg: p, e2e: true, fleets: true})
		}
	}
	for _, s := range suites {
		s.simulated = false // All wait in one line, or the simulations' turn would never come.
		s.fleets = s.fleets || slices.Contains(s.testImports(), fleetHelpers)
	}
	var steps errgroup.Group
	steps.Go(func() error { return checkFormat(ctx, files) })
	steps.Go(func() error { return vet(ctx, c.affected) })
	steps.Go(func() error { return build(ctx, r.scratch, suites) })
	if err := steps.Wait(); err != nil {
		return err
	}

	r.deadline = max(changedSeconds, r.now()+leastTestSeconds)
	r.queue.budget.realTime = r.queue.budget.cores
	for _, s := range suites {
		var required, optional []string
		if s.short {
			required = alwaysRun[s.Dir]
		}
		if s.Dir == drills && s.e2e {
			required = []string{c.smoke}
		} else if slices.Contains(c.affected, s.pkg) {
			optional = s.tests
		}
		for _, test := range slices.Concat(required, optional) {
			r.add(changedJob(newJob(s, test, false, r.recorded, r.queue.budget), slices.Contains(required, test), slices.Contains(c.edited, s.pkg)))
		}
	}
	return nil
}

// changedJob gives a job its place in a run with -changed.
func changedJob(j *job, required, edited bool) *job {
	j.optional = !required
	if required {
		j.priority = j.seconds()
		j.cores = min(j.cores, leastFleetCores) // A smoke test's nodes have no race detector, unlike those that were recorded.
		return j
	}
	j.priority = -j.seconds() * j.cores
	if edited {
		j.priority /= changedWeight
	}
	return j
}

// shortCost derives the cost of a test with -short from its cost in a full run. A test that waits still waits as long.
func shortCost(p *pkg, test string, recorded times) (expected cost, known bool) {
	full, known := recorded[jobKey{suite: fullSuites(p)[0].name(), test: test}]
	if !known {
		full = unknownTest
	}
	cpu := full.cpu / shortSpeedup
	return cost{wall: max(full.wall-full.cpu-1, 0) + min(cpu, full.wall), cpu: cpu, memoryMiB: full.memoryMiB}, known
}

func checkFormat(ctx context.Context, files []string) error {
	files = slices.DeleteFunc(slices.Clone(files), func(file string) bool {
		_, err := os.Stat(file)
		return err != nil || path.Ext(file) != ".go"
	})
	goroot, err := output(gocmd.Command(ctx, "env", "GOROOT"))
	if err != nil || len(files) == 0 {
		return err
	}
	gofmt := path.Join(strings.TrimSpace(string(goroot)), "bin", "gofmt")
	unformatted, err := output(exec.CommandContext(ctx, gofmt, append([]string{"-s", "-l"}, files...)...))
	if len(unformatted) > 0 {
		return fmt.Errorf("these files need gofmt -s:\n%s", unformatted)
	}
	return err
}

func vet(ctx context.Context, packages []*pkg) (err error) {
	byModule := map[string][]string{}
	for _, p := range packages {
		byModule[p.Module.Dir] = append(byModule[p.Module.Dir], p.ImportPath)
	}
	for module, paths := range byModule {
		_, found := output(gocmd.Command(ctx, append([]string{"-C", module, "vet", "-tags=e2e"}, paths...)...))
		err = errors.Join(err, found)
	}
	return err
}
