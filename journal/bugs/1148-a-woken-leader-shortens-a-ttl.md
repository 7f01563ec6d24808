# A leader that has just woken shortens a ttl

- Bug: review-1148
- Status: fixed
- What happened: A leader that had been frozen with its clocks for 3 s set a ttl of 5 s as it woke, and the key expired 3 s early.
- Test: `TestStoryALeaderThatHasJustWokenDatesATTLByTheTrueTime` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

A story that was written for [review-903](903-a-freeze-is-forgotten-at-a-restart.md) failed the check of expiries, once other changes had reshuffled its schedule. That story is kept as it was, as
`TestStoryAHomeThatHasJustWokenShortensNoTTL`. The story for review-903 now stops the other clients first, and makes the same demand of the lag.

## The cause

A ttl becomes a date when its write is evaluated. A leader that wakes has its old cell time until its peers correct it, and the entry cannot be taken back by then.

## The fix

A write with a ttl now waits for a round trip to a majority, as [a task's write does](940-a-frozen-leader-trusts-its-permits.md). If a peer's heartbeat has shown by then that the cell time
is behind, the write also waits for the correction. That wait ends once every clock's vote could have been renewed, because there may be no majority of clocks to make it.
Later requests wait behind such a write only if they are for the same tag.

A write to a table with a lag limit waits in the same way. A leader that had just woken took one when another had waited for 4 s, under a limit of 3 s.

To wait only when a request's ID is dated ahead of the leader's time would have been cheaper. But many requests have no dated ID, and a Redis command is dated by a node, which may be the frozen one.

## The tests

The first story depends on the schedule, and by the time of the fix it passed without it. The test above sends the write itself, and fails without the fix.
So does `TestAWriteWithATTLWaitsForTheCellTimeAndHoldsUpOnlyItsTag` in `internal/replication/replica`, which also checks the order within a tag.
`TestStoryAHomeThatHasJustWokenKeepsItsLagLimit` shows the lag limit.

`TestCostlyRequestsEndABatch` counts its requests with a fence, and a write with a fence now always waits for the round trip. So that test gives the leader one more turn, if no request ran in the first.

## The cost

A write that sets a ttl, and any write to a table with a lag limit, takes one more round trip within its cell, with no sync. That was not measured. They can wait for about 2 s when a peer's cell time
gets ahead of the leader's and no majority of clocks settles it.

## Review

An independent review sent 122,900 pipelined pairs of `SET EX` and `SET` to three real nodes, while two of them were paused and restarted in turn. No pair was reordered.
It added `TestWritesThatWaitForTheCellTimeAreBoundedInMemoryAndTime`, and saw that `TestCostlyRequestsEndABatch` still fails without the limit on a batch's time.

In one run on four cores, `SET EX` had 7% less throughput than `SET` with one client, 18% less with 50, and 42% less with 300 deep pipelines. That includes the cost of the expiry index.
