// Soak runs the simulations, the stories and the drills on new seeds. Start it with scripts/soak, which first builds
// the programs that it runs.
//
// The ordinary tests run fixed simulation seeds, so that a change is judged by the same runs everywhere. They therefore never
// find a bug that needs another seed. The soak test is the search for those bugs. It exits with 1 if any run failed.
package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/pflag"
)

type config struct {
	duration  time.Duration
	only      string
	firstSeed uint64
	cores     int
	programs  string // The folder that holds the programs cellstone and sim.test.
	out       string
	commit    string
	nodeFlags []string

	// Several machines can share the drill scenarios. This one plays those whose index is shard modulo shards.
	shard, shards int
}

func main() {
	var cfg config
	pflag.DurationVar(&cfg.duration, "for", time.Hour, "start no run after this long; those under way are finished")
	pflag.StringVar(&cfg.only, "only", "", "run only the simulations, the stories, the drills, or (through scripts/soak) the known-bugs")
	pflag.Uint64Var(&cfg.firstSeed, "seed", 0, "the first seed (default: random)")
	pflag.IntVar(&cfg.cores, "cores", runtime.GOMAXPROCS(0), "how many cores to keep busy; allow 1 GB of memory for each")
	pflag.StringVar(&cfg.out, "out", "soak", "the `folder` in which the output of failed runs is kept")
	pflag.StringArrayVar(&cfg.nodeFlags, "node-flag", nil, "a `flag` for every node of the drills, such as --no-cgroups")
	pflag.IntVar(&cfg.shards, "shards", 1, "how many machines share the drill scenarios")
	pflag.IntVar(&cfg.shard, "shard", 0, "which of those machines this is, from 0")
	pflag.StringVar(&cfg.programs, "programs", "", "the `folder` that holds cellstone and sim.test; scripts/soak sets it")
	pflag.StringVar(&cfg.commit, "commit", "unknown", "the commit that they were built from; scripts/soak sets it")
	pflag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	failures, err := soak(ctx, cfg, os.Stdout)
	if err != nil {
		fmt.Fprintln(os.Stderr, "cannot run the soak test:", err)
		os.Exit(2)
	}
	if failures > 0 {
		os.Exit(1)
	}
}

func (cfg config) validate() error {
	switch {
	case cfg.only != "" && cfg.only != "simulations" && cfg.only != "stories" && cfg.only != "drills":
		return fmt.Errorf("--only is simulations, stories or drills, and not %q", cfg.only)
	case cfg.duration <= 0 || cfg.cores < 1:
		return fmt.Errorf("--for and --cores must be above zero")
	case cfg.shard < 0 || cfg.shard >= cfg.shards:
		return fmt.Errorf("--shard must be at least 0 and less than --shards")
	case cfg.programs == "":
		return fmt.Errorf("--programs is required; scripts/soak builds them")
	}
	return nil
}

func (cfg config) includes(part string) bool { return cfg.only == "" || cfg.only == part }

// soak returns how many runs failed. The simulations and the drills take turns, because a drill measures time, and must
// not be judged on a machine that the simulations keep busy.
func soak(ctx context.Context, cfg config, stdout io.Writer) (failures int, err error) {
	if err := cfg.validate(); err != nil {
		return 0, err
	}
	if err := os.MkdirAll(cfg.out, 0o755); err != nil {
		return 0, err
	}
	if cfg.firstSeed == 0 {
		// The ordinary tests use seeds below a million.
		cfg.firstSeed = 1e6 + rand.Uint64N(1e12)
	}
	r := &report{stdout: stdout, out: cfg.out, passed: map[string]int{}, failed: map[string]int{}}
	r.printf("Soak test of commit %s, for %v on %d cores, from seed %d.\n", cfg.commit, cfg.duration, cfg.cores, cfg.firstSeed)

	share := cfg.duration
	if cfg.only == "" {
		share /= 2
	}
	if cfg.includes("simulations") {
		runSimulations(ctx, cfg, time.Now().Add(share), r)
	}
	if cfg.includes("stories") && ctx.Err() == nil {
		err = runStories(ctx, cfg, r)
	}
	if cfg.includes("drills") && ctx.Err() == nil && err == nil {
		err = runDrills(ctx, cfg, time.Now().Add(share), r)
	}
	return r.summarize(cfg.commit), err
}

// A report counts runs by kind, and prints each failure as it happens. It is safe for concurrent use.
type report struct {
	stdout io.Writer
	out    string

	mu             sync.Mutex
	passed, failed map[string]int
	replays        []string
}

func (r *report) printf(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintf(r.stdout, format, args...)
}

func (r *report) pass(kind string, runs int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.passed[kind] += runs
}

// fail counts one failed run, and keeps its output in a file.
func (r *report) fail(kind string, seed uint64, reason, replay string, output []byte) {
	file := filepath.Join(r.out, fmt.Sprintf("%s-%d.log", kind, seed))
	if err := os.WriteFile(file, output, 0o644); err != nil {
		file = "lost: " + err.Error()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failed[kind]++
	r.replays = append(r.replays, replay)
	fmt.Fprintf(r.stdout, "FAILED %s, seed %d: %.300s\n  output: %s\n  replay: %s\n", kind, seed, reason, file, replay)
}

func (r *report) summarize(commit string) (failures int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintf(r.stdout, "\nCommit %s:\n", commit)
	kinds := []string{drillKind, storyKind}
	for _, s := range simulations {
		kinds = append(kinds, s.kind)
	}
	for _, kind := range kinds {
		fmt.Fprintf(r.stdout, "  %-26s %7d passed %4d failed\n", kind, r.passed[kind], r.failed[kind])
	}
	if len(r.replays) > 0 {
		fmt.Fprintln(r.stdout, "Replay the failures on the same commit with:")
	}
	for _, replay := range r.replays {
		fmt.Fprintln(r.stdout, " ", replay)
	}
	return len(r.replays)
}
