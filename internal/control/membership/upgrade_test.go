package membership_test

import (
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cellstone/cellstone/internal/control/membership"
)

// filesOn returns the contents of a disk's files, but for unfinished ones, which no version reads.
func (f *fleet) filesOn(disk vfs.FS) map[string]string {
	names, err := disk.List("/")
	f.must(err)
	files := map[string]string{}
	for _, name := range names {
		file, err := disk.Open("/" + name)
		f.must(err)
		content, err := io.ReadAll(file)
		f.must(errors.Join(err, file.Close()))
		if !strings.HasSuffix(name, ".new") {
			files[name] = string(content)
		}
	}
	return files
}

// setFormat stops a node, and makes its files those of another format. The checksums do not cover that number.
func (f *fleet) setFormat(n *node, format string) (files map[string]string) {
	n.stop()
	for name, content := range f.filesOn(n.disk) {
		file, err := n.disk.Create("/"+name, vfs.WriteCategoryUnspecified)
		f.must(err)
		_, err = io.WriteString(file, regexp.MustCompile(`^\{"format":\d+`).ReplaceAllString(content, `{"format":`+format))
		f.must(errors.Join(err, file.Sync(), file.Close()))
	}
	dir, err := n.disk.OpenDir("/")
	f.must(err)
	f.must(errors.Join(dir.Sync(), dir.Close()))
	return f.filesOn(n.disk)
}

func isUpgraded(files map[string]string) bool {
	return strings.HasPrefix(files["identity.json"], `{"format":9,`)
}

func TestAnUpgradeSurvivesAPowerCutAtAnyStep(t *testing.T) {
	for _, format := range []string{"6", "7", "8"} {
		t.Run(format, func(t *testing.T) { cutPowerDuringUpgrade(t, format) })
	}
}

func cutPowerDuringUpgrade(t *testing.T, format string) {
	story(t, func(t *testing.T, f *fleet) {
		f.up(3)
		n := f.nodes[2]
		id, released := n.id, f.setFormat(n, format)

		var mu sync.Mutex
		var afterCuts []*vfs.MemFS
		random := rand.New(rand.NewPCG(1, 2))
		n.wrapDisk = func(disk vfs.FS) vfs.FS {
			return errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
				mu.Lock()
				defer mu.Unlock()
				for _, survives := range []int{0, 50, 100} { // Percent of what was not synced.
					afterCuts = append(afterCuts, disk.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: survives, RNG: random}))
				}
				return nil
			}))
		}
		f.start(n)
		f.settle(n)
		n.stop()
		n.wrapDisk = nil

		upgraded := 0
		for step, disk := range afterCuts {
			if files := f.filesOn(disk); isUpgraded(files) {
				upgraded++
			} else if !maps.Equal(files, released) {
				t.Fatalf("cut %d left a changed folder that the older program would open", step)
			}
			time.Sleep(time.Second) // A start within the same instant as the last one would be superseded by it.
			n.disk = disk
			f.start(n)
			f.settle(n)
			n.stop()
			if n.id != id || !isUpgraded(f.filesOn(disk)) {
				t.Fatalf("after cut %d, node %d came back as %d, with %s", step, id, n.id, f.filesOn(disk)["identity.json"])
			}
		}
		if upgraded == 0 || upgraded == len(afterCuts) {
			t.Errorf("%d of %d cuts came after the upgrade", upgraded, len(afterCuts))
		}
	})
}

func TestAStartThatIsRefusedUpgradesNothing(t *testing.T) {
	fullDisk := func(disk vfs.FS) vfs.FS {
		return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite {
				return syscall.ENOSPC
			}
			return nil
		}))
	}
	for says, c := range map[string]struct {
		format string
		spoil  func(*node)
		is     error
	}{
		"cellstone backup restore":      {"5", func(*node) {}, membership.ErrMisconfigured},
		"run the version that wrote it": {"10", func(*node) {}, membership.ErrMisconfigured},
		"belongs to node n1":            {"6", func(n *node) { n.Name = "other" }, membership.ErrForeignFolder},
		"free space":                    {"6", func(n *node) { n.wrapDisk = fullDisk }, syscall.ENOSPC},
	} {
		story(t, func(t *testing.T, f *fleet) {
			f.up(3)
			n := f.nodes[0]
			before := f.setFormat(n, c.format)
			c.spoil(n)
			if err := f.tryStart(n); !errors.Is(err, c.is) || !strings.Contains(err.Error(), says) || !maps.Equal(before, f.filesOn(n.disk)) {
				t.Errorf("got %v; want %q, and no change", err, says)
			}
		})
	}
}
