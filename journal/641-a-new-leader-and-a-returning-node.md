# What slows a new leader, and a node that returns

> **Superseded in part.** [3401](3401-filters-that-survive-a-restart.md) replaced these filters.

- Date: 2027-01-01. Status: current.
- Winners: "store: followers keep their Bloom filters, which also hold undated request IDs", "replica: pace the old entries that a follower is sent, and divide a replay
  among iterations", and "store: followers index request IDs as they apply them". The loser of each is its parent.
- [640](640-an-event-loop-that-does-not-wait.md) has the command and the figures, which cover both entries.

## The problem
An election takes a few milliseconds, but p99 stayed high for seconds after it. On separate machines a node's return stalled writes for longer (348 ms) than its loss (214 ms).

## A new leader
A write must show that its key and its request ID are new. A leader does that with a Bloom filter in memory. Followers made no lookups and so had no filter, and a
new leader searched Pebble for every order just when it had a backlog. A caller's own request ID has no date, so it was looked for in Pebble even by an old leader.

| Option | | |
| --- | --- | --- |
| Rely on Pebble's filters, of which each file has one | *Measured*, as "before" in 640 | A lookup asks every level, on the event loop. |
| Build the filter on election | *Not built* | It reads every key of the range, so the filter is ready only after the backlog has gone. |
| Store the filter on disk | *Not built* | It is one more format, and one more thing that could hide a key after a crash. |
| **Followers keep a filter, and it holds undated IDs too** | *Measured*, as "after" | Followers pay for the scans. A leader takes a follower's memory if there is too little for both. |

A filter must never hide a key. A flush adds its keys to the current filter, and to any that is being built, before it lets its write buffer go. The mutants `gap-in-filter` and
`id-not-in-filter` show that the store's randomized test notices a missing key and a missing ID.

Only leaders indexed the request IDs in a write buffer, on their first lookup. A trace at 60,000 writes/s showed a new leader doing that in one iteration of 51 ms. Now every replica
indexes an ID as it applies it, which is also less code.

## A node that returns
The leader read up to 4 MiB of old entries for each range at once, on its event loop, and the returning node replayed its own log in very long iterations.
A replay now applies 1 MiB in each iteration. Old entries have a window of 256 KiB, and each new entry pays for three times its size on top of that. Kafka throttles replicas that are
catching up, by a rate that the operator sets. A fixed rate or window can leave the follower of a busy range behind for ever, which
`TestADistantFollowerOfABusyRangeCatchesUp` rules out.

## What an independent review found
- **A hung follower could stop another.** Raft does not say for which follower it reads the log, so the pacing finds that follower by its next index. Of two at the same index it took the one with
  less room. With five replicas, a follower with a hung disk then held another at its own place while the range was idle. The one with more room now decides.
- **A range served old data after two disks of three were wiped.** The new timing made seed 7 of `TestStoryALaggardInAJointConfigurationDoesNotRefillTwoEmptyDisks` fail, and seed 295 fails at
  `49d7794` too. A wiped node read a map from before the move, found that it had all of its replicas, and later claimed never to have held this one
  ([008](008-a-restart-is-not-trusted.md)). A candidate no longer believes that of an incoming voter, and 600 seeds pass. The loss is beyond what we promise to survive. By our reading the same claim
  can still mislead a candidate that has applied the end of the move, since a replica does not record whether it was added before its range split off.
- **`TestSeeds` depended on luck** for its one request that is refused for its size. Each run with large requests now ends with such a request.

## What is left
A restarted node builds a range's filter only after that range's first flush. If it is made to lead sooner, it searches Pebble on its event loop. With `--steady-after=2s` we traced
a stall of 125 ms to that. The default is 10 s.
