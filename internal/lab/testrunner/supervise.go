package main

import (
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cellstone/cellstone/internal/platform/proc"
)

// The runner starts a copy of itself under one of these names for each job.
const supervisorName, idleSupervisorName = "supervise-test", "supervise-idle-test"

// supervised returns a command that runs a job's program under a supervisor.
func supervised(atIdlePriority bool, args ...string) *exec.Cmd {
	cmd := exec.Command("/proc/self/exe", args...)
	// Linux may share the processors among sessions before it looks at priorities. So all the idle jobs stay in ours.
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM, Setsid: !atIdlePriority}
	cmd.Args[0] = supervisorName
	if atIdlePriority {
		cmd.Args[0] = idleSupervisorName
	}
	return cmd
}

// becomeSupervisor does not return in a process that was started as a supervisor.
func becomeSupervisor() {
	if name := os.Args[0]; name == supervisorName || name == idleSupervisorName {
		os.Exit(supervise(name == idleSupervisorName, os.Args[1:]))
	}
}

// supervise runs a program, and returns its exit code. It adopts the program's orphans, such as the nodes of a detached
// fleet, so that their CPU time and memory count toward the job, and so that none outlives it.
func supervise(atIdlePriority bool, args []string) (code int) {
	stop := make(chan os.Signal, 1)
	signal.Notify(stop, syscall.SIGTERM, syscall.SIGINT)
	runtime.LockOSThread() // A child takes its priority from the thread that starts it.
	err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
	if atIdlePriority {
		_ = unix.Setpriority(unix.PRIO_PROCESS, 0, 19)                        // The kernel then counts its time apart, which the pace needs.
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0) // Where this is refused, the budget still holds.
	}
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		fmt.Println("cannot start the test:", err)
		return 1
	}
	go func() {
		<-stop
		for {
			proc.Signal(proc.Descendants(), syscall.SIGKILL)
			time.Sleep(50 * time.Millisecond)
		}
	}()
	for code = 1; ; {
		var status syscall.WaitStatus
		pid, err := syscall.Wait4(-1, &status, syscall.WALL, nil)
		if err == syscall.ECHILD {
			return code
		}
		if pid != cmd.Process.Pid {
			continue
		}
		if status.Signaled() {
			fmt.Println("the test's process ended with the signal:", status.Signal())
		} else {
			code = status.ExitStatus()
		}
		syscall.Kill(os.Getpid(), syscall.SIGTERM)
	}
}
