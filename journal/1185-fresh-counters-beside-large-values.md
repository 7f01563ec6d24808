# Fresh counters are refused on a Redis connection that always has megabytes waiting

- Bug: review-1185
- Status: partly fixed
- What happened: With six requests of 600 KiB always in flight on one connection, an INCR was refused as late 145 ms after it was sent, though the timeout was 2 s.
- Test: `TestACounterThatIsNotLateRunsBesideLargeValues` in `internal/server/redis`
- Found by a random generator: no

## How it showed

An independent review ran the test of [931](931-a-busy-redis-connection-has-fresh-counters-refused.md) with larger requests. Three of 600 KiB passed, and six did not.

## The cause

While over a quarter of the socket's buffer is full, the client may be held back, and the node cannot tell how long its bytes have waited. It takes them to be old.
A long load of counters through `redis-cli --pipe` keeps the buffer full too, and is partly refused.

## The fix

The connection of the first case can be told from one huge pipeline. Just before it sends replies, the node now takes a long queue from the kernel, whole. If the client is held back,
flow control has cut that queue anywhere, and refills it until the node's 8 MiB for the connection are full. If it is not, the queue ends with a whole command. So when three of the last eight
queues have ended so, and all have fitted, the later bytes are dated from when the last of those was taken. Under TLS a queue must also end with a whole record, since a part of one is hidden from the parser.
What was read ahead is dropped when the connection is reset, as it is in the kernel.

A first attempt took the queue before each read, and required three clean ends in a row. Its test failed now and then, because the client was often in the middle of the write that the last replies had prompted.

The load through `redis-cli --pipe` is still partly refused, and no fix is possible while [1180](1180-a-long-pipeline-of-counters.md) stays fixed. That tool sends the file's bytes and nothing before them.
An old library or a proxy sends the same bytes for one pipeline, and may read replies as it goes. The first needs every counter to run, however late. The second needs every counter to be answered
within its timeout, or it sends all of them again. A node that cannot run them all in time must decide before it has seen any difference, and only the refusal keeps every answer true.
A way for a client to say that it has no timeout would settle it, but that would be a new command.

## The tests

The test above fails without the fix. `TestACounterAtTheEndOfASlowPipelineOfLargeValuesIsLate` sends such requests as one pipeline, and `readahead_test.go` checks the rule and the reset.
`TestALongLoadOfCountersIsNotRefused` shows what remains, and is marked as expected to fail.

## The cost

A connection with a long queue may hold 8 MiB more, within a quarter of the limit for Redis, and its bytes are copied once more. The rule is evidence and no proof: if three queues of a pipeline
end with a command by chance, its later commands are dated too late, by the time that the node took to take those queues. Speed was not measured.
