// Package sandbox starts a task's first process, with no more than it should have.
//
// It is not a container. A task sees the host's files and network. But it inherits
// nothing by accident and cannot gain privileges. On a root node it runs as another
// user, and sees only its own processes if the node may make a PID namespace.
package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cellstone/cellstone/internal/jobs/runner/cgroup"
)

// ErrProgram marks a failure that another node would not have spared the task.
var ErrProgram = errors.New("cannot run")

// A Spec says what to start, and as whom.
type Spec struct {
	HomeFiles map[string]string // Variables that name files in the task's home, whose path is known only at the start.

	Command []string
	Env     map[string]string
	Dir     string // The work folder, with no symbolic link in its path.

	User *User
	Hide []string // Files that User must not read, whatever their mode.

	// SecretsDir, if set, is a folder in the machine's /dev/shm, which the task sees at the same path.
	SecretsDir string

	// Threads limits the processes and threads of the task's user. Zero is no limit.
	Threads int

	// Memory is the size of the task's own /dev/shm, in bytes. Zero is no limit.
	Memory int64

	// PIDNamespace is set if the caller of Start is the first process of a PID namespace that was made for this task.
	PIDNamespace bool
}

// Start starts the process in a session of its own. Call it under OnOwnThread:
// the process is killed when that thread ends.
func Start(spec Spec, group cgroup.Group, stdout, stderr *os.File) (pid int, err error) {
	_, missing := os.Stat(spec.Command[0])
	tmpCompetes := competesWithNode("/tmp", spec.Dir)
	home, ownTmp, err := enter(spec)
	if err != nil {
		return 0, err
	}
	defaults := spec.Defaults(home)
	if tmpCompetes && !ownTmp {
		defaults["TMPDIR"] = home
	}
	stdin, err := os.Open(os.DevNull)
	if err != nil {
		return 0, err
	}
	defer stdin.Close()
	attr := &syscall.ProcAttr{
		Env: Environ(spec.Env, defaults), Files: []uintptr{stdin.Fd(), stdout.Fd(), stderr.Fd()},
		Sys: &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL},
	}
	if u := spec.User; u != nil {
		attr.Sys.Credential = &syscall.Credential{Uid: uint32(u.UID), Gid: uint32(u.GID)}
		stdout.Chown(u.UID, u.GID) // Or it could not open /dev/stdout.
		stderr.Chown(u.UID, u.GID)
	}
	limitAfter, err := limitThreads(spec.Threads)
	if err != nil {
		return 0, err
	}
	var refusal error
	if err := group.Spawn(attr.Sys, func() { pid, refusal = execute(spec, attr) }); err != nil {
		return 0, err
	}
	if refusal == nil {
		limitAfter(pid)
	}
	if refusal == syscall.ENOENT && missing == nil && filepath.IsAbs(spec.Command[0]) && spec.User != nil {
		refusal = fmt.Errorf("it, or its interpreter, is out of that user's reach: %w", syscall.EACCES)
	}
	return pid, blame(spec, refusal)
}

// enter takes the thread to the work folder, and returns a path to that which
// works for the task. It also reports whether the task has a /tmp of its own.
func enter(spec Spec) (home string, ownTmp bool, err error) {
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return "", false, fmt.Errorf("cannot give up privileges: %w", err)
	}
	if spec.User == nil && !spec.PIDNamespace {
		return spec.Dir, false, os.Chdir(spec.Dir)
	}
	err = ownMounts()
	if err != nil && !spec.PIDNamespace {
		return "/proc/self/cwd", false, os.Chdir(spec.Dir) // The lot of root in most containers.
	}
	if err == nil && spec.PIDNamespace {
		err = mountProc()
	}
	if err == nil && spec.User != nil {
		err = openPath(spec)
	}
	if err == nil {
		err = ownSharedMemory(spec)
	}
	if err == nil && spec.User != nil {
		ownTmp, err = coverTemporaryFolders(spec)
	}
	if err != nil {
		return "", false, err
	}
	return spec.Dir, ownTmp, os.Chdir(spec.Dir)
}

// Environ lists some variables, and the defaults for which they have no value.
func Environ(vars, defaults map[string]string) (env []string) {
	all := maps.Clone(defaults)
	maps.Copy(all, vars)
	for name, value := range all {
		env = append(env, name+"="+value)
	}
	slices.Sort(env)
	return env
}

// execute searches the PATH as a shell would, so that what counts is what the
// task's user can run.
func execute(spec Spec, attr *syscall.ProcAttr) (pid int, refusal error) {
	name := spec.Command[0]
	if strings.Contains(name, "/") {
		return forkExec(name, spec.Command, attr)
	}
	for _, dir := range filepath.SplitList(spec.Env["PATH"]) {
		path := cmp.Or(dir, ".") + "/" + name
		if _, err := os.Stat(path); err != nil {
			continue
		}
		if pid, refusal = forkExec(path, spec.Command, attr); refusal != syscall.EACCES {
			return pid, refusal
		}
	}
	return 0, cmp.Or(refusal, errors.New("there is no such program in PATH"))
}

// forkExec waits for a fetched program that some other child of the node holds
// open for writing, as each does between its fork and its exec.
func forkExec(path string, args []string, attr *syscall.ProcAttr) (int, error) {
	for pause := time.Millisecond; ; pause *= 2 {
		pid, err := syscall.ForkExec(path, args, attr)
		if err != syscall.ETXTBSY || pause > 2*time.Second {
			return pid, err
		}
		time.Sleep(pause)
	}
}

// blame tells the program's faults from the machine's.
func blame(spec Spec, refusal error) error {
	switch refusal {
	case nil:
		return nil
	case syscall.EAGAIN, syscall.ENOMEM, syscall.EMFILE, syscall.ENFILE, syscall.ENOSYS:
		return fmt.Errorf("cannot start a process: %w", refusal)
	}
	if spec.User != nil {
		return fmt.Errorf("%w %q as the user %s: %w", ErrProgram, spec.Command[0], spec.User.Name, refusal)
	}
	return fmt.Errorf("%w %q: %w", ErrProgram, spec.Command[0], refusal)
}

// Defaults returns the variables that depend on the path of the task's home.
func (s Spec) Defaults(home string) map[string]string {
	defaults := map[string]string{"HOME": home}
	for variable, name := range s.HomeFiles {
		defaults[variable] = home + "/" + name
	}
	return defaults
}
