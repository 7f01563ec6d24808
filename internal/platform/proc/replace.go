package proc

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	// formerName tells a program that Replace started it, and what the process was called.
	formerName = "_CELLSTONE_PROCESS_NAME"

	nameFile = "/proc/self/comm"
)

// Replace starts this program again with the same pid, even if its file has since been replaced. The program must call
// Resume. Replace returns only if it fails.
func Replace() error {
	name, _ := os.ReadFile(nameFile)
	return syscall.Exec("/proc/self/exe", os.Args, append(os.Environ(), formerName+"="+strings.TrimSuffix(string(name), "\n")))
}

// Resume gives a process its name back after Replace, and reaps the children that it had then as they end. It must be called
// before any other child is started. It does nothing in a process that was not replaced.
func Resume() {
	name, replaced := os.LookupEnv(formerName)
	if !replaced {
		return
	}
	os.Unsetenv(formerName)
	os.WriteFile(nameFile, []byte(name), 0) // Only the name would be wrong.
	var children []Process
	for p, s := range everyProcess {
		if s.parent == os.Getpid() {
			children = append(children, p)
		}
	}
	go reap(children)
}

// reap polls, because another goroutine may wait for a child too, after which its ID may pass to a new child.
func reap(children []Process) {
	for ; len(children) > 0; time.Sleep(time.Second) {
		for _, child := range children {
			if s, ok := child.stat(); ok && s.exited() {
				syscall.Wait4(child.PID, nil, syscall.WNOHANG|syscall.WALL, nil)
			}
		}
		children = slices.DeleteFunc(children, Process.Reaped)
	}
}
