package supervisor

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cellstone/cellstone/internal/jobs/runner/cgroup"
)

// In a run's folder.
const (
	statusFile = "status-v1"
	logFile    = "supervisor.log" // Empty unless one of the two processes failed.
)

// A Status is what is on record of a task.
//
// Its file has a line of JSON for each piece of news, and the first word on each
// field stands. The node writes the first line, so that the rest fit in a block
// that a full disk has already given. It is never synced: after a power cut, a
// task with no Exit is run again.
type Status struct {
	// Group says only under which cgroup the node that launched the run made its groups. See groupOf.
	Group cgroup.Group `json:"cgroup,omitzero"`
	PID   int          `json:"pid,omitempty"`
	Exit  *Exit        `json:"exit,omitempty"`
}

// HasEnded reports whether the end of a run is on record in its folder. An end is recorded only once no process of the
// task is left, so it is true on every copy of the disk.
func HasEnded(dir string) bool { return readStatus(dir).Exit != nil }

func readStatus(dir string) Status {
	return readStatusFile(filepath.Join(dir, statusFile), syscall.O_NOFOLLOW)
}

// readStatusFile believes only our own files. That alone proves little, because the node owns a job's files while it
// fetches them. So callers read only from a run's folder, in which a job can place nothing: see isRunFolder.
func readStatusFile(path string, flags int) (s Status) {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK|flags, 0)
	if err != nil {
		return s
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return s
	}
	text, _ := io.ReadAll(io.LimitReader(file, 1<<20))
	for line := range bytes.Lines(text) {
		var news Status
		if json.Unmarshal(line, &news) == nil {
			s = Status{cmp.Or(s.Group, news.Group), cmp.Or(s.PID, news.PID), cmp.Or(s.Exit, news.Exit)}
		}
	}
	return s
}

// lock marks the status as open for writing, until its last descriptor closes.
func lock(status *os.File) error {
	return syscall.Flock(int(status.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
}

func statusIsHeld(dir string) bool {
	status, err := os.Open(filepath.Join(dir, statusFile))
	if err != nil {
		return false
	}
	defer status.Close()
	return lock(status) == syscall.EWOULDBLOCK
}
