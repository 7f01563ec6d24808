# A cell whose disks were overloaded answered nothing

- Bug: load-1
- Status: fixed
- What happened: Offered three times the reads that its disks could do, a cell refused none of them, and answered none in time.
- Test: `TestAConnectionThatIsOfferedMoreThanTheDiskCanReadRefusesTheExcess` in `internal/server/node`
- Found by a random generator: no

## How it showed

An independent review gave three nodes a store larger than their memory, and disks that did 150 reads a second. Callers that waited for their answers
got 708 a second. At three times that rate, with deadlines of a second, all 31,880 calls timed out.

## The cause

The goroutine that read a connection also waited while its requests' rows were read ahead. So the excess waited in the socket, where admission control could
not see it. A deadline counted only from the range's queue, and the disk spent all its time on requests whose callers had left.

## The fix

A connection no longer waits for the disk. Requests that need it go into one queue for the node (`readQueue`), and the others go straight on.

- Each table has a lane, and the lanes take turns. Batch requests get one turn in sixteen.
- A lane that does not drain refuses its oldest requests. It hands them to their ranges marked `Shed`, and the ranges answer and count them. So status, the
  metrics and the limits on failover traffic and streams see them like any other refusal.
- The wait is taken off the request's timeout.
- The number of readers falls while reads take over 50 ms, or the wait would only move into the disk's own queue.
- The fleet's own requests read on their connections as before, with places of their own.

A node under overload still skips reading ahead while its rows are in memory. It now samples every 100 ms, so that it notices when they no longer are.

A trial fix gave each connection a queue, and refused while its oldest request had waited 100 ms. That does nothing when the load is spread over
many connections, and it refuses a connection's cheap requests together with its costly ones.

With the fix, the same case completed 105% and 106% of the capacity that it had measured, in two runs, and refused the rest. No call timed out.

## The tests

The test that showed the bug was in `clientconn`, and its stand-in for a node waited for the disk inside `Submit`, which no node does now. Its replacement has
the same name, load and limits, and runs the real session and the real queue. `prefetch_test.go` also has many connections, a greedy table and a burst.

## The cost

Requests on one connection may now reach their ranges out of order, which the Go client has always allowed for. A request that needs the store's files
changes goroutines once more. A burst of such requests that would take over about 2 s to drain is partly refused, where it used to wait in the socket.
The queue may take a thirty-second of `--memory`. Scans and lookups of request IDs still read on the event loop, where the ranges' queues see their delay.

## Review

An independent review saw the tests fail when connections waited for the disk again, and found the replaced test as strict as the old one. It found
that tables took turns by requests and not by rows ([1231](1231-wide-transactions-took-the-disk.md)), and added `TestRequestsForAHungDiskAreRefusedAndHoldUpNoOthers`.

By reading, it found no promise that depends on the order of one connection's requests. Redis's lanes have one batch of a tag at the store at a time,
and each call through the gateway waits for its answer.

Two of three earlier runs of the drill `overload/five-times` had shown two elections each. The review could not repeat that on a busy machine. At about five times
the capacity, there was no election in three runs with this fix, or in three alternating runs from before it. Two runs of
`TestARealOverloadIsNotTakenForAFailure` passed, with none either.
