package proc

import (
	"fmt"
	"os"
	"syscall"
	"time"
)

// SchedulerTimes are what the kernel's scheduler has counted for all the living threads of a process.
type SchedulerTimes struct {
	Running time.Duration // On a processor.
	Waiting time.Duration // Ready to run, while the processors ran something else.
}

// SchedulerTimes asks the kernel. They are zero if it keeps no such counts, and fall when a thread exits.
func (p Process) SchedulerTimes() (total SchedulerTimes) {
	threads, _ := os.ReadDir(p.Path("task"))
	var buffer [64]byte
	for _, thread := range threads {
		// A busy node does this several times a second, and os.ReadFile makes three times as many system calls.
		fd, err := syscall.Open(p.Path("task/"+thread.Name()+"/schedstat"), syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
		if err != nil {
			continue
		}
		n, _ := syscall.Read(fd, buffer[:])
		syscall.Close(fd)
		var running, waiting time.Duration
		if _, err := fmt.Sscan(string(buffer[:max(n, 0)]), &running, &waiting); err == nil {
			total.Running += running
			total.Waiting += waiting
		}
	}
	return total
}
