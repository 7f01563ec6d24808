// Package container starts a task's first process from an image, through crun.
//
// The runtime only builds the container and detaches. Its process stays in the supervisor's PID namespace and in the
// task's cgroup, and becomes the supervisor's child. So leases, limits, notice and output work as for any other task.
package container

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/cellstone/cellstone/internal/jobs/runner/cgroup"
	"github.com/cellstone/cellstone/internal/jobs/runner/sandbox"
)

// Runtime is the program that the node must have. Unlike runc, it can leave a process in the cgroup where it is.
const Runtime = "crun"

// FindRuntime returns the path of Runtime, or says why a node runs no containers. The node is isolating if it gives its
// tasks a PID namespace, and a user other than root.
func FindRuntime(isolating bool) (string, error) {
	if !isolating {
		return "", errors.New("the node must be root, be allowed to mount, and run its tasks as another user")
	}
	path, err := exec.LookPath(Runtime)
	if err != nil {
		return "", errors.New(Runtime + " is not installed")
	}
	return path, nil
}

// HomeDir is the folder inside a run's work folder that the container sees as Home. The rest holds its other changes.
const (
	HomeDir = "home"
	Home    = "/cellstone-task" // No image is likely to have that name.
)

// A Spec is what a container needs beyond a sandbox.Spec.
type Spec struct {
	Runtime    string // Its path.
	Root       string // The folder of the image's files.
	WorkingDir string

	// StopSignal, if the image names one, is the notice. It goes to the first process alone.
	StopSignal syscall.Signal
}

// ParseSignal reads a signal as an image's configuration names it. It returns zero for none.
func ParseSignal(text string) (syscall.Signal, error) {
	const firstRealTime, last = 34, 64
	name := strings.TrimPrefix(strings.ToUpper(text), "SIG")
	if known := unix.SignalNum("SIG" + name); known != 0 || text == "" {
		return known, nil
	}
	base := 0
	for prefix, number := range map[string]int{"RTMIN": firstRealTime, "RTMAX": last} {
		if offset, found := strings.CutPrefix(name, prefix); found {
			base, name = number, cmp.Or(offset, "0")
		}
	}
	if n, err := strconv.Atoi(name); err == nil && 0 < base+n && base+n <= last {
		return syscall.Signal(base + n), nil
	}
	return 0, fmt.Errorf("its stop signal %.20q is unknown", text)
}

// Start is sandbox.Start for a container. The sandbox.Spec must have a user and a PID namespace.
func Start(c Spec, task sandbox.Spec, group cgroup.Group, stdout, stderr *os.File) (pid int, err error) {
	if err := sandbox.EnterNamespace(); err != nil {
		return 0, err
	}
	if err := enterBundle(c, task); err != nil {
		return 0, fmt.Errorf("%w its image, because the node cannot mount it: %w", sandbox.ErrProgram, err)
	}
	stdin, err := os.Open(os.DevNull)
	if err != nil {
		return 0, err
	}
	defer stdin.Close()
	attr := &syscall.ProcAttr{Files: []uintptr{stdin.Fd(), stdout.Fd(), stderr.Fd()}, Sys: &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNS}}
	var failure error
	if err := group.Spawn(attr.Sys, func() { pid, failure = startRuntime(c.Runtime, attr) }); err != nil || failure != nil {
		return 0, fmt.Errorf("cannot start %s: %w", Runtime, cmp.Or(err, failure))
	}
	var status syscall.WaitStatus
	for err = syscall.EINTR; err == syscall.EINTR; {
		_, err = syscall.Wait4(pid, &status, 0, nil)
	}
	if text, err := os.ReadFile("pid"); err == nil && status == 0 {
		return strconv.Atoi(strings.TrimSpace(string(text)))
	}
	return 0, fmt.Errorf("%w %q in its image: %w", sandbox.ErrProgram, task.Command[0], lastLogged())
}

// enterBundle makes the folder that the runtime reads, and goes there. That is in memory, because it has the task's token.
func enterBundle(c Spec, task sandbox.Spec) error {
	bundle := filepath.Join(task.Dir, "bundle")
	if err := cmp.Or(os.Mkdir(bundle, 0o700), unix.Mount("bundle", bundle, "tmpfs", 0, "mode=700,size=16m"), os.Chdir(bundle)); err != nil {
		return err
	}
	config, _ := json.Marshal(runtimeSpec(c, task)) // Plain data.
	err := cmp.Or(
		os.Symlink(c.Root, "image"), // The link keeps the mount's options free of commas.
		os.Mkdir("../changes", 0o755), os.Chown("../changes", task.User.UID, 0), os.Mkdir("../overlay", 0o700), os.Mkdir("root", 0o700),
		unix.Mount("overlay", "root", "overlay", unix.MS_NOSUID|unix.MS_NODEV, "upperdir=../changes,workdir=../overlay,volatile,lowerdir=image"),
		os.Mkdir(cgroupsDir, 0o755), os.WriteFile("config.json", config, 0o600))
	if err != nil {
		return err
	}
	if err := unix.Mount(cgroups, cgroupsDir, "", unix.MS_BIND|unix.MS_REC, ""); err != nil && err != unix.ENOENT {
		return err
	}
	return nameUser("root", task.User.UID)
}

// nameUser adds the task's user to the container's list of users, if it has one. Many programs fail for a user with no name.
func nameUser(dir string, uid int) error {
	const users = "etc/passwd"
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	if info, err := root.Lstat(users); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	file, err := root.OpenFile(users, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "\ncellstone-task:x:%d:%d::%s:/bin/sh\n", uid, os.Getegid(), Home)
	return errors.Join(err, file.Close())
}

// A program reads its limits in the machine's cgroups. The bundle has them too, since startRuntime covers them.
const (
	cgroups    = "/sys/fs/cgroup"
	cgroupsDir = "cgroups"
)

// startRuntime shows the runtime only version 2 of cgroups. It manages none, yet it will not run where both versions are mounted.
func startRuntime(program string, attr *syscall.ProcAttr) (int, error) {
	if unix.Mount(cgroups+"/unified", cgroups, "", unix.MS_BIND, "") == nil {
		defer unix.Unmount(cgroups, unix.MNT_DETACH)
	}
	args := []string{Runtime, "--root=state", "--log=log", "--log-format=json", "--cgroup-manager=disabled", "run", "--detach", "--pid-file=pid", "task"}
	return syscall.ForkExec(program, args, attr)
}

func lastLogged() error {
	text, _ := os.ReadFile("log")
	line := struct{ Msg string }{Runtime + " failed"}
	for entry := range strings.Lines(string(text)) {
		json.Unmarshal([]byte(entry), &line)
	}
	return errors.New(line.Msg)
}
