//go:build e2e

package runner

import (
	"crypto/rand"
	"os"
	"regexp"
	"testing"

	"github.com/cellstone/cellstone/internal/jobs/runner/sandbox"
	"github.com/cellstone/cellstone/internal/model/job"
)

func TestSharedMemoryEndsWithItsTask(t *testing.T) {
	needRoot(t)
	withAndWithoutPIDNamespaces(t, Settings{}, func(r *rig) {
		folder := "/dev/shm/cellstone-test-" + rand.Text()
		defer os.RemoveAll(folder)
		script := "set -e; id -u; mkdir " + folder + "; echo left >" + folder + "/file"
		if _, err := os.Stat("/proc/sysvipc/shm"); err == nil {
			script += "; ipcmk --shmem 4096"
		}
		uid := r.run(shell(script))[0]
		if _, err := os.Stat(folder); err == nil {
			r.Error("its files in /dev/shm are still there")
		}
		if segments, _ := os.ReadFile("/proc/sysvipc/shm"); regexp.MustCompile(` ` + uid + ` +\d+ +` + uid + ` `).Match(segments) {
			r.Errorf("the segment of the user %s is still there:\n%s", uid, segments)
		}
	})
}

func TestFilesInSharedMemoryAreBoundedAndCountedWithoutCgroups(t *testing.T) {
	if os.Geteuid() != 0 || !sandbox.CanMount() {
		t.Skip("this process may not mount")
	}
	t.Parallel()
	r := newRig(t, Settings{NoCgroups: true, Capacity: job.Resources{Memory: 48 << 20}})
	file := "/dev/shm/cellstone-test-" + rand.Text()
	defer os.Remove(file)
	write := "head -c 33554432 /dev/zero >" + file

	small := shell(write)
	small.Memory = 16 << 20
	r.ends(r.start(small), job.Failed, "code 1")

	// Each is within its own limit, and the two together are above the node's.
	modest := shell(write + "; echo written; exec sleep 3000")
	modest.Memory = 40 << 20
	r.awaitLine(r.start(modest), "written")
	modest.Memory = 36 << 20
	r.start(modest)
	r.await("one of them to be ended", func() bool {
		return r.reportOf(r.leases[1]).State == job.Exited || r.reportOf(r.leases[2]).State == job.Exited
	})
}
