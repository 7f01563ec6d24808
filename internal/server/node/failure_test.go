package node

import (
	"errors"
	iofs "io/fs"
	"log/slog"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cellstone/cellstone/internal/lab/bubble"
	"github.com/cellstone/cellstone/internal/platform/poller"
)

// planeOn returns a plane whose disk has one file of the log and two of the store, and suffers some faults.
func planeOn(t *testing.T, fail func(error), faults errorfs.InjectorFunc) *plane {
	disk := vfs.NewMem()
	for _, path := range []string{"/data/log/1.log", "/data/store/1.sst", "/data/store/retries/1"} {
		disk.MkdirAll(disk.PathDir(path), 0o700)
		file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		file.Write(make([]byte, 100))
		file.Close()
	}
	cfg := Config{DataDir: "/data", Logger: slog.New(slog.DiscardHandler)}.withDefaults()
	return newPlane(t.Context(), fail, cfg, errorfs.Wrap(disk, faults), nil, new(poller.Poller))
}

func (p *plane) readByteOf(path string) error {
	file, err := p.reserve.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(make([]byte, 1), 50)
	return err
}

func TestEveryErrnoOfTheLogOrTheStoreIsAFailureOfTheDisk(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.EROFS, syscall.ESTALE, syscall.EPERM} {
		var cause error
		p := planeOn(t, func(err error) { cause = err }, func(errorfs.Op) error { return nil })
		p.fail(&iofs.PathError{Op: "write", Path: "1.sst", Err: errno})
		if !errors.Is(classify(cause), ErrDisk) || len(p.diskFailed) == 0 {
			t.Errorf("after %v, the node would wait for its store to close", errno)
		}
	}
}

func TestOnlyALastingFailureOfOneFileIsSetAside(t *testing.T) {
	isRead := func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileReadAt }
	badSector := func(op errorfs.Op) bool { return isRead(op) && op.Offset == 50 }
	deadDisk := func(op errorfs.Op) bool { return badSector(op) || op.Kind == errorfs.OpFileSync }
	for name, c := range map[string]struct {
		file  string
		fails func(errorfs.Op) bool
		lasts time.Duration
		want  string
	}{
		"a bad sector of the store":    {"store/1.sst", badSector, time.Hour, "log store.damaged unreadable.json"},
		"a bad sector of a retry file": {"store/retries/1", badSector, time.Hour, "log store.damaged unreadable.json"},
		"a bad sector of the log":      {"log/1.log", badSector, time.Hour, "log store"},
		"a fault that passes":          {"store/1.sst", badSector, 2 * time.Second, "log store"},
		"a disk that fails every read": {"store/1.sst", isRead, time.Hour, "log store"},
		"a disk that fails syncs too":  {"store/1.sst", deadDisk, time.Hour, "log store"},
	} {
		bubble.Test(t, func(t *testing.T) {
			began := time.Now()
			p := planeOn(t, nil, func(op errorfs.Op) error {
				if c.fails(op) && time.Since(began) < c.lasts {
					return syscall.EIO
				}
				return nil
			})
			err := p.setAsideIfDamaged(p.readByteOf("/data/" + c.file))
			names, _ := p.fs.List("/data")
			slices.Sort(names)
			if got := strings.Join(names, " "); got != c.want || err != nil {
				t.Errorf("after %s, the folder holds %q, and the error is %v", name, got, err)
			}
		})
	}
}

func TestAReadThatFailedOnceDoesNotHideALaterBadSector(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		failing := "/data/store/1.sst"
		p := planeOn(t, nil, func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && op.Path == failing {
				return syscall.EIO
			}
			return nil
		})
		p.readByteOf(failing)
		failing = "/data/store/retries/1"
		if err := p.setAsideIfDamaged(p.readByteOf(failing)); err != nil {
			t.Fatal(err)
		}
		stores := p.loadUnreadable().Stores
		if len(stores) != 1 || stores[0].Path != "/data/store.damaged/retries/1" || stores[0].folder() != "store.damaged" {
			t.Errorf("the stores that were set aside are %+v", stores)
		}
	})
}

func TestAReadIsTimedUntilItReturns(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := planeOn(t, nil, func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt {
				time.Sleep(3 * time.Second)
			}
			return nil
		})
		time.Sleep(time.Minute)
		go p.readByteOf("/data/store/1.sst")
		for _, want := range []time.Duration{2 * time.Second, 0} {
			time.Sleep(2 * time.Second)
			if got := p.reads.longestWait(); got != want {
				t.Errorf("the oldest read has taken %v, not %v", got, want)
			}
		}
	})
}

func TestAStoreThatIsSetAsideReplacesNoEarlierOne(t *testing.T) {
	p := planeOn(t, nil, func(errorfs.Op) error { return nil })
	if err := errors.Join(p.setStoreAside(nil), p.fs.MkdirAll("/data/store", 0o700), p.setStoreAside(nil)); err != nil {
		t.Fatal(err)
	}
	if err := p.readByteOf("/data/store.damaged/1.sst"); err != nil {
		t.Errorf("the first store is gone: %v", err)
	}
}
