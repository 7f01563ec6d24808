package store

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

var lowersBackground = os.Getenv("X_BG") != ""

// lowerPriority is for a goroutine that ends with its job, and takes its thread with it.
func lowerPriority() {
	if lowersBackground {
		runtime.LockOSThread()
		unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 10)
	}
}
