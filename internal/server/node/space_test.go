package node

import (
	"log/slog"
	"math"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/platform/poller"
	"github.com/cellstone/cellstone/internal/replication/multiraft"
	"github.com/cellstone/cellstone/internal/storage/eval"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// A gaugedDisk reports the free space that a test sets. With none, it creates no file.
type gaugedDisk struct {
	vfs.FS
	free      atomic.Uint64
	measured  atomic.Int64 // How often its free space has been asked for.
	compacted atomic.Bool  // A compaction has created a file.
}

func (d *gaugedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	d.measured.Add(1)
	return vfs.DiskUsage{AvailBytes: d.free.Load()}, nil
}

func (d *gaugedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if d.free.Load() == 0 {
		return nil, syscall.ENOSPC
	}
	if category == "pebble-compaction" {
		d.compacted.Store(true)
	}
	return d.FS.Create(name, category)
}

// gaugedPlane returns a plane that has not started, on a disk with 1 GiB free.
func gaugedPlane(t *testing.T) (*plane, *gaugedDisk) {
	disk := &gaugedDisk{FS: vfs.NewMem()}
	disk.free.Store(1 << 30)
	cfg := Config{
		DataDir: "data", LogSize: 1 << 20, Memory: 256 << 20, MinFreeSpace: 512 << 20, NoDiskReserve: true,
		Logger: slog.New(slog.DiscardHandler),
	}
	return newPlane(t.Context(), func(err error) { t.Error(err) }, cfg, disk, nil, new(poller.Poller)), disk
}

// gaugedStore opens the store as a node does, and flushes two versions of a replica.
func gaugedStore(t *testing.T) (*plane, *gaugedDisk, store.State) {
	p, disk := gaugedPlane(t)
	var err error
	p.log, p.store, err = openDisk(p.reserve, p.cfg, p.fail)
	failOn(t, err)
	state := store.State{Range: cell.NewRange(1, keyspace.Whole(1), []cell.NodeID{1}), Term: 1}
	row := eval.Change{Position: 1, Key: []byte("k"), Row: eval.Row{Value: []byte("v"), Version: 1}}
	effects := eval.AppendEffects(nil, &eval.Effects{Changes: []eval.Change{row}})
	for range 2 {
		state.Index++
		failOn(t, p.store.Apply([]store.Update{{State: state, Effects: [][]byte{effects}, Reshaped: true}}))
		failOn(t, p.store.Flush())
	}
	t.Cleanup(func() {
		p.store.Close()
		p.log.Close()
	})
	return p, disk, state
}

func TestWritesStopWhileACompactionStillFitsAndDeletesGoOn(t *testing.T) {
	p, _ := gaugedPlane(t)
	for room, want := range map[uint64]multiraft.Space{0: multiraft.Roomy, 600 << 20: multiraft.Low, 2 << 30: multiraft.Low} {
		p.compactionRoom.Store(room)
		if got := p.checkSpace(multiraft.Roomy); got != want {
			t.Errorf("with %d bytes kept for compactions, the space is graded %d, not %d", room, got, want)
		}
	}
}

func TestANodesSnapshotDoesNotWaitForSpace(t *testing.T) {
	p, disk, state := gaugedStore(t)
	export, err := p.store.Export(1)
	failOn(t, err)
	defer export.Close()
	chunk, err := export.Next(math.MaxInt)
	failOn(t, err)

	disk.free.Store(0)
	staged := p.store.Import(1, state)
	defer staged.Discard()
	done := make(chan error, 1)
	go func() {
		err := staged.Add(chunk)
		if err == nil {
			err = staged.Finish(export.Digest())
		}
		done <- err
	}()
	for len(done) == 0 && !p.reserve.Waiting() {
		time.Sleep(time.Millisecond)
	}
	disk.free.Store(1 << 30)
	if err := <-done; !store.IsNoSpace(err) {
		t.Errorf("the snapshot ended with %v", err)
	}
}

func TestANodesCompactionLeavesTheLastOfTheSpace(t *testing.T) {
	p, disk, state := gaugedStore(t)
	disk.free.Store(p.cfg.storeFloor() - 1)
	before := disk.measured.Load()
	done := make(chan error, 1)
	go func() { done <- p.store.Compact(t.Context(), state.Range.Bounds) }()
	for len(done) == 0 && disk.measured.Load() < before+3 {
		time.Sleep(time.Millisecond)
	}
	if disk.compacted.Load() {
		t.Error("a compaction wrote below the floor")
	}
	disk.free.Store(1 << 30)
	failOn(t, <-done)
	if !disk.compacted.Load() {
		t.Error("nothing was compacted once there was space")
	}
}

func failOn(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
