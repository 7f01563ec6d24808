# A suspended machine gives up its leases

- Bug: records-K7
- Status: fixed
- What happened: A machine that was suspended woke, and acknowledged writes 11 s after its span had a new home.
- Test: `TestStoryAMachineThatWasSuspendedDoesNotServeAfterAFailover` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

In the simulation, a range's leader stood still with its monotonic clock while its cell was cut off and failed over. It woke with most of its lease left, and was made the leader again.

## The cause

Span leases and write permits were counted by Go's monotonic clock, which Linux stops during a suspension.

## The fix

- A node's monotonic clock now counts a suspension, as `CLOCK_BOOTTIME` does. It makes the system calls only when the wall clock has moved against Go's clock.
- A hypervisor can stop that clock too. So holders count by a lease clock (`celltime/leaseclock.go`), which jumps forward when the wall clock does, when a peer's cell time is
  ahead, or when the node's own cell time is corrected forward. Grantors wait by the monotonic clock, so false evidence only shortens a lease.
- A span manager passes leases on to other nodes. Each request carries the asker's cell time, and the manager deducts whatever it is behind.

The first attempt looked only for a peer that was over 100 ms ahead, and failed the story with both clocks frozen. The node woke to a queue of heartbeats
50 ms apart, and each corrected its cell time a little, so no peer ever seemed ahead. Corrections now count too.

## What no fix can reach

If a majority of a range is frozen with all its clocks, and hears from nobody else afterwards, each of those nodes sees exactly what it would have seen with no freeze. It must serve in that
case, so it serves in this one, for the rest of its lease. Only a round trip to a grantor for each request could close that.

## What was left

The leases of tasks already count a suspension, and do not use the lease clock: a step of one wall clock would kill every task of the node. Their writes are fenced by the permits.
Lags count a suspension now, but not a freeze that stops `CLOCK_BOOTTIME`, because a lag must not rest on a wall clock.

## The tests

The story freezes a range's leader or the span manager, with one clock or both. A third of `TestRecoverySeeds` does so at random. `celltime`, `spanmanager`, `fence` and `node` have tests of
their parts. No real machine was suspended: the test of the node's clock supplies the readings.

## The cost

A forward step of a wall clock by over 7 s makes that node's requests wait for one renewal. Each pass of the event loop takes one more uncontended lock.

## Review

An independent review broke this twice in the simulation: see [review-901](901-the-time-comes-before-a-commit.md) and [review-902](902-a-lag-counts-a-freeze.md). Part of the second is
[still open](903-a-freeze-is-forgotten-at-a-restart.md). `TestTwoProcessesOfOneMachineShareItsClock` changed only with the signature of the function that it calls.
