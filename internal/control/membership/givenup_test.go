package membership_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/control/membership"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/cell/celltest"
)

// Each folder is as a process left it that was killed before it had saved its checkpoints.
func TestANodeThatMustStopAdvisesEmptyingItsFolderOnlyOnceAllIsSaved(t *testing.T) {
	for name, mark := range map[string]func(*fleet, *node){
		"it was given up": func(f *fleet, n *node) {
			file, err := n.disk.Create("/given-up.json", vfs.WriteCategoryUnspecified)
			f.must(err)
			f.must(file.Close())
		},
		"the cell went back to before it joined": func(f *fleet, n *node) {
			earlier := *n.member.Map()
			earlier.Nodes = slices.DeleteFunc(slices.Clone(earlier.Nodes), func(row cell.Node) bool { return row.Name == n.Name })
			f.putMap(n, &earlier)
		},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, func(t *testing.T, f *fleet) {
				f.up(4)
				n := f.nodes[3]
				n.stop()
				mark(f, n)
				for _, full := range []bool{true, false} {
					n.model(func(c *celltest.Cell) { c.Node(n.id).DiskFull = full })
					f.start(n)
					advice := n.exit().Error()
					if !n.withdrawn || n.saved == full {
						t.Errorf("with a full disk %v, the node was silent %v, and saved %v", full, n.withdrawn, n.saved)
					}
					if strings.Contains(advice, "Do not empty") != full || strings.Contains(advice, "all but `checkpoints`") == full {
						t.Errorf("with a full disk %v, the node ends with: %s", full, advice)
					}
				}
			})
		})
	}
}

func TestAReplacedFolderIsSavedUnlessAMemberSaysThatThereWasNoTrust(t *testing.T) {
	for name, hasTrust := range map[string]bool{"no trust": false, "a trust": true} {
		t.Run(name, func(t *testing.T) {
			story(t, func(t *testing.T, f *fleet) {
				f.up(4)
				n, peer := f.nodes[3], f.nodes[0]
				n.stop()
				old := &node{Config: n.Config, disk: n.disk}
				n.disk, n.Addr = vfs.NewCrashableMem(), "spare:1"
				f.start(n)
				f.settle(peer)
				if hasTrust {
					trusted := *peer.member.Map()
					trusted.Ranges = slices.Clone(trusted.Ranges)
					trusted.Ranges[1].TrustEpoch = 7
					f.cutPower(f.nodes...)
					f.putMap(peer, &trusted)
					f.start(peer)
					time.Sleep(5 * time.Second)
				}
				f.start(old)
				err := old.exit()
				if !errors.Is(err, membership.ErrReplaced) || old.saved != hasTrust || old.withdrawn != old.saved {
					t.Errorf("it was silent %v, saved %v, and ended with: %v", old.withdrawn, old.saved, err)
				}
			})
		})
	}
}
