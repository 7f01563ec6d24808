package proc

import (
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// ProcessorTimes divide the time of an average processor.
type ProcessorTimes struct {
	Normal time.Duration // Used by the kernel, or by programs at normal priority or above.
	Nice   time.Duration // Used by programs at a lower priority.
	Stolen time.Duration // Wanted, but given to other virtual machines by the host.
	Idle   time.Duration
}

// Busy is the time that was not idle.
func (t ProcessorTimes) Busy() time.Duration { return t.Normal + t.Nice + t.Stolen }

// OwnTime returns the processor time that this process has used.
func OwnTime() time.Duration {
	var used unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &used) // It fails only for bad arguments.
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

// OwnProcessors returns the times of the processors that this process may use, since the machine started. They are zero
// where the kernel does not say.
func OwnProcessors() ProcessorTimes {
	var allowed unix.CPUSet
	stat, err := os.ReadFile("/proc/stat")
	if err != nil || unix.SchedGetaffinity(os.Getpid(), &allowed) != nil {
		return ProcessorTimes{}
	}
	return averageProcessor(string(stat), allowed.IsSet)
}

// OwnProcessorCount returns how many processors this process may use now.
func OwnProcessorCount() int {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(os.Getpid(), &allowed) // OwnProcessors is then zero too.
	return max(allowed.Count(), 1)
}

func averageProcessor(stat string, allowed func(core int) bool) ProcessorTimes {
	var ticks ProcessorTimes
	var cores time.Duration
	for line := range strings.Lines(stat) {
		var core int
		var user, nice, system, idle, waiting, irq, softIRQ, stolen time.Duration
		if !strings.HasPrefix(line, "cpu") {
			break
		}
		_, err := fmt.Sscan(line[len("cpu"):], &core, &user, &nice, &system, &idle, &waiting, &irq, &softIRQ, &stolen)
		if err == nil && !strings.HasPrefix(line, "cpu ") && allowed(core) {
			ticks = ProcessorTimes{ticks.Normal + user + system + irq + softIRQ, ticks.Nice + nice, ticks.Stolen + stolen, ticks.Idle + idle + waiting}
			cores++
		}
	}
	perTick := 10 * time.Millisecond / max(cores, 1)
	return ProcessorTimes{ticks.Normal * perTick, ticks.Nice * perTick, ticks.Stolen * perTick, ticks.Idle * perTick}
}
