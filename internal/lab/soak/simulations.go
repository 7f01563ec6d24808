package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// A simulation is one of the seeded tests of package sim.
type simulation struct {
	kind string
	test string

	// batch is how many seeds one process runs. Each batch takes roughly 20 seconds of one core, so the simulations get
	// similar shares of the time. A batch stays below the number of seeds from which the test demands that every kind of event
	// has happened, since chance would fail that demand now and then.
	batch uint64
}

var simulations = []simulation{
	{"cell-simulation", "TestSeeds", 30},
	{"slow-machine-simulation", "TestSlowMachineSeeds", 10},
	{"replacement-simulation", "TestReplacementSeeds", 7},
	{"fleet-simulation", "TestFleetSeeds", 4},
	{"keeper-simulation", "TestKeeperSeeds", 3},
	{"cart-simulation", "TestCartSeeds", 2},
	{"standing-order-simulation", "TestStandingOrderSeeds", 2},
	{"shared-table-simulation", "TestSharedTableSeeds", 2},
	{"job-simulation", "TestJobSeeds", 8},
	{"fleet-job-simulation", "TestFleetJobSeeds", 2},
	{"elastic-simulation", "TestElasticSeeds", 4},
	{"fleet-elastic-simulation", "TestFleetElasticSeeds", 2},
	{"going-back-simulation", "TestGoingBackSeeds", 5},
	{"adoption-simulation", "TestAdoptionInFleetSeeds", 3},
	{"rival-simulation", "TestRivalSeeds", 5},
	{"large-range-simulation", "TestLargeRangeSeeds", 7},
	{"backfill-simulation", "TestBackfillSeeds", 2},
	{"feed-simulation", "TestFeedSeeds", 3},
	{"table-simulation", "TestTableSeeds", 2},
	{"tenant-simulation", "TestTenantSeeds", 2},
	{"restore-simulation", "TestRestoreSeeds", 3},
	{"hasty-operator-simulation", "TestHastyOperatorSeeds", 5},
	{"hasty-keeper-simulation", "TestHastyKeeperSeeds", 3},
	{"hasty-growth-simulation", "TestHastyGrowthSeeds", 2},
	{"recovery-simulation", "TestRecoverySeeds", 4},
	{"reunion-simulation", "TestReunionSeeds", 10},
	{"former-voter-simulation", "TestOldFormerVoterSeeds", 10},
	{"wiped-majority-simulation", "TestWipedMajoritySeeds", 10},
}

// batchTimeout turns a simulation that never ends into a failure.
const batchTimeout = 15 * time.Minute

var failedSeed = regexp.MustCompile(`seed (\d+) failed (.*)`)

// runSimulations keeps every core busy with batches of seeds until the deadline. No seed is run twice.
func runSimulations(ctx context.Context, cfg config, deadline time.Time, r *report) {
	var seedsTaken, batchesTaken atomic.Uint64
	var workers sync.WaitGroup
	for range cfg.cores {
		workers.Go(func() {
			for ctx.Err() == nil && time.Now().Before(deadline) {
				s := simulations[batchesTaken.Add(1)%uint64(len(simulations))]
				first := cfg.firstSeed + seedsTaken.Add(s.batch) - s.batch
				s.runBatch(ctx, cfg, first, r)
			}
		})
	}
	workers.Wait()
}

// simulator returns a command that runs the tests of package sim on one core, with those that CI leaves out.
func (cfg config) simulator(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, filepath.Join(cfg.programs, "sim.test"), args...)
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1", "CELLSTONE_SOAK=1")
	return cmd
}

func (s simulation) runBatch(ctx context.Context, cfg config, first uint64, r *report) {
	cmd := cfg.simulator(ctx, "-test.run=^"+s.test+"$", "-test.timeout="+batchTimeout.String(),
		fmt.Sprint("-seed=", first), fmt.Sprint("-seeds=", s.batch), fmt.Sprint("-failures=", s.batch))
	output, err := cmd.CombinedOutput()
	if err == nil {
		r.pass(s.kind, int(s.batch))
		return
	}
	if interrupted(ctx) {
		return
	}
	replay := fmt.Sprintf("CELLSTONE_SOAK=1 go test ./internal/lab/sim -run '^%s$'", s.test)
	failures := failedSeed.FindAllSubmatch(output, -1)
	for _, failure := range failures {
		seed, _ := strconv.ParseUint(string(failure[1]), 10, 64)
		r.fail(s.kind, seed, string(failure[2]), fmt.Sprintf(`%s -seed %d -trace-to "$PWD/trace.txt"`, replay, seed), output)
	}
	const testFailed = 1 // A panic or a timeout exits with 2.
	if len(failures) > 0 && cmd.ProcessState.ExitCode() == testFailed {
		r.pass(s.kind, int(s.batch)-len(failures))
		return
	}
	// The process crashed, so it is not known which seed was to blame, or which had passed.
	r.fail(s.kind, first, "the batch ended with "+err.Error(), fmt.Sprintf("%s -seed %d -seeds %d", replay, first, s.batch), output)
}

// interrupted reports whether a child process ended because the soak test was told to stop. Ctrl-C reaches the child and
// this process together, so the context may end a moment after the child has.
func interrupted(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return true
	case <-time.After(100 * time.Millisecond):
		return false
	}
}
