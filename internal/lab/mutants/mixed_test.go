package mutants

import (
	"os"
	"regexp"
	"testing"

	"github.com/cellstone/cellstone/internal/lab/gocmd"
	"github.com/cellstone/cellstone/internal/lab/seedrange"
)

func TestTheSearchesThatMixFeaturesFindTheirBugs(t *testing.T) {
	if os.Getenv("CELLSTONE_SOAK") == "" {
		t.Skip("it builds the program once for each bug, so it is left to the soak test")
	}
	root, err := gocmd.Root()
	if err != nil {
		t.Fatal(err)
	}
	for _, bug := range Mixed {
		t.Run(bug.Name, func(t *testing.T) {
			overlay, err := bug.Overlay(t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			cmd := gocmd.Command(t.Context(), append([]string{"test", "-tags=e2e", "-vet=off", "-count=1", "-timeout=0", bug.Package, "-run=^" + bug.Search + "$"}, bug.Args...)...)
			// Through GOFLAGS the bug also reaches a server that the search builds.
			cmd.Dir, cmd.Env = root, append(cmd.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+overlay)
			if len(bug.Args) == 0 {
				cmd.Env = append(cmd.Env, seedrange.Variable+"=1+60")
			}
			output, _ := cmd.CombinedOutput()
			found := regexp.MustCompile(`.*(` + bug.Symptom + `).*`).Find(output)
			if found == nil {
				t.Fatalf("no seed showed that %s:\n%s", bug.Story, output)
			}
			t.Logf("%s", found)
		})
	}
}
