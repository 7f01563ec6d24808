package node

import (
	"fmt"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// trial is 1 for a raised thread that keeps its P, 2 for one that blocks in a system call, 3 for that without the
// priority, and 4 for 2 on every loop, however idle.
var trial = os.Getenv("CS_LOOP")

type loopPriority struct {
	raised   bool
	at, busy time.Duration
}

func (p *loopPriority) review(now, busy time.Duration) {
	if now-p.at < 500*time.Millisecond {
		return
	}
	share := float64(busy-p.busy) / float64(now-p.at)
	p.at, p.busy = now, busy
	if share > 0.1 {
		fmt.Fprintf(os.Stderr, "LOOP %d %v\n", int(100*share), p.raised)
	}
	switch {
	case trial == "" || trial == "0":
	case !p.raised && (share > 0.4 || trial == "4"):
		runtime.LockOSThread()
		if p.raised = true; trial != "3" {
			if err := unix.Setpriority(unix.PRIO_PROCESS, 0, -15); err != nil {
				panic(err)
			}
		}
	case p.raised && share < 0.15 && trial != "4":
		unix.Setpriority(unix.PRIO_PROCESS, 0, 0)
		runtime.UnlockOSThread()
		p.raised = false
	}
}
