# One wide transaction stalled the rest of its table

- Bug: review-1313
- Status: fixed
- What happened: Beside three greedy tables, a table that asked for less than its share of the disk had a third of its requests refused, because one each second was wide.
- Test: `TestAnOccasionalWideTransactionDoesNotCostAModestTableItsOtherRequests` in `internal/server/node`
- Found by a random generator: no

## How it showed

An independent review of [1231](1231-wide-transactions-took-the-disk.md) mixed single reads with one transaction of 100 rows a second. With two greedy
tables beside it, the table had 453 of its 510 requests served, and with three, 338. Before that fix, all were served.

## The cause

After a wide request, its lane passed all the turns for it at once, and got nothing for the turns that it had left unused. The requests behind it
waited long enough for the lane to count as standing, and were refused.

## The fix

A lane may owe up to 128 turns, and pays them when it has no request waiting. It must pass only if its next request would take it beyond that.
All 510 requests are served again, and a greedy lane still gets one row for each turn.

## The cost

A table that has been quiet can get up to 128 rows ahead of the others with several requests, as it already could with one.

## Review

An independent review saw the test fail without the fix, and pass five times with it. By reading, a queued request always needs at least one row, so a lane never gains credit, and a lane that owes nothing never passes,
so the widest request is served too. A lane keeps its place until it has paid, so falling idle does not clear its debt. No fault was found.
