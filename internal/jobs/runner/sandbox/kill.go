package sandbox

import (
	"os"

	"golang.org/x/sys/unix"
)

// A task that forks and exits in a loop is gone before a signal to any one of its process IDs arrives. The two
// functions here use kill(-1), which signals every process that the caller may signal. The kernel holds the lock on its
// list of processes meanwhile, so no fork slips by. Each first makes sure that only the task is within reach.

// SignalNamespace signals every other process in the PID namespace of which this process is the first.
func SignalNamespace(signal unix.Signal) {
	if os.Getpid() == 1 {
		unix.Kill(-1, signal)
	}
}

// KillAll kills every process of a user whose ID belongs to one run alone. For any other user it does nothing.
func (u *User) KillAll() {
	if u.belongsToOneRun() {
		u.impersonate(func() { unix.Kill(-1, unix.SIGKILL) })
	}
}

func (u *User) belongsToOneRun() bool { return u != nil && u.SpareUID != 0 && u.UID != 0 }

// impersonate calls f on a thread that has the effective ID of a run's own user, and no capability. If it cannot make
// such a thread, it does not call f.
func (u *User) impersonate(f func()) {
	done := make(chan struct{})
	OnOwnThread(func() {
		defer close(done)
		// The effective ID lets this thread signal the task. The real ID must not be root's, or root's processes would
		// be hit too. Nor may it be the task's, or the task could stop this process. Unlike the functions of the same
		// names, the raw calls change only this thread.
		unix.RawSyscall(unix.SYS_SETRESUID, uintptr(u.SpareUID), uintptr(u.UID), 0)
		var none [2]unix.CapUserData
		err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0])
		if err == nil && unix.Getuid() == u.SpareUID && unix.Geteuid() == u.UID {
			f()
		}
	})
	<-done
}
