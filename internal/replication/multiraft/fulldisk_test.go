package multiraft

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cellstone/cellstone/internal/lab/knownbug"
	"github.com/cellstone/cellstone/internal/model/cell"
	"github.com/cellstone/cellstone/internal/model/keyspace"
	"github.com/cellstone/cellstone/internal/storage/store"
)

// On a fullDisk, a new table file waits for space, as it does in package reserve.
type fullDisk struct {
	vfs.FS
	full    atomic.Bool
	waiting chan struct{}
	freed   chan struct{}
}

func (d *fullDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") && d.full.CompareAndSwap(true, false) {
		close(d.waiting)
		<-d.freed
	}
	return d.FS.Create(name, category)
}

// All of a node's ranges share one queue of updates, and a new leader serves only once the store has its first entry.
// So an update that waited for space would stop every range on the node from getting a leader that answers.
func TestAChangeOfTheCellGroupDoesNotWaitForDiskSpace(t *testing.T) {
	if testing.Short() {
		t.Skip("this test waits 5 s")
	}
	bug := knownbug.Bug{ID: "storage-2", Symptom: `waits for disk space, and all other updates wait`, ByChance: true}
	if knownbug.Expect(t, bug) {
		return
	}
	fs := &fullDisk{FS: vfs.NewMem(), waiting: make(chan struct{}), freed: make(chan struct{})}
	rows, err := store.Open(store.Options{FS: fs, Dir: "store", Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer rows.Close()
	d := disk{store: rows}

	group := cell.NewRange(cell.GroupRange, keyspace.Whole(cell.GroupTable), []cell.NodeID{1, 2, 3})
	if err := d.write(pendingUpdate{update: &store.Update{State: store.State{Range: group, Index: 1, Term: 1}, Reshaped: true}}); err != nil {
		t.Fatal(err)
	}
	if err := rows.Flush(); err != nil {
		t.Fatal(err)
	}

	fs.full.Store(true)
	group.Generation++
	group.Replicas = append(group.Replicas, cell.Replica{ID: cell.NewReplicaID(group.Generation, 4), Role: cell.Learner})
	written := make(chan error, 1)
	go func() {
		written <- d.write(pendingUpdate{update: &store.Update{State: store.State{Range: group, Index: 2, Term: 1}, Reshaped: true}})
	}()
	select {
	case err = <-written:
		close(fs.freed)
	case <-time.After(5 * time.Second):
		select {
		case <-fs.waiting:
			t.Error("the update that adds a learner to the cell group waits for disk space, and all other updates wait behind it")
		default:
			t.Error("the update has not finished")
		}
		close(fs.freed)
		err = <-written
	}
	if err != nil {
		t.Fatal(err)
	}
}
