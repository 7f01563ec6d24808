// Package proc finds and signals this machine's processes, through /proc.
//
// Process IDs are reused, so nothing here takes one on trust: a signal reaches
// the process that was found, or none.
package proc

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A Process is an ID, and the moment at which its holder started.
type Process struct {
	PID     int    `json:"pid"`
	Started string `json:"started"`
}

// A State is what the kernel says of a process.
type State string

// A process has Exited only once all of its threads have, so that its ports and
// its locks are free.
const (
	Running State = "running"
	Paused  State = "paused"
	Exited  State = "exited"
)

// A stat is the little that we need of a stat file in /proc.
type stat struct {
	state   string
	parent  int
	group   int
	flags   int
	threads string
	started string
	usage   Usage
}

// Usage is what the kernel says that a process has consumed, and holds.
type Usage struct {
	CPU      time.Duration
	Resident int // Bytes.

	ChildrenCPU time.Duration // Of those that it has waited for.
}

func (s stat) exited() bool { return (s.state == "Z" || s.state == "X") && s.threads == "1" }

var bootID = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(bytes.TrimSpace(id))
})

func readStat(dir string) (s stat, ok bool) {
	text, err := os.ReadFile(filepath.Join(dir, "stat"))
	// The command's name comes first, in brackets, and may hold anything.
	fields := strings.Fields(string(text[bytes.LastIndexByte(text, ')')+1:]))
	if err != nil || len(fields) < 22 {
		return stat{}, false
	}
	const clockTick = 10 * time.Millisecond // In /proc, whatever the kernel's own is.
	number := func(i int) int { n, _ := strconv.Atoi(fields[i]); return n }
	return stat{
		state: fields[0], parent: number(1), group: number(2), flags: number(6), threads: fields[17], started: bootID() + "+" + fields[19],
		usage: Usage{time.Duration(number(11)+number(12)) * clockTick, number(21) * os.Getpagesize(), time.Duration(number(13)+number(14)) * clockTick},
	}, true
}

// Of returns the process that has an ID now. If none has, the result has Exited.
func Of(pid int) Process {
	p := Process{PID: pid}
	s, _ := readStat(p.Path(""))
	p.Started = s.started
	return p
}

// ShownPID returns the ID under which /proc shows a child of this process. The two differ if this process is in a PID
// namespace below that of /proc. The child must not have been reaped.
func ShownPID(child int) (int, error) {
	fd, err := unix.PidfdOpen(child, 0)
	if err != nil {
		return 0, os.NewSyscallError("pidfd_open", err)
	}
	defer unix.Close(fd)
	text, err := os.ReadFile(fmt.Sprint("/proc/self/fdinfo/", fd))
	if err != nil {
		return 0, err
	}
	var pid int
	_, after, _ := strings.Cut(string(text), "\nPid:")
	_, err = fmt.Sscan(after, &pid)
	return pid, err
}

// Path returns the path of one of the process's files in /proc.
func (p Process) Path(file string) string { return fmt.Sprintf("/proc/%d/%s", p.PID, file) }

func (p Process) stat() (stat, bool) {
	if s, ok := readStat(p.Path("")); ok && s.started == p.Started {
		return s, true
	}
	return stat{}, false
}

// State asks the kernel.
func (p Process) State() State {
	switch s, ok := p.stat(); {
	case !ok, s.exited():
		return Exited
	case s.state == "T":
		return Paused
	}
	return Running
}

// Exited reports whether the process will never run again.
func (p Process) Exited() bool { return p.State() == Exited }

// Reaped reports whether the process has left the kernel's table too.
func (p Process) Reaped() bool {
	_, ok := p.stat()
	return !ok
}

// Frozen reports whether no thread can run. Threads stop one by one.
func (p Process) Frozen() bool { return p.allThreads("T") }

// Still is like Frozen, but also counts threads that are held in the kernel. One
// that waits there for a paused child to exec would never be Frozen.
func (p Process) Still() bool { return p.allThreads("TDZt") }

func (p Process) allThreads(states string) bool {
	threads, _ := filepath.Glob(p.Path("task/*"))
	for _, thread := range threads {
		if s, ok := readStat(thread); ok && !strings.Contains(states, s.state) {
			return p.Exited()
		}
	}
	return true
}

// Parent returns the ID of the process's parent. Like Group and Usage, it is zero
// once the process is gone.
func (p Process) Parent() int { s, _ := p.stat(); return s.parent }

// Group returns the ID of the process's group.
func (p Process) Group() int { s, _ := p.stat(); return s.group }

// Usage asks the kernel.
func (p Process) Usage() Usage { s, _ := p.stat(); return s.usage }

// Signal sends signals to processes. It takes hold of them all first, so that
// they are hit within microseconds of each other, and so that no ID can pass to
// a stranger between the check and the signal.
func Signal(processes []Process, signals ...syscall.Signal) (failure error) {
	var held []*os.Process
	for _, p := range processes {
		handle, err := os.FindProcess(p.PID)
		if err != nil {
			return err
		}
		defer handle.Release()
		if !p.Exited() {
			held = append(held, handle)
		}
	}
	for _, sig := range signals {
		for _, handle := range held {
			if err := handle.Signal(sig); !errors.Is(err, os.ErrProcessDone) {
				failure = errors.Join(failure, err)
			}
		}
	}
	return failure
}
