package devfleet

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A Process names one run of a node. Process IDs are reused, so it also holds
// the moment at which the process started.
type Process struct {
	PID     int    `json:"pid"`
	Started string `json:"started"`
}

// A ProcessState is what the kernel says of a process, whatever the cell thinks.
type ProcessState string

// A process has Exited only once all of its threads have, so that its port and
// its data folder are free.
const (
	Running ProcessState = "running"
	Paused  ProcessState = "paused"
	Exited  ProcessState = "exited"
)

// A procStat is the little that we need of a stat file in /proc.
type procStat struct {
	state   string
	threads string
	started string
	usage   Usage
}

var bootID = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(bytes.TrimSpace(id))
})

func readStat(dir string) (stat procStat, ok bool) {
	text, err := os.ReadFile(filepath.Join(dir, "stat"))
	// The command's name comes first, in brackets, and may hold anything.
	fields := strings.Fields(string(text[bytes.LastIndexByte(text, ')')+1:]))
	if err != nil || len(fields) < 22 {
		return procStat{}, false
	}
	return procStat{state: fields[0], threads: fields[17], started: bootID() + "+" + fields[19], usage: usageIn(fields)}, true
}

// Usage is what the kernel says that a process has consumed, and holds.
type Usage struct {
	CPU      time.Duration
	Resident int // Bytes.
}

func usageIn(fields []string) Usage {
	const clockTick = 10 * time.Millisecond // In /proc, whatever the kernel's own is.
	number := func(i int) int { n, _ := strconv.Atoi(fields[i]); return n }
	return Usage{time.Duration(number(11)+number(12)) * clockTick, number(21) * os.Getpagesize()}
}

// Usage is zero once the process is gone.
func (p Process) Usage() Usage {
	if stat, ok := p.stat(); ok {
		return stat.usage
	}
	return Usage{}
}

func (p Process) dir() string { return fmt.Sprintf("/proc/%d", p.PID) }

func (p Process) stat() (procStat, bool) {
	stat, ok := readStat(p.dir())
	return stat, ok && stat.started == p.Started
}

// State asks the kernel.
func (p Process) State() ProcessState {
	switch stat, ok := p.stat(); {
	case !ok, (stat.state == "Z" || stat.state == "X") && stat.threads == "1":
		return Exited
	case stat.state == "T":
		return Paused
	}
	return Running
}

func (p Process) exited() bool { return p.State() == Exited }

func (p Process) reaped() bool {
	_, ok := p.stat()
	return !ok
}

// frozen reports whether no thread can run. Threads stop one by one.
func (p Process) frozen() bool {
	threads, _ := filepath.Glob(p.dir() + "/task/*")
	for _, thread := range threads {
		if stat, ok := readStat(thread); ok && stat.state != "T" {
			return p.exited()
		}
	}
	return true
}

// signal sends signals to the processes of nodes. It takes hold of them all
// first, so that they are hit within microseconds of each other, and so that no
// ID can pass to a stranger between the check and the signal.
func signal(nodes []Node, signals ...syscall.Signal) (failure error) {
	var held []*os.Process
	for _, node := range nodes {
		handle, err := os.FindProcess(node.Process.PID)
		if err != nil {
			return err
		}
		defer handle.Release()
		if !node.Process.exited() {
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

// awaitAll waits until something is true of every node, and returns those of
// which it is not when its patience ends.
func awaitAll(nodes []Node, patience time.Duration, done func(Node) bool) (late []Node) {
	deadline := time.Now().Add(patience)
	for _, node := range nodes {
		for pause := time.Millisecond; !done(node); pause = min(2*pause, 20*time.Millisecond) {
			if time.Now().After(deadline) {
				late = append(late, node)
				break
			}
			time.Sleep(pause)
		}
	}
	return late
}

// launch starts a command in a session of its own, out of reach of the
// terminal's Ctrl-C. If tethered, it dies when this process does.
func launch(cmd *exec.Cmd, tethered bool, cores Cores) (Process, error) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if tethered {
		cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
	var process Process
	started := make(chan error)
	go func() {
		// The kernel ties the child to the thread that started it.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		if err := cores.bequeath(cmd.Start); err != nil {
			started <- err
			return
		}
		process.PID = cmd.Process.Pid
		stat, _ := readStat(process.dir())
		process.Started = stat.started
		started <- nil
		cmd.Wait()
	}()
	err := <-started
	return process, err
}
