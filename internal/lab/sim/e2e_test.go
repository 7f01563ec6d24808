//go:build e2e

package sim

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/cellstone/cellstone/internal/lab/gocmd"
	"github.com/cellstone/cellstone/internal/lab/mutants"
	"github.com/cellstone/cellstone/internal/lab/testjob"
)

func TestHundredsOfSeeds(t *testing.T) {
	output, err := gocmd.Command(t.Context(), "test", "-count=1", "-timeout=50m", "-run=TestSeeds", "-seed=1001", "-seeds=300").CombinedOutput()
	if err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

func TestHundredsOfFleetSeeds(t *testing.T) {
	output, err := gocmd.Command(t.Context(), "test", "-count=1", "-timeout=50m", "-run=TestFleetSeeds", "-seed=1001", "-seeds=200").CombinedOutput()
	if err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

// With this many seeds, TestJobSeeds also fails if any kind of event in jobs.go never happens.
func TestAHundredJobSeeds(t *testing.T) {
	args := []string{"test", "-count=1", "-timeout=50m", "-run=TestJobSeeds", fmt.Sprint("-seeds=", enoughJobSeeds)}
	output, err := gocmd.Command(t.Context(), args...).CombinedOutput()
	if err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

// With this many seeds, TestRecoverySeeds also fails if any of its faults never happens.
func TestDozensOfRecoverySeeds(t *testing.T) {
	args := []string{"test", "-count=1", "-timeout=50m", "-run=TestRecoverySeeds", fmt.Sprint("-seeds=", enoughRecoverySeeds)}
	output, err := gocmd.Command(t.Context(), args...).CombinedOutput()
	if err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

// symptoms say how each planted bug should show. Any other failure would only
// mean that the bug had broken something else.
var symptoms = map[string]string{
	"early-ack":             `when it was synced only on`,
	"unconfirmed-read":      `is not linearizable \(Illegal\)`,
	"trusted-disk":          `is not linearizable \(Illegal\)|differs|have both led|has two entries|has lost the map|another replica had`,
	"forgotten-retry":       `ran a second time`,
	"unsynced-retry-file":   `the store is corrupt: retry`,
	"uncounted-expire":      `a frame cannot be read: malformed frame`,
	"uncounted-kept-rows":   `a frame cannot be read: malformed frame`,
	"unstreamable-entry":    `a message of \d+ bytes cannot be sent`,
	"zero-lag":              `lag understated`,
	"no-fence":              `two homes`,
	"unfenced-node":         `two homes`,
	"range-watermarks":      `no prefix`,
	"stale-page":            `that are not the same in the standby|expiry index`,
	"skipped-by-watch":      `lag understated|no prefix`,
	"unrecovered-partition": `lag understated|no prefix|that are not the same in the standby`,
	"one-witness":           `an old home answers|a home is behind its standby`,
	"unheard-failed-cell":   `an old home answers|a home is behind its standby`,
	"silent-salvage":        `P2[56]: cart`,
	"silent-loss":           `the last change of|a counter fell or repeated`,
	"skipped-log":           `the last change of|did not rise by one|is missing|lacks the acknowledged write`,
	"early-grant":           `two instances`,
	"no-task-fence":         `an old lease wrote`,
	"two-pools":             `two pools`,
	"own-clock":             `has moved the time of|refused a true date`,
	"own-clock-at-start":    `has moved the time of|refused a true date`,
	"client-clock":          `refused a true date`,
	"own-clock-for-jobs":    `wrong date|ended early`,
}

// sideEffects are other ways in which a planted bug really shows. A seed that fails in such a way neither counts
// as catching the bug, nor uses up one of the failures within which the symptom must show.
var sideEffects = map[string]string{
	"unfenced-node": `loss understated`, // No client reached the old home after the new one had answered.

	// The scheduler's clock jumped by over a day, so it forgot a job that had just ended.
	"own-clock-for-jobs": `an accepted job is dropped`,
}

// commonSideEffects show about as often as their bug's symptom. See expectShareOfSymptom.
var commonSideEffects = map[string]string{
	"no-fence":     `loss understated`,
	"trusted-disk": `converging took more than|ran a second time`, // Its leader never sends again what the old disk lacks.
}

// allowedFailures is how many seeds may fail before one must have shown the symptom.
const allowedFailures = 3

func TestRandomSeedsCatchEveryPlantedBug(t *testing.T) {
	for _, bug := range mutants.Bugs {
		if bug.Store {
			continue
		}
		t.Run(bug.Name, func(t *testing.T) {
			testjob.Separate(t)
			program, err := bug.BuildTest(t.Context(), t.TempDir(), "./internal/lab/sim")
			if err != nil {
				t.Fatal(err)
			}
			run := "-test.run=TestSeeds"
			if bug.Fleet {
				run = "-test.run=TestFleetSeeds"
			} else if bug.Backfills {
				run = "-test.run=TestBackfillSeeds"
			} else if bug.Carts {
				run = "-test.run=TestCartSeeds"
			} else if bug.Feeds {
				run = "-test.run=TestFeedSeeds"
			} else if bug.Restores {
				run = "-test.run=TestRestoreSeeds"
			} else if bug.Jobs {
				run = "-test.run=TestJobSeeds"
			}
			if other := commonSideEffects[bug.Name]; other != "" {
				expectShareOfSymptom(t, program, run, regexp.MustCompile(symptoms[bug.Name]), regexp.MustCompile(other))
				return
			}
			args := []string{run, "-seeds=1000", fmt.Sprint("-failures=", allowedFailures)}
			if sideEffect := sideEffects[bug.Name]; sideEffect != "" {
				args = append(args, "-until="+symptoms[bug.Name], "-uncounted="+sideEffect)
			}
			cmd := exec.CommandContext(t.Context(), program, args...)
			if bug.Large {
				// Only these seeds could show it. Each takes a gigabyte, so two run at a time.
				cmd = exec.CommandContext(t.Context(), program, run, "-seed=5", "-step=12", "-seeds=80", "-failures=1")
				cmd.Env = append(cmd.Environ(), "GOMAXPROCS=2")
			}
			output, _ := cmd.CombinedOutput()
			caught := regexp.MustCompile(`seed \d+ failed .*(` + symptoms[bug.Name] + `).*`).Find(output)
			if symptoms[bug.Name] == "" || caught == nil {
				t.Fatalf("no seed showed that %s:\n%s", bug.Story, output)
			}
			t.Logf("%s", caught)
		})
	}
}

// expectShareOfSymptom is for a bug that shows in two ways about equally often, so that chance decides which comes
// first. It demands the symptom in a larger share of the failures than allowedFailures does, but of a larger sample.
// Every other failure must show the side effect. See journal/651.
func expectShareOfSymptom(t *testing.T, program, run string, symptom, sideEffect *regexp.Regexp) {
	const wanted, sample = 3, 8
	output, _ := exec.CommandContext(t.Context(), program, run, "-seeds=1000", fmt.Sprint("-failures=", sample)).CombinedOutput()
	failures := failuresBySeed(output)
	if len(failures) < sample {
		t.Fatalf("%d seeds failed, want %d:\n%s", len(failures), sample, output)
	}
	shown := 0
	for i, failure := range failures {
		switch {
		case symptom.MatchString(failure.text):
			if i < sample { // How many more seeds were under way depends on the number of cores.
				shown++
				t.Log(failure.text)
			}
		case !sideEffect.MatchString(failure.text):
			t.Errorf("the bug broke something else: %s", failure.text)
		}
	}
	if shown < wanted {
		t.Errorf("%d of the first %d failures showed %q, want at least %d:\n%s", shown, sample, symptom, wanted, output)
	}
}

type seedFailure struct {
	seed int
	text string
}

// failuresBySeed returns the failures in the output of a sweep, in the order of their seeds.
func failuresBySeed(output []byte) (failures []seedFailure) {
	for _, match := range regexp.MustCompile(`seed (\d+) failed .*`).FindAllStringSubmatch(string(output), -1) {
		seed, _ := strconv.Atoi(match[1])
		failures = append(failures, seedFailure{seed, match[0]})
	}
	slices.SortFunc(failures, func(a, b seedFailure) int { return cmp.Compare(a.seed, b.seed) })
	return failures
}

// Most stories reach only their own check, so one build lacks them all. With CELLSTONE_SOAK=1, each has a build of its own.
func TestStoriesCatchEveryMissingCheck(t *testing.T) {
	const reachesAnother = "order-ignores-standbys" // Its needless failover would meet wait-ignores-standby.
	build := func(bug mutants.Bug) string {
		program, err := bug.BuildTest(t.Context(), t.TempDir(), "./internal/lab/sim")
		if err != nil {
			t.Fatal(err)
		}
		return program
	}
	lacksAll := build(mutants.AllMissingChecks())
	for _, check := range mutants.MissingChecks {
		program := lacksAll
		if os.Getenv("CELLSTONE_SOAK") != "" || check.Name == reachesAnother {
			program = build(check.Bug)
		}
		output, _ := exec.CommandContext(t.Context(), program, "-test.run="+check.Test+"$").CombinedOutput()
		if !regexp.MustCompile(`seed \d+ failed .*(` + check.Symptom + `)`).Match(output) {
			t.Errorf("%s did not catch %s:\n%s", check.Test, check.Name, output)
		}
	}
}
