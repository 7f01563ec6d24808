package membership_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/control/membership"
	"github.com/cellstone/cellstone/internal/platform/adminapi"
)

func TestInitFoundsNoCellWhileAJoinAddressIsSilent(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(3)
		wiped := f.nodes[1]
		f.wipe(wiped)
		f.nodes[0].freeze(true)
		f.nodes[2].freeze(true)
		defer f.nodes[0].freeze(false)
		defer f.nodes[2].freeze(false)
		f.start(wiped)
		if err := f.admin(wiped).Init(t.Context()); err == nil {
			t.Error("a node founded a second cell, because its peers were silent for half a second")
		}
	})
}

func TestANodeWhoseFlagsContradictItsCellIsRefused(t *testing.T) {
	for flag, spoil := range map[string]func(*node){
		"--region":    func(n *node) { n.Region = "west" },
		"--directory": func(n *node) { n.Policy.InFleet = true },
	} {
		t.Run(flag, func(t *testing.T) {
			story(t, func(t *testing.T, f *fleet) {
				f.up(3)
				check := func(who string, err error) {
					if !errors.Is(err, membership.ErrMisconfigured) || !strings.Contains(err.Error(), flag) {
						t.Errorf("%s with another %s: %v", who, flag, err)
					}
				}
				f.nodes[1].stop()
				restarted := *f.nodes[1]
				spoil(&restarted)
				check("a restart", f.tryStart(&restarted))

				newcomer := &node{Config: restarted.Config, disk: vfs.NewCrashableMem()}
				newcomer.Name, newcomer.Addr = "newcomer", "newcomer:1"
				f.start(newcomer)
				check("a new node", newcomer.exit())
				if nodes := f.nodes[0].member.Map().Nodes; len(nodes) != 3 {
					t.Errorf("the new node was admitted: %+v", nodes)
				}
			})
		})
	}
}

// The cell has no table yet, so only its founding can say that it is in a fleet.
func TestANodeOfANewFleetCannotRestartWithoutItsDirectory(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		n := &node{disk: vfs.NewCrashableMem(), Config: membership.Config{Name: "n1", Addr: "host1:1", Domain: "a", Cell: "east-1", Dir: "/"}}
		n.Policy.InFleet = true
		f.start(n)
		f.must(f.admin(n).Init(t.Context()))
		n.stop()
		n.Policy.InFleet = false
		if err := f.tryStart(n); !errors.Is(err, membership.ErrMisconfigured) {
			t.Errorf("it started with %v", err)
		}
	})
}

func TestOnlyTheNodeThatIsMeantTrustsItsDisk(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(3)
		operator, cellID := f.admin(f.nodes[2]), f.nodes[2].member.Map().CellID
		f.wantCode(operator.Trust(t.Context(), adminapi.TrustRequest{Node: "n2", CellID: cellID}), adminapi.Refused, "wrong_node")
		f.wantCode(operator.Trust(t.Context(), adminapi.TrustRequest{Node: "n3", CellID: "other"}), adminapi.Refused, "wrong_node")
		f.must(operator.Trust(t.Context(), adminapi.TrustRequest{Node: "n3", CellID: cellID}))
	})
}

// The cell has outlived the only join address of its nodes, and the command runs as soon as that node is back.
func TestInitFoundsNoCellOnAWipedNodeThatItsCellIsLookingFor(t *testing.T) {
	for delay := time.Duration(0); delay < 3*time.Second; delay += 700 * time.Millisecond {
		story(t, func(t *testing.T, f *fleet) {
			f.up(6)
			founder, cellID := f.nodes[0], f.nodes[0].member.Map().CellID
			f.wipe(founder)
			time.Sleep(2*time.Minute + delay)
			f.start(founder)
			err := f.admin(founder).Init(t.Context())
			time.Sleep(10 * time.Second)
			if got := founder.member.Map(); got == nil || got.CellID != cellID {
				t.Errorf("the node is not back in its cell; the command ended with %v", err)
			}
		})
	}
}
