# Fresh counters are refused on a Redis connection that always has megabytes waiting

- Bug: review-1185
- Status: fixed; the rest is in [3133](3133-dating-commands-on-a-full-socket.md)
- What happened: With six requests of 600 KiB always in flight on one connection, an INCR was refused as late 145 ms after it was sent, though the timeout was 2 s.
- Test: `TestHoldingRepliesBackGivesABusyConnectionANewDate` in `internal/server/redis`
- Found by a random generator: no

## How it showed

An independent review ran the test of [931](931-a-busy-redis-connection-has-fresh-counters-refused.md) with larger requests. Three of 600 KiB passed, and six did not.

## The cause

While over a quarter of the socket's buffer is full, the client may be held back, and the node cannot tell how long its bytes have waited. It takes them to be old.
A long load of counters through `redis-cli --pipe` keeps the buffer full too, and is partly refused.

## The fix

While the node only watches, such a connection is the same as one huge pipeline whose client is about to time out. To run that one's counters would bring back
[1180](1180-a-long-pipeline-of-counters.md), and a larger buffer only moves the limit. But the two differ once the replies stop: a client that sends a request for each reply stops too, and a pipeline goes on.

So when a connection's commands cannot be dated, and their date is a quarter of the timeout old, the node holds its replies back and goes on reading. It sends them when the socket has run empty at the end of a command, which
gives a new date, or when half of the timeout has gone, or when the connection is short of memory. The rule for dates has not changed, and that is the difference from the attempt below.

**What is still open.** A client that goes on sending without replies, or has more waiting than the node can work through in a quarter of the timeout, can still have fresh counters refused. It then looks like a pipeline
for as long as the node dares to wait. The refusal changes nothing, so no answer is wrong.

An earlier attempt was made, and undone. The node took each long queue from the kernel whole, up to 8 MiB. It assumed that flow control cuts a pipeline anywhere, so when three of the last
eight queues had ended with a whole command, it dated later bytes from when the last of them was taken. That made the test pass, but let late counters run; see below.

For the load through `redis-cli --pipe`, no fix is possible while 1180 stays fixed. That tool sends the file's bytes and nothing before them, and an old library or a proxy sends the same bytes
for one pipeline. The first needs every counter to run, however late. The second needs every counter to be answered within its timeout, or it sends all of them again.
A way for a client to say that it has no timeout would settle it, but that would be a new command.

## The tests

The test above fails without the fix. `TestALongLoadOfCountersIsNotRefused` is marked as expected to fail. `TestALongQueueThatEndsWithACommandDoesNotDateLaterBytes` fails with the attempt that was undone.

## The cost

On such a connection, replies pause for up to a quarter of the timeout, and that can happen every quarter of the timeout. A bulk load has one such pause.

A pipeline whose writer falls behind can have late counters with or without the fix, as the reviews below explain. We checked that holding replies does not make that much more common. A pipeline of 14 MiB, written one request at a time on a busy
machine, had a counter answered after its timeout in 17 of 400 runs without the fix, and in 21 of 400 with it (*measured*).

## Review

An independent review sent pipelines of 7 MiB of writes and counters, one request in each write, to a door with a timeout of 2 s whose cell was silent for the first 0.9 s.
With a send buffer of 64 KiB or less, such a client is mostly held back between two writes, so most queues ended with a whole command, with or without TLS. The attempt then dated
the rest of the pipeline a second or more too late. With a receive buffer of 208 KiB, which is a common limit, 2,267 of one pipeline's 5,147 counters ran after the timeout under TLS,
and none was refused. With 2 MiB, 361 did. A client would have sent those again. That is worse than a refusal, so the attempt was undone.

The review also saw late counters without the attempt. If the node reads faster than such a client writes, as it may while it refuses an overdue pipeline, the socket runs empty at the
end of a command, and the next is taken for new. That command was still in its client, and reaches the node exactly as a new one does, so no rule can refuse only the old one.
[redis.md](../../docs/applications/redis.md) now says so.

## A second review: a counter that waits in its client

Another independent review asked whether those late counters are a bug. They are not, because they break no promise, and no node could prevent them.

**What is promised.** `--redis-timeout` is "how long a Redis command may take from its arrival", and [redis.md](../../docs/applications/redis.md) has always warned that a client's own retry can repeat an INCR.
These counters run within the timeout of their arrival, and the node applies each copy that it receives once. `Arrivals` dates a byte in one of two ways. One is the time just before a look at the queue which did not yet find the byte,
and that is before its arrival. The other is the end of a read that began on an empty queue, less any pause of the node of 100 ms or more. That is at most about 100 ms late, and a command must begin with a quarter of its time left.
So a slow writer does not make a command outlast its own timeout. What runs out is the client's timer, which started before the command was written.

**Why no fix is possible.** Take any run A in which a client starts a timer for a whole pipeline, writes its counters c1 to cn at the times t1 to tn, and the node runs cn after that timer has ended.
Let cn be one of the counters in question: the node had read all before it, it found the socket empty, and it could run cn at once.

Now take a run B, in which a client shares one connection among n callers. Caller i asks for ci at ti, and starts its own timer then. The client opens the connection with the same words as in A,
writes the same bytes at the same times, reads replies at the same times, and leaves the connection open for as long as in A. Nothing in the protocol prevents this, since it marks neither the start nor the end of a pipeline, and carries no time.

Until the node decides on cn, its kernel receives the same segments at the same times in both runs, so it has the same queue lengths, windows and TCP timestamps. The store behaves alike too.
Whatever rule the node follows, it therefore does the same in both. In B, cn is fresh and the node is free to run it, so a refusal is the bug of [931](931-a-busy-redis-connection-has-fresh-counters-refused.md).
A rule that refuses cn in A has that bug, and a rule that runs it in B runs it late in A.

Nor does it help to accept some needless refusals, for example by distrusting a connection for a while after it was held back. The argument holds for n = 1: a client that is paused between starting its timer and writing its only command
looks like any healthy client. Only a node that refuses every counter never runs one late. `TestAnOverduePipelineStaysOverdueUntilItsEnd` holds the node to both sides of what it can know: a command that had partly arrived stays late, and a new one runs.

A client that must not count twice has `CELLSTONE.TAKE`, or can turn its retries off. This review read the code, and did not repeat the first review's runs.

## A third review: holding replies back

An independent review asked whether the hold makes late counters more common, and found no sign of that. It sent pipelines of 14 MiB, one request in each write, to a door with a timeout of 1 s on a very busy machine. With the hold, 12 of 135 pipelines
had a counter whose reply was read after the timeout, and 123 counters in all. Without it, 9 of 135 did, and 125 counters (*measured*). Taken with the runs above, that is 33 against 26 of 535, which is well within chance.
It did not trace each of those counters. By the code, the hold moves no date, and does not count as time that the client took to read, so they are the kind that the second review describes.

The hold can delay a reply by a quarter of the timeout. A client whose own timeout is shorter than that can then give up on a counter that has run, as it can during any stall of that length.

`TestACounterThatIsNotLateRunsBesideLargeValues` failed in two of eight runs with the race detector on a busy machine. That is the part of the bug that is still open, so the test has its mark again, and is otherwise unchanged.
`TestHoldingRepliesBackGivesABusyConnectionANewDate` has the same load and a timeout of 16 s. It passed 18 of 18 runs on a busier machine. Without the hold it failed in three runs of three, and in one of two on that busier machine.
