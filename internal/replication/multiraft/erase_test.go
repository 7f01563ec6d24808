package multiraft_test

import (
	"log/slog"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/replication/celltime"
	"github.com/cellstone/cellstone/internal/storage/raftlog"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// A loneNode runs a host whose peers never answer. It does the host's background work between iterations.
type loneNode struct {
	scriptedNode
	fs      vfs.FS
	log     *raftlog.Log
	store   *store.Store
	pending []func()
	slow    time.Duration // How long each piece of background work takes.
}

func newLoneNode(t *testing.T, m *cell.Map) *loneNode {
	n := &loneNode{scriptedNode: scriptedNode{t: t}, fs: vfs.NewMem()}
	n.start(m)
	t.Cleanup(n.stop)
	n.confirm(m)
	return n
}

func (n *loneNode) start(saved *cell.Map) {
	logger := slog.New(slog.DiscardHandler)
	var err error
	n.log, err = raftlog.Open(raftlog.Options{FS: n.fs, Dir: "log", Size: 1 << 20, Logger: logger})
	n.Halt(err)
	n.store, err = store.Open(store.Options{FS: n.fs, Dir: "store", Logger: logger})
	n.Halt(err)
	n.startHost(n, n.fs, n.log, n.store)
	n.run(func() { n.host.Learn(saved) })
}

func (n *loneNode) stop() {
	n.host.Close()
	n.Halt(n.log.Close())
	n.Halt(n.store.Close())
}

func (n *loneNode) Background(work func() error, then func()) {
	n.pending = append(n.pending, func() {
		n.Halt(work())
		then()
	})
}

// run gives the host an event, and then iterates until it has had nothing to do for some seconds.
func (n *loneNode) run(event func()) {
	n.pending = append(n.pending, event)
	for idle, turns := 0, 0; idle < 10; turns++ {
		if turns == 1000 {
			n.t.Fatal("the host never comes to rest")
		}
		events := n.pending
		n.pending, n.now = nil, n.now+500*time.Millisecond+time.Duration(len(events))*n.slow
		n.host.Begin(celltime.Reading{Mono: n.now})
		for _, event := range events {
			event()
		}
		n.host.End()
		if idle++; len(n.pending) > 0 {
			idle = 0
		}
	}
}

func (n *loneNode) confirm(m *cell.Map) {
	n.run(func() {
		n.host.Learn(m)
		n.host.Confirm(m, m.PlacedOn(1))
	})
}

type ids = []cell.RangeID

// expect checks which ranges have a running replica, which are in the store, and which have checkpoints.
func (n *loneNode) expect(running, stored, saved ids) {
	n.t.Helper()
	var got [3]ids
	statusReport := n.host.StatusReport()
	for _, own := range statusReport.Replicas {
		got[0] = append(got[0], own.Range.ID)
	}
	states, _, err := n.store.Replicas()
	n.Halt(err)
	for _, state := range states {
		got[1] = append(got[1], state.Range.ID)
	}
	for _, c := range statusReport.Checkpoints {
		got[2] = append(got[2], c.Range.ID)
	}
	if want := []ids{running, stored, saved}; !slices.EqualFunc(got[:], want, slices.Equal) {
		n.t.Fatalf("the running, stored and saved ranges are %v, and should be %v", got, want)
	}
}

// mapWithOrders has one table, whose two ranges have IDs from first.
func mapWithOrders(first cell.RangeID) *cell.Map {
	whole, nodes := keyspace.Whole(7), []cell.NodeID{1, 2, 3}
	left, right := whole.SplitAt(whole.Middle())
	return &cell.Map{
		Tables: []cell.Table{{ID: whole.Table, Name: "orders", Copy: true, Parts: []keyspace.Bounds{whole}, FirstRange: first}},
		Ranges: []cell.Placement{{Range: cell.NewRange(first, left, nodes)}, {Range: cell.NewRange(first+1, right, nodes)}},
	}
}

func TestAFreedReplicaIsSavedOnlyIfItsRangeWasTrustedWithoutIt(t *testing.T) {
	n := newLoneNode(t, mapWithOrders(2))
	trusted := mapWithOrders(2)
	trusted.Ranges[1].TrustEpoch = 5
	n.confirm(&cell.Map{Tables: []cell.Table{trusted.KeepingOnly(trusted.Tables[0], nil)}})
	n.expect(nil, nil, ids{3})
}

func TestTheReplicasOfALostTableStopAndStayUntilTheyAreSalvaged(t *testing.T) {
	n, lost := newLoneNode(t, mapWithOrders(2)), new(cell.Map)
	n.confirm(lost)
	n.expect(nil, ids{2, 3}, ids{2, 3})

	n.stop()
	n.start(lost)
	n.confirm(lost)
	n.expect(nil, ids{2, 3}, ids{2, 3})

	first := n.host.StatusReport().Checkpoints[0]
	if first.Table != "orders" {
		t.Errorf("the checkpoint names the table %q", first.Table)
	}
	n.run(func() { n.host.ForgetCheckpoint(first.ID) })
	n.expect(nil, ids{3}, ids{3})
}

func TestTheReplicasOfALostTableRunAgainIfTheMapGetsItBack(t *testing.T) {
	n := newLoneNode(t, mapWithOrders(2))
	n.confirm(new(cell.Map))
	if c := n.host.StatusReport().Checkpoints[0]; c.Pending {
		t.Errorf("the checkpoint of a stopped replica is pending: %+v", c)
	}
	n.confirm(mapWithOrders(2))
	n.expect(ids{2, 3}, ids{2, 3}, ids{2, 3})
	if c := n.host.StatusReport().Checkpoints[0]; !c.Pending {
		t.Errorf("the checkpoint of a replica that runs unchanged is not pending: %+v", c)
	}
}

func TestTheReplicasOfALostCopyMakeWayForTheCopyThatIsMadeAgain(t *testing.T) {
	n := newLoneNode(t, mapWithOrders(2))
	n.confirm(mapWithOrders(10))
	n.expect(ids{10, 11}, ids{10, 11}, ids{2, 3})
}

func TestTheReplicasOfALostTableMakeWayForRangesWithTheirIDs(t *testing.T) {
	n, other := newLoneNode(t, mapWithOrders(2)), mapWithOrders(3)
	other.Tables[0].ID, other.Tables[0].Copy = 8, false
	other.Ranges[0].Bounds.Table, other.Ranges[1].Bounds.Table = 8, 8
	n.confirm(other)
	n.expect(ids{3, 4}, ids{2, 3, 4}, ids{2, 3})
}

// A restored node takes snapshots from the other nodes' ranges until its map is confirmed.
func TestAReplicaIsAnOrphanThoughItsNodeNeverKnewItsTable(t *testing.T) {
	for name, confirmed := range map[string]*cell.Map{"lost": {}, "made again": mapWithOrders(10)} {
		t.Run(name, func(t *testing.T) {
			n := newLoneNode(t, new(cell.Map))
			n.stop()
			n.start(new(cell.Map))
			n.run(func() { n.host.Create(mapWithOrders(2).Ranges[0].Range) })
			n.expect(ids{2}, ids{2}, nil)
			if n.confirm(confirmed); name == "lost" {
				n.expect(nil, ids{2}, ids{2})
			} else {
				n.expect(ids{10, 11}, ids{10, 11}, ids{2})
			}
		})
	}
}

func TestAReplicaRunsOnIfOnlyTheConfirmedMapIsTooOldForItsTable(t *testing.T) {
	n, later := newLoneNode(t, new(cell.Map)), mapWithOrders(2)
	n.run(func() {
		n.host.Learn(later)
		n.host.Create(later.Ranges[0].Range)
	})
	n.expect(ids{2}, ids{2}, nil)
}

// A noRoomFS has no space for checkpoints.
type noRoomFS struct{ vfs.FS }

func (f noRoomFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == store.CheckpointCategory {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(name, category)
}

// Each failure takes longer than the pause before a checkpoint is usually tried again.
func TestAStoppingNodeTriesEachCheckpointOnceAndFinishesAfterARestart(t *testing.T) {
	m := mapWithOrders(2)
	n := newLoneNode(t, m)
	saveOn := func(fs vfs.FS) (unsaved ids) {
		n.stop()
		n.fs, n.slow = fs, time.Minute
		n.start(m)
		unsaved = ids{0}
		n.run(func() { n.host.SaveAndStop(func(ranges ids) { unsaved = ranges }) })
		return unsaved
	}
	roomy := n.fs
	if unsaved := saveOn(noRoomFS{roomy}); !slices.Equal(unsaved, ids{2, 3}) {
		t.Errorf("with no room, the unsaved ranges are %v", unsaved)
	}
	if unsaved := saveOn(roomy); len(unsaved) > 0 {
		t.Errorf("with room, the unsaved ranges are %v", unsaved)
	}
	n.expect(ids{2, 3}, ids{2, 3}, ids{2, 3})
}

// The node's own store was set aside, and needs that log if it is taken back.
func TestANodeWithAnEmptyStoreKeepsItsLog(t *testing.T) {
	newLoneNode(t, new(cell.Map)).mustKeepAnOvergrownLog()
}

func TestANodeWithAStoreSetAsideKeepsItsLogWhileItIsRebuilt(t *testing.T) {
	n := &loneNode{scriptedNode: scriptedNode{t: t, hasStoreAside: true}, fs: vfs.NewMem()}
	n.start(new(cell.Map))
	t.Cleanup(n.stop)
	n.run(func() { n.host.Create(cell.NewRange(3, keyspace.Whole(3), []cell.NodeID{1, 2, 3})) })
	n.mustKeepAnOvergrownLog()
}

func (n *loneNode) mustKeepAnOvergrownLog() {
	old := n.log.Attach(2, cell.NewReplicaID(1, 1), raftlog.Position{Term: 1, Index: 1})
	for index := uint64(2); !n.log.Overgrown(); index++ {
		old.Save(&pb.Message{Entries: []*pb.Entry{{Term: new(uint64(1)), Index: new(index), Data: make([]byte, 16<<10)}}})
		write := n.log.Take()
		n.Halt(write.Perform())
		n.log.Synced(write)
	}
	n.stop()
	n.start(new(cell.Map))
	if !n.log.Overgrown() {
		n.t.Error("the log has lost its oldest segments")
	}
}
