package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sys/unix"
)

// A User is who a root node's tasks run as. The nil *User is the node's own.
type User struct {
	Name     string
	UID, GID int

	// SpareUID is set if UID belongs to one run alone. It is an ID that no process has, which KillAll needs.
	SpareUID int
}

// HasProcesses reports whether any process that this one can see has the user's ID. Those are the processes that KillAll
// would reach. It takes one system call, so a process that forks and exits in a loop is not missed.
func (u *User) HasProcesses() bool {
	// Linux answers with 1 to 40, or ESRCH. A kernel that only pretends to have the call, as gVisor does, answers 0.
	priority, err := unix.Getpriority(unix.PRIO_USER, u.UID)
	return err == nil && priority > 0
}

// Give makes the user the owner of a folder that nobody else can yet write to,
// and of all in it.
func (u *User) Give(dir string) error {
	if u == nil {
		return nil
	}
	return filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return os.Lchown(path, u.UID, u.GID)
	})
}

// Open opens a plain file, if the user could. It stays out of /proc, where the
// kernel would judge by the process and not by the user.
func (u *User) Open(path string) (*os.File, error) {
	var fd int
	err := u.As(func() (err error) {
		how := unix.OpenHow{Flags: unix.O_RDONLY | unix.O_CLOEXEC | unix.O_NONBLOCK | unix.O_NOCTTY, Resolve: unix.RESOLVE_NO_MAGICLINKS}
		fd, err = unix.Openat2(unix.AT_FDCWD, path, &how)
		return err
	})
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	file := os.NewFile(uintptr(fd), path)
	var system unix.Statfs_t
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() || unix.Fstatfs(fd, &system) != nil || system.Type == unix.PROC_SUPER_MAGIC {
		file.Close()
		return nil, fmt.Errorf("%s is not a plain file", path)
	}
	return file, nil
}

// As calls f with the user's rights to files.
func (u *User) As(f func() error) error {
	if u == nil {
		return f()
	}
	result := make(chan error)
	OnOwnThread(func() {
		// Unlike package syscall's, these calls change only this thread.
		if err := errors.Join(unix.Setgroups(nil), unix.Setfsgid(u.GID), unix.Setfsuid(u.UID)); err != nil {
			result <- err
		} else if now, _ := unix.SetfsuidRetUid(-1); now != u.UID {
			result <- fmt.Errorf("cannot act as the user %d", u.UID)
		} else {
			result <- f()
		}
	})
	return <-result
}

// OnOwnThread starts f on a thread that ends when f does, so that f may spoil it.
func OnOwnThread(f func()) {
	locked := make(chan struct{})
	go func() {
		runtime.LockOSThread()
		if unix.Gettid() == os.Getpid() {
			// The main thread never ends, so hold it while f finds another.
			defer runtime.UnlockOSThread()
			defer close(locked)
			OnOwnThread(f)
			return
		}
		close(locked)
		f()
	}()
	<-locked
}
