# One deadline for a Redis command

- Bug: promises-1
- Status: fixed
- What happened: with no fault, a Redis command waited for 8 s behind others, so its client sent it three times, and one INCR counted three times.
- Test: `TestACommandsWaitForOtherConnectionsCountsTowardItsTimeout` in `internal/server/redis`
- Found by a random generator: no

## How it showed

An independent review had 100 shoppers run watched transactions on one item whose home was 80 ms away. A client with a timeout of 3 s sent
its INCR again twice, and the node applied every copy.

## The cause

A timeout began anew with each batch, each half of a batch, and each of the three reads of an MGET. Time in a lane or in the read buffer did not count.

## The fix

A command gets one deadline, from when its last byte was read from the socket. A batch runs under the earliest deadline of its commands, and
first refuses those that have less than a quarter of their time left. A wait for the client to take replies is not counted.

A trial patch restarted a command's time at each answer on its connection, so that a long pipeline would still run. That was not kept, because
go-redis has one timeout for a whole pipeline, and sends all of it again.

Halving a batch of INCRs on a key with text took two round trips for each, which no longer fits. One read now answers a batch that would change nothing.

A command still runs after its client has closed the connection, within its deadline. The node cannot tell that from a client that has only
closed its sending side, and Redis runs such commands too. Bytes that wait in the kernel are dated since [870](870-a-redis-command-that-waits-in-the-kernel.md).

## The tests

The test above and `TestACommandsWaitForItsOwnPipelineCountsTowardItsTimeout` fail without the fix. `TestEachHalfOfABatchHasAWholeTimeout` keeps
its workload and limits, under the name `TestAPipelineOfFailingCountersIsAnsweredWithinItsTimeout`.

For 20 s, 180 clients of redis-py 8.2.1 and go-redis 9.24.1 used one tag with their default settings, while syncs took 60 ms longer and the
listener's memory was full. Before the fix, 183 acknowledged INCRs counted 281, and go-redis's slowest took 10.5 s. After it, 579 counted 579,
and its slowest took 2.0 s. That was one run of each, on a busy machine.

## The cost

A queue or a pipeline that takes longer than three quarters of `--redis-timeout` now has its tail refused as `overloaded`, even for a client that
would have waited. Speed was not measured.

## Review

An independent review read the change, and ran the script that first showed the bug, which now passes. It showed that the limit with long pipelines is a real failure, which [870](870-a-redis-command-that-waits-in-the-kernel.md) has since fixed for the commands that are unsafe to repeat.
