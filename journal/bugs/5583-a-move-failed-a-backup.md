# A move failed a backup

- Bug: none with an id
- Status: fixed
- Found by: a review of the project's records
- Tests: `TestABackupOutlastsMovesButNotALossOfWrites`. `TestBackupsGoBetweenACellAndAFleet` now restores a backup that was made across a drain

## How it showed

The review noted that any move of a span, even one that the directory makes by itself, failed a running backup. An existing test required just that.

## The cause

A cut lives in the ranges of one home, and ends with its epoch.

## The fix

The backup takes a later cut and reads again, as it did for a new table. Each round needs an epoch to have changed, so the rounds end when the moves do, or at `--timeout`. After a failover or an adoption it still fails, because a later cut could lack writes that were acknowledged before the command began. The retry for a new table had that hole, and now has the same check.

## What was rejected

Holding moves during a backup would let a backup of hours block a drain. Carrying the cut and its kept rows to the new home would save the reading that is repeated, but changes what streams carry.

## The cost

What was read before the move is read again.
