# A new log looked lost (first-sync-1)

The soak test's seed 971836203506 cut the power of new nodes just as they made their first replicas. The new range never started.

**Cause.** A replica's state is stored before its log has a record, since the log means nothing without it. A node that has a replica and an empty log takes that log for deleted, and the replica then counts as empty.

**Fix.** Before a process creates its first replica, it syncs a state record of range 0. Every release reads that as the leftover of a range that it does not hold. A log that really was deleted still lacks it.

**Test.** `TestStoryANewRangeStartsThoughItsNodesLosePowerBeforeTheirFirstSync`. **Cost.** One sync for each process.
