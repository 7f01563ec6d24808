package sandbox

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// limitThreads sets RLIMIT_NPROC for a process that is about to start. Call after with that process's ID.
//
// The limit does not bind the machine's root, who therefore takes it on itself, and so has the task born with it. Any
// other caller would then be unable to start threads of its own. It sets the limit on the task just after its start, if it may.
func limitThreads(threads int) (after func(pid int), err error) {
	var limit unix.Rlimit
	if threads == 0 || unix.Getrlimit(unix.RLIMIT_NPROC, &limit) != nil {
		return func(int) {}, nil
	}
	limit.Max = min(limit.Max, uint64(threads))
	limit.Cur = min(limit.Cur, limit.Max)
	if !isMachinesRoot() {
		return func(pid int) { unix.Prlimit(pid, unix.RLIMIT_NPROC, &limit, nil) }, nil
	}
	if err := unix.Setrlimit(unix.RLIMIT_NPROC, &limit); err != nil {
		return nil, fmt.Errorf("cannot limit its threads: %w", err)
	}
	return func(int) {}, nil
}

// isMachinesRoot is false for the root of a user namespace.
func isMachinesRoot() bool {
	mapping, err := os.ReadFile("/proc/self/uid_map")
	return os.Geteuid() == 0 && (err != nil || slices.Equal(strings.Fields(string(mapping)), []string{"0", "0", "4294967295"}))
}
