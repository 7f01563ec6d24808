# A team got no quota beside a failed cell that was a home, and a new cell left services uneven

- Bugs: one with no id, and shop-13
- Status: fixed
- Found by: seed 2 of `TestFleetElasticSeeds`, once another fix had reshuffled it; and an independent test of a shop
- Tests: `TestAFailedCellThatIsAHomeAgainCountsForQuotas` and `TestANewCellEvensOutTheServicesThatComeToItWithoutAWait` in `internal/jobs/scheduler`

**The quota.** A cell that has been failed over and has returned stands by again, and can be promoted before its failback. Bidders never asked a failed cell, but counted it among those of which they need a majority.
With two such cells, a team with a quota could start nothing, for good. With one, what its tasks held was not counted. A cell is now asked for as long as it is the home of any job. That costs nothing.

**shop-13.** 45 s after a cell was added, six services of twelve had no task in one region. [Entry 6602](../6602-safe-releases.md) took that for the pace of evening out, but no task had moved at all.
A scheduler waits a minute after a cold start before it moves any, and a new cell's first start is cold. It no longer waits for a shard that has come from elsewhere. A first try went by the shard's epoch alone, and a story showed that `cell adopt` of a restored home raises that too.
A service still leaves a region until the next round, within 10 s of its tasks' return.
