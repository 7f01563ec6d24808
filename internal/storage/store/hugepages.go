package store

import (
	"os"
	"runtime"
	"syscall"
)

// This is a trial. The heap grows into the addresses of a large block that was never touched, and that asked for huge pages.
func init() {
	if os.Getenv("CS_HUGE") == "" {
		return
	}
	const hugePages = 14
	if err := syscall.Madvise(make([]byte, 4<<30), hugePages); err != nil {
		panic(err)
	}
	runtime.GC()
}
