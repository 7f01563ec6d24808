package runner

import (
	"sync/atomic"
	"time"

	"github.com/cellstone/cellstone/internal/jobs/runner/supervisor"
)

// diskHungAfter outlasts the pause of 4 s that must cost a node no task. With the wait for a lease to run out, it still
// lets a task run elsewhere within 30 s.
const diskHungAfter = 6 * time.Second

// A diskProbe finds out whether the node's disk hangs. A supervisor records an exit on that disk before it tells the
// node, so a node whose disk hangs would report a dead task as running for ever. It is safe for concurrent use.
type diskProbe struct {
	began atomic.Int64 // On supervisor.Now. It is zero while no write is under way.
}

// measure calls write, which may never return. Only one goroutine may call it.
func (p *diskProbe) measure(write func()) {
	p.began.Store(int64(supervisor.Now()))
	write()
	p.began.Store(0)
}

func (p *diskProbe) hangs(now time.Duration) bool {
	began := time.Duration(p.began.Load())
	return began != 0 && now-began > diskHungAfter
}
