//go:build e2e

package reproduce

import (
	"os"
	"testing"
)

// These scripts showed bugs that are now fixed. They stay because they fill the disks of real processes, which the Go tests
// of those fixes do not. They take minutes and write gigabytes, so they run one at a time, and only in the soak test.
func TestACellOutlivesWhatFillsItsDisks(t *testing.T) {
	if os.Getenv("CELLSTONE_SOAK") == "" {
		t.Skip("too heavy for CI: set CELLSTONE_SOAK=1")
	}
	buildProgram(t)
	for _, s := range []script{
		{command: "snapshot-fills-the-disk.sh", fixed: true},
		{command: "compaction-takes-the-last-space.py", realDisk: true, fixed: true},
		{command: "deleted-file-keeps-the-disk-full.sh", needs: "/usr/bin/python3", fixed: true},
		{command: "restart-beside-a-lagging-full-disk.sh", fixed: true},
		{command: "task-fills-the-disk-through-tmp.sh", fixed: true},
		{command: "shown-9-delete-log-fills-the-disks.py", fixed: true},
		{command: "store-8-deletes-on-a-full-disk-close-the-cell-for-good.py", fixed: true},
		{command: "shown-20-full-disk-never-trims-its-feed.py", fixed: true},
		{command: "shown-11-failed-conditions-fill-the-disks.py", fixed: true},
	} {
		t.Run(s.command, s.run)
	}
}
