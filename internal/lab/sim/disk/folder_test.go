package disk

import (
	"io"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func create(f *Folder, name, contents string) vfs.File {
	file, _ := f.Create(name, vfs.WriteCategoryUnspecified)
	file.Write([]byte(contents))
	return file
}

func syncListing(f *Folder) {
	dir, _ := f.OpenDir("log")
	dir.Sync()
}

func contents(f *Folder, name string) string {
	file, err := f.Open(name)
	if err != nil {
		return "(gone)"
	}
	data, _ := io.ReadAll(file)
	return string(data)
}

// fates returns all that many power cuts leave of a file.
func fates(f *Folder, name string) map[string]bool {
	seen := map[string]bool{}
	for range 200 {
		seen[contents(f.AfterPowerLoss(), name)] = true
	}
	return seen
}

func newFolder() *Folder { return New(rand.New(rand.NewPCG(1, 2))) }

func TestAPowerCutKeepsWhatWasSyncedAndTearsTheRest(t *testing.T) {
	f := newFolder()
	file := create(f, "a", "synced")
	file.Sync()
	if got := fates(f, "a"); len(got) != 2 || !got["synced"] || !got["(gone)"] {
		t.Errorf("before the folder was synced: %v", got)
	}
	syncListing(f)
	first, second := strings.Repeat("1", sectorSize), strings.Repeat("2", sectorSize)
	file.Write([]byte(first + second))
	got, hole := fates(f, "a"), strings.Repeat("\x00", sectorSize)
	if len(got) != 4 || !got["synced"] || !got["synced"+first] || !got["synced"+hole+second] || !got["synced"+first+second] {
		t.Errorf("with two sectors unsynced: %v", got)
	}
}

// The simulation looks for a write's bytes in what is synced. Damage to them does not mean that the sync was left out.
func TestABitThatFlipsBeforeASyncDamagesTheFileButNotTheRecordOfTheSync(t *testing.T) {
	f, shown := newFolder(), ""
	f.Synced = func(data []byte) { shown += string(data) }
	file := create(f, "a", "written")
	f.FlipBit("a")
	file.Sync()
	syncListing(f)
	if stored := contents(f.AfterPowerLoss(), "a"); shown != "written" || stored == "written" {
		t.Errorf("the sync showed %q and stored %q", shown, stored)
	}
}

func TestAFailedSyncIsNotMadeGoodByAnother(t *testing.T) {
	f := newFolder()
	file := create(f, "a", "data")
	syncListing(f)
	f.FailAfter(0, syscall.EIO)
	failed := file.Sync()
	f.FailAfter(0, nil)
	if retried := file.Sync(); failed == nil || retried != nil || contents(f, "a") != "data" {
		t.Fatalf("the syncs gave %v and %v, and the file reads %q", failed, retried, contents(f, "a"))
	}
	if got := fates(f, "a"); len(got) != 1 || !got[""] {
		t.Errorf("after a power cut: %v", got)
	}
}
