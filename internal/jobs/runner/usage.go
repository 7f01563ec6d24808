package runner

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cellstone/cellstone/internal/jobs/runner/sandbox"
	"github.com/cellstone/cellstone/internal/model/job"
	"github.com/cellstone/cellstone/internal/platform/proc"
)

// ErrFewInodes is the shortage of a disk that has free space, but can hold few more files.
var ErrFewInodes = errors.New("the node's disk is running out of inodes")

// fileAllowance is to inodes what Config.DiskAllowance is to space. It is a round number that is well above the handful
// of files that each run has, and well below the inodes that the node keeps free.
const fileAllowance = 1000

// A diskUse is what one run, or several together, hold on the node's disk.
type diskUse struct {
	bytes job.Bytes
	files int

	// incomplete is set if a folder could not be read, because its path is too long or its mode forbids that.
	// Such a folder may hold any amount.
	incomplete bool
}

func (u diskUse) plus(other diskUse) diskUse {
	u.bytes += other.bytes
	u.files += other.files
	u.incomplete = u.incomplete || other.incomplete
	return u
}

// weight returns how much of the scarce resource is held. What cannot be counted outweighs all that can.
func (u diskUse) weight(shortage error) int64 {
	switch {
	case u.incomplete:
		return math.MaxInt64
	case errors.Is(shortage, ErrFewInodes):
		return int64(u.files)
	}
	return int64(u.bytes)
}

// worthFreeing reports whether a use is large enough to be blamed for a shortage.
func (s *site) worthFreeing(u diskUse, shortage error) bool {
	allowance := diskUse{bytes: s.DiskAllowance, files: fileAllowance}
	return u.weight(shortage) >= allowance.weight(shortage)
}

func describeDiskUse(u diskUse, shortage error) string {
	switch {
	case u.incomplete:
		return fmt.Sprintf("it may have used too much disk space: some of its files cannot be counted, "+
			"because a folder is unreadable or nested too deeply, and %v", shortage)
	case errors.Is(shortage, ErrFewInodes):
		return fmt.Sprintf("it used too much disk space: it had %d files, and %v", u.files, shortage)
	}
	return fmt.Sprintf("it used too much disk space: its files took %v, and %v", u.bytes, shortage)
}

// diskUsage returns the space that a run holds on the node's disk. It counts the run's folder, the files that the
// task has open for writing, which may be elsewhere on that disk, and the deleted files that it has open or has mapped.
func (r *run) diskUsage() diskUse {
	var home syscall.Stat_t
	if syscall.Stat(r.site.Dir, &home) != nil {
		return diskUse{}
	}
	var used diskUse
	counted := map[uint64]bool{} // By inode.
	add := func(device, inode uint64, bytes int64) {
		if device == home.Dev && !counted[inode] {
			counted[inode] = true
			used.bytes += job.Bytes(bytes)
			used.files++
		}
	}
	count := func(info fs.FileInfo) {
		const blockSize = 512 // The unit of Stat_t.Blocks, whatever the file system's own is.
		stat := info.Sys().(*syscall.Stat_t)
		add(stat.Dev, stat.Ino, stat.Blocks*blockSize)
	}
	filepath.WalkDir(r.site.folders.path(r.id), func(path string, _ fs.DirEntry, readErr error) error {
		info, statErr := os.Lstat(path)
		if statErr == nil {
			count(info)
		}
		// Other errors come from files that the task has just deleted or moved.
		err := errors.Join(readErr, statErr)
		if errors.Is(err, syscall.ENAMETOOLONG) || errors.Is(err, fs.ErrPermission) {
			used.incomplete = true
		}
		return nil
	})
	for _, p := range r.handle.Processes() {
		lookInto(p, func() {
			for _, info := range p.FilesOpenForWriting() {
				count(info)
			}
			for _, file := range p.DeletedFiles() {
				add(file.Device, file.Inode, file.Bytes)
			}
		})
	}
	return used
}

// lookInto calls look as a user who may see a process's files. In a container, root may not see those of other users.
func lookInto(p proc.Process, look func()) {
	_, err := os.Readlink(p.Path("cwd"))
	uid, gid := p.Owner()
	if !errors.Is(err, fs.ErrPermission) || os.Geteuid() != 0 || uid <= 0 {
		look()
		return
	}
	owner := &sandbox.User{UID: uid, GID: gid}
	owner.As(func() error {
		look()
		return nil
	})
}

// residentMemory is an upper bound on ownMemory, apart from swap.
func (r *run) residentMemory() (used job.Bytes) {
	processes := r.handle.Processes()
	for _, p := range processes {
		used += job.Bytes(p.Usage().Resident)
	}
	return max(used, sharedMemoryFiles(processes))
}

// sharedMemoryFiles returns what a task keeps in a /dev/shm of its own. Its processes may have mapped those files, and
// then count them too, so the sum of the two could be too high.
func sharedMemoryFiles(processes []proc.Process) job.Bytes {
	if len(processes) == 0 {
		return 0
	}
	return job.Bytes(sandbox.SharedMemoryFiles(processes[0].Path("root")))
}

// ownMemory returns the memory that ending the task would free. A task is killed on this figure, so where the kernel
// hides what a process shares, it errs low: the task has at least as much as any one of its processes.
func (r *run) ownMemory() job.Bytes {
	processes := r.handle.Processes()
	var sum, largest int
	for _, p := range processes {
		if p.SharesParentsMemory() {
			continue
		}
		var own int
		var known bool
		lookInto(p, func() { own, known = p.OwnMemory() })
		if known {
			sum += own
		} else {
			largest = max(largest, p.UndividedMemory())
		}
	}
	return max(job.Bytes(sum), job.Bytes(largest), sharedMemoryFiles(processes))
}
