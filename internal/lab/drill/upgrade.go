package drill

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// UnsafeUpgrade is the check that an upgrade is finalized only among new builds, and then shuts the old build out.
const UnsafeUpgrade history.Check = "unsafe_upgrade"

// Upgrade is not among All, because it needs a second program: Options.NextBinary.
var Upgrade = Drill{
	Name: "upgrade", Summary: "Upgrade every node to a new protocol, one at a time, go back, and finalize through crashes",
	Defaults: manyCells(Options{LightRecord: true}), // A backup needs a command that knows the new protocol.
	Scenes:   []Scene{{Name: "every-node", play: upgradeEveryNode}},
	once:     true, hurried: true,
}

func upgradeEveryNode(s *stage) {
	nodes := shuffled(s.dice, s.nodes())
	early, late := nodes[:len(nodes)*2/3], nodes[len(nodes)/2:]
	s.roll(s.NextBinary, early)
	s.roll(s.Binary, among(early, late))
	s.expectUpgrade(adminapi.UpgradeRolling)
	if _, err := s.finalizeOnce(); err == nil {
		s.fail(UnsafeUpgrade, "the upgrade was finalized while %v ran the old build", late)
	}

	lost := s.anyHome()
	s.kill(s.nodesOf(lost)...)
	s.failOver(lost)
	s.bringBack(lost)

	s.roll(s.NextBinary, late)
	s.expectUpgrade(adminapi.UpgradeReady)
	s.finalizeThroughCrashes()
	s.expectShutOut(pick(s.dice, s.nodesOf(s.anyHome())))
}

// roll restarts nodes with a program as docs/operations/upgrade.md says, and no call may fail meanwhile.
func (s *stage) roll(program string, nodes []string) {
	defer s.expectNoErrors()()
	s.must(s.fleet.SetBinary(program, nodes...))
	s.restartInTurn(nodes)
}

func (s *stage) finalizeOnce() (adminapi.Upgrade, error) {
	ctx, cancel := s.patiently()
	defer cancel()
	return adminapi.MethodFinalize.Call(ctx, s.listenerIn(s.cells()...), nil)
}

// expectUpgrade waits until every node has reported, and the upgrade is in one of some states.
func (s *stage) expectUpgrade(states ...adminapi.UpgradeState) {
	s.insist(fmt.Sprint("find the upgrade ", states), s.cells(), func(ctx context.Context, node adminapi.Client) error {
		u, err := adminapi.MethodUpgradeStatus.Call(ctx, node, nil)
		if err == nil && (!slices.Contains(states, u.State) || len(u.Unheard) > 0) {
			return fmt.Errorf("it is %s, with no report from %v", u.State, u.Unheard)
		}
		return err
	})
}

// finalizeThroughCrashes kills a cell's controller and the directory's just after each step has begun to spread.
func (s *stage) finalizeThroughCrashes() {
	for last := adminapi.UpgradeState(""); last != adminapi.UpgradeDone; {
		victims := []string{s.cellLeaderAmong(s.anyHome()), s.directoryLeader()}
		s.insist("finalize the upgrade", s.cells(), func(ctx context.Context, node adminapi.Client) error {
			u, err := adminapi.MethodFinalize.Call(ctx, node, nil)
			if err == nil && u.State == last {
				return fmt.Errorf("it is still %s", last)
			} else if err == nil {
				last = u.State
			}
			return err
		})
		s.kill(victims...)
		s.restart(victims...)
		for _, node := range victims {
			s.awaitReady(node)
		}
	}
}

// expectShutOut starts a node with the old program, first on its own folder and then on an empty one.
func (s *stage) expectShutOut(node string) {
	s.awaitReady(node)
	s.stop(node)
	s.must(s.fleet.SetBinary(s.Binary, node))
	if err := s.fleet.Restart(node); err != nil {
		s.say("%s exited at once", node) // It may also listen for a moment first.
	}
	s.awaitLogged(node, "has been finalized, and this build knows only")
	s.must(s.fleet.Kill(node))
	s.must(s.fleet.Wipe(node))
	s.must(s.fleet.Restart(node))
	s.awaitLogged(node, "runs another version")

	s.must(s.fleet.SetBinary(s.NextBinary, node))
	s.restart(node)
	s.awaitReady(node)
	s.expectUpgrade(adminapi.UpgradeDone) // Its new folder has learned the stage from the others.
}

func (s *stage) awaitLogged(node, text string) {
	ctx, cancel := s.patiently()
	defer cancel()
	file := s.fleetNodes(node)[0].LogFile
	s.must(adminapi.Retry(ctx, func(string) {}, func(context.Context) error {
		log, err := os.ReadFile(file)
		if err == nil && !strings.Contains(string(log), text) {
			return fmt.Errorf("%s has not logged %q", node, text)
		}
		return err
	}))
}
