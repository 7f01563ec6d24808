package proc

import (
	"fmt"
	"os"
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
	for _, thread := range threads {
		text, _ := os.ReadFile(p.Path("task/" + thread.Name() + "/schedstat"))
		var running, waiting time.Duration
		if _, err := fmt.Sscan(string(text), &running, &waiting); err == nil {
			total.Running += running
			total.Waiting += waiting
		}
	}
	return total
}
