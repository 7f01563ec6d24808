# A freed range took the last copy of some writes with it

- Bug: recovery-4
- Found by: an independent test of the recovery commands
- Test: `TestAFreedReplicaIsSavedOnlyIfItsRangeWasTrustedWithoutIt`, `TestATableKeepsTheTrustsOfItsFreedRanges`

## How it showed

A trust gave up 33 orders that only an absent node had. The cell was then drained. The node returned, and deleted its replicas with no checkpoint.

## The cause

`dropAbandoned` erased whatever the map had freed. The only record of the trust was in the ranges' rows, which had gone.

## The fix

The table's row stays, and now keeps the bounds and the epoch of each freed range that had been trusted. Neighbors of one epoch share a record. `dropAbandoned` asks
[the same gate](5083-a-node-that-must-stop-saves-all-that-it-holds.md) as any other erasure, with that epoch.

One epoch for the whole table would be smaller. But after a trust of one range, every node would save all the other ranges of that table when it was freed, and a drain could not relieve a full disk.

## The cost

A field in the map. A range that was freed before this change has no record.
