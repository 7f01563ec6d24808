package process

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// A Table is every process that was seen in one pass over /proc.
type Table struct {
	All      []Process
	children map[int][]Process
}

// List reads the table. It leaves out processes that have exited.
func List() Table {
	t := Table{children: map[int][]Process{}}
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		if s, ok := readStat("/proc/" + entry.Name()); ok && !s.exited() {
			p := Process{PID: pid, Started: s.started}
			t.All = append(t.All, p)
			t.children[s.parent] = append(t.children[s.parent], p)
		}
	}
	return t
}

// Below returns the descendants of a process, parents first.
func (t Table) Below(pid int) []Process {
	found := slices.Clone(t.children[pid])
	// The pass takes time, so reused IDs could make a cycle.
	for i := 0; i < len(found) && len(found) < len(t.All); i++ {
		found = append(found, t.children[found[i].PID]...)
	}
	return found
}

// Args returns the process's command line.
func (p Process) Args() []string { return p.strings("cmdline") }

// Environ returns what the process started with, if we may read that.
func (p Process) Environ() []string { return p.strings("environ") }

func (p Process) strings(file string) []string {
	text, _ := os.ReadFile(p.Path(file))
	return strings.Split(strings.TrimSuffix(string(text), "\x00"), "\x00")
}

// User returns the effective user ID of the process, or -1.
func (p Process) User() int {
	var info syscall.Stat_t
	if syscall.Stat(p.Path(""), &info) != nil {
		return -1
	}
	return int(info.Uid)
}
