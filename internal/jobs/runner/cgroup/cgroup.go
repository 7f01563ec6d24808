// Package cgroup limits the CPU and memory of tasks, with cgroups v1 or v2.
//
// A task's group lies inside the node's own, so the limits on the node also bind
// its tasks, and nothing that belongs to others is touched.
package cgroup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// cpuPeriod is the time, in microseconds, over which CPU is rationed.
const cpuPeriod = 100_000

// A Group is a cgroup's folders. The zero Group limits nothing and has no members.
type Group struct {
	Unified string `json:"unified,omitempty"` // For v2.
	Memory  string `json:"memory,omitempty"`  // These three for v1.
	CPU     string `json:"cpu,omitempty"`
	IO      string `json:"io,omitempty"` // See WithIO.
}

// Limits are what a group's members may use together. Zero is no limit.
type Limits struct {
	MilliCores int64
	Bytes      int64
	IO         IOLimits
	Idle       bool // They get only the CPU that no other group wants.
}

func (g Group) String() string {
	switch {
	case g.Unified != "":
		return "v2"
	case g.Memory != "":
		return "v1"
	}
	return "none"
}

func (g Group) dirs() []string {
	return slices.DeleteFunc([]string{g.Unified, g.Memory, g.CPU, g.IO}, func(dir string) bool { return dir == "" })
}

// Child names a group inside g.
func (g Group) Child(name string) Group {
	for _, dir := range []*string{&g.Unified, &g.Memory, &g.CPU, &g.IO} {
		if *dir != "" {
			*dir = filepath.Join(*dir, name)
		}
	}
	return g
}

// Sibling names a group beside g. It is the zero Group unless g's parents are all cgroups.
func (g Group) Sibling(name string) Group {
	parent := g.Child("..")
	for _, dir := range parent.dirs() {
		var system unix.Statfs_t
		err := unix.Statfs(dir, &system)
		if err != nil || system.Type != unix.CGROUP_SUPER_MAGIC && system.Type != unix.CGROUP2_SUPER_MAGIC {
			return Group{}
		}
	}
	return parent.Child(name)
}

// Create makes the group.
func (g Group) Create(limits Limits) error {
	for _, dir := range g.dirs() {
		if err := os.MkdirAll(dir, 0o755); err != nil {
			return err
		}
	}
	return g.SetLimits(limits)
}

// SetLimits limits a group that exists. Swap is no way round the limit on memory.
func (g Group) SetLimits(limits Limits) (err error) {
	if quota := limits.MilliCores * cpuPeriod / 1000; quota > 0 {
		err = errors.Join(
			write(g.Unified, "cpu.max", fmt.Sprint(quota, " ", cpuPeriod)),
			write(g.CPU, "cpu.cfs_period_us", cpuPeriod),
			unless(syscall.EINVAL, write(g.CPU, "cpu.cfs_quota_us", quota))) // The parent's is tighter.
	}
	if limits.Bytes > 0 && err == nil {
		err = errors.Join(
			write(g.Unified, "memory.max", limits.Bytes),
			write(g.Unified, "memory.oom.group", 1),
			unless(fs.ErrNotExist, write(g.Unified, "memory.swap.max", 0)),
			write(g.Memory, "memory.limit_in_bytes", limits.Bytes),
			unless(fs.ErrNotExist, write(g.Memory, "memory.memsw.limit_in_bytes", limits.Bytes)))
	}
	if limits.Idle && err == nil { // Before Linux 5.15 there is only the weight. Since then, an idle group takes none.
		err = errors.Join(
			unless(syscall.EINVAL, write(g.Unified, "cpu.weight", 1)),
			unless(syscall.EINVAL, write(g.CPU, "cpu.shares", 2)),
			unless(fs.ErrNotExist, write(cmp.Or(g.Unified, g.CPU), "cpu.idle", 1)))
	}
	return cmp.Or(err, g.limitIO(limits.IO))
}

// Spawn calls fork, whose child is in the group from its first instruction. The
// caller must have locked its thread.
func (g Group) Spawn(attr *syscall.SysProcAttr, fork func()) error {
	if g.Unified != "" {
		dir, err := os.Open(g.Unified)
		if err != nil {
			return err
		}
		defer dir.Close()
		attr.UseCgroupFD, attr.CgroupFD = true, int(dir.Fd())
	}
	// In v1 a child is born where its thread is, so the thread steps in and out.
	const thisThread = 0
	defer g.v1(func(dir string) error { return write(filepath.Dir(dir), "tasks", thisThread) })
	if err := g.v1(func(dir string) error { return write(dir, "tasks", thisThread) }); err != nil {
		return err
	}
	fork()
	return nil
}

func (g Group) v1(f func(dir string) error) (err error) {
	g.Unified = ""
	for _, dir := range g.dirs() {
		err = errors.Join(err, f(dir))
	}
	return err
}

// Adopt moves a running process into the group. The memory that it has already
// stays on its old group's account.
func (g Group) Adopt(pid int) (err error) {
	for _, dir := range g.dirs() {
		err = errors.Join(err, write(dir, "cgroup.procs", pid))
	}
	return err
}

// OutOfMemory reports whether the kernel has killed a member for lack of memory.
func (g Group) OutOfMemory() bool {
	fields := append(read(g.Unified, "memory.events"), read(g.Memory, "memory.oom_control")...)
	i := slices.Index(fields, "oom_kill")
	return i >= 0 && i+1 < len(fields) && fields[i+1] != "0"
}

// Members returns the IDs of the group's processes.
func (g Group) Members() (pids []int) {
	for _, field := range read(cmp.Or(g.Unified, g.Memory), "cgroup.procs") {
		if pid, err := strconv.Atoi(field); err == nil && pid > 0 {
			pids = append(pids, pid)
		}
	}
	return pids
}

// Kill kills all members in one step, if the kernel can: with v2, since Linux 5.14.
func (g Group) Kill() { write(g.Unified, "cgroup.kill", 1) }

// Remove deletes a group that has no members, if it exists.
func (g Group) Remove() (err error) {
	for _, dir := range g.dirs() {
		failure := syscall.Rmdir(dir)
		// The kernel may need a moment to let go of the dead.
		for pause := time.Millisecond; failure == syscall.EBUSY && len(g.Members()) == 0 && pause < time.Second; pause *= 2 {
			time.Sleep(pause)
			failure = syscall.Rmdir(dir)
		}
		err = errors.Join(err, unless(fs.ErrNotExist, failure))
	}
	return err
}

// write does nothing if the group has no such folder.
func write(dir, name string, value any) error {
	if dir == "" {
		return nil
	}
	file, err := os.OpenFile(filepath.Join(dir, name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = fmt.Fprint(file, value)
	return errors.Join(err, file.Close())
}

func read(dir, name string) []string {
	if dir == "" {
		return nil
	}
	text, _ := os.ReadFile(filepath.Join(dir, name))
	return strings.Fields(string(text))
}

func unless(harmless, err error) error {
	if errors.Is(err, harmless) {
		return nil
	}
	return err
}
