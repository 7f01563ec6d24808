package drill

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cellstone/cellstone/internal/lab/check/history"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

// UnsafeUpgrade is the check that an upgrade is finalized only among new builds, and then shuts the old build out.
const UnsafeUpgrade history.Check = "unsafe_upgrade"

// readsNextFormat is what Options.NextBinary logs once it has applied an entry of its new kind. See mutants.NextRelease.
const readsNextFormat = "applied an entry of the next release"

// Upgrade is not among All, because it needs a second program: Options.NextBinary.
var Upgrade = Drill{
	Name: "upgrade", Summary: "Upgrade every node to a new protocol, one at a time, go back, and finalize through crashes",
	Defaults: manyCells(Options{LightRecord: true}), // A backup needs a command that knows the new protocol.
	Scenes:   []Scene{{Name: "every-node", play: upgradeEveryNode}},
	once:     true, hurried: true, tills: true,
}

func upgradeEveryNode(s *stage) {
	nodes := s.mixingOrder()
	early, late := nodes[:len(nodes)*2/3], nodes[len(nodes)/2:]
	s.roll(s.NextBinary, early)
	s.roll(s.Binary, among(early, late))
	s.expectUpgrade(adminapi.UpgradeRolling)
	if _, err := s.finalizeOnce(); err == nil {
		s.fail(UnsafeUpgrade, "the upgrade was finalized while %v ran the old build", late)
	}

	s.failOverThroughAKeeper()

	s.roll(s.NextBinary, late)
	s.expectUpgrade(adminapi.UpgradeReady)
	s.finalizeThroughCrashes()
	for _, node := range s.nodesOf(s.cells()...) {
		s.awaitLogged(node, readsNextFormat)
	}
	s.expectShutOut(pick(s.dice, s.nodesOf(s.anyHome())))
}

// mixingOrder has a node of every cell, and of the directory, in each of its halves.
func (s *stage) mixingOrder() []string {
	var first, middle, last []string
	for _, name := range append(s.cells(), directory) {
		nodes := shuffled(s.dice, s.nodesOf(name))
		first, last, middle = append(first, nodes[0]), append(last, nodes[1]), append(middle, nodes[2:]...)
	}
	return slices.Concat(shuffled(s.dice, first), shuffled(s.dice, middle), shuffled(s.dice, last))
}

// failOverThroughAKeeper loses a home whose last orders and waiting writes have not reached its standby.
func (s *stage) failOverThroughAKeeper() {
	span := pick(s.dice, s.keptSpans())
	s.sever(span.Home, span.Standby)
	cut := time.Now()
	s.insist("see the keeper confirm a write", []string{span.Keeper}, func(context.Context, adminapi.Client) error {
		_, payments := s.tills.between(cut, time.Now())
		if !slices.ContainsFunc(payments, func(p payment) bool { return p.err == nil && spanContains(span, p.key) }) {
			return fmt.Errorf("span %d has taken no waiting write", span.ID)
		}
		return nil
	})
	s.kill(s.nodesOf(span.Home)...)
	s.failOver(span.Home)
	s.bringBack(span.Home)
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
