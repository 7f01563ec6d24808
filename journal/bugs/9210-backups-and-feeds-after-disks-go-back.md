# Backups and feeds after disks go back (oper-83, oper-84, oper-85, oper-86)

**Found by** an independent test of the operator's tools.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| oper-83: a cell went back to a snapshot, and the next increment took ten orders out of the backup before it, which was their only copy. | A feed gives the same notice for any loss, and a restore applied it to every earlier moment. | A later notice takes from a moment only what a failover could have dropped: changes that no backup had found in a standby. | `TestALaterLossTakesFromABackupOnlyWhatAFailoverCouldDrop` |
| oper-84: lost orders came back with later disks, or by a failover to the standby from before an adoption. No later increment or consumer had them. | A log that lacked a cursor's stamp took all its own earlier records for read. That holds only if the log was cut short, and not if it is another branch. | Within an epoch such a cursor ends. After a failover it ends if the log has more earlier records than the cursor has read. A backup also copies in full if a notice reaches back past a loss that the last backup had seen. | `TestACursorEndsIfWritesComeBackThatItHasPassed`, `TestAnIncrementCopiesInFullIfAFailoverGoesBackPastAnEarlierLoss` |
| oper-85: a dropped table's last backup had a write that a failover dropped. | The next backup had no file of it, which counted as confirmed. | A loss in any other table then puts it in doubt. | `TestADroppedTablesCopyIsDoubtedAfterAFailover` |
| oper-86: one damaged manifest stopped every later increment. | Only damaged rows led to a full backup. | So does a manifest. | `TestABackupBeginsAnewAfterADamagedManifest` |

**Cost.** A consumer that had read beyond disks that are put back needs a first scan, where it got a notice. A range cannot tell that from the return of later disks: in both it restarts after a gap, and meets a cursor from within that.

## What is left of oper-84

Counting records misses a failover to the earlier standby if the consumer read at least as many records on the abandoned branch. Backups are safe, because their files have loss epochs.

| Tried or weighed | Trouble |
| --- | --- |
| End every cursor whose epoch the log never had | A move that is followed at once by a failover looks the same, and must give a notice. |
| Keep the last loss epoch in the cursor | A quiet log begins an epoch only when it is first read, so two ordinary failovers would look like this too. |
| Have the log note that it was promoted after missing an epoch | It is exact, but needs a new field in the log's head and in the role. Not built. |

`TestACursorEndsIfAFailoverBringsBackFewerWritesThanItDrops` is its mark.
