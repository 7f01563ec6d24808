package node

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

var raisesLoop = os.Getenv("X_LOOP") != ""

type loopPriority struct {
	raised   bool
	at, work time.Duration
}

func (l *loop) reviewPriority() bool {
	p := &l.priority
	now := l.uptime.read()
	if elapsed := now - p.at; elapsed >= 500*time.Millisecond {
		busy := int(100 * (l.iterations.Total() - p.work) / elapsed)
		p.at, p.work = now, l.iterations.Total()
		if !p.raised && busy >= 75 {
			runtime.LockOSThread()
			p.raised = true
			unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), -15)
		} else if p.raised && busy < 35 {
			unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 0)
			p.raised = false
			runtime.UnlockOSThread()
		}
	}
	return p.raised
}
