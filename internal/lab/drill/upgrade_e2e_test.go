//go:build e2e

package drill_test

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/cellstone/cellstone/internal/lab/drill"
	"github.com/cellstone/cellstone/internal/lab/localfleet"
	"github.com/cellstone/cellstone/internal/lab/localfleet/fleettest"
	"github.com/cellstone/cellstone/internal/model/release"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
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

func TestOnlyAFoundingStartsAtTheNewestProtocol(t *testing.T) {
	t.Parallel()
	this, next := fleettest.PlainBinary(t), plant(t, "next-release")
	for name, directory := range map[string]bool{"a lone cell": false, "a fleet": true} {
		t.Run(name, func(t *testing.T) {
			must := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			ctx, cancel := context.WithTimeout(t.Context(), 2*fleettest.Patience)
			defer cancel()
			fleet := fleettest.Up(t, localfleet.Spec{Binary: this, Shape: localfleet.Shape{Cells: 1, Nodes: 3, Domains: 3, Directory: directory}})
			must(awaitUpgrade(ctx, fleet, adminapi.UpgradeDone))

			// A node with an empty disk, a new node and a new cell all come with the next build.
			founders, err := fleet.Nodes()
			must(err)
			must(fleet.SetBinary(this, localfleet.Names(founders)...))
			const wiped = "east-1-n1"
			must(fleet.SetBinary(next, wiped))
			must(fleet.Kill(wiped))
			must(fleet.Wipe(wiped))
			_, err = localfleet.Up(ctx, fleet.Dir(), localfleet.Spec{Binary: next, Tethered: true})
			must(err)
			_, err = fleet.AddTo("east-1", 1, "checkout", "rack-1")
			must(err)
			if directory {
				_, err = fleet.AddCell(ctx, "west", func(string) {})
				must(err)
			}
			must(awaitUpgrade(ctx, fleet, adminapi.UpgradeRolling))
		})
	}
}

// awaitUpgrade waits until every node writes this build's protocol, and the upgrade is in some state.
func awaitUpgrade(ctx context.Context, fleet *localfleet.Fleet, state adminapi.UpgradeState) error {
	nodes, err := fleet.Nodes()
	if err != nil {
		return err
	}
	return adminapi.Retry(ctx, func(string) {}, func(ctx context.Context) error {
		u, err := adminapi.MethodUpgradeStatus.Call(ctx, adminapi.Client{Addr: nodes[0].Addr, Token: fleet.Token()}, nil)
		if err != nil {
			return err
		}
		heard := 0
		for _, build := range u.Builds {
			heard += len(build.Nodes)
		}
		if heard != len(nodes) || u.State != state || u.Active != release.Newest {
			return fmt.Errorf("of %d nodes, the upgrade is %+v", len(nodes), u)
		}
		return nil
	})
}
