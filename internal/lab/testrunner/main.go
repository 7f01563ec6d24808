// Testrunner runs Cellstone's tests for scripts/test, which installs what they need and says how to call it.
//
// It builds every test program once, asks each for its tests, and runs each test as a process of its own. All these jobs
// wait in one queue, longest first, and start when their recorded cost fits in the machine's cores and memory. The run
// fails unless every listed test reports a result. settings.go has all that can be tuned.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cellstone/cellstone/internal/platform/proc"
)

var (
	runFlag     = flag.String("run", "", "run only the tests that match this `pattern`; what follows its first slash selects subtests")
	verboseFlag = flag.Bool("v", false, "print the output of the tests that pass too")
	outFlag     = flag.String("out", "test-results", "write the results in this `folder`")
	changedFlag = flag.Bool("changed", false, "run what a change affects, for about three minutes")
	baseFlag    = flag.String("base", "main", "with -changed, the change is all that differs from where this `branch` was left")
)

func main() {
	becomeSupervisor()
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	ok, err := test(ctx)
	stop()
	if err != nil {
		fmt.Println("== FAILED:", err)
	}
	if !ok || err != nil {
		os.Exit(1)
	}
}

func test(ctx context.Context) (ok bool, err error) {
	r := &run{began: time.Now(), queue: newQueue(budgetOfThisMachine()), queued: map[jobKey]bool{}, processes: map[*job]*process{}}
	r.pace.last = proc.OwnProcessors()
	if r.recorded, err = parseTimes(recordedTimes); err != nil {
		return false, err
	}
	if r.report, err = newReport(os.Stdout, *outFlag, *verboseFlag); err != nil {
		return false, err
	}
	if r.scratch, err = os.MkdirTemp("", "cellstone-tests-"); err != nil {
		return false, err
	}
	defer os.RemoveAll(r.scratch)
	os.Chmod(r.scratch, 0o755) // Tasks run the program too, and as another user if we are root.
	packages, err := listPackages(ctx)
	if err != nil {
		return false, err
	}
	if *changedFlag {
		err = r.queueChanged(ctx, packages, *baseFlag)
	} else {
		err = r.queueNamed(ctx, packages, flag.Args(), *runFlag)
	}
	if err != nil {
		return false, err
	}
	r.measurePace(r.queue.budget.cores) // The build could use them all.
	fmt.Printf("== %v: built; %d tests should take about %s\n", duration(r.now()), r.queue.left(), roughly(r.estimate()))
	r.play(ctx)
	if !*changedFlag {
		err = r.report.writeTimes(r.recorded, flag.NArg() == 0 && *runFlag == "")
	}
	ok, reportErr := r.report.finish(r.now())
	return ok, errors.Join(err, reportErr)
}

// queueNamed builds and queues the tests of a full run, or those of them that were named.
func (r *run) queueNamed(ctx context.Context, packages []*pkg, names []string, pattern string) error {
	top, below, _ := strings.Cut(pattern, "/")
	wanted, err := regexp.Compile(top)
	if err != nil {
		return fmt.Errorf("-run: %w", err)
	}
	if packages, err = named(packages, names); err != nil {
		return err
	}
	var suites []*suite
	for _, p := range packages {
		if p.hasTests() {
			suites = append(suites, fullSuites(p)...)
		}
	}
	r.announce(suites, wanted)
	if err := build(ctx, r.scratch, suites); err != nil {
		return err
	}
	for _, s := range suites {
		for _, test := range s.tests {
			if wanted.MatchString(test) {
				j := newJob(s, test, false, r.recorded, r.queue.budget)
				if j.below = below; below != "" {
					j.later = nil
				}
				r.add(j)
			}
		}
	}
	if r.queue.left() == 0 {
		return errors.New("no test matches")
	}
	return nil
}

// announce says how long the recorded tests should take. It does not wait for the build, which can take minutes.
func (r *run) announce(suites []*suite, wanted *regexp.Regexp) {
	model := newQueue(r.queue.budget)
	for _, s := range suites {
		name := s.name()
		for key := range r.recorded {
			if key.suite == name && !key.alone && !strings.Contains(key.test, "/") && wanted.MatchString(key.test) {
				model.add(newJob(s, key.test, false, r.recorded, model.budget))
			}
		}
	}
	fmt.Printf("== building %d test programs; on %.0f cores, their tests should then take about %s\n",
		len(suites), model.budget.cores, roughly(model.estimate(0)))
}

// named returns the packages that have one of the names, such as ./client or ./internal/jobs/..., or all if there is none.
func named(packages []*pkg, names []string) ([]*pkg, error) {
	if len(names) == 0 {
		return packages, nil
	}
	var found []*pkg
	for _, name := range names {
		dir, recursive := strings.CutSuffix(name, "/...")
		dir = path.Clean(dir)
		matches := func(p *pkg) bool {
			return p.Dir == dir || recursive && (dir == "." || strings.HasPrefix(p.Dir, dir+"/"))
		}
		if !slices.ContainsFunc(packages, matches) {
			return nil, fmt.Errorf("%s is not a package; name folders from the root, after any flags, as in: -run Lease ./internal/jobs/... ./client", name)
		}
		for _, p := range packages {
			if matches(p) && !slices.Contains(found, p) {
				found = append(found, p)
			}
		}
	}
	return found, nil
}
