package sandbox

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// ownMounts gives this thread mounts of its own. It still sees those that the host makes later.
func ownMounts() error {
	err := unix.Unshare(unix.CLONE_NEWNS)
	if err == nil {
		err = unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, "")
	}
	if err != nil {
		return fmt.Errorf("cannot make a mount namespace: %w", err)
	}
	return nil
}

// mountProc covers /proc with one that shows this process's PID namespace. Call ownMounts first.
func mountProc() error {
	err := unix.Mount("proc", "/proc", "proc", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, "")
	if err != nil {
		return fmt.Errorf("cannot mount /proc: %w", err)
	}
	return nil
}

// EnterNamespace gives this thread mounts of its own, with a /proc for this process's PID namespace.
func EnterNamespace() error {
	if err := ownMounts(); err != nil {
		return err
	}
	return mountProc()
}

// CanMount reports whether this process may give a task mounts of its own. In most containers even root may not.
func CanMount() bool {
	return tryOnOwnThread(func() bool { return ownMounts() == nil })
}

// CanMakePIDNamespace reports whether this process may give a task a PID namespace, and a /proc to go with it.
func CanMakePIDNamespace() bool {
	return tryOnOwnThread(func() bool {
		return ownMounts() == nil && mountProc() == nil && unix.Unshare(unix.CLONE_NEWPID) == nil
	})
}

func tryOnOwnThread(try func() bool) bool {
	result := make(chan bool)
	OnOwnThread(func() { result <- try() })
	return <-result
}

// openPath lets the user reach its work folder by its real path, which leads
// through the node's data folder and perhaps other private ones.
//
// Call ownMounts first. It covers the first folder that would stop the user, and
// rebuilds just that path on the cover. What is hidden was out of the user's reach
// anyway.
func openPath(spec Spec) error {
	barrier := firstBarrier(spec.User, spec.Dir)
	for _, secret := range spec.Hide {
		if err := unix.Mount(os.DevNull, secret, "", unix.MS_BIND, ""); err != nil && err != unix.ENOENT {
			return fmt.Errorf("cannot hide %s: %w", secret, err)
		}
	}
	if barrier == "" {
		return nil
	}
	if err := cover(barrier, "mode=711,size=64k", spec.Dir); err != nil {
		return fmt.Errorf("cannot mount the work folder: %w", err)
	}
	return nil
}

func firstBarrier(u *User, dir string) (barrier string) {
	u.As(func() error {
		for ; dir != "/"; dir = filepath.Dir(dir) {
			if _, err := os.Stat(dir + "/."); err != nil {
				barrier = dir
			}
		}
		return nil
	})
	return barrier
}

// cover mounts a tmpfs over a folder. It rebuilds on that the path to one folder below, unless kept is empty.
func cover(folder, options, kept string) error {
	mount := func() error { return unix.Mount("cellstone", folder, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, options) }
	if kept == "" {
		return mount()
	}
	below, err := os.Open(kept)
	if err != nil {
		return err
	}
	defer below.Close()
	if err := mount(); err != nil {
		return err
	}
	defer unix.Umask(unix.Umask(0))
	return cmp.Or(os.MkdirAll(kept, 0o711), unix.Mount(fmt.Sprint("/proc/self/fd/", below.Fd()), kept, "", unix.MS_BIND, ""))
}

// temporaryFolders are where any user may leave files.
var temporaryFolders = []string{"/tmp", "/var/tmp"}

// coverable returns the real path of a folder, unless it is missing or holds the work folder, as a local fleet's may.
func coverable(folder, work string) (path string, ok bool) {
	path, err := filepath.EvalSymlinks(folder)
	return path, err == nil && !strings.HasPrefix(work, path+"/")
}

// competesWithNode reports whether a folder is in memory, or on the same file system as the work folder, and so as the store.
func competesWithNode(folder, work string) bool {
	if isInMemory(folder) {
		return true
	}
	var theirs, ours unix.Stat_t
	return unix.Stat(folder, &theirs) == nil && unix.Stat(work, &ours) == nil && theirs.Dev == ours.Dev
}

// coverTemporaryFolders gives the task a /tmp and a /var/tmp inside its work folder, where files are counted and deleted.
// It leaves one that can take neither the store's space nor the machine's memory.
// Call ownMounts first. It reports whether it has covered /tmp.
func coverTemporaryFolders(spec Spec) (coveredTmp bool, err error) {
	for _, name := range temporaryFolders {
		shared, ok := coverable(name, spec.Dir)
		if !ok || !competesWithNode(shared, spec.Dir) {
			continue
		}
		own, err := os.MkdirTemp(spec.Dir, ".tmp-") // No file of the job's can be in the way of a random name.
		if err == nil {
			err = cmp.Or(os.Chown(own, spec.User.UID, spec.User.GID), unix.Mount(own, shared, "", unix.MS_BIND, ""))
		}
		if err != nil {
			return false, fmt.Errorf("cannot give the task its own %s: %w", name, err)
		}
		coveredTmp = coveredTmp || name == "/tmp"
	}
	return coveredTmp, nil
}
