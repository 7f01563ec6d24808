# A table of wide transactions took the disk from other tables

- Bug: review-1231
- Status: fixed
- What happened: While one table overloaded a node's disk with transactions of 100 rows, another that asked for a fifth of the disk had 95% of its requests refused.
- Test: `TestATableOfWideTransactionsDoesNotTakeTheDiskFromOthers` in `internal/server/node`
- Found by a random generator: no

## How it showed

An independent review of [1084](1084-overloaded-disks-answered-nothing.md) gave the test of a greedy table wider requests. The modest table had 51 of
its 1,000 requests served. When the wide requests were marked as batch work, it still had only 399 served.

## The cause

A lane of the read queue got one request for each turn, however many rows that request read.

## The fix

A request uses one turn for each row that it needs from the disk. After a wide request, its lane passes that many turns. The modest table now has
all its requests served, in both cases.

## The cost

A table of wide transactions gets less of a disk that others are waiting for. Alone, it gets as much as before. A request may still wait for one
wide request that has begun, which has at most 128 rows.

## Review

An independent review saw the test fail without the fix. In 2,000 random sequences of wide, narrow and batch requests, every request left the queue, and no
reader was left idle while one waited. It found that passing the turns at once hurt a modest table with an occasional wide request. A lane may now put
that off: see [1313](1313-one-wide-transaction-stalled-its-table.md).
