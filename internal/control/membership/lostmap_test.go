package membership_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/codec"
)

// A node returns with a map from a history that the cell has lost, as after every other disk was put back. Its version
// may be above the cell's, or the cell may have passed it. Every node must end with the controller's map.
func TestAMapFromALostHistoryIsReplaced(t *testing.T) {
	for name, lead := range map[string]int64{"ahead": 100, "level": 0, "behind": -1} {
		t.Run(name, func(t *testing.T) {
			story(t, func(t *testing.T, f *fleet) {
				f.up(7)
				n := f.nodes[6]
				n.stop()
				lost := *f.cellController().member.Map()
				lost.Version = uint64(int64(lost.Version) + lead)
				lost.Tables = append(slices.Clip(lost.Tables), cell.Table{ID: 2, Name: "lost", Replicas: 3, Changed: lost.Version})
				f.putMap(n, &lost)

				f.start(n)
				time.Sleep(time.Minute)
				for _, n := range f.nodes {
					if _, kept := n.member.Map().Table("lost"); kept {
						t.Errorf("a minute later, the map of %s has a table that the cell does not", n.Name)
					}
				}
			})
		})
	}
}

func TestAMapIsConfirmedThroughAPeerIfTheLinkToTheControllerIsCut(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(7)
		cellController := f.cellController()
		n := f.nodes[slices.IndexFunc(f.nodes, func(n *node) bool { return n != cellController })]
		n.stop()
		f.mu.Lock()
		f.cut = map[string]string{n.Addr: cellController.Addr}
		f.mu.Unlock()
		f.start(n)
		time.Sleep(10 * time.Second)
		if f.cellController() != cellController {
			t.Fatal("the scene is not set: the controller has moved")
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		if n.confirmed == nil {
			t.Error("the node's map is still unconfirmed")
		}
	})
}

// The lost history had removed a node, and the one node that remembers it has the highest version.
func TestANodeDoesNotTakeItsRemovalFromAPeersMap(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(4)
		remembers := f.nodes[0]
		removed := f.nodes[3]
		current := f.cellController().member.Map()
		row, _ := current.NodeNamed(removed.Name)
		removal := current.Next()
		removal.Rows.Version += 100
		removal.RemoveNode(row)
		for _, n := range f.nodes {
			n.stop()
		}
		f.putMap(remembers, current.Apply(removal))
		f.start(remembers)
		f.start(removed)
		time.Sleep(10 * time.Second)
		f.start(f.nodes[1])
		f.start(f.nodes[2])
		time.Sleep(time.Minute)
		if !removed.running() {
			t.Fatalf("the node stopped: %v", removed.err)
		}
		f.settle(removed)
	})
}

// The storage nodes have been restored to before a trust. A batch node has kept running, with a map from after it.
func TestABatchNodesMapDoesNotStopACellThatWasRestoredToBeforeATrust(t *testing.T) {
	for name, wiped := range map[string]bool{"a node searches": false, "an empty node joins": true} {
		t.Run(name, func(t *testing.T) {
			story(t, func(t *testing.T, f *fleet) {
				f.up(3)
				storage := slices.Clone(f.nodes)
				batch := &node{disk: vfs.NewCrashableMem(), Config: storage[1].Config}
				batch.Name, batch.Addr, batch.Pool = "batch", "batch:1", cell.PoolBatch
				f.nodes = append(f.nodes, batch)
				f.start(batch)
				f.settle(batch)
				lost := *f.cellController().member.Map()
				lost.Version += 100
				lost.Ranges = slices.Clone(lost.Ranges)
				lost.Ranges[0].TrustEpoch = 7
				lost.Ranges[0].Changed = lost.Version
				for _, n := range f.nodes {
					n.stop()
				}
				f.putMap(batch, &lost)
				f.start(batch)
				if wiped {
					slices.Reverse(storage)
					f.wipe(storage[0])
					storage[0].Join = []string{batch.Addr}
				}
				for _, n := range storage {
					f.start(n)
					time.Sleep(10 * time.Second)
				}
				time.Sleep(time.Minute)
				for _, n := range f.nodes {
					if !n.running() {
						t.Fatalf("%s stopped: %v", n.Name, n.err)
					}
				}
				f.settle(batch)
			})
		})
	}
}

// putMap replaces the map on the disk of a node that is down.
func (f *fleet) putMap(n *node, m *cell.Map) {
	content, err := json.Marshal(m)
	f.must(err)
	file, err := n.disk.Create("/map.json", vfs.WriteCategoryUnspecified)
	f.must(err)
	_, err = fmt.Fprintf(file, `{"format":6,"crc32c":%d,"content":%s}`, codec.Checksum(0, content), content)
	f.must(err)
	f.must(file.Close())
}

func TestANodeKnowsWhileItIsOutOfTouchWithItsCell(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(4)
		n := f.nodes[slices.IndexFunc(f.nodes, func(n *node) bool { return n != f.cellController() })]
		for _, cutOff := range []bool{false, true, false} {
			for _, other := range f.nodes {
				other.freeze(cutOff && other != n)
			}
			if time.Sleep(20 * time.Second); n.member.IsOutOfTouch() != cutOff {
				t.Errorf("with its peers frozen: %v, the node says the opposite", cutOff)
			}
		}
	})
}
