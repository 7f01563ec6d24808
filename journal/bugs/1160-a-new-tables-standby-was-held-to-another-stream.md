# A new table's standby was held to another stream

- Bug: review-1160
- Status: fixed
- What happened: a client that had read from one of a home's streams would get no remote read from a table in another, stalled stream, although no standby had been replaced.
- Test: `TestOnlyAStandbyThatFollowsAnotherIsMarkedAsAReplacement` in `internal/multicell/directory`
- Found by a random generator: no

## How it showed

An independent review read [the fix for review-947](947-remote-reads-across-the-spans-of-a-stream.md) beside another change, after which every new table begins without
a standby and is backfilled. It was not played with real processes.

## The cause

A node told clients whether a standby had been backfilled, and a client took that to mean that it might have replaced another. That was then true of nearly every standby.
So a client's first remote read of a table waited for the highest watermark that it had seen from the same home. If that home is dead, the stream that stopped
earlier never gets there. Remote reads are most needed just then.

## The fix

The directory now records whether a copy may replace another standby, and nodes pass that on. The first standby of a new table replaces none.

## The tests

The first test checks the mark before and after a drain. `TestABackfillAloneDoesNotTellClientsThatAStandbyWasReplaced` checks what a node tells clients, and
`TestATableThatIsFirstUsedLaterIsNotHeldToAnotherStream` what a client does with it.

## The cost

The directory's record of a replacement has a new field, within the format that this release already raises. Any later backfill still counts as a
replacement, even the first after a failover, so the cost of review-947 remains for those spans.

## Review

An independent review read the fix for a directory in a new era, and found nothing. The directory's test fails when the fix is taken out.
