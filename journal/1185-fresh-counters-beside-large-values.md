# Fresh counters are refused on a Redis connection that always has megabytes waiting

- Bug: review-1185
- Status: open
- What happened: With six requests of 600 KiB always in flight on one connection, an INCR was refused as late 145 ms after it was sent, though the timeout was 2 s.
- Test: `TestACounterThatIsNotLateRunsBesideLargeValues` in `internal/server/redis`
- Found by a random generator: no

## How it showed

An independent review ran the test of [931](931-a-busy-redis-connection-has-fresh-counters-refused.md) with larger requests. Three of 600 KiB passed, and six did not.

## The cause

While over a quarter of the socket's buffer is full, the client may be held back, and the node cannot tell how long its bytes have waited. It takes them to be old.
A long load of counters through `redis-cli --pipe` keeps the buffer full too, and is partly refused.

## The fix

None. On the wire, such a connection is the same as one huge pipeline whose client is about to time out. To run its counters would bring back
[1180](1180-a-long-pipeline-of-counters.md), and a larger buffer only moves the limit. The refusal changes nothing, so no answer is wrong.

## The tests

The test above is marked as expected to fail.

## The cost

Nothing was changed.
