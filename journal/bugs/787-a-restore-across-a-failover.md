# A restore across a failover exited 0 with keys missing

- Bug: storage-3
- Status: fixed
- What happened: A failover dropped rows that a running restore had stored, and the restore exited 0 and could not be run again.
- Test: `TestARestoreThatSucceedsAcrossAFailoverHasStoredEveryKey` in `internal/multicell/backup`
- Found by a random generator: no

## How it showed

An independent review cut a stream, killed its home and failed it over, all during a restore. The restore reported 20,000 keys, the fleet had 17,926,
and a repeat was refused as `table_not_empty`.

## The cause

The restore followed a span to its new home, and went on from where it was. It also ended without waiting for the standbys, so a failover just after
exit 0 led to the same dead end.

## The fix

The restore notes which copy took each file's rows. After a pass it waits, with a new step, `confirm`, until each range's standby has those rows.
It then asks the directory for the homes, and loads again every file that went to a copy which is no longer one. It ends only after a pass with no
such file. The order matters: a failover that comes after the standbys have confirmed drops nothing, and one that comes earlier shows in the homes.

If a standby makes no progress for two minutes, the restore exits 4. The fleet still remembers it, so it can be run again.

The first version waited for every standby, and the review's script showed that to be wrong. In a fleet of two cells, the failed cell still holds the
other's standbys, and nothing can replace them, so the restore could never end. A standby in a cell that has been failed over is now waited for only
while it advances (`TestARestoreDoesNotWaitForAStandbyWhoseCellIsFailedOver`).

A relative: a restore that had created one table and failed at the next said that nothing was changed. It now says that it was interrupted.

## The tests

The test puts a failover before each of a restore's calls in turn, and then just after its end, in a model fleet.
`TestARestoreWaitsForASlowStandbyAndCanBeRepeatedAfterADeadOne` is beside it, and `TestARangeConfirmsOnlyWhatItsStandbyHas` in `internal/storage/eval`
checks the new step.

## The cost

A restore now lasts until its standbys have caught up, and does not exit 0 while the standby of a restored range is down and its cell has not been failed over.
A planned move during a
restore has that span's files loaded twice, though it drops nothing.

## Review

An independent review read the change, and ran the script that first showed the bug, which now passes. A home that goes back without a failover was not noticed, which [869](869-a-restore-into-a-cell-that-goes-back.md) fixes.
