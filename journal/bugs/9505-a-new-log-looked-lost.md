# A new log looked lost (first-sync-1)

The soak test's seed 971836203506 cut the power of new nodes just as they made their first replicas. The new range never started.

**Cause.** A replica's state is stored before its log has a record, since the log means nothing without it. A node that has a replica and an empty log takes that log for deleted, and the replica then counts as empty.

**Fix.** A process's first write to its log has a state record of range 0, and a disk counts as whole only after that write. Every release reads that as the leftover of a range that it does not hold. A log that really was deleted still lacks it.

**Test.** `TestStoryANewRangeStartsThoughItsNodesLosePowerBeforeTheirFirstSync`. **Cost.** None.

A first version had each process sync that record before it created a replica. Under its schedule, seed 914128 of `TestStoryATrustSparesTheLastCopyOfAPartOfARangeOfFive` showed a gap in the observer.
Three old disks replayed a split just after a trust had revived that part from an earlier copy. The nodes stopped those replicas and saved checkpoints, as they should, but the observer excused only replicas that had run before the trust.
It now also excuses a part's first state, from an earlier trust epoch, in a cell that has lost history.
