# Slow reads were no sickness

This is core-5, found by an independent test of one cell.

**How it showed.** One node's reads took 3 s while its syncs stayed quick. It went on leading, a third of the cell's writes failed, and status said "healthy".

**The cause.** Only writes were timed, and the fault injector's reads always worked.

**The fix.** The node times reads beneath the log and the store. The oldest read under way counts as a wait for the store, so one of a second is a hung disk.
Reads of over 250 ms fill a leaky bucket like the other delays, unless the peers wait about as long. In the case that first showed it, 0 of 2,985 calls then failed.
`dev disk` has `--read-delay` and `--fail-reads`.

Timing the prefetcher was simpler, but it would count waits for a processor, and would miss scans and compactions. A delay of its own in the heartbeats was not needed.

**Tests.** `TestOnlyReadsThatAreFarSlowerThanThePeersMakeANodeSick`, `TestAReadThatHangsMakesItsNodeUnfitToLead` and `TestAReadIsTimedUntilItReturns`.
`TestANodeWhoseReadsAreSlowIsSick` has real processes, and needs a tiny cache. The event loop itself then waits for reads, so the node is often reported as stuck and not as sick.
We first removed that test. A review objected, so it is back, marked as the open bug core-9.

**Cost.** One reading of the clock and two atomic operations for each read that misses Pebble's cache, which was not measured. A follower reads little, so such a node
may lead again for a moment after each probation.
