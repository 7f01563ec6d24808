package sandbox

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Shared memory belongs to no process, so killing a task does not free it. This file ties it to the run.

const (
	sharedMemoryFolder = "/dev/shm"
	messageQueueFolder = "/dev/mqueue"
)

// ownSharedMemory gives this thread a /dev/shm and an IPC namespace, which the kernel frees with the last process that
// uses them. Call ownMounts first.
func ownSharedMemory(spec Spec) error {
	const flags = unix.MS_NOSUID | unix.MS_NODEV
	if err := unix.Unshare(unix.CLONE_NEWIPC); err != nil && err != unix.EINVAL { // A kernel may be built without them.
		return fmt.Errorf("cannot make an IPC namespace: %w", err)
	}
	const messageQueueMagic = 0x19800202
	if fileSystemOf(messageQueueFolder) == messageQueueMagic { // That mount still leads to the machine's queues.
		if err := unix.Mount("cellstone", messageQueueFolder, "mqueue", flags, ""); err != nil {
			return fmt.Errorf("cannot give the task its own %s: %w", messageQueueFolder, err)
		}
	}
	if shared, ok := coverable(sharedMemoryFolder, spec.Dir); ok {
		if err := cover(shared, fmt.Sprint("mode=1777,size=", spec.Memory), spec.SecretsDir); err != nil {
			return fmt.Errorf("cannot give the task its own %s: %w", sharedMemoryFolder, err)
		}
	}
	return nil
}

// fileSystemOf returns the magic number of a folder's file system, or zero if there is no such folder.
func fileSystemOf(folder string) int64 {
	var system unix.Statfs_t
	unix.Statfs(folder, &system)
	return int64(system.Type)
}

func isInMemory(folder string) bool { return fileSystemOf(folder) == unix.TMPFS_MAGIC }

// SharedMemoryFiles returns the bytes in the /dev/shm under a process's root folder, or zero if that is the machine's.
func SharedMemoryFiles(root string) int64 {
	own := root + sharedMemoryFolder
	var system unix.Statfs_t
	var theirs, ours unix.Stat_t
	if unix.Statfs(own, &system) != nil || unix.Stat(own, &theirs) != nil || unix.Stat(sharedMemoryFolder, &ours) != nil ||
		system.Type != unix.TMPFS_MAGIC || theirs.Dev == ours.Dev {
		return 0
	}
	return int64(system.Blocks-system.Bfree) * int64(system.Bsize)
}

// FreeSharedMemory deletes what a run that has ended left in the machine's own shared memory and in-memory folders,
// which it uses where the node could not cover them. Only a user ID that belongs to one run shows whose those are, so
// for any other user it does nothing.
func (u *User) FreeSharedMemory() {
	if !u.belongsToOneRun() {
		return
	}
	for _, folder := range append([]string{sharedMemoryFolder}, temporaryFolders...) {
		if isInMemory(folder) {
			u.deleteFilesIn(folder)
		}
	}
	u.deleteSegments()
}

func (u *User) deleteFilesIn(folder string) {
	entries, _ := os.ReadDir(folder)
	for _, entry := range entries {
		path := filepath.Join(folder, entry.Name())
		var info unix.Stat_t
		if unix.Lstat(path, &info) == nil && int(info.Uid) == u.UID {
			os.RemoveAll(path) // It follows no link.
		}
	}
}

// deleteSegments deletes the System V segments that the user created.
func (u *User) deleteSegments() {
	const idColumn, creatorColumn = 1, 9
	table, _ := os.ReadFile("/proc/sysvipc/shm")
	u.impersonate(func() { // In a container, root may not delete another user's.
		for line := range strings.Lines(string(table)) {
			if row := strings.Fields(line); len(row) > creatorColumn && row[creatorColumn] == strconv.Itoa(u.UID) {
				id, _ := strconv.Atoi(row[idColumn])
				unix.SysvShmCtl(id, unix.IPC_RMID, nil)
			}
		}
	})
}
