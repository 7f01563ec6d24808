# A busy Redis connection has fresh counters refused

- Bug: review-931
- Status: open
- What happened: On a connection that always had commands waiting, an INCR was refused as late 61 ms after it was sent, though the timeout was 2 s.
- Test: `TestACounterThatIsNotLateRunsOnAConnectionThatIsAlwaysBusy` in `internal/server/redis`
- Found by a random generator: no

## How it showed

An independent review of [870](870-a-redis-command-that-waits-in-the-kernel.md) kept three requests of 48 KiB in flight on one connection, and sent a new one for each that was answered.

## The cause

While the socket's queue is long, and for 2.5 s afterwards unless it runs empty, the node takes no sample. So all bytes keep the date of the last sample, however new they are.

## The fix

None has been tried yet. A long queue does not prove that flow control is holding the client back, so a fix could compare the queue with the socket's real receive window.
The fix in 870 stays, because the bug that it closed could apply a counter twice, and these refusals change nothing.

## The tests

The test above is marked as expected to fail. It depends on timing, so a pass is not an error.

## The cost

Nothing was changed.
