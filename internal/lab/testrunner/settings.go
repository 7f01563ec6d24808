package main

import (
	"runtime"
	"syscall"
	"time"
)

// These settings decide how tightly the tests are packed. A starved fleet fails falsely, so see three full runs pass on a
// quiet machine before you rely on tighter ones. journal/3060 has the measurements.
const (
	// realTimeShare is the share of the cores that tests with real clocks may reserve. Each reserves its average use, and
	// the rest is for their peaks. Lower it first if drills starve.
	realTimeShare = 0.55

	// That share shrinks with the machine's pace, which is measured over about paceMemory. It never falls below leastSpeed
	// times itself, so that a run takes at most about half as long again for it. journal/5800 has the reasons.
	paceMemory = 20 * time.Second
	leastSpeed = 0.65

	// leastFleetCores is reserved for each long test with real processes, however little it uses. It limits how many
	// fleets share the disk: 13 on 32 cores.
	leastFleetCores = 1.5

	// leastCores is reserved for any other test with real clocks.
	leastCores = 0.25

	// idleShare is the share of the cores that simulations may reserve beside the tests with real clocks. They run at
	// idle priority, so the two shares may add up to more than 1.
	idleShare = 0.7

	// leastCoresToOverlap is the smallest machine on which simulations run beside the other tests. On a smaller one they
	// would get almost no time, and so they follow.
	leastCoresToOverlap = 8

	// A simulation gets enough threads to use its recorded CPU time within sweepTime, up to these limits. The least is 2
	// because some tests compare their runs with those of a process that has one.
	sweepTime                 = time.Minute
	leastThreads, mostThreads = 2, 16

	// The tests may reserve this share of the memory, but only so much for each core, since a container may have less
	// than its machine.
	memoryShare      = 0.7
	mostMiBForOneCPU = 8 << 10

	// Jobs that are shorter than this go before the others. They are nine in ten, so most failures show in the first minutes.
	quickSeconds = 15

	// timeout is for one job. There is none for a package, or for the whole run.
	timeout = time.Hour
)

// A test that is not in times.txt starts early, since it may be long, and is assumed to cost this much.
var (
	unknownTest       = cost{wall: 5, cpu: 5, memoryMiB: 500}
	unknownFleet      = cost{wall: 90, cpu: 225, memoryMiB: 3000}
	unknownSimulation = cost{wall: 10, cpu: 10, memoryMiB: 1000}
)

// unknownThreads is for such a test if it is a simulation.
const unknownThreads = 8

// simulated lists the packages that compute much, and in which no test depends on real time.
var simulated = []string{
	"internal/control/controller",
	"internal/jobs/loan",
	"internal/jobs/scheduler",
	"internal/lab/inventorymodel",
	"internal/lab/inventorysim",
	"internal/lab/keepermodel",
	"internal/lab/mutants",
	"internal/lab/restoremodel",
	"internal/lab/sim",
	"internal/multicell/directory",
	"internal/replication/admission",
	"internal/replication/rejoin",
	"internal/replication/sickness",
	"internal/replication/snapshot",
	"internal/storage/eval",
	"internal/storage/store/modeltest",
}

// A budget is what the running jobs may reserve between them.
type budget struct {
	cores     float64
	realTime  float64 // Cores for the tests with real clocks.
	total     float64 // Cores for those and the simulations.
	memoryMiB int
}

func budgetFor(cores, machineMiB int) budget {
	b := budget{cores: float64(cores), memoryMiB: min(int(memoryShare*float64(machineMiB)), mostMiBForOneCPU*cores)}
	b.realTime = realTimeShare * b.cores
	b.total = b.cores
	if cores >= leastCoresToOverlap {
		b.total = b.realTime + idleShare*b.cores
	}
	return b
}

// atSpeed returns the budget of a machine that has that share of its usual speed.
func (b budget) atSpeed(speed float64) budget {
	b.realTime = speed * realTimeShare * b.cores
	return b
}

func budgetOfThisMachine() budget {
	var info syscall.Sysinfo_t
	_ = syscall.Sysinfo(&info) // Without it, jobs take turns.
	return budgetFor(runtime.GOMAXPROCS(0), int(uint64(info.Totalram)*uint64(info.Unit)>>20))
}
