//go:build e2e

package drill_test

import (
	"os"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/drill"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
)

func TestALoadedFleetIsUpgradedNodeByNode(t *testing.T) {
	t.Parallel()
	o := drill.Options{Binary: fleettest.PlainBinary(t), NextBinary: plant(t, "next-release"), Patience: fleettest.Patience}
	if report := playDrill(t, drill.Upgrade, o); !report.Passed || len(report.Scenes) == 0 {
		t.Fatal(report.Verdict())
	}
}

func TestAFormatThatIsWrittenBeforeItIsActiveIsCaught(t *testing.T) {
	if os.Getenv("CELLSTONE_SOAK") == "" {
		t.Skip("it waits over four minutes for a fleet that has halted; set CELLSTONE_SOAK=1 to run it")
	}
	t.Parallel()
	o := drill.Options{Binary: fleettest.PlainBinary(t), NextBinary: plant(t, "ungated-release"), Patience: 30 * time.Second}
	if report := playDrill(t, drill.Upgrade, o); report.Passed || !report.Findings.Has(drill.NodeCrashed) {
		t.Errorf("want the check %s to fail", drill.NodeCrashed)
	}
}
