package membership_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cellstone/cellstone/internal/model/cell"
)

// restartFailing restarts a node on a disk that fails some operations for as long as the result is set.
func (f *fleet) restartFailing(n *node, err error, fails func(errorfs.Op) bool) *atomic.Bool {
	failing := new(atomic.Bool)
	n.stop()
	n.wrapDisk = func(disk vfs.FS) vfs.FS {
		return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && fails(op) {
				return err
			}
			return nil
		}))
	}
	f.start(n)
	f.settle(f.nodes[0])
	failing.Store(true)
	return failing
}

func closesWithin(c <-chan struct{}, d time.Duration) bool {
	select {
	case <-c:
		return true
	case <-time.After(d):
		return false
	}
}

func TestAProcessThatIsSaidToBeSavedSurvivesAPowerCutOnAFullDisk(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(3)
		peer := f.nodes[0]
		f.restartFailing(peer, syscall.ENOSPC, func(op errorfs.Op) bool { return op.Kind == errorfs.OpCreate })
		f.cutPower(f.nodes[1:]...)
		for disk := 1; disk <= 5; disk++ {
			replacement := cell.Process{Boot: cell.NewBoot(disk, time.Now()), Addr: fmt.Sprint("new:", disk)}
			peer.member.NoteProcess(2, replacement)
			if !closesWithin(peer.member.ProcessSaved(2, replacement.Boot), time.Second) {
				t.Fatal("the replacement was not saved")
			}
			f.cutPower(peer)
			f.start(peer)
			if got := peer.member.Processes()[2]; got != replacement {
				t.Fatalf("after replacement %d, it knows of %+v", disk, got)
			}
		}
	})
}

func TestAProcessIsNotSaidToBeSavedWhileSyncsFail(t *testing.T) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(3)
		peer := f.nodes[0]
		failing := f.restartFailing(peer, syscall.EIO, func(op errorfs.Op) bool {
			return op.Kind == errorfs.OpFileSync && strings.Contains(op.Path, "processes")
		})
		f.cutPower(f.nodes[1:]...)
		replacement := cell.Process{Boot: cell.NewBoot(1, time.Now()), Addr: "new:1"}
		peer.member.NoteProcess(2, replacement)
		saved := peer.member.ProcessSaved(2, replacement.Boot)
		if closesWithin(saved, time.Minute) {
			t.Error("the replacement was said to be saved")
		}
		failing.Store(false)
		if !closesWithin(saved, time.Second) {
			t.Error("the replacement was not saved once the disk worked again")
		}
	})
}

// A fillableDisk lets no file that is overwritten in place grow while it is full.
type fillableDisk struct {
	vfs.FS
	full *atomic.Bool
}

type fillableFile struct {
	vfs.File
	full *atomic.Bool
}

func (d fillableDisk) OpenReadWrite(name string, c vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, c, opts...)
	return fillableFile{File: file, full: d.full}, err
}

func (f fillableFile) WriteAt(data []byte, offset int64) (int, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	if f.full.Load() && offset+int64(len(data)) > info.Size() {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(data, offset)
}

func TestANodeOfALargeCellSavesProcessesOnAFullDisk(t *testing.T) {
	for name, nodes := range map[string]struct{ withSpace, whenFull int }{
		"the cell grows while the disk is full":    {withSpace: 3, whenFull: 1000},
		"the node learned of its cell in one step": {withSpace: 3000, whenFull: 3000},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, func(t *testing.T, f *fleet) {
				f.up(3)
				peer, full := f.nodes[0], new(atomic.Bool)
				peer.stop()
				peer.wrapDisk = func(disk vfs.FS) vfs.FS { return fillableDisk{FS: disk, full: full} }
				f.start(peer)
				f.settle(peer)
				// restartAll makes the peer hear of a new process of each added node.
				restartAll := func(count int) {
					boot := cell.NewBoot(0, time.Now())
					for id := 4; id <= count; id++ {
						peer.member.NoteProcess(cell.NodeID(id), cell.Process{Boot: boot, Addr: "10.200.200.200:7400"})
					}
					if count > 3 && !closesWithin(peer.member.ProcessSaved(cell.NodeID(count), boot), time.Second) {
						t.Fatalf("a list of %d processes was not saved", count)
					}
					time.Sleep(time.Second)
				}
				// The saver pauses after this change, so it sees the next ones all at once.
				peer.member.NoteProcess(4, cell.Process{Boot: 1})
				time.Sleep(time.Millisecond)
				restartAll(nodes.withSpace)
				full.Store(true)
				restartAll(nodes.whenFull)
				restartAll(nodes.whenFull)
			})
		})
	}
}
