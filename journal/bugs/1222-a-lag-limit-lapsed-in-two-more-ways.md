# A lag limit lapsed for a table made during an outage, and for a span that was given up

- Bug: review-1222
- Status: fixed
- What happened: spans of a table with a lag limit were allowed to take writes with no standby, although the fleet had a cell for one.
- Test: `TestANewTableWithALagLimitWaitsForAStandbyWhoseCellIsDown` in `internal/multicell/directory`
- Found by a random generator: no

## How it showed

An independent review of [1022](1022-a-lag-limit-lapsed-after-a-failover.md) looked at every way in which a span comes to have no standby, and showed these two with the directory's model of a fleet.

## The cause

A new span was marked as awaiting a standby only if a cell for one was up at that moment. A span that `cell forget` started again was not marked at all.

## The fix

A new span is marked if any cell may hold its standby, even one that is down. A span that starts again is marked, unless no cell is left that could hold one.

## The tests

The test and `TestASpanWithALagLimitWaitsForAStandbyAfterItWasGivenUp` fail without the fix.

## The cost

A table with a lag limit that is created while all the cells for its standbys are down refuses writes until one returns, or they are failed over and forgotten.

## Review

An independent review read the change, and found no fault.
