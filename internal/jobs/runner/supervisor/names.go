package supervisor

import (
	"fmt"
	"hash/crc32"
	"path/filepath"
	"regexp"

	"github.com/cellstone/cellstone/internal/jobs/runner/cgroup"
)

// The node kills the members of a run's cgroup, and deletes the cgroup, with all of its privileges. So a job must have
// no say in which folder or cgroup is a run's. Both follow from the node's data folder and the run's name.
// See journal/bugs/801-a-node-believes-no-file-of-a-job.md.

// RunsDir is the folder, in a node's data folder, that holds a folder for each run.
const RunsDir = "tasks"

// runName matches JOB.INDEX.EPOCH.
var runName = regexp.MustCompile(`^.+\.\d+\.\d+$`)

// dataDirOf returns the data folder to which a run's folder belongs.
func dataDirOf(dir string) string { return filepath.Dir(filepath.Dir(dir)) }

// isRunFolder reports whether dir is the folder of a run that top stands for. Top is a data folder, or a run's folder.
// A work folder, or anything in one, is never a run's folder, whatever it is called.
func isRunFolder(dir, top string) bool {
	if dir != top && dataDirOf(dir) != top || filepath.Clean(dir) != dir {
		return false
	}
	return filepath.Base(filepath.Dir(dir)) == RunsDir && runName.MatchString(filepath.Base(dir))
}

// GroupName returns the name of the cgroup of the run that has this folder. It depends on the data folder too, because
// nodes on one machine may share a cgroup, and fleets the names of their jobs.
func GroupName(dir string) string {
	return fmt.Sprintf("cellstone-%08x-%s", crc32.ChecksumIEEE([]byte(dataDirOf(dir))), filepath.Base(dir))
}

// groupOf returns the cgroup of the run that has this folder. The status gives only the cgroup's parent, which was the
// node's own cgroup at the launch. A node may be restarted in another one.
func groupOf(dir string, status Status) cgroup.Group { return status.Group.Sibling(GroupName(dir)) }
