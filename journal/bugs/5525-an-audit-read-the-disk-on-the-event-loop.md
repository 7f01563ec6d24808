# A node with slow reads was stuck, and not sick

- Bug: core-9
- Found by: a review of the fix in [5126](5126-slow-reads-were-no-sickness.md)
- Tests: `TestAConsistencyCheckReadsNoFileOnTheEventLoop`, and `TestANodeWhoseReadsAreSlowIsSick`, which could pass by chance before

**How it showed.** With reads of 800 ms and a cache of 1 MiB, none of 30 calls of status said that the node was sick, and 27 called it suspect.

**Cause.** Each consistency check began by reading the replica's state from the store, on the event loop. A dump of the goroutines showed that.

**Fix.** The loop already has that state, and passes it in. In the same run, 29 calls of 30 said sick, and none suspect.

**What failed.** We first blamed the detector, which excuses reads by the loop's own lateness. But the node really was stuck. We then moved the read to the background write that comes before it.
The loop ran on, but the store's queue waited for over a second, so status went back and forth between sick and "its disk hangs".

**Cost.** None. A leader whose prefetch misses still reads on the loop, until it stops leading.
