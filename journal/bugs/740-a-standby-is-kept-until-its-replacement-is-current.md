# A standby is kept until its replacement is as current

- Bug: fleetsim-3
- Status: fixed
- What happened: A drain replaced a current standby by a copy that was far behind, so a failover lost ten times the table's lag limit.
- Test: `TestStoryAStandbyIsNotReplacedByACopyThatIsFarBehind` in `internal/lab/sim`
- Found by a random generator: no

## How it showed

An independent review saturated the link to one cell, and drained the cell that held a span's standby. The table had a lag limit of 2 s, and no
acknowledgment stated a lag above 171 ms. A failover just after the replacement dropped 21 s of writes.

## The cause

`upgrade` made an incoming copy the standby as soon as it was consistent, whatever its lag, and the old standby was then deleted.

## The fix

`replacementLags` holds the swap back until the new copy is at most a second further behind than the old one. A second is what a stream at rest
varies by. The directory surveys both cells four times a second meanwhile, and a drain says what it waits for.

The trial patch compared the two only while the old standby was reporting, so one election in its cell would have let the swap through. A standby that does
not report is now taken to be current, unless its cell has been failed over or its stream is broken.

## The tests

The story above, and `TestAStandbyIsKeptUntilItsReplacementIsAsCurrent` in `internal/multicell/directory`, which also silences the old standby.

## The cost

A drain of a standby's cell waits for as long as the link to the new one is slower. Until then `--wait-remote` writes wait for both copies, as in any backfill.
The lag can still rise by up to a second at the swap.

## Review

An independent review repeated the first reproduction with real processes, and the bug was gone. It found that the second of slack could take a table beyond its lag limit, and now it cannot if the limit is a second or more
(`TestAStandbyWithinItsLagLimitIsNotReplacedByACopyBeyondIt`). The new copy can still fall behind between its last report and the moment at which the home learns of the swap.
No stated figure is false then, since a failover goes by the new standby's own lag.
