package supervisor

import (
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cellstone/cellstone/internal/jobs/runner/sandbox"
	"github.com/cellstone/cellstone/internal/platform/proc"
)

// A family is all the descendants of this process, which adopts their orphans.
// So once it has no child, none of them is left.
type family struct {
	firstEnded chan struct{}
	code       int // The first child's, once it has ended.
	allEnded   chan struct{}

	// With either of these, the task can be killed in one step.
	user      *sandbox.User
	namespace bool // The family is all the others in this process's PID namespace. The IDs in /proc are not ours.
}

func newFamily(user *sandbox.User, namespace bool) *family {
	return &family{firstEnded: make(chan struct{}), allEnded: make(chan struct{}), user: user, namespace: namespace}
}

// reap returns when no child is left.
func (f *family) reap(first int) {
	defer close(f.allEnded)
	for {
		var status syscall.WaitStatus
		switch pid, err := syscall.Wait4(-1, &status, syscall.WALL, nil); {
		case err == syscall.ECHILD:
			return
		case pid == first:
			if f.code, first = status.ExitStatus(), 0; status.Signaled() {
				f.code = 128 + int(status.Signal())
			}
			close(f.firstEnded)
		}
	}
}

// kill returns once all are dead. Those born during one pass die in the next.
func (f *family) kill() {
	for pause := 2 * time.Millisecond; ; pause = min(2*pause, 100*time.Millisecond) {
		select {
		case <-f.allEnded:
			return
		case <-time.After(pause):
		}
		if f.namespace {
			sandbox.SignalNamespace(syscall.SIGKILL)
			continue
		}
		// A supervisor dies before its task does, so it cannot take the task's death for a failure of the task's own.
		proc.Signal(proc.Descendants(), syscall.SIGKILL)
		f.user.KillAll()
	}
}

// terminate sends each member one SIGTERM. What they start in order to clean up
// gets none.
func (f *family) terminate(group int) {
	if f.namespace {
		sandbox.SignalNamespace(syscall.SIGTERM)
		return
	}
	members := proc.Descendants()
	all := len(members)
	outside := slices.DeleteFunc(members, func(p proc.Process) bool { return p.Group() == group })
	if len(outside) < all {
		syscall.Kill(-group, syscall.SIGTERM) // In one step, so that no fork slips by.
	}
	proc.Signal(outside, syscall.SIGTERM)
}

// A tripwire has the kernel kill a process group when the wire is cut, which it
// is when this process dies, in any way. It is a pipe whose ends each ask for
// SIGKILL to be sent to the group once the other closes.
type tripwire [2]int

func newTripwire(group int) (wire tripwire, err error) {
	if err := unix.Pipe2(wire[:], unix.O_CLOEXEC); err != nil {
		return wire, err
	}
	for _, end := range wire {
		for _, setting := range [][2]int{{unix.F_SETOWN, -group}, {unix.F_SETSIG, int(unix.SIGKILL)}, {unix.F_SETFL, unix.O_ASYNC}} {
			// The group may have ended already.
			if _, err := unix.FcntlInt(uintptr(end), setting[0], setting[1]); err != nil && err != unix.ESRCH {
				return wire, err
			}
		}
	}
	return wire, nil
}

func (w tripwire) cut() {
	unix.Close(w[0])
	unix.Close(w[1])
}
