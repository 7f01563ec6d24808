// Package rig holds what the systems under comparison share: the cores that
// their servers run on, their processes, and the batching of their clients.
package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Cores is a set of CPU numbers.
type Cores []int

// Available returns the cores that this process may use.
func Available() (cores Cores, err error) {
	var set unix.CPUSet
	err = unix.SchedGetaffinity(0, &set)
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, err
}

func (c Cores) String() string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint([]int(c)), "[]"), " ", ",")
}

// Command returns a command that runs on these cores, as do its children.
func (c Cores) Command(ctx context.Context, program string, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, "taskset", append([]string{"--cpu-list", c.String(), program}, args...)...)
}

// Confine moves this process to these cores. Affinity belongs to a thread, and
// a thread that is not yet moved can start another, so it goes round again.
func (c Cores) Confine() error {
	var set unix.CPUSet
	for _, core := range c {
		set.Set(core)
	}
	runtime.GOMAXPROCS(len(c))
	for moved, last := map[string]bool{}, -1; len(moved) > last; {
		last = len(moved)
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetaffinity(id, &set); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
			moved[thread.Name()] = true
		}
	}
	return nil
}
