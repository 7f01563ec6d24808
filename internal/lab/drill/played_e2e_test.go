//go:build e2e

package drill_test

import (
	"slices"
	"testing"

	"github.com/cellstone/cellstone/internal/lab/drill"
)

// A drill silently leaves out the scenarios that do not fit its fleet, so a smaller fleet in a test can lose one. This
// starts no process. TestTheDocsNameTheScenes shows that docs/promises/tests.md cites no other scenarios than these.
func TestEveryScenarioIsPlayed(t *testing.T) {
	for _, d := range drill.All {
		played, err := d.ScenariosPlayed(optionsInTests(d))
		if err != nil {
			t.Errorf("%s: %v", d.Name, err)
		}
		for _, scenario := range d.SceneNames() {
			if !slices.Contains(played, scenario) {
				t.Errorf("no test plays %s/%s", d.Name, scenario)
			}
		}
	}
}

// optionsInTests returns the options of the test that plays a whole drill.
func optionsInTests(d drill.Drill) drill.Options {
	switch {
	case d.Name == "stampede":
		return leanStampede("")
	case showedOfJobs[d.Name] != nil:
		return withJobs("") // TestEverySceneWithJobsPasses
	case d.Defaults.Cells > 1:
		return betweenCells(d.Name, "") // TestEverySceneBetweenCellsPasses
	}
	return short[d.Name] // TestEveryDrillPasses
}
