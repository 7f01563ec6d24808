# A Redis command that waits in the kernel outlives its timeout

- Bug: review-870
- Status: fixed
- What happened: An INCR at the end of a pipeline of 128 KiB was applied 3.9 s after it was sent, though the timeout was 1 s.
- Test: `TestACommandsWaitInTheKernelCountsTowardItsTimeout` in `internal/server/redis`
- Found by a random generator: no

## How it showed

An independent review put large commands between the slow ones of a test from [823](823-one-deadline-for-a-redis-command.md).

## The cause

A command's time counts from when the node reads it from the socket. The node reads 16 KiB ahead, and the rest of a pipeline waits undated.

## The fix

A reader beneath TLS asks the kernel how many bytes are waiting, before each read and before replies are sent. If under 32 KiB are, flow control is not holding
the client back, so all later bytes were sent after that moment. That gives each command a time before which it was not sent.

A command that is unsafe to repeat counts its timeout from that time, and so does the rest of its pipeline, since a client that times out sends all of it again.
Those are the counters, the other writes that depend on a key's value, and transactions that write. Other commands still count from when they are read, because a bulk
load such as `redis-cli --pipe` keeps the socket full on purpose.

A first attempt trusted any short queue until a command had been refused. It failed its test: the node had emptied the socket while the client's kernel still held old
bytes. So for 2.5 s after a long queue, only an empty queue at the end of a command is trusted.

Three limits remain. Time on the network cannot be seen. A long pipeline of plain SETs or DELs can still outlast its client's timeout, and be sent again, as with Redis.
And only Linux is asked for the length of the queue.

## The tests

The test above, `TestAPipelineThatHasWaitedThroughAStallIsCutShortInTheKernel` and `TestAnOverduePipelineStaysOverdueUntilItsEnd` fail without the fix.
`TestAWaitInTheKernelCountsOverTLS` checks it with real nodes and go-redis.

## The cost

A bulk load of commands that are unsafe to repeat is now refused in part, once its client has been held back for three quarters of `--redis-timeout`. On a busy machine,
`redis-cli --pipe` had 450,187 of 600,000 INCRs refused, and none of 600,000 SETs. Such a load must wait for replies in batches, or have a longer `--redis-timeout`.
The node cannot tell it from a client that has one timeout for its whole pipeline.

Each read from a Redis connection takes one more system call. Speed was not measured.

## Review

An independent review found that this fix also refuses commands that are not late, on a connection that is always busy. [931](931-a-busy-redis-connection-has-fresh-counters-refused.md) has since fixed most of that, and the late SETs.
A long load of counters is still partly refused; see [1185](1185-fresh-counters-beside-large-values.md).
