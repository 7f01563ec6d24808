//go:build e2e

package modeltest

import (
	"os/exec"
	"regexp"
	"testing"

	"github.com/cellstone/cellstone/internal/lab/mutants"
	"github.com/cellstone/cellstone/internal/lab/testjob"
)

// symptoms say how each mutant should show. Any other failure would only mean that it had broken something else.
var symptoms = map[string]string{
	"swept-live-key":        `a wrong answer|a wrong read of the expiry index`,
	"stale-prefetch":        `a wrong answer|a wrong read: `,
	"gap-in-filter":         `a wrong answer|a wrong read: \S+ is false`,
	"lasting-id-not-sought": `a wrong answer|a wrong read`,
	"stale-absence":         `a wrong answer|a wrong read`,
	"id-not-in-filter":      `a wrong answer|a wrong read`,

	"retry-file-deleted-early": `the store is corrupt: retry`,
}

func TestRandomSeedsCatchEveryMutantOfTheStore(t *testing.T) {
	for _, bug := range mutants.Bugs {
		if !bug.Store {
			continue
		}
		t.Run(bug.Name, func(t *testing.T) {
			testjob.Separate(t)
			program, err := bug.BuildTest(t.Context(), t.TempDir(), "./internal/storage/store/modeltest")
			if err != nil {
				t.Fatal(err)
			}
			output, _ := exec.CommandContext(t.Context(), program, "-seeds=500").CombinedOutput()
			caught := regexp.MustCompile(`seed \d+ failed: (`+symptoms[bug.Name]+`).*`).FindAll(output, -1)
			if symptoms[bug.Name] == "" || caught == nil {
				t.Fatalf("no seed showed that %s:\n%s", bug.Story, output)
			}
			t.Logf("%d of 500 seeds caught it, such as %s", len(caught), caught[0])
		})
	}
}
