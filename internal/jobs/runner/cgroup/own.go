package cgroup

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// leaf is where a node lives under v2, which lets only a group without processes
// share out resources. systemd puts it there if told DelegateSubgroup=node.
const leaf = "node"

// Own returns the group in which this process may make groups for tasks, or says
// why there is none.
func Own() (Group, error) {
	groups, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return Group{}, err
	}
	mounts, err := os.ReadFile("/proc/self/mountinfo")
	if err != nil {
		return Group{}, err
	}
	g := locate(string(groups), string(mounts))
	if g == (Group{}) {
		return g, errors.New("no cgroups are mounted")
	}
	for _, dir := range g.dirs() {
		if err := unix.Access(dir, unix.W_OK); err != nil {
			return Group{}, fmt.Errorf("%s: %w", dir, err)
		}
	}
	if g.Unified != "" {
		if err := delegate(g.Unified); err != nil {
			return Group{}, err
		}
	}
	return g, nil
}

// OwnMemoryLimit returns the lowest limit on the memory of this process's group and of the groups above it, or
// math.MaxInt64 if there is none. Unlike Own, it needs no right to write.
func OwnMemoryLimit() int64 {
	groups, _ := os.ReadFile("/proc/self/cgroup")
	mounts, _ := os.ReadFile("/proc/self/mountinfo")
	return locate(string(groups), string(mounts)).memoryLimit()
}

// OwnThreadLimit returns how many threads this process and all that it starts may have together. That is the lowest of
// the kernel's limits, and of those on its group and the groups above it.
func OwnThreadLimit() int {
	groups, _ := os.ReadFile("/proc/self/cgroup")
	mounts, _ := os.ReadFile("/proc/self/mountinfo")
	limits := append(read("/proc/sys/kernel", "pid_max"), read("/proc/sys/kernel", "threads-max")...)
	own := cmp.Or(folder(string(groups), string(mounts), "pids"), folder(string(groups), string(mounts), ""))
	for dir := own; filepath.IsAbs(dir) && dir != "/"; dir = filepath.Dir(dir) {
		limits = append(limits, read(dir, "pids.max")...)
	}
	lowest := 1 << 22 // No kernel allows more.
	for _, field := range limits {
		if limit, err := strconv.Atoi(field); err == nil { // Otherwise it is "max".
			lowest = min(lowest, limit)
		}
	}
	return lowest
}

func (g Group) memoryLimit() int64 {
	lowest := int64(math.MaxInt64)
	for dir := cmp.Or(g.Unified, g.Memory); filepath.IsAbs(dir) && dir != "/"; dir = filepath.Dir(dir) {
		for _, field := range append(read(dir, "memory.max"), read(dir, "memory.limit_in_bytes")...) {
			if limit, err := strconv.ParseInt(field, 10, 64); err == nil { // Otherwise it is "max".
				lowest = min(lowest, limit)
			}
		}
	}
	return lowest
}

// locate prefers v1, because a machine that has both gives v2 no controllers.
func locate(groups, mounts string) Group {
	if g := (Group{Memory: folder(groups, mounts, "memory"), CPU: folder(groups, mounts, "cpu")}); g.Memory != "" && g.CPU != "" {
		return g
	}
	unified := folder(groups, mounts, "")
	return Group{Unified: strings.TrimSuffix(unified, "/"+leaf)}
}

// folder returns where our group is mounted for a controller of v1, or with no
// controller, for v2.
func folder(groups, mounts, controller string) string {
	lists := func(list string) bool { return slices.Contains(strings.Split(list, ","), controller) }
	var own string
	for line := range strings.Lines(groups) {
		if parts := strings.SplitN(strings.TrimSpace(line), ":", 3); len(parts) == 3 && lists(parts[1]) {
			own = parts[2]
		}
	}
	for line := range strings.Lines(mounts) {
		before, after, _ := strings.Cut(line, " - ")
		mount, kind := strings.Fields(before), strings.Fields(after)
		if len(mount) < 5 || len(kind) < 3 || !(kind[0] == "cgroup" && lists(kind[2]) || kind[0] == "cgroup2" && controller == "") {
			continue
		}
		if inside, err := filepath.Rel(mount[3], own); err == nil && filepath.IsLocal(inside) && !strings.HasPrefix(own, "/..") {
			return filepath.Join(mount[4], inside)
		}
	}
	return ""
}

// delegate lets the groups inside dir have limits.
func delegate(dir string) error {
	if have := read(dir, "cgroup.controllers"); !slices.Contains(have, "cpu") || !slices.Contains(have, "memory") {
		return fmt.Errorf("%s lacks the cpu or the memory controller", dir)
	}
	own := Group{Unified: dir}
	if slices.Equal(own.Members(), []int{os.Getpid()}) {
		home := own.Child(leaf)
		if err := errors.Join(home.Create(Limits{}), write(home.Unified, "cgroup.procs", os.Getpid())); err != nil {
			return err
		}
	}
	err := write(dir, "cgroup.subtree_control", "+cpu +memory")
	if errors.Is(err, unix.EBUSY) {
		return fmt.Errorf("%s holds other processes; give the node a cgroup of its own", dir)
	}
	return err
}
