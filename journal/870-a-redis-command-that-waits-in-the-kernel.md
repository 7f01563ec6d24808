# A Redis command that waits in the kernel outlives its timeout

- Bug: review-870
- Status: open
- What happened: An INCR at the end of a pipeline of 128 KiB was applied 3.9 s after it was sent, though the timeout was 1 s.
- Test: `TestACommandsWaitInTheKernelCountsTowardItsTimeout` in `internal/server/redis`
- Found by a random generator: no

## How it showed

An independent review put large commands between the slow ones of a test from [823](823-one-deadline-for-a-redis-command.md).

## The cause

A command's time counts from when the node reads it from the socket. The node reads 16 KiB ahead, and the rest of a pipeline waits undated.

## The fix

None was built. The node could date those bytes by polling the length of the socket's queue. But a bulk load such as `redis-cli --pipe` keeps that queue full on purpose,
and would have commands refused whenever the queue held over 1.9 s of work. The node cannot see whether a client has one timeout for its whole pipeline.
The next thing to try is to date the queue only while the connection's commands are already running out of time.

## The tests

The test above is expected to fail.

## The cost

None.
