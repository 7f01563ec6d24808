# A busy Redis connection has fresh counters refused

- Bug: review-931
- Status: partly fixed
- What happened: On a connection that always had commands waiting, an INCR was refused as late 61 ms after it was sent, though the timeout was 2 s.
- Test: `TestACounterThatIsNotLateRunsOnAConnectionThatIsAlwaysBusy` in `internal/server/redis`
- Found by a random generator: no

## How it showed

An independent review of [870](870-a-redis-command-that-waits-in-the-kernel.md) kept three requests of 48 KiB in flight on one connection, and sent a new one for each that was answered.

## The cause

While the socket's queue is long, and for 2.5 s afterwards unless it runs empty, the node takes no sample. So all bytes keep the date of the last sample, however new they are.

## The fix

A queue was called long at 32 KiB, which is a quarter of a new socket's buffer. The node now has Linux grow the buffer to at least 2 MiB once the client has shown a token, and calls a
queue long at a quarter of the size that it gets. Below that the window is open, so the client is not held back and the samples are true. A command that had begun to arrive behind
an overdue one is dated by its beginning.

That does not help `redis-cli --pipe`. It keeps megabytes waiting on purpose, so its commands really are older than the timeout, and on the wire it is the same as a library's one huge
pipeline. Only the opening differs: libraries send `HELLO` or `CLIENT`. So a connection that has sent neither is taken for a bulk load once 2,048 commands of one pipeline have
begun in time. A slow or stalled pipeline, as in [823](823-one-deadline-for-a-redis-command.md) and 870, never gets so far. For counters that rule has since been
[undone](1180-a-long-pipeline-of-counters.md), so it now covers only plain writes.

The same review suspected that plain SETs and DELs could still be applied long after their timeout. That was so after a stall: the rest of the pipeline got a fresh timeout
when it was read, and could overwrite what its client had written since. Whatever waited through a stall of half the timeout now counts from when it was sent. Without a stall, replies
flow, so a client that gives up resets the connection and nothing more is read.

## The tests

The test above and `TestAPipelineThatHasWaitedThroughAStallIsCutShortInTheKernel` fail without the fix. The latter replaces `TestOnlyAPipelineThatIsUnsafeToRepeatIsCutShortInTheKernel`,
which required the late SET to be applied. `TestWhichPipelinesMayOutlastTheirTimeout` checks that bulk loads and steady pipelines, both of plain writes, still run to their end, and
`TestACounterThatFlowControlHasHeldBackIsLate` that 870 stays fixed beyond the larger buffer.

In one run of each, `redis-cli --pipe` had 418,739 of 600,000 INCRs refused before the fix, and none after it. On one key it had 431,295 refused, and then none.
That was with the rule that has been undone. Such a load is partly refused again.

## The cost

A Redis connection may keep 2 MiB or more in the kernel. After a stall, a library's long pipeline of plain writes has its tail refused, even if the library would have waited.
A connection that always has over 512 KiB waiting can still have fresh counters refused, which is [1185](1185-fresh-counters-beside-large-values.md). Speed was not measured.

## Review

An independent review undid the rule for bulk loads of counters, in [1180](1180-a-long-pipeline-of-counters.md). It also found [1181](1181-a-paused-node-and-redis.md), and showed what remains of
this bug as [1185](1185-fresh-counters-beside-large-values.md). It ran redis-py and go-redis at their defaults, with pipelines of 20,000 INCRs, until about half of go-redis's were refused.
The stored counts were equal to the acknowledged ones. The test that was replaced required a late SET to be applied, which was wrong, and its other case is kept.
