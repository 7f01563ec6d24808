package proc

import (
	"os"
	"path/filepath"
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
	for p, s := range everyProcess {
		if !s.exited() {
			t.All = append(t.All, p)
			t.children[s.parent] = append(t.children[s.parent], p)
		}
	}
	return t
}

func everyProcess(yield func(Process, stat) bool) {
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		if s, ok := readStat("/proc/" + entry.Name()); ok && !yield(Process{PID: pid, Started: s.started}, s) {
			return
		}
	}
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

// Descendants is List().Below for this process, at a cost that does not grow with
// the number of others, if the kernel lists each thread's children.
func Descendants() []Process { return Of(os.Getpid()).Descendants() }

// Descendants returns the descendants of a process, parents first.
func (p Process) Descendants() (found []Process) {
	if p.Exited() {
		return nil
	}
	if _, err := os.Stat("/proc/thread-self/children"); err != nil {
		return List().Below(p.PID)
	}
	found = p.children()
	for i := 0; i < len(found); i++ {
		found = append(found, found[i].children()...)
	}
	return found
}

func (p Process) children() (found []Process) {
	lists, _ := filepath.Glob(p.Path("task/*/children"))
	for _, list := range lists {
		text, _ := os.ReadFile(list)
		for field := range strings.FieldsSeq(string(text)) {
			pid, _ := strconv.Atoi(field)
			if s, ok := readStat("/proc/" + field); ok && s.parent == p.PID {
				found = append(found, Process{PID: pid, Started: s.started})
			}
		}
	}
	if p.Reaped() {
		return nil // They may be a stranger's.
	}
	return found
}

// Args returns the process's command line.
func (p Process) Args() []string {
	args, _ := p.strings("cmdline")
	return args
}

// Environ returns the variables that the process started with.
func (p Process) Environ() ([]string, error) { return p.strings("environ") }

func (p Process) strings(file string) ([]string, error) {
	text, err := os.ReadFile(p.Path(file))
	return strings.Split(strings.TrimSuffix(string(text), "\x00"), "\x00"), err
}

// Owner returns the effective user and group of the process, or -1.
func (p Process) Owner() (uid, gid int) {
	var info syscall.Stat_t
	if syscall.Stat(p.Path(""), &info) != nil {
		return -1, -1
	}
	return int(info.Uid), int(info.Gid)
}
