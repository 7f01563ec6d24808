package node

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/cellstone/cellstone/internal/model/fleet"
)

const bootID = "/proc/sys/kernel/random/boot_id"

// An uptime is a node's monotonic clock. Unlike Go's, it counts the time for which the machine was suspended, since
// leases run out and standbys fall behind meanwhile. It is safe for concurrent use.
type uptime struct {
	started time.Time

	// machineSuspended returns for how long the machine has been suspended since it was booted. That takes system
	// calls, so it is asked only when the wall clock has moved against Go's monotonic one, as a suspension makes it do.
	machineSuspended func() time.Duration
	suspendedAtStart time.Duration

	wallGain  atomic.Int64 // How far the wall clock had moved at the last such time.
	suspended atomic.Int64 // Since the start.
}

// wallNoise is more than the two clocks differ by when they are read together.
const wallNoise = 10 * time.Millisecond

func newUptime() *uptime {
	return &uptime{started: time.Now(), machineSuspended: suspendedSinceBoot, suspendedAtStart: suspendedSinceBoot()}
}

// read returns the time since the node started.
func (u *uptime) read() time.Duration {
	now := time.Now()
	return u.at(now.Sub(u.started), now.Round(0).Sub(u.started.Round(0)))
}

// at is read, given how far Go's monotonic clock and the wall clock have come.
func (u *uptime) at(awake, wall time.Duration) time.Duration {
	gain := wall - awake
	if (gain - time.Duration(u.wallGain.Load())).Abs() > wallNoise {
		suspended := int64(u.machineSuspended() - u.suspendedAtStart)
		for known := u.suspended.Load(); suspended > known; known = u.suspended.Load() {
			u.suspended.CompareAndSwap(known, suspended)
		}
		u.wallGain.Store(int64(gain))
	}
	return awake + time.Duration(u.suspended.Load())
}

func suspendedSinceBoot() time.Duration {
	suspended := time.Duration(math.MinInt64)
	for range 16 { // A pause between the two readings only lowers the result.
		var all, awake unix.Timespec
		if unix.ClockGettime(unix.CLOCK_BOOTTIME, &all) != nil || unix.ClockGettime(unix.CLOCK_MONOTONIC, &awake) != nil {
			return 0
		}
		suspended = max(suspended, time.Duration(all.Nano()-awake.Nano()))
	}
	return suspended
}

// originOf returns the machine's monotonic clock as it was when a process's own
// stood at zero. Where the machine's has no name, the process's must do.
func originOf(own *uptime) fleet.Reading {
	boot, err := os.ReadFile(bootID)
	if err != nil {
		return fleet.Reading{Clock: fleet.Clock(rand.Uint64())}
	}
	// Clones of a virtual machine share a boot, and containers may shift the clock.
	host, _ := os.Hostname()
	shift, _ := os.ReadFile("/proc/self/timens_offsets")
	origin := fleet.Reading{Clock: fleet.Clock(xxhash.Sum64(fmt.Appendln(nil, boot, host, shift))), At: math.MinInt64}
	for range 16 { // A pause between the two readings only lowers the result.
		var now unix.Timespec
		if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
			return fleet.Reading{Clock: fleet.Clock(rand.Uint64())}
		}
		origin.At = max(origin.At, time.Duration(now.Nano())-own.read())
	}
	return origin
}
